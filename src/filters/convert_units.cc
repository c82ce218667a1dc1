// The filter `convert_units`: linear conversion of decoded values.

#include "filters/common/column_kernels.h"
#include "filters/common/packed_thresholds.h"
#include "filters/common/quantity.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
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

/// Returns whether `compared`, of a second dataset, is the same quantity as a converted variable.
bool has_converted_counterpart(const StreamVariable& compared, const Schema& schema,
                               std::span<const std::size_t> variable_indices) {
  const std::string standard_name = get_text_attribute(compared, "standard_name");
  return std::ranges::any_of(variable_indices, [&](std::size_t index) {
    const StreamVariable& variable = schema.variables[index];
    return compared.name.ends_with(":" + variable.name) ||
           (!standard_name.empty() &&
            standard_name == get_text_attribute(variable, "standard_name"));
  });
}

/// Converts a second dataset's variable that `difference` does not describe.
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
  NEARCUT_ASSIGN_OR_RETURN(const auto variable_indices, select_variables(schema, names));
  std::vector<VariableConversion> conversions;
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    StreamVariable& variable = schema.variables[index];
    std::string units = get_comparable_units(variable.attributes);
    // By default, a second dataset's variable stays comparable with the converted outputs.
    const bool is_compared = names.empty() && variable.name.find(':') != std::string::npos &&
                             !units.empty() && !is_categorical_variable(variable) &&
                             find_unit_conversion(units, target_units);
    if (std::ranges::count(variable_indices, index) != 0) {
      units = source_units.value_or(units);
    } else if (!is_compared) {
      continue;
    }
    const bool uses_parameters =
        std::ranges::count(variable_indices, index) != 0 ||
        has_converted_counterpart(variable, arguments.input_schema, variable_indices);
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
  return std::make_unique<ConvertUnitsPlan>(std::move(schema), std::move(conversions));
}

}  // namespace

FilterDefinition define_convert_units_filter() {
  return {"convert_units", create_convert_units_plan, read_variable_names};
}

}  // namespace nearcut
