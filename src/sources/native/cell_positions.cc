#include "sources/native/cell_positions.h"

#include <algorithm>

#include "sources/cf/axes.h"
#include "sources/cf/cell_edges.h"

namespace nearcut {
namespace {

/// Halos are up to four cells wide, and repeat the cells next to the opposite one.
constexpr std::int64_t kBorderWidth = 8;
/// Two centres are equal within this part of the distance to their nearest neighbours.
constexpr double kMaxRepeatedDistance = 0.02;

struct BorderCell {
  Vector3 centre;
  /// The position along a direction that no grid line follows.
  double key = 0;
  double tolerance = 0;
  std::int64_t depth = 0;
  std::int64_t index = 0;
};

/// Removes the positions of each 2 x 2 cells that have the same one, except at a pole.
void remove_constant_blocks(CellPositions& positions) {
  const std::int64_t width = positions.column_count;
  std::vector<bool> is_constant(positions.row_count * width);
  for (std::int64_t cell = 0; cell + width + 1 < std::ssize(is_constant); ++cell) {
    const std::array block = {cell, cell + 1, cell + width, cell + width + 1};
    const auto is_equal = [&](std::int64_t other) {
      return positions.lon.get_value(other) == positions.lon.get_value(cell) &&
             positions.lat.get_value(other) == positions.lat.get_value(cell);
    };
    if (std::ranges::all_of(block, is_equal) && (cell + 1) % width != 0) {
      std::ranges::for_each(block, [&](std::int64_t other) { is_constant[other] = true; });
    }
  }
  for (std::int64_t cell = 0; cell < std::ssize(is_constant); ++cell) {
    if (is_constant[cell] || !(std::abs(positions.lat.get_value(cell)) <= 90 + kAngleTolerance) ||
        !(std::abs(positions.lon.get_value(cell)) <= 2 * kFullCircle)) {
      positions.lat.set_value(cell, kNan);
      positions.lon.set_value(cell, kNan);
    }
  }
}

}  // namespace

Result<CellPositions> CellPositions::read(const NativeArrays& arrays,
                                          const std::array<const CfAxis*, 2>& axes) {
  CellPositions positions{axes[0]->axis.size(), axes[1]->axis.size()};
  for (const auto& [array, values] :
       {std::pair(&arrays.lat, &positions.lat), std::pair(&arrays.lon, &positions.lon)}) {
    if (array->has_value()) {
      NEARCUT_ASSIGN_OR_RETURN(*values, CellArray::read(**array, arrays.dimensions, axes,
                                                        get_degrees_per_unit(**array)));
    }
  }
  if (!positions.lat.empty()) {
    remove_constant_blocks(positions);
  }
  return positions;
}

std::optional<Vector3> CellPositions::find_centre(std::int64_t row, std::int64_t column) const {
  const std::int64_t cell = row * column_count + column;
  if (row < 0 || row >= row_count || column < 0 || column >= column_count ||
      std::isnan(lat.get_value(cell))) {
    return std::nullopt;
  }
  return make_unit_vector(lat.get_value(cell), lon.get_value(cell));
}

std::optional<Vector3> CellPositions::derive_vertex(std::int64_t row, std::int64_t column) const {
  constexpr std::array<std::array<int, 2>, 9> kShifts = {
      {{0, 0}, {1, 0}, {-1, 0}, {0, 1}, {0, -1}, {1, 1}, {1, -1}, {-1, 1}, {-1, -1}}};
  for (const auto [row_shift, column_shift] : kShifts) {
    Vector3 sum;
    int centre_count = 0;
    std::optional<Vector3> pole;
    for (const int cell : {0, 1, 2, 3}) {
      const int is_upper = cell / 2;
      const int is_right = cell % 2;
      const auto centre =
          find_centre(row - 1 + row_shift + is_upper, column - 1 + column_shift + is_right);
      if (!centre) {
        break;
      }
      const double weight =
          (0.5 + row_shift * (1 - 2 * is_upper)) * (0.5 + column_shift * (1 - 2 * is_right));
      sum = sum + weight * *centre;
      // A row of centres on a pole has no cells beyond it.
      pole = weight > 0.5 && is_at_pole(*centre) ? centre : pole;
      ++centre_count;
    }
    if (centre_count == 4) {
      return pole.value_or(normalize_vector(sum));
    }
  }
  return std::nullopt;
}

std::vector<std::int64_t> find_repeated_cells(
    std::int64_t row_count, std::int64_t column_count,
    const std::function<std::optional<Vector3>(std::int64_t, std::int64_t)>& find_centre) {
  std::vector<BorderCell> cells;
  for (std::int64_t row = 0; row < row_count; ++row) {
    const std::int64_t row_depth = std::min(row, row_count - 1 - row);
    for (std::int64_t column = 0; column < column_count; ++column) {
      const std::int64_t column_depth = std::min(column, column_count - 1 - column);
      const auto centre = std::min(row_depth, column_depth) < kBorderWidth
                              ? find_centre(row, column)
                              : std::nullopt;
      if (!centre) {
        continue;
      }
      const auto measure_distance = [&](std::int64_t other_row, std::int64_t other_column) {
        const auto other = find_centre(other_row, other_column);
        return other ? std::sqrt(compute_squared_distance(*centre, *other)) : 0;
      };
      // The neighbour on one side of a fold may be the same cell.
      const double spacing =
          std::min(std::max(measure_distance(row - 1, column), measure_distance(row + 1, column)),
                   std::max(measure_distance(row, column - 1), measure_distance(row, column + 1)));
      // The cells of a row on a pole have one centre, but are distinct.
      if (!is_at_pole(*centre)) {
        cells.push_back({*centre, compute_dot_product(*centre, {0.48, 0.6, 0.64}),
                         kMaxRepeatedDistance * spacing, row_depth + column_depth,
                         row * column_count + column});
      }
    }
  }
  std::ranges::sort(cells, {}, &BorderCell::key);
  std::vector<std::int64_t> repeated;
  for (auto cell = cells.begin(); cell != cells.end(); ++cell) {
    for (auto other = std::next(cell);
         other != cells.end() && other->key - cell->key <= cell->tolerance; ++other) {
      const double tolerance = std::min(cell->tolerance, other->tolerance);
      if (compute_squared_distance(cell->centre, other->centre) <= tolerance * tolerance) {
        const bool is_outer =
            std::pair(cell->depth, other->index) < std::pair(other->depth, cell->index);
        repeated.push_back(is_outer ? cell->index : other->index);
      }
    }
  }
  std::ranges::sort(repeated);
  return repeated;
}

}  // namespace nearcut
