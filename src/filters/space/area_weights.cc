#include "filters/space/area_weights.h"

#include <algorithm>
#include <cmath>

#include "filters/common/columns.h"
#include "filters/geometry/cell_shapes.h"
#include "filters/space/cell_fields.h"

namespace nearcut {
namespace {

class AreaColumnFilter final : public Filter {
 public:
  explicit AreaColumnFilter(const Grid& grid) : grid_(grid) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    areas_ = arena.allocate_array<double>(region_.lat.size() * get_row_stride(region_.lon.size()));
    validity_ = allocate_bitmap(region_, arena);
    // Declares the heap of write_cell_field().
    std::ignore = arena.allocate_array<TileShapes>(1);
  }

  Status init(const Region&) override {
    write_cell_field(grid_, CellField::area, region_, areas_);
    std::ranges::replace_if(areas_, [](double area) { return std::isnan(area); }, 0);
    set_all_valid(region_.lon.size(), validity_);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    columns_.push_back(
        {.values = &areas_[(input.lat.begin - region_.lat.begin) * input.get_row_stride()],
         .validity = validity_.data()});
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  const Grid& grid_;
  Region region_;
  std::span<double> areas_;
  std::span<std::uint64_t> validity_;
  std::vector<Column> columns_;
};

class AreaColumnPlan final : public FilterPlan {
 public:
  using FilterPlan::FilterPlan;

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<AreaColumnFilter>(get_output_schema().grid);
  }

  double get_nanoseconds_per_input_cell() const override {
    constexpr double kNanosecondsPerArea = 50;
    return kNanosecondsPerArea / static_cast<double>(get_output_schema().grid.time->size());
  }
};

}  // namespace

CellWeights::CellWeights(const Schema& input, bool uses_area)
    : is_area(uses_area),
      lat(input.grid.lat->size(), 1),
      lon(input.grid.lon->size() + kCellsPerValidityWord, 1) {
  const Grid& grid = input.grid;
  if (is_area && has_geometry(grid)) {
    area_column = std::ranges::find(input.variables, ColumnRole::coverage, &StreamVariable::role) -
                  input.variables.begin();
    return;
  }
  for (std::int64_t index = 0; is_area && index < grid.lat->size(); ++index) {
    lat[index] = compute_row_area_factor(*grid.lat, index);
  }
  for (std::int64_t index = 0; is_area && index < grid.lon->size(); ++index) {
    lon[index] = compute_column_area_factor(*grid.lon, index);
  }
}

std::unique_ptr<FilterPlan> create_area_column_plan(Schema schema) {
  schema.variables.push_back(
      {.name = "area of the cells", .is_output = false, .role = ColumnRole::coverage});
  return std::make_unique<AreaColumnPlan>(std::move(schema));
}

}  // namespace nearcut
