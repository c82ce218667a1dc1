#pragma once

#include <array>
#include <cmath>

#include "filters/common/deterministic_math.h"

// Points and polygons on the unit sphere, with the same bits on every host.

namespace nearcut {

struct Vector3 {
  double x = 0;
  double y = 0;
  double z = 0;

  friend Vector3 operator+(Vector3 left, Vector3 right) {
    return {left.x + right.x, left.y + right.y, left.z + right.z};
  }
  friend Vector3 operator-(Vector3 left, Vector3 right) {
    return {left.x - right.x, left.y - right.y, left.z - right.z};
  }
  friend Vector3 operator*(double factor, Vector3 vector) {
    return {factor * vector.x, factor * vector.y, factor * vector.z};
  }
};

/// The corners of a cell, in either order around it. Its edges are arcs of great circles.
using Quadrilateral = std::array<Vector3, 4>;

[[nodiscard]] inline double compute_dot_product(Vector3 left, Vector3 right) {
  return left.x * right.x + left.y * right.y + left.z * right.z;
}

[[nodiscard]] inline Vector3 compute_cross_product(Vector3 left, Vector3 right) {
  return {left.y * right.z - left.z * right.y, left.z * right.x - left.x * right.z,
          left.x * right.y - left.y * right.x};
}

/// Returns the square of the length of the chord.
[[nodiscard]] inline double compute_squared_distance(Vector3 left, Vector3 right) {
  return compute_dot_product(left - right, left - right);
}

[[nodiscard]] inline Vector3 normalize_vector(Vector3 vector) {
  return 1 / std::sqrt(compute_dot_product(vector, vector)) * vector;
}

[[nodiscard]] inline Vector3 make_unit_vector(double lat_degrees, double lon_degrees) {
  const double radius = compute_cosine(lat_degrees * kRadiansPerDegree);
  return {radius * compute_cosine(lon_degrees * kRadiansPerDegree),
          radius * compute_sine(lon_degrees * kRadiansPerDegree),
          compute_sine(lat_degrees * kRadiansPerDegree)};
}

[[nodiscard]] inline double compute_latitude(Vector3 vector) {
  return compute_arctangent(vector.z, std::sqrt(vector.x * vector.x + vector.y * vector.y)) /
         kRadiansPerDegree;
}

[[nodiscard]] inline double compute_longitude(Vector3 vector) {
  return compute_arctangent(vector.y, vector.x) / kRadiansPerDegree;
}

/// Returns whether the longitude of `vector` is only rounding error. The limit is 6 mm.
[[nodiscard]] inline bool is_at_pole(Vector3 vector) {
  return vector.x * vector.x + vector.y * vector.y < 1e-18;
}

/// Returns a positive value if the three points run anticlockwise, as seen from outside.
[[nodiscard]] inline double compute_orientation(Vector3 first, Vector3 second, Vector3 third) {
  return compute_dot_product(first, compute_cross_product(second - first, third - first));
}

/// In steradians, with the sign of compute_orientation().
[[nodiscard]] inline double compute_triangle_area(Vector3 first, Vector3 second, Vector3 third) {
  const double height = compute_orientation(first, second, third);
  const double width = 1 + compute_dot_product(first, second) + compute_dot_product(second, third) +
                       compute_dot_product(third, first);
  // Three terms of the series are exact for triangles of up to 80,000 km2.
  if (std::abs(height) < 1e-3 * width) {
    const double tangent = height / width;
    return 2 * tangent * (1 - tangent * tangent * (1.0 / 3 - tangent * tangent / 5));
  }
  return 2 * compute_arctangent(height, width);
}

[[nodiscard]] inline double compute_signed_area(const Quadrilateral& corners) {
  return compute_triangle_area(corners[0], corners[1], corners[2]) +
         compute_triangle_area(corners[0], corners[2], corners[3]);
}

}  // namespace nearcut
