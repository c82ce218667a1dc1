#include "filters/select/point_sampler.h"

#include <algorithm>
#include <mutex>
#include <tuple>

#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// Numbers the segments and chunks along one axis.
struct AxisBlocks {
  explicit AxisBlocks(std::span<const Boundary> boundaries) {
    std::int32_t segment = 0;
    std::int32_t chunk = 0;
    for (const Boundary boundary : boundaries) {
      segments.push_back(segment += boundary >= Boundary::segment ? 1 : 0);
      chunks.push_back(chunk += boundary >= Boundary::chunk ? 1 : 0);
    }
  }

  std::vector<std::int32_t> segments;
  std::vector<std::int32_t> chunks;
};

/// The points, grouped so that each input chunk is read once per unit of work.
class PointSet {
 public:
  PointSet(const Schema& input, std::vector<std::optional<PointCell>> point_cells, bool has_times)
      : cells(std::move(point_cells)), is_track(has_times), chunk_by_point(cells.size()) {
    const AxisBlocks time(input.time_boundaries);
    const AxisBlocks lat(input.lat_boundaries);
    const AxisBlocks lon(input.lon_boundaries);
    // Consecutive points usually share a chunk, so only the first of each such run is sorted.
    using ChunkPosition = std::array<std::int32_t, 5>;
    std::vector<std::pair<ChunkPosition, IndexRange>> runs;
    for (std::int64_t point = 0; point < std::ssize(cells); ++point) {
      if (!cells[point]) {
        continue;
      }
      const auto [step, row, x] = *cells[point];
      const ChunkPosition position{lat.segments[row], lon.segments[x], time.chunks[step],
                                   lat.chunks[row], lon.chunks[x]};
      if (runs.empty() || runs.back().first != position) {
        runs.emplace_back(position, IndexRange{point, point});
      }
      runs.back().second.end = point + 1;
    }
    std::ranges::sort(runs, {}, &std::pair<ChunkPosition, IndexRange>::first);
    std::int32_t chunk = 0;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      const auto& [position, points] = runs[index];
      chunk += index > 0 && position != runs[index - 1].first ? 1 : 0;
      std::fill_n(chunk_by_point.begin() + points.begin, points.size(), chunk);
    }
  }

  /// Returns the points of `range` that have a cell, in `storage`.
  std::span<std::int32_t> sort_by_chunk(IndexRange range, std::span<std::int32_t> storage) const {
    std::size_t count = 0;
    for (auto point = static_cast<std::int32_t>(range.begin); point < range.end; ++point) {
      if (cells[point]) {
        storage[count++] = point;
      }
    }
    const auto get_chunk = [&](std::int32_t point) { return chunk_by_point[point]; };
    if (!std::ranges::is_sorted(storage.first(count), {}, get_chunk)) {
      std::ranges::sort(storage.first(count), {}, get_chunk);
    }
    return storage.first(count);
  }

  /// Removes and returns the points of the first chunk of `sorted_points`.
  std::span<std::int32_t> take_chunk(std::span<std::int32_t>& sorted_points) const {
    const auto end = std::ranges::find_if(sorted_points, [&](std::int32_t point) {
      return chunk_by_point[point] != chunk_by_point[sorted_points.front()];
    });
    return {std::exchange(sorted_points, {end, sorted_points.end()}).begin(), end};
  }

  std::vector<std::optional<PointCell>> cells;
  bool is_track;
  std::vector<std::int32_t> chunk_by_point;
};

class PointSampler final : public Filter {
 public:
  PointSampler(const Schema& output_schema, const PointSet& points)
      : variables_(output_schema.variables), points_(points), samples_(variables_.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    pending_points_ = arena.allocate_array<std::int32_t>(region_.lon.size());
    for (std::size_t index = 0; index < samples_.size(); ++index) {
      samples_[index] =
          allocate_column(variables_[index].column_type, get_first_cell(region_.time.end), arena);
    }
  }

  Status init(const Region&) override {
    pending_points_ = points_.sort_by_chunk(region_.lon, pending_points_);
    started_region_count_ = 0;
    for (const MutableColumn& samples : samples_) {
      std::fill_n(samples.validity, get_first_cell(region_.time.end) / kCellsPerValidityWord, 0);
    }
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink&) override {
    if (input_region_index == started_region_count_) {
      ++started_region_count_;
      current_points_ = points_.take_chunk(pending_points_);
    }
    for (const std::int32_t point : current_points_) {
      const auto [step, row, x] = *points_.cells[point];
      if (input.lat.contains(row) && (!points_.is_track || step == input.time_index)) {
        copy_cell(
            input, (row - input.lat.begin) * input.get_row_stride() + x - input.lon.begin,
            get_first_cell(points_.is_track ? 0 : input.time_index) + point - region_.lon.begin);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    std::vector<Column> columns(samples_.size());
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange lat) {
      for (std::size_t index = 0; index < samples_.size(); ++index) {
        columns[index] = slice_column({.type = variables_[index].column_type,
                                       .values = samples_[index].values,
                                       .validity = samples_[index].validity},
                                      get_first_cell(time_index));
      }
      return output.write_buffer({time_index, lat, region_.lon, columns});
    });
  }

