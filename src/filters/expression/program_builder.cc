#include "filters/expression/program_builder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

using enum ExpressionType;

ExpressionProgram build_leaf(const Instruction& instruction) {
  return {instruction.type, {instruction}};
}

ExpressionProgram build_constant(ExpressionType type, std::int64_t constant_bits) {
  return build_leaf(
      {.opcode = Opcode::load_constant, .type = type, .constant_bits = constant_bits});
}

ExpressionType get_result_type(Opcode opcode, ExpressionType operand_type) {
  if (opcode == Opcode::promote) {
    return operand_type == boolean ? integer : real;
  }
  return is_comparison(opcode) || opcode == Opcode::test_nan ? boolean : operand_type;
}

/// Runs the operation on one word of cells, so that folding cannot differ from evaluation.
ExpressionProgram fold_constants(Opcode opcode, ExpressionType operand_type,
                                 const std::vector<ExpressionProgram>& operands) {
  constexpr std::size_t kStride = kCellsPerValidityWord;
  alignas(64) std::array<std::uint64_t, 4 * kStride> slots{};
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const Instruction& constant = *find_constant(operands[index]);
    fill_slot(constant.type, constant.constant_bits, {&slots[index * kStride], kStride, 1});
  }
  apply_operation(opcode, operand_type, {slots.data(), kStride, 1});
  const ExpressionType type = get_result_type(opcode, operand_type);
  return build_constant(type, static_cast<std::int64_t>(type == boolean ? slots[0] & 1 : slots[0]));
}

/// Returns the value of a constant program, unless float64 may not represent it.
std::optional<double> find_exact_constant(const ExpressionProgram& program) {
  const Instruction* constant = find_constant(program);
  if (constant == nullptr) {
    return std::nullopt;
  }
  if (constant->type == real) {
    const auto value = std::bit_cast<double>(constant->constant_bits);
    return std::isfinite(value) ? std::optional(value) : std::nullopt;
  }
  const auto value = static_cast<double>(constant->constant_bits);
  return std::abs(value) < 0x1p53 ? std::optional(value) : std::nullopt;
}

Opcode mirror_comparison(Opcode opcode) {
  switch (opcode) {
    case Opcode::less:
      return Opcode::greater;
    case Opcode::less_equal:
      return Opcode::greater_equal;
    case Opcode::greater:
      return Opcode::less;
    case Opcode::greater_equal:
      return Opcode::less_equal;
    default:
      return opcode;
  }
}

/// Tests that `operand` is in `operand_range`, if it is a variable that may be shifted and scaled
/// by real constants.
std::optional<Instruction> match_range_test(const ExpressionProgram& operand,
                                            ValueRange operand_range) {
  std::optional<ValueRange> range = operand_range;
  const std::vector<Instruction>& instructions = operand.instructions;
  std::size_t count = instructions.size();
  for (; range && count > 2 && instructions[count - 2].opcode == Opcode::load_constant &&
         instructions[count - 2].type == real;
       count -= 2) {
    range = invert_operation(instructions[count - 1].opcode,
                             std::bit_cast<double>(instructions[count - 2].constant_bits), *range);
  }
  const Instruction& variable = instructions[count - 1];
  if (!range || variable.opcode != Opcode::load_variable) {
    return std::nullopt;
  }
  return Instruction{
      .opcode = Opcode::test_range, .variable_index = variable.variable_index, .range = *range};
}

/// Matches `variable & constant == constant`, if truncation to the column's type loses no bit.
std::optional<Instruction> match_bit_test(Opcode opcode, const ExpressionProgram& left,
                                          const ExpressionProgram& right) {
  constexpr std::array kPattern = {Opcode::load_variable, Opcode::load_constant, Opcode::bit_and};
  const Instruction* expected = find_constant(right);
  if ((opcode != Opcode::equal && opcode != Opcode::not_equal) || expected == nullptr ||
      expected->type == real ||
      !std::ranges::equal(left.instructions, kPattern, {}, &Instruction::opcode)) {
    return std::nullopt;
  }
  const Instruction& variable = left.instructions[0];
  const std::int64_t bit_mask = left.instructions[1].constant_bits;
  const std::size_t bit_count = std::bit_width(static_cast<std::uint64_t>(bit_mask));
  if (is_floating_point(variable.column_type) ||
      bit_count > 8 * get_element_bytes(variable.column_type) ||
      (expected->constant_bits & ~bit_mask) != 0) {
    return std::nullopt;
  }
  return Instruction{.opcode = Opcode::test_bits,
                     .variable_index = variable.variable_index,
                     .constant_bits = expected->constant_bits,
                     .bit_mask = bit_mask};
}

std::optional<ExpressionProgram> match_packed_test(Opcode opcode, const ExpressionProgram& left,
                                                   const ExpressionProgram& right) {
  const std::optional<double> threshold = find_exact_constant(right);
  std::optional<Instruction> test =
      threshold ? match_range_test(left, get_comparison_range(opcode, *threshold)) : std::nullopt;
  if (!test) {
    test = match_bit_test(opcode, left, right);
  }
  if (!test) {
    return std::nullopt;
  }
  return opcode == Opcode::not_equal ? build_operation(Opcode::invert, boolean, {build_leaf(*test)})
                                     : build_leaf(*test);
}

}  // namespace

