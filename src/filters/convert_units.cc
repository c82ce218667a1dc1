// The filter `convert_units`: linear conversion of decoded values.

#include <regex>

#include "base/text.h"
#include "filters/common/column_kernels.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/variables.h"
#include "filters/conversion_scope.h"
#include "filters/registry.h"
#include "filters/time/time_axis.h"
#include "grid/units.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

struct VariableConversion {
  std::size_t variable_index = 0;
  UnitConversion conversion;
};

class ConvertUnitsFilter final : public Filter {
 public:
  explicit ConvertUnitsFilter(std::span<const VariableConversion> conversions)
      : conversions_(conversions), decoded_values_(conversions.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    for (std::span<double>& values : decoded_values_) {
      values = arena.allocate_array<double>(get_max_buffer_cells(output_region));
    }
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < conversions_.size(); ++index) {
      const auto [variable_index, conversion] = conversions_[index];
      Column& column = columns_[variable_index];
      // Folding the conversion into the packing would round differently from converting decoded
      // values, and so move cells across the threshold of a later mask.
      const std::span values = decoded_values_[index].first(input.get_padded_cell_count());
      unpack_column(column, values);
      // As a new packing, the conversion would take effect only after a later regrid.
      for (double& value : values) {
        value = value * conversion.scale + conversion.offset;
      }
      column = {DataType::float64, /*scale=*/1, /*offset=*/0, values.data(), column.validity};
    }
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  std::span<const VariableConversion> conversions_;
  std::vector<std::span<double>> decoded_values_;
  std::vector<Column> columns_;
};

class ConvertUnitsPlan final : public CellwisePlan<ConvertUnitsPlan> {
 public:
  ConvertUnitsPlan(Schema output_schema, std::vector<VariableConversion> conversions)
      : CellwisePlan(std::move(output_schema)), conversions_(std::move(conversions)) {}

  bool has_equal_parameters(const ConvertUnitsPlan& other) const {
    const auto get_members = [](const VariableConversion& entry) {
      return std::tuple(entry.variable_index, entry.conversion.scale, entry.conversion.offset);
    };
    return std::ranges::equal(conversions_, other.conversions_, {}, get_members, get_members);
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<ConvertUnitsFilter>(conversions_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.1 * static_cast<double>(conversions_.size());
  }

 private:
  std::vector<VariableConversion> conversions_;
};

/// The year of a trend is that of `calendar`, whereas UDUNITS has the tropical year.
std::string expand_trend_units(const StreamVariable& variable, const std::string& units,
                               const std::string& target_units, Calendar calendar) {
  static const std::regex per_year("year-1");
  const bool is_target_in_years =
      std::ranges::any_of(std::array{"year", "yr", "month"}, [&](const char* name) {
        return to_lower_case(target_units).find(name) != std::string::npos;
      });
  return is_target_in_years || !variable.lineage.has_calendar_year
             ? units
             : std::regex_replace(units, per_year,
                                  fmt::format("({} day)^-1", get_mean_days_per_year(calendar)));
}

Result<std::vector<ConvertedVariable>> bind_conversion(const ConversionRequest& request,
                                                       Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(auto scope, select_converted_variables(request, schema));
  for (const ConvertedVariable& entry : scope) {
    StreamVariable& variable = schema.variables[entry.variable_index];
    variable = make_computed_variable(variable);
    variable.attributes["units"] = request.target_units;
    if (request.is_difference) {
      set_variable_scale(
          variable, *request.is_difference ? VariableScale::difference : VariableScale::absolute);
    }
  }
  return scope;
}

FilterPlanResult create_convert_units_plan(const ConversionRequest& request,
                                           const FilterArguments& arguments) {
  const Schema& input = arguments.input_schema;
  Schema schema = input;
  NEARCUT_ASSIGN_OR_RETURN(const auto scope, bind_conversion(request, schema));
  if (scope.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'convert_units': no variable has units that convert to '{:.128}'",
                      request.target_units);
  }
  NEARCUT_RETURN_IF_ERROR(check_selected_operands(request, input, scope));
  std::vector<VariableConversion> conversions;
  for (const ConvertedVariable& entry : scope) {
    const StreamVariable& source = input.variables[entry.variable_index];
    const std::string units =
        expand_trend_units(source, entry.units, request.target_units, schema.grid.calendar);
    const Result<UnitConversion> conversion =
        find_variable_conversion(source, units, request.target_units, request.is_difference);
    if (!conversion) {
      return make_error(conversion.error().code,
                        "filter 'convert_units' cannot convert variable '{}': {}", source.name,
                        conversion.error().message);
    }
    conversions.push_back({entry.variable_index, *conversion});
    schema.variables[entry.variable_index].packed_origins =
        transform_origins(source.packed_origins, conversion->scale, conversion->offset);
    arguments.normal_form.add_values("variable", entry.variable_index, conversion->scale,
                                     conversion->offset);
  }
  return std::make_unique<ConvertUnitsPlan>(std::move(schema), std::move(conversions));
}

LogicalFilter parse_convert_units(JsonObjectReader& reader) {
  const ConversionRequest request{
      reader.get_required<std::string>("units"), reader.get_optional<std::string>("from"),
      reader.get_optional<bool>("difference"), read_variable_names(reader)};
  return make_logical_filter(
      {.traits = {.is_cellwise = true, .converts_units = true, .preserves_coverage = true},
       .referenced_names = request.variable_names,
       .check_later_operands = std::bind_front(check_omitted_operands, request)},
      request, create_convert_units_plan, bind_conversion);
}

}  // namespace

FilterDefinition define_convert_units_filter() { return {"convert_units", parse_convert_units}; }

}  // namespace nearcut
