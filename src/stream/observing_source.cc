#include "stream/observing_source.h"

#include <algorithm>

namespace nearcut {

std::int64_t StageInput::get_row_index(std::int64_t time_index, std::int64_t lat_index) const {
  return (time_index - region.time.begin) * region.lat.size() + lat_index - region.lat.begin;
}

Region StageInput::get_missing_cells() const {
  Region missing = region;
  missing.time.begin += received_row_count / region.lat.size();
  missing.lat.begin += received_row_count % region.lat.size();
  return missing;
}

IndexRange StageInput::find_missing_rows(std::int64_t time_index, IndexRange lat) const {
  const std::int64_t row_count = received_row_count - get_row_index(time_index, lat.begin);
  return {lat.begin + std::clamp<std::int64_t>(row_count, 0, lat.size()), lat.end};
}

}  // namespace nearcut
