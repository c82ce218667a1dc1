#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <numeric>

#include "base/simd_target.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/variables.h"
#include "filters/testing/test_chain.h"

namespace nearcut {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr const char* kAllStatistics =
    R"({"name": "reduce_time", "statistics": ["mean", "count", "sum", "min", "max", "var", "std"]})";

TEST(DecodeTest, AppliesThePackingOfEachTimeStep) {
  TestDataset data(2, {0}, {0});
  data.add_variable("v", DataType::int16, {100, 100}, {0, 0.01, 290});
  data.dataset.variables[0].packings.push_back({1, 0.02, 280});

  expect_values_near(plan_chain(data, R"({"name": "decode"})").run().at("v"), {291, 282});
  expect_values_near(plan_chain(data, "[]", {.time = {{"1970-01-02", "1971"}}}).run().at("v"),
                     {282});
}

TEST(DecodeTest, AppliesValidRangeAndMissingValuesToStoredValuesOfEveryType) {
  for (int type = 0; type <= static_cast<int>(DataType::float64); ++type) {
    const TestDataset data =
        TestDataset(1, {0}, make_sequence(0, 1, 7))
            .add_variable("v", static_cast<DataType>(type), {1, 2, 3, 4, 5, 100, 101},
                          {0, 2, 1000, {3, 4.5, 5, 258, -1e30, kMissing}, 1.5, 100});
    for_each_simd_target([&] {
      expect_values_near(plan_chain(data, "[]").run().at("v"),
                         {kMissing, 1004, kMissing, 1008, kMissing, 1200, kMissing});
    });
  }
}

TEST(DecodeTest, ChoosesAFlagFillValueThatNoValidCellUses) {
  TestDataset data(2, {0}, {0});
  data.add_variable("changing", DataType::int8, {1, 2}, {.missing_values = {2}});
  data.dataset.variables[0].packings.push_back({.time_begin = 1, .missing_values = {1}});
  data.add_variable("filled", DataType::int8, {1, 2}, {.missing_values = {-999, -1}});
  data.add_variable("bounded", DataType::uint8, {1, 2}, {.valid_max = 5});
  data.add_variable("complete", DataType::uint16, {1, 2});

  const TestChain chain = plan_chain(data, "[]");
  const TestChain masked = plan_chain(data, R"({"name": "mask", "keep": "filled > 1"})");

  EXPECT_EQ(chain.get_variable("changing").output_type, DataType::int16);
  EXPECT_EQ(chain.get_variable("changing").fill_value, -32767);
  EXPECT_EQ(chain.get_variable("filled").fill_value, -1);
  EXPECT_EQ(chain.get_variable("bounded").fill_value, 255);
  EXPECT_EQ(chain.get_variable("complete").fill_value, std::nullopt);
  EXPECT_EQ(masked.get_variable("complete").output_type, DataType::int32);
  EXPECT_EQ(masked.get_variable("complete").fill_value, -2147483647);
}

TestDataset make_flagged_series() {
  return TestDataset(5, {0}, {0})
      .add_variable("v", DataType::float32, {10, 20, 30, 40, 50}, {}, {{"units", "m s-1"}})
      .add_variable("flags", DataType::int8, {0, 2, 6, 4, -128}, {.missing_values = {-128}});
}

TEST(MaskTest, DropsCellsFromAllVariablesWhereFalseOrMissing) {
  const TestResult result =
      plan_chain(make_flagged_series(), R"({"name": "mask", "keep": "not flags & 2"})").run();

  expect_values_near(result.at("v"), {10, kMissing, kMissing, 40, kMissing});
  expect_values_near(result.at("flags"), {0, kMissing, kMissing, 4, kMissing});
}

TEST(MaskTest, ReportsOnlyConstraintsThatTheConditionImplies) {
  const auto get_constraints = [](const char* keep) {
    return plan_chain(make_flagged_series(),
                      fmt::format(R"({{"name": "mask", "keep": "{}"}})", keep))
        .get_last_plan()
        .get_value_constraints();
  };

  EXPECT_THAT(get_constraints("flags >= 4 and 1 <= v <= 2"),
              ElementsAre(FieldsAre(0, 1, 2, true), FieldsAre(1, 4, kInfinity, true)));
  EXPECT_THAT(get_constraints("flags == 2 or flags == 5"), ElementsAre(FieldsAre(1, 2, 5, false)));
  EXPECT_THAT(get_constraints("flags * 2 >= 4"),
              ElementsAre(FieldsAre(1, -kInfinity, kInfinity, false)));
  for (const char* keep :
       {"not flags >= 4", "flags >= 4 or v >= 1", "flags != 4", "isnan(v)", "isnan(v + 1)"}) {
    EXPECT_TRUE(get_constraints(keep).empty()) << keep;
  }
}

void append_two_pass_statistics(std::vector<double> samples, TestResult& statistics) {
  std::erase_if(samples, [](double sample) { return std::isnan(sample); });
  const auto count = static_cast<double>(samples.size());
  statistics["v_count"].push_back(count);
  samples.resize(std::max<std::size_t>(samples.size(), 1), kMissing);
  const long double sum = std::accumulate(samples.begin(), samples.end(), 0.0L);
  long double variance = 0;
  for (const double sample : samples) {
    variance += (sample - sum / count) * (sample - sum / count) / count;
  }
  statistics["v_sum"].push_back(static_cast<double>(sum));
  statistics["v_mean"].push_back(static_cast<double>(sum / count));
  statistics["v_min"].push_back(std::ranges::min(samples));
  statistics["v_max"].push_back(std::ranges::max(samples));
  statistics["v_var"].push_back(static_cast<double>(variance));
  statistics["v_std"].push_back(static_cast<double>(std::sqrt(variance)));
}

TEST(ReduceTimeTest, MatchesTwoPassStatisticsForEveryTypeAndMergeTree) {
  constexpr std::size_t kStepCount = 7;
  constexpr std::size_t kCellCount = 1409;
  for (int type = 0; type <= static_cast<int>(DataType::float64); ++type) {
    const TestDataset data = TestDataset(kStepCount, {0}, make_sequence(0, 0.1, kCellCount))
                                 .add_random_variable("v", static_cast<DataType>(type), type);
    const std::vector<double> values = plan_chain(data, "[]").run().at("v");
    TestResult expected;
    for (std::size_t cell = 0; cell < kCellCount; ++cell) {
      std::vector<double> samples;
      for (std::size_t step = 0; step < kStepCount; ++step) {
        samples.push_back(values[step * kCellCount + cell]);
      }
      append_two_pass_statistics(samples, expected);
    }
    ASSERT_THAT(expected["v_count"], testing::Contains(0));
    for (const std::int64_t step_count : {1, 3, 7}) {
      for (const auto& [name, actual] :
           plan_chain(data, kAllStatistics).run({.steps_per_partial = step_count})) {
        SCOPED_TRACE(name);
        expect_values_near(actual, expected.at(name), 1e-12);
      }
    }
  }
}

TEST(ReduceTimeTest, VarianceIsAccurateForNearConstantSeries) {
  std::vector<double> values;
  for (int step = 0; step < 1000; ++step) {
    values.insert(values.end(), {290.1, 290 + (step % 2) * 0x1p-23});
  }
  const TestDataset data =
      TestDataset(1000, {0}, {0, 1}).add_variable("v", DataType::float64, values);

  const TestResult result = plan_chain(data, kAllStatistics).run({.steps_per_partial = 63});

  EXPECT_EQ(result.at("v_std")[0], 0);
  EXPECT_NEAR(result.at("v_std")[1], 0x1p-24, 1e-13);
}

TEST(ReduceTimeTest, DescribesItsOutputs) {
  const TestChain chain = plan_chain(make_flagged_series(), kAllStatistics);

  EXPECT_FALSE(chain.get_schema().grid.time->is_dimension);
  EXPECT_THAT(chain.get_schema().grid.time->upper_bounds, ElementsAre(4 * 86400));
  EXPECT_EQ(chain.get_variable("v_var").attributes,
            (Attributes{{"cell_methods", "time: variance"},
                        {"units", "(m s-1)^2"},
                        {"units_metadata", "temperature: difference"}}));
  EXPECT_EQ(get_text_attribute(chain.get_variable("v_count"), "units"), "1");
  EXPECT_EQ(chain.get_variable("v_count").output_type, DataType::int32);
  EXPECT_EQ(chain.get_variable("flags_mean").output_type, DataType::float32);
}

TEST(ReduceTimeTest, RejectsUnknownOrAbsentStatistics) {
  EXPECT_THAT(
      get_plan_error(make_flagged_series(), R"({"name": "reduce_time", "statistics": "avg"})"),
      HasSubstr("unknown statistic 'avg'; valid statistics: count, sum, mean"));
  EXPECT_THAT(get_plan_error(make_flagged_series(), R"({"name": "reduce_time", "statistics": []})"),
              HasSubstr("'statistics' has 0 elements"));
}

TEST(DeriveTest, AddsOrReplacesAVariable) {
  const TestChain chain = plan_chain(make_flagged_series(), R"([
      {"name": "derive", "variable": "is_fast", "expression": "v > 25", "output": false},
      {"name": "derive", "variable": "v", "expression": "v * is_fast + flags", "units": "knot"}])");

