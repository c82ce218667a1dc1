#pragma once

#include <span>

#include "filters/statistics/moment_accumulator.h"

namespace nearcut {

/// Accumulates the cells in which both a column and its covariate are valid.
class PairedSamples {
 public:
  /// `region` holds all later buffers. Only the first cell of a uniform covariate is read.
  void allocate_scratch(const Region& region, bool is_covariate_uniform, Arena& arena);

  /// Like accumulate_moments(), with `covariate` in place of that of `properties`.
  void accumulate_pairs(const MomentAccumulator& accumulator, IndexRange rows, Column column,
                        const Column& covariate, SampleProperties properties);

 private:
  bool is_covariate_uniform_ = false;
  std::span<double> covariates_;
  std::span<std::uint64_t> validity_;
};

}  // namespace nearcut
