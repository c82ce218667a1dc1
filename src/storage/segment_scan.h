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

/// What a scan needs of a shard of the current format. It only guides the loads that precede the
/// header.
enum class ExpectedRead : std::uint8_t { all_layers, upper_layer, nothing };

/// A ScanRequest restricted to one generation of one segment. It refers to no Dataset, so a node
/// can serve it without the catalog.
struct SegmentScan {
  /// One per variable. They differ only in variable index and type.
  std::vector<ShardDescriptor> shards;
  /// ValueConstraint::variable_index indexes `shards`.
  std::vector<ShardConstraint> constraints;
  /// One per variable, or empty if all are ExpectedRead::all_layers.
  std::vector<ExpectedRead> expected_reads;

  [[nodiscard]] ExpectedRead get_expected_read(std::size_t shard_index) const {
    return shard_index < expected_reads.size() ? expected_reads[shard_index]
                                               : ExpectedRead::all_layers;
  }
};

[[nodiscard]] SegmentScan describe_segment_scan(const ScanRequest& scan,
                                                const SegmentPosition& position,
                                                const TimeExtent& extent);

/// Returns the approximate memory of a result of describe_segment_scan().
[[nodiscard]] std::size_t estimate_segment_scan_bytes(const ScanRequest& scan);

}  // namespace nearcut
