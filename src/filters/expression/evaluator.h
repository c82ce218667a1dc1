#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "filters/expression/arithmetic_chain.h"
#include "filters/expression/program.h"
#include "filters/expression/threshold_rounder.h"
#include "filters/expression/validity_stack.h"

namespace nearcut {

/// Runs a program on buffers, in blocks whose operands stay in the L1 cache. ValidityStack has the
/// rules for missing operands.
class ExpressionEvaluator {
 public:
  /// `program` must outlive the evaluator.
  explicit ExpressionEvaluator(const ExpressionProgram& program);

  void allocate_scratch(Arena& arena);

  /// For a boolean program, writes the bitmap of the cells whose result is true. Padding bits
  /// are arbitrary.
  void evaluate_condition(const Buffer& input, std::uint64_t* output);

  /// For an integer or real program, writes int64 or float64 values. A result that is not finite is
  /// missing. The values of missing cells may stay unwritten.
  void evaluate_values(const Buffer& input, MutableColumn output);

 private:
  /// The range of a test_range instruction in stored units, for the packing that it last saw.
  struct StoredRange {
    double scale = 1;
    double offset = 0;
    ValueRange range;
  };

  /// Writes `elements_per_word` 64-bit elements of the result for each validity word, and
  /// that word unless `validity` is null.
  void run_program(const Buffer& input, std::size_t elements_per_word, void* output,
                   std::uint64_t* validity);
  void run_instruction(std::size_t index, const Buffer& input, std::size_t first_word,
                       std::size_t depth, std::size_t word_count);
  void run_chain(std::size_t index, const ArithmeticChain& chain, const Buffer& input,
                 std::size_t first_word, std::size_t depth, std::size_t word_count);
  void load_operand(std::size_t index, const Buffer& input, std::size_t first_word,
                    OperandSlots slots);
  [[nodiscard]] ValueRange get_stored_range(std::size_t instruction_index, const Column& column);

  const ExpressionProgram& program_;
  /// For each instruction, the chain that replaces it and its successors, if any.
  std::vector<std::optional<ArithmeticChain>> chains_;
  bool has_numeric_slots_;
  ValidityStack validity_;
  ThresholdRounder threshold_rounder_;
  std::vector<StoredRange> stored_ranges_;
  std::span<std::uint64_t> stack_;
};

}  // namespace nearcut
