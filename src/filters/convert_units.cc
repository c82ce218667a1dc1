// The filter `convert_units`: linear conversion of decoded values.

#include <regex>

#include "base/text.h"
#include "filters/common/column_kernels.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/quantity.h"
#include "filters/common/variables.h"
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

bool is_of_second_dataset(const StreamVariable& variable) {
  return variable.name.find(':') != std::string::npos;
}

bool is_convertible(const StreamVariable& variable, const std::string& target_units) {
  const std::string units = get_comparable_units(variable.attributes);
  return !units.empty() && !is_categorical_variable(variable) &&
         find_unit_conversion(units, target_units);
}

/// Returns whether `compared`, of a second dataset, is the same quantity as `variable`.
bool is_counterpart(const StreamVariable& compared, const StreamVariable& variable) {
  const std::string standard_name = get_text_attribute(compared, "standard_name");
  return compared.name.ends_with(":" + variable.name) ||
         (!standard_name.empty() && standard_name == get_text_attribute(variable, "standard_name"));
}

/// What decides whether a variable gets the offset of a conversion, if it is converted.
enum class ConversionBasis : std::uint8_t { none, parameters, metadata };

/// Returns the default of `variables` for a stream whose outputs are all derived later.
Result<std::vector<std::size_t>> select_operands(const Schema& schema,
                                                 const std::string& target_units,
                                                 bool has_source_units) {
  std::vector<std::size_t> indices;
  std::vector<std::size_t> count_indices;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    const StreamVariable& variable = schema.variables[index];
    if (!is_of_second_dataset(variable) && !is_categorical_variable(variable) &&
        (has_source_units || is_convertible(variable, target_units))) {
      const bool is_count =
          is_integer_variable(variable) && get_text_attribute(variable, "units") == "1";
      (is_count ? count_indices : indices).push_back(index);
    }
  }
  if (indices.empty()) {
    indices = std::move(count_indices);
  }
  // `from` describes one quantity, and UDUNITS converts between unrelated dimensionless ones, such
  // as fractions, salinities and angles.
  if (!has_source_units && !find_unit_conversion(target_units, "1")) {
    return indices;
  }
  const StreamVariable* previous = nullptr;
  for (const std::size_t index : indices) {
    const StreamVariable& variable = schema.variables[index];
    const std::string units = get_comparable_units(variable.attributes);
    if (!has_source_units && are_units_equal(units, target_units)) {
      continue;
    }
    if (previous != nullptr &&
        (units.empty() || !are_units_equal(units, get_comparable_units(previous->attributes)))) {
      return make_error(ErrorCode::invalid_argument,
                        "filter 'convert_units' may apply to '{}', '{}' or both; list the "
                        "variables to convert in 'variables'",
                        previous->name, variable.name);
    }
    previous = &variable;
  }
  return indices;
}

Status make_partial_conversion_error(const StreamVariable& converted,
                                     const StreamVariable& unconverted) {
  return make_error(ErrorCode::invalid_argument,
                    "filter 'convert_units' would convert '{}' but not '{}'; list the variables to "
                    "convert in 'variables'",
                    converted.name, unconverted.name);
}

/// Refuses to omit a second dataset's variable that is the counterpart of a converted variable, or
/// has the same (possibly absent) units.
Status check_compared_variables(const Schema& schema, std::span<const ConversionBasis> bases) {
  for (std::size_t index = 0; index < bases.size(); ++index) {
    const StreamVariable& compared = schema.variables[index];
    if (bases[index] != ConversionBasis::none || !is_of_second_dataset(compared) ||
        is_categorical_variable(compared)) {
      continue;
    }
    for (std::size_t other = 0; other < bases.size(); ++other) {
      const StreamVariable& variable = schema.variables[other];
      if (bases[other] != ConversionBasis::none &&
          (is_counterpart(compared, variable) || get_comparable_units(compared.attributes) ==
                                                     get_comparable_units(variable.attributes))) {
        return make_partial_conversion_error(variable, compared);
      }
    }
  }
  return {};
}