  expect_values_near(chain.run().at("v"), {0, 2, 36, 44, kMissing});
  EXPECT_EQ(chain.get_schema().variables.size(), 3U);
  EXPECT_FALSE(chain.get_variable("is_fast").is_output);
  EXPECT_EQ(chain.get_variable("is_fast").output_type, DataType::int8);
  EXPECT_EQ(get_text_attribute(chain.get_variable("v"), "units"), "knot");
}

TEST(DeriveTest, WidensAConditionOverALargeBuffer) {
  const std::vector<double> values = make_sequence(0, 1, 4000);
  const TestDataset data = TestDataset(1, make_sequence(0, 1, 40), make_sequence(0, 1, 100))
                               .add_variable("v", DataType::int16, values);
  std::vector<double> expected(values.size(), 0);
  std::fill(expected.begin() + 2500, expected.end(), 1);

  const TestChain chain =
      plan_chain(data, R"({"name": "derive", "variable": "is_high", "expression": "v >= 2500"})");

  expect_values_near(chain.run().at("is_high"), expected);
}

TEST(DeriveTest, RejectsNamesThatOutputsCannotHold) {
  for (const char* name : {"", "a/b", "1a", "not", "a:b", "_FillValue", " a", "lat", "time_bnds"}) {
    EXPECT_THAT(
        get_plan_error(
            make_flagged_series(),
            fmt::format(R"({{"name": "derive", "variable": "{}", "expression": "v"}})", name)),
        HasSubstr(fmt::format("variable '{}'", name)));
  }
}

