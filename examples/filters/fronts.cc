// A streaming filter with a halo: 1 where the Sobel gradient is at least `threshold` units per
// kilometre, else 0. Its time mean is the front frequency.

#include <array>
#include <cmath>
#include <nearcut/filter.hpp>
#include <numbers>
#include <stdexcept>

namespace {

using nearcut::plugin::Block;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kKilometresPerDegree = 6371 * kRadiansPerDegree;

struct Fronts : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "fronts";
  static constexpr const char* kDescription = "Marks cells with a strong horizontal gradient";
  static constexpr std::uint32_t kHalo = 1;
  static constexpr std::array kParameters = {nearcut_parameter{"threshold", 0.02}};
  static constexpr std::array kOutputs = {nearcut_output{"front", "front indicator", "1"}};

  static void process(const Block& block) {
    if (block.parameters[0] <= 0) {
      throw std::invalid_argument("'threshold' must be positive");
    }
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      detect_fronts(block, row, block.parameters[0], block.get_output_row(0, row));
    }
  }

  NEARCUT_VECTORIZED static void detect_fronts(const Block& block, std::int64_t row,
                                               double threshold, double* __restrict output) {
    const double* south = block.get_input_row(0, row - 1);
    const double* centre = block.get_input_row(0, row);
    const double* north = block.get_input_row(0, row + 1);
    const double meridional_kilometres =
        (block.latitudes[row + 1] - block.latitudes[row - 1]) * kKilometresPerDegree;
    const double kilometres_per_zonal_degree =
        std::cos(block.latitudes[row] * kRadiansPerDegree) * kKilometresPerDegree;
    for (std::int64_t x = 0; x < block.column_count; ++x) {
      const double difference = block.longitudes[x + 1] - block.longitudes[x - 1];
      const double zonal_degrees = difference < 0 ? difference + 360 : difference;
      const double zonal = (south[x + 1] - south[x - 1] + 2 * (centre[x + 1] - centre[x - 1]) +
                            north[x + 1] - north[x - 1]) /
                           (4 * zonal_degrees * kilometres_per_zonal_degree);
      const double meridional =
          (north[x - 1] - south[x - 1] + 2 * (north[x] - south[x]) + north[x + 1] - south[x + 1]) /
          (4 * meridional_kilometres);
      const double squared_gradient = zonal * zonal + meridional * meridional;
      const double indicator = squared_gradient >= threshold * threshold ? 1 : 0;
      output[x] = std::isnan(squared_gradient + centre[x]) ? NAN : indicator;
    }
  }
};

}  // namespace

NEARCUT_EXPORT_FILTER(Fronts)