/// Adds the convertible variables of second datasets to `bases`, together with their counterparts,
/// so that both operands of a comparison have the same units.
Status add_compared_variables(const Schema& schema, const std::string& target_units,
                              std::vector<ConversionBasis>& bases) {
  const std::vector<StreamVariable>& variables = schema.variables;
  std::vector<bool> can_convert(variables.size());
  for (std::size_t index = 0; index < variables.size(); ++index) {
    can_convert[index] = is_convertible(variables[index], target_units);
  }
  for (std::size_t index = 0; index < variables.size(); ++index) {
    if (bases[index] != ConversionBasis::none || !is_of_second_dataset(variables[index]) ||
        !can_convert[index]) {
      continue;
    }
    const StreamVariable* unconverted_variable = nullptr;
    for (std::size_t other = 0; other < variables.size(); ++other) {
      const StreamVariable& variable = variables[other];
      if (is_of_second_dataset(variable)) {
        continue;
      }
      if (is_counterpart(variables[index], variable)) {
        if (bases[other] == ConversionBasis::none && can_convert[other]) {
          bases[other] = ConversionBasis::metadata;
        }
        if (bases[index] != ConversionBasis::parameters) {
          bases[index] = bases[other];
        }
      } else if (bases[other] == ConversionBasis::none && can_convert[other] &&
                 infer_scale_kind(variable) != ScaleKind::difference) {
        unconverted_variable = &variable;
      }
    }
    if (bases[index] != ConversionBasis::none) {
      continue;
    }
    if (unconverted_variable != nullptr) {
      return make_partial_conversion_error(variables[index], *unconverted_variable);
    }
    bases[index] = ConversionBasis::metadata;
  }
  return check_compared_variables(schema, bases);
}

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
  JsonObjectReader& reader = arguments.parameters;
  const auto target_units = reader.get_required<std::string>("units");
  const auto source_units = reader.get_optional<std::string>("from");
  const auto is_difference = reader.get_optional<bool>("difference");
  const std::vector<std::string> names = read_variable_names(reader);
  NEARCUT_RETURN_IF_ERROR(reader.check_members());

  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(auto variable_indices, select_variables(schema, names));
  ConversionBasis selected_basis = ConversionBasis::parameters;
  if (variable_indices.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(variable_indices,
                             select_operands(schema, target_units, source_units.has_value()));
    // Of several quantities, one may be a correction of another.
    const auto is_other_quantity = [&](const StreamVariable& variable) {
      const StreamVariable& first = schema.variables[variable_indices.front()];
      return &variable != &first && !is_counterpart(variable, first) &&
             is_convertible(variable, target_units);
    };
    if (!variable_indices.empty() && !is_difference &&
        std::ranges::any_of(schema.variables, is_other_quantity)) {
      selected_basis = ConversionBasis::metadata;
    }
  }
  std::vector<ConversionBasis> bases(schema.variables.size());
  for (const std::size_t index : variable_indices) {
    bases[index] = selected_basis;
  }
  if (names.empty()) {
    NEARCUT_RETURN_IF_ERROR(add_compared_variables(schema, target_units, bases));
  }
  std::vector<VariableConversion> conversions;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    if (bases[index] == ConversionBasis::none) {
      continue;
    }
    StreamVariable& variable = schema.variables[index];
    std::string units = get_comparable_units(variable.attributes);
    if (std::ranges::count(variable_indices, index) != 0) {
      units = source_units.value_or(units);
    }
    units = expand_trend_units(variable, units, target_units, schema.grid.calendar);
    const bool uses_parameters = bases[index] == ConversionBasis::parameters;
    const Result<UnitConversion> conversion =
        uses_parameters ? find_variable_conversion(variable, units, target_units, is_difference)
                        : find_stated_conversion(variable, units, target_units);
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
    if (is_difference && uses_parameters) {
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
