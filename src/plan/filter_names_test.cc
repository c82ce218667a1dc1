// Filters that an earlier release registered under the name of a later built-in filter.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/testing/test_query.h"

namespace nearcut {
namespace {

using testing::HasSubstr;

constexpr std::string_view kRegisteredMarker = "the registered filter was selected";

/// Returns the error of planning `filter`, or an empty string, if `registered_name` has 2 versions.
std::string get_planning_error(std::string_view registered_name, std::string_view filter) {
  TestDataset data(4, {0.5, 1.5}, {0.5, 1.5});
  add_constant_variable(data, "sst", 300);
  const auto resolve_filter = [&](const std::string& name,
                                  std::optional<std::int64_t> version) -> Result<FilterDefinition> {
    if (name != registered_name) {
      return make_error(ErrorCode::not_found, "'{}' is not registered", name);
    }
    const auto parse_parameters = [](JsonObjectReader&) -> Result<LogicalFilter> {
      return make_error(ErrorCode::invalid_argument, "{}", kRegisteredMarker);
    };
    return FilterDefinition{name, parse_parameters, version.value_or(2)};
  };
  const auto plan = plan_test_query(data, filter, "", resolve_filter);
  return plan ? "" : plan.error().message;
}

TEST(FilterNamesTest, RefusesANameThatIsBuiltInAndRegistered) {
  for (const std::string_view name : {"find_level", "reduce_levels", "rolling_sum"}) {
    EXPECT_THAT(get_planning_error(name, fmt::format(R"({{"name": "{}"}})", name)),
                HasSubstr(R"(add "version": 2 for the registered filter)"));
  }
}

TEST(FilterNamesTest, SelectsTheRegisteredFilterByItsVersion) {
  for (const std::string_view name : {"rolling_sum", "regression", "select_steps"}) {
    EXPECT_THAT(get_planning_error(name, fmt::format(R"({{"name": "{}", "version": 1}})", name)),
                HasSubstr(kRegisteredMarker));
  }
}

TEST(FilterNamesTest, SelectsTheBuiltInFilterByVersionZeroOrWithoutAConflict) {
  EXPECT_EQ(
      get_planning_error("rolling_sum", R"({"name": "rolling_sum", "window": 2, "version": 0})"),
      "");
  EXPECT_EQ(get_planning_error("other", R"({"name": "rolling_sum", "window": 2})"), "");
}

}  // namespace
}  // namespace nearcut
