#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "filters/common/columns.h"
#include "filters/expression/operations.h"
#include "filters/normal_form.h"
#include "stream/schema.h"

namespace nearcut {

struct Instruction {
  Opcode opcode = Opcode::load_constant;
  /// The type of the operands, or of the loaded value.
  ExpressionType type = ExpressionType::boolean;
  /// For load_variable, test_range, test_bits and test_missing.
  std::size_t variable_index = 0;
  DataType column_type = DataType::float64;
  /// The argument of fill_slot() for load_constant; the expected bits for test_bits; for a real
  /// modulo, the remainder with which its result is compared.
  std::int64_t constant_bits = 0;
  /// For test_bits.
  std::int64_t bit_mask = 0;
  /// For test_range, in decoded units.
  ValueRange range;
  /// For an operation that is discontinuous at a threshold, the origins of its packed operands.
  std::array<std::vector<PackedOrigin>, 2> operand_origins;

  [[nodiscard]] bool has_packed_operands() const {
    return !operand_origins[0].empty() || !operand_origins[1].empty();
  }
};

/// A type-checked expression in postfix order.
struct ExpressionProgram {
  ExpressionType result_type = ExpressionType::boolean;
  std::vector<Instruction> instructions;

  /// Returns the distinct variables that the program reads, in ascending order.
  [[nodiscard]] std::vector<std::size_t> list_variable_indices() const;

  [[nodiscard]] std::size_t get_max_stack_depth() const;

  /// Returns the number of instructions that process 64 bits per cell instead of one.
  [[nodiscard]] std::size_t count_numeric_instructions() const;

  [[nodiscard]] double estimate_nanoseconds_per_cell() const;

  void write_normal_form(NormalForm& form) const;

  /// Returns a range that holds the variable's value in every cell where the program is true, or
  /// nullopt if it can be true where the variable is missing.
  [[nodiscard]] std::optional<ValueRange> get_implied_range(std::size_t variable_index) const;

  /// Returns whether every use of the variable is a range test that must be true for the program to
  /// be true.
  [[nodiscard]] bool uses_only_implied_range(std::size_t variable_index) const;
};

}  // namespace nearcut
