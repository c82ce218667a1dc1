// Queries take the meaning of values from the typed fields of a dataset, whatever the names say.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "plan/testing/test_query.h"

namespace nearcut {
namespace {

using testing::AllOf;
using testing::DoubleNear;
using testing::Each;
using testing::HasSubstr;
using enum VariableScale;

constexpr std::string_view kToCelsius = R"({"name": "convert_units", "units": "degC"})";
constexpr std::string_view kOnlyX = R"("variables": ["x"])";

TestDataset make_empty_dataset() { return {2, {0.5, 1.5}, {0.5, 1.5}}; }

TEST(ScaleTest, StoredScaleDecidesTheOffsetWhateverTheName) {
  TestDataset data = make_empty_dataset();
  add_constant_variable(data, "sst", 2, "K", difference);
  add_constant_variable(data, "sst_anomaly", 300, "K", absolute);

  const TestResult result = run_test_query(data, kToCelsius);

  EXPECT_THAT(result.at("sst"), Each(2));
  EXPECT_THAT(result.at("sst_anomaly"), Each(DoubleNear(26.85, 1e-9)));
}

TEST(ScaleTest, UnknownScaleNeedsTheParameterOnlyForAnOffset) {
  TestDataset data = make_empty_dataset();
  add_constant_variable(data, "warming", 2, "K", unknown);

  EXPECT_THAT(get_query_error(data, kToCelsius),
              AllOf(HasSubstr("set 'difference'"), HasSubstr("--scale warming=")));
  EXPECT_THAT(get_query_error(data, fmt::format(R"({{"name": "reduce_time"}}, {})", kToCelsius)),
              HasSubstr("set 'difference'"));
  EXPECT_THAT(
      run_test_query(data, R"({"name": "convert_units", "units": "degC", "difference": true})")
          .at("warming"),
      Each(2));
  EXPECT_THAT(run_test_query(data, R"({"name": "convert_units", "units": "mK"})").at("warming"),
              Each(DoubleNear(2000, 1e-9)));
}

TestDataset make_temperature_dataset() {
  TestDataset data = make_empty_dataset();
  add_constant_variable(data, "sst", 300, "K", absolute);
  add_constant_variable(data, "celsius", 3, "degC", absolute);
  add_constant_variable(data, "bias", 0.5, "K", difference);
  add_constant_variable(data, "unclear", 1, "K", unknown);
  add_constant_variable(data, "t", 300);
  add_constant_variable(data, "gain", 1);
  add_constant_variable(data, "wind", 5, "m s-1");
  return data;
}

TEST(ScaleTest, ExpressionHasAScaleOnlyIfAllReadingsOfItsOperandsAgree) {
  const std::vector<std::tuple<std::string_view, std::string_view, VariableScale>> cases = {
      {"sst - bias", "K", absolute},     {"sst + unclear", "K", absolute},
      {"sst - 0.17", "K", absolute},     {"celsius + 273.15", "K", absolute},
      {"sst - b:sst", "K", difference},  {"abs(bias) * wind", "K", difference},
      {"sst - unclear", "K", unknown},   {"t * gain + bias", "K", unknown},
      {"t - gain + bias", "K", unknown}, {"t + bias", "K", unknown},
      {"2 * unclear", "K", unknown},     {"wind / 10", "K", unknown},
      {"sst - 290", "K", unknown},       {"celsius - 2", "degC", unknown}};
  for (const auto& [expression, units, expected] : cases) {
    const auto plan = get_value(plan_test_query(
        make_temperature_dataset(),
        fmt::format(R"({{"name": "derive", "variable": "x", "expression": "{}", "units": "{}"}})",
                    expression, units),
        kOnlyX));

    EXPECT_EQ(get_scale_name(plan->result_schema.variables.front().scale), get_scale_name(expected))
        << expression;
  }
}

TEST(ScaleTest, DifferenceFromAVariableOfUnknownScaleHasAnUnknownScale) {
  EXPECT_THAT(get_query_error(
                  make_temperature_dataset(),
                  fmt::format(R"({{"name": "difference", "other": "unclear"}}, {})", kToCelsius),
                  R"("variables": ["sst"])"),
              HasSubstr("set 'difference'"));
}

TEST(ConversionScopeTest, EachLaterFilterIsCheckedWithItsOwnOperands) {
  const auto get_error = [](std::string_view filters) {
    return get_query_error(make_temperature_dataset(), fmt::format("{}, {}", kToCelsius, filters),
                           R"("variables": ["sst"])");
  };

  EXPECT_EQ(get_error(R"({"name": "mask", "keep": "sst > 20"}, {"name": "mask", "keep": "t > 1"})"),
            "");
  EXPECT_THAT(get_error(R"({"name": "mask", "keep": "sst > t"})"), HasSubstr("but not 't'"));
  EXPECT_THAT(get_error(R"({"name": "derive", "variable": "y", "expression": "t + 1"},
                           {"name": "reduce_time"}, {"name": "mask", "keep": "sst_mean > y_mean"})"),
              HasSubstr("but not 't'"));
}

TEST(ConversionScopeTest, DifferenceDoesNotDescribeOperandsOfBothScales) {
  EXPECT_THAT(get_query_error(make_temperature_dataset(),
                              R"({"name": "convert_units", "units": "degC", "difference": false},
                                 {"name": "derive", "variable": "x", "expression": "sst - bias"})",
                              kOnlyX),
              HasSubstr("list the variables"));
}

TEST(KindTest, DirectionIsNotAveragedWhateverItsAttributes) {
  TestDataset data = make_empty_dataset();
  add_constant_variable(data, "x", 1);
  add_constant_variable(data, "v", 350, "degrees").kind = VariableKind::direction;

  for (const std::string_view filter :
       {R"({"name": "reduce_time"})", R"({"name": "regrid", "resolution": 2})",
        R"({"name": "rolling_mean", "window": 2})", R"({"name": "reduce_space"})",
        R"({"name": "anomaly"})", R"({"name": "correlation", "variable": "x", "other": "v"})",
        R"({"name": "reduce_time", "statistics": "max"}, {"name": "reduce_space"})"}) {
    EXPECT_THAT(get_query_error(data, filter), HasSubstr("sine and cosine")) << filter;
  }
  EXPECT_EQ(get_query_error(data, R"({"name": "mask", "keep": "v > 1"}, {"name": "reduce_time"})",
                            kOnlyX),
            "");
}

TEST(KindTest, OnlyTheKindMakesAVariableAFlag) {
  TestDataset data = make_empty_dataset();
  data.add_variable("quality_flag", DataType::int8, std::vector(8, 1.0));
  add_constant_variable(data, "v", 1).kind = VariableKind::flag;

  const TestResult result = run_test_query(data, R"({"name": "reduce_time"})");

  EXPECT_TRUE(result.contains("quality_flag_mean"));
  EXPECT_FALSE(result.contains("v_mean"));
}

TEST(DurationTest, AmbiguousBoundsRefuseOnlyWeightsByTheirLength) {
  TestDataset data = make_empty_dataset();
  data.dataset.grid.time = std::make_shared<Axis>(Axis{.name = "time",
                                                       .values = {32400, 118800},
                                                       .lower_bounds = {0, 86400},
                                                       .upper_bounds = {64800, 151200},
                                                       .has_ambiguous_durations = true});
  add_constant_variable(data, "x", 1, "mm day-1");
  const std::string integral =
      R"({"name": "reduce_time", "statistics": "sum", "weights": "duration"})";

  EXPECT_THAT(get_query_error(data, integral), HasSubstr("--step-period"));
  EXPECT_THAT(get_query_error(data, R"({"name": "stride", "time": 2},)" + integral,
                              R"("box": {"time": "1970-01-02"})"),
              HasSubstr("--step-period"));
  EXPECT_THAT(run_test_query(data, R"({"name": "reduce_time", "resample": "day"},)" + integral)
                  .at("x_mean_sum"),
              Each(2));
}

/// Has the numbers 0, 0.01, ... 0.99 in each of two rows, as float32, packed and float64 values.
TestDataset make_fraction_dataset() {
  TestDataset data(1, {0, 1}, make_sequence(0, 1, 100));
  std::vector<double> percents;
  std::vector<double> fractions;
  std::vector<double> kelvins;
  for (int cell = 0; cell < 200; ++cell) {
    percents.push_back(cell % 100);
    fractions.push_back(percents.back() / 100);
    kelvins.push_back((27300 + percents.back()) / 100);
  }
  data.add_variable("ice", DataType::float32, fractions, {}, {{"units", "1"}});
  data.add_variable("packed", DataType::int8, percents, {.scale = 0.01F});
  data.add_variable("exact", DataType::float64, fractions);
  data.add_variable("sst", DataType::float32, kelvins, {}, {{"units", "K"}});
  return data;
}

std::ptrdiff_t count_kept_columns(std::string_view condition,
                                  std::string_view earlier_filter = "") {
  const std::string filters =
      fmt::format(R"({}{} {{"name": "mask", "keep": "{}"}})", earlier_filter,
                  earlier_filter.empty() ? "" : ",", condition);
  const std::vector<double> values = run_test_query(make_fraction_dataset(), filters).at("exact");
  return std::ranges::count_if(values, [](double value) { return !std::isnan(value); }) / 2;
}

TEST(ThresholdTest, Float32ValueEqualsItsShortestDecimal) {
  for (int percent = 0; percent < 100; ++percent) {
    const double threshold = percent / 100.0;
    EXPECT_EQ(count_kept_columns(fmt::format("ice >= {}", threshold)), 100 - percent);
    EXPECT_EQ(count_kept_columns(fmt::format("ice > {}", threshold)), 99 - percent);
    EXPECT_EQ(count_kept_columns(fmt::format("ice == {}", threshold)), 1);
  }
}

TEST(ThresholdTest, Float32ValueStaysEqualAfterArithmeticWithConstants) {
  EXPECT_EQ(count_kept_columns("ice * 100 >= 95"), 5);
  EXPECT_EQ(count_kept_columns("floor(ice * 10) == 7"), 10);
  EXPECT_EQ(count_kept_columns("ice == exact and ice == packed"), 100);
  EXPECT_EQ(count_kept_columns(
                "sst >= 0", R"({"name": "convert_units", "units": "degC", "variables": ["sst"]})"),
            85);
  EXPECT_EQ(count_kept_columns("ice >= 0.95", R"({"name": "rolling_mean", "window": 1})"), 5);
}

TEST(ThresholdTest, Float32ValueDoesNotEqualALongerDecimal) {
  EXPECT_EQ(count_kept_columns("ice >= 0.500000001"), 49);
  EXPECT_EQ(count_kept_columns("ice >= 1e-60"), 99);
}

TEST(ThresholdTest, RemainderEqualsTheDecimalWithWhichItIsCompared) {
  for (const std::string_view name : {"ice", "packed"}) {
    EXPECT_EQ(count_kept_columns(fmt::format("{} % 0.1 == 0.05", name)), 10);
    EXPECT_EQ(count_kept_columns(fmt::format("0.03 <= {} % 0.1 < 0.07", name)), 40);
    EXPECT_EQ(count_kept_columns(fmt::format("-{} % 0.25 > 0.2", name)), 16);
  }
}

std::string get_polygon_error(std::string_view members, std::string_view second_geometry = "null") {
  TestDataset data = make_empty_dataset();
  add_constant_variable(data, "x", 1);
  return get_query_error(
      data, fmt::format(R"({{"name": "polygon", "geometry": {{"type": "FeatureCollection", {}
                "features": [{{"type": "Feature", "geometry": {{"type": "Polygon",
                                "coordinates": [[[0, 0], [3, 0], [0, 3]]]}}}},
                             {{"type": "Feature", "geometry": {}}}]}}}})",
                        members, second_geometry));
}

