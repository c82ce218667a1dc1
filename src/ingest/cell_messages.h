#pragma once

#include "ingest/cell_messages.pb.h"
#include "net/message.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

/// WriteCellsRequest, empty. The payload is a result frame, possibly compressed, whose region has
/// the time indices of the upload and lies within one segment. ErrorCode::cancelled means that the
/// node lacks memory for the moment.
inline constexpr MessageType kWriteCells{Channel::data, 50};
/// WriteCellsRequest, CellListing.
inline constexpr MessageType kListCells{Channel::data, 51};

[[nodiscard]] inline std::int64_t get_shard_index(const Dataset& dataset,
                                                  const SegmentPosition& position,
                                                  std::size_t variable_index) {
  return get_segment_id(dataset, position) * std::ssize(dataset.variables) +
         static_cast<std::int64_t>(variable_index);
}

/// Returns the segment of an uploaded extent that has the first cell of `region`.
[[nodiscard]] inline SegmentPosition find_upload_segment(const Dataset& dataset,
                                                         const Region& region) {
  const BlockShape& shape = dataset.layout.segment_shape;
  return {region.time.begin / shape.time, region.level_index, region.lat.begin / shape.lat,
          region.lon.begin / shape.lon};
}

}  // namespace nearcut
