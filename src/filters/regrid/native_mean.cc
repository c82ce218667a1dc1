// The conservative regrid of a native grid. Each source cell divides its area among the target
// cells that it overlaps, so integrals are conserved. A target cell adds its taps in the row-major
// order of their source cells, whatever the regions and buffers.

#include <algorithm>

#include "filters/common/column_kernels.h"
#include "filters/common/output_buffer.h"
#include "filters/geometry/cell_overlaps.h"
#include "filters/geometry/cell_shapes.h"
#include "filters/regrid/native_regrid.h"
#include "filters/space/cell_fields.h"

namespace nearcut {
namespace {

constexpr double kMaxTapsPerTargetCell = 1 << 20;

struct NativeTap {
  /// Offsets in an input row, and in the row-major cells of the output region.
  std::uint32_t source_offset = 0;
  std::uint32_t target_offset = 0;
  /// In km2.
  double weight = 0;
};

/// A sum of values and the sum of their weights, which one instruction updates.
using WeightedSum = double __attribute__((vector_size(2 * sizeof(double))));

struct MeanSettings {
  NativeRegrid regrid;
  OverlapTarget target;
  std::size_t variable_count = 0;
  double min_valid_fraction = 0;
  /// An estimate for the whole target.
  double tap_count = 0;
  double target_cell_count = 0;

  [[nodiscard]] Region find_source_region(const Region& region) const {
    return regrid.find_source_region(region, [&](const TileWindow& window) {
      return get_geometry(regrid.source).get_cell_extent(window.tile_index);
    });
  }
};

/// The taps of a range of input rows. Usually it holds all rows, and serves every time step.
class TapTable {
 public:
  explicit TapTable(const MeanSettings& settings) : settings_(settings) {}

  /// The size follows from the region's shape, because the planner measures only one region.
  void allocate_scratch(const Region& region, Arena& arena) {
    region_ = region;
    const std::int64_t source_width = settings_.regrid.source.lon->size();
    const auto cell_count = static_cast<double>(region.lat.size() * region.lon.size());
    // A small region has room for twice its share of the taps. Each bisection must save memory.
    const double share = cell_count / settings_.target_cell_count;
    const double expected_count =
        std::min(settings_.tap_count * 2 * share / (1 + share), kMaxTapsPerTargetCell * cell_count);
    const double row_bound = 8 * static_cast<double>(source_width) + 2 * cell_count;
    const auto capacity = static_cast<std::size_t>(std::max(expected_count, row_bound));
    taps_ = arena.allocate_array<NativeTap>(capacity);
    plane_areas_ = arena.allocate_array<double>(settings_.min_valid_fraction > 0 ? capacity : 0);
    source_region_ = settings_.find_source_region(region);
    tile_column_count_ = 0;
    visit_tiles(settings_.regrid.source, {0, 1}, source_region_.lon,
                [&](const TileWindow&) { ++tile_column_count_; });
    spans_ = arena.allocate_array<TapSpan>(source_region_.lat.size() * tile_column_count_);
    shapes_ = arena.allocate_array<TileShapes>(1).data();
    selected_columns_ = arena.allocate_array<bool>(region.lon.size());
    rows_ = {};
  }

  [[nodiscard]] const Region& get_source_region() const { return source_region_; }

  /// Calls `visitor(taps, plane_areas)` for consecutive parts of the taps of input row `row`.
  template <typename Visitor>
  Status visit_row(std::int64_t row, const Visitor& visitor) {
    if (!rows_.contains(row)) {
      NEARCUT_RETURN_IF_ERROR(load_rows(row));
    }
    for (const auto [begin, end] : spans_.subspan(get_span_index(row, 0), tile_column_count_)) {
      if (begin != end) {
        visitor(std::span<const NativeTap>(&taps_[begin], end - begin),
                plane_areas_.empty() ? nullptr : &plane_areas_[begin]);
      }
    }
    return {};
  }

 private:
  /// The taps of the cells of one row of one tile.
  struct TapSpan {
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };

