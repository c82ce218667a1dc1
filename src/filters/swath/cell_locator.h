#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "grid/grid.h"
#include "grid/region.h"
#include "stream/buffer.h"

namespace nearcut {

/// An axis whose cell i spans [origin + i * width, origin + (i + 1) * width), up to the poles.
struct UniformCells {
  double origin = 0;
  double width = 1;
};

/// Finds the cells of a latitude-longitude grid in which pixels are centred. A pixel on an edge
/// belongs to the northern or eastern cell, and one at the North Pole to the cell south of it.
class CellLocator {
 public:
  /// The most pixels of one call.
  static constexpr std::int64_t kBlockPixelCount = 512;

  /// The axes of `grid` have bounds, and must outlive this object.
  explicit CellLocator(const Grid& grid);

  /// Returns the number of distinct columns of `region`, which may span more than one turn.
  [[nodiscard]] std::int64_t count_columns(const Region& region) const {
    return std::min(region.lon.size(), lon_.size());
  }

  /// Clears the bits of `pixels` whose position is in no cell of `region`. For the others, writes
  /// row * count_columns() + column within `region` to `cells`.
  void locate_pixels(const Column& lat, const Column& lon, const Region& region,
                     std::span<std::uint64_t> pixels, std::int32_t* cells) const;

 private:
  const Axis& lat_;
  const Axis& lon_;
  std::optional<UniformCells> uniform_rows_;
  std::optional<UniformCells> uniform_columns_;
};

}  // namespace nearcut
