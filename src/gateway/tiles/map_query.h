#pragma once

#include <optional>
#include <string>

#include "base/json.h"
#include "gateway/tiles/map_raster.h"
#include "grid/dataset.h"

// Chooses the query from which a raster is drawn. No function does I/O.

namespace nearcut {

/// What a map shows, as its URL states it.
struct MapSelection {
  std::string variable_name;
  /// A full or partial date, a number on an axis such as `month`, or "latest".
  std::string time;
  /// The default is the first.
  std::optional<double> level;
  /// The expression of a filter `mask`, or empty.
  std::string mask;
  bool may_reuse_work = true;
};

struct MapQuery {
  /// Empty if the pixels lie outside the dataset.
  std::string text;
  /// False for flags and directions.
  bool may_average = true;
};

/// Returns true if the resolution for `edges` is the coarsest, as it is up to kMaxCoarseZoom. The
/// query for get_world_edges() then serves those pixels as well as their own.
[[nodiscard]] bool has_coarse_pixels(const PixelEdges& edges);
inline constexpr std::int64_t kMaxCoarseZoom = 2;
[[nodiscard]] PixelEdges get_world_edges();

/// Bounds the result of a MapQuery.
inline constexpr std::size_t kMaxMapResultBytes = 32 * kMebibyte;

/// Returns ErrorCode::invalid_argument unless the cells of `dataset` form a map.
[[nodiscard]] Status check_map_axes(const Dataset& dataset);

/// Returns ErrorCode::invalid_argument if `dataset` lacks the variable, time or level.
[[nodiscard]] Result<MapQuery> make_map_query(const Dataset& dataset, const MapSelection& selection,
                                              const PixelEdges& edges);

/// Returns the dataset's `bounds`, the `times` and `levels` that a MapSelection can name, and the
/// `native_zoom` from which a pixel is smaller than a cell.
[[nodiscard]] Json describe_map_axes(const Dataset& dataset);
[[nodiscard]] std::size_t estimate_map_axes_bytes(const Dataset& dataset);

}  // namespace nearcut
