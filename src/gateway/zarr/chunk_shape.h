#pragma once

#include <cstdint>
#include <vector>

// The chunk shapes of the Zarr endpoint. A chunk request states no version, but a reader refuses a
// chunk whose size differs from that in its metadata. The number of cells of a chunk therefore
// encodes the dataset's revision (journal/design/zarr-endpoint.md).

namespace nearcut {

using ArrayShape = std::vector<std::int64_t>;

/// Two revisions can have chunks of equal size only if their difference is a multiple of this.
inline constexpr std::int64_t kRevisionPeriod = 4092;

struct ChunkShapeRequest {
  ArrayShape array_shape;
  /// The chunks of the first revision are as close to this shape as `max_cell_count` permits.
  ArrayShape preferred_shape;
  /// At least 16,384.
  std::int64_t max_cell_count = 0;
  /// 1 or more.
  std::int64_t revision = 1;
};

/// Returns a shape whose size in bytes differs from that of any other revision, whatever the
/// request and the element size (1, 2, 4 or 8 bytes) of that. A scalar, whose shape is empty, is
/// only valid in revision 1.
[[nodiscard]] ArrayShape choose_chunk_shape(const ChunkShapeRequest& request);

[[nodiscard]] std::int64_t count_cells(const ArrayShape& shape);

}  // namespace nearcut
