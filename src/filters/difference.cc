// The filter `difference`: one variable less another, which usually comes from a second dataset.

#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "grid/units.h"

namespace nearcut {
namespace {

struct DifferenceSettings {
  VariablePair pair;
  /// Converts the other variable to the units of the first.
  UnitConversion conversion;
};

class DifferenceFilter final : public Filter {
 public:
  explicit DifferenceFilter(const DifferenceSettings& settings) : settings_(settings) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    differences_ = arena.allocate_array<double>(get_max_buffer_cells(output_region));
    other_values_ = arena.allocate_array<double>(get_max_buffer_cells(output_region));
    validity_ = allocate_bitmap(output_region, arena);
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    Column& column = columns_[settings_.pair.variable_index];
    const Column& other = input.columns[settings_.pair.other_index];
    const std::span differences = differences_.first(input.get_padded_cell_count());
    const std::span other_values = other_values_.first(differences.size());
    const std::span validity = validity_.first(get_word_count(input));
    unpack_column(column, differences);
    unpack_column(other, other_values);
    const UnitConversion conversion = settings_.conversion;
#pragma omp simd
    for (std::size_t cell = 0; cell < differences.size(); ++cell) {
      differences[cell] -= other_values[cell] * conversion.scale + conversion.offset;
    }
    intersect_bitmaps(column.validity, other.validity, validity);
    column = {.values = differences.data(), .validity = validity.data()};
    select_stored_range(column, kFiniteValues, {}, validity);
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  const DifferenceSettings& settings_;
  std::span<double> differences_;
  std::span<double> other_values_;
  std::span<std::uint64_t> validity_;
  std::vector<Column> columns_;
};

class DifferencePlan final : public FilterPlan {
 public:
  DifferencePlan(Schema output_schema, const DifferenceSettings& settings)
      : FilterPlan(std::move(output_schema)), settings_(settings) {}

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<DifferenceFilter>(settings_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.4; }

 private:
  DifferenceSettings settings_;
};

Result<UnitConversion> find_operand_conversion(const StreamVariable& variable,
                                               const StreamVariable& other) {
  const std::string units = get_comparable_units(variable.attributes);
  const std::string other_units = get_comparable_units(other.attributes);
  if (units.empty() || other_units.empty() || are_units_equal(units, other_units)) {
    return UnitConversion();
  }
  const auto conversion = find_variable_conversion(other, other_units, units, std::nullopt);
  if (!conversion) {
    return make_error(conversion.error().code,
                      "filter 'difference' cannot subtract '{}' from '{}': {}", other.name,
                      variable.name, conversion.error().message);
  }
  return *conversion;
}

Result<DifferenceSettings> bind_difference(const std::vector<std::string>& names, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(const VariablePair pair, select_pair(schema, names));
  const StreamVariable& source = schema.variables[pair.variable_index];
  const StreamVariable& other = schema.variables[pair.other_index];
  NEARCUT_ASSIGN_OR_RETURN(const UnitConversion conversion, find_operand_conversion(source, other));
  StreamVariable variable = make_related_variable(source, "difference", "difference");
  variable.lineage.operand_ids.push_back(other.id);
  variable.is_output = true;
  // A temperature less its bias is still a temperature.
  if (other.scale != VariableScale::difference) {
    const bool is_known =
        other.scale == VariableScale::absolute || source.scale == VariableScale::difference;
    set_variable_scale(variable, is_known ? VariableScale::difference : VariableScale::unknown);
  }
  schema.variables[pair.variable_index] = std::move(variable);
  return DifferenceSettings{pair, conversion};
}

FilterPlanResult create_difference_plan(const std::vector<std::string>& names,
                                        const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const DifferenceSettings settings, bind_difference(names, schema));
  arguments.normal_form.add_values("variable", settings.pair.variable_index);
  arguments.normal_form.add_values("other", settings.pair.other_index, settings.conversion.scale,
                                   settings.conversion.offset);
  return std::make_unique<DifferencePlan>(std::move(schema), settings);
}

LogicalFilter parse_difference(JsonObjectReader& parameters) {
  const std::vector<std::string> names = read_pair_names(parameters);
  return make_logical_filter(
      {.traits = {.is_cellwise = true, .operand_units = OperandUnits::converted},
       .referenced_names = names},
      names, create_difference_plan, bind_difference);
}

}  // namespace

FilterDefinition define_difference_filter() { return {"difference", parse_difference}; }

}  // namespace nearcut
