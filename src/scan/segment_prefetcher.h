#pragma once

#include <cstdint>
#include <functional>

#include "scan/read_layout.h"
#include "scan/segment_reader.h"
#include "storage/segment_scan.h"

namespace nearcut {

/// Keeps the local disks ahead of one reader. While the reader is in one shard of each tile, the
/// chunks of the next are being loaded, and the header of the one after that. Errors are left for
/// the reader to find.
class SegmentPrefetcher {
 public:
  /// The arguments must outlive this object.
  SegmentPrefetcher(const ScanRequest& scan, const ReadLayout& layout, ReplicaAccess& replicas)
      : scan_(scan), layout_(layout), replicas_(replicas) {}

  /// Must follow each change of the layout. This and advance_to() may wait for headers.
  void start_region();

  /// States that the reader has reached `time_index`.
  void advance_to(std::int64_t time_index) {
    if (time_index >= current_time_end_) {
      prefetch_from(time_index);
    }
  }

 private:
  using SegmentVisitor = std::function<void(SegmentStore&, const SegmentScan&, const Region&)>;

  void prefetch_from(std::int64_t time_index);
  /// Returns the end, within the region, of the shards that hold `time_index`.
  [[nodiscard]] std::int64_t find_shard_end(std::int64_t time_index) const;
  void visit_local_segments(IndexRange time, const SegmentVisitor& visitor) const;

  const ScanRequest& scan_;
  const ReadLayout& layout_;
  ReplicaAccess& replicas_;
  /// The time indices at which the reader's shards, the prefetched chunks and headers end.
  std::int64_t current_time_end_ = 0;
  std::int64_t chunk_time_end_ = 0;
  std::int64_t header_time_end_ = 0;
};

}  // namespace nearcut