ValueRange get_comparison_range(Opcode opcode, double threshold) {
  switch (opcode) {
    case Opcode::less:
      return {-kInfinity, std::nextafter(threshold, -kInfinity)};
    case Opcode::less_equal:
      return {-kInfinity, threshold};
    case Opcode::greater:
      return {std::nextafter(threshold, kInfinity), kInfinity};
    case Opcode::greater_equal:
      return {threshold, kInfinity};
    default:
      return {threshold, threshold};
  }
}

std::optional<ValueRange> invert_operation(Opcode opcode, double constant, ValueRange range) {
  if (!std::isfinite(constant) || constant == 0) {
    return std::nullopt;
  }
  switch (opcode) {
    case Opcode::add:
      return find_stored_range(range, 1, constant);
    case Opcode::subtract:
      return find_stored_range(range, 1, -constant);
    case Opcode::multiply:
      return find_stored_range(range, constant, 0);
    default:
      return std::nullopt;
  }
}

ExpressionProgram build_boolean_constant(bool value) {
  return build_constant(boolean, value ? 1 : 0);
}

ExpressionProgram build_integer_constant(std::int64_t value) {
  return build_constant(integer, value);
}

ExpressionProgram build_real_constant(double value) {
  return build_constant(real, std::bit_cast<std::int64_t>(value));
}

const Instruction* find_constant(const ExpressionProgram& program) {
  const Instruction& last = program.instructions.back();
  return last.opcode == Opcode::load_constant ? &last : nullptr;
}

ExpressionProgram build_conversion(ExpressionProgram operand, ExpressionType type) {
  const ExpressionType operand_type = operand.result_type;
  if (operand_type == type) {
    return operand;
  }
  if (type == boolean) {
    return build_operation(Opcode::not_equal, operand_type,
                           {std::move(operand), build_integer_constant(0)});
  }
  return build_conversion(build_operation(Opcode::promote, operand_type, {std::move(operand)}),
                          type);
}

ExpressionProgram build_operation(Opcode opcode, ExpressionType operand_type,
                                  std::vector<ExpressionProgram> operands) {
  if ((is_comparison(opcode) || opcode == Opcode::bit_and) && find_constant(operands[0])) {
    std::swap(operands[0], operands[1]);
    opcode = mirror_comparison(opcode);
  }
  if (is_comparison(opcode)) {
    if (auto test = match_packed_test(opcode, operands[0], operands[1])) {
      return *std::move(test);
    }
  }
  if (const Instruction& last = operands[0].instructions.back();
      opcode == Opcode::test_nan && last.opcode == Opcode::load_variable) {
    return build_leaf({.opcode = Opcode::test_missing, .variable_index = last.variable_index});
  }
  if (opcode == Opcode::power && operand_type == real && find_exact_constant(operands[1]) == 2) {
    opcode = Opcode::square;
    operands.pop_back();
  }
  ExpressionProgram program{get_result_type(opcode, operand_type)};
  for (ExpressionProgram& operand : operands) {
    const bool is_condition = opcode == Opcode::select && &operand == operands.data();
    operand = build_conversion(std::move(operand), is_condition ? boolean : operand_type);
    program.instructions.insert(program.instructions.end(), operand.instructions.begin(),
                                operand.instructions.end());
  }
  if (std::ranges::all_of(operands, find_constant)) {
    return fold_constants(opcode, operand_type, operands);
  }
  program.instructions.push_back({.opcode = opcode, .type = operand_type});
  return program;
}

ExpressionProgram build_threshold_test(Opcode opcode, std::vector<ExpressionProgram> operands,
                                       ValueRange equal_values) {
  if (find_constant(operands[0])) {
    std::swap(operands[0], operands[1]);
    opcode = mirror_comparison(opcode);
  }
  const auto [minimum, maximum] = equal_values;
  if (opcode != Opcode::equal && opcode != Opcode::not_equal) {
    const bool uses_minimum = opcode == Opcode::less || opcode == Opcode::greater_equal;
    operands[1] = build_real_constant(uses_minimum ? minimum : maximum);
    return build_operation(opcode, real, std::move(operands));
  }
  ExpressionProgram test;
  if (const auto range_test = match_range_test(operands[0], equal_values)) {
    test = build_leaf(*range_test);
  } else {
    // Two comparisons would double the length of the program at each level of nesting.
    const double radius = (maximum - minimum) / 2;
    operands[1] = build_real_constant(minimum + radius);
    const ExpressionProgram distance = build_operation(
        Opcode::absolute, real, {build_operation(Opcode::subtract, real, std::move(operands))});
    const double rounding_error = std::abs(minimum) * std::numeric_limits<double>::epsilon();
    test = build_operation(Opcode::less_equal, real,
                           {distance, build_real_constant(radius + 2 * rounding_error)});
  }
  return opcode == Opcode::equal ? test : build_operation(Opcode::invert, boolean, {test});
}

}  // namespace nearcut
