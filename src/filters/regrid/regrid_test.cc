#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>
#include <ranges>

#include "filters/common/variables.h"
#include "filters/regrid/block_sums.h"
#include "filters/testing/test_chain.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

std::string format_regrid(const std::string& members) {
  return fmt::format(R"({{"name": "regrid", {}}})", members);
}

TestDataset make_row(std::vector<double> lon, std::vector<double> values) {
  return TestDataset(1, {1}, std::move(lon))
      .add_variable("v", DataType::float32, std::move(values));
}

double compute_overlap(const Axis& source, std::int64_t source_index, const Axis& target,
                       std::int64_t target_index) {
  constexpr long double kRadians = std::numbers::pi_v<long double> / 180;
  long double total = 0;
  for (const double shift : {-360, 0, 360}) {
    const double lower =
        std::max(source.lower_bounds[source_index] + shift, target.lower_bounds[target_index]);
    const double upper =
        std::min(source.upper_bounds[source_index] + shift, target.upper_bounds[target_index]);
    if (upper - lower > 1e-9) {
      total += source.name == "lon" ? upper - lower
                                    : std::sin(upper * kRadians) - std::sin(lower * kRadians);
    }
  }
  return static_cast<double>(total);
}

/// Sums over all source cells of one time step for each target cell.
std::vector<double> compute_dense_regrid(const Grid& source, const std::vector<double>& values,
                                         const Grid& target) {
  std::vector<double> means;
  for (std::int64_t row = 0; row < target.lat->size(); ++row) {
    for (std::int64_t column = 0; column < target.lon->size(); ++column) {
      double sum = 0;
      double area = 0;
      for (std::int64_t y = 0; y < source.lat->size(); ++y) {
        const double height = compute_overlap(*source.lat, y, *target.lat, row);
        for (std::int64_t x = 0; x < source.lon->size() && height > 0; ++x) {
          if (const double value = values[y * source.lon->size() + x]; !std::isnan(value)) {
            const double weight = height * compute_overlap(*source.lon, x, *target.lon, column);
            sum += weight * value;
            area += weight;
          }
        }
      }
      means.push_back(area > 0 ? sum / area : kMissing);
    }
  }
  return means;
}

TEST(RegridTest, MatchesDenseSumForEveryTypeResolutionAndSeam) {
  const Box boxes[] = {{}, {.lat = {{40, 90}}, .lon = {{-50, 130}}}, {.lon = {{-180, 180}}}};
  const double resolutions[] = {1.5, 4, 7.2, 8, 10, 22.5, 72, 360, 3};
  for (int type = 0; type <= static_cast<int>(DataType::float64); ++type) {
    const TestDataset data = TestDataset(1, make_sequence(-90, 4, 46), make_sequence(0, 4, 90))
                                 .add_random_variable("v", static_cast<DataType>(type), type);
    for (const Box& box : boxes) {
      SCOPED_TRACE(fmt::format("type {} box {}", type, &box - boxes));
      const TestChain input = plan_chain(data, "[]", box);
      const TestChain chain = plan_chain(
          data, format_regrid(fmt::format(R"("resolution": {})", resolutions[type])), box);
      const auto expected = compute_dense_regrid(input.get_schema().grid, input.run().at("v"),
                                                 chain.get_schema().grid);
      for_each_simd_target([&] { expect_values_near(chain.run().at("v"), expected, 1e-11); });
    }
  }
}

TEST(RegridTest, MatchesDenseSumOnWideRowsWithFewValidCells) {
  constexpr std::int64_t kWidth = 1440;
  constexpr std::int64_t kHeight = 28;
  std::mt19937 generator(1);
  std::vector<double> values(kWidth * kHeight, kMissing);
  for (int run = 0; run < 100; ++run) {
    const std::size_t first = generator() % values.size();
    for (double& value : std::span(values).subspan(first) | std::views::take(generator() % 20)) {
      value = static_cast<double>(generator() % 1000);
    }
  }
  const TestDataset data =
      TestDataset(1, make_sequence(0.125, 0.25, kHeight), make_sequence(0.125, 0.25, kWidth))
          .add_variable("v", DataType::float32, values);
  for (const double resolution : {1.2, 2.0, 30.0, 45.0}) {
    const TestChain chain =
        plan_chain(data, format_regrid(fmt::format(R"("resolution": {})", resolution)));
    const auto expected = compute_dense_regrid(data.dataset.grid, values, chain.get_schema().grid);
    for_each_simd_target([&] { expect_values_near(chain.run().at("v"), expected, 1e-10); });
  }
}