  std::int64_t get_span_index(std::int64_t row, std::int64_t tile_column) const {
    return (row - source_region_.lat.begin) * tile_column_count_ + tile_column;
  }

  /// Loads as many rows as fit, from `first_row` on.
  Status load_rows(std::int64_t first_row) {
    for (std::int64_t offset = 0; offset < region_.lon.size(); ++offset) {
      selected_columns_[offset] = settings_.regrid.is_column_selected(
          wrap_index(region_.lon.begin + offset, settings_.target.lon->size()));
    }
    tap_count_ = 0;
    rows_ = {first_row, first_row};
    const std::int64_t row_offset = settings_.regrid.source.lat->geometry_offset;
    for (std::int64_t height = kGeometryTileSize; rows_.end < source_region_.lat.end;) {
      const std::int64_t end = round_up(rows_.end + row_offset + 1, height) - row_offset;
      const std::size_t previous_count = tap_count_;
      if (const IndexRange band{rows_.end, std::min(end, source_region_.lat.end)};
          append_band(band)) {
        rows_.end = band.end;
        continue;
      }
      tap_count_ = previous_count;
      if (!rows_.empty()) {
        break;
      }
      if ((height /= 2) == 0) {
        return make_error(ErrorCode::invalid_argument,
                          "filter 'regrid': the cells in row {} of the grid have more than {} "
                          "overlaps with target cells; their corners make them overlap each other",
                          first_row + row_offset, taps_.size());
      }
    }
    return {};
  }

  /// `rows` lie in one row of tiles. Returns false if their taps do not fit.
  bool append_band(IndexRange rows) {
    const Grid& source = settings_.regrid.source;
    const GeographicExtent extent = settings_.regrid.get_target_extent(region_);
    const IndexRange all_columns{0, settings_.target.lon->size()};
    const bool wraps = intersect_ranges(region_.lon, all_columns) != region_.lon;
    OverlapFinder finder(settings_.target, region_.lat, wraps ? all_columns : region_.lon);
    std::int64_t tile_column = 0;
    bool has_room = true;
    visit_tiles(source, rows, source_region_.lon, [&](const TileWindow& window) {
      const bool is_needed =
          has_room &&
          get_geometry(source).get_cell_extent(window.tile_index).overlaps_extent(extent);
      if (is_needed) {
        shapes_->load_tile(source, window);
      }
      for (std::int64_t row = rows.begin; row < rows.end; ++row) {
        const auto begin = static_cast<std::uint32_t>(tap_count_);
        for (std::int64_t column = window.columns.begin;
             is_needed && has_room && column < window.columns.end; ++column) {
          has_room = shapes_->is_excluded(row, column) || append_cell(row, column, finder);
        }
        spans_[get_span_index(row, tile_column)] = {begin, static_cast<std::uint32_t>(tap_count_)};
      }
      ++tile_column;
    });
    return has_room;
  }

  bool append_cell(std::int64_t row, std::int64_t column, OverlapFinder& finder) {
    const std::span<const CellOverlap> overlaps = finder.find_overlaps(
        shapes_->get_corners(row, column), shapes_->get_corner_longitudes(row, column));
    const double area = overlaps.empty() ? 0 : shapes_->get_area(row, column);
    const std::int64_t period = settings_.target.lon->size();
    for (const CellOverlap& overlap : overlaps) {
      if (!settings_.regrid.is_row_selected(overlap.row)) {
        continue;
      }
      for (std::int64_t offset = wrap_index(overlap.column - region_.lon.begin, period);
           offset < region_.lon.size() && selected_columns_[offset]; offset += period) {
        if (tap_count_ == taps_.size()) {
          return false;
        }
        if (!plane_areas_.empty()) {
          plane_areas_[tap_count_] = overlap.plane_area;
        }
        taps_[tap_count_++] = {static_cast<std::uint32_t>(column - source_region_.lon.begin),
                               static_cast<std::uint32_t>(
                                   (overlap.row - region_.lat.begin) * region_.lon.size() + offset),
                               area * overlap.fraction};
      }
    }
    return true;
  }

