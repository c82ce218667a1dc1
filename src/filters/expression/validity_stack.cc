#include "filters/expression/validity_stack.h"

#include <algorithm>

namespace nearcut {
namespace {

bool is_missing_value_test(const Instruction& instruction) {
  return instruction.opcode == Opcode::test_missing || instruction.opcode == Opcode::test_nan;
}

/// Returns a bit for each of 64 numbers.
std::uint64_t find_nonzero_cells(ExpressionType type, const std::uint64_t* values) {
  // The shift drops the sign of a floating-point zero.
  const int shift = type == ExpressionType::real ? 1 : 0;
  std::uint64_t word = 0;
  for (std::int64_t cell = 0; cell < kCellsPerValidityWord; ++cell) {
    set_bit_if(values[cell] << shift != 0, &word, cell);
  }
  return word;
}

}  // namespace

ValidityStack::ValidityStack(const ExpressionProgram& program, bool has_numeric_slots)
    : is_mask_(program.result_type == ExpressionType::boolean),
      allows_short_circuit_(is_mask_ ||
                            std::ranges::any_of(program.instructions, is_missing_value_test)),
      slot_count_(is_mask_ && !has_numeric_slots ? 0 : program.get_max_stack_depth()) {}

void ValidityStack::allocate_scratch(std::size_t max_word_count, Arena& arena) {
  stride_ = max_word_count;
  words_ = arena.allocate_array<std::uint64_t>(slot_count_ * stride_);
}

void ValidityStack::load_slot(std::size_t depth, const Instruction& instruction,
                              const std::uint64_t* validity, std::size_t word_count) {
  if (validity == nullptr || is_missing_value_test(instruction) ||
      (is_mask_ && instruction.type == ExpressionType::boolean)) {
    std::fill_n(&words_[depth * stride_], word_count, UINT64_MAX);
  } else {
    std::copy_n(validity, word_count, &words_[depth * stride_]);
  }
}

std::uint64_t ValidityStack::compute_result_validity(const Instruction& instruction,
                                                     const std::uint64_t* validity,
                                                     OperandSlots slots, std::size_t word) const {
  const Opcode opcode = instruction.opcode;
  const std::uint64_t left = validity[word];
  const std::uint64_t right = validity[stride_ + word];
  if (opcode == Opcode::select) {
    const std::uint64_t condition = slots.first[word];
    return left & ((condition & right) | (~condition & validity[2 * stride_ + word]));
  }
  if (allows_short_circuit_ && (opcode == Opcode::numeric_and || opcode == Opcode::numeric_or)) {
    std::uint64_t* values = slots.first + word * kCellsPerValidityWord;
    // NaN is true, whatever bits the missing cell holds.
    visit_set_bits(~left, [&](std::int64_t cell) { values[cell] = 1; });
    const std::uint64_t is_true = find_nonzero_cells(instruction.type, values);
    const std::uint64_t uses_right = opcode == Opcode::numeric_and ? is_true : ~is_true;
    return (uses_right & right & (is_mask_ ? UINT64_MAX : left)) | (~uses_right & left);
  }
  if (allows_short_circuit_ && instruction.type == ExpressionType::boolean &&
      opcode != Opcode::bit_xor) {
    const std::uint64_t inversion = opcode == Opcode::bit_and ? UINT64_MAX : 0;
    return (left & right) | (left & (slots.first[word] ^ inversion)) |
           (right & (slots.first[slots.stride + word] ^ inversion));
  }
  return left & right;
}

void ValidityStack::apply_instruction(std::size_t depth, const Instruction& instruction,
                                      OperandSlots slots) {
  const Opcode opcode = instruction.opcode;
  std::uint64_t* validity = &words_[depth * stride_];
  for (std::size_t word = 0; word < slots.word_count && get_operand_count(opcode) > 1; ++word) {
    validity[word] = compute_result_validity(instruction, validity, slots, word);
  }
  apply_operation(opcode, instruction.type, slots);
  if (opcode == Opcode::test_nan || (is_mask_ && is_comparison(opcode))) {
    const bool is_true_if_missing = opcode == Opcode::test_nan || opcode == Opcode::not_equal;
    for (std::size_t word = 0; word < slots.word_count; ++word) {
      slots.first[word] = is_true_if_missing ? slots.first[word] | ~validity[word]
                                             : slots.first[word] & validity[word];
      validity[word] = UINT64_MAX;
    }
  }
}

}  // namespace nearcut
