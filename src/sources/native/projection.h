#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/result.h"

// The use of PROJ. Only clients load it, and only for a source with a projected or rotated grid.

namespace nearcut {

/// The parameters of a PROJ string, without their "+". Lengths are in metres, and the ellipsoid is
/// "a" and "b".
using ProjectionParameters = std::map<std::string, std::string>;

struct ParsedProjection {
  ProjectionParameters parameters;
  /// The unit of the coordinates that the text states.
  double metres_per_unit = 1;
};

[[nodiscard]] std::string format_projection(const ProjectionParameters& parameters);

/// Reads WKT, a PROJ string or an authority code. Datum shifts are dropped.
[[nodiscard]] Result<ParsedProjection> parse_projection_text(const std::string& text);

/// Returns the WKT of the coordinate system.
[[nodiscard]] Result<std::string> format_projection_wkt(const ProjectionParameters& parameters);

[[nodiscard]] bool is_rotated_pole(const ProjectionParameters& parameters);

/// Not thread-safe.
class Projection {
 public:
  [[nodiscard]] static Result<Projection> create(const ProjectionParameters& parameters);

  /// Replaces `x` and `y`, in metres or rotated degrees, by longitudes and latitudes in degrees. A
  /// point that is not on the Earth becomes NaN.
  void unproject_points(std::span<double> x, std::span<double> y) const;

 private:
  /// A PJ, which keeps its context alive.
  std::shared_ptr<void> operation_;
  bool is_angular_ = false;
};

}  // namespace nearcut
