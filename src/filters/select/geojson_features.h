#pragma once

#include <optional>
#include <string>
#include <vector>

#include "filters/select/geojson.h"

namespace nearcut {

struct Features {
  /// A feature without a location has no polygon.
  std::vector<std::vector<Polygon>> polygons;
  /// Empty without a label property.
  std::vector<std::string> labels;
};

/// Reads each member of a FeatureCollection or GeometryCollection, or else `object` as the only
/// feature. The label "id" falls back on the member of that name.
[[nodiscard]] Result<Features> parse_geojson_features(
    const Json& object, LongEdgeRule rule, const std::optional<std::string>& label_property);

}  // namespace nearcut
