#include "filters/expression/arithmetic_chain.h"

#include <algorithm>
#include <bit>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/expression/arithmetic_chain.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kVectorCount = 8;
constexpr std::int64_t kBatchCellCount = kVectorCount * kDoubleLaneCount;

/// The cells that one dispatch of a step processes.
struct Batch {
  DoubleVector vectors[kVectorCount];

  /// Replaces each vector by `function(vector, index)`.
  template <typename Function>
  HWY_INLINE void transform_vectors(const Function& function) {
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kVectorCount; ++index) {
      vectors[index] = function(vectors[index], index);
    }
  }

  /// Returns the bits of the masks `predicate(vector, index)`.
  template <typename Predicate>
  [[nodiscard]] HWY_INLINE std::uint64_t test_vectors(const Predicate& predicate) const {
    if constexpr (kBatchCellCount == kCellsPerValidityWord) {
      return compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
        return predicate(vectors[cell / kDoubleLaneCount], cell / kDoubleLaneCount);
      });
    }
    std::uint64_t bits = 0;
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kVectorCount; ++index) {
      bits |= convert_mask_to_bits(kDoubles, predicate(vectors[index], index))
              << index * kDoubleLaneCount;
    }
    return bits;
  }
};

HWY_INLINE void load_batch(const Column& column, std::size_t first_cell, Batch& batch) {
  visit_data_type(column.type, [&]<typename T>(T) HWY_ATTR {
    const T* values = static_cast<const T*>(column.values) + first_cell;
    batch.transform_vectors([&](DoubleVector, std::int64_t index) HWY_ATTR {
      return load_as_doubles(values + index * kDoubleLaneCount);
    });
  });
  batch.transform_vectors([&](DoubleVector stored, std::int64_t) HWY_ATTR {
    return apply_packing(stored, column.scale, column.offset);
  });
}

HWY_INLINE void apply_function(Opcode opcode, Batch& batch) {
  switch (opcode) {
    case Opcode::negate:
      return batch.transform_vectors([&](DoubleVector x, auto) HWY_ATTR { return hn::Neg(x); });
    case Opcode::absolute:
      return batch.transform_vectors([&](DoubleVector x, auto) HWY_ATTR { return hn::Abs(x); });
    default:
      return batch.transform_vectors([&](DoubleVector x, auto) HWY_ATTR { return x * x; });
  }
}

/// `y(i)` is vector i of the right operand. A comparison sets `bits`, and leaves `batch` unchanged.
template <typename Operand>
HWY_INLINE void apply_operator(Opcode opcode, const Operand& y, Batch& batch, std::uint64_t& bits) {
  switch (opcode) {
    case Opcode::add:
      return batch.transform_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x + y(i); });
    case Opcode::subtract:
      return batch.transform_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x - y(i); });
    case Opcode::multiply:
      return batch.transform_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x * y(i); });
    case Opcode::divide:
      return batch.transform_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x / y(i); });
    case Opcode::less:
      bits = batch.test_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x < y(i); });
      return;
    case Opcode::less_equal:
      bits = batch.test_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x <= y(i); });
      return;
    case Opcode::greater:
      bits = batch.test_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x > y(i); });
      return;
    case Opcode::greater_equal:
      bits = batch.test_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x >= y(i); });
      return;
    case Opcode::equal:
    case Opcode::not_equal:
      bits = batch.test_vectors([&](DoubleVector x, auto i) HWY_ATTR { return x == y(i); });
      return;
    default:
      return batch.transform_vectors([&](DoubleVector, auto i) HWY_ATTR { return y(i); });
  }
}

/// Returns the bits of a condition, or all bits.
HWY_INLINE std::uint64_t evaluate_batch(std::span<const ArithmeticChain::Step> steps,
                                        const Column* columns, std::size_t first_cell,
                                        Batch& batch) {
  std::uint64_t bits = UINT64_MAX;
  for (const ArithmeticChain::Step& step : steps) {
    if (step.operand == nullptr) {
      apply_function(step.opcode, batch);
    } else if (step.operand->opcode == Opcode::load_constant) {
      const auto constant = hn::Set(kDoubles, std::bit_cast<double>(step.operand->constant_bits));
      apply_operator(step.opcode, [&](std::int64_t) HWY_ATTR { return constant; }, batch, bits);
    } else {
      Batch operand{};
      load_batch(columns[step.operand->variable_index], first_cell, operand);
      apply_operator(
          step.opcode, [&](std::int64_t index) HWY_ATTR { return operand.vectors[index]; }, batch,
          bits);
    }
  }
  return bits;
}

}  // namespace

