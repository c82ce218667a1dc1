#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "grid/geometry/horizontal_geometry.h"

namespace nearcut {
namespace {

constexpr FieldShape kShape{64, 65};

/// Crosses the antimeridian.
std::vector<double> make_longitudes(FieldShape shape) {
  std::vector<double> values;
  for (std::int64_t index = 0; index < shape.get_value_count(); ++index) {
    const std::int64_t row = index / shape.column_count;
    const auto column = static_cast<double>(index % shape.column_count);
    values.push_back(
        wrap_longitude(178 + 9 * std::atan2(column, 100 + static_cast<double>(row)), -180));
  }
  return values;
}

std::vector<double> decode(const std::string& encoded, FieldShape shape) {
  std::vector<double> values(shape.get_value_count());
  decode_field(as_byte_span(encoded), shape, values);
  return values;
}

void expect_same_bits(const std::vector<double>& values, FieldShape shape) {
  const std::vector<double> decoded = decode(encode_field(values, shape, {0, -180}), shape);
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSERT_EQ(std::bit_cast<std::uint64_t>(decoded[index]),
              std::bit_cast<std::uint64_t>(values[index]))
        << index;
  }
}

TEST(FieldCodecTest, KeepsTheBitsOfAnyValuesWithoutAQuantum) {
  std::mt19937_64 generator(1);
  for (const FieldShape shape : {kShape, FieldShape{1, 1}, FieldShape{1, 7}, FieldShape{3, 2}}) {
    std::vector<double> values = make_longitudes(shape);
    expect_same_bits(values, shape);
    for (double& value : values) {
      value = static_cast<float>(value);
    }
    expect_same_bits(values, shape);
    values.back() = std::nan("");
    values.front() = -0.0;
    expect_same_bits(values, shape);
    for (double& value : values) {
      value = std::ldexp(static_cast<double>(generator()), -static_cast<int>(generator() % 200));
    }
    expect_same_bits(values, shape);
  }
}

TEST(FieldCodecTest, StoresASmoothFieldInAFewHundredBytes) {
  constexpr double kQuantum = 0x1p-20;
  const std::vector<double> values = make_longitudes(kShape);

  const std::string encoded = encode_field(values, kShape, {kQuantum, -180});

  EXPECT_LT(encoded.size(), 700U);
  const std::vector<double> decoded = decode(encoded, kShape);
  for (std::size_t index = 0; index < values.size(); ++index) {
    ASSERT_NEAR(decoded[index], values[index], 0.501 * kQuantum);
  }
}

TEST(FieldCodecTest, DecodesATruncatedFieldAsMissing) {
  const std::string encoded = encode_field(make_longitudes(kShape), kShape, {});

  for (const std::size_t size : {std::size_t{0}, std::size_t{30}, encoded.size() - 1}) {
    EXPECT_TRUE(std::isnan(decode(encoded.substr(0, size), kShape).back())) << size;
  }
}

TEST(HorizontalGeometryTest, RejectsTruncatedBytes) {
  const std::string field = encode_field(std::vector{1.0}, {1, 1}, {});
  const std::string bytes =
      serialize_geometry({.row_count = 1, .column_count = 1},
                         std::vector{GeometryTile{.fields = {as_byte_span(field)}}});

  EXPECT_TRUE(HorizontalGeometry::parse(bytes, {}));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(HorizontalGeometry::parse(bytes.substr(0, size), {})) << size;
  }
}

TEST(GeographicExtentTest, UnionLeavesOutTheWidestGap) {
  const GeographicExtent pacific = unite_extents({{0, 1, 150, 170}, {}, {-5, 0, -175, -100}});
  const GeographicExtent globe = unite_extents({{0, 1, -10, 170}, {0, 1, 160, 355}});

  EXPECT_EQ(std::tuple(pacific.south, pacific.north, pacific.west, pacific.east),
            std::tuple(-5, 1, 150, 260));
  EXPECT_EQ(globe.east - globe.west, 360);
  EXPECT_TRUE(pacific.contains_position(0, -179));
  EXPECT_TRUE(pacific.overlaps_extent({0, 0, -101, 0}));
  EXPECT_FALSE(pacific.overlaps_extent({0, 0, -99, 149}));
  EXPECT_FALSE(pacific.contains_extent({0, 0, 200, 261}));
}

}  // namespace
}  // namespace nearcut
