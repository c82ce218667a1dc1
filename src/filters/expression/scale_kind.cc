#include "filters/expression/scale_kind.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "filters/common/deterministic_math.h"
#include "filters/common/variables.h"

namespace nearcut {
namespace {

struct Term {
  /// The change of the value if all temperatures rise by 1. NaN if that is not constant.
  double shift = 0;
  double constant = kNan;
};

Term combine_terms(Opcode opcode, std::span<const Term> operands) {
  const Term left = operands[opcode == Opcode::select ? 1 : 0];
  const Term right = operands.back();
  if (opcode == Opcode::promote) {
    return left;
  }
  if (is_comparison(opcode) || opcode == Opcode::test_nan ||
      (left.shift == 0 && right.shift == 0)) {
    return {};
  }
  switch (opcode) {
    case Opcode::add:
      return {left.shift + right.shift};
    case Opcode::subtract:
      return {left.shift - right.shift};
    case Opcode::negate:
      return {-left.shift};
    case Opcode::multiply:
      return {left.shift == 0 ? left.constant * right.shift : left.shift * right.constant};
    case Opcode::divide:
      return {left.shift / right.constant};
    case Opcode::minimum:
    case Opcode::maximum:
    case Opcode::select:
      return {left.shift == right.shift ? left.shift : kNan};
    default:
      return {kNan};
  }
}

}  // namespace

bool is_temperature_difference(const ExpressionProgram& program, const Schema& schema) {
  bool has_temperature = false;
  std::vector<Term> stack;
  for (const Instruction& instruction : program.instructions) {
    const std::size_t first = stack.size() - get_operand_count(instruction.opcode);
    Term term;
    if (first < stack.size()) {
      term = combine_terms(instruction.opcode, std::span(stack).subspan(first));
    } else if (instruction.opcode == Opcode::load_constant) {
      term.constant = instruction.type == ExpressionType::real
                          ? std::bit_cast<double>(instruction.constant_bits)
                          : static_cast<double>(instruction.constant_bits);
    } else if (instruction.opcode == Opcode::load_variable) {
      const StreamVariable& variable = schema.variables[instruction.variable_index];
      const std::string units = get_text_attribute(variable, "units");
      // An earlier `derive` has no units unless the query states them.
      if (units.empty() ? !is_integer_variable(variable)
                        : find_temperature_origin(units).has_value()) {
        has_temperature = true;
        term.shift = infer_scale_kind(variable) == ScaleKind::difference ? 0 : 1;
      }
    }
    stack.resize(first);
    stack.push_back(term);
  }
  return has_temperature && std::abs(stack.back().shift) < 1e-9;
}

}  // namespace nearcut
