// The filter `derive`: a variable computed from an expression.

#include <algorithm>

#include "filters/common/quantity.h"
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

Status check_derived_name(const std::string& name, const Grid& grid) {
  constexpr std::size_t kMaxNameLength = 128;
  if (name.size() > kMaxNameLength || name.starts_with('_') ||
      name.find(':') != std::string::npos || list_expression_variables(name) != std::vector{name}) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'derive': variable '{:.128}' must start with a letter, consist of at "
                      "most {} letters, digits and underscores, and be no keyword",
                      name, kMaxNameLength);
  }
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

Result<std::unique_ptr<FilterPlan>> create_derive_plan(const FilterArguments& arguments) {
  JsonObjectReader& parameters = arguments.parameters;
  StreamVariable variable{.name = parameters.get_required<std::string>("variable"),
                          .is_output = parameters.get_optional<bool>("output").value_or(true)};
  const auto text = parameters.get_required<std::string>("expression");
  const auto long_name = parameters.get_optional<std::string>("long_name");
  variable.attributes["long_name"] = long_name.value_or(text);
  if (const auto units = parameters.get_optional<std::string>("units")) {
    variable.attributes["units"] = *units;
  }
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());

  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_derived_name(variable.name, schema.grid));
  NEARCUT_ASSIGN_OR_RETURN(const ExpressionProgram program, compile_expression(text, schema));
  set_result_types(program, schema, variable);
  variable.packed_origins = infer_packed_origins(program, schema);
  // A name such as "anomaly" decides for `sst - 300`. The default long_name must not decide.
  const ScaleKind named_kind = infer_scale_kind(
      {.name = variable.name, .attributes = {{"long_name", long_name.value_or("")}}});
  const std::optional<ScaleKind> computed_kind =
      infer_result_scale_kind(program, schema, get_text_attribute(variable, "units"));
  if (named_kind != ScaleKind::on_scale && computed_kind != ScaleKind::difference) {
    set_scale_kind(variable,
                   computed_kind == ScaleKind::on_scale ? ScaleKind::ambiguous : named_kind);
  } else if (computed_kind) {
    set_scale_kind(variable, *computed_kind);
  } else {
    assume_on_scale(variable);
  }
  const std::size_t index =
      std::ranges::find(schema.variables, variable.name, &StreamVariable::name) -
      schema.variables.begin();
  schema.variables.resize(std::max(schema.variables.size(), index + 1));
  const auto fill_value = variable.is_output && variable.output_type == DataType::int64
                              ? variable.fill_value
                              : std::nullopt;
  schema.variables[index] = std::move(variable);
  const ExpressionType numeric_type = std::max(program.result_type, ExpressionType::integer);
  return std::make_unique<DerivePlan>(
      std::move(schema), Derivation{build_conversion(program, numeric_type), index, fill_value});
}

std::vector<std::string> list_derive_variables(JsonObjectReader& parameters) {
  return list_expression_variables(parameters.get_required<std::string>("expression"));
}

}  // namespace

FilterDefinition define_derive_filter() {
  return {"derive", create_derive_plan, list_derive_variables};
}

}  // namespace nearcut
