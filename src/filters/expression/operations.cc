#include "filters/expression/operations.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>

#include "filters/common/columns.h"
#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/expression/operations.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

using std::int64_t;
using std::uint64_t;

/// The compiler vectorizes this loop for each instruction set where `function` allows it.
template <typename T, typename Function>
HWY_NOINLINE HWY_FLATTEN void transform_arrays(uint64_t* HWY_RESTRICT left,
                                               const uint64_t* HWY_RESTRICT right,
                                               std::size_t word_count, Function function) {
#pragma omp simd
  for (std::size_t cell = 0; cell < word_count * 64; ++cell) {
    if constexpr (std::is_invocable_v<Function, T>) {
      left[cell] = std::bit_cast<uint64_t>(function(std::bit_cast<T>(left[cell])));
    } else {
      left[cell] = std::bit_cast<uint64_t>(
          function(std::bit_cast<T>(left[cell]), std::bit_cast<T>(right[cell])));
    }
  }
}

/// Applies a function of one or two arguments of type T to each cell.
template <typename T, typename Function>
void transform_cells(OperandSlots slots, Function function) {
  transform_arrays<T>(slots.first, slots.first + slots.stride, slots.word_count, function);
}

/// Vectorizes the usual case of one small positive integer exponent, with the bits of
/// compute_power(). The slot of the exponents then holds the repeated squares.
void raise_to_power(OperandSlots slots) {
  const std::span products(slots.first, slots.word_count * 64);
  const std::span squares(slots.first + slots.stride, products.size());
  const auto exponent = std::bit_cast<double>(squares.front());
  if (!(exponent >= 1 && exponent <= kMaxMultipliedExponent && exponent == std::rint(exponent)) ||
      !std::equal(squares.begin() + 1, squares.end(), squares.begin())) {
    return transform_cells<double>(slots, compute_power);
  }
  std::ranges::copy(products, squares.begin());
  transform_cells<double>(slots, [](double) { return 1.0; });
  for (auto remaining = static_cast<int>(exponent); remaining != 0; remaining >>= 1) {
    if ((remaining & 1) != 0) {
      transform_cells<double>(slots, std::multiplies<double>());
    }
    transform_cells<double>({squares.data(), 0, slots.word_count}, [](double x) { return x * x; });
  }
}

template <typename T, typename Comparison>
void compare_cells(OperandSlots slots, const Comparison& compare) {
  const VectorTag<T> tag;
  const VectorTag<uint64_t> bits_tag;
  for (std::size_t word = 0; word < slots.word_count; ++word) {
    const uint64_t* left = slots.first + word * 64;
    slots.first[word] = compute_bitmap_word(tag, [&](int64_t cell) HWY_ATTR {
      return compare(hn::BitCast(tag, hn::Load(bits_tag, left + cell)),
                     hn::BitCast(tag, hn::Load(bits_tag, left + slots.stride + cell)));
    });
  }
}

template <typename T>
void apply_comparison(Opcode opcode, OperandSlots slots) {
  using Vector = hn::Vec<VectorTag<T>>;
  switch (opcode) {
    case Opcode::less:
      return compare_cells<T>(slots, [&](Vector x, Vector y) HWY_ATTR { return hn::Lt(x, y); });
    case Opcode::greater:
      return compare_cells<T>(slots, [&](Vector x, Vector y) HWY_ATTR { return hn::Gt(x, y); });
    case Opcode::less_equal:
      return compare_cells<T>(
          slots, [&](Vector x, Vector y) HWY_ATTR { return hn::Or(hn::Lt(x, y), hn::Eq(x, y)); });
    case Opcode::greater_equal:
      return compare_cells<T>(
          slots, [&](Vector x, Vector y) HWY_ATTR { return hn::Or(hn::Gt(x, y), hn::Eq(x, y)); });
    case Opcode::equal:
      return compare_cells<T>(slots, [&](Vector x, Vector y) HWY_ATTR { return hn::Eq(x, y); });
    default:
      return compare_cells<T>(slots,
                              [&](Vector x, Vector y) HWY_ATTR { return hn::Not(hn::Eq(x, y)); });
  }
}

/// Replaces the bitmap in the first slot by `get_value(cell, mask)`, a vector of 64-bit values.
/// Proceeds backwards, so that no word is overwritten before it is read.
template <typename Function>
void expand_bitmap(OperandSlots slots, const Function& get_value) {
  const VectorTag<uint64_t> tag;
  for (std::size_t word = slots.word_count; word-- > 0;) {
    const uint64_t bits = slots.first[word];
    for (int64_t bit = 0; bit < 64; bit += kDoubleLaneCount) {
      uint64_t* cell = slots.first + word * 64 + bit;
      hn::Store(get_value(cell, hn::RebindMask(tag, convert_bits_to_mask(bits >> bit))), tag, cell);
    }
  }
}

void select_cells(OperandSlots slots) {
  const VectorTag<uint64_t> tag;
  expand_bitmap(slots, [&](const uint64_t* cell, auto mask) HWY_ATTR {
    return hn::IfThenElse(mask, hn::Load(tag, cell + slots.stride),
                          hn::Load(tag, cell + 2 * slots.stride));
  });
}

