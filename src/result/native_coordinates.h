#pragma once

#include <string_view>
#include <vector>

#include "result/description.h"

// The two-dimensional coordinates of a result on a native grid: `lat` and `lon`, in this order, and
// then any of `lat_bnds`, `lon_bnds` and `cell_area`. A description holds their compressed
// geometry, from which a client decodes them.

namespace nearcut {

/// The last dimension of the corners of cells, of size 4.
inline constexpr std::string_view kCornerDimension = "vertices";
inline constexpr std::string_view kCellAreaName = "cell_area";
/// Reading fewer rows at once would decode each tile repeatedly.
inline constexpr std::int64_t kNativeBandRowCount = 64;

/// Returns an axis y or x as results have it, with the name of its dimension in the source files
/// unless that is taken.
[[nodiscard]] Axis name_native_axis(const Axis& axis, const Schema& schema);

/// Requires the axes of `description`, and that the grid of `schema` has a geometry.
void add_native_coordinates(const Schema& schema, ResultDescription& description);

/// Returns whether the functions below accept `coordinate`.
[[nodiscard]] bool is_native_coordinate(const ResultVariable& coordinate,
                                        const ResultDescription& description);

[[nodiscard]] std::vector<std::int64_t> get_native_shape(const ResultVariable& coordinate,
                                                         const ResultDescription& description);

/// Returns the values of a rectangle in row-major order.
[[nodiscard]] std::vector<double> read_native_coordinate(const ResultVariable& coordinate,
                                                         const ResultDescription& description,
                                                         IndexRange rows, IndexRange columns);

}  // namespace nearcut
