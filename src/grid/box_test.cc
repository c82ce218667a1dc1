#include "grid/box.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "grid/axis_factory.h"

namespace nearcut {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using Values = std::vector<double>;

/// Returns `count` values, each the decimal (first + index * step) / 100 rounded to `stored_type`.
Axis make_centidegree_axis(int first, int step, int count,
                           DataType stored_type = DataType::float64) {
  Axis axis{.stored_type = stored_type};
  for (int index = 0; index < count; ++index) {
    const double value = (first + index * step) / 100.0;
    axis.values.push_back(stored_type == DataType::float32 ? static_cast<float>(value) : value);
  }
  return axis;
}

/// The time axis has each noon of 2050 in the 360_day calendar.
Grid make_grid(Axis lat, Axis lon) {
  Axis time{.name = "time"};
  for (int day = 0; day < 360; ++day) {
    time.values.push_back(to_time_value(Calendar::day_360, {2050}) + (day + 0.5) * kSecondsPerDay);
  }
  return {Calendar::day_360, std::make_shared<Axis>(time),
          std::make_shared<Axis>(make_absent_axis("level")),
          std::make_shared<Axis>(make_latitude_axis(std::move(lat))),
          std::make_shared<Axis>(make_longitude_axis(std::move(lon)))};
}

Grid make_grid(Axis lon) { return make_grid({.values = {34, 34.5, 35, 35.5}}, std::move(lon)); }

Selection select_longitudes(const Grid& grid, double west, double east) {
  return select_box(grid, {.lon = {{west, east}}}).value();
}

TEST(AxisFactoryTest, DerivesBoundsFromMidpointsAndClipsThemAtThePoles) {
  const Axis axis = make_latitude_axis({.values = {-90, -60, 0}, .stored_type = DataType::float32});
  EXPECT_EQ(axis.lower_bounds, (Values{-90, -75, -30}));
  EXPECT_EQ(axis.upper_bounds, (Values{-75, -30, 30}));
  EXPECT_EQ(axis.overlap_tolerance, 2 * (std::nextafter(90.0F, 91.0F) - 90.0F));
}

TEST(AxisFactoryTest, LongitudeAxisIsPeriodicOnlyWithoutAMissingColumn) {
  EXPECT_TRUE(
      make_longitude_axis(make_centidegree_axis(1, 1, 36000, DataType::float32)).is_periodic);
  EXPECT_FALSE(
      make_longitude_axis(make_centidegree_axis(1, 1, 35999, DataType::float32)).is_periodic);
}

TEST(BoxTest, SelectsCellCentresWithinInclusiveBoundsInEitherOrder) {
  const Grid grid = make_grid({.values = {0}});
  EXPECT_EQ(select_box(grid, {.lat = {{34.5001, 35}}})->grid.lat->values, Values{35});
  EXPECT_EQ(select_box(grid, {.lat = {{35, 34.5}}})->lat, (IndexRange{1, 3}));
}

TEST(BoxTest, CrossesThePrimeMeridianOnAZeroTo360Grid) {
  const Selection selection =
      select_longitudes(make_grid(make_centidegree_axis(0, 1000, 36)), -20, 10);
  EXPECT_EQ(selection.lon, (IndexRange{34, 38}));
  EXPECT_EQ(selection.grid.lon->values, (Values{-20, -10, 0, 10}));
  EXPECT_EQ(selection.grid.lon->lower_bounds, (Values{-25, -15, -5, 5}));
  EXPECT_FALSE(selection.grid.lon->is_periodic);
}

TEST(BoxTest, CrossesTheAntimeridianInEitherConvention) {
  const Grid grid = make_grid(make_centidegree_axis(-17500, 1000, 36));
  for (const double east : {200, -160}) {
    const Selection selection = select_longitudes(grid, 170, east);
    EXPECT_EQ(selection.lon, (IndexRange{35, 38}));
    EXPECT_EQ(selection.grid.lon->values, (Values{175, 185, 195}));
  }
}

TEST(BoxTest, SpanOf360SelectsTheWholeCircleOnce) {
  const Grid grid = make_grid(make_centidegree_axis(0, 9000, 4));
  const Selection selection = select_longitudes(grid, -180, 180);
  EXPECT_EQ(selection.grid.lon->values, (Values{-180, -90, 0, 90}));
  EXPECT_TRUE(selection.grid.lon->is_periodic);
  EXPECT_EQ(select_longitudes(grid, 0, 360).lon, (IndexRange{0, 4}));
  EXPECT_EQ(select_longitudes(grid, 90, 90).lon, (IndexRange{1, 2}));
  EXPECT_EQ(select_longitudes(grid, 90, 89).lon, (IndexRange{1, 5}));
}

TEST(BoxTest, SelectsBothEndsOfARegionalGrid) {
  const Grid grid = make_grid({.values = {60, 100, 140, 180}});
  const Selection selection = select_longitudes(grid, 170, 60);
  EXPECT_EQ(selection.lon, (IndexRange{3, 5}));
  EXPECT_EQ(selection.grid.lon->values, (Values{180, 420}));
  EXPECT_FALSE(selection.grid.lon->is_periodic);
  EXPECT_FALSE(select_longitudes(grid, 0, 360).grid.lon->is_periodic);
  // The cells at -180 and 140 are neighbours.
  EXPECT_TRUE(select_longitudes(grid, -180, 180).grid.lon->is_periodic);
}

TEST(BoxTest, SelectsEveryCellByItsDecimalCentreInEveryConvention) {
  for (const DataType stored_type : {DataType::float32, DataType::float64}) {
    for (const int first : {-17995, 5}) {
      const Grid grid = make_grid(make_centidegree_axis(-8995, 10, 1800, stored_type),
                                  make_centidegree_axis(first, 10, 3600, stored_type));
      for (int index = 0; index < 3600; index += 7) {
        for (const int turn : {-1, 0, 1}) {
          const double lat = (-8995 + index % 1800 * 10) / 100.0;
          const double lon = (first + index * 10 + turn * 36000) / 100.0;
          const auto selection = select_box(grid, {.lat = {{lat, lat}}, .lon = {{lon, lon}}});
          ASSERT_TRUE(selection.has_value()) << selection.error().message;
          ASSERT_EQ(selection->lon, (IndexRange{index, index + 1})) << lon;
          ASSERT_EQ(selection->lat.begin, index % 1800) << lat;
        }
      }
    }
  }
}

TEST(BoxTest, SelectsTimeStepsByPartialDates) {
  const Grid grid = make_grid({.values = {0}});
  EXPECT_EQ(select_box(grid, {.time = {{"2050", "2050"}}})->time, (IndexRange{0, 360}));
  EXPECT_EQ(select_box(grid, {.time = {{"2050-02", "2050-02-30"}}})->time, (IndexRange{30, 60}));
  EXPECT_EQ(select_box(grid, {.time = {{"", "2050-01-02T12:00:00"}}})->time, (IndexRange{0, 2}));
  EXPECT_THAT(select_box(grid, {.time = {{"2050-01-01", "2050-12-31"}}}).error().message,
              AllOf(HasSubstr("2050-12-31"), HasSubstr("360_day")));
}

TEST(BoxTest, EmptySelectionStatesTheExtent) {
  const Grid grid = make_grid({.values = {10, 20}});
  for (const Box& box : {Box{.time = {{"2051", "2050"}}}, Box{.level = {{0, 1}}},
                         Box{.lat = {{0, 1}}}, Box{.lat = {{NAN, 90}}}, Box{.lon = {{21, 9}}}}) {
    EXPECT_THAT(
        select_box(grid, box).error().message,
        HasSubstr("time 2050-01-01T12:00:00 to 2050-12-30T12:00:00, lat 34 to 35.5, lon 10 to 20"));
  }
  EXPECT_THAT(select_box(grid, {.lon = {{0, 1e300}}}).error().message, HasSubstr("out of range"));
}

}  // namespace
}  // namespace nearcut
