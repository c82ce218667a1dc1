#include "filters/expression/arithmetic_chain.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "filters/common/deterministic_math.h"
#include "filters/expression/program_builder.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/expression/arithmetic_chain.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// A group has the cells of one validity byte.
constexpr std::int64_t kGroupSize = 8;
/// The results of a batch stay in the L1 cache between steps.
constexpr std::size_t kMaxBatchGroupCount = 192;

/// The cells that one dispatch of a step processes.
struct Batch {
  /// The index of the first cell of each group.
  std::span<const std::uint32_t> first_cells;
  /// The results of the previous step, without gaps between groups.
  double* results = nullptr;
  /// If set, it receives the results of this step, at the indices of their cells.
  double* output = nullptr;
  /// If set, this step stores no results, and clears the bits of `cells` for those outside it.
  std::optional<ValueRange> accepted_range;
  std::uint8_t* cells = nullptr;
};

/// Clears the bits of `batch.cells` outside the masks `predicate(vector, first_cell)`.
template <typename Predicate>
HWY_NOINLINE HWY_FLATTEN void select_cells(const Batch& batch, const Predicate predicate) {
  const double* results = batch.results;
  std::uint8_t* const cells = batch.cells;
  for (const std::size_t first_cell : batch.first_cells) {
    std::uint64_t bits = 0;
#pragma GCC unroll 2
    for (std::int64_t offset = 0; offset < kGroupSize; offset += kDoubleLaneCount) {
      const DoubleMask mask = predicate(hn::Load(kDoubles, results + offset), first_cell + offset);
      bits |= convert_mask_to_bits(kDoubles, mask) << offset;
    }
    cells[first_cell / kGroupSize] &= bits;
    results += kGroupSize;
  }
}

/// Replaces each vector of results by `function(vector, first_cell)`.
template <typename Function>
HWY_NOINLINE HWY_FLATTEN void transform_vectors(const Batch& batch, const Function function) {
  const auto store_vectors = [&](const auto& locate_result) HWY_ATTR {
    double* results = batch.results;
    for (const std::size_t first_cell : batch.first_cells) {
#pragma GCC unroll 2
      for (std::int64_t offset = 0; offset < kGroupSize; offset += kDoubleLaneCount) {
        hn::Store(function(hn::Load(kDoubles, results + offset), first_cell + offset), kDoubles,
                  locate_result(results, first_cell) + offset);
      }
      results += kGroupSize;
    }
  };
  if (batch.accepted_range) {
    select_cells(batch, [function, range = *batch.accepted_range](DoubleVector x,
                                                                  std::size_t cell) HWY_ATTR {
      const DoubleVector result = function(x, cell);
      return hn::And(hn::Ge(result, hn::Set(kDoubles, range.inclusive_min)),
                     hn::Le(result, hn::Set(kDoubles, range.inclusive_max)));
    });
  } else if (double* const output = batch.output) {
    store_vectors([output](double*, std::size_t first_cell) { return output + first_cell; });
  } else {
    store_vectors([](double* results, std::size_t) { return results; });
  }
}

void apply_function(Opcode opcode, const Batch& batch) {
  switch (opcode) {
    case Opcode::negate:
      return transform_vectors(batch, [&](DoubleVector x, auto) HWY_ATTR { return hn::Neg(x); });
    case Opcode::absolute:
      return transform_vectors(batch, [&](DoubleVector x, auto) HWY_ATTR { return hn::Abs(x); });
    default:
      return transform_vectors(batch, [&](DoubleVector x, auto) HWY_ATTR { return x * x; });
  }
}

