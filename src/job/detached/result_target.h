#pragma once

#include <memory>
#include <vector>

#include "ingest/ingest_attempt.h"
#include "plan/query_plan.h"

namespace nearcut {

/// Maps the cells of a result to the shards of the ingest attempt that stores it, and back. Both
/// have the same indices, except that the upload's time indices begin with its extent.
class ResultTarget {
 public:
  explicit ResultTarget(const IngestAttempt& attempt)
      : dataset_(attempt.dataset), extent_(attempt.extent) {}

  [[nodiscard]] const Dataset& get_dataset() const { return *dataset_; }
  [[nodiscard]] const TimeExtent& get_extent() const { return extent_; }

  [[nodiscard]] Region convert_to_upload(Region result_region) const;

  /// Divides a region of the upload at the edges of its segments.
  [[nodiscard]] std::vector<Region> split_at_segments(const Region& upload_region) const;

  /// Returns the cells of the upload in one of its segments.
  [[nodiscard]] Region get_upload_region(const SegmentPosition& position) const;

  /// Returns the tile index of each result segment that has cells in `upload_region`, and the
  /// number of those cells.
  [[nodiscard]] std::vector<std::pair<std::int64_t, std::int64_t>> list_result_segments(
      const Tiling& result_tiling, Region upload_region) const;

 private:
  std::shared_ptr<const Dataset> dataset_;
  TimeExtent extent_;
};

}  // namespace nearcut
