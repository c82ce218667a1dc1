#include "filters/expression/evaluator.h"

#include <algorithm>
#include <cstring>

#include "filters/common/column_kernels.h"

namespace nearcut {
namespace {

/// The number of 64-bit elements in a stack slot: values, or words of a bitmap.
constexpr std::size_t kSlotSize = 512;

using Chains = std::vector<std::optional<ArithmeticChain>>;

std::size_t get_next_index(const Chains& chains, std::size_t index) {
  const auto& chain = chains[index];
  return index + (chain ? chain->instruction_count : 1);
}

Chains find_chains(std::span<const Instruction> instructions) {
  Chains chains(instructions.size());
  for (std::size_t index = 0; index < chains.size(); index = get_next_index(chains, index)) {
    chains[index] = match_arithmetic_chain(instructions.subspan(index));
  }
  return chains;
}

bool has_numeric_slots(std::span<const Instruction> instructions, const Chains& chains) {
  for (std::size_t index = 0; index < chains.size(); index = get_next_index(chains, index)) {
    if (const auto& chain = chains[index];
        chain ? !chain->is_condition() : instructions[index].type != ExpressionType::boolean) {
      return true;
    }
  }
  return false;
}

/// Clears the bits of `cells` where a variable of `chain` is missing.
void exclude_missing_operands(const ArithmeticChain& chain, const Buffer& input,
                              std::size_t first_word, std::span<std::uint64_t> cells) {
  for (const auto& [opcode, operand] : chain.steps) {
    if (operand != nullptr && operand->opcode == Opcode::load_variable) {
      intersect_bitmaps(cells.data(), input.columns[operand->variable_index].validity + first_word,
                        cells);
    }
  }
}

}  // namespace

ExpressionEvaluator::ExpressionEvaluator(const ExpressionProgram& program)
    : program_(program),
      chains_(find_chains(program.instructions)),
      has_numeric_slots_(has_numeric_slots(program.instructions, chains_)),
      validity_(program, has_numeric_slots_),
      threshold_rounder_(program) {
  for (const Instruction& instruction : program.instructions) {
    stored_ranges_.push_back({.range = instruction.range});
  }
}

void ExpressionEvaluator::allocate_scratch(Arena& arena) {
  stack_ = arena.allocate_array<std::uint64_t>(program_.get_max_stack_depth() * kSlotSize);
  validity_.allocate_scratch(kSlotSize / kCellsPerValidityWord, arena);
}

void ExpressionEvaluator::evaluate_condition(const Buffer& input, std::uint64_t* output) {
  run_program(input, 1, output, nullptr);
}

void ExpressionEvaluator::evaluate_values(const Buffer& input, MutableColumn output) {
  const std::span validity(output.validity, get_word_count(input));
  set_all_valid(input.lon.size(), validity);
  if (const auto& chain = chains_.front(); chain && chain->instruction_count == chains_.size()) {
    exclude_missing_operands(*chain, input, 0, validity);
    return evaluate_chain(
        *chain, input, 0,
        {validity, static_cast<double*>(output.values), /*requires_finite_values=*/true});
  }
  run_program(input, kCellsPerValidityWord, output.values, output.validity);
  if (program_.result_type == ExpressionType::real) {
    select_stored_range({.values = output.values, .validity = output.validity}, kFiniteValues, {},
                        validity);
  }
}

void ExpressionEvaluator::run_program(const Buffer& input, std::size_t elements_per_word,
                                      void* output, std::uint64_t* validity) {
  const std::size_t total_word_count = get_word_count(input);
  // The result must fit in a slot too, also when it is a condition that was widened to integers.
  const std::size_t max_word_count =
      kSlotSize / (has_numeric_slots_ ? kCellsPerValidityWord : elements_per_word);
  for (std::size_t first_word = 0; first_word < total_word_count; first_word += max_word_count) {
    const std::size_t word_count = std::min(max_word_count, total_word_count - first_word);
    std::size_t depth = 0;
    for (std::size_t index = 0; index < chains_.size(); index = get_next_index(chains_, index)) {
      if (const auto& chain = chains_[index]) {
        run_chain(index, *chain, input, first_word, depth, word_count);
      } else {
        depth -= get_operand_count(program_.instructions[index].opcode);
        run_instruction(index, input, first_word, depth, word_count);
      }
      ++depth;
    }
    if (validity != nullptr) {
      intersect_bitmaps(validity + first_word, validity_.get_result(),
                        {validity + first_word, word_count});
    }
    std::memcpy(static_cast<std::uint64_t*>(output) + first_word * elements_per_word, stack_.data(),
                word_count * elements_per_word * sizeof(std::uint64_t));
  }
}

void ExpressionEvaluator::run_instruction(std::size_t index, const Buffer& input,
                                          std::size_t first_word, std::size_t depth,
                                          std::size_t word_count) {
  const Instruction& instruction = program_.instructions[index];
  const OperandSlots slots{&stack_[depth * kSlotSize], kSlotSize, word_count};
  if (instruction.has_packed_operands()) {
    threshold_rounder_.round_operands(index, slots);
  }
  if (get_operand_count(instruction.opcode) != 0) {
    return validity_.is_needed() ? validity_.apply_instruction(depth, instruction, slots)
                                 : apply_operation(instruction.opcode, instruction.type, slots);
  }
  load_operand(index, input, first_word, slots);
  if (validity_.is_needed()) {
    validity_.load_slot(depth, instruction,
                        instruction.opcode == Opcode::load_constant
                            ? nullptr
                            : input.columns[instruction.variable_index].validity + first_word,
                        word_count);
  }
}

void ExpressionEvaluator::run_chain(std::size_t index, const ArithmeticChain& chain,
                                    const Buffer& input, std::size_t first_word, std::size_t depth,
                                    std::size_t word_count) {
  std::uint64_t* const slot = &stack_[depth * kSlotSize];
  std::uint64_t value_validity[kSlotSize / kCellsPerValidityWord];
  const std::span cells(chain.is_condition() ? slot : value_validity, word_count);
  const std::size_t next_index = index + chain.instruction_count;
  if (program_.result_type == ExpressionType::boolean && chain.is_condition() &&
      next_index < chains_.size() && program_.instructions[next_index].opcode == Opcode::bit_and) {
    // The result matters only where the left operand is true.
    std::copy_n(slot - kSlotSize, word_count, cells.begin());
  } else {
    std::ranges::fill(cells, UINT64_MAX);
  }
  exclude_missing_operands(chain, input, first_word, cells);
  if (validity_.is_needed()) {
    const ExpressionType type =
        chain.is_condition() ? ExpressionType::boolean : ExpressionType::real;
    validity_.load_slot(depth, {Opcode::load_variable, type}, cells.data(), word_count);
  }
  evaluate_chain(chain, input, first_word,
                 {cells, chain.is_condition() ? nullptr : reinterpret_cast<double*>(slot)});
  if (chain.steps.back().opcode == Opcode::not_equal) {
    std::ranges::transform(cells, cells.begin(), std::bit_not());
  }
}

void ExpressionEvaluator::load_operand(std::size_t index, const Buffer& input,
                                       std::size_t first_word, OperandSlots slots) {
  const Instruction& instruction = program_.instructions[index];
  if (instruction.opcode == Opcode::load_constant) {
    return fill_slot(instruction.type, instruction.constant_bits, slots);
  }
  const Column& whole_column = input.columns[instruction.variable_index];
  if (whole_column.values == nullptr) {
    // The source has applied this test; see ValueConstraint::is_only_use.
    std::copy_n(whole_column.validity + first_word, slots.word_count, slots.first);
    return;
  }
  const Column column = slice_column(whole_column, first_word * kCellsPerValidityWord);
  const std::span bitmap(slots.first, slots.word_count);
  const std::size_t cell_count = slots.word_count * kCellsPerValidityWord;
  if (instruction.opcode == Opcode::test_range) {
    select_stored_range(column, get_stored_range(index, column), {}, bitmap);
  } else if (instruction.opcode == Opcode::test_bits) {
    select_bit_pattern(column, instruction.bit_mask, instruction.constant_bits, bitmap);
  } else if (instruction.opcode == Opcode::test_missing) {
    std::transform(column.validity, column.validity + slots.word_count, slots.first,
                   std::bit_not());
  } else if (instruction.type == ExpressionType::integer) {
    unpack_integer_column(column, {reinterpret_cast<std::int64_t*>(slots.first), cell_count});
  } else {
    unpack_column(column, {reinterpret_cast<double*>(slots.first), cell_count});
  }
}

ValueRange ExpressionEvaluator::get_stored_range(std::size_t instruction_index,
                                                 const Column& column) {
  StoredRange& cached = stored_ranges_[instruction_index];
  if (cached.scale != column.scale || cached.offset != column.offset) {
    const ValueRange decoded_range = program_.instructions[instruction_index].range;
    cached = {column.scale, column.offset,
              find_stored_range(decoded_range, column.scale, column.offset)};
  }
  return cached.range;
}

}  // namespace nearcut
