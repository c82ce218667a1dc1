#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "grid/region.h"
#include "result/partition_layout.h"
#include "stream/result_buffer.h"

namespace nearcut {

/// The first buffers of a result segment.
struct SegmentPrefix {
  std::int64_t buffer_count = 0;
  /// The CRC-32C of the buffers' checksums, each as a little-endian uint32.
  std::uint32_t hash = 0;

  void add_buffer(std::uint32_t checksum);
  bool operator==(const SegmentPrefix&) const = default;
};

/// The buffers that a client has, and the computation that they belong to.
struct Cursor {
  std::string computation_id;
  /// The argument of plan_query() on resumption.
  std::map<std::string, std::int64_t> pinned_versions;
  /// Ranges of result segment ids, or of their ranks in `partitions`: ascending, not empty and not
  /// adjacent.
  std::vector<IndexRange> complete_segments;
  std::map<std::int64_t, SegmentPrefix> partial_segments;
  /// The size of the values in all these buffers.
  std::uint64_t result_bytes = 0;
  std::optional<PartitionLayout> partitions;

  [[nodiscard]] bool is_segment_complete(std::int64_t segment_id) const;
  [[nodiscard]] std::int64_t get_complete_segment_count(IndexRange ranks = {0, INT64_MAX}) const;
  /// Requires `partitions`.
  [[nodiscard]] std::int64_t count_missing_segments(std::int64_t partition_index) const;

  /// Keeps the set of buffers.
  void set_partitions(PartitionLayout layout);

  /// Returns ErrorCode::data_loss, with no state change, unless the buffer is the next one of its
  /// result segment.
  [[nodiscard]] Status add_buffer(const ResultBufferHeader& header, std::uint32_t checksum,
                                  std::size_t value_bytes);

  bool operator==(const Cursor&) const = default;
};

[[nodiscard]] Json convert_cursor_to_json(const Cursor& cursor);

/// Returns ErrorCode::invalid_argument for a malformed cursor or an unknown version.
[[nodiscard]] Result<Cursor> parse_cursor(const Json& document);

}  // namespace nearcut