template <typename Function>
void transform_words(OperandSlots slots, const Function& function) {
  for (std::size_t word = 0; word < slots.word_count; ++word) {
    slots.first[word] = function(slots.first + word);
  }
}

void apply_boolean_operation(Opcode opcode, OperandSlots slots) {
  const std::size_t right = slots.stride;
  switch (opcode) {
    case Opcode::promote:
      return expand_bitmap(slots, [&](const uint64_t*, auto mask) HWY_ATTR {
        return hn::IfThenElseZero(mask, hn::Set(VectorTag<uint64_t>(), 1));
      });
    case Opcode::invert:
      return transform_words(slots, [](const uint64_t* word) { return ~word[0]; });
    case Opcode::bit_and:
      return transform_words(slots, [=](const uint64_t* word) { return word[0] & word[right]; });
    case Opcode::bit_or:
      return transform_words(slots, [=](const uint64_t* word) { return word[0] | word[right]; });
    case Opcode::bit_xor:
      return transform_words(slots, [=](const uint64_t* word) { return word[0] ^ word[right]; });
    default:
      throw std::logic_error("opcode is not defined for boolean operands");
  }
}

template <typename T>
struct Division {
  T quotient;
  T remainder;
};

/// The quotient is rounded down, and the remainder has the sign of the divisor.
Division<int64_t> divide_rounding_down(int64_t dividend, int64_t divisor) {
  if (divisor == 0 || divisor == -1) {
    return {static_cast<int64_t>(static_cast<uint64_t>(dividend) * divisor), 0};
  }
  const int64_t remainder = dividend % divisor;
  if (remainder != 0 && (remainder < 0) != (divisor < 0)) {
    return {dividend / divisor - 1, remainder + divisor};
  }
  return {dividend / divisor, remainder};
}

Division<double> divide_rounding_down(double dividend, double divisor) {
  const double remainder = std::fmod(dividend, divisor);
  if (divisor == 0) {
    return {dividend / divisor, remainder};
  }
  const double quotient = std::rint((dividend - remainder) / divisor);
  if (remainder != 0 && (remainder < 0) != (divisor < 0)) {
    return {quotient - 1, remainder + divisor};
  }
  return {std::copysign(quotient, dividend / divisor), std::copysign(remainder, divisor)};
}

uint64_t compute_wrapping_power(uint64_t base, uint64_t exponent) {
  uint64_t product = 1;
  for (; exponent != 0; exponent >>= 1, base *= base) {
    product *= (exponent & 1) != 0 ? base : 1;
  }
  return product;
}

/// Unsigned arithmetic makes overflow wrap.
void apply_integer_operation(Opcode opcode, OperandSlots slots) {
  switch (opcode) {
    case Opcode::promote:
      return transform_cells<int64_t>(slots, [](int64_t x) { return static_cast<double>(x); });
    case Opcode::invert:
      return transform_cells<uint64_t>(slots, [](uint64_t x) { return ~x; });
    case Opcode::negate:
      return transform_cells<uint64_t>(slots, [](uint64_t x) { return -x; });
    case Opcode::absolute:
      return transform_cells<uint64_t>(slots, [](uint64_t x) { return x >> 63 != 0 ? -x : x; });
    case Opcode::bit_and:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x & y; });
    case Opcode::bit_or:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x | y; });
    case Opcode::bit_xor:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x ^ y; });
    case Opcode::shift_left:
      return transform_cells<uint64_t>(slots,
                                       [](uint64_t x, uint64_t y) { return y < 64 ? x << y : 0; });
    case Opcode::shift_right:
      return transform_cells<int64_t>(
          slots, [](int64_t x, int64_t y) { return x >> (y >= 0 && y < 64 ? y : 63); });
    case Opcode::add:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x + y; });
    case Opcode::subtract:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x - y; });
    case Opcode::multiply:
      return transform_cells<uint64_t>(slots, [](uint64_t x, uint64_t y) { return x * y; });
    case Opcode::floor_divide:
      return transform_cells<int64_t>(
          slots, [](int64_t x, int64_t y) { return divide_rounding_down(x, y).quotient; });
    case Opcode::modulo:
      return transform_cells<int64_t>(
          slots, [](int64_t x, int64_t y) { return divide_rounding_down(x, y).remainder; });
    case Opcode::power:
      return transform_cells<uint64_t>(slots, compute_wrapping_power);
    case Opcode::numeric_and:
      return transform_cells<int64_t>(slots, [](int64_t x, int64_t y) { return x != 0 ? y : x; });
    case Opcode::numeric_or:
      return transform_cells<int64_t>(slots, [](int64_t x, int64_t y) { return x != 0 ? x : y; });
    case Opcode::minimum:
      return transform_cells<int64_t>(slots, [](int64_t x, int64_t y) { return x < y ? x : y; });
    case Opcode::maximum:
      return transform_cells<int64_t>(slots, [](int64_t x, int64_t y) { return x > y ? x : y; });
    default:
      throw std::logic_error("opcode is not defined for integer operands");
  }
}

