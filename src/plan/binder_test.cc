#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/testing/test_query.h"

namespace nearcut {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kOnlySst = R"("variables": ["sst"])";

TestDataset make_dataset() {
  TestDataset data(2, {0.5, 1.5}, {0.5, 1.5});
  add_constant_variable(data, "sst", 300, "K", VariableScale::absolute);
  add_constant_variable(data, "wind", 5, "m s-1");
  add_constant_variable(data, "wind_speed", 7, "m s-1");
  add_constant_variable(data, "obs_count", 3);
  data.add_variable("quality", DataType::int8, {5, 4, 3, 2, 5, 4, 3, 2});
  data.dataset.variables.back().kind = VariableKind::flag;
  return data;
}

std::vector<std::string> list_names(const Schema& schema) {
  std::vector<std::string> names;
  for (const StreamVariable& variable : schema.variables) {
    names.push_back(variable.name);
  }
  return names;
}

std::vector<std::string> list_stage_names(const QueryPlan& plan) {
  std::vector<std::string> names;
  for (const Stage& stage : plan.stages) {
    names.push_back(stage.name);
  }
  return names;
}

TEST(BinderTest, ReadsOnlyTheSourceOfAStatistic) {
  const auto plan = get_value(plan_test_query(
      make_dataset(), R"({"name": "reduce_time"}, {"name": "mask", "keep": "wind_speed_mean > 6"})",
      kOnlySst));

  EXPECT_THAT(list_names(*plan->stages[0].input_schema), ElementsAre("sst", "wind_speed"));
  EXPECT_THAT(list_names(plan->result_schema), ElementsAre("sst_mean"));
}

TEST(BinderTest, DoesNotReadAStoredVariableThatIsReplacedBeforeItsUse) {
  const std::string_view filters =
      R"({"name": "derive", "variable": "wind", "expression": "sst / 100", "output": false},
         {"name": "mask", "keep": "wind < 4"})";
  const TestDataset data = make_dataset();

  const auto plan = get_value(plan_test_query(data, filters, kOnlySst));

  EXPECT_THAT(list_names(*plan->stages[0].input_schema), ElementsAre("sst"));
  EXPECT_THAT(run_test_query(data, filters, kOnlySst).at("sst"), Each(300));
}

TEST(BinderTest, FindsAStatisticWhoseNameAStoredVariableHad) {
  TestDataset data = make_dataset();
  add_constant_variable(data, "wind_mean", 100);

  const TestResult result = run_test_query(
      data,
      R"({"name": "reduce_time"}, {"name": "derive", "variable": "x", "expression": "wind_mean"})",
      R"("variables": ["x"])");

  EXPECT_THAT(result.at("x"), Each(5));
}

TEST(BinderTest, ReadsOnlyTheNamedVariablesOfASecondDataset) {
  const auto plan = get_value(plan_test_query(
      make_dataset(), R"({"name": "anomaly"}, {"name": "correlation", "other": "b:wind_anomaly"})",
      kOnlySst));

  ASSERT_EQ(plan->sources.size(), 2U);
  EXPECT_THAT(plan->sources[1].scan.variable_indices, ElementsAre(1));
  EXPECT_THAT(list_names(*plan->stages[0].input_schema), ElementsAre("sst", "b:wind"));
}

