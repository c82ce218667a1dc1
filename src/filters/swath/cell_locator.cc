#include "filters/swath/cell_locator.h"

#include "filters/common/column_kernels.h"
#include "grid/swath/pixel_position.h"

#ifndef NEARCUT_FILTERS_SWATH_CELL_LOCATOR_ONCE
#define NEARCUT_FILTERS_SWATH_CELL_LOCATOR_ONCE
namespace nearcut {

/// The cells of a region along one axis.
struct AxisWindow {
  /// Only for uniform cells.
  UniformCells cells;
  double relative_shift = 0;
  std::int64_t first_index = 0;
  std::int64_t cell_count = 0;
  /// Is added to a negative index within the region.
  std::int64_t period = 0;
};

}  // namespace nearcut
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/swath/cell_locator.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

HWY_INLINE DoubleVector broadcast_number(auto number) {
  return hn::Set(kDoubles, static_cast<double>(number));
}

/// Like shift_position().
HWY_INLINE DoubleVector shift_positions(DoubleVector degrees, double relative_shift) {
  const DoubleVector powers_of_two =
      hn::And(degrees, broadcast_number(std::bit_cast<double>(kExponentBits)));
  return hn::Add(degrees, hn::Max(hn::Mul(powers_of_two, broadcast_number(relative_shift)),
                                  broadcast_number(kEdgeTolerance)));
}

HWY_INLINE DoubleVector find_indices(DoubleVector distances, const AxisWindow& window) {
  return hn::Sub(hn::Floor(hn::Mul(distances, broadcast_number(1 / window.cells.width))),
                 broadcast_number(window.first_index));
}

HWY_INLINE DoubleMask is_in_window(DoubleVector indices, const AxisWindow& window) {
  return hn::And(hn::Ge(indices, hn::Zero(kDoubles)),
                 hn::Lt(indices, broadcast_number(window.cell_count)));
}

}  // namespace

