#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "grid/calendar.h"
#include "grid/data_type.h"

namespace nearcut {

/// The period of longitudes, in degrees.
inline constexpr double kFullCircle = 360;

/// Descriptive CF attributes, such as units or flag_masks. Packing attributes are not among them.
using AttributeValue = std::variant<std::string, std::vector<double>>;
using Attributes = std::map<std::string, AttributeValue, std::less<>>;

/// Returns the attribute `name`, or an empty value unless it exists and has the type `T`.
template <typename T>
[[nodiscard]] T get_attribute(const Attributes& attributes, std::string_view name) {
  const auto entry = attributes.find(name);
  const T* value = entry == attributes.end() ? nullptr : std::get_if<T>(&entry->second);
  return value == nullptr ? T() : *value;
}

/// A further coordinate along an axis, such as the latitude of each point of a ship track. One
/// named "time" holds time values.
struct AuxiliaryCoordinate {
  std::string name;
  std::vector<double> values;
  Attributes attributes;
};

class HorizontalGeometry;

struct Axis {
  /// The dimension's name in outputs: "time", "level", "lat" or "lon", unless a filter has
  /// replaced the axis by another one, such as "point", "bin" or "month".
  std::string name;
  /// False for an absent or reduced axis, which has one element and is no dimension of outputs.
  /// A reduced axis has bounds that state the reduced extent; an absent one has none.
  bool is_dimension = true;
  /// Cell centres. Time, latitude and longitude increase strictly.
  std::vector<double> values;
  /// Cell edges. Latitude and longitude always have them; other axes may leave them empty.
  std::vector<double> lower_bounds;
  std::vector<double> upper_bounds;
  /// The coordinate's type in the source files, which sets the precision of comparisons.
  DataType stored_type = DataType::float64;
  /// 2 ulp of the dataset's largest stored coordinate. A smaller overlap counts as none.
  double overlap_tolerance = 0;
  /// True for a longitude axis that covers the whole circle.
  bool is_periodic = false;
  Attributes attributes;
  std::vector<AuxiliaryCoordinate> auxiliary_coordinates;
  /// True for the time axis of a dataset whose bounds may be either the periods of its steps, or
  /// the first and last samples within longer periods. Weights by duration must be refused.
  bool has_ambiguous_durations = false;
  /// Set on the axes "y" and "x" of a projected, rotated or curvilinear grid, whose first cell is
  /// row or column `geometry_offset` of the geometry. See grid/geometry/native_grid.h.
  std::shared_ptr<const HorizontalGeometry> geometry;
  std::int64_t geometry_offset = 0;

  [[nodiscard]] std::int64_t size() const { return static_cast<std::int64_t>(values.size()); }
};

/// The four axes of a dataset or a stream. None is null.
struct Grid {
  Calendar calendar = Calendar::standard;
  std::shared_ptr<const Axis> time;
  std::shared_ptr<const Axis> level;
  std::shared_ptr<const Axis> lat;
  std::shared_ptr<const Axis> lon;
};

[[nodiscard]] inline bool has_geometry(const Grid& grid) {
  return grid.lat->geometry != nullptr && grid.lon->geometry != nullptr;
}

}  // namespace nearcut
