#include "job/result_dataset.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result_test_support.h"
#include "catalog/records/dataset_codec.h"
#include "result/description.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::string_view kMonthlyClimatology =
    R"({"name": "reduce_time", "statistics": ["mean", "count"], "group_by": "month"})";
constexpr std::string_view kPoints = R"({"name": "points", "lat": [1, -40], "lon": [100, 3]})";

class ResultDatasetTest : public ::testing::Test {
 protected:
  ResultDatasetTest() {
    Dataset dataset = get_value(describe_synthetic_dataset(3653, 5, /*seed=*/1));
    dataset.name = "sst";
    dataset.extents = {{{0, get_step_count(dataset)}, "first"}};
    datasets_["sst"] = std::make_shared<const Dataset>(std::move(dataset));
  }

  Result<std::shared_ptr<const QueryPlan>> plan_filters(std::string_view name,
                                                        std::string_view filters,
                                                        std::string_view box = "{}") {
    return plan_query(
        fmt::format(R"({{"dataset": "{}", "filters": [{}], "box": {}}})", name, filters, box),
        {[this](const std::string& key, auto) { return datasets_.at(key); }});
  }

  /// Returns the dataset as the catalog stores it.
  const Dataset& save_result(const std::string& name, std::string_view filters,
                             std::string_view input_name = "sst") {
    const auto plan = get_value(plan_filters(input_name, filters));
    const Dataset dataset = get_value(make_result_dataset(*plan, name, ResultUse::dataset));
    return *(datasets_[name] = std::make_shared<const Dataset>(
                 get_value(parse_dataset(serialize_dataset(dataset)))));
  }

  std::string describe_contents(std::string_view name, std::string_view filters) {
    const auto plan = get_value(plan_filters(name, filters));
    const Grid& grid = plan->result_schema.grid;
    return serialize_description(
        get_value(describe_result({}, plan->result_schema, {0, grid.time->size()},
                                  {0, grid.lat->size()}, {0, grid.lon->size()})));
  }

  std::string get_error(std::string_view name, std::string_view filters,
                        std::string_view box = "{}") {
    const auto plan = plan_filters(name, filters, box);
    return plan ? "" : plan.error().message;
  }

  std::map<std::string, std::shared_ptr<const Dataset>> datasets_;
};

TEST_F(ResultDatasetTest, KeepsAxesTypesAndAttributesOfEveryKindOfResult) {
  for (const std::string_view filters : std::initializer_list<std::string_view>{
           "", kMonthlyClimatology, kPoints,
           R"({"name": "reduce_time", "statistics": ["p90"], "group_by": "calendar_day"})",
           R"({"name": "reduce_time", "statistics": ["std"], "group_by": "season"})",
           R"({"name": "reduce_time", "statistics": ["trend"], "resample": "year"})",
           R"({"name": "reduce_time", "statistics": ["count"]})",
           R"({"name": "reduce_space", "statistics": ["mean"], "axes": ["lon"]})",
           R"({"name": "reduce_space", "statistics": ["mean"]},
              {"name": "reduce_time", "statistics": ["max"]})",
           R"({"name": "point", "lat": 1, "lon": 2})",
           R"({"name": "track", "lat": [1], "lon": [2], "time": ["2021-01-01"]})",
           R"({"name": "histogram", "edges": [270, 280, 300]})"}) {
    save_result("saved", filters);

    EXPECT_EQ(describe_contents("saved", ""), describe_contents("sst", filters)) << filters;
  }
}

TEST_F(ResultDatasetTest, RefusesBoxesAndFiltersThatNeedAnAbsentAxis) {
  save_result("climatology", kMonthlyClimatology);
  save_result("stations", kPoints);

  EXPECT_THAT(get_error("climatology", "", R"({"time": ["1970", "1970"]})"),
              HasSubstr("'time', but the dataset has no such axis; its extent is month 1 to 12"));
  EXPECT_THAT(get_error("stations", "", R"({"lon": [0, 1]})"), HasSubstr("point 0 to 1"));
  EXPECT_THAT(get_error("climatology", R"({"name": "anomaly"})"),
              HasSubstr("the dimensions here are month, lat, lon"));
  EXPECT_THAT(get_error("stations", R"({"name": "regrid", "resolution": 10})"),
              HasSubstr("the dimensions here are time, point"));
}

TEST_F(ResultDatasetTest, CombinesDatasetsOnlyIfTheirAxesAndPositionsAreEqual) {
  save_result("stations", kPoints);
  save_result("same", kPoints);
  save_result("moved", R"({"name": "points", "lat": [1, 40], "lon": [100, 3]})");
  const auto subtract = [&](std::string_view other) {
    return get_error(
        "stations",
        fmt::format(R"({{"name": "derive", "variable": "d", "expression": "sst - {}:sst"}})",
                    other));
  };

  EXPECT_EQ(subtract("same"), "");
  EXPECT_THAT(subtract("moved"), HasSubstr("the positions along axis 'point' differ"));
  EXPECT_THAT(subtract("sst"), HasSubstr("the dimensions are time, point and time, lat, lon"));
}

TEST_F(ResultDatasetTest, ListsIndirectInputs) {
  save_result("climatology", kMonthlyClimatology);

  const Dataset& dataset = save_result("stations", kPoints, "climatology");

  EXPECT_THAT(dataset.provenance.value_or(Provenance()).input_names,
              ElementsAre("climatology", "sst"));
}

TEST_F(ResultDatasetTest, StoresEachOfTenYearsOfMonthsInItsOwnSegment) {
  const Dataset& dataset = save_result(
      "monthly", R"({"name": "reduce_time", "statistics": ["mean"], "resample": "month"})");

  EXPECT_EQ(dataset.layout.segment_shape.time, 1);
}

}  // namespace
}  // namespace nearcut
