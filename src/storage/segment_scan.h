#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "storage/shard_descriptor.h"
#include "stream/region_reader.h"

namespace nearcut {

/// A constraint with the packings of its variable over the time steps of a shard.
struct ShardConstraint {
  ValueConstraint constraint;
  std::vector<Packing> packings;
};

/// A ScanRequest restricted to one generation of one segment. It refers to no Dataset, so a node
/// can serve it without the catalog.
struct SegmentScan {
  /// One per variable. They differ only in variable index and type.
  std::vector<ShardDescriptor> shards;
  /// ValueConstraint::variable_index indexes `shards`.
  std::vector<ShardConstraint> constraints;
};

[[nodiscard]] SegmentScan describe_segment_scan(const ScanRequest& scan,
                                                const SegmentPosition& position,
                                                const TimeExtent& extent);

/// Returns the approximate memory of a result of describe_segment_scan().
[[nodiscard]] std::size_t estimate_segment_scan_bytes(const ScanRequest& scan);

}  // namespace nearcut
