#include <gtest/gtest.h>

#include <map>

#include "plan/testing/test_query.h"

namespace nearcut {
namespace {

constexpr std::string_view kOnlySst = R"("variables": ["sst"])";

TestDataset make_dataset() {
  TestDataset data(800, make_sequence(0.5, 1, 4), make_sequence(0.5, 1, 4));
  data.dataset.grid.level = std::make_shared<Axis>(Axis{.name = "level", .values = {0, 10}});
  add_constant_variable(data, "sst", 300, "K", VariableScale::absolute);
  add_constant_variable(data, "air", 280, "K", VariableScale::absolute);
  add_constant_variable(data, "wind", 5, "m s-1");
  return data;
}

std::shared_ptr<const QueryPlan> plan_filters(std::string_view filters,
                                              std::string_view members = kOnlySst) {
  static const TestDataset data = make_dataset();
  return get_value(plan_test_query(data, filters, members));
}

std::string join_normal_forms(const QueryPlan& plan) {
  std::string text;
  for (const Stage& stage : plan.stages) {
    text += stage.normal_form + '\n';
  }
  return text;
}

TEST(NormalFormTest, EqualComputationsHaveEqualKeys) {
  const std::vector<std::array<std::string_view, 2>> spellings = {
      {"", R"({"name": "decode"})"},
      {R"({"name": "mask", "keep": "wind>4"})",
       R"j({"name": "decode"}, {"keep": " ( 2 + 2.0 < `WIND` )", "name": " Mask", "copies": 2},
           {"name": "decode"})j"},
      {R"({"name": "derive", "variable": "a", "expression": "wind*2", "output": false},
          {"name": "mask", "keep": "a > 1"})",
       R"({"name": "derive", "variable": "b", "expression": "wind * 2.0", "output": false},
          {"name": "mask", "keep": "b > 1"})"},
      {R"({"name": "regrid", "resolution": 2})",
       R"({"name": "regrid", "resolution": 2.0, "method": "Conservative", "crop": false,
           "min_valid_fraction": 0, "grid": null, "placement": "compute"})"},
      {R"({"name": "reduce_time"})",
       R"({"name": "reduce_time", "statistics": ["MEAN", "mean"], "weights": "equal",
           "group_by": "none", "min_count": 1})"},
      {R"({"name": "reduce_space"})", R"({"name": "reduce_space", "axes": ["lon", "lat"]})"},
      {R"({"name": "anomaly"})",
       R"({"name": "anomaly", "variables": "SST", "baseline": [1970, "1972-03-10"]})"},
      {R"({"name": "convert_units", "units": "degC"})",
       R"({"name": "convert_units", "units": "degC", "from": "kelvin", "difference": false})"},
      {R"({"name": "histogram", "bins": 2, "range": [0, 4]})",
       R"({"name": "histogram", "edges": [0, 2, 4]})"},
      {R"({"name": "levels", "values": [10, 0]})",
       R"({"name": "levels", "values": [1, 9], "method": "nearest"})"},
      {R"({"name": "points", "lat": [1], "lon": [2]})",
       R"({"name": "points", "lat": {"dtype": "float64", "base64": "AAAAAAAA8D8="}, "lon": 2})"},
      {R"({"name": "polygon", "geometry": {"type": "Polygon",
           "coordinates": [[[0, 0], [3, 0], [0, 3]]]}})",
       R"({"name": "polygon", "geometry": {"type": "Feature", "geometry": {"type": "Polygon",
           "coordinates": [[[0, 0], [3, 0], [0, 3], [0, 0]]]}}})"}};
  for (const auto& [left, right] : spellings) {
    EXPECT_EQ(join_normal_forms(*plan_filters(left)), join_normal_forms(*plan_filters(right)));
    EXPECT_EQ(plan_filters(left)->computation_id, plan_filters(right)->computation_id) << right;
  }
}

TEST(NormalFormTest, BoxesOfTheSameCellsHaveTheSameComputationId) {
  const auto get_id = [](std::string_view box) {
    return plan_filters(R"({"name": "reduce_time"})", fmt::format(R"("box": {})", box))
        ->computation_id;
  };

  EXPECT_EQ(get_id(R"({"time": "1971", "lat": [1, 3]})"),
            get_id(R"({"lat": [1.5, 2.5], "time": ["1971-01-01", "1971-12-31"]})"));
}

TEST(NormalFormTest, StagesHaveTheSameFormInEveryBox) {
  constexpr std::string_view kPrefix =
      R"({"name": "mask", "keep": "wind > 4"}, {"name": "regrid", "resolution": 2},)";
  const auto monthly =
      plan_filters(fmt::format(R"({} {{"name": "reduce_time", "resample": "month"}})", kPrefix),
                   R"("variables": ["sst"], "box": {"time": "1971", "lat": [0, 2]})");
  const auto maximum =
      plan_filters(fmt::format(R"({} {{"name": "reduce_time", "statistics": "max"}})", kPrefix));

  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(monthly->stages[index].normal_form, maximum->stages[index].normal_form);
  }
  EXPECT_NE(monthly->stages[2].selection_form, maximum->stages[2].selection_form);
}

