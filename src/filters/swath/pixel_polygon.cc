#include "filters/swath/pixel_polygon.h"

#include "filters/swath/pixel_scope.h"
#include "filters/swath/pixel_values.h"
#include "filters/swath/polygon_index.h"
#include "grid/swath/pixel_position.h"

namespace nearcut {
namespace {

class PixelPolygonFilter final : public Filter {
 public:
  PixelPolygonFilter(const PolygonIndex& polygons, PositionColumns positions)
      : polygons_(polygons), positions_(positions) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    pixels_ = allocate_bitmap(output_region, arena);
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const Column& lat = input.columns[positions_.lat];
    const Column& lon = input.columns[positions_.lon];
    const double relative_shift = get_relative_shift(lat.type, lat.scale, lat.offset);
    for (std::int64_t word = 0; word < get_word_count(input); ++word) {
      pixels_[word] = 0;
      if (lat.validity[word] == 0) {
        continue;
      }
      const PixelWord latitudes(lat, word, DataType::float64);
      const PixelWord longitudes(lon, word, DataType::float64);
      visit_set_bits(lat.validity[word], [&](int bit) {
        const double y = latitudes.get_number(bit);
        const double x = longitudes.get_number(bit);
        const double magnitude = std::max(std::abs(x), std::abs(y));
        const double tolerance = shift_position(magnitude, relative_shift) - magnitude;
        set_bit_if(polygons_.contains_position(y, x, tolerance), &pixels_[word], bit);
      });
    }
    columns_.assign(input.columns.begin(), input.columns.end());
    columns_[positions_.lat].validity = pixels_.data();
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  const PolygonIndex& polygons_;
  const PositionColumns positions_;
  std::span<std::uint64_t> pixels_;
  std::vector<Column> columns_;
};

class PixelPolygonPlan final : public FilterPlan {
 public:
  PixelPolygonPlan(Schema output_schema, PolygonIndex polygons, PositionColumns positions)
      : FilterPlan(std::move(output_schema)),
        polygons_(std::move(polygons)),
        positions_(positions) {}

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<PixelPolygonFilter>(polygons_, positions_);
  }

  double get_nanoseconds_per_input_cell() const override { return 10; }

  std::vector<ValueConstraint> get_value_constraints() const override {
    const Interval& lat = polygons_.get_latitudes();
    return {{positions_.lat, lat.min - PolygonIndex::kMaxTolerance,
             lat.max + PolygonIndex::kMaxTolerance}};
  }

 private:
  PolygonIndex polygons_;
  PositionColumns positions_;
};

/// Returns the part of `box` that `polygons` can reach. It keeps the convention of the longitudes.
Result<PixelBox> crop_box(PixelBox box, const PolygonIndex& polygons) {
  const Interval& lat = polygons.get_latitudes();
  const Interval& lon = polygons.get_longitudes();
  if (!box.lat.overlaps(lat) || !do_longitudes_overlap(box.lon, lon)) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: the geometry of filter 'polygon' is outside the box; "
                      "positions are [longitude, latitude]");
  }
  box.lat = {std::max(box.lat.min, lat.min), std::min(box.lat.max, lat.max)};
  const double shift = kFullCircle * std::ceil((box.lon.min - lon.min) / kFullCircle);
  const Interval arc{lon.min + shift, lon.max + shift};
  if (box.has_all_longitudes()) {
    box.lon = arc.max - arc.min < kFullCircle ? arc : box.lon;
  } else if (arc.max - kFullCircle < box.lon.min) {
    box.lon = {arc.min, std::min(arc.max, box.lon.max)};
  } else if (arc.min > box.lon.max) {
    box.lon.max = std::min(arc.max - kFullCircle, box.lon.max);
  }
  return box;
}

FilterPlanResult create_polygon_plan(const std::shared_ptr<const std::vector<Polygon>>& polygons,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  PolygonIndex index(*polygons);
  PixelScope scope = *schema.pixel_scope;
  NEARCUT_ASSIGN_OR_RETURN(scope.box, crop_box(scope.box, index));
  schema.pixel_scope = std::make_shared<const PixelScope>(std::move(scope));
  std::vector<double> numbers;
  append_polygon_numbers(*polygons, numbers);
  arguments.normal_form.add_list("pixel_geometry", numbers);
  return std::make_unique<PixelPolygonPlan>(std::move(schema), std::move(index), positions);
}

}  // namespace

LogicalFilter make_pixel_polygon_filter(std::shared_ptr<const std::vector<Polygon>> polygons) {
  return make_logical_filter({.traits = {.is_predicate = true, .is_cellwise = true},
                              .referenced_names = list_position_names()},
                             std::move(polygons), create_polygon_plan);
}

}  // namespace nearcut