void locate_in_uniform_cells(const double* lat, const double* lon, const AxisWindow rows,
                             const AxisWindow columns, std::span<std::uint64_t> pixels,
                             std::int32_t* cells) {
  const hn::Rebind<std::int32_t, DoubleTag> integers;
  for (std::size_t word = 0; word < pixels.size(); ++word) {
    if (pixels[word] == 0) {
      continue;
    }
    pixels[word] &= compute_bitmap_word(kDoubles, [&](std::int64_t cell) HWY_ATTR {
      const std::size_t index = word * kCellsPerValidityWord + cell;
      const DoubleVector y =
          hn::Min(shift_positions(hn::Load(kDoubles, lat + index), rows.relative_shift),
                  broadcast_number(kMaxShiftedLatitude));
      const DoubleVector row = find_indices(hn::Sub(y, broadcast_number(rows.cells.origin)), rows);
      DoubleVector x =
          hn::Sub(shift_positions(hn::Load(kDoubles, lon + index), columns.relative_shift),
                  broadcast_number(columns.cells.origin));
      x = hn::Sub(x, hn::Mul(hn::Floor(hn::Mul(x, broadcast_number(1 / kFullCircle))),
                             broadcast_number(kFullCircle)));
      DoubleVector column = find_indices(x, columns);
      column = hn::Add(column, hn::IfThenElseZero(hn::Lt(column, hn::Zero(kDoubles)),
                                                  broadcast_number(columns.period)));
      const DoubleMask is_inside = hn::And(is_in_window(row, rows), is_in_window(column, columns));
      const DoubleVector indices =
          hn::Add(hn::Mul(row, broadcast_number(columns.cell_count)), column);
      hn::StoreU(hn::DemoteTo(integers, hn::IfThenElseZero(is_inside, indices)), integers,
                 cells + index);
      return is_inside;
    });
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

/// `edge_limit` is the magnitude at which the edges of the axis are clipped.
std::optional<UniformCells> find_uniform_cells(const Axis& axis, double edge_limit) {
  const std::vector<double>& lower = axis.lower_bounds;
  const std::vector<double>& upper = axis.upper_bounds;
  const double width = axis.size() > 2
                           ? (lower.back() - upper.front()) / static_cast<double>(axis.size() - 2)
                           : std::max(upper.front() - lower.front(), upper.back() - lower.back());
  const UniformCells cells{upper.front() - width, width};
  const auto is_edge = [&](std::int64_t index, double edge) {
    const double expected = cells.origin + static_cast<double>(index) * width;
    return std::abs(std::clamp(expected, -edge_limit, edge_limit) - edge) < kEdgeTolerance / 10;
  };
  for (std::int64_t index = 0; index < axis.size(); ++index) {
    if (!is_edge(index, lower[index]) || !is_edge(index + 1, upper[index])) {
      return std::nullopt;
    }
  }
  return cells;
}

/// Returns the index in `window` of the cell that holds `position`, or a negative number.
/// `last_index` is the result of the previous search on the whole axis.
std::int64_t search_cell(const Axis& axis, const AxisWindow& window, double position,
                         std::int64_t& last_index) {
  const auto contains_position = [&](std::int64_t index) {
    return axis.lower_bounds[index] <= position && position < axis.upper_bounds[index];
  };
  if (!contains_position(last_index)) {
    const auto next = std::ranges::upper_bound(axis.lower_bounds, position);
    last_index = std::max<std::int64_t>(next - axis.lower_bounds.begin() - 1, 0);
    if (!contains_position(last_index)) {
      return -1;
    }
  }
  std::int64_t index = last_index - window.first_index;
  index += index < 0 ? window.period : 0;
  return index < window.cell_count ? index : -1;
}

}  // namespace

CellLocator::CellLocator(const Grid& grid)
    : lat_(*grid.lat),
      lon_(*grid.lon),
      uniform_rows_(find_uniform_cells(lat_, -kSouthPole)),
      uniform_columns_(find_uniform_cells(lon_, HUGE_VAL)) {}

void CellLocator::locate_pixels(const Column& lat, const Column& lon, const Region& region,
                                std::span<std::uint64_t> pixels, std::int32_t* cells) const {
  alignas(64) std::array<double, kBlockPixelCount> latitudes;
  alignas(64) std::array<double, kBlockPixelCount> longitudes;
  const std::size_t pixel_count = pixels.size() * kCellsPerValidityWord;
  unpack_column(lat, std::span(latitudes).first(pixel_count));
  unpack_column(lon, std::span(longitudes).first(pixel_count));
  const AxisWindow rows{uniform_rows_.value_or(UniformCells()),
                        get_relative_shift(lat.type, lat.scale, lat.offset), region.lat.begin,
                        region.lat.size()};
  const AxisWindow columns{uniform_columns_.value_or(UniformCells()),
                           get_relative_shift(lon.type, lon.scale, lon.offset),
                           wrap_index(region.lon.begin, lon_.size()), count_columns(region),
                           lon_.is_periodic ? lon_.size() : 0};
  if (uniform_rows_ && uniform_columns_) {
    NEARCUT_DISPATCH(locate_in_uniform_cells)
    (latitudes.data(), longitudes.data(), rows, columns, pixels, cells);
    return;
  }
  std::int64_t last_row = 0;
  std::int64_t last_column = 0;
  for (std::size_t word = 0; word < pixels.size(); ++word) {
    visit_set_bits(std::exchange(pixels[word], 0), [&](int bit) {
      const std::size_t index = word * kCellsPerValidityWord + bit;
      const double y = shift_position(latitudes[index], rows.relative_shift);
      const double x = shift_position(longitudes[index], columns.relative_shift);
      const double turns = std::floor((x - lon_.lower_bounds.front()) / kFullCircle);
      const std::int64_t row = search_cell(lat_, rows, std::min(y, kMaxShiftedLatitude), last_row);
      const std::int64_t column = search_cell(lon_, columns, x - kFullCircle * turns, last_column);
      cells[index] = static_cast<std::int32_t>(row * columns.cell_count + column);
      set_bit_if(row >= 0 && column >= 0, &pixels[word], bit);
    });
  }
}

}  // namespace nearcut
#endif
