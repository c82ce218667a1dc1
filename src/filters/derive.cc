// The filter `derive`: a variable computed from an expression.

#include <algorithm>

#include "filters/common/variables.h"
#include "filters/expression/compiler.h"
#include "filters/expression/evaluator.h"
#include "filters/expression/packed_origins.h"
#include "filters/expression/parser.h"
#include "filters/expression/program_builder.h"
#include "filters/expression/program_equality.h"
#include "filters/expression/scale_kind.h"
#include "filters/registry.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

struct Derivation {
  ExpressionProgram program;
  /// The index of the replaced variable, or the number of input variables.
  std::size_t variable_index = 0;
  /// Set for an int64 output. No wider type can hold its fill value, so a valid cell may equal it.
  std::optional<std::int64_t> fill_value;

  bool operator==(const Derivation&) const = default;
};

class DeriveFilter final : public Filter {
 public:
  DeriveFilter(const Schema& output_schema, const Derivation& derivation)
      : evaluator_(derivation.program),
        variable_index_(derivation.variable_index),
        fill_value_(derivation.fill_value),
        column_type_(output_schema.variables[variable_index_].column_type),
        columns_(output_schema.variables.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    evaluator_.allocate_scratch(arena);
    result_ = allocate_column(column_type_, get_max_buffer_cells(output_region), arena);
  }

  Status init(const Region& output_region) override {
    // Skipped cells must not expose earlier contents of the memory.
    std::fill_n(static_cast<std::uint64_t*>(result_.values), get_max_buffer_cells(output_region),
                0);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    evaluator_.evaluate_values(input, result_);
    NEARCUT_RETURN_IF_ERROR(check_fill_value_collision(input.get_padded_cell_count()));
    std::ranges::copy(input.columns, columns_.begin());
    columns_[variable_index_] = {
        .type = column_type_, .values = result_.values, .validity = result_.validity};
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  Status check_fill_value_collision(std::int64_t cell_count) const {
    if (!fill_value_) {
      return {};
    }
    const auto* values = static_cast<const std::int64_t*>(result_.values);
    for (std::int64_t index = 0; index < cell_count; ++index) {
      if (values[index] == *fill_value_ && get_bit(result_.validity, index)) {
        return make_error(ErrorCode::invalid_argument,
                          "filter 'derive': a cell has the value {}, which is the fill value of "
                          "int64; multiply 'expression' by 1.0 for a floating-point result",
                          values[index]);
      }
    }
    return {};
  }

  ExpressionEvaluator evaluator_;
  std::size_t variable_index_;
  std::optional<std::int64_t> fill_value_;
  DataType column_type_;
  MutableColumn result_;
  std::vector<Column> columns_;
};

class DerivePlan final : public CellwisePlan<DerivePlan> {
 public:
  DerivePlan(Schema output_schema, Derivation derivation)
      : CellwisePlan(std::move(output_schema)), derivation_(std::move(derivation)) {}

  bool has_equal_parameters(const DerivePlan& other) const {
    return derivation_ == other.derivation_;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<DeriveFilter>(get_output_schema(), derivation_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return derivation_.program.estimate_nanoseconds_per_cell();
  }

 private:
  Derivation derivation_;
};

Status check_derived_name(const std::string& name) {
  constexpr std::size_t kMaxNameLength = 128;
  if (name.size() > kMaxNameLength || name.starts_with('_') ||
      name.find(':') != std::string::npos || list_expression_variables(name) != std::vector{name}) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'derive': variable '{:.128}' must start with a letter, consist of at "
                      "most {} letters, digits and underscores, and be no keyword",
                      name, kMaxNameLength);
  }
  return {};
}

Status check_coordinate_names(const std::string& name, const Grid& grid) {
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    if (name == axis->name || name == axis->name + "_bnds" || name == "bnds" ||
        std::ranges::count(axis->auxiliary_coordinates, name, &AuxiliaryCoordinate::name) != 0) {
      return make_error(ErrorCode::invalid_argument,
                        "filter 'derive': variable '{}' has the name of a coordinate", name);
    }
  }
  return {};
}

