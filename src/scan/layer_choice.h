#pragma once

#include <cstddef>
#include <cstdint>

#include "scan/encoded_chunk.h"
#include "storage/segment_scan.h"
#include "storage/shard_metadata.h"

namespace nearcut {

/// What the constraints of a scan allow to omit of one shard.
struct LayerChoice {
  /// With any other than ChunkScope::complete, the lower layer is not needed, and the other members
  /// are set.
  ChunkScope scope = ChunkScope::complete;
  /// The constraint on the quality variable.
  const ValueConstraint* constraint = nullptr;
  /// A stored quality that violates it, and with ChunkScope::kept_exactly one that satisfies it.
  std::uint8_t dropped_quality = 0;
  std::uint8_t kept_quality = 0;
};

/// Compares the stored qualities that the constraint keeps under each of its packings with those
/// that a replica of shard `shard_index` of `scan` records in `layers` for its upper layer.
[[nodiscard]] LayerChoice choose_layers(const SegmentScan& scan, std::size_t shard_index,
                                        const ShardLayers& layers);

}  // namespace nearcut
