#pragma once

#include <optional>

#include "grid/grid.h"
#include "sources/native/projection.h"

// Translates between the attributes of a CF grid mapping (CF appendix F) and PROJ's parameters.
// `metres_per_unit` is that of the coordinates, in which CF states false eastings and northings.

namespace nearcut {

/// The attributes that may state a projection as text, in order of preference.
inline constexpr const char* kProjectionTextNames[] = {
    "crs_wkt",      "spatial_ref", "proj4text",   "proj4",     "proj4_params",
    "proj4_string", "proj4string", "proj_params", "epsg_code", "srid"};

/// The result has no ellipsoid unless `mapping` states one. Returns ErrorCode::invalid_argument for
/// an unknown mapping or a missing parameter.
[[nodiscard]] Result<ProjectionParameters> convert_cf_to_projection(const Attributes& mapping,
                                                                    double metres_per_unit);

/// Returns no attributes if CF cannot state the projection.
[[nodiscard]] Attributes convert_projection_to_cf(const ProjectionParameters& parameters,
                                                  double metres_per_unit);

}  // namespace nearcut