/// `y(i)` is the vector of the right operand from cell i on.
template <typename Operand>
void apply_operator(Opcode opcode, const Batch& batch, const Operand& y) {
  switch (opcode) {
    case Opcode::add:
      return transform_vectors(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x + y(i); });
    case Opcode::subtract:
      return transform_vectors(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x - y(i); });
    case Opcode::multiply:
      return transform_vectors(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x * y(i); });
    case Opcode::divide:
      return transform_vectors(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x / y(i); });
    case Opcode::less:
      return select_cells(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x < y(i); });
    case Opcode::less_equal:
      return select_cells(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x <= y(i); });
    case Opcode::greater:
      return select_cells(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x > y(i); });
    case Opcode::greater_equal:
      return select_cells(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x >= y(i); });
    case Opcode::equal:
    case Opcode::not_equal:
      return select_cells(batch, [y](DoubleVector x, auto i) HWY_ATTR { return x == y(i); });
    default:
      return transform_vectors(batch, [y](DoubleVector, auto i) HWY_ATTR { return y(i); });
  }
}

void apply_step(const ArithmeticChain::Step& step, const Column* columns, std::size_t first_cell,
                const Batch& batch) {
  if (step.operand == nullptr) {
    return apply_function(step.opcode, batch);
  }
  if (step.operand->opcode == Opcode::load_constant) {
    const auto constant = std::bit_cast<double>(step.operand->constant_bits);
    return apply_operator(step.opcode, batch,
                          [constant](std::size_t) HWY_ATTR { return hn::Set(kDoubles, constant); });
  }
  const Column& column = columns[step.operand->variable_index];
  visit_data_type(column.type, [&]<typename T>(T) HWY_ATTR {
    apply_operator(step.opcode, batch,
                   [values = static_cast<const T*>(column.values) + first_cell,
                    scale = column.scale, offset = column.offset](std::size_t cell) HWY_ATTR {
                     return apply_packing(load_as_doubles(values + cell), scale, offset);
                   });
  });
}

void evaluate_batch(const ArithmeticChain& chain, const Column* columns, std::size_t first_cell,
                    const ChainOutput& output, Batch batch) {
  for (std::size_t index = 0; index < chain.evaluated_step_count; ++index) {
    if (index + 1 == chain.evaluated_step_count) {
      batch.output = output.values;
      batch.accepted_range = chain.accepted_range;
    }
    apply_step(chain.steps[index], columns, first_cell, batch);
  }
  if (output.requires_finite_values) {
    select_cells(batch, [values = output.values](DoubleVector, std::size_t cell) HWY_ATTR {
      return hn::Lt(hn::Abs(hn::Load(kDoubles, values + cell)), hn::Set(kDoubles, kInfinity));
    });
  }
}

/// Appends the first cell of each group in the bitmap `groups`, and returns the new end of the
/// list. Writes up to 64 elements. A loop over the set bits would mispredict its end.
HWY_INLINE std::uint32_t* list_groups(std::uint64_t groups, std::uint32_t first_cell,
                                      std::uint32_t* end) {
  using Offsets = std::array<std::uint32_t, 8>;
  alignas(64) static constexpr auto kOffsets = [] {
    std::array<Offsets, 256> offsets{};
    for (unsigned byte = 0; byte < offsets.size(); ++byte) {
      for (unsigned bits = byte, index = 0; bits != 0; bits &= bits - 1) {
        offsets[byte][index++] = std::countr_zero(bits) * kGroupSize;
      }
    }
    return offsets;
  }();
  constexpr hn::CappedTag<std::uint32_t, 8> kIndices;
#pragma GCC unroll 8
  for (int byte = 0; byte < 8; ++byte, groups >>= 8, first_cell += 8 * kGroupSize) {
    for (std::size_t index = 0; index < 8; index += hn::MaxLanes(kIndices)) {
      hn::StoreU(hn::Add(hn::Load(kIndices, &kOffsets[groups % 256][index]),
                         hn::Set(kIndices, first_cell)),
                 kIndices, end + index);
    }
    end += hwy::PopCount(groups % 256);
  }
  return end;
}

}  // namespace

