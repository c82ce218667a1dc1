// The nearest-neighbour regrid of a native grid.

#include <algorithm>
#include <numeric>

#include "filters/common/columns.h"
#include "filters/geometry/cell_search.h"
#include "filters/regrid/native_regrid.h"

namespace nearcut {
namespace {

Region find_search_region(const NativeRegrid& regrid, const Region& region) {
  return regrid.find_source_region(
      region, [&](const TileWindow& window) { return get_search_extent(regrid.source, window); });
}

/// An output cell and its source.
struct CellCopy {
  std::int32_t row = 0;
  std::int32_t column = 0;
  std::uint32_t target = 0;
};

class NativeNearestFilter final : public Filter {
 public:
  NativeNearestFilter(const Schema& output_schema, const NativeRegrid& regrid)
      : schema_(output_schema), regrid_(regrid), planes_(output_schema.variables.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    const std::int64_t cell_count = region_.lat.size() * get_stride();
    cells_ = arena.allocate_array<NearestCell>(cell_count);
    copies_ = arena.allocate_array<CellCopy>(cell_count);
    row_ends_ = arena.allocate_array<std::uint32_t>(regrid_.source.lat->size() + 1);
    directions_ = arena.allocate_array<Vector3>(region_.lon.size());
    search_ = arena.allocate_array<TileSearch>(1).data();
    for (std::size_t index = 0; index < planes_.size(); ++index) {
      planes_[index] = allocate_column(schema_.variables[index].column_type, cell_count, arena);
    }
  }

  Status init(const Region&) override {
    source_region_ = find_search_region(regrid_, region_);
    std::ranges::fill(cells_, NearestCell());
    for (std::int64_t offset = 0; offset < region_.lon.size(); ++offset) {
      directions_[offset] = make_unit_vector(0, regrid_.target.lon->values[get_column(offset)]);
    }
    const GeographicExtent target_extent = regrid_.get_target_extent(region_);
    visit_tiles(regrid_.source, source_region_.lat, source_region_.lon,
                [&](const TileWindow& window) {
                  if (const GeographicExtent extent = get_search_extent(regrid_.source, window);
                      extent.overlaps_extent(target_extent)) {
                    search_tile(window, extent);
                  }
                });
    sort_copies();
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const std::span<const CellCopy> copies(
        copies_.begin() + (input.lat.begin == 0 ? 0 : row_ends_[input.lat.begin - 1]),
        copies_.begin() + row_ends_[input.lat.end - 1]);
    for (std::size_t index = 0; index < planes_.size(); ++index) {
      if (input.lat.begin == source_region_.lat.begin) {
        std::fill_n(planes_[index].validity, cells_.size() / kCellsPerValidityWord, 0);
      }
      visit_data_type(input.columns[index].type,
                      [&]<typename T>(T) { copy_cells<T>(input, index, copies); });
    }
    if (input.lat.end < source_region_.lat.end) {
      return {};
    }
    return for_each_buffer(
        {{input.time_index, input.time_index + 1}, region_.level_index, region_.lat, region_.lon},
        [&](std::int64_t time_index, IndexRange rows) {
          columns_.clear();
          for (std::size_t index = 0; index < planes_.size(); ++index) {
            Column plane = input.columns[index];
            plane.values = planes_[index].values;
            plane.validity = planes_[index].validity;
            columns_.push_back(
                slice_column(plane, (rows.begin - region_.lat.begin) * get_stride()));
          }
          return output.write_buffer({time_index, rows, region_.lon, columns_});
        });
  }

 private:
  std::int64_t get_stride() const { return get_row_stride(region_.lon.size()); }

  std::int64_t get_column(std::int64_t offset) const {
    return wrap_index(region_.lon.begin + offset, regrid_.target.lon->size());
  }