HWY_FLATTEN void evaluate_chain(std::span<const ArithmeticChain::Step> steps, const Column* columns,
                                std::size_t first_word, const ChainOutput output) {
  Batch batch{};
  for (std::size_t word = 0; word < output.cells.size(); ++word) {
    if (output.cells[word] == 0) {
      continue;
    }
    std::uint64_t kept_cells = 0;
    for (std::int64_t bit = 0; bit < kCellsPerValidityWord; bit += kBatchCellCount) {
      const std::size_t cell = word * kCellsPerValidityWord + bit;
      std::uint64_t bits =
          evaluate_batch(steps, columns, first_word * kCellsPerValidityWord + cell, batch);
      if (output.values != nullptr) {
        batch.transform_vectors([&](DoubleVector values, std::int64_t index) HWY_ATTR {
          hn::Store(values, kDoubles, output.values + cell + index * kDoubleLaneCount);
          return values;
        });
      }
      if (output.requires_finite_values) {
        bits = batch.test_vectors([&](DoubleVector values, std::int64_t) HWY_ATTR {
          return hn::Lt(hn::Abs(values), hn::Set(kDoubles, kInfinity));
        });
      }
      kept_cells |= bits << bit;
    }
    output.cells[word] &= kept_cells;
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

/// Returns the number of leading `instructions` that load one real operand, or 0.
std::size_t match_operand(std::span<const Instruction> instructions) {
  const Instruction& load = instructions.front();
  if (load.opcode != Opcode::load_variable && load.opcode != Opcode::load_constant) {
    return 0;
  }
  if (load.type == ExpressionType::real) {
    return 1;
  }
  const bool is_promoted = instructions.size() > 1 && instructions[1].opcode == Opcode::promote;
  return is_promoted && load.opcode == Opcode::load_variable && !is_floating_point(load.column_type)
             ? 2
             : 0;
}

bool is_chain_operation(const Instruction& instruction) {
  constexpr Opcode kOpcodes[] = {Opcode::negate,   Opcode::absolute, Opcode::square, Opcode::add,
                                 Opcode::subtract, Opcode::multiply, Opcode::divide};
  return instruction.type == ExpressionType::real &&
         (is_comparison(instruction.opcode) ||
          std::ranges::count(kOpcodes, instruction.opcode) != 0);
}

}  // namespace

std::optional<ArithmeticChain> match_arithmetic_chain(std::span<const Instruction> instructions) {
  ArithmeticChain chain{.instruction_count = match_operand(instructions)};
  if (chain.instruction_count == 0) {
    return std::nullopt;
  }
  chain.steps.push_back({.operand = instructions.data()});
  while (chain.instruction_count < instructions.size() && !chain.is_condition()) {
    const auto remaining = instructions.subspan(chain.instruction_count);
    const std::size_t load_count = match_operand(remaining);
    if (load_count == remaining.size() || !is_chain_operation(remaining[load_count]) ||
        get_operand_count(remaining[load_count].opcode) != (load_count == 0 ? 1 : 2)) {
      break;
    }
    chain.steps.push_back(
        {remaining[load_count].opcode, load_count == 0 ? nullptr : remaining.data()});
    chain.instruction_count += load_count + 1;
  }
  return chain.steps.size() > 1 ? std::optional(std::move(chain)) : std::nullopt;
}

void evaluate_chain(const ArithmeticChain& chain, const Buffer& input, std::size_t first_word,
                    const ChainOutput& output) {
  NEARCUT_DISPATCH(evaluate_chain)(chain.steps, input.columns.data(), first_word, output);
}

}  // namespace nearcut
#endif