void evaluate_chain(const ArithmeticChain& chain, const Column* columns, std::size_t first_word,
                    const ChainOutput output) {
  constexpr std::size_t kWordsPerListing = 8;
  const std::uint64_t* const bitmaps[] = {output.cells.data()};
  std::uint32_t first_cells[kMaxBatchGroupCount];
  alignas(64) double results[kMaxBatchGroupCount * kGroupSize];
  for (std::size_t word = 0; word < output.cells.size();) {
    std::uint32_t* end = first_cells;
    for (; word < output.cells.size() && end <= std::end(first_cells) - 8 * kWordsPerListing;
         word += kWordsPerListing) {
      end = list_groups(find_occupied_groups(bitmaps, word, output.cells.size()),
                        word * kCellsPerValidityWord, end);
    }
    evaluate_batch(chain, columns, first_word * kCellsPerValidityWord, output,
                   {.first_cells = {first_cells, end},
                    .results = results,
                    .cells = reinterpret_cast<std::uint8_t*>(output.cells.data())});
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
  return instruction.type == ExpressionType::real && !instruction.has_packed_operands() &&
         (is_comparison(instruction.opcode) ||
          std::ranges::count(kOpcodes, instruction.opcode) != 0);
}

std::optional<double> find_constant_operand(const ArithmeticChain::Step& step) {
  if (step.operand == nullptr || step.operand->opcode != Opcode::load_constant) {
    return std::nullopt;
  }
  return std::bit_cast<double>(step.operand->constant_bits);
}

/// Returns exactly the inputs of `step` whose result is in `range`, if they form a range.
std::optional<ValueRange> invert_step(const ArithmeticChain::Step& step, ValueRange range) {
  if (step.opcode == Opcode::absolute && range.inclusive_min <= 0) {
    return ValueRange{-range.inclusive_max, range.inclusive_max};
  }
  const std::optional<double> constant = find_constant_operand(step);
  return constant ? invert_operation(step.opcode, *constant, range) : std::nullopt;
}

/// Replaces a final comparison with a constant, and the invertible steps before it, by a range.
void fold_final_steps(ArithmeticChain& chain) {
  chain.evaluated_step_count = chain.steps.size();
  const std::optional<double> threshold = find_constant_operand(chain.steps.back());
  if (!chain.is_condition() || !threshold || !std::isfinite(*threshold)) {
    return;
  }
  // The first step is a load, which is not invertible.
  for (std::optional range = get_comparison_range(chain.steps.back().opcode, *threshold); range;
       range = invert_step(chain.steps[chain.evaluated_step_count - 1], *range)) {
    chain.accepted_range = range;
    --chain.evaluated_step_count;
  }
}

/// Returns an upper bound on the magnitude of an operand, which is not finite if there is none.
double get_magnitude_bound(const Instruction& operand, const Buffer& input) {
  if (operand.opcode == Opcode::load_constant) {
    return std::abs(std::bit_cast<double>(operand.constant_bits));
  }
  const Column& column = input.columns[operand.variable_index];
  return is_floating_point(column.type) ? kInfinity
                                        : 0x1p64 * std::abs(column.scale) + std::abs(column.offset);
}

/// Returns true only if no stored values of the types of `input` give infinity or NaN.
bool is_always_finite(const ArithmeticChain& chain, const Buffer& input) {
  double bound = 0;
  for (const auto& [opcode, operand] : chain.steps) {
    if (opcode == Opcode::divide) {
      return false;
    }
    const double operand_bound = operand == nullptr ? bound : get_magnitude_bound(*operand, input);
    // This bounds both a sum and a product.
    bound = 2 * (bound + 1) * (operand_bound + 1);
  }
  return std::isfinite(bound);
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
  fold_final_steps(chain);
  return chain.steps.size() > 1 ? std::optional(std::move(chain)) : std::nullopt;
}

void evaluate_chain(const ArithmeticChain& chain, const Buffer& input, std::size_t first_word,
                    ChainOutput output) {
  output.requires_finite_values = output.requires_finite_values && !is_always_finite(chain, input);
  NEARCUT_DISPATCH(evaluate_chain)(chain, input.columns.data(), first_word, output);
}

}  // namespace nearcut
#endif
