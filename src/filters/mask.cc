// The filter `mask`. It replaces validity bitmaps and passes values on by pointer.

#include <algorithm>

#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"
#include "filters/expression/compiler.h"
#include "filters/expression/evaluator.h"
#include "filters/expression/parser.h"
#include "filters/expression/program_equality.h"
#include "filters/registry.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

class MaskFilter final : public Filter {
 public:
  MaskFilter(const ExpressionProgram& condition, std::size_t variable_count)
      : evaluator_(condition), bitmaps_(variable_count) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    evaluator_.allocate_scratch(arena);
    kept_cells_ = allocate_bitmap(output_region, arena);
    for (std::span<std::uint64_t>& bitmap : bitmaps_) {
      bitmap = allocate_bitmap(output_region, arena);
    }
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    evaluator_.evaluate_condition(input, kept_cells_.data());
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      intersect_bitmaps(columns_[index].validity, kept_cells_.data(),
                        bitmaps_[index].first(get_word_count(input)));
      columns_[index].validity = bitmaps_[index].data();
    }
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  ExpressionEvaluator evaluator_;
  std::span<std::uint64_t> kept_cells_;
  std::vector<std::span<std::uint64_t>> bitmaps_;
  std::vector<Column> columns_;
};

class MaskPlan final : public CellwisePlan<MaskPlan> {
 public:
  MaskPlan(Schema output_schema, ExpressionProgram condition)
      : CellwisePlan(std::move(output_schema)), condition_(std::move(condition)) {}

  bool has_equal_parameters(const MaskPlan& other) const { return condition_ == other.condition_; }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<MaskFilter>(condition_, get_output_schema().variables.size());
  }

  double get_nanoseconds_per_input_cell() const override {
    return condition_.estimate_nanoseconds_per_cell();
  }

  std::vector<ValueConstraint> get_value_constraints() const override {
    std::vector<ValueConstraint> constraints;
    for (const std::size_t variable_index : condition_.list_variable_indices()) {
      if (const auto range = condition_.get_implied_range(variable_index)) {
        constraints.push_back({variable_index, range->inclusive_min, range->inclusive_max,
                               condition_.uses_only_implied_range(variable_index)});
      }
    }
    return constraints;
  }

  bool is_equivalent_to_constraints() const override {
    return std::ranges::all_of(condition_.instructions, [](const Instruction& instruction) {
      return instruction.opcode == Opcode::test_range || instruction.opcode == Opcode::bit_and;
    });
  }

 private:
  ExpressionProgram condition_;
};

Result<ExpressionProgram> bind_mask(const std::string& text, Schema& schema) {
  NEARCUT_ASSIGN_OR_RETURN(ExpressionProgram condition, compile_condition(text, schema));
  for (StreamVariable& variable : schema.variables) {
    ensure_fill_value(variable);
  }
  return condition;
}

FilterPlanResult create_mask_plan(const std::string& text, const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(ExpressionProgram condition, bind_mask(text, schema));
  condition.write_normal_form(arguments.normal_form);
  return std::make_unique<MaskPlan>(std::move(schema), std::move(condition));
}

LogicalFilter parse_mask(JsonObjectReader& parameters) {
  const auto text = parameters.get_required<std::string>("keep");
  return make_logical_filter({.traits = {.is_predicate = true,
                                         .is_cellwise = true,
                                         .evaluates_expression = true,
                                         .removes_cells = true,
                                         .preserves_coverage = true},
                              .referenced_names = list_expression_variables(text)},
                             text, create_mask_plan, bind_mask);
}

}  // namespace

FilterDefinition define_mask_filter() { return {"mask", parse_mask}; }

}  // namespace nearcut