TestDataset make_temperature_series() {
  return TestDataset(2, {0}, {0})
      .add_variable("t", DataType::int16, {0, 1000}, {0, 0.01, 273.15}, {{"units", "kelvin"}});
}

TEST(ConvertUnitsTest, OmitsTheOffsetForDeviationsAndSkipsCounts) {
  const TestChain chain = plan_chain(make_temperature_series(), R"([
      {"name": "reduce_time", "statistics": ["mean", "std", "count"]},
      {"name": "convert_units", "units": "degF"}])");

  const TestResult result = chain.run();

  expect_values_near(result.at("t_mean"), {41}, 1e-12);
  expect_values_near(result.at("t_std"), {9}, 1e-12);
  expect_values_near(result.at("t_count"), {2});
  EXPECT_EQ(get_text_attribute(chain.get_variable("t_std"), "units"), "degF");
}

TEST(ConvertUnitsTest, RejectsImpossibleConversions) {
  EXPECT_THAT(
      get_plan_error(make_temperature_series(), R"({"name": "convert_units", "units": "m"})"),
      HasSubstr("from units 'kelvin' to 'm'"));
  EXPECT_THAT(get_plan_error(make_temperature_series(), R"([
      {"name": "reduce_time", "statistics": "sum"}, {"name": "convert_units", "units": "degC"}])"),
              HasSubstr("must precede the sum"));
  EXPECT_THAT(get_plan_error(make_flagged_series(),
                             R"({"name": "convert_units", "units": "m", "variables": "flags"})"),
              HasSubstr("'flags': it has no units"));
}

TEST(GradientTest, UsesOneSidedDifferencesAtEdgesAndPropagatesMissingCells) {
  const TestDataset data = TestDataset(1, {0, 60}, {0, 1, 2, 3})
                               .add_variable("v", DataType::float32,
                                             {0, 1, 4, 9, 0, 1, 4, kMissing}, {}, {{"units", "K"}});
  const double per_degree = 180 / (std::numbers::pi * 6371);

  const TestChain chain = plan_chain(data, R"({"name": "gradient"})");

  expect_values_near(chain.run().at("v_gradient"),
                     {per_degree, 2 * per_degree, 4 * per_degree, kMissing, 2 * per_degree,
                      4 * per_degree, kMissing, kMissing},
                     1e-16);
  EXPECT_EQ(get_text_attribute(chain.get_variable("v_gradient"), "units"), "K km-1");
  EXPECT_FALSE(chain.get_variable("v").is_output);
}