  const MeanSettings& settings_;
  Region region_;
  Region source_region_;
  std::int64_t tile_column_count_ = 0;
  IndexRange rows_;
  std::span<NativeTap> taps_;
  /// Empty, or CellOverlap::plane_area of each tap.
  std::span<double> plane_areas_;
  std::size_t tap_count_ = 0;
  std::span<TapSpan> spans_;
  TileShapes* shapes_ = nullptr;
  std::span<bool> selected_columns_;
};

class NativeMeanFilter final : public Filter {
 public:
  NativeMeanFilter(const Schema& output_schema, const MeanSettings& settings)
      : settings_(settings),
        has_coverage_(output_schema.variables.size() > settings.variable_count),
        table_(settings),
        output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    table_.allocate_scratch(region_, arena);
    const std::size_t sum_count = settings_.variable_count * get_cell_count();
    sums_ = arena.allocate_array<WeightedSum>(sum_count);
    valid_areas_ = arena.allocate_array<double>(settings_.min_valid_fraction > 0 ? sum_count : 0);
    const std::int64_t stride = get_row_stride(settings_.regrid.source.lon->size());
    row_values_ = arena.allocate_array<double>(stride);
    row_samples_ = arena.allocate_array<WeightedSum>(stride);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    if (input.lat.begin == table_.get_source_region().lat.begin) {
      std::ranges::fill(sums_, WeightedSum{0, 0});
      std::ranges::fill(valid_areas_, 0);
    }
    for (std::int64_t row = input.lat.begin; row < input.lat.end; ++row) {
      for (std::size_t index = 0; index < settings_.variable_count; ++index) {
        NEARCUT_RETURN_IF_ERROR(add_row(input, index, row));
      }
    }
    if (input.lat.end < table_.get_source_region().lat.end) {
      return {};
    }
    for (std::int64_t row = region_.lat.begin; row < region_.lat.end; ++row) {
      for (std::size_t index = 0; index < settings_.variable_count; ++index) {
        write_means(index, row);
      }
      NEARCUT_RETURN_IF_ERROR(output_buffer_.commit_row(input.time_index, row, output));
    }
    return {};
  }

 private:
  std::size_t get_cell_count() const { return region_.lat.size() * region_.lon.size(); }

  Status add_row(const Buffer& input, std::size_t variable_index, std::int64_t row) {
    const Column column = get_buffer_row(input, variable_index, row);
    // A missing cell adds zeros, because a branch on its validity would often be mispredicted.
    unpack_column_with_fill(column, 0, row_values_.first(input.get_row_stride()));
    WeightedSum* __restrict samples = row_samples_.data();
    for (std::int64_t offset = 0; offset < input.lon.size(); ++offset) {
      samples[offset] =
          WeightedSum{row_values_[offset], get_bit(column.validity, offset) ? 1.0 : 0.0};
    }
    WeightedSum* __restrict sums = &sums_[variable_index * get_cell_count()];
    return table_.visit_row(row, [&](std::span<const NativeTap> taps, const double* plane_areas) {
      for (const auto [source, target, weight] : taps) {
        sums[target] += weight * samples[source];
      }
      for (std::size_t index = 0; plane_areas != nullptr && index < taps.size(); ++index) {
        valid_areas_[variable_index * get_cell_count() + taps[index].target_offset] +=
            plane_areas[index] * samples[taps[index].source_offset][1];
      }
    });
  }

  /// Allows for the outlines that moved by the tolerance.
  bool has_valid_fraction(double valid_area, std::int64_t row, std::int64_t column) const {
    const Axis& lat = *settings_.regrid.target.lat;
    const Axis& lon = *settings_.regrid.target.lon;
    const double size = std::min(lat.upper_bounds[row] - lat.lower_bounds[row],
                                 lon.upper_bounds[column] - lon.lower_bounds[column]);
    return valid_area >= (settings_.min_valid_fraction - 4 * settings_.target.tolerance / size) *
                             settings_.target.get_plane_area(row, column);
  }