void set_result_types(const ExpressionProgram& program, const Schema& input_schema,
                      StreamVariable& variable) {
  if (program.result_type == ExpressionType::real) {
    const bool has_float64_operand =
        std::ranges::any_of(program.list_variable_indices(), [&](std::size_t index) {
          return input_schema.variables[index].output_type == DataType::float64;
        });
    variable.column_type = DataType::float64;
    variable.output_type = has_float64_operand ? DataType::float64 : DataType::float32;
    return;
  }
  variable.column_type = variable.output_type = DataType::int64;
  if (program.result_type == ExpressionType::boolean) {
    variable.output_type = DataType::int8;
    variable.fill_value = -std::numeric_limits<std::int8_t>::max();
  }
  ensure_fill_value(variable);
}

/// A count is valid, and 0, where all its input is missing. No mask has applied to a joined column.
bool can_fill_missing_cells(const ExpressionProgram& program, const Schema& schema) {
  const std::vector<std::size_t> indices = program.list_variable_indices();
  const auto is_unmasked = [&](std::size_t index) {
    return schema.variables[index].lineage.has_computed_count || schema.variables[index].is_joined;
  };
  const auto has_opcode = [&](Opcode opcode) {
    return std::ranges::count(program.instructions, opcode, &Instruction::opcode) != 0;
  };
  return std::ranges::all_of(indices, is_unmasked) ||
         (has_opcode(Opcode::select) && std::ranges::any_of(indices, is_unmasked)) ||
         has_opcode(Opcode::test_missing) || has_opcode(Opcode::test_nan);
}

struct DeriveParameters {
  /// Has the name and the attributes that the query states.
  StreamVariable variable;
  std::string expression;
};

Result<Derivation> bind_derive(const DeriveParameters& parameters, Schema& schema) {
  NEARCUT_RETURN_IF_ERROR(check_derived_name(parameters.variable.name));
  NEARCUT_ASSIGN_OR_RETURN(const ExpressionProgram program,
                           compile_expression(parameters.expression, schema));
  StreamVariable variable = parameters.variable;
  set_result_types(program, schema, variable);
  variable.packed_origins = infer_packed_origins(program, schema);
  set_variable_scale(variable,
                     infer_result_scale(program, schema, get_text_attribute(variable, "units")));
  for (const std::size_t index : program.list_variable_indices()) {
    variable.lineage.operand_ids.push_back(schema.variables[index].id);
  }
  variable.lineage.fills_missing_cells = can_fill_missing_cells(program, schema);
  const auto fill_value = variable.is_output && variable.output_type == DataType::int64
                              ? variable.fill_value
                              : std::nullopt;
  const std::size_t index =
      std::ranges::find(schema.variables, variable.name, &StreamVariable::name) -
      schema.variables.begin();
  schema.variables.resize(std::max(schema.variables.size(), index + 1));
  schema.variables[index] = std::move(variable);
  const ExpressionType numeric_type = std::max(program.result_type, ExpressionType::integer);
  return Derivation{build_conversion(program, numeric_type), index, fill_value};
}

FilterPlanResult create_derive_plan(const DeriveParameters& parameters,
                                    const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_coordinate_names(parameters.variable.name, schema.grid));
  NEARCUT_ASSIGN_OR_RETURN(Derivation derivation, bind_derive(parameters, schema));
  arguments.normal_form.add_values("variable", derivation.variable_index,
                                   derivation.fill_value.has_value());
  derivation.program.write_normal_form(arguments.normal_form);
  return std::make_unique<DerivePlan>(std::move(schema), std::move(derivation));
}

LogicalFilter parse_derive(JsonObjectReader& parameters) {
  StreamVariable variable{.name = parameters.get_required<std::string>("variable"),
                          .is_output = parameters.get_optional<bool>("output").value_or(true)};
  const auto text = parameters.get_required<std::string>("expression");
  variable.attributes["long_name"] =
      parameters.get_optional<std::string>("long_name").value_or(text);
  if (const auto units = parameters.get_optional<std::string>("units")) {
    variable.attributes["units"] = *units;
  }
  return make_logical_filter({.traits = {.is_cellwise = true, .evaluates_expression = true},
                              .referenced_names = list_expression_variables(text)},
                             DeriveParameters{std::move(variable), text}, create_derive_plan,
                             bind_derive);
}

}  // namespace

FilterDefinition define_derive_filter() { return {"derive", parse_derive}; }

}  // namespace nearcut
