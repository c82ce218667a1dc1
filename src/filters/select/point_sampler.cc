#include "filters/select/point_sampler.h"

#include <algorithm>
#include <mutex>
#include <tuple>

#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/select/axis_blocks.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

/// The points of a result segment, if consecutive points share chunks.
constexpr std::int64_t kPointsPerSegment = 4096;

/// The points, grouped so that each input chunk is read once per unit of work.
class PointSet {
 public:
  PointSet(const Schema& input, std::vector<std::optional<PointCell>> point_cells)
      : cells(std::move(point_cells)), chunk_by_point(cells.size()) {
    const AxisBlocks lat(input.lat_boundaries);
    const AxisBlocks lon(input.lon_boundaries);
    // Consecutive points usually share a chunk, so only the first of each such run is sorted.
    using ChunkPosition = std::array<std::int32_t, 4>;
    std::vector<std::pair<ChunkPosition, IndexRange>> runs;
    for (std::int64_t point = 0; point < std::ssize(cells); ++point) {
      if (!cells[point]) {
        continue;
      }
      const auto [row, x] = *cells[point];
      const ChunkPosition position{lat.segments[row], lon.segments[x], lat.chunks[row],
                                   lon.chunks[x]};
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
    chunk_count = chunk + 1;
    boundaries = divide_points();
    if (2 * count_chunk_reads() > 3 * chunk_count) {
      std::ranges::fill(boundaries, Boundary::none);
      std::vector<std::int32_t> storage(cells.size());
      storage.resize(sort_by_chunk({0, std::ssize(cells)}, storage).size());
      scattered_points = std::move(storage);
    }
  }

  /// Returns whether dividing the points in their given order would read many chunks repeatedly.
  [[nodiscard]] bool is_scattered() const { return !scattered_points.empty(); }

  /// Returns the points of `range` that have a cell, in `storage`.
  std::span<std::int32_t> sort_by_chunk(IndexRange range, std::span<std::int32_t> storage) const {
    std::size_t count = 0;
    if (is_scattered()) {
      const auto is_in_range = [&](std::int32_t point) { return range.contains(point); };
      return {storage.begin(),
              std::ranges::copy_if(scattered_points, storage.begin(), is_in_range).out};
    }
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
  std::vector<std::int32_t> chunk_by_point;
  std::int64_t chunk_count = 0;
  std::vector<Boundary> boundaries;
  /// If the points are scattered, those that have a cell, in the order of their chunks.
  std::vector<std::int32_t> scattered_points;

 private:
  std::vector<Boundary> divide_points() const {
    std::vector<Boundary> result(cells.size());
    for (std::size_t point = kPointsPerSegment; point < result.size(); point += kPointsPerSegment) {
      result[point] = Boundary::run;
    }
    return result;
  }

  /// Returns the sum of the distinct chunks of the parts between the boundaries of runs.
  std::int64_t count_chunk_reads() const {
    std::vector<std::int64_t> last_part_by_chunk(chunk_count, -1);
    std::int64_t part = 0;
    std::int64_t read_count = 0;
    for (std::size_t point = 0; point < cells.size(); ++point) {
      part += boundaries[point] == Boundary::run ? 1 : 0;
      if (cells[point] && std::exchange(last_part_by_chunk[chunk_by_point[point]], part) != part) {
        ++read_count;
      }
    }
    return read_count;
  }
};

/// Takes from `arena` one column per variable, with one row per time step of `region`.
std::vector<MutableColumn> allocate_samples(const Schema& schema, const Region& region,
                                            Arena& arena) {
  std::vector<MutableColumn> samples;
  for (const StreamVariable& variable : schema.variables) {
    samples.push_back(allocate_column(
        variable.column_type, region.time.size() * get_row_stride(region.lon.size()), arena));
  }
  return samples;
}

std::size_t measure_sample_bytes(const Schema& schema, const Region& region) {
  Arena arena;
  allocate_samples(schema, region, arena);
  return arena.get_used_bytes();
}

/// The scale and offset of one variable in one time step.
struct StepPacking {
  double scale = 1;
  double offset = 0;
};

class PointSampler final : public Filter {
 public:
  PointSampler(const Schema& output_schema, const PointSet& points)
      : schema_(output_schema), points_(points) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    pending_points_ = arena.allocate_array<std::int32_t>(region_.lon.size());
    sample_memory_ = arena.allocate_array<std::byte>(measure_sample_bytes(schema_, region_));
    packings_ = arena.allocate_array<StepPacking>(region_.time.size() * schema_.variables.size());
    // Declares the driver's list of input regions where it exceeds the usual allowance.
    if (const std::int64_t region_count = std::min(points_.chunk_count, region_.lon.size());
        region_count > kPointsPerSegment) {
      std::ignore = arena.allocate_array<Region>(region_count);
    }
  }

  Status init(const Region&) override {
    pending_points_ = points_.sort_by_chunk(region_.lon, pending_points_);
    started_region_count_ = 0;
    std::ranges::fill(sample_memory_, std::byte{0});
    std::ranges::fill(packings_, StepPacking());
    Arena arena(sample_memory_);
    samples_ = allocate_samples(schema_, region_, arena);
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink&) override {
    for (; started_region_count_ <= input_region_index; ++started_region_count_) {
      current_points_ = points_.take_chunk(pending_points_);
    }
    for (std::size_t index = 0; index < samples_.size(); ++index) {
      get_packing(input.time_index, index) = {input.columns[index].scale,
                                              input.columns[index].offset};
    }
    for (const std::int32_t point : current_points_) {
      const auto [row, x] = *points_.cells[point];
      if (input.lat.contains(row)) {
        copy_cell(input, (row - input.lat.begin) * input.get_row_stride() + x - input.lon.begin,
                  get_first_cell(input.time_index) + point - region_.lon.begin);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    std::vector<Column> columns(samples_.size());
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange lat) {
      for (std::size_t index = 0; index < samples_.size(); ++index) {
        const auto [scale, offset] = get_packing(time_index, index);
        columns[index] = slice_column({schema_.variables[index].column_type, scale, offset,
                                       samples_[index].values, samples_[index].validity},
                                      get_first_cell(time_index));
      }
      return output.write_buffer({time_index, lat, region_.lon, columns});
    });
  }

 private:
  StepPacking& get_packing(std::int64_t time_index, std::size_t variable_index) {
    return packings_[(time_index - region_.time.begin) * samples_.size() + variable_index];
  }

  std::int64_t get_first_cell(std::int64_t time_index) const {
    return (time_index - region_.time.begin) * get_row_stride(region_.lon.size());
  }

  void copy_cell(const Buffer& input, std::int64_t source_cell, std::int64_t target_cell) const {
    for (std::size_t index = 0; index < samples_.size(); ++index) {
      const Column& source = input.columns[index];
      if (!get_bit(source.validity, source_cell)) {
        continue;
      }
      const MutableColumn& target = samples_[index];
      visit_data_type(source.type, [&]<typename T>(T) {
        static_cast<T*>(target.values)[target_cell] =
            static_cast<const T*>(source.values)[source_cell];
      });
      set_bit_if(true, target.validity, target_cell);
    }
  }

  const Schema& schema_;
  const PointSet& points_;
  Region region_;
  MutableByteSpan sample_memory_;
  std::vector<MutableColumn> samples_;
  std::span<StepPacking> packings_;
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
      region.time = output_region.time;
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
        const auto [row, x] = *points_.cells[point];
        bounds = extend_bounds(bounds, {{0, 1}, 0, {row, row + 1}, {x, x + 1}});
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

}  // namespace

std::unique_ptr<FilterPlan> create_point_sampler_plan(const Schema& input_schema, Axis point_axis,
                                                      std::vector<std::optional<PointCell>> cells) {
  PointSet points(input_schema, std::move(cells));
  Schema schema = input_schema;
  schema.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  schema.grid.lon = std::make_shared<Axis>(std::move(point_axis));
  schema.lat_boundaries = {Boundary::none};
  schema.lon_boundaries = std::move(points.boundaries);
  for (StreamVariable& variable : schema.variables) {
    ensure_fill_value(variable);
  }
  return std::make_unique<PointSamplerPlan>(std::move(schema), std::move(points));
}

}  // namespace nearcut
