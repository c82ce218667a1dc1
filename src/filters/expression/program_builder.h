#pragma once

#include <cstdint>
#include <vector>

#include "filters/expression/program.h"

namespace nearcut {

[[nodiscard]] ExpressionProgram build_boolean_constant(bool value);
[[nodiscard]] ExpressionProgram build_integer_constant(std::int64_t value);
[[nodiscard]] ExpressionProgram build_real_constant(double value);

/// Returns the only instruction of a constant program, or nullptr.
[[nodiscard]] const Instruction* find_constant(const ExpressionProgram& program);

/// Converts to a boolean, which is true for a nonzero value, or promotes to a higher type.
[[nodiscard]] ExpressionProgram build_conversion(ExpressionProgram operand, ExpressionType type);

/// Converts `operands` to `operand_type` and applies `opcode`, which must be defined for that type.
/// Folds constants, and turns comparisons with constants into tests of packed values.
[[nodiscard]] ExpressionProgram build_operation(Opcode opcode, ExpressionType operand_type,
                                                std::vector<ExpressionProgram> operands);

/// Compares real `operands`, one of which is a constant. The other one equals that constant where
/// it is in `equal_values`.
[[nodiscard]] ExpressionProgram build_threshold_test(Opcode opcode,
                                                     std::vector<ExpressionProgram> operands,
                                                     ValueRange equal_values);

/// Returns the values x for which `x <opcode> threshold` holds. Treats not_equal like equal.
[[nodiscard]] ValueRange get_comparison_range(Opcode opcode, double threshold);

/// Returns exactly the values x for which `x <opcode> constant` is in `range`, or nullopt.
[[nodiscard]] std::optional<ValueRange> invert_operation(Opcode opcode, double constant,
                                                         ValueRange range);

}  // namespace nearcut
