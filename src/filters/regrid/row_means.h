#pragma once

#include "filters/regrid/row_sums.h"
#include "filters/regrid/target_columns.h"

namespace nearcut {

/// Sums `sums` along longitude, and writes one row of float64 means of the stored values. A mean is
/// valid if its weight exceeds the product of its threshold factors, which are not negative. The
/// values of missing cells may stay unwritten.
void compute_row_means(const RowSums& sums, const TargetColumns& columns,
                       double row_threshold_factor, DataType source_type, MutableColumn output);

/// Like compute_row_means(), for the `sums` of accumulate_blocks(). `threshold_factors` is aligned,
/// has an element for each target column, and is padded with zeros to whole groups.
void compute_block_means(const RowSums& sums, std::span<double> threshold_factors,
                         double row_threshold_factor, MutableColumn output);

}  // namespace nearcut
