#pragma once

#include "filters/regrid/integer_taps.h"
#include "filters/regrid/row_sums.h"

namespace nearcut {

/// Like accumulate_source_rows() for a column of int16, but first sums each row along longitude, in
/// exact integers. The arrays of `sums` therefore have one element per target column.
void accumulate_integer_rows(const SourceRows& source, const IntegerTaps& taps,
                             const TargetColumns& columns, const RowSums& sums, bool is_continued);

}  // namespace nearcut
