#include "filters/space/region_reducer.h"

#include <algorithm>
#include <map>

#include "filters/common/output_buffer.h"
#include "filters/space/span_moments.h"
#include "filters/statistics/moment_partial.h"

namespace nearcut {
namespace {

MomentPartialLayout get_layout(const RegionReduction& reduction, const Region& output_region) {
  return {reduction.variable_count, reduction.moments, reduction.weights.is_area,
          output_region.time.size(), output_region.lon.size()};
}

/// Accepts any parts of a time step in turn, such as its tiles.
class RegionReducer final : public Filter {
 public:
  RegionReducer(const Schema& output_schema, const RegionReduction& reduction)
      : reduction_(reduction), output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    partial_ = arena.allocate_array<std::byte>(get_layout(reduction_, region_).measure_bytes());
    lanes_ = arena.allocate_array<LaneMoments>(region_.lon.size() * reduction_.variable_count);
    is_pending_ = arena.allocate_array<bool>(region_.lon.size());
    pending_offsets_ = arena.allocate_array<std::int32_t>(region_.lon.size());
    parts_ = arena.allocate_array<RegionPart>(region_.lon.size());
    nearby_offsets_ = arena.allocate_array<std::int32_t>(region_.lon.size());
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    accumulators_ = get_layout(reduction_, region_).view_accumulators(partial_);
    std::ranges::for_each(accumulators_, reset_moments);
    std::ranges::fill(is_pending_, false);
    pending_count_ = 0;
    nearby_columns_ = {};
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    if (input.time_index != pending_time_index_) {
      add_pending_lanes();
      pending_time_index_ = input.time_index;
    }
    const CellWeights& cell_weights = reduction_.weights;
    const SpanWeights weights{cell_weights.lat.data(),
                              cell_weights.get_row_factors(input, input.lat.begin),
                              cell_weights.area_column ? input.get_row_stride() : 0};
    const std::span<const RegionPart> parts = list_parts(input);
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      accumulate_spans(input, input.columns[index], parts, weights, has_deviations(),
                       get_lanes(index));
    }
    // The lanes of the regions that end here are still in the processor's cache.
    add_pending_lanes(input.lat.end);
    return {};
  }

  Status finalize(BufferSink& output) override {
    add_pending_lanes();
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange lat) {
      std::size_t column_index = 0;
      for (const MomentAccumulator& accumulator : accumulators_) {
        for (const Moment moment : reduction_.moments) {
          write_moment(accumulator, moment, shift_range(lat, time_index - region_.time.begin),
                       output_buffer_.get_column(column_index++));
        }
      }
      return output_buffer_.write_rows(time_index, lat, output);
    });
  }

  MutableByteSpan get_partial() override {
    add_pending_lanes();
    return partial_;
  }

 private:
  bool has_deviations() const { return !accumulators_.front().running_means.empty(); }

  std::span<LaneMoments> get_lanes(std::size_t variable_index) const {
    return lanes_.subspan(variable_index * region_.lon.size(), region_.lon.size());
  }

  const RegionCells::Extent& get_extent(std::int32_t offset) const {
    return reduction_.cells.get_extent(region_.lon.begin + offset);
  }

  /// Returns the regions that have cells in the columns of `input`, by their first rows.
  std::span<const std::int32_t> list_nearby_regions(const Buffer& input) {
    if (std::exchange(nearby_columns_, input.lon) != input.lon) {
      nearby_count_ = 0;
      for (std::int32_t offset = 0; offset < region_.lon.size(); ++offset) {
        if (get_extent(offset).first_column < input.lon.end &&
            input.lon.begin < get_extent(offset).end_column) {
          nearby_offsets_[nearby_count_++] = offset;
        }
      }
      std::ranges::sort(nearby_offsets_.first(nearby_count_), {},
                        [this](std::int32_t offset) { return get_extent(offset).first_row; });
    }
    return nearby_offsets_.first(nearby_count_);
  }

  /// Also makes their regions pending.
  std::span<const RegionPart> list_parts(const Buffer& input) {
    std::size_t part_count = 0;
    for (const std::int32_t offset : list_nearby_regions(input)) {
      if (get_extent(offset).first_row >= input.lat.end) {
        break;
      }
      if (get_extent(offset).end_row <= input.lat.begin) {
        continue;
      }
      const bool is_first = !std::exchange(is_pending_[offset], true);
      if (is_first) {
        pending_offsets_[pending_count_++] = offset;
      }
      parts_[part_count++] = {
          reduction_.cells.find_spans(region_.lon.begin + offset, input.lat.begin), offset,
          is_first};
    }
    return parts_.first(part_count);
  }

  /// Regions that reach beyond `end_row` stay pending.
  void add_pending_lanes(std::int64_t end_row = INT64_MAX) {
    for (const std::int32_t offset : pending_offsets_.first(std::exchange(pending_count_, 0))) {
      if (get_extent(offset).end_row > end_row) {
        pending_offsets_[pending_count_++] = offset;
        continue;
      }
      is_pending_[offset] = false;
      for (std::size_t index = 0; index < accumulators_.size(); ++index) {
        const MomentAccumulator& accumulator = accumulators_[index];
        if (const SampleTotal total = fold_lanes(get_lanes(index)[offset], has_deviations());
            total.weight > 0) {
          accumulate_total(
              accumulator,
              (pending_time_index_ - region_.time.begin) * accumulator.row_stride + offset, total);
        }
      }
    }
  }

  const RegionReduction& reduction_;
  OutputBuffer output_buffer_;
  Region region_;
  MutableByteSpan partial_;
  std::vector<MomentAccumulator> accumulators_;
  /// Only the lanes of pending regions are initialized. They hold cells of one time step.
  std::span<LaneMoments> lanes_;
  std::span<bool> is_pending_;
  std::span<std::int32_t> pending_offsets_;
  std::size_t pending_count_ = 0;
  std::int64_t pending_time_index_ = 0;
  IndexRange nearby_columns_;
  std::span<std::int32_t> nearby_offsets_;
  std::size_t nearby_count_ = 0;
  std::span<RegionPart> parts_;
};