TEST(RegridTest, EveryKernelGivesTheSameBitsAndConfinesAnInfinity) {
  TestDataset data = TestDataset(1, make_sequence(40.05, 0.1, 12), make_sequence(0.05, 0.1, 1100))
                         .add_random_variable("a", DataType::int16, 1)
                         .add_random_variable("b", DataType::float32, 2);
  data.values[1][550] = std::numeric_limits<double>::infinity();
  for (const double ratio :
       {0.3, 0.9, 1.0, 1.3, 2.0, 2.5, 2.7, 3.3, 3.5, 4.0, 5.0, 6.1, 9.7, 30.0}) {
    SCOPED_TRACE(ratio);
    const TestChain chain =
        plan_chain(data, format_regrid(fmt::format(R"("resolution": {})", ratio / 10)));
    const TestResult expected = chain.run();

    EXPECT_LE(std::ranges::count_if(expected.at("b"), [](double x) { return std::isinf(x); }),
              std::pow(std::ceil(1 / ratio) + 1, 2));
    for_each_simd_target([&] { expect_same_bits(chain.run({{1, 5, 67}, 2}), expected); });
  }
}

TEST(RegridTest, PackedIntegersMatchDenseSumAndKeepTheirBitsInAnyRegion) {
  constexpr std::int64_t kWidth = 720;
  constexpr std::int64_t kHeight = 14;
  std::mt19937 generator(2);
  std::vector<double> values(kWidth * kHeight);
  bool is_missing = false;
  for (double& value : values) {
    is_missing = is_missing != (generator() % 30 == 0);
    value = is_missing ? 0 : static_cast<std::int16_t>(generator());
  }
  const TestDataset data =
      TestDataset(1, make_sequence(60.25, 0.5, kHeight), make_sequence(0, 0.5, kWidth))
          .add_variable("v", DataType::int16, values, {0, 0.5, 0, {0}});
  for (const double resolution : {2.0, 2.4, 2.5, 3.6, 4.0, 5.0, 7.5, 10.0, 14.4}) {
    for (const Box& box : {Box{}, Box{.lon = {{-31, 100}}}}) {
      SCOPED_TRACE(resolution);
      const TestChain input = plan_chain(data, "[]", box);
      const TestChain chain =
          plan_chain(data, format_regrid(fmt::format(R"("resolution": {})", resolution)), box);
      const TestResult result = chain.run();

      expect_values_near(result.at("v"),
                         compute_dense_regrid(input.get_schema().grid, input.run().at("v"),
                                              chain.get_schema().grid),
                         1e-12 * 16384);
      for_each_simd_target([&] {
        for (const std::int64_t width : {1, 3, 21, 1000}) {
          expect_same_bits(chain.run({{1, 2, width}, 3}), result);
        }
      });
    }
  }
}

TEST(RegridTest, TargetCellKeepsItsBitsInEveryBoxThatContainsIt) {
  // The rounding noise of these coordinates grows with the longitude.
  const TestDataset data =
      TestDataset(1, make_sequence(89.705, 0.01, 30), make_sequence(0.005, 0.01, 35000))
          .add_random_variable("v", DataType::int16, 3);
  const std::string regrid = format_regrid(R"("resolution": 0.05)");
  const std::vector<double> whole = plan_chain(data, regrid).run().at("v");
  for (const std::int64_t west : {1, 100, 300}) {
    SCOPED_TRACE(west);
    const auto lon = static_cast<double>(west);
    std::vector<double> expected;
    for (std::int64_t row = 2; row < 6; ++row) {
      std::copy_n(&whole[row * 7000 + west * 20], 40, std::back_inserter(expected));
    }

    const Box box{.lat = {{89.8, 90}}, .lon = {{lon, lon + 2}}};

    expect_same_bits(plan_chain(data, regrid, box).run(), {{"v", expected}});
  }
}

