#include "filters/expression/program.h"

#include <algorithm>
#include <set>

namespace nearcut {
namespace {

bool reads_variable(const Instruction& instruction) {
  return get_operand_count(instruction.opcode) == 0 && instruction.opcode != Opcode::load_constant;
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
