#include "result/value_prediction.h"

#include <array>
#include <cstring>
#include <optional>
#include <random>
#include <tuple>

#include "base/simd_test_support.h"

namespace nearcut {
namespace {

/// Returns rows that resemble each other or not, with runs of missing values.
std::vector<std::byte> draw_values(std::mt19937_64& random, const PredictionLayout& layout) {
  const std::size_t cell_count = layout.row_length * (1 + random() % 20);
  const std::uint64_t run_length = std::array{2, 9, 150, 1 << 30}[random() % 4];
  const std::uint64_t noise_mask = UINT64_MAX >> random() % 64;
  const std::uint64_t column_step = random() % 2 == 0 ? random() : 0;
  std::vector<std::byte> values(cell_count * layout.element_bytes);
  bool is_missing = random() % 4 == 0;
  for (std::size_t cell = 0; cell < cell_count; ++cell) {
    is_missing = is_missing != (random() % run_length == 0);
    const std::uint64_t value =
        is_missing ? layout.missing_value
                   : cell % layout.row_length * column_step + (random() & noise_mask);
    std::memcpy(&values[cell * layout.element_bytes], &value, layout.element_bytes);
  }
  return values;
}

TEST(ValuePredictionTest, EveryInstructionSetWritesTheSamePlanesAndRestoresTheValues) {
  std::mt19937_64 random(1);
  std::array<int, 2> predictor_counts{};
  for (int iteration = 0; iteration < 2000 && !HasFailure(); ++iteration) {
    SCOPED_TRACE(iteration);
    const std::size_t element_bytes = std::size_t{1} << iteration % 4;
    PredictionLayout layout{element_bytes, 1 + random() % 300,
                            random() >> (64 - 8 * element_bytes)};
    const std::vector<std::byte> values = draw_values(random, layout);
    std::optional<std::tuple<Predictor, std::vector<std::uint64_t>, std::vector<std::byte>>>
        expected;
    for_each_simd_target([&] {
      std::vector<std::byte> buffer = values;
      std::vector<std::byte> planes(values.size());
      compute_residual_planes(buffer, /*selects_predictor=*/iteration % 5 != 0, layout,
                              planes.data());
      ++predictor_counts[static_cast<std::size_t>(layout.predictor)];
      std::vector<const std::byte*> plane_starts(element_bytes);
      for (std::size_t index = 0; index < element_bytes; ++index) {
        plane_starts[index] = planes.data() + index * layout.count_valid_values();
      }
      restore_values(plane_starts, layout, buffer);
      EXPECT_TRUE(buffer == values);

      planes.resize(element_bytes * layout.count_valid_values());
      const std::tuple encoding(layout.predictor, layout.validity, planes);
      EXPECT_TRUE(encoding == expected.value_or(encoding));
      expected = encoding;
    });
  }
  EXPECT_GT(std::min(predictor_counts[0], predictor_counts[1]), 50);
}

}  // namespace
}  // namespace nearcut