  /// A counting sort by source row.
  void sort_copies() {
    std::ranges::fill(row_ends_, 0);
    for (const NearestCell& cell : cells_) {
      row_ends_[cell.row + 1] += cell.is_found ? 1 : 0;
    }
    std::partial_sum(row_ends_.begin(), row_ends_.end(), row_ends_.begin());
    for (std::uint32_t target = 0; target < cells_.size(); ++target) {
      if (const NearestCell& cell = cells_[target]; cell.is_found) {
        copies_[row_ends_[cell.row]++] = {cell.row, cell.column, target};
      }
    }
  }

  void search_tile(const TileWindow& window, const GeographicExtent& extent) {
    search_->load_tile(regrid_.source, window);
    const std::vector<double>& lat = regrid_.target.lat->values;
    const IndexRange rows =
        intersect_ranges(region_.lat, {std::ranges::lower_bound(lat, extent.south) - lat.begin(),
                                       std::ranges::upper_bound(lat, extent.north) - lat.begin()});
    std::vector<std::int64_t> offsets;
    for (std::int64_t offset = 0; offset < region_.lon.size(); ++offset) {
      const std::int64_t column = get_column(offset);
      if (extent.contains_position(extent.south, regrid_.target.lon->values[column]) &&
          regrid_.is_column_selected(column)) {
        offsets.push_back(offset);
      }
    }
    for (std::int64_t row = rows.begin; row < rows.end; ++row) {
      if (!regrid_.is_row_selected(row)) {
        continue;
      }
      const Vector3 meridian_point = make_unit_vector(lat[row], 0);
      for (const std::int64_t offset : offsets) {
        Vector3 position = meridian_point.x * directions_[offset];
        position.z = meridian_point.z;
        search_->update_nearest(position,
                                cells_[(row - region_.lat.begin) * get_stride() + offset]);
      }
    }
  }

  template <typename T>
  void copy_cells(const Buffer& input, std::size_t variable_index,
                  std::span<const CellCopy> copies) {
    const Column column = input.columns[variable_index];
    const MutableColumn plane = planes_[variable_index];
    const std::int64_t stride = input.get_row_stride();
    const std::int64_t origin = input.lat.begin * stride + input.lon.begin;
    for (const CellCopy copy : copies) {
      const std::int64_t source = copy.row * stride + copy.column - origin;
      static_cast<T*>(plane.values)[copy.target] = static_cast<const T*>(column.values)[source];
      set_bit_if(get_bit(column.validity, source), plane.validity, copy.target);
    }
  }

  const Schema& schema_;
  const NativeRegrid& regrid_;
  Region region_;
  Region source_region_;
  /// For each cell of the output region, row padding included.
  std::span<NearestCell> cells_;
  /// Those of input row i end at `row_ends_[i]`.
  std::span<CellCopy> copies_;
  std::span<std::uint32_t> row_ends_;
  /// The point on the equator at the longitude of each output column.
  std::span<Vector3> directions_;
  TileSearch* search_ = nullptr;
  /// One time step of each variable.
  std::vector<MutableColumn> planes_;
  std::vector<Column> columns_;
};

class NativeNearestPlan final : public FilterPlan {
 public:
  NativeNearestPlan(Schema output_schema, NativeRegrid regrid)
      : FilterPlan(std::move(output_schema)), regrid_(std::move(regrid)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {find_search_region(regrid_, output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<NativeNearestFilter>(get_output_schema(), regrid_);
  }

  double get_nanoseconds_per_input_cell() const override {
    constexpr double kNanosecondsPerSearch = 400;
    const auto& [calendar, time, level, lat, lon] = regrid_.source;
    return (1 + kNanosecondsPerSearch / static_cast<double>(time->size())) *
           static_cast<double>(regrid_.target.lat->size() * regrid_.target.lon->size()) /
           static_cast<double>(lat->size() * lon->size());
  }

 private:
  NativeRegrid regrid_;
};

}  // namespace

std::unique_ptr<FilterPlan> create_native_nearest_plan(Schema output_schema, NativeRegrid regrid) {
  return std::make_unique<NativeNearestPlan>(std::move(output_schema), std::move(regrid));
}

}  // namespace nearcut
