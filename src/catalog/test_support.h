#pragma once

#include "storage/synthetic_dataset.h"

namespace nearcut {

inline Dataset make_daily_dataset(std::int64_t day_count, BlockShape segment_shape = {64, 6, 6}) {
  Dataset dataset = describe_synthetic_dataset(day_count, 10, 1, segment_shape).value();
  dataset.name = "sst";
  dataset.uuid = "uuid";
  dataset.version = 1;
  dataset.extents = {{{0, day_count}, "first"}};
  return dataset;
}

}  // namespace nearcut
