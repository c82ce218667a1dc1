// The filter `gradient`: the horizontal gradient on the sphere, per kilometre.

#include <algorithm>
#include <cmath>
#include <cstring>

#include "filters/common/axis_mapping.h"
#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "filters/gradient/gradient_kernel.h"
#include "filters/registry.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

constexpr double kKilometresPerDegree = kEarthRadiusKilometres * kRadiansPerDegree;
constexpr std::int64_t kStencilRowCount = 3;

/// The cells of a finite difference along one axis.
struct Stencil {
  bool has_previous = false;
  bool has_next = false;
  double span_degrees = 0;
};

Stencil find_stencil(const Axis& axis, std::int64_t index) {
  Stencil stencil{is_adjacent_to_next(axis, index - 1), is_adjacent_to_next(axis, index)};
  stencil.span_degrees = (stencil.has_previous ? get_distance_to_next(axis, index - 1) : 0) +
                         (stencil.has_next ? get_distance_to_next(axis, index) : 0);
  return stencil;
}

/// Copies `cells` of a row of `source_width` cells. Requires cells.begin < 64.
void copy_row_cells(const Column& source, std::int64_t source_width, IndexRange cells,
                    MutableColumn target) {
  const std::size_t element_bytes = get_element_bytes(source.type);
  std::memcpy(target.values,
              static_cast<const std::byte*>(source.values) + cells.begin * element_bytes,
              cells.size() * element_bytes);
  const std::span validity(target.validity, get_row_word_count(cells.size()));
  set_all_valid(cells.size(), validity);
  for (std::int64_t word = 0; word < std::ssize(validity); ++word) {
    const bool has_next_word = cells.begin != 0 && word + 1 < get_row_word_count(source_width);
    validity[word] &= (source.validity[word] >> cells.begin) |
                      (has_next_word ? source.validity[word + 1] << (64 - cells.begin) : 0);
  }
}

/// Its output is the input variables, without the halo, followed by the parts of each gradient.
class GradientFilter final : public Filter {
 public:
  GradientFilter(const Schema& output_schema, std::span<const std::size_t> variable_indices,
                 std::span<const GradientPart> parts)
      : grid_(output_schema.grid),
        variable_indices_(variable_indices),
        parts_(parts),
        input_variable_count_(output_schema.variables.size() -
                              variable_indices.size() * parts.size()),
        output_buffer_(output_schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    source_region_ = add_halo(output_region, grid_, 1);
    const std::int64_t width = output_region.lon.size();
    has_western_neighbour_ = arena.allocate_array<std::uint64_t>(get_row_word_count(width));
    has_eastern_neighbour_ = arena.allocate_array<std::uint64_t>(get_row_word_count(width));
    inverse_zonal_degrees_ = arena.allocate_array<double>(get_row_stride(width));
    decoded_rows_ = arena.allocate_array<double>(variable_indices_.size() * kStencilRowCount *
                                                     get_row_stride(source_region_.lon.size()) +
                                                 2 * kMarginCellCount);
    output_buffer_.allocate_rows(output_region, arena);
  }

