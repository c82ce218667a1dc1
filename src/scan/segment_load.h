#pragma once

#include <cstdint>
#include <vector>

#include "storage/segment_scan.h"

namespace nearcut {

class SegmentStore;

/// Starts to load the headers that a reader of `cells` is expected to need.
void prefetch_headers(const SegmentStore& store, const SegmentScan& scan, const Region& cells);

/// The union of what several readers will need of one local segment. Loading it at once takes fewer
/// and larger disk requests than the readers would make.
class SegmentLoad {
 public:
  /// Adds the parts of `regions` that lie in the segment at `position`. Keeps no reference.
  void add_regions(const ScanRequest& scan, const SegmentPosition& position,
                   const std::vector<Region>& regions);

  /// Reads the chunks into the page cache, and returns the size of those that were not cached.
  /// Errors are left for the readers to find.
  [[nodiscard]] std::int64_t load_chunks(SegmentStore& store) const;

 private:
  struct Part {
    SegmentScan scan;
    std::vector<Region> regions;
  };

  /// Returns true if the parts need nearly every chunk of `shard`.
  [[nodiscard]] bool needs_whole_shard(const ShardDescriptor& shard) const;
  /// Loads the shards that are needed whole, which takes no separate request for their headers,
  /// and starts to load the other headers. Returns the size of the former, unless they were cached.
  [[nodiscard]] std::int64_t load_files(SegmentStore& store) const;

  std::vector<Part> parts_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace nearcut
