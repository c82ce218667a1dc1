// The filter `reduce_space`: statistics over latitude, longitude or both, for each time step.

#include "base/text.h"
#include "filters/common/axis_mapping.h"
#include "filters/common/column_kernels.h"
#include "filters/common/output_buffer.h"
#include "filters/geometry/cell_shapes.h"
#include "filters/registry.h"
#include "filters/regrid/coverage.h"
#include "filters/space/area_weights.h"
#include "filters/statistics/moment_partial.h"
#include "filters/statistics/statistic.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

struct SpaceReduction {
  MergeAxes axes;
  std::size_t variable_count = 0;
  std::vector<Moment> moments;
  CellWeights weights;
  /// Empty, or the coverage column of each variable. Each then has a second accumulator, which
  /// weights cells by their valid area, for the statistics `sum` and `area`.
  std::vector<std::size_t> coverage_columns;
  /// The coordinate kInBoxCoordinateName of each axis, or empty. Only the second accumulators
  /// include cells outside the box.
  std::vector<double> in_box_rows;
  std::vector<double> in_box_columns;

  [[nodiscard]] MomentPartialLayout get_layout(const Region& output_region) const {
    return {variable_count + coverage_columns.size(), moments, weights.is_area,
            output_region.time.size() * output_region.lat.size(), output_region.lon.size()};
  }
};

class ReduceSpaceFilter final : public Filter {
 public:
  ReduceSpaceFilter(const FilterPlan& plan, const SpaceReduction& reduction)
      : plan_(plan), reduction_(reduction), output_buffer_(plan.get_output_schema()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    partial_ = arena.allocate_array<std::byte>(plan_.get_partial_bytes(region_));
    const std::int64_t stride = get_row_stride(plan_.get_input_regions(region_).front().lon.size());
    row_values_ = arena.allocate_array<double>(stride);
    valid_widths_ = arena.allocate_array<double>(reduction_.coverage_columns.empty() ? 0 : stride);
    const std::int64_t word_count =
        reduction_.in_box_columns.empty() ? 0 : stride / kCellsPerValidityWord;
    in_box_cells_ = arena.allocate_array<std::uint64_t>(word_count);
    row_validity_ = arena.allocate_array<std::uint64_t>(word_count);
    output_buffer_.allocate_rows(region_, arena);
  }

  Status init(const Region&) override {
    accumulators_ = reduction_.get_layout(region_).view_accumulators(partial_);
    std::ranges::for_each(accumulators_, reset_moments);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink&) override {
    std::ranges::fill(in_box_cells_, 0);
    for (std::int64_t x = 0; x < input.lon.size() && !in_box_cells_.empty(); ++x) {
      set_bit_if(reduction_.in_box_columns[input.lon.begin + x] != 0, in_box_cells_.data(), x);
    }
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      for (std::int64_t lat_index = input.lat.begin; lat_index < input.lat.end; ++lat_index) {
        accumulate_row(input, index, lat_index);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange lat) {
      std::size_t column_index = 0;
      for (std::size_t index = 0; index < reduction_.variable_count; ++index) {
        for (const Moment moment : reduction_.moments) {
          const bool is_integral = moment == Moment::sum || moment == Moment::total_weight;
          write_moment(
              accumulators_[index + (is_integral ? reduction_.coverage_columns.size() : 0)], moment,
              get_rows(time_index, lat), output_buffer_.get_column(column_index++));
        }
      }
      return output_buffer_.write_rows(time_index, lat, output);
    });
  }

  MutableByteSpan get_partial() override { return partial_; }

 private:
  IndexRange get_rows(std::int64_t time_index, IndexRange lat) const {
    return get_plane_rows(region_, time_index - region_.time.begin, lat);
  }

  const double* compute_row_factors(const Buffer& input, std::size_t accumulator_index,
                                    std::int64_t lat_index) {
    const double* widths = reduction_.weights.get_row_factors(input, lat_index);
    if (accumulator_index < reduction_.variable_count) {
      return widths;
    }
    const std::size_t column =
        reduction_.coverage_columns[accumulator_index - reduction_.variable_count];
    const std::span<double> factors = valid_widths_.first(input.get_row_stride());
    unpack_column_with_fill(get_buffer_row(input, column, lat_index), 0, factors);
    std::transform(factors.begin(), factors.end(), widths, factors.begin(), std::multiplies());
    return factors.data();
  }

  void accumulate_row(const Buffer& input, std::size_t accumulator_index, std::int64_t lat_index) {
    Column column = get_buffer_row(input, accumulator_index % reduction_.variable_count, lat_index);
    if (accumulator_index < reduction_.variable_count) {
      if (!reduction_.in_box_rows.empty() && reduction_.in_box_rows[lat_index] == 0) {
        return;
      }
      if (!in_box_cells_.empty()) {
        intersect_bitmaps(column.validity, in_box_cells_.data(),
                          row_validity_.first(get_row_word_count(input.lon.size())));
        column.validity = row_validity_.data();
      }
    }
    const std::int64_t output_row = reduction_.axes.lat ? 0 : lat_index;
    const IndexRange rows = get_rows(input.time_index, {output_row, output_row + 1});
    const SampleProperties properties{reduction_.weights.lat[lat_index],
                                      compute_row_factors(input, accumulator_index, lat_index)};
    if (!reduction_.axes.lon) {
      accumulate_moments(accumulators_[accumulator_index], rows, column, properties);
      return;
    }
    const std::span<double> values = row_values_.first(input.get_row_stride());
    unpack_column(column, values);
    accumulate_row_total(accumulators_[accumulator_index], rows.begin, values, column.validity,
                         properties);
  }

  const FilterPlan& plan_;
  const SpaceReduction& reduction_;
  OutputBuffer output_buffer_;
  Region region_;
  MutableByteSpan partial_;
  std::span<double> row_values_;
  std::span<double> valid_widths_;
  std::span<std::uint64_t> in_box_cells_;
  std::span<std::uint64_t> row_validity_;
  std::vector<MomentAccumulator> accumulators_;
};