  Status init(const Region& output_region) override {
    std::ranges::fill(has_western_neighbour_, 0);
    std::ranges::fill(has_eastern_neighbour_, 0);
    std::ranges::fill(inverse_zonal_degrees_, kNan);
    std::ranges::fill(decoded_rows_, kNan);
    for (std::int64_t x = 0; x < output_region.lon.size(); ++x) {
      const Stencil stencil = find_stencil(*grid_.lon, output_region.lon.begin + x);
      has_western_neighbour_[x / 64] |= std::uint64_t{stencil.has_previous} << (x % 64);
      has_eastern_neighbour_[x / 64] |= std::uint64_t{stencil.has_next} << (x % 64);
      inverse_zonal_degrees_[x] = 1 / stencil.span_degrees;
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    for (std::int64_t row = input.lat.begin; row < input.lat.end; ++row) {
      decode_row(input, row);
      if (region_.lat.contains(row - 1)) {
        NEARCUT_RETURN_IF_ERROR(finish_row(input.time_index, row - 1, output));
      }
      if (region_.lat.contains(row)) {
        copy_input_row(input, row);
        if (row + 1 == source_region_.lat.end) {
          NEARCUT_RETURN_IF_ERROR(finish_row(input.time_index, row, output));
        }
      }
    }
    return {};
  }

 private:
  /// Makes the cells beside the first and last decoded row readable, and keeps rows aligned.
  static constexpr std::size_t kMarginCellCount = Arena::kAlignment / sizeof(double);

  std::span<double> get_decoded_row(std::size_t gradient_index, std::int64_t row) const {
    const std::size_t stride = get_row_stride(source_region_.lon.size());
    const std::size_t slot = gradient_index * kStencilRowCount + row % kStencilRowCount;
    return decoded_rows_.subspan(kMarginCellCount + slot * stride, stride);
  }

  void decode_row(const Buffer& input, std::int64_t row) {
    for (std::size_t index = 0; index < variable_indices_.size(); ++index) {
      unpack_column_with_fill(get_buffer_row(input, variable_indices_[index], row), kNan,
                              get_decoded_row(index, row));
    }
  }

  void copy_input_row(const Buffer& input, std::int64_t row) {
    const IndexRange cells{region_.lon.begin - input.lon.begin, region_.lon.end - input.lon.begin};
    for (std::size_t index = 0; index < input.columns.size(); ++index) {
      output_buffer_.copy_packing(index, input.columns[index]);
      copy_row_cells(get_buffer_row(input, index, row), input.lon.size(), cells,
                     output_buffer_.get_next_row(index));
    }
  }

  Status finish_row(std::int64_t time_index, std::int64_t row, BufferSink& output) {
    const Stencil stencil = find_stencil(*grid_.lat, row);
    const std::int64_t halo_width = region_.lon.begin - source_region_.lon.begin;
    const double pole_distance = 90 - std::abs(grid_.lat->values[row]);
    // At a pole, the division by the sine of 0 makes the gradient missing.
    const double colatitude =
        pole_distance <= get_coordinate_tolerance(*grid_.lat, stencil.span_degrees)
            ? 0
            : pole_distance * kRadiansPerDegree;
    std::size_t column_index = input_variable_count_;
    for (std::size_t index = 0; index < variable_indices_.size(); ++index) {
      const GradientRow cells{
          .width = region_.lon.size(),
          .south = &get_decoded_row(index, stencil.has_previous ? row - 1 : row)[halo_width],
          .centre = &get_decoded_row(index, row)[halo_width],
          .north = &get_decoded_row(index, stencil.has_next ? row + 1 : row)[halo_width],
          .has_western_neighbour = has_western_neighbour_.data(),
          .has_eastern_neighbour = has_eastern_neighbour_.data(),
          .inverse_zonal_degrees = inverse_zonal_degrees_.data(),
          .zonal_degrees_per_kilometre = 1 / (kKilometresPerDegree * compute_sine(colatitude)),
          .inverse_meridional_kilometres = 1 / (kKilometresPerDegree * stencil.span_degrees)};
      for (const GradientPart part : parts_) {
        compute_gradient_row(cells, part, output_buffer_.get_next_row(column_index++));
      }
    }
    return output_buffer_.commit_row(time_index, row, output);
  }

  const Grid& grid_;
  std::span<const std::size_t> variable_indices_;
  std::span<const GradientPart> parts_;
  std::size_t input_variable_count_;
  OutputBuffer output_buffer_;
  Region region_;
  Region source_region_;
  std::span<std::uint64_t> has_western_neighbour_;
  std::span<std::uint64_t> has_eastern_neighbour_;
  std::span<double> inverse_zonal_degrees_;
  /// For each gradient, a ring of the last kStencilRowCount input rows.
  std::span<double> decoded_rows_;
};

class GradientPlan final : public FilterPlan {
 public:
  GradientPlan(Schema output_schema, std::vector<std::size_t> variable_indices,
               std::vector<GradientPart> parts)
      : FilterPlan(std::move(output_schema)),
        variable_indices_(std::move(variable_indices)),
        parts_(std::move(parts)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {add_halo(output_region, get_output_schema().grid, 1)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<GradientFilter>(get_output_schema(), variable_indices_, parts_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return static_cast<double>(variable_indices_.size() * parts_.size());
  }

 private:
  std::vector<std::size_t> variable_indices_;
  std::vector<GradientPart> parts_;
};

StreamVariable describe_gradient(const StreamVariable& source, GradientPart part) {
  // In the order of GradientPart.
  constexpr std::array kSuffixes = {"_gradient", "_gradient_east", "_gradient_north"};
  constexpr std::array kTitles = {"magnitude", "eastward component", "northward component"};
  StreamVariable variable = make_computed_variable(source);
  variable.packed_origins.clear();
  variable.name += kSuffixes[static_cast<std::size_t>(part)];
  variable.kind = VariableKind::quantity;
  variable.attributes = {
      {"long_name", fmt::format("{} of the horizontal gradient of {}",
                                kTitles[static_cast<std::size_t>(part)], source.name)}};
  if (const std::string units = get_text_attribute(source, "units"); !units.empty()) {
    variable.attributes["units"] = units == "1" ? "km-1" : parenthesize_units(units) + " km-1";
  }
  return make_difference_variable(std::move(variable));
}

struct GradientParameters {
  std::vector<std::string> variable_names;
  std::string outputs;

  [[nodiscard]] std::vector<GradientPart> list_parts() const {
    return outputs == "components" ? std::vector{GradientPart::east, GradientPart::north}
                                   : std::vector{GradientPart::magnitude};
  }
};

Result<std::vector<std::size_t>> bind_gradient(const GradientParameters& parameters,
                                               Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(auto indices, select_variables(schema, parameters.variable_names));
  for (const std::size_t index : indices) {
    for (const GradientPart part : parameters.list_parts()) {
      schema.variables.push_back(describe_gradient(schema.variables[index], part));
      // A component keeps the role of its variable.
      if (part == GradientPart::magnitude) {
        schema.variables.back().is_output = parameters.outputs != "input";
      }
    }
    schema.variables[index].is_output =
        parameters.outputs == "input" || parameters.outputs == "both";
  }
  return indices;
}

FilterPlanResult create_gradient_plan(const GradientParameters& parameters,
                                      const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(schema.grid, "gradient"));
  if (schema.grid.lat->size() < 2 || schema.grid.lon->size() < 2) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'gradient' needs at least 2 x 2 cells, but its input has {} x {}",
                      schema.grid.lat->size(), schema.grid.lon->size());
  }
  NEARCUT_ASSIGN_OR_RETURN(auto variable_indices, bind_gradient(parameters, schema));
  std::vector<GradientPart> parts = parameters.list_parts();
  const std::span gradients =
      std::span(schema.variables).last(variable_indices.size() * parts.size());
  for (std::size_t index = 0; index < gradients.size(); ++index) {
    if (std::ranges::count(schema.variables, gradients[index].name, &StreamVariable::name) > 1) {
      return make_error(ErrorCode::invalid_argument,
                        "filter 'gradient' would add a second variable named '{}'; copy '{}' to "
                        "another name with 'derive', and put that name in 'variables'",
                        gradients[index].name,
                        schema.variables[variable_indices[index / parts.size()]].name);
    }
  }
  arguments.normal_form.add_list("variables", variable_indices);
  arguments.normal_form.add_values("part_count", parts.size());
  return std::make_unique<GradientPlan>(std::move(schema), std::move(variable_indices),
                                        std::move(parts));
}

LogicalFilter parse_gradient(JsonObjectReader& reader) {
  const GradientParameters parameters{
      read_variable_names(reader),
      reader.get_choice("outputs", {"gradient", "components", "input", "both"})
          .value_or("gradient")};
  return make_logical_filter(
      {.traits = {.combines_cells = true}, .referenced_names = parameters.variable_names},
      parameters, create_gradient_plan, bind_gradient);
}

}  // namespace

FilterDefinition define_gradient_filter() { return {"gradient", parse_gradient}; }

}  // namespace nearcut
