#include "plan/tile_leaves.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace nearcut {
namespace {

std::vector<IndexRange> list_ranges(const std::vector<std::int64_t>& edges, IndexRange undivided) {
  std::vector<IndexRange> ranges;
  for (std::size_t index = 1; index < edges.size(); ++index) {
    ranges.push_back({edges[index - 1], edges[index]});
  }
  return edges.empty() ? std::vector{undivided} : ranges;
}

class TileLeafFilter final : public Filter {
 public:
  TileLeafFilter(const FilterPlan& reducer, std::size_t tile_count)
      : reducer_(reducer), tile_count_(tile_count), filter_(reducer.create_filter()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    filter_->allocate_scratch(region_, arena);
    subtrees_.resize(std::bit_width(tile_count_));
    for (MutableByteSpan& subtree : subtrees_) {
      subtree = arena.allocate_array<std::byte>(reducer_.get_partial_bytes(region_));
    }
  }

  Status init(const Region&) override {
    tile_index_ = 0;
    return filter_->init(region_);
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    while (tile_index_ < input_region_index) {
      NEARCUT_RETURN_IF_ERROR(finish_tile());
    }
    return filter_->process(0, input, output);
  }

  Status finalize(BufferSink& output) override {
    while (tile_index_ < tile_count_) {
      NEARCUT_RETURN_IF_ERROR(finish_tile());
    }
    NEARCUT_RETURN_IF_ERROR(merge_last_subtrees(std::popcount(tile_count_), /*kept_count=*/1));
    std::ranges::copy(subtrees_.front(), filter_->get_partial().begin());
    return filter_->finalize(output);
  }

 private:
  /// The tiles before `tile_index_` form one complete subtree per set bit of that index.
  Status finish_tile() {
    const int subtree_count = std::popcount(tile_index_);
    std::ranges::copy(filter_->get_partial(), subtrees_[subtree_count].begin());
    NEARCUT_RETURN_IF_ERROR(merge_last_subtrees(subtree_count + 1, std::popcount(++tile_index_)));
    return filter_->init(region_);
  }

  Status merge_last_subtrees(int subtree_count, int kept_count) {
    for (int index = subtree_count - 1; index >= kept_count; --index) {
      NEARCUT_RETURN_IF_ERROR(
          reducer_.merge_partials(region_, subtrees_[index - 1], subtrees_[index]));
    }
    return {};
  }

  const FilterPlan& reducer_;
  const std::size_t tile_count_;
  const std::unique_ptr<Filter> filter_;
  Region region_;
  std::vector<MutableByteSpan> subtrees_;
  std::size_t tile_index_ = 0;
};

class TileLeafPlan final : public FilterPlan {
 public:
  TileLeafPlan(std::shared_ptr<const FilterPlan> reducer, std::vector<std::int64_t> lat_edges,
               std::vector<std::int64_t> lon_edges)
      : FilterPlan(reducer->get_output_schema()),
        reducer_(std::move(reducer)),
        lat_edges_(std::move(lat_edges)),
        lon_edges_(std::move(lon_edges)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    const std::vector<Region> parts = reducer_->get_input_regions(output_region);
    const Region whole = std::accumulate(parts.begin(), parts.end(), parts.front(), extend_bounds);
    const std::vector<IndexRange> lon_ranges = list_ranges(lon_edges_, whole.lon);
    std::vector<Region> regions;
    for (const IndexRange lat : list_ranges(lat_edges_, whole.lat)) {
      for (const IndexRange lon : lon_ranges) {
        regions.push_back(intersect_regions(whole, {whole.time, whole.level_index, lat, lon}));
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<TileLeafFilter>(
        *reducer_, list_ranges(lat_edges_, {}).size() * list_ranges(lon_edges_, {}).size());
  }

  double get_nanoseconds_per_input_cell() const override {
    return reducer_->get_nanoseconds_per_input_cell();
  }

  [[nodiscard]] const std::shared_ptr<const FilterPlan>& get_reducer() const { return reducer_; }

 private:
  std::shared_ptr<const FilterPlan> reducer_;
  std::vector<std::int64_t> lat_edges_;
  std::vector<std::int64_t> lon_edges_;
};

}  // namespace

std::shared_ptr<const FilterPlan> create_tile_leaf_plan(std::shared_ptr<const FilterPlan> reducer,
                                                        std::vector<std::int64_t> lat_edges,
                                                        std::vector<std::int64_t> lon_edges) {
  return std::make_shared<TileLeafPlan>(std::move(reducer), std::move(lat_edges),
                                        std::move(lon_edges));
}

std::shared_ptr<const FilterPlan> unwrap_tile_leaf_plan(std::shared_ptr<const FilterPlan> plan) {
  const auto* wrapper = dynamic_cast<const TileLeafPlan*>(plan.get());
  return wrapper != nullptr ? wrapper->get_reducer() : std::move(plan);
}

}  // namespace nearcut