/// Has two steps of 11 rows, with gaps of all lengths and with values of the whole range of `type`.
TestDataset make_block_data(DataType type, std::vector<double> lon) {
  std::mt19937 generator(3);
  std::vector<double> values(2 * 11 * lon.size());
  bool is_missing = false;
  for (std::size_t index = 0; index < values.size(); ++index) {
    is_missing = is_missing != (generator() % (index / 700 % 2 == 0 ? 5 : 400) == 0);
    const double extreme = index / 300 % 2 == 0 ? 0 : UINT16_MAX;
    const double value = index / 600 % 3 == 0 ? extreme : static_cast<double>(generator() % 65536);
    values[index] = is_missing ? 7 : value + (type == DataType::int16 ? INT16_MIN : 0);
  }
  TestDataset data = TestDataset(2, make_sequence(60.125, 0.25, 11), std::move(lon))
                         .add_variable("v", type, values, {0, 0.5, 0, {7}});
  data.dataset.variables.back().packings.push_back({1, 0.5, -9000, {7}});
  return data;
}

TEST(RegridTest, BlocksOfEverySizeMatchTheSumsOfFloatsAndKeepTheirBits) {
  for (std::int64_t size = 2; size <= kMaxBlockSize + 1;
       size += size < 18 || (size > 54 && size < 66) || size > 116 ? 1 : 3) {
    SCOPED_TRACE(size);
    const TestDataset data = make_block_data(size % 2 == 0 ? DataType::int16 : DataType::uint16,
                                             make_sequence(0.875, 0.25, 1300));
    const double resolution = 0.25 * static_cast<double>(size);
    ASSERT_EQ(find_block_size(*data.dataset.grid.lon, resolution),
              size <= kMaxBlockSize ? size : 0);
    const std::string regrid = format_regrid(
        fmt::format(R"("resolution": {}, "min_valid_fraction": {})", resolution, size % 3 / 300.0));
    const std::string derive = R"({"name": "derive", "variable": "v", "expression": "v + 0.0"})";
    const TestChain chain = plan_chain(data, regrid);
    const TestResult result = chain.run();

    expect_values_near(result.at("v"),
                       plan_chain(data, fmt::format("[{}, {}]", derive, regrid)).run().at("v"),
                       4e-12 * 32768);
    for_each_simd_target([&] {
      for (const std::int64_t width : {3, 1000}) {
        expect_same_bits(chain.run({{1, 2, width}, 3}), result);
      }
    });
  }
}

TEST(RegridTest, BlocksMatchDenseSumAcrossTheSeamAndAGap) {
  for (const std::int64_t width : {1440, 1300}) {
    const TestDataset data = make_block_data(DataType::int16, make_sequence(0.125, 0.25, width));
    for (const Box& box :
         {Box{.lon = {{-50.6, 13}}}, Box{.lon = {{1.1, 360.6}}}, Box{.lon = {{-179, 181}}}}) {
      const TestChain input = plan_chain(data, "[]", box);
      const TestChain chain = plan_chain(data, format_regrid(R"("resolution": 3)"), box);
      const std::vector<double> expected = compute_dense_regrid(
          input.get_schema().grid, input.run().at("v"), chain.get_schema().grid);

      for_each_simd_target([&] {
        std::vector<double> means = chain.run().at("v");
        means.resize(expected.size());
        expect_values_near(means, expected, 1e-12 * 16384);
      });
    }
  }
}

TEST(RegridTest, FindsBlocksOnlyIfTheWholeAxisHasEqualColumnsWithinTargets) {
  const auto find_size = [](std::vector<double> lon, double resolution) {
    return find_block_size(make_longitude_axis({.values = std::move(lon)}), resolution);
  };
  std::vector<double> fine(36000);
  for (std::size_t index = 0; index < fine.size(); ++index) {
    fine[index] = (2 * static_cast<double>(index) - 35999) / 200;
  }
  std::vector<double> uneven = make_sequence(0.25, 0.5, 100);
  uneven.back() += 1e-9;

  EXPECT_EQ(find_size(fine, 0.04), 4);
  EXPECT_EQ(find_size(fine, 0.5), 50);
  EXPECT_EQ(find_size(make_sequence(0.25, 0.5, 100), 2), 4);
  EXPECT_EQ(find_size(make_sequence(0.25, 0.5, 100), 2.1), 0);
  EXPECT_EQ(find_size(make_sequence(0, 0.5, 100), 2), 0);
  EXPECT_EQ(find_size(uneven, 2), 0);
}