class ReduceSpacePlan final : public FilterPlan {
 public:
  ReduceSpacePlan(const Grid& input_grid, Schema output_schema, SpaceReduction reduction)
      : FilterPlan(std::move(output_schema)),
        input_grid_(input_grid),
        reduction_(std::move(reduction)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {{output_region.time, output_region.level_index,
             reduction_.axes.lat ? IndexRange{0, input_grid_.lat->size()} : output_region.lat,
             reduction_.axes.lon ? IndexRange{0, input_grid_.lon->size()} : output_region.lon}};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<ReduceSpaceFilter>(*this, reduction_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.15 * static_cast<double>(get_output_schema().variables.size());
  }

  MergeAxes get_merge_axes() const override { return reduction_.axes; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return reduction_.get_layout(output_region).measure_bytes();
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    reduction_.get_layout(output_region).merge_partials(left, right);
    return {};
  }

 private:
  const Grid& input_grid_;
  SpaceReduction reduction_;
};

std::vector<double> get_in_box_coordinate(const Axis& axis) {
  const auto coordinate = std::ranges::find(axis.auxiliary_coordinates, kInBoxCoordinateName,
                                            &AuxiliaryCoordinate::name);
  return coordinate == axis.auxiliary_coordinates.end() ? std::vector<double>()
                                                        : coordinate->values;
}

struct SpaceParameters {
  std::vector<Statistic> statistics;
  MergeAxes axes;
  bool uses_area = true;
};

Status bind_reduce_space(const SpaceParameters& parameters, Schema& schema) {
  ReductionDescription description{parameters.axes.lat ? "lat" : "lon"};
  if (parameters.axes.lat && parameters.axes.lon) {
    description.axis_name = "area";
  }
  if (parameters.uses_area) {
    description.weight_name = "area";
    description.weight_units = "km2";
  }
  std::erase_if(schema.variables,
                [](const StreamVariable& column) { return column.role == ColumnRole::coverage; });
  NEARCUT_ASSIGN_OR_RETURN(
      schema.variables, describe_statistics(schema.variables, parameters.statistics, description));
  for (StreamVariable& variable : schema.variables) {
    variable.lineage.coverage_key.reset();
  }
  return {};
}

FilterPlanResult create_reduce_space_plan(const SpaceParameters& parameters,
                                          const FilterArguments& arguments) {
  const auto& [statistics, axes, uses_area] = parameters;
  const Schema& input = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(input.grid, "reduce_space"));
  if (has_geometry(input.grid) && !(axes.lat && axes.lon)) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'reduce_space' cannot reduce only '{}', because the rows and columns "
                      "of a projected, rotated or curvilinear grid do not follow latitude and "
                      "longitude; apply 'regrid' before it",
                      axes.lat ? "lat" : "lon");
  }
  if (const std::int64_t cell_count = input.grid.lat->size() * input.grid.lon->size();
      axes.lat && axes.lon && cell_count > INT32_MAX) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'reduce_space': a time step has {} cells; the limit is {}",
                      cell_count, INT32_MAX);
  }

  Schema schema = input;
  NEARCUT_ASSIGN_OR_RETURN(const Grid extent, has_geometry(input.grid)
                                                  ? make_enclosing_grid(input.grid, arguments.box)
                                                  : input.grid);
  if (axes.lat) {
    schema.grid.lat = std::make_shared<Axis>(make_reduced_axis(*extent.lat));
    schema.lat_boundaries = {Boundary::none};
    // No later filter has a halo, so no region extends past the ends of this axis.
    Axis lon = *input.grid.lon;
    lon.is_periodic = false;
    schema.grid.lon = std::make_shared<Axis>(std::move(lon));
  }
  if (axes.lon) {
    schema.grid.lon = std::make_shared<Axis>(make_reduced_axis(*extent.lon));
    schema.lon_boundaries = {Boundary::none};
  }
  NEARCUT_RETURN_IF_ERROR(bind_reduce_space(parameters, schema));
  SpaceReduction reduction{axes, 0, list_moments(statistics), {input, uses_area}};
  reduction.in_box_rows = get_in_box_coordinate(*input.grid.lat);
  reduction.in_box_columns = get_in_box_coordinate(*input.grid.lon);
  for (const StreamVariable& variable : input.variables) {
    if (variable.role == ColumnRole::value) {
      ++reduction.variable_count;
      if (const auto column = find_coverage_column(input, variable);
          column && column != reduction.weights.area_column) {
        reduction.coverage_columns.push_back(*column);
      }
    }
  }
  write_statistics(statistics, arguments.normal_form);
  arguments.normal_form.add_values("axes", axes.lat, axes.lon);
  arguments.normal_form.add_values("area_weights", uses_area);
  return std::make_unique<ReduceSpacePlan>(input.grid, std::move(schema), std::move(reduction));
}