struct FilterVariants {
  std::string_view base;
  /// Each changes members of `base`, and so the result.
  std::vector<std::string_view> patches;
};

const std::vector<FilterVariants> kFilterVariants = {
    {R"({"name": "mask", "keep": "wind > 4"})",
     {R"({"keep": "wind >= 4"})", R"({"keep": "wind > 4.0000000001"})", R"({"keep": "air > 4"})",
      R"({"keep": "wind % 2 == 0.1"})", R"({"keep": "wind % 2 == 0.2"})"}},
    {R"({"name": "derive", "variable": "x", "expression": "wind + 1"})",
     {R"({"variable": "sst"})", R"({"expression": "wind - 1"})", R"({"expression": "wind + 2"})"}},
    {R"({"name": "convert_units", "units": "degC"})",
     {R"({"units": "degF"})", R"({"from": "mK"})", R"({"difference": true})",
      R"({"variables": ["sst", "air"]})"}},
    {R"({"name": "difference", "other": "air"})",
     {R"({"other": "b:air"})", R"({"other": "sst", "variable": "air"})"}},
    {R"({"name": "gradient"})", {R"({"variables": ["air"]})", R"({"outputs": "components"})"}},
    {R"({"name": "stride"})",
     {R"({"time": 2})", R"({"level": 2})", R"({"lat": 2})", R"({"lon": 2})"}},
    {R"({"name": "select_steps", "indices": [0]})",
     {R"({"indices": [1]})", R"({"indices": [0, 1]})"}},
    {R"({"name": "levels", "values": [0]})", {R"({"values": [10]})"}},
    {R"({"name": "reduce_levels"})",
     {R"({"statistics": "integral"})", R"({"range": [0, 7]})", R"({"range": [0, 8]})"}},
    {R"({"name": "find_level", "threshold": 1})",
     {R"({"variable": "air"})", R"({"threshold": 2})", R"({"reference_level": 0})",
      R"({"reference_level": 3})"}},
    {R"({"name": "regrid", "resolution": 2})",
     {R"({"resolution": 4})", R"({"method": "bilinear"})", R"({"method": "nearest"})",
      R"({"min_valid_fraction": 0.5})", R"({"resolution": null, "grid": "b"})",
      R"({"resolution": null, "grid": "b", "crop": true})"}},
    {R"({"name": "reduce_time"})",
     {R"({"statistics": "max"})", R"({"statistics": ["mean", "max"]})",
      R"({"statistics": ["max", "mean"]})", R"({"statistics": "p90"})", R"({"statistics": "p91"})",
      R"({"statistics": "count"})", R"({"resample": "day"})", R"({"resample": "year"})",
      R"({"resample": "8 days"})", R"({"resample": "5 days"})", R"({"statistics": "time_of_max"})",
      R"({"group_by": "month"})", R"({"weights": "duration"})", R"({"min_count": 2})",
      R"({"min_valid_fraction": 0.5})"}},
    {R"({"name": "correlation", "other": "air"})",
     {R"({"other": "wind"})", R"({"other": "sst", "variable": "air"})", R"({"min_count": 3})",
      R"({"lags": [0]})"}},
    {R"({"name": "regression", "other": "air"})",
     {R"({"other": "wind"})", R"({"lags": [0]})", R"({"lags": [0, 1]})", R"({"lags": [-1, 0]})"}},
    {R"({"name": "rolling_sum", "window": 3})", {R"({"window": 4})"}},
    {R"({"name": "rolling_mean", "window": 3})",
     {R"({"window": 4})", R"({"center": false})", R"({"min_count": 1})"}},
    {R"({"name": "anomaly"})",
     {R"({"group_by": "season"})", R"({"baseline": "1970"})", R"({"baseline": "1971"})",
      R"({"variables": ["air"]})"}},
    {R"({"name": "marine_heatwave"})",
     {R"({"variable": "air"})", R"({"baseline": "1970"})", R"({"percentile": 95})",
      R"({"window_days": 5})", R"({"smoothing_days": 5})", R"({"min_duration_days": 3})",
      R"({"max_gap_days": 3})", R"({"max_missing_days": 3})", R"({"outputs": "intensity"})",
      R"({"outputs": "category"})", R"({"threshold": "air"})"}},
    {R"({"name": "reduce_regions", "geometry": {"type": "Feature", "properties": {"a": 1, "b": 2},
         "geometry": {"type": "Polygon", "coordinates": [[[0, 0], [3, 0], [0, 3]]]}}})",
     {R"({"geometry": {"geometry": {"coordinates": [[[0, 0], [4, 0], [0, 4]]]}}})",
      R"({"label": "a"})", R"({"label": "b"})", R"({"statistics": "max"})",
      R"({"weights": "equal"})"}},
    {R"({"name": "reduce_space"})",
     {R"({"statistics": "max"})", R"({"axes": "lat"})", R"({"axes": "lon"})",
      R"({"weights": "equal"})"}},
    {R"({"name": "histogram", "bins": 20, "range": [0, 4]})",
     {R"({"bins": 21})", R"({"range": [0, 5]})", R"({"weights": "area"})",
      R"({"per_time_step": true})", R"({"variables": ["air"]})"}},
    {R"({"name": "polygon", "long_edges": "straight",
         "geometry": {"type": "Polygon", "coordinates": [[[-170, 0], [3, 0], [20, 3]]]}})",
     {R"({"geometry": {"coordinates": [[[-170, 0], [3, 0], [20, 4]]]}})",
      R"({"geometry": {"coordinates": [[[-170, 0], [3, 0], [3, 3], [20, 3]]]}})"}},
    {R"({"name": "point", "lat": 1, "lon": 2})", {R"({"lat": 2})", R"({"lon": 1})"}},
    {R"({"name": "points", "lat": [1, 2], "lon": [2, 3]})",
     {R"({"lat": [2, 1]})", R"({"lon": [2, 1]})", R"({"method": "linear"})", R"({"window": 1})",
      R"({"window": 3})", R"({"window": 3, "statistics": ["median"]})"}},
    {R"({"name": "track", "time": ["1970-01-02"], "lat": [1], "lon": [2]})",
     {R"({"time": ["1970-01-03"]})", R"({"lat": [2]})", R"({"lon": [1]})",
      R"({"tolerance_hours": 1})"}}};

