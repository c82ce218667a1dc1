#pragma once

#include <cstddef>
#include <cstdint>

namespace nearcut {

/// In order of promotion. A stack slot holds a bitmap, int64 values or float64 values.
enum class ExpressionType : std::uint8_t { boolean, integer, real };

/// The instructions of a stack machine whose operands are blocks of cells.
enum class Opcode : std::uint8_t {
  // No operands.
  load_constant,
  load_variable,
  test_range,
  test_bits,
  test_missing,
  // One operand.
  promote,
  invert,
  negate,
  absolute,
  square,
  square_root,
  floor,
  ceiling,
  round,
  exponential,
  logarithm,
  decimal_logarithm,
  sine,
  cosine,
  to_radians,
  to_degrees,
  test_nan,
  // Two operands.
  bit_and,
  bit_or,
  bit_xor,
  /// As in Python, `and` and `or` of numbers return one of their operands.
  numeric_and,
  numeric_or,
  shift_left,
  shift_right,
  add,
  subtract,
  multiply,
  divide,
  floor_divide,
  modulo,
  power,
  minimum,
  maximum,
  hypotenuse,
  arctangent,
  less,
  less_equal,
  greater,
  greater_equal,
  equal,
  not_equal,
  // A condition and two alternatives.
  select,
};

[[nodiscard]] constexpr std::size_t get_operand_count(Opcode opcode) {
  return opcode < Opcode::promote   ? 0
         : opcode < Opcode::bit_and ? 1
         : opcode < Opcode::select  ? 2
                                    : 3;
}

[[nodiscard]] constexpr bool is_comparison(Opcode opcode) {
  return opcode >= Opcode::less && opcode <= Opcode::not_equal;
}

/// The operands of one instruction. The result replaces the first.
struct OperandSlots {
  /// Aligned to 64 bytes.
  std::uint64_t* first = nullptr;
  /// The distance between operands, in elements.
  std::size_t stride = 0;
  /// The number of cells divided by 64.
  std::size_t word_count = 0;
};

/// Executes an opcode that has operands of `operand_type`. `promote` converts to the next type.
void apply_operation(Opcode opcode, ExpressionType operand_type, OperandSlots slots);

/// Sets all cells of the first slot to a constant: 0 or 1, an int64, or the bits of a float64.
void fill_slot(ExpressionType type, std::int64_t constant_bits, OperandSlots slots);

}  // namespace nearcut
