#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "plan/executor.h"
#include "stream/buffer_storage.h"

namespace nearcut {

class SharedPrefix;

/// Produces stream 0 of a plan from one reader per source.
class SegmentSource : public BufferSource {
 public:
  /// `band_cell_count` is the largest get_max_band_cells() of the regions.
  /// `local_region` is passed to RegionReader::set_local_region() of the first source.
  SegmentSource(const QueryPlan& plan, const Region& local_region, std::int64_t band_cell_count,
                WorkEnvironment& environment);

  /// Returns the most cells of `region` that the source holds at once, row padding included.
  [[nodiscard]] static std::int64_t get_max_band_cells(const QueryPlan& plan, const Region& region);

  /// Delivers the values of every variable, despite ValueConstraint::is_only_use.
  void disable_selections() { allows_selections_ = false; }

  /// Omits the rows that `prefix` receives from other members of a shared scan.
  void set_shared_prefix(const SharedPrefix& prefix) { shared_prefix_ = &prefix; }

  /// Lets the source regions of `pipeline` that lie in the same shards be loaded together. Each
  /// page of a swath is a region, and their frames alternate within a shard.
  void group_swath_regions(const Pipeline& pipeline);

  Status stream_region(const Region& region, BufferSink& sink) override;

 private:
  /// The first time step of the shards, and the row and column of their tile.
  using ShardPosition = std::array<std::int64_t, 3>;

  /// `region` is in dataset indices.
  [[nodiscard]] ShardPosition locate_shards(const Region& region) const;
  void enable_selections(std::size_t source_index);
  [[nodiscard]] Status open_readers(const Region& region);
  /// Lets the other members of a shared scan run, and returns the rows of `lat` that remain.
  [[nodiscard]] IndexRange prepare_band(std::int64_t time_index, IndexRange lat);
  [[nodiscard]] Status read_band(std::int64_t time_index, IndexRange lat);
  [[nodiscard]] Status write_band(const Region& region, std::int64_t time_index, IndexRange lat,
                                  BufferSink& sink);

  Region local_region_;
  const std::vector<Source>& sources_;
  WorkEnvironment& environment_;
  BufferStorage storage_;
  std::vector<std::unique_ptr<RegionReader>> readers_;
  const SharedPrefix* shared_prefix_ = nullptr;
  bool allows_selections_ = true;
  /// The columns for which a reader writes a bitmap in place of values.
  std::vector<std::size_t> selection_columns_;
  /// In dataset indices.
  std::map<ShardPosition, std::vector<Region>> unloaded_regions_;
};

}  // namespace nearcut
