#include "filters/space/area_weights.h"

#include "filters/common/deterministic_math.h"
#include "filters/regrid/axis_weights.h"
#include "stream/buffer.h"

namespace nearcut {

CellWeights::CellWeights(const Grid& grid, bool uses_area)
    : is_area(uses_area),
      lat(grid.lat->size(), 1),
      lon(grid.lon->size() + kCellsPerValidityWord, 1) {
  const auto set_factors = [](const Axis& axis, double scale, std::vector<double>& factors) {
    for (std::int64_t index = 0; index < axis.size(); ++index) {
      factors[index] =
          scale * compute_interval_weight(axis, axis.lower_bounds[index], axis.upper_bounds[index]);
    }
  };
  if (is_area) {
    set_factors(*grid.lat, kEarthRadiusKilometres * kEarthRadiusKilometres * kRadiansPerDegree,
                lat);
    set_factors(*grid.lon, 1, lon);
  }
}

}  // namespace nearcut
