#pragma once

#include <map>
#include <utility>
#include <vector>

#include "filters/common/packed_thresholds.h"
#include "filters/expression/program.h"

namespace nearcut {

/// Returns the number of leading real operands of `opcode` that ThresholdRounder rounds.
[[nodiscard]] std::size_t count_rounded_operands(Opcode opcode);

/// Comparisons, `floor` and similar operations are discontinuous at thresholds. This moves a packed
/// operand to the nearest threshold if find_equal_values() considers them equal.
class ThresholdRounder {
 public:
  /// `program` must outlive the rounder.
  explicit ThresholdRounder(const ExpressionProgram& program);

  /// Prepares the operands of an instruction for which has_packed_operands() is true.
  void round_operands(std::size_t instruction_index, OperandSlots slots);

 private:
  using Origins = std::vector<PackedOrigin>;

  /// Returns a dividend that gives the exact remainder, if that is the one which the program tests
  /// for, or that of an integer.
  [[nodiscard]] double round_dividend(const Instruction& instruction, double dividend,
                                      double divisor, double max_error);
  [[nodiscard]] bool equals_threshold(const Origins& origins, double value, double threshold);
  [[nodiscard]] bool are_operands_equal(const Instruction& instruction, double left, double right,
                                        double max_error);

  const ExpressionProgram& program_;
  /// For each instruction, the sum over its operands.
  std::vector<PackingErrorBound> error_bounds_;
  /// Caches find_equal_values(), which visits every packing of a dataset.
  std::map<std::pair<const Origins*, double>, ValueRange> equal_values_;
};

}  // namespace nearcut
