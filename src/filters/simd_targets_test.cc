// Every instruction set gives the bits of the scalar kernels, for all column types.

#include <bit>
#include <cstring>
#include <optional>
#include <random>

#include "filters/common/column_kernels.h"
#include "filters/sandbox/copy_kernels.h"
#include "filters/testing/test_chain.h"

namespace nearcut {
namespace {

constexpr int kTypeCount = static_cast<int>(DataType::float64) + 1;

enum class Distribution : std::uint8_t { small, full_range, extremes };

template <typename T>
double draw_value(std::mt19937_64& random, Distribution distribution) {
  // The largest int64 is no float64.
  using Limits = std::numeric_limits<T>;
  const double maximum =
      std::is_same_v<T, std::int64_t> ? 0x1p62 : static_cast<double>(Limits::max());
  const auto minimum = static_cast<double>(Limits::lowest());
  const double fraction = static_cast<double>(random() >> 11) * 0x1p-53;
  switch (distribution) {
    case Distribution::small:
      return fraction * 100 - (Limits::is_signed ? 20 : 0);
    case Distribution::full_range:
      return fraction * (random() % 2 == 0 ? minimum : maximum);
    default:
      return std::array<double, 6>{
          minimum, maximum, 0.0, -0.0, 1, static_cast<double>(Limits::denorm_min())}[random() % 6];
  }
}

/// Adds a variable whose missing cells are absent, scattered or in runs.
void add_drawn_variable(TestDataset& data, std::string name, DataType type, bool is_packed,
                        std::mt19937_64& random) {
  constexpr double kFillValue = 111;
  const Grid& grid = data.dataset.grid;
  const auto distribution = static_cast<Distribution>(random() % 3);
  const std::uint64_t run_length = std::array{2, 9, 150, 1 << 30}[random() % 4];
  std::vector<double> values(grid.time->size() * grid.level->size() * grid.lat->size() *
                             grid.lon->size());
  bool is_missing = false;
  for (double& value : values) {
    is_missing = is_missing != (random() % run_length == 0);
    value = is_missing ? kFillValue : visit_data_type(type, [&]<typename T>(T) {
      return draw_value<T>(random, distribution);
    });
  }
  data.add_variable(std::move(name), type, std::move(values),
                    {0, is_packed ? 0.37 : 1, is_packed ? -3.1 : 0, {kFillValue}});
  if (is_packed && random() % 2 == 0) {
    data.dataset.variables.back().packings.push_back({2, -0.11, 7, {kFillValue}});
  }
}

/// `a` and `b` are real variables, and `i` and `j` are integers.
TestDataset draw_dataset(int seed, std::int64_t step_count, std::int64_t level_count) {
  std::mt19937_64 random(seed);
  const auto width = static_cast<std::int64_t>(3 + 2 * (random() % 100));
  const auto height = static_cast<std::int64_t>(3 + random() % 9);
  TestDataset data(step_count, make_sequence(10.5, 1, height), make_sequence(0.5, 1, width));
  if (level_count > 1) {
    data.dataset.grid.level =
        std::make_shared<Axis>(Axis{.name = "level", .values = make_sequence(1, 3, level_count)});
  }
  const auto draw_integer_type = [&] {
    DataType type = DataType::float32;
    while (is_floating_point(type)) {
      type = static_cast<DataType>(random() % kTypeCount);
    }
    return type;
  };
  const auto type = static_cast<DataType>(seed % kTypeCount);
  add_drawn_variable(data, "a", type, !is_floating_point(type) || random() % 2 == 0, random);
  add_drawn_variable(data, "b", static_cast<DataType>(random() % kTypeCount), true, random);
  add_drawn_variable(data, "i", draw_integer_type(), false, random);
  add_drawn_variable(data, "j", draw_integer_type(), false, random);
  return data;
}

void expect_equal_targets(const std::string& filters, std::int64_t step_count = 5,
                          int seed_count = 6 * kTypeCount, std::int64_t level_count = 1) {
  for (int seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={} filters={}", seed, filters));
    const TestChain chain = plan_chain(draw_dataset(seed, step_count, level_count), filters);
    const TestDivision division =
        seed % 2 == 0 ? TestDivision{} : TestDivision{{500, 5, 67}, 3, 0, 2};
    std::optional<TestResult> expected;
    for_each_simd_target([&] {
      if (expected) {
        expect_same_bits(chain.run(division), *expected);
      } else {
        expected = chain.run(division);
      }
    });
  }
}

TEST(SimdTargetsTest, FiltersGiveEqualBits) {
  for (
      const char* filters : {
          R"({"name": "decode"})",
          R"({"name": "gradient"})",
          R"({"name": "convert_units", "from": "K", "units": "degC"})",
          R"({"name": "regrid", "resolution": 0.9})",
          R"({"name": "regrid", "resolution": 2, "min_valid_fraction": 0})",
          R"({"name": "regrid", "resolution": 3})",
          R"({"name": "regrid", "resolution": 5, "min_valid_fraction": 0.1})",
          R"({"name": "regrid", "resolution": 7.2, "min_valid_fraction": 0.1})",
          R"({"name": "regrid", "resolution": 20, "min_valid_fraction": 0})",
          R"({"name": "regrid", "resolution": 1.5, "method": "bilinear"})",
          R"({"name": "reduce_time"})",
          R"({"name": "reduce_time", "statistics": ["min", "max", "count"]})",
          R"({"name": "reduce_time", "statistics": ["mean", "sum", "min", "max", "var", "std"]})",
          R"({"name": "reduce_time", "statistics": ["trend", "var"], "weights": "duration"})",
          R"({"name": "reduce_time", "statistics": ["median", "p90"]})",
          R"({"name": "rolling_mean", "window": 3, "min_count": 1})",
          R"({"name": "anomaly", "group_by": "none"})",
          R"({"name": "reduce_space", "statistics": ["mean", "std", "min", "max", "area"]})",
          R"({"name": "reduce_space", "statistics": ["sum", "var", "min"], "axes": "lat"})",
          R"({"name": "reduce_space", "statistics": ["sum", "var", "max"], "axes": "lon"})",
          R"({"name": "histogram", "bins": 33, "range": [-5, 50], "weights": "area"})",
          R"({"name": "correlation", "variable": "a", "other": "b"})",
          R"({"name": "regression", "variable": "a", "other": "b"})",
          R"({"name": "regression", "variable": "a", "other": "b", "lags": [-1, 0, 2]})",
          R"({"name": "reduce_time", "statistics": ["time_of_min", "time_of_max", "trend_error"]})",
          R"({"name": "gradient", "outputs": "components"})",
          R"({"name": "reduce_regions", "statistics": ["mean", "std", "min", "max", "count"],
               "geometry": {"type": "Polygon", "coordinates": [[[0, 9], [170, 11], [1, 25]]]}})",
      }) {
    expect_equal_targets(filters);
  }
}

