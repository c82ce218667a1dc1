#include "storage/chunk_statistics.h"

#include <cmath>

#include "base/simd_test_support.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

template <typename T>
bool may_satisfy(DataType type, const std::vector<T>& values, const Packing& packing,
                 double inclusive_min, double inclusive_max) {
  return may_satisfy_constraint(compute_chunk_statistics(type, std::as_bytes(std::span(values))),
                                type, packing, {0, inclusive_min, inclusive_max});
}

TEST(ChunkStatisticsTest, IgnoresFillValuesAtEitherExtreme) {
  const std::vector<std::int8_t> values = {-128, 2, 3, 127, 3};
  const Packing packing{.missing_values = {-128, 127}};
  EXPECT_FALSE(may_satisfy(DataType::int8, values, packing, 4, kInfinity));
  EXPECT_FALSE(may_satisfy(DataType::int8, values, packing, -kInfinity, 1));
  EXPECT_TRUE(may_satisfy(DataType::int8, values, packing, 3, kInfinity));
  EXPECT_TRUE(may_satisfy(DataType::int8, values, {}, 4, kInfinity));
}

TEST(ChunkStatisticsTest, IgnoresNan) {
  std::vector<float> values(37, NAN);
  EXPECT_FALSE(may_satisfy(DataType::float32, values, {}, -kInfinity, kInfinity));
  values[5] = 2.5;
  EXPECT_TRUE(may_satisfy(DataType::float32, values, {}, 2.5, 2.5));
  EXPECT_FALSE(may_satisfy(DataType::float32, values, {}, 2.6, kInfinity));
}

TEST(ChunkStatisticsTest, DistinguishesTheSignsOfZero) {
  const std::vector<double> values = {0.0, -0.0};
  EXPECT_FALSE(
      compute_chunk_statistics(DataType::float64, std::as_bytes(std::span(values))).is_constant);
}

TEST(ChunkStatisticsTest, DoNotDependOnTheInstructionSet) {
  std::mt19937_64 random(2);
  for (int iteration = 0; iteration < 9000 && !HasFailure(); ++iteration) {
    SCOPED_TRACE(iteration);
    const auto type = static_cast<DataType>(iteration % 9);
    visit_data_type(type, [&]<typename T>(T) {
      using Limits = std::numeric_limits<T>;
      const std::array<T, 6> special_values{
          T{},           static_cast<T>(-T{}), Limits::quiet_NaN(), Limits::lowest(),
          Limits::max(), Limits::infinity()};
      const std::uint64_t special_count = 1 + random() % special_values.size();
      const std::uint64_t special_period = 1 << random() % 6;
      std::vector<T> values(draw_integer(random, 1, 300));
      for (T& value : values) {
        const std::uint64_t bits = random();
        std::memcpy(&value, &bits, sizeof(T));
        value = random() % special_period == 0 ? special_values[bits % special_count] : value;
      }
      const ByteSpan bytes = std::as_bytes(std::span(values));
      const ChunkStatistics expected = compute_chunk_statistics(type, bytes);
      for_each_simd_target([&] { EXPECT_TRUE(compute_chunk_statistics(type, bytes) == expected); });
    });
  }
}

TEST(ChunkStatisticsTest, NeverExcludesAChunkWithASatisfyingValue) {
  std::mt19937_64 random(1);
  int excluded_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto draw_number = [&] { return static_cast<double>(draw_integer(random, -12, 12)); };
    const auto type = static_cast<DataType>(iteration % 9);
    const Packing packing{0,
                          draw_number() / 7,
                          draw_number(),
                          {draw_number(), draw_number()},
                          draw_number() - 12,
                          draw_number() + 12};
    const double inclusive_min = draw_number();
    const double inclusive_max = inclusive_min + std::abs(draw_number());
    visit_data_type(type, [&]<typename T>(T) {
      std::vector<T> values(draw_integer(random, 1, iteration % 2 == 0 ? 4 : 40));
      bool is_satisfied = false;
      for (T& value : values) {
        value = static_cast<T>(draw_integer(random, -12, 12));
        const auto stored = static_cast<double>(value);
        const double decoded = stored * packing.scale + packing.offset;
        is_satisfied |= std::ranges::count(packing.missing_values, stored) == 0 &&
                        stored >= packing.valid_min && stored <= packing.valid_max &&
                        decoded >= inclusive_min && decoded <= inclusive_max;
      }
      if (!may_satisfy(type, values, packing, inclusive_min, inclusive_max)) {
        EXPECT_FALSE(is_satisfied) << "iteration=" << iteration;
        ++excluded_count;
      }
    });
  }
  EXPECT_GT(excluded_count, 5000);
}

}  // namespace
}  // namespace nearcut::storage_test
