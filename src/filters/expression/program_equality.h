#pragma once

#include <algorithm>
#include <tuple>

#include "filters/expression/program.h"

namespace nearcut {

inline bool operator==(const ExpressionProgram& left, const ExpressionProgram& right) {
  const auto get_members = [](const Instruction& instruction) {
    const auto& [opcode, type, variable_index, column_type, constant_bits, bit_mask, range,
                 operand_origins] = instruction;
    return std::tuple(opcode, type, variable_index, column_type, constant_bits, bit_mask,
                      range.inclusive_min, range.inclusive_max, operand_origins);
  };
  return left.result_type == right.result_type &&
         std::ranges::equal(left.instructions, right.instructions, {}, get_members, get_members);
}

}  // namespace nearcut
