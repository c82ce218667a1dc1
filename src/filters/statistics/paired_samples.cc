#include "filters/statistics/paired_samples.h"

#include "filters/common/column_kernels.h"

namespace nearcut {

void PairedSamples::allocate_scratch(const Region& region, bool is_covariate_uniform,
                                     Arena& arena) {
  is_covariate_uniform_ = is_covariate_uniform;
  covariates_ = arena.allocate_array<double>(is_covariate_uniform ? kCellsPerValidityWord
                                                                  : get_max_buffer_cells(region));
  validity_ = allocate_bitmap(region, arena);
}

void PairedSamples::accumulate_pairs(const MomentAccumulator& accumulator, IndexRange rows,
                                     Column column, const Column& covariate,
                                     SampleProperties properties) {
  if (is_covariate_uniform_) {
    if (!get_bit(covariate.validity, 0)) {
      return;
    }
    unpack_column(covariate, covariates_);
    properties.covariate = covariates_.front();
  } else {
    const std::int64_t word_count = rows.size() * get_row_word_count(accumulator.width);
    unpack_column(covariate, covariates_.first(word_count * kCellsPerValidityWord));
    intersect_bitmaps(column.validity, covariate.validity, validity_.first(word_count));
    properties.covariates = covariates_.data();
    column.validity = validity_.data();
  }
  accumulate_moments(accumulator, rows, column, properties);
}

}  // namespace nearcut