/// Returns the first index of each tile, followed by the size of the axis.
std::vector<std::int64_t> list_tile_edges(std::span<const Boundary> boundaries) {
  std::vector<std::int64_t> edges = {0};
  for (std::int64_t index = 1; index <= std::ssize(boundaries); ++index) {
    if (index == std::ssize(boundaries) || boundaries[index] >= Boundary::segment) {
      edges.push_back(index);
    }
  }
  return edges;
}

/// Returns for each tile that has some of `spans` the smallest block that holds them.
std::vector<Region> list_occupied_blocks(const Schema& input, std::span<const RowSpan> spans) {
  const std::vector<std::int64_t> lat_edges = list_tile_edges(input.lat_boundaries);
  const std::vector<std::int64_t> lon_edges = list_tile_edges(input.lon_boundaries);
  std::map<std::pair<std::int64_t, std::int64_t>, std::optional<Region>> blocks_by_tile;
  for (const auto [row, begin, end] : spans) {
    const std::int64_t tile_end_row = *std::ranges::upper_bound(lat_edges, row);
    for (auto edge = std::ranges::upper_bound(lon_edges, begin); edge[-1] < end; ++edge) {
      std::optional<Region>& block = blocks_by_tile[{tile_end_row, *edge}];
      block = extend_bounds(
          block, {.lat = {row, row + 1}, .lon = intersect_ranges({begin, end}, {edge[-1], *edge})});
    }
  }
  std::vector<Region> blocks;
  blocks.reserve(blocks_by_tile.size());
  for (const auto& [tile, block] : blocks_by_tile) {
    blocks.push_back(block.value_or(Region()));
  }
  return blocks;
}

double estimate_step_nanoseconds(const RegionReduction& reduction) {
  constexpr double kNanosecondsPerSpan = 10;
  constexpr double kNanosecondsPerCell = 0.3;
  double nanoseconds = 0;
  for (const RowSpan& span : reduction.cells.get_all_spans()) {
    nanoseconds += kNanosecondsPerSpan + kNanosecondsPerCell * (span.end - span.begin);
  }
  return nanoseconds * static_cast<double>(reduction.variable_count);
}

class RegionReducerPlan final : public FilterPlan {
 public:
  RegionReducerPlan(const Schema& input, Schema output_schema, RegionReduction reduction)
      : FilterPlan(std::move(output_schema)),
        reduction_(std::move(reduction)),
        blocks_(list_occupied_blocks(input, reduction_.cells.get_all_spans())),
        nanoseconds_per_input_cell_(
            estimate_step_nanoseconds(reduction_) /
            static_cast<double>(input.grid.lat->size() * input.grid.lon->size())) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions = blocks_;
    for (Region& region : regions) {
      region.time = output_region.time;
      region.level_index = output_region.level_index;
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<RegionReducer>(get_output_schema(), reduction_);
  }

  double get_nanoseconds_per_input_cell() const override { return nanoseconds_per_input_cell_; }

  std::vector<ByteSpan> list_shared_tables() const override {
    return {std::as_bytes(reduction_.cells.get_all_spans())};
  }

  MergeAxes get_merge_axes() const override { return {.lat = true, .lon = true}; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return get_layout(reduction_, output_region).measure_bytes();
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    get_layout(reduction_, output_region).merge_partials(left, right);
    return {};
  }

 private:
  RegionReduction reduction_;
  std::vector<Region> blocks_;
  double nanoseconds_per_input_cell_;
};

}  // namespace

void RegionCells::append_region(std::span<const RowSpan> spans) {
  spans_.insert(spans_.end(), spans.begin(), spans.end());
  span_offsets_.push_back(spans_.size());
  extents_.push_back(spans.empty() ? Extent()
                                   : Extent{spans.front().row, spans.back().row + 1,
                                            std::ranges::min(spans, {}, &RowSpan::begin).begin,
                                            std::ranges::max(spans, {}, &RowSpan::end).end});
}

std::span<const RowSpan> RegionCells::find_spans(std::int64_t region_index,
                                                 std::int64_t first_row) const {
  const std::span spans(spans_.data() + span_offsets_[region_index],
                        spans_.data() + span_offsets_[region_index + 1]);
  const std::int64_t earlier_row_count =
      std::max<std::int64_t>(first_row - extents_[region_index].first_row, 0);
  // A convex region has one span in each row.
  if (earlier_row_count == 0 ||
      (earlier_row_count < std::ssize(spans) && spans[earlier_row_count - 1].row < first_row &&
       spans[earlier_row_count].row >= first_row)) {
    return spans.subspan(earlier_row_count);
  }
  return {std::ranges::lower_bound(spans, first_row, {}, &RowSpan::row), spans.end()};
}

std::unique_ptr<FilterPlan> create_region_reducer_plan(const Schema& input_schema,
                                                       Schema output_schema,
                                                       RegionReduction reduction) {
  return std::make_unique<RegionReducerPlan>(input_schema, std::move(output_schema),
                                             std::move(reduction));
}

}  // namespace nearcut