TEST(RegridTest, ComparesValidFractionOfTheWholeCellWithThreshold) {
  const TestDataset data =
      TestDataset(1, {2.5, 7.5}, {1.25, 3.75, 6.25, 8.75})
          .add_variable("v", DataType::float32, {10, 20, 30, kMissing, 10, 20, 30, kMissing});
  const auto regrid_with_fraction = [&](double fraction, const Box& box) {
    const auto members = fmt::format(R"("resolution": 10, "min_valid_fraction": {})", fraction);
    return plan_chain(data, format_regrid(members), box).run().at("v");
  };

  expect_values_near(regrid_with_fraction(0.75, {}), {20}, 1e-13);
  expect_values_near(regrid_with_fraction(0.7500001, {}), {kMissing});
  expect_values_near(regrid_with_fraction(0.75, {.lon = {{0, 5}}}), {kMissing});
}

TEST(RegridTest, IgnoresOverlapsFromFloat32Rounding) {
  std::vector<double> lon = make_sequence(99.05, 0.1, 60);
  std::vector<double> values;
  for (double& centre : lon) {
    centre = static_cast<float>(centre);
    values.push_back(values.size() / 3 % 2 == 0 ? 1 : kMissing);
  }
  TestDataset data = make_row(lon, values);
  data.dataset.grid.lon = std::make_shared<Axis>(
      make_longitude_axis({.values = lon, .stored_type = DataType::float32}));

  const auto result = plan_chain(data, format_regrid(R"("resolution": 0.3)")).run().at("v");

  ASSERT_EQ(result.size(), 20U);
  EXPECT_EQ(std::ranges::count(result, 1.0), 10);
}

TEST(RegridTest, KeepsAConstantPackedFieldExactly) {
  const TestDataset data =
      TestDataset(1, make_sequence(50, 0.1, 40), make_sequence(0, 0.1, 40))
          .add_variable("v", DataType::int16, std::vector<double>(1600, -32760), {0, 0.125, 4095});

  EXPECT_THAT(plan_chain(data, format_regrid(R"("resolution": 0.7)")).run().at("v"), Each(0.0));
}

TEST(RegridTest, MeanOfFloatsStaysWithinTheRangeOfItsInput) {
  for (const DataType type : {DataType::float32, DataType::float64}) {
    const double value = type == DataType::float32 ? 0.1F : 0.1;
    std::mt19937 generator(4);
    // A packed step of float32 is summed as float64.
    std::vector<double> values(3 * 40 * 300);
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index] = generator() % 3 == 0 || index / 50 % 7 == 0 ? kMissing
                      : index / 12000 == 0                        ? -7
                                                                  : value;
    }
    TestDataset data = TestDataset(3, make_sequence(50, 0.1, 40), make_sequence(0, 0.1, 300))
                           .add_variable("v", type, values, {0, 2, 0});
    data.dataset.variables[0].packings.push_back({1, 1, 0});
    data.dataset.variables[0].packings.push_back({2, 0.5, 0});
    for (const double resolution : {0.07, 0.23, 0.7, 1.9}) {
      const TestChain chain =
          plan_chain(data, format_regrid(fmt::format(R"("resolution": {})", resolution)));
      for_each_simd_target([&] {
        EXPECT_THAT(chain.run({.max_source_buffer_rows = 3}).at("v"),
                    Each(testing::AnyOf(-14, value, value / 2, testing::IsNan())));
      });
    }
  }
}

TEST(RegridTest, OmitsTargetCellsInALongitudeGap) {
  const TestDataset data = make_row(make_sequence(5, 10, 30), make_sequence(1, 1, 30));

  const TestChain chain =
      plan_chain(data, format_regrid(R"("resolution": 20)"), {.lon = {{280, 20}}});

  EXPECT_THAT(chain.get_schema().grid.lon->values, ElementsAre(290, 370));
  expect_values_near(chain.run().at("v"), {29.5, 1.5}, 1e-13);
}

