#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "filters/expression/program.h"

namespace nearcut {

/// Runs a program on buffers, in blocks whose operands stay in the L1 cache. A result is missing
/// where any variable that the program reads is missing.
class ExpressionEvaluator {
 public:
  /// `program` must outlive the evaluator.
  explicit ExpressionEvaluator(const ExpressionProgram& program);

  void allocate_scratch(Arena& arena);

  /// For a boolean program, writes the bitmap of the cells whose result is true and not missing.
  void evaluate_condition(const Buffer& input, std::uint64_t* output);

  /// For an integer or real program, writes int64 or float64 values. A result that is not finite is
  /// missing.
  void evaluate_values(const Buffer& input, MutableColumn output);

 private:
  /// The range of a test_range instruction in stored units, for the packing that it last saw.
  struct StoredRange {
    double scale = 1;
    double offset = 0;
    ValueRange range;
  };

  /// Writes `elements_per_word` 64-bit elements of the result for each validity word.
  void run_program(const Buffer& input, std::size_t elements_per_word, void* output);
  void run_instruction(std::size_t index, const Buffer& input, std::size_t first_word,
                       OperandSlots slots);
  [[nodiscard]] ValueRange get_stored_range(std::size_t instruction_index, const Column& column);
  void clear_missing_operands(const Buffer& input, std::span<std::uint64_t> bitmap) const;

  const ExpressionProgram& program_;
  std::vector<std::size_t> variable_indices_;
  std::size_t block_word_count_;
  std::vector<StoredRange> stored_ranges_;
  std::span<std::uint64_t> stack_;
};

}  // namespace nearcut