TEST(GradientTest, PassesPackedInputsOnUnchanged) {
  const TestDataset data = TestDataset(3, make_sequence(0, 1, 9), make_sequence(0, 2, 180))
                               .add_random_variable("v", DataType::int16, 1);

  expect_same_bits(plan_chain(data, R"({"name": "gradient"})").run(), plan_chain(data, "[]").run());
}

TEST(StrideTest, KeepsEveryNthCellAndReadsOnlyTheKeptSteps) {
  const TestDataset data = TestDataset(3, {0}, make_sequence(0, 72, 5))
                               .add_variable("v", DataType::int8, make_sequence(0, 1, 15));

  const TestChain chain = plan_chain(data, R"({"name": "stride", "time": 2, "lon": 3})");

  expect_values_near(chain.run().at("v"), {0, 3, 10, 13});
  EXPECT_THAT(chain.get_schema().grid.lon->lower_bounds, ElementsAre(-72, 108));
  EXPECT_THAT(chain.get_schema().grid.lon->upper_bounds, ElementsAre(108, 288));
  EXPECT_THAT(chain.get_last_plan().get_input_regions({{0, 2}, 0, {0, 1}, {0, 2}}),
              ElementsAre(Region{{0, 1}, 0, {0, 1}, {0, 4}}, Region{{2, 3}, 0, {0, 1}, {0, 4}}));
  EXPECT_THAT(get_plan_error(data, R"({"name": "stride", "lat": 0})"), HasSubstr("lat=0"));
}

TEST(LevelsTest, SelectsLevelsAtTheStoredPrecisionOrTheNearest) {
  TestDataset data(1, {0}, {0});
  data.dataset.grid.level = std::make_shared<Axis>(
      Axis{.name = "level", .values = {0.1F, 10, 55.7F}, .stored_type = DataType::float32});
  data.add_variable("v", DataType::float32, {1, 2, 3});

  expect_values_near(plan_chain(data, R"({"name": "levels", "values": [55.7, 0.1]})").run().at("v"),
                     {1, 3});
  expect_values_near(
      plan_chain(data, R"({"name": "levels", "values": [9, 11], "method": "nearest"})")
          .run()
          .at("v"),
      {2});
  EXPECT_THAT(get_plan_error(data, R"({"name": "levels", "values": [50]})"),
              HasSubstr("no level 50; the nearest is 55.7,"));
  EXPECT_THAT(get_plan_error(make_flagged_series(), R"({"name": "levels", "values": [0]})"),
              HasSubstr("no dimension 'level'"));
}

TEST(ReduceTimeTest, InfiniteValuesGiveTheSameMeanWithAndWithoutTheDeviation) {
  const TestDataset data = TestDataset(3, {0}, {0, 1, 2})
                               .add_variable("v", DataType::float64,
                                             {1, kInfinity, 2, kInfinity, -kInfinity, 4, 3, 5, 9});
  for (const char* statistics : {R"("mean")", R"(["mean", "std"])"}) {
    const TestResult result =
        plan_chain(data, fmt::format(R"({{"name": "reduce_time", "statistics": {}}})", statistics))
            .run();

    EXPECT_THAT(result.at("v_mean"), ElementsAre(kInfinity, testing::IsNan(), 5));
  }
}

TEST(SimdTargetTest, EnvironmentVariableLimitsTheTarget) {
  const TestDataset data = make_flagged_series();
  setenv("NEARCUT_SIMD_TARGET", "mmx", /*replace=*/1);
  EXPECT_THAT(get_plan_error(data, "[]"), HasSubstr("'mmx'; valid targets"));

  setenv("NEARCUT_SIMD_TARGET", "Scalar", /*replace=*/1);
  EXPECT_EQ(get_plan_error(data, "[]"), "");
  EXPECT_EQ(get_simd_target(), SimdTarget::scalar);

  unsetenv("NEARCUT_SIMD_TARGET");
  set_simd_target_limit(kSimdTargets.back());
}

class ConformanceTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(
    Chains, ConformanceTest,
    testing::Values(
        kAllStatistics, R"({"name": "mask", "keep": "a > 10 and a + b < 90 or True and b < 3"})",
        R"({"name": "mask", "keep": "True"})",
        R"({"name": "derive", "variable": "c", "expression": "a / b"})",
        R"({"name": "regrid", "resolution": 7.2, "min_valid_fraction": 0.6})",
        R"({"name": "regrid", "resolution": 0.9})",
        R"({"name": "regrid", "resolution": 5, "method": "bilinear"})",
        R"({"name": "regrid", "resolution": 1.5, "method": "nearest"})",
        R"({"name": "regrid", "grid": "other"})",
        R"({"name": "regrid", "grid": "other", "method": "bilinear", "min_valid_fraction": 0})",
        R"({"name": "regrid", "grid": "other", "method": "nearest"})",
        R"([{"name": "regrid", "resolution": 5}, {"name": "regrid", "resolution": 12}])",
        R"([{"name": "reduce_time", "statistics": ["std", "count"]}, {"name": "reduce_time"},
        {"name": "regrid", "resolution": 9}, {"name": "mask", "keep": "a_count_mean > 2"}])",
        R"({"name": "reduce_time", "statistics": ["trend", "var"], "weights": "duration"})",
        R"({"name": "reduce_time", "statistics": ["p30", "count"], "resample": "month"})",
        R"({"name": "reduce_time", "group_by": "calendar_day"})",
        R"({"name": "rolling_mean", "window": 2, "min_count": 1})",
        R"({"name": "anomaly", "baseline": ["1970-01-01", "1970-01-02"]})",
        R"({"name": "reduce_space", "statistics": ["mean", "std", "min", "max", "area"]})",
        R"({"name": "reduce_space", "statistics": ["sum", "var"], "axes": "lat"})",
        R"([{"name": "reduce_space", "axes": "lon"}, {"name": "reduce_time", "statistics": "std"}])",
        R"({"name": "histogram", "bins": 70, "range": [10, 90], "weights": "area"})",
        R"({"name": "points", "lat": [30, 24, 30.1, 0], "lon": [300, 7, -60, 0]})",
        R"({"name": "polygon", "geometry":
        {"type": "Polygon", "coordinates": [[[-180, 25], [180, 30], [180, 70], [-180, 60]]]}})",
        R"({"name": "difference", "other": "b"})", R"({"name": "correlation", "other": "b"})",
        R"([{"name": "convert_units", "units": "degC"}, {"name": "gradient"}])",
        R"([{"name": "regrid", "resolution": 3}, {"name": "gradient"}, {"name": "reduce_time"}])",
        R"([{"name": "stride", "time": 2, "lat": 3, "lon": 7}, {"name": "gradient"}])"));

TEST_P(ConformanceTest, BitsDoNotDependOnRegionsBuffersOrInstructionSet) {
  const TestDataset data = TestDataset(3, make_sequence(22, 2, 35), make_sequence(-180, 2, 180))
                               .add_random_variable("a", DataType::int16, 1)
                               .add_random_variable("b", DataType::float32, 2);
  const TestDataset other(1, make_sequence(18, 0.13, 200), make_sequence(0, 5, 72));
  for (const Box& box : {Box{}, Box{.lat = {{0, 40}}, .lon = {{-60, 68}}}}) {
    const TestChain chain = plan_chain(data, GetParam(), box, &other);
    const TestResult expected = chain.run();
    for (const auto& [name, values] : expected) {
      EXPECT_FALSE(std::ranges::all_of(values, [](double value) { return std::isnan(value); }))
          << name;
    }

    for_each_simd_target([&] {
      expect_same_bits(chain.run({.max_source_buffer_rows = 1, .lon_shift = -3}), expected);
    });
    expect_same_bits(chain.run({{2, 11, 64}, 4, 5}), expected);
    expect_same_bits(chain.run({{3, 1, 13}, 3}), expected);
  }
}

TEST(WideRowTest, FiltersHandleRowsThatFillABuffer) {
  const TestDataset data = TestDataset(1, make_sequence(0, 0.01, 10), make_sequence(0, 0.01, 36000))
                               .add_random_variable("v", DataType::int16, 1);
  const TestChain chain = plan_chain(data, R"([{"name": "mask", "keep": "v > 1"},
      {"name": "regrid", "resolution": 0.01}, {"name": "gradient"}, {"name": "reduce_time"}])");

  expect_same_bits(chain.run(), chain.run({{1, 10, 3000}}));
}

}  // namespace
}  // namespace nearcut
