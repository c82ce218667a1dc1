#include "filters/expression/arithmetic_chain.h"

#include <algorithm>
#include <bit>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/expression/arithmetic_chain.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kVectorCount = 8;
/// A group has the cells of one validity byte.
constexpr std::int64_t kGroupSize = 8;
constexpr std::int64_t kVectorsPerGroup = kGroupSize / kDoubleLaneCount;
constexpr std::int64_t kGroupsPerBatch = kVectorCount / kVectorsPerGroup;

/// The cells that one dispatch of a step processes.
struct Batch {
  DoubleVector vectors[kVectorCount];
  /// The indices of kGroupsPerBatch bytes of `cells`.
  const std::uint32_t* groups;
  std::uint8_t* cells;

  [[nodiscard]] HWY_INLINE std::size_t get_first_cell(std::int64_t vector_index) const {
    return groups[vector_index / kVectorsPerGroup] * kGroupSize +
           vector_index % kVectorsPerGroup * kDoubleLaneCount;
  }

  /// Replaces each vector by `function(vector, index)`.
  template <typename Function>
  HWY_INLINE void transform_vectors(const Function& function) {
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kVectorCount; ++index) {
      vectors[index] = function(vectors[index], index);
    }
  }

  /// Clears the bits of `cells` outside the masks `predicate(vector, index)`.
  template <typename Predicate>
  HWY_INLINE void select_cells(const Predicate& predicate) const {
#pragma GCC unroll 8
    for (std::int64_t group = 0; group < kGroupsPerBatch; ++group) {
      std::uint64_t bits = 0;
#pragma GCC unroll 8
      for (std::int64_t offset = 0; offset < kVectorsPerGroup; ++offset) {
        const std::int64_t index = group * kVectorsPerGroup + offset;
        bits |= convert_mask_to_bits(kDoubles, predicate(vectors[index], index))
                << offset * kDoubleLaneCount;
      }
      cells[groups[group]] &= bits;
    }
  }
};

HWY_INLINE void load_batch(const Column& column, std::size_t first_cell, Batch& batch) {
  visit_data_type(column.type, [&]<typename T>(T) HWY_ATTR {
    batch.transform_vectors([&](DoubleVector, std::int64_t index) HWY_ATTR {
      return load_as_doubles(static_cast<const T*>(column.values) + first_cell +
                             batch.get_first_cell(index));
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

/// `y(i)` is vector i of the right operand.
template <typename Operand>
HWY_INLINE void apply_operator(Opcode opcode, const Operand& y, Batch& batch) {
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
      return batch.select_cells([&](DoubleVector x, auto i) HWY_ATTR { return x < y(i); });
    case Opcode::less_equal:
      return batch.select_cells([&](DoubleVector x, auto i) HWY_ATTR { return x <= y(i); });
    case Opcode::greater:
      return batch.select_cells([&](DoubleVector x, auto i) HWY_ATTR { return x > y(i); });
    case Opcode::greater_equal:
      return batch.select_cells([&](DoubleVector x, auto i) HWY_ATTR { return x >= y(i); });
    case Opcode::equal:
    case Opcode::not_equal:
      return batch.select_cells([&](DoubleVector x, auto i) HWY_ATTR { return x == y(i); });
    default:
      return batch.transform_vectors([&](DoubleVector, auto i) HWY_ATTR { return y(i); });
  }
}

HWY_INLINE void evaluate_batch(std::span<const ArithmeticChain::Step> steps, const Column* columns,
                               std::size_t first_cell, Batch& batch) {
  for (const ArithmeticChain::Step& step : steps) {
    if (step.operand == nullptr) {
      apply_function(step.opcode, batch);
    } else if (step.operand->opcode == Opcode::load_constant) {
      const auto constant = hn::Set(kDoubles, std::bit_cast<double>(step.operand->constant_bits));
      apply_operator(step.opcode, [&](std::int64_t) HWY_ATTR { return constant; }, batch);
    } else {
      Batch operand{.groups = batch.groups};
      load_batch(columns[step.operand->variable_index], first_cell, operand);
      apply_operator(
          step.opcode, [&](std::int64_t index) HWY_ATTR { return operand.vectors[index]; }, batch);
    }
  }
}

}  // namespace

HWY_FLATTEN void evaluate_chain(std::span<const ArithmeticChain::Step> steps, const Column* columns,
                                std::size_t first_word, const ChainOutput output) {
  constexpr std::size_t kListWordCount = 128;
  const std::uint64_t* const bitmaps[] = {output.cells.data()};
  std::uint32_t groups[8 * kListWordCount + kGroupsPerBatch];
  Batch batch{.cells = reinterpret_cast<std::uint8_t*>(output.cells.data())};
  for (std::size_t word = 0; word < output.cells.size();) {
    std::uint32_t* end = groups;
    for (const std::size_t end_word = std::min(word + kListWordCount, output.cells.size());
         word < end_word; word += 8) {
      visit_set_bits(find_occupied_groups(bitmaps, word, end_word),
                     [&](std::size_t bit) { *end++ = static_cast<std::uint32_t>(8 * word + bit); });
    }
    // Repeating the last group completes its batch, and changes no result.
    std::fill_n(end, kGroupsPerBatch, end == groups ? 0 : end[-1]);
    for (batch.groups = groups; batch.groups < end; batch.groups += kGroupsPerBatch) {
      evaluate_batch(steps, columns, first_word * kCellsPerValidityWord, batch);
      if (output.values != nullptr) {
        batch.transform_vectors([&](DoubleVector values, std::int64_t index) HWY_ATTR {
          hn::Store(values, kDoubles, output.values + batch.get_first_cell(index));
          return values;
        });
      }
      if (output.requires_finite_values) {
        batch.select_cells([&](DoubleVector values, std::int64_t) HWY_ATTR {
          return hn::Lt(hn::Abs(values), hn::Set(kDoubles, kInfinity));
        });
      }
    }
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