TEST(SimdTargetsTest, LongSeriesGiveEqualBits) {
  expect_equal_targets(R"({"name": "reduce_time", "statistics": ["p10", "median", "mean", "std"]})",
                       /*step_count=*/301, kTypeCount);
}

TEST(SimdTargetsTest, HeatwavesGiveEqualBits) {
  for (const int percentile : {20, 90}) {
    expect_equal_targets(
        fmt::format(R"({{"name": "marine_heatwave", "variable": "a", "percentile": {},
                                          "outputs": ["intensity", "threshold", "climatology"]}})",
                    percentile),
        /*step_count=*/400, /*seed_count=*/kTypeCount);
  }
}

TEST(SimdTargetsTest, ColumnsGiveEqualBits) {
  for (const char* filters : {
           R"({"name": "reduce_levels", "statistics": "integral"})",
           R"({"name": "reduce_levels", "statistics": ["mean", "thickness"]})",
           R"({"name": "find_level", "variable": "a", "threshold": 1})",
           R"({"name": "find_level", "variable": "a", "threshold": 9, "reference_level": 2})",
       }) {
    expect_equal_targets(filters, /*step_count=*/2, 3 * kTypeCount, /*level_count=*/5);
  }
}

TEST(SimdTargetsTest, ExpressionsGiveEqualBits) {
  for (const char* expression : {"a > 7",
                                 "5 <= a < 20 or i == 1",
                                 "i & 6 == 2 and not isnan(b)",
                                 "a < b",
                                 "a <= b",
                                 "a == b",
                                 "abs(a - b) > 9",
                                 "(i < j) ^ (i >= 2 * j) ^ (i != j)",
                                 "-a * b / i + a ** 2",
                                 "sqrt(a) >= sqrt(b)",
                                 "a // b",
                                 "a % b",
                                 "a ** 3",
                                 "a ** b",
                                 "min(a, b)",
                                 "max(a, b)",
                                 "a and b or i",
                                 "floor(a)",
                                 "ceil(a)",
                                 "round(a)",
                                 "exp(a)",
                                 "log(a)",
                                 "log10(a)",
                                 "sin(a)",
                                 "cos(a)",
                                 "hypot(a, b)",
                                 "atan2(a, b)",
                                 "degrees(a) - radians(b)",
                                 "where(isnan(a / b), i, a)",
                                 "i * j - abs(i) + ~j",
                                 "i // j + i % j",
                                 "(i << j) ^ (i >> j) | -i",
                                 "min(i, j) + max(i, 3) ** 3",
                                 "where(i, i and j, i or j)"}) {
    expect_equal_targets(fmt::format(R"({{"name": "mask", "keep": "{}"}})", expression),
                         /*step_count=*/3, 3 * kTypeCount);
    expect_equal_targets(
        fmt::format(R"({{"name": "derive", "variable": "x", "expression": "{}", "output": false}})",
                    expression),
        /*step_count=*/3, 3 * kTypeCount);
  }
}