TEST(NormalFormTest, EveryParameterThatChangesBytesChangesTheKey) {
  std::map<std::string, std::string> filter_by_form;
  std::map<std::string, std::string> filter_by_id;
  for (const auto& [base, patches] : kFilterVariants) {
    std::vector<std::string> filters = {std::string(base)};
    for (const std::string_view patch : patches) {
      Json filter = Json::parse(base);
      filter.merge_patch(Json::parse(patch));
      filters.push_back(format_json(filter));
    }
    for (const std::string& filter : filters) {
      const auto plan = plan_filters(filter);
      EXPECT_EQ(filter_by_form.emplace(join_normal_forms(*plan), filter).first->second, filter);
      EXPECT_EQ(filter_by_id.emplace(plan->computation_id, filter).first->second, filter);
    }
  }
}

TEST(NormalFormTest, VariantsCoverEveryBuiltinFilter) {
  for (const FilterDefinition& definition : get_builtin_filters()) {
    const auto has_name = [&](const FilterVariants& variants) {
      return Json::parse(variants.base).at("name") == definition.name;
    };
    EXPECT_EQ(std::ranges::any_of(kFilterVariants, has_name), definition.name != "decode")
        << definition.name;
  }
}

TEST(NormalFormTest, SelectionAndResultChangeTheComputationId) {
  constexpr std::string_view kFilters =
      R"({"name": "regrid", "resolution": 0.5},
         {"name": "reduce_time", "min_valid_fraction": 0.5})";
  std::map<std::string, std::string_view> members_by_id;
  // Some of these boxes select the same cells, but have other target cells or absent steps.
  for (const std::string_view members :
       {"", R"("dtype": "float64")", R"("variables": ["air"])", R"("variables": ["sst"])",
        R"("box": {"lat": [0, 2]})", R"("box": {"lat": [0.5, 1.5]})", R"("box": {"lat": [2, 4]})",
        R"("box": {"lon": [-360, -356]})", R"("box": {"level": 0})", R"("box": {"level": 10})",
        R"("box": {"time": "1970"})", R"("box": {"time": "1971"})",
        R"("box": {"time": ["1969", "1970"]})"}) {
    const std::string id = plan_filters(kFilters, members)->computation_id;
    EXPECT_EQ(members_by_id.emplace(id, members).first->second, members);
  }
}

TEST(NormalFormTest, HoldsThePackingsThatDecideWhichValuesEqualAThreshold) {
  const auto get_form = [](double scale) {
    TestDataset data(1, {0, 1}, {0, 1});
    data.add_variable("ice", DataType::int16, {1, 2, 3, 4}, {.scale = scale});
    return join_normal_forms(
        *get_value(plan_test_query(data, R"({"name": "mask", "keep": "floor(ice) > 0"})")));
  };

  EXPECT_NE(get_form(0.01F), get_form(0.1F));
}

TEST(NormalFormTest, HoldsTheCoordinatesOfATargetGridInsteadOfItsName) {
  const auto get_form = [](double spacing, std::string_view name) {
    TestDataset data(1, {0, spacing}, {0, 1});
    add_constant_variable(data, "sst", 300);
    const std::string filter = fmt::format(R"({{"name": "regrid", "grid": "{}"}})", name);
    return join_normal_forms(*get_value(plan_test_query(data, filter)));
  };

  EXPECT_EQ(get_form(1, "b"), get_form(1, "c"));
  EXPECT_NE(get_form(1, "b"), get_form(2, "b"));
}

}  // namespace
}  // namespace nearcut
