#pragma once

#include <optional>
#include <span>
#include <vector>

#include "filters/expression/program.h"

namespace nearcut {

/// Consecutive real instructions that need no stack, as in `abs(a - b) * 2 < c`: each combines the
/// previous result with at most a variable or a constant. They skip groups of missing cells.
struct ArithmeticChain {
  struct Step {
    /// load_variable in the first step, whatever its operand. Only the last can be a comparison.
    Opcode opcode = Opcode::load_variable;
    /// A load_variable or load_constant instruction, or null for an opcode with one operand.
    const Instruction* operand = nullptr;
  };

  std::vector<Step> steps;
  std::size_t instruction_count = 0;
  /// If set, it replaces the steps from `evaluated_step_count` on: the condition holds where the
  /// result of the earlier steps is in this range.
  std::optional<ValueRange> accepted_range;
  std::size_t evaluated_step_count = 0;

  [[nodiscard]] bool is_condition() const { return is_comparison(steps.back().opcode); }
};

/// Returns the longest chain at the start of `instructions`, to which it refers, unless it would
/// have only one step.
[[nodiscard]] std::optional<ArithmeticChain> match_arithmetic_chain(
    std::span<const Instruction> instructions);

struct ChainOutput {
  /// Words of `input` from `first_word` on. Zero bytes are skipped. A condition clears the bits of
  /// the cells where it is false; not_equal is evaluated as equal.
  std::span<std::uint64_t> cells;
  /// Receives the result unless it is a condition. Aligned to 64 bytes.
  double* values = nullptr;
  /// Whether to clear the bits of values that are not finite.
  bool requires_finite_values = false;
};

void evaluate_chain(const ArithmeticChain& chain, const Buffer& input, std::size_t first_word,
                    ChainOutput output);

}  // namespace nearcut
