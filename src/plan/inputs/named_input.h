#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "plan/inputs/covering_box.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {

/// What the planner of a query provides to its named inputs.
struct InputContext {
  /// Plans the stages of the query `text`, with the versions of the enclosing query.
  std::function<Result<QueryPlan>(const std::string& text)> plan_stages;
  /// Completes such a plan. Unless `is_tiled`, it only serves stream_plan_region().
  std::function<Status(QueryPlan&, bool is_tiled)> finish_plan;
  DatasetResolver resolve_dataset;
  /// The enclosing plan, which receives the inputs that it joins.
  QueryPlan& plan;
};

/// An element of a query's "inputs", while the query is planned.
class NamedInput {
 public:
  /// `variable_names` are all that the query's filters mention, and `box` is the query's.
  /// `definition` and `context` must outlive the result.
  [[nodiscard]] static Result<std::shared_ptr<NamedInput>> bind_input(
      const std::string& name, const Json& definition,
      const std::vector<std::string>& variable_names, const Box& box, Calendar calendar,
      const InputContext& context);

  /// Returns the filter that adds those of `variable_names` that the input has, for the next
  /// filter.
  [[nodiscard]] static LogicalFilter make_join_filter(std::shared_ptr<NamedInput> input,
                                                      std::vector<std::string> variable_names);

  NamedInput(std::string name, const Json& definition, const InputContext& context)
      : name_(std::move(name)), definition_(definition), context_(context) {}

 private:
  /// The query of the input for one box.
  struct Variant {
    /// Its plan is null until the mode is chosen.
    std::shared_ptr<PlannedInput> input;
    QueryPlan plan;

    [[nodiscard]] const QueryPlan& get_plan() const { return input->plan ? *input->plan : plan; }
  };

  [[nodiscard]] Status bind_query(const std::vector<std::string>& variable_names, const Box& box);
  /// Plans the query with the bounds of `covering` on `inherited_axes_`.
  [[nodiscard]] Result<Variant*> plan_variant(const CoveringBox& covering);
  /// Plans the query for the result of compute_covering_box().
  [[nodiscard]] Result<Variant*> plan_covering_variant(const FilterArguments& arguments,
                                                       bool widens_all_axes);
  [[nodiscard]] Status choose_mode(Variant& variant, const Grid& stream) const;
  [[nodiscard]] FilterPlanResult create_join_plan(const std::vector<std::string>& variable_names,
                                                  const FilterArguments& arguments);

  const std::string name_;
  const Json& definition_;
  const InputContext& context_;
  /// Null for a series.
  std::shared_ptr<const Dataset> dataset_;
  std::vector<AxisKind> inherited_axes_;
  /// If not empty, the stored variables from which the mentioned ones derive.
  std::vector<std::string> needed_variables_;
  /// By the text of the query.
  std::map<std::string, Variant> variants_;
  /// The element of `variants_` that has `bound_input_`.
  Variant* bound_variant_ = nullptr;
  /// The series, or the query for the box of the enclosing query.
  std::shared_ptr<const PlannedInput> bound_input_;
};

/// Puts "input 'NAME': " before the message of `error`.
[[nodiscard]] Error add_input_name(const std::string& name, Error error);

}  // namespace nearcut