  void write_means(std::size_t variable_index, std::int64_t row) {
    const Grid& target = settings_.regrid.target;
    const std::int64_t width = region_.lon.size();
    const std::size_t first = variable_index * get_cell_count() + (row - region_.lat.begin) * width;
    const MutableColumn means = output_buffer_.get_next_row(variable_index);
    const WeightedSum* __restrict sums = &sums_[first];
    auto* __restrict values = static_cast<double*>(means.values);
    for (std::int64_t begin = 0; begin < width; begin += kCellsPerValidityWord) {
      const std::int64_t end = std::min(begin + kCellsPerValidityWord, width);
      std::uint64_t word = 0;
      for (std::int64_t offset = begin; offset < end; ++offset) {
        values[offset] = sums[offset][0] / sums[offset][1];
        word |= std::uint64_t{sums[offset][1] > 0} << (offset - begin);
      }
      for (std::int64_t offset = begin; offset < end && !valid_areas_.empty(); ++offset) {
        const std::int64_t column = wrap_index(region_.lon.begin + offset, target.lon->size());
        word &= ~(std::uint64_t{!has_valid_fraction(valid_areas_[first + offset], row, column)}
                  << (offset - begin));
      }
      means.validity[begin / kCellsPerValidityWord] = word;
    }
    if (!has_coverage_) {
      return;
    }
    const MutableColumn coverages =
        output_buffer_.get_next_row(settings_.variable_count + variable_index);
    std::copy_n(means.validity, get_row_word_count(width), coverages.validity);
    const double row_factor = compute_row_area_factor(*target.lat, row);
    for (std::int64_t offset = 0; offset < width; ++offset) {
      const std::int64_t column = wrap_index(region_.lon.begin + offset, target.lon->size());
      static_cast<double*>(coverages.values)[offset] =
          sums[offset][1] / (row_factor * compute_column_area_factor(*target.lon, column));
    }
  }

  const MeanSettings& settings_;
  const bool has_coverage_;
  TapTable table_;
  OutputBuffer output_buffer_;
  Region region_;
  /// These have the cells of the output region for each variable in turn.
  std::span<WeightedSum> sums_;
  std::span<double> valid_areas_;
  std::span<double> row_values_;
  std::span<WeightedSum> row_samples_;
};

class NativeMeanPlan final : public FilterPlan {
 public:
  NativeMeanPlan(Schema output_schema, MeanSettings settings)
      : FilterPlan(std::move(output_schema)), settings_(std::move(settings)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {settings_.find_source_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<NativeMeanFilter>(get_output_schema(), settings_);
  }

  double get_nanoseconds_per_input_cell() const override {
    const Grid& source = settings_.regrid.source;
    const double taps_per_cell =
        settings_.tap_count / static_cast<double>(source.lat->size() * source.lon->size());
    constexpr double kNanosecondsPerComputedTap = 100;
    return taps_per_cell * (static_cast<double>(settings_.variable_count) +
                            kNanosecondsPerComputedTap / static_cast<double>(source.time->size()));
  }

 private:
  MeanSettings settings_;
};

}  // namespace

std::unique_ptr<FilterPlan> create_native_mean_plan(Schema output_schema, NativeRegrid regrid,
                                                    double min_valid_fraction) {
  const auto count_cells = [](const Grid& grid) {
    return static_cast<double>(grid.lat->size() * grid.lon->size());
  };
  const double target_count = count_cells(regrid.target);
  // Square cells of sizes a and b have (a + b)^2 overlaps per area a^2 b^2. Other shapes have more.
  const double root = std::sqrt(count_cells(regrid.source)) + std::sqrt(target_count);
  OverlapTarget target(regrid.target, get_geometry(regrid.source).get_header().tolerance);
  const auto variable_count = static_cast<std::size_t>(
      std::ranges::count(output_schema.variables, ColumnRole::value, &StreamVariable::role));
  return std::make_unique<NativeMeanPlan>(
      std::move(output_schema), MeanSettings{std::move(regrid), std::move(target), variable_count,
                                             min_valid_fraction, 1.5 * root * root, target_count});
}

}  // namespace nearcut
