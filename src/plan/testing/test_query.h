#pragma once

#include <nlohmann/json.hpp>

#include "base/result_test_support.h"
#include "filters/testing/test_chain.h"
#include "plan/query_plan.h"

// Plans and runs queries on in-memory data. Part of the test executable only.

namespace nearcut {

/// Plans the query with the JSON `members`, such as `"variables": ["x"]`, on the dataset "main".
/// Every dataset name resolves to a copy of `data`.
[[nodiscard]] inline Result<std::shared_ptr<const QueryPlan>> plan_test_query(
    const TestDataset& data, std::string_view filters, std::string_view members = "",
    const decltype(PlanCatalog::resolve_filter)& resolve_filter = {}) {
  const auto resolve_dataset = [&](const std::string& name, std::optional<std::int64_t>) {
    Dataset dataset = data.dataset;
    dataset.name = dataset.uuid = name;
    const Grid& grid = dataset.grid;
    const BlockShape shape{grid.time->size(), grid.lat->size(), grid.lon->size()};
    dataset.layout = {shape, shape};
    dataset.extents = {{.time = {0, grid.time->size()}, .generation = "0"}};
    return std::make_shared<const Dataset>(std::move(dataset));
  };
  return plan_query(fmt::format(R"({{"dataset": "main", "filters": [{}]{}{}}})", filters,
                                members.empty() ? "" : ",", members),
                    {resolve_dataset, resolve_filter});
}

/// Returns all columns of the last stream. `members` may not have a box.
[[nodiscard]] inline TestResult run_test_query(const TestDataset& data, std::string_view filters,
                                               std::string_view members = "") {
  const auto plan = get_value(plan_test_query(data, filters, members));
  return TestChain::adopt_stages(data, plan->stages).run();
}

/// Returns the message with which planning fails, or an empty string.
[[nodiscard]] inline std::string get_query_error(const TestDataset& data, std::string_view filters,
                                                 std::string_view members = "") {
  const auto plan = plan_test_query(data, filters, members);
  return plan ? "" : plan.error().message;
}

/// Adds a float32 variable that has `value` in all cells.
inline DatasetVariable& add_constant_variable(TestDataset& data, std::string name, double value,
                                              const std::string& units = "",
                                              VariableScale scale = VariableScale::unknown) {
  const Grid& grid = data.dataset.grid;
  const auto cell_count = static_cast<std::size_t>(grid.time->size() * grid.level->size() *
                                                   grid.lat->size() * grid.lon->size());
  data.add_variable(std::move(name), DataType::float32, std::vector(cell_count, value), {},
                    units.empty() ? Attributes() : Attributes{{"units", units}});
  data.dataset.variables.back().scale = scale;
  return data.dataset.variables.back();
}

}  // namespace nearcut