TEST(BinderTest, OmitsAFlagWhoseStatisticAFilterReadsFromTheDefaultOutputs) {
  const auto plan = get_value(plan_test_query(make_dataset(),
                                              R"({"name": "reduce_time", "statistics": ["max"]},
                                                 {"name": "mask", "keep": "quality_max > 3"})"));

  EXPECT_THAT(list_names(plan->result_schema),
              ElementsAre("sst_max", "wind_max", "wind_speed_max", "obs_count_max"));
}

TEST(BinderTest, ErrorListsTheNamesThatTheVariablesHaveAtTheFilter) {
  EXPECT_THAT(
      get_query_error(make_dataset(),
                      R"({"name": "reduce_time"}, {"name": "mask", "keep": "wind > 1"})", kOnlySst),
      AllOf(HasSubstr("unknown variable 'wind'"), HasSubstr("sst_mean, wind_mean")));
}

TEST(BinderTest, RefusesToBindAnExcessiveNumberOfUnusedStatistics) {
  std::string filters;
  for (int index = 0; index < 12; ++index) {
    filters += R"({"name": "reduce_time", "statistics": ["min", "max", "mean"]},)";
  }
  filters += R"({"name": "derive", "variable": "x", "expression": "absent"})";

  EXPECT_THAT(get_query_error(make_dataset(), filters, R"("variables": ["x"])"),
              HasSubstr("the limit is 16384"));
}

TEST(RewriteTest, RepeatsAPolygonOnlyAfterAnExpressionOfAComputedCount) {
  const auto list_stages = [](std::string_view expression) {
    const std::string filters = fmt::format(
        R"({{"name": "polygon", "geometry": {{"type": "Polygon",
              "coordinates": [[[0, 0], [2, 0], [0, 2]]]}}}},
           {{"name": "reduce_time", "statistics": ["mean", "count"]}},
           {{"name": "derive", "variable": "x", "expression": "{}"}})",
        expression);
    return list_stage_names(*get_value(plan_test_query(make_dataset(), filters, kOnlySst)));
  };

  EXPECT_EQ(list_stages("sst_count + 1").back(), "polygon_mask");
  EXPECT_EQ(list_stages("obs_count_mean + 1").back(), "derive");
}

TEST(RewriteTest, DropsTheCoverageColumnOfADroppedVariable) {
  const auto plan = get_value(
      plan_test_query(make_dataset(),
                      R"({"name": "regrid", "resolution": 2}, {"name": "mask", "keep": "wind > 1"},
         {"name": "reduce_space", "statistics": ["area"]})",
                      kOnlySst));

  EXPECT_EQ(plan->stages[2].input_schema->variables.size(), 4U);
  EXPECT_THAT(list_names(*plan->stages[3].input_schema), ElementsAre("sst", "coverage of sst"));
}

std::vector<ValueConstraint> list_constraints(std::string_view filters) {
  return get_value(plan_test_query(make_dataset(), filters, kOnlySst))->sources[0].scan.constraints;
}

auto is_quality_constraint(double inclusive_min, double inclusive_max, bool is_only_use) {
  return testing::FieldsAre(1, inclusive_min, inclusive_max, is_only_use);
}

TEST(PredicatePushdownTest, IntersectsTheConjunctsOfAllLeadingMasks) {
  EXPECT_THAT(list_constraints(R"({"name": "mask", "keep": "quality >= 3 and not sst < 200"},
                                  {"name": "mask", "keep": "not sst > 400"},
                                  {"name": "mask", "keep": "quality <= 4"})"),
              ElementsAre(is_quality_constraint(3, 4, true)));
}

TEST(PredicatePushdownTest, KeepsTheValuesOfAVariableWithAnotherUse) {
  for (const std::string_view filter :
       {R"({"name": "mask", "keep": "quality != 4"})",
        R"({"name": "derive", "variable": "x", "expression": "quality"})"}) {
    EXPECT_THAT(list_constraints(
                    fmt::format(R"({{"name": "mask", "keep": "3 <= quality <= 5"}}, {})", filter)),
                ElementsAre(is_quality_constraint(3, 5, false)));
  }
}

TEST(PredicatePushdownTest, PassesCellwiseFiltersThatKeepTheVariable) {
  const auto list_constraints_after = [](std::string_view filter) {
    return list_constraints(
        fmt::format(R"({}, {{"name": "mask", "keep": "3 <= quality <= 5"}})", filter));
  };

  EXPECT_THAT(list_constraints_after(R"({"name": "convert_units", "units": "degC"})"),
              ElementsAre(is_quality_constraint(3, 5, false)));
  EXPECT_THAT(list_constraints_after(
                  R"({"name": "derive", "variable": "quality", "expression": "quality + 1"})"),
              IsEmpty());
  EXPECT_THAT(list_constraints_after(R"({"name": "convert_units", "units": "%", "from": "1",
                                 "variables": ["quality"]})"),
              IsEmpty());
  EXPECT_THAT(list_constraints_after(R"({"name": "gradient"})"), IsEmpty());
}

}  // namespace
}  // namespace nearcut