void apply_real_function(Opcode opcode, OperandSlots slots) {
  switch (opcode) {
    case Opcode::negate:
      return transform_cells<double>(slots, [](double x) { return -x; });
    case Opcode::absolute:
      return transform_cells<double>(slots, [](double x) { return std::abs(x); });
    case Opcode::square:
      return transform_cells<double>(slots, [](double x) { return x * x; });
    case Opcode::square_root:
      return transform_cells<double>(slots, [](double x) { return std::sqrt(x); });
    case Opcode::floor:
      return transform_cells<double>(slots, [](double x) { return std::floor(x); });
    case Opcode::ceiling:
      return transform_cells<double>(slots, [](double x) { return std::ceil(x); });
    case Opcode::round:
      return transform_cells<double>(slots, [](double x) { return std::rint(x); });
    case Opcode::exponential:
      return transform_cells<double>(slots, [](double x) { return compute_exponential(x); });
    case Opcode::logarithm:
      return transform_cells<double>(slots, [](double x) { return compute_logarithm(x); });
    case Opcode::decimal_logarithm:
      return transform_cells<double>(slots, [](double x) { return compute_decimal_logarithm(x); });
    case Opcode::sine:
      return transform_cells<double>(slots, [](double x) { return compute_sine(x); });
    case Opcode::cosine:
      return transform_cells<double>(slots, [](double x) { return compute_cosine(x); });
    case Opcode::to_radians:
      return transform_cells<double>(slots, [](double x) { return x * kRadiansPerDegree; });
    case Opcode::to_degrees:
      return transform_cells<double>(slots, [](double x) { return x / kRadiansPerDegree; });
    default:
      throw std::logic_error("opcode is not defined for one real operand");
  }
}

void apply_real_operation(Opcode opcode, OperandSlots slots) {
  switch (opcode) {
    case Opcode::add:
      return transform_cells<double>(slots, [](double x, double y) { return x + y; });
    case Opcode::subtract:
      return transform_cells<double>(slots, [](double x, double y) { return x - y; });
    case Opcode::multiply:
      return transform_cells<double>(slots, [](double x, double y) { return x * y; });
    case Opcode::divide:
      return transform_cells<double>(slots, [](double x, double y) { return x / y; });
    case Opcode::floor_divide:
      return transform_cells<double>(
          slots, [](double x, double y) { return divide_rounding_down(x, y).quotient; });
    case Opcode::modulo:
      return transform_cells<double>(
          slots, [](double x, double y) { return divide_rounding_down(x, y).remainder; });
    case Opcode::power:
      return raise_to_power(slots);
    case Opcode::numeric_and:
      return transform_cells<double>(slots, [](double x, double y) { return x != 0 ? y : x; });
    case Opcode::numeric_or:
      return transform_cells<double>(slots, [](double x, double y) { return x != 0 ? x : y; });
    case Opcode::minimum:
      return transform_cells<double>(
          slots, [](double x, double y) { return x < y || std::isnan(x) ? x : y; });
    case Opcode::maximum:
      return transform_cells<double>(
          slots, [](double x, double y) { return x > y || std::isnan(x) ? x : y; });
    case Opcode::hypotenuse:
      return transform_cells<double>(slots,
                                     [](double x, double y) { return compute_hypotenuse(x, y); });
    case Opcode::arctangent:
      return transform_cells<double>(slots,
                                     [](double y, double x) { return compute_arctangent(y, x); });
    default:
      return apply_real_function(opcode, slots);
  }
}

}  // namespace

void apply_operation(Opcode opcode, ExpressionType operand_type, OperandSlots slots) {
  if (opcode == Opcode::select) {
    select_cells(slots);
  } else if (opcode == Opcode::test_nan) {
    apply_comparison<double>(Opcode::not_equal, {slots.first, 0, slots.word_count});
  } else if (operand_type == ExpressionType::boolean) {
    apply_boolean_operation(opcode, slots);
  } else if (operand_type == ExpressionType::integer) {
    (is_comparison(opcode) ? apply_comparison<int64_t> : apply_integer_operation)(opcode, slots);
  } else {
    (is_comparison(opcode) ? apply_comparison<double> : apply_real_operation)(opcode, slots);
  }
}

void fill_slot(ExpressionType type, int64_t constant_bits, OperandSlots slots) {
  if (type == ExpressionType::boolean) {
    std::fill_n(slots.first, slots.word_count, -constant_bits);
  } else {
    transform_cells<int64_t>(slots, [=](int64_t) { return constant_bits; });
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void apply_operation(Opcode opcode, ExpressionType operand_type, OperandSlots slots) {
  NEARCUT_DISPATCH(apply_operation)(opcode, operand_type, slots);
}

void fill_slot(ExpressionType type, std::int64_t constant_bits, OperandSlots slots) {
  NEARCUT_DISPATCH(fill_slot)(type, constant_bits, slots);
}

}  // namespace nearcut
#endif
