// The filter `convert_units`: linear conversion of decoded values.

#include <regex>

#include "base/text.h"
#include "filters/common/column_kernels.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/quantity.h"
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
  return is_target_in_years || variable.name.find("_trend") == std::string::npos
             ? units
             : std::regex_replace(units, per_year,
                                  fmt::format("({} day)^-1", get_mean_days_per_year(calendar)));
}

/// Converts a variable that `difference` does not describe.
Result<UnitConversion> find_stated_conversion(const StreamVariable& variable,
                                              const std::string& units,
                                              const std::string& target_units) {
  const Result<UnitConversion> conversion =
      find_variable_conversion(variable, units, target_units, std::nullopt);
  const bool is_stated = get_text_attribute(variable, "standard_name").ends_with("temperature") ||
                         get_text_attribute(variable, "units_metadata").ends_with("on_scale");
  if (!conversion || (conversion->offset != 0 && !is_stated)) {
    return make_error(ErrorCode::invalid_argument,
                      "it may be a temperature or a correction; list the variables to convert in "
                      "'variables'");
  }
  return conversion;
}

Result<std::unique_ptr<FilterPlan>> create_convert_units_plan(const FilterArguments& arguments) {
  const ConversionRequest request = read_conversion_request(arguments.parameters);
  NEARCUT_RETURN_IF_ERROR(arguments.parameters.check_members());
  const std::string& target_units = request.target_units;
  const std::optional<bool> is_difference = request.is_difference;

  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const auto scope, select_converted_variables(request, schema));
  std::vector<VariableConversion> conversions;
  for (const auto [index, uses_source_units, may_be_correction] : scope) {
    StreamVariable& variable = schema.variables[index];
    std::string units = get_comparable_units(variable.attributes);
    if (uses_source_units) {
      units = request.source_units.value_or(units);
    }
    units = expand_trend_units(variable, units, target_units, schema.grid.calendar);
    const Result<UnitConversion> conversion =
        may_be_correction ? find_stated_conversion(variable, units, target_units)
                          : find_variable_conversion(variable, units, target_units, is_difference);
    if (!conversion) {
      return make_error(conversion.error().code,
                        "filter 'convert_units' cannot convert variable '{}': {}", variable.name,
                        conversion.error().message);
    }
    conversions.push_back({index, *conversion});
    variable = make_computed_variable(variable);
    variable.packed_origins =
        transform_origins(variable.packed_origins, conversion->scale, conversion->offset);
    variable.attributes["units"] = target_units;
    if (is_difference && !may_be_correction) {
      set_scale_kind(variable, *is_difference ? ScaleKind::difference : ScaleKind::on_scale);
    }
  }
  if (conversions.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'convert_units': no variable has units that convert to '{:.128}'",
                      target_units);
  }
  return std::make_unique<ConvertUnitsPlan>(std::move(schema), std::move(conversions));
}

}  // namespace

FilterDefinition define_convert_units_filter() {
  return {"convert_units", create_convert_units_plan, read_variable_names};
}

}  // namespace nearcut