MergeAxes read_reduced_axes(JsonObjectReader& parameters) {
  const std::vector<std::string> valid_names = {"lat", "lon"};
  MergeAxes axes;
  for (const std::string& name :
       parameters.get_optional<std::vector<std::string>>("axes").value_or(valid_names)) {
    if (const auto index = find_name(valid_names, name)) {
      (*index == 0 ? axes.lat : axes.lon) = true;
    } else {
      parameters.record_error(fmt::format("unknown axis '{:.80}'; valid axes: lat, lon", name));
    }
  }
  if (!axes.any()) {
    parameters.record_error("'axes' is empty; valid axes: lat, lon");
  }
  return axes;
}

LogicalFilter parse_reduce_space(JsonObjectReader& reader) {
  const SpaceParameters parameters{read_statistics(reader, ReducedDomain::space),
                                   read_reduced_axes(reader),
                                   reader.get_choice("weights", {"area", "equal"}) != "equal"};
  const bool is_integral =
      parameters.uses_area &&
      std::ranges::any_of(parameters.statistics, [](const Statistic& statistic) {
        return statistic.moment == Moment::sum || statistic.moment == Moment::total_weight;
      });
  return make_logical_filter(
      {.traits = {.averages_values =
                      std::ranges::any_of(parameters.statistics, &Statistic::is_average),
                  .combines_cells = true,
                  .weights_by_area = parameters.uses_area,
                  .integrates_area = is_integral,
                  .integrates_covered_rows = is_integral && parameters.axes.lat,
                  .integrates_covered_columns = is_integral && parameters.axes.lon}},
      parameters, create_reduce_space_plan, bind_reduce_space);
}

}  // namespace

FilterDefinition define_reduce_space_filter() { return {"reduce_space", parse_reduce_space}; }

}  // namespace nearcut