 private:
  std::int64_t get_first_cell(std::int64_t time_index) const {
    return (time_index - region_.time.begin) * get_row_stride(region_.lon.size());
  }

  void copy_cell(const Buffer& input, std::int64_t source_cell, std::int64_t target_cell) const {
    for (std::size_t index = 0; index < samples_.size(); ++index) {
      const Column& source = input.columns[index];
      const MutableColumn& target = samples_[index];
      visit_data_type(source.type, [&]<typename T>(T) {
        const T stored = static_cast<const T*>(source.values)[source_cell];
        if (variables_[index].column_type == DataType::float64) {
          static_cast<double*>(target.values)[target_cell] =
              static_cast<double>(stored) * source.scale + source.offset;
        } else {
          static_cast<T*>(target.values)[target_cell] = stored;
        }
      });
      set_bit_if(get_bit(source.validity, source_cell), target.validity, target_cell);
    }
  }

  const std::vector<StreamVariable>& variables_;
  const PointSet& points_;
  Region region_;
  /// One row per time step.
  std::vector<MutableColumn> samples_;
  std::span<std::int32_t> pending_points_;
  std::span<std::int32_t> current_points_;
  std::size_t started_region_count_ = 0;
};

class PointSamplerPlan final : public FilterPlan {
 public:
  PointSamplerPlan(Schema output_schema, PointSet points)
      : FilterPlan(std::move(output_schema)), points_(std::move(points)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions = get_chunk_regions(output_region.lon);
    for (Region& region : regions) {
      region.time = points_.is_track ? region.time : output_region.time;
      region.level_index = output_region.level_index;
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<PointSampler>(get_output_schema(), points_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.001; }

 private:
  /// Returns the bounds of the points `point_range` in each chunk.
  std::vector<Region> get_chunk_regions(IndexRange point_range) const {
    if (const std::scoped_lock lock(cache_mutex_); point_range == cached_point_range_) {
      return cached_regions_;
    }
    std::vector<std::int32_t> storage(point_range.size());
    std::vector<Region> regions;
    for (auto points = points_.sort_by_chunk(point_range, storage); !points.empty();) {
      std::optional<Region> bounds;
      for (const std::int32_t point : points_.take_chunk(points)) {
        const auto [step, row, x] = *points_.cells[point];
        bounds = extend_bounds(bounds, {{step, step + 1}, 0, {row, row + 1}, {x, x + 1}});
      }
      regions.push_back(*bounds);
    }
    const std::scoped_lock lock(cache_mutex_);
    cached_point_range_ = point_range;
    return cached_regions_ = std::move(regions);
  }

  PointSet points_;
  /// A later filter may request the same points for each of its time steps.
  mutable std::mutex cache_mutex_;
  mutable IndexRange cached_point_range_;
  mutable std::vector<Region> cached_regions_;
};

/// Starts a task whenever the track has passed through enough chunks to be worth one.
std::vector<Boundary> make_track_boundaries(const PointSet& points) {
  constexpr std::int64_t kChunksPerTask = 64;
  std::vector<Boundary> boundaries(points.cells.size());
  std::int64_t chunk_count = 0;
  for (std::size_t point = 1; point < boundaries.size(); ++point) {
    if (points.chunk_by_point[point] != points.chunk_by_point[point - 1]) {
      boundaries[point] = ++chunk_count % kChunksPerTask == 0 ? Boundary::run : Boundary::chunk;
    }
  }
  return boundaries;
}

}  // namespace

std::unique_ptr<FilterPlan> create_point_sampler_plan(const Schema& input_schema, Axis point_axis,
                                                      std::vector<std::optional<PointCell>> cells,
                                                      bool is_track) {
  PointSet points(input_schema, std::move(cells), is_track);
  Schema schema = input_schema;
  schema.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  schema.grid.lon = std::make_shared<Axis>(std::move(point_axis));
  schema.lat_boundaries = {Boundary::none};
  schema.lon_boundaries.assign(points.cells.size(), Boundary::none);
  if (is_track) {
    schema.grid.time = std::make_shared<Axis>(make_absent_axis("time"));
    schema.time_boundaries = {Boundary::none};
    schema.lon_boundaries = make_track_boundaries(points);
  }
  for (StreamVariable& variable : schema.variables) {
    ensure_fill_value(variable);
    if (!is_integer_variable(variable)) {
      variable.column_type = DataType::float64;
    }
  }
  return std::make_unique<PointSamplerPlan>(std::move(schema), std::move(points));
}

}  // namespace nearcut
