#include "filters/swath/select_pixels.h"

#include "filters/common/column_kernels.h"
#include "filters/swath/pixel_scope.h"

namespace nearcut {
namespace {

/// Returns `bounds` and the stored positions that equal them. A float32 equals its shortest
/// decimal.
Interval include_equal_positions(Interval bounds, DataType type) {
  if (type == DataType::float32) {
    bounds.include_interval({static_cast<float>(bounds.min), static_cast<float>(bounds.max)});
  }
  return {bounds.min - kEdgeTolerance, bounds.max + kEdgeTolerance};
}

/// Calls `visit(range)` for each turn of the circle in which `box` overlaps the longitudes
/// `stored`.
template <typename Visitor>
void visit_turns(const Interval& box, const Interval& stored, DataType type, const Visitor& visit) {
  const auto first_turn = static_cast<int>(std::floor((stored.min - box.max) / kFullCircle));
  const auto last_turn = static_cast<int>(std::ceil((stored.max - box.min) / kFullCircle));
  for (int turn = first_turn; turn <= last_turn; ++turn) {
    const Interval range =
        include_equal_positions({box.min + kFullCircle * turn, box.max + kFullCircle * turn}, type);
    if (range.overlaps(stored)) {
      visit(range);
    }
  }
}

class PixelSelectionFilter final : public Filter {
 public:
  PixelSelectionFilter(const PixelScope& scope, PositionColumns positions)
      : scope_(scope), positions_(positions) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    for (std::span<std::uint64_t>* bitmap : {&pixels_, &in_turn_, &in_any_turn_}) {
      *bitmap = allocate_bitmap(output_region, arena);
    }
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const PixelBox& box = scope_.box;
    const GranulePage& page = scope_.get_page(input.time_index);
    const std::span pixels = pixels_.first(get_word_count(input));
    columns_.assign(input.columns.begin(), input.columns.end());
    Column& lat = columns_[positions_.lat];
    const auto select_pixels = [&](Column column, const Interval& range,
                                   std::span<std::uint64_t> selected) {
      column.validity = lat.validity;
      select_decoded_range(column, range, selected);
    };
    if (box.lat != PixelBox().lat) {
      select_pixels(lat, include_equal_positions(box.lat, lat.type), pixels);
      lat.validity = pixels.data();
    }
    if (!box.time.contains(page.time)) {
      select_pixels(columns_[positions_.time], box.time, pixels);
      lat.validity = pixels.data();
    }
    if (const Column& lon = columns_[positions_.lon]; !box.has_all_longitudes()) {
      std::ranges::fill(in_any_turn_, 0);
      visit_turns(box.lon, page.lon, lon.type, [&](const Interval& range) {
        select_pixels(lon, range, in_turn_.first(pixels.size()));
        std::ranges::transform(in_turn_, in_any_turn_, in_any_turn_.begin(), std::bit_or());
      });
      lat.validity = in_any_turn_.data();
    }
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  const PixelScope& scope_;
  const PositionColumns positions_;
  std::span<std::uint64_t> pixels_;
  std::span<std::uint64_t> in_turn_;
  std::span<std::uint64_t> in_any_turn_;
  std::vector<Column> columns_;
};

class PixelSelectionPlan final : public FilterPlan {
 public:
  PixelSelectionPlan(Schema output_schema, PositionColumns positions)
      : FilterPlan(std::move(output_schema)), positions_(positions) {}

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<PixelSelectionFilter>(*get_output_schema().pixel_scope, positions_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.05; }

  /// The one on the latitude also excludes the chunks without pixels.
  std::vector<ValueConstraint> get_value_constraints() const override {
    const Schema& schema = get_output_schema();
    const PixelScope& scope = *schema.pixel_scope;
    const Interval lat =
        include_equal_positions(scope.box.lat, schema.variables[positions_.lat].column_type);
    std::vector<ValueConstraint> constraints = {{positions_.lat, lat.min, lat.max}};
    if (!scope.box.has_all_longitudes()) {
      Interval stored;
      for (std::int64_t step = 0; step < scope.steps.size(); ++step) {
        stored.include_interval(scope.get_page(step).lon);
      }
      Interval lon;
      visit_turns(scope.box.lon, stored, schema.variables[positions_.lon].column_type,
                  [&](const Interval& range) { lon.include_interval(range); });
      if (!lon.empty()) {
        constraints.push_back({positions_.lon, lon.min, lon.max});
      }
    }
    return constraints;
  }

 private:
  PositionColumns positions_;
};

Result<PositionColumns> hide_positions(Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, find_position_columns(schema));
  for (const std::size_t index : {positions.lat, positions.lon, positions.time}) {
    schema.variables[index].is_output = false;
  }
  return positions;
}

FilterPlanResult create_selection_plan(std::nullptr_t, const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const PositionColumns positions, hide_positions(schema));
  const PixelBox& box = schema.pixel_scope->box;
  arguments.selection_form.add_values("box", box.lat.min, box.lat.max, box.lon.min, box.lon.max);
  return std::make_unique<PixelSelectionPlan>(std::move(schema), positions);
}

}  // namespace

LogicalFilter make_pixel_selection_filter() {
  return make_logical_filter({.traits = {.is_predicate = true, .is_cellwise = true},
                              .referenced_names = list_position_names()},
                             nullptr, create_selection_plan,
                             [](std::nullptr_t, Schema& schema) { return hide_positions(schema); });
}

}  // namespace nearcut
