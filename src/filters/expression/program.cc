#include "filters/expression/program.h"

#include <algorithm>
#include <set>

#include "filters/common/packed_thresholds.h"

namespace nearcut {
namespace {

bool reads_variable(const Instruction& instruction) {
  return get_operand_count(instruction.opcode) == 0 && instruction.opcode != Opcode::load_constant;
}

/// For an instruction with numeric operands, returns whether a missing operand always makes the
/// result missing or false.
bool requires_valid_operands(const Instruction& instruction) {
  constexpr Opcode kExceptions[] = {Opcode::not_equal, Opcode::numeric_and, Opcode::numeric_or,
                                    Opcode::select, Opcode::test_nan};
  return instruction.type != ExpressionType::boolean &&
         std::ranges::count(kExceptions, instruction.opcode) == 0;
}

using ImpliedRange = std::optional<ValueRange>;

/// `operands` have the ranges that hold where each is true, or for a number, where it is valid.
ImpliedRange combine_implied_ranges(const Instruction& instruction,
                                    std::span<const ImpliedRange> operands) {
  const auto range_count = std::ranges::count_if(operands, &ImpliedRange::has_value);
  if (range_count == 0) {
    return std::nullopt;
  }
  if (requires_valid_operands(instruction)) {
    return ValueRange();
  }
  const ValueRange left = operands.front().value_or(ValueRange());
  const ValueRange right = operands.back().value_or(ValueRange());
  if (instruction.opcode == Opcode::bit_and) {
    return ValueRange{std::max(left.inclusive_min, right.inclusive_min),
                      std::min(left.inclusive_max, right.inclusive_max)};
  }
  if (instruction.opcode == Opcode::bit_or && range_count == 2) {
    return ValueRange{std::min(left.inclusive_min, right.inclusive_min),
                      std::max(left.inclusive_max, right.inclusive_max)};
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::size_t> ExpressionProgram::list_variable_indices() const {
  std::set<std::size_t> indices;
  for (const Instruction& instruction : instructions) {
    if (reads_variable(instruction)) {
      indices.insert(instruction.variable_index);
    }
  }
  return {indices.begin(), indices.end()};
}

std::size_t ExpressionProgram::get_max_stack_depth() const {
  std::size_t depth = 0;
  std::size_t max_depth = 0;
  for (const Instruction& instruction : instructions) {
    depth = depth - get_operand_count(instruction.opcode) + 1;
    max_depth = std::max(max_depth, depth);
  }
  return max_depth;
}

std::size_t ExpressionProgram::count_numeric_instructions() const {
  return instructions.size() -
         std::ranges::count(instructions, ExpressionType::boolean, &Instruction::type);
}

double ExpressionProgram::estimate_nanoseconds_per_cell() const {
  constexpr double kTranscendentalNanoseconds = 6;
  double nanoseconds =
      0.02 * static_cast<double>(instructions.size() + 2 * count_numeric_instructions());
  for (const Opcode opcode : {Opcode::exponential, Opcode::logarithm, Opcode::decimal_logarithm,
                              Opcode::sine, Opcode::cosine, Opcode::power, Opcode::arctangent}) {
    nanoseconds += kTranscendentalNanoseconds * static_cast<double>(std::ranges::count(
                                                    instructions, opcode, &Instruction::opcode));
  }
  return nanoseconds;
}

void ExpressionProgram::write_normal_form(NormalForm& form) const {
  for (const Instruction& instruction : instructions) {
    const auto& [opcode, type, variable_index, column_type, constant_bits, bit_mask, range,
                 operand_origins] = instruction;
    form.add_values("instruction", opcode, type, variable_index, column_type, constant_bits,
                    bit_mask, range.inclusive_min, range.inclusive_max);
    if (instruction.has_packed_operands()) {
      form.add_list("left_origins", list_origin_parameters(operand_origins[0]));
      form.add_list("right_origins", list_origin_parameters(operand_origins[1]));
    }
  }
}

std::optional<ValueRange> ExpressionProgram::get_implied_range(std::size_t variable_index) const {
  std::vector<ImpliedRange> stack;
  for (const Instruction& instruction : instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    ImpliedRange range = combine_implied_ranges(instruction, std::span(stack).subspan(first));
    if (reads_variable(instruction) && instruction.variable_index == variable_index &&
        instruction.opcode != Opcode::test_missing) {
      range = instruction.range;
    }
    stack.resize(first);
    stack.push_back(range);
  }
  return stack.back();
}

bool ExpressionProgram::uses_only_implied_range(std::size_t variable_index) const {
  std::vector<bool> dependent_slots;
  for (const Instruction& instruction : instructions) {
    const std::size_t first = dependent_slots.size() - get_operand_count(instruction.opcode);
    bool is_dependent = reads_variable(instruction) && instruction.variable_index == variable_index;
    for (; dependent_slots.size() > first; dependent_slots.pop_back()) {
      is_dependent = is_dependent || dependent_slots.back();
    }
    if (is_dependent && instruction.opcode != Opcode::test_range &&
        instruction.opcode != Opcode::bit_and) {
      return false;
    }
    dependent_slots.push_back(is_dependent);
  }
  return true;
}

}  // namespace nearcut