TEST(RegridTest, DescribesTargetGridBoundariesAndVariables) {
  const TestDataset data = TestDataset(1, {-60, 0, 60}, make_sequence(0, 30, 12))
                               .add_variable("v", DataType::int8, std::vector<double>(36), {},
                                             {{"flag_meanings", "land"}});

  const TestChain chain = plan_chain(data, format_regrid(R"("resolution": 72)"));

  const Grid& grid = chain.get_schema().grid;
  EXPECT_THAT(grid.lat->lower_bounds, ElementsAre(-90, -72, 0, 72));
  EXPECT_THAT(grid.lat->values, ElementsAre(-81, -36, 36, 81));
  EXPECT_THAT(grid.lon->values, ElementsAre(36, 108, 180, 252, 324));
  EXPECT_TRUE(grid.lon->is_periodic);
  using enum Boundary;
  EXPECT_THAT(chain.get_schema().lon_boundaries, ElementsAre(none, none, run, none, none));
  EXPECT_EQ(chain.get_variable("v").output_type, DataType::float32);
  EXPECT_EQ(chain.get_variable("v").attributes, (Attributes{{"cell_methods", "area: mean"}}));
}

TEST(RegridTest, RejectsInvalidParameters) {
  const TestDataset data = make_row({45, 135, 225, 315}, {1, 2, 3, 4});
  const std::pair<const char*, const char*> cases[] = {
      {R"("resolution": 7)", "resolution=7 must divide 360"},
      {R"("resolution": 0)", "resolution=0 must be between"},
      {R"("resolution": 1e-300)", "must be between"},
      {R"("resolution": 1e-6)", "x 360000000 cells"},
      {R"("method": "bilinear")", "exactly one of 'resolution' and 'grid'"},
      {R"("resolution": 1, "method": "cubic")", "conservative, bilinear, nearest"},
      {R"("resolution": 1, "min_valid_fraction": 50)", "min_valid_fraction=50"}};
  for (const auto& [members, message] : cases) {
    EXPECT_THAT(get_plan_error(data, format_regrid(members)), HasSubstr(message));
  }
}

std::vector<double> regrid_row(const TestDataset& data, const std::string& members,
                               std::vector<double> target_lon) {
  const TestDataset target(1, {1}, std::move(target_lon));
  return plan_chain(data, format_regrid(R"("grid": "other", )" + members), {}, &target)
      .run()
      .at("v");
}

TEST(RegridTest, TargetCellsOutsideTheSourceAreMissing) {
  const TestDataset data = make_row({2.5, 7.5}, {290, 290});
  for (const char* method : {"conservative", "bilinear", "nearest"}) {
    const std::string members = fmt::format(R"("method": "{}")", method);
    expect_values_near(regrid_row(data, members, {5, 15}), {290, kMissing}, 1e-12);
    expect_values_near(regrid_row(data, members, {355, 365}), {kMissing, 290}, 1e-12);
    expect_values_near(regrid_row(data, members + R"(, "crop": true)", {5, 15}), {290}, 1e-12);
  }
}

TEST(RegridTest, BilinearWrapsOnlyOnTheWholeCircle) {
  const std::string members = R"("method": "bilinear")";

  expect_values_near(regrid_row(make_row({45, 135, 225, 315}, {1, 2, 3, 4}), members, {0, 67.5}),
                     {2.5, 1.25});
  expect_values_near(regrid_row(make_row({45, 135, 225}, {1, 2, 3}), members, {0, 45, 225, 315}),
                     {kMissing, 1, 3, kMissing});
}

TEST(RegridTest, BilinearNeedsAllNeighboursUnlessTheFractionIsLowered) {
  const TestDataset data = make_row({0, 10, 20}, {1, 2, kMissing});

  expect_values_near(regrid_row(data, R"("method": "bilinear")", {10, 12, 18}),
                     {2, kMissing, kMissing});
  expect_values_near(
      regrid_row(data, R"("method": "bilinear", "min_valid_fraction": 0.5)", {10, 12, 18}),
      {2, 2, kMissing});
}

TEST(RegridTest, NearestKeepsFlagsAndResolvesTiesEastward) {
  const TestDataset data = TestDataset(1, {1}, {45, 135, 225, 315})
                               .add_variable("v", DataType::int16, {1, 2, 4, 8}, {0, 1, 0, {4}});

  expect_values_near(regrid_row(data, R"("method": "nearest")", {-100, -1, 0, 89, 90}),
                     {kMissing, 8, 1, 1, 2});
  const TestChain chain =
      plan_chain(data, format_regrid(R"("method": "nearest", "resolution": 2)"));
  EXPECT_TRUE(is_integer_variable(chain.get_variable("v")));
}

}  // namespace
}  // namespace nearcut