TEST(GeoJsonTest, FeatureMayLackALocation) {
  EXPECT_EQ(get_polygon_error(""), "");
  EXPECT_THAT(get_polygon_error("", R"({"type": "Point"})"), HasSubstr("valid types"));
}

TEST(GeoJsonTest, RefusesACoordinateSystemOtherThanGeographicDegrees) {
  const auto get_error = [](std::string_view name) {
    return get_polygon_error(
        fmt::format(R"("crs": {{"type": "name", "properties": {{"name": "{}"}}}},)", name));
  };
  for (const std::string_view name :
       {"urn:ogc:def:crs:OGC:1.3:CRS84", "EPSG:4326", "urn:ogc:def:crs:EPSG::4269",
        "http://www.opengis.net/def/crs/EPSG/0/4326"}) {
    EXPECT_EQ(get_error(name), "");
  }
  for (const std::string_view name : {"urn:ogc:def:crs:EPSG::4807", "EPSG:3857", "EPSG:14326"}) {
    EXPECT_THAT(get_error(name), AllOf(HasSubstr("'crs'"), HasSubstr(name)));
  }
  EXPECT_EQ(get_polygon_error(R"("crs": {"type": "EPSG", "properties": {"code": 4326}},)"), "");
}

}  // namespace
}  // namespace nearcut
