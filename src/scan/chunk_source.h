#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "scan/encoded_chunk.h"
#include "scan/read_layout.h"
#include "storage/chunk_grid.h"
#include "storage/read_statistics.h"
#include "storage/segment_scan.h"

namespace nearcut {

class ReplicaAccess;

/// Consecutive chunks along the longitude axis of one variable of a SegmentScan.
struct ChunkRow {
  /// An index into SegmentScan::shards.
  std::size_t shard_index = 0;
  ChunkPosition first;
  std::int64_t chunk_count = 1;
};

/// Receives chunk `index` of a ChunkRow. The bytes are valid only during the call.
using ChunkConsumer = std::function<Status(std::int64_t index, const EncodedChunk& chunk)>;

/// The part of a reader's region that lies in one generation of one segment.
struct SegmentPart {
  /// A source keeps its state as long as this pointer stays the same.
  std::shared_ptr<const SegmentScan> scan;
  /// The tile's index in the ReadLayout, by latitude and then span.
  std::size_t tile_index = 0;
  Region cells;
};

/// Delivers the verified chunks of the regions of one reader. It is fastest if the chunks of each
/// part are read in the order of ReadItemOrder.
class ChunkSource {
 public:
  virtual ~ChunkSource() = default;

  /// States that the reader's layout has changed.
  virtual void start_region() = 0;

  /// Delivers the chunks of `row` in order. After a failure it may start again from the first.
  [[nodiscard]] virtual Status read_chunks(const SegmentPart& part, const ChunkRow& row,
                                           const ChunkConsumer& consume) = 0;
};

/// What the sources of one reader share. The objects must outlive them.
struct ChunkSourceContext {
  const ScanRequest& scan;
  const ReadLayout& layout;
  ReplicaAccess& replicas;
  ReadStatistics& statistics;
};

/// Reads this node's store. Reports bad shards, and then fails for their whole segment.
[[nodiscard]] std::unique_ptr<ChunkSource> create_local_source(ChunkSourceContext context);

/// Reads through ReplicaAccess::read_remote().
[[nodiscard]] std::unique_ptr<ChunkSource> create_remote_source(ChunkSourceContext context);

/// Reads from `fallback` whatever `primary` fails to deliver.
[[nodiscard]] std::unique_ptr<ChunkSource> create_failover_source(
    std::unique_ptr<ChunkSource> primary, std::unique_ptr<ChunkSource> fallback);

}  // namespace nearcut
