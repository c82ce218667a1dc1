#include "filters/geometry/cell_overlaps.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "filters/geometry/cell_shapes.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

Grid make_global_grid(double resolution) {
  const auto make_centres = [&](double first, double span) {
    Axis axis;
    for (int index = 0; index < static_cast<int>(span / resolution); ++index) {
      axis.values.push_back(first + (index + 0.5) * resolution);
    }
    return axis;
  };
  return {.lat = std::make_shared<Axis>(make_latitude_axis(make_centres(-90, 180))),
          .lon = std::make_shared<Axis>(make_longitude_axis(make_centres(-180, 360)))};
}

/// Returns the point at `east` and `north` in the tangent plane of a position.
Vector3 offset_position(double lat, double lon, double east, double north) {
  const Vector3 centre = make_unit_vector(lat, lon);
  const Vector3 eastward = make_unit_vector(0, lon + 90);
  return normalize_vector(centre + east * eastward +
                          north * compute_cross_product(centre, eastward));
}

struct TestCell {
  double lat = 0;
  double lon = 0;
  /// The offsets of the western and southern edge, and the length of an edge.
  double west = 0;
  double south = 0;
  double size = 0;
};

class CellOverlapsTest : public testing::TestWithParam<TestCell> {};

TEST_P(CellOverlapsTest, FractionsEqualThoseOfSamplePoints) {
  const auto [lat, lon, west, south, size] = GetParam();
  const auto locate = [&](double x, double y) {
    return offset_position(lat, lon, west + x * size, south + y * size);
  };
  const Quadrilateral corners = {locate(0, 0), locate(1, 0), locate(1, 1), locate(0, 1)};
  std::array<double, 4> longitudes{};
  std::ranges::transform(corners, longitudes.begin(), compute_longitude);
  constexpr double kResolution = 1.5;
  const Grid grid = make_global_grid(kResolution);
  const OverlapTarget target(grid, 1e-4);
  OverlapFinder finder(target, {0, grid.lat->size()}, {0, grid.lon->size()});
  const GeographicExtent extent = compute_cell_extent(corners);

  std::map<std::pair<std::int64_t, std::int64_t>, double> differences;
  double total = 0;
  for (const CellOverlap& overlap : finder.find_overlaps(corners, longitudes)) {
    differences[{overlap.row, overlap.column}] += overlap.fraction;
    total += overlap.fraction;
  }

  constexpr int kSampleCount = 400'000;
  std::mt19937_64 generator(1);
  const auto draw = [&] { return std::ldexp(static_cast<double>(generator() >> 11), -53); };
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const double x = draw();
    const Vector3 point = locate(x, draw());
    ASSERT_TRUE(extent.contains_position(compute_latitude(point), compute_longitude(point)));
    differences[{static_cast<std::int64_t>((compute_latitude(point) + 90) / kResolution),
                 static_cast<std::int64_t>((compute_longitude(point) + 180) / kResolution)}] -=
        1.0 / kSampleCount;
  }
  EXPECT_NEAR(total, 1, 1e-9);
  for (const auto& [cell, difference] : differences) {
    EXPECT_NEAR(difference, 0, 0.003) << cell.first << ", " << cell.second;
  }
}

INSTANTIATE_TEST_SUITE_P(
    Cells, CellOverlapsTest,
    testing::Values(TestCell{40.2, 10.1, 0, 0, 0.05}, TestCell{-60, 179.5, -0.01, -0.01, 0.03},
                    TestCell{0, 0, -0.001, -0.002, 0.004}, TestCell{20.5, 3.5, 0, 0, 1e-5},
                    // The pole is inside, on a corner, on an edge and just outside.
                    TestCell{90, 20, -0.01, -0.03, 0.05}, TestCell{-90, 45, 0, 0, 0.04},
                    TestCell{90, 170, -0.02, 0, 0.04}, TestCell{-90, 0, -0.02, 1e-4, 0.04}));

}  // namespace
}  // namespace nearcut
