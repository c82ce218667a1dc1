#pragma once

#include <cstdint>
#include <span>

#include "filters/expression/program.h"

namespace nearcut {

/// Tracks which cells of each stack slot of an evaluator are missing.
///
/// In a boolean program, which is a mask, a missing number acts as NaN, and no condition is
/// missing. In any other program, a condition on a missing number is missing too.
class ValidityStack {
 public:
  ValidityStack(const ExpressionProgram& program, bool has_numeric_slots);

  /// Returns false for a mask that only combines tests of variables, which handle missing cells.
  [[nodiscard]] bool is_needed() const { return slot_count_ != 0; }

  void allocate_scratch(std::size_t max_word_count, Arena& arena);

  /// Sets the slot of an instruction without operands. Null `validity` marks all cells as valid.
  void load_slot(std::size_t depth, const Instruction& instruction, const std::uint64_t* validity,
                 std::size_t word_count);

  /// Executes `instruction` on `slots`, of which the first is at `depth`, and updates its validity.
  void apply_instruction(std::size_t depth, const Instruction& instruction, OperandSlots slots);

  [[nodiscard]] const std::uint64_t* get_result() const { return words_.data(); }

 private:
  [[nodiscard]] std::uint64_t compute_result_validity(const Instruction& instruction,
                                                      const std::uint64_t* validity,
                                                      OperandSlots slots, std::size_t word) const;

  bool is_mask_;
  /// Whether one operand of `and` or `or` can decide the result although the other is missing.
  bool allows_short_circuit_;
  std::size_t slot_count_;
  std::size_t stride_ = 0;
  std::span<std::uint64_t> words_;
};

}  // namespace nearcut
