#include "filters/expression/program.h"

#include <algorithm>
#include <set>

namespace nearcut {

std::vector<std::size_t> ExpressionProgram::list_variable_indices() const {
  std::set<std::size_t> indices;
  for (const Instruction& instruction : instructions) {
    if (get_operand_count(instruction.opcode) == 0 && instruction.opcode != Opcode::load_constant) {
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
  return 0.02 * static_cast<double>(instructions.size() + 2 * count_numeric_instructions());
}

ValueRange ExpressionProgram::get_implied_range(std::size_t variable_index) const {
  std::vector<ValueRange> stack;
  for (const Instruction& instruction : instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    ValueRange range;
    if (instruction.opcode == Opcode::test_range && instruction.variable_index == variable_index) {
      range = instruction.range;
    } else if (instruction.opcode == Opcode::bit_and) {
      range = {std::max(stack[first].inclusive_min, stack.back().inclusive_min),
               std::min(stack[first].inclusive_max, stack.back().inclusive_max)};
    } else if (instruction.opcode == Opcode::bit_or) {
      range = {std::min(stack[first].inclusive_min, stack.back().inclusive_min),
               std::max(stack[first].inclusive_max, stack.back().inclusive_max)};
    }
    stack.resize(first);
    stack.push_back(range);
  }
  return stack.back();
}

}  // namespace nearcut