TEST(SimdTargetsTest, SandboxCopiesOnlyValidCellsAndAcceptsOnlyFiniteValues) {
  constexpr std::int64_t kWordCount = 5;
  constexpr std::int64_t kCellCount = kWordCount * kCellsPerValidityWord;
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 10 * kTypeCount; ++iteration) {
    const auto type = static_cast<DataType>(iteration % kTypeCount);
    alignas(64) std::array<double, kCellCount> values{};
    for (double& value : values) {
      const std::uint64_t bits = random();
      value = std::array{std::bit_cast<double>(bits), HUGE_VAL, -HUGE_VAL,
                         kMissing}[bits % 3 == 0 ? random() % 4 : 0];
    }
    const std::array<std::uint64_t, kWordCount> validity{random(), 0, UINT64_MAX, random(),
                                                         random() >> 27};
    auto expected_bytes = std::bit_cast<std::array<std::byte, sizeof(values)>>(values);
    std::array<std::uint64_t, kWordCount> expected_validity{};
    for (std::int64_t cell = 0; cell < kCellCount; ++cell) {
      if (get_bit(validity.data(), cell)) {
        set_bit_if(std::isfinite(values[cell]), expected_validity.data(), cell);
      } else {
        std::memset(&expected_bytes[cell * get_element_bytes(type)], 0, get_element_bytes(type));
      }
    }
    for_each_simd_target([&] {
      alignas(64) std::array<std::byte, sizeof(values)> output{};
      output.fill(std::byte{0xff});
      std::array<std::uint64_t, kWordCount> output_validity{};
      const MutableColumn target{output.data(), output_validity.data()};
      sandbox::export_valid_cells({type, 1, 0, values.data(), validity.data()}, kWordCount, target);
      EXPECT_EQ(
          std::memcmp(output.data(), expected_bytes.data(), kCellCount * get_element_bytes(type)),
          0);
      EXPECT_EQ(output_validity, validity);
      sandbox::import_finite_values(values, target);
      EXPECT_TRUE(std::ranges::equal(output, std::as_bytes(std::span(values))));
      EXPECT_EQ(output_validity, expected_validity);
    });
  }
}

}  // namespace
}  // namespace nearcut
