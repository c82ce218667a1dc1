// The built-in filter `gradient` as a registered filter, for grids without gaps.

#include <array>
#include <cmath>
#include <nearcut/filter.hpp>
#include <numbers>
#include <vector>

namespace {

using nearcut::plugin::Block;

constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kKilometresPerDegree = 6371 * kRadiansPerDegree;

/// Differences are one-sided at the ends of an axis.
std::int64_t find_neighbour(const double* coordinates, std::int64_t index, int direction) {
  return std::isnan(coordinates[index + direction]) ? index : index + direction;
}

double invert_distance(double degrees) {
  return 1 / (kKilometresPerDegree * (degrees < 0 ? degrees + 360 : degrees));
}

double compute_inverse_span(const double* coordinates, std::int64_t index) {
  return invert_distance(coordinates[find_neighbour(coordinates, index, 1)] -
                         coordinates[find_neighbour(coordinates, index, -1)]);
}

NEARCUT_VECTORIZED void compute_inverse_widths(const Block& block, double* __restrict output) {
  for (std::int64_t x = 0; x < block.column_count; ++x) {
    output[x] = invert_distance(block.longitudes[x + 1] - block.longitudes[x - 1]);
  }
  for (const std::int64_t x : {std::int64_t{0}, block.column_count - 1}) {
    output[x] = compute_inverse_span(block.longitudes, x);
  }
}

NEARCUT_VECTORIZED void compute_row(const Block& block, std::int64_t row,
                                    const double* inverse_spans, double* __restrict output) {
  const double* south = block.get_input_row(0, find_neighbour(block.latitudes, row, -1));
  const double* centre = block.get_input_row(0, row);
  const double* north = block.get_input_row(0, find_neighbour(block.latitudes, row, 1));
  const double secant = 1 / std::cos(block.latitudes[row] * kRadiansPerDegree);
  const double inverse_height = compute_inverse_span(block.latitudes, row);
  const auto compute_cell = [=](std::int64_t west, std::int64_t x, std::int64_t east) {
    const double zonal = (centre[east] - centre[west]) * inverse_spans[x] * secant;
    const double meridional = (north[x] - south[x]) * inverse_height;
    // The last term propagates a missing centre.
    return std::sqrt(zonal * zonal + meridional * meridional) + 0 * centre[x];
  };
  for (std::int64_t x = 0; x < block.column_count; ++x) {
    output[x] = compute_cell(x - 1, x, x + 1);
  }
  for (const std::int64_t x : {std::int64_t{0}, block.column_count - 1}) {
    output[x] = compute_cell(find_neighbour(block.longitudes, x, -1), x,
                             find_neighbour(block.longitudes, x, 1));
  }
}

struct Gradient : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "registered_gradient";
  static constexpr std::uint32_t kHalo = 1;
  static constexpr std::array kOutputs = {nearcut_output{"gradient", "gradient", "{input} km-1"}};

  static void process(const Block& block) {
    std::vector<double> inverse_spans(block.column_count);
    compute_inverse_widths(block, inverse_spans.data());
    for (std::int64_t row = 0; row < block.row_count; ++row) {
      compute_row(block, row, inverse_spans.data(), block.get_output_row(0, row));
    }
  }
};

}  // namespace

NEARCUT_EXPORT_FILTER(Gradient)
