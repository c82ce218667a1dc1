#pragma once

#include <cstddef>
#include <memory>

#include "base/result.h"
#include "memory/block_pool.h"
#include "storage/read_statistics.h"
#include "storage/shard_descriptor.h"
#include "stream/region_reader.h"

namespace nearcut {

class ScanMember;
class SegmentStore;

/// Locates the replicas of one dataset's segments for one reader, on the reader's thread.
class ReplicaAccess {
 public:
  virtual ~ReplicaAccess() = default;

  /// Returns this node's store if it should hold the segment, or else nullptr.
  [[nodiscard]] virtual SegmentStore* find_local_store(const SegmentPosition& position) = 0;

  /// Reports a local shard that is missing, stale or corrupt. The reader continues remotely.
  virtual void report_bad_shard(const ShardDescriptor& expected, const Error& error) = 0;

  /// Returns the reply of serve_read_request() (scan/read_service.h) to `request` on another
  /// node that holds the segment. Blocks, and retries on other replicas; an error ends the scan.
  /// The reader holds a BlockingScope during the call.
  [[nodiscard]] virtual Result<Block> read_remote(const SegmentPosition& position,
                                                  ByteSpan request) = 0;
};

/// `statistics` is incremented as the reader works. With a `member`, the reader shares chunks
/// with the other members of its scan. Unless null, both must outlive the reader.
[[nodiscard]] std::unique_ptr<RegionReader> create_segment_reader(
    ScanRequest scan, std::shared_ptr<ReplicaAccess> replicas, ReadStatistics* statistics = nullptr,
    ScanMember* member = nullptr);

/// Returns the most memory that a reader holds for `region`, remote replies included, wherever the
/// segments are. A reader used for several regions holds at most the maximum over them.
/// `local_region` is that of RegionReader::set_local_region().
[[nodiscard]] std::size_t get_reader_memory_bytes(const ScanRequest& scan, const Region& region,
                                                  const Region& local_region = {});

}  // namespace nearcut
