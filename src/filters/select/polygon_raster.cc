#include "filters/select/polygon_raster.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "grid/axis_factory.h"

// The cells of a ring are ranges of the row-major cell index, with one unused index after each row
// so that no range joins two rows.
#include "filters/common/axis_mapping.h"
#include "filters/select/polygon_native.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxCrossingCount = 250000;
constexpr std::int64_t kScansPerRing = 3;
constexpr double kMinTolerance = 1e-11;

std::int64_t count_smaller_values(const Axis& axis, double coordinate) {
  // On an evenly spaced axis, interpolation spares the search.
  const std::vector<double>& values = axis.values;
  if (values.front() < coordinate && coordinate < values.back()) {
    const double share = (coordinate - values.front()) / (values.back() - values.front());
    const auto guess = static_cast<std::int64_t>(share * static_cast<double>(axis.size() - 1)) + 1;
    if (guess < axis.size() && values[guess - 1] < coordinate && coordinate <= values[guess]) {
      return guess;
    }
  }
  return std::ranges::lower_bound(values, coordinate) - values.begin();
}

/// A row, and the longitude at which an edge crosses it.
using Crossing = std::pair<std::int64_t, double>;

/// Sorts by counting the crossings of each row, of which most rows have two.
std::vector<Crossing> sort_crossings(const std::vector<Crossing>& crossings) {
  if (crossings.empty()) {
    return {};
  }
  const auto [first, last] = std::ranges::minmax(crossings, {}, &Crossing::first);
  std::vector<std::ptrdiff_t> offsets(last.first - first.first + 2);
  for (const auto& [row, lon] : crossings) {
    ++offsets[row - first.first + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  std::vector<Crossing> sorted(crossings.size());
  for (const Crossing& crossing : crossings) {
    sorted[offsets[crossing.first - first.first]++] = crossing;
  }
  for (std::ptrdiff_t begin = 0; const std::ptrdiff_t end : offsets) {
    std::ranges::sort(sorted.begin() + std::exchange(begin, end), sorted.begin() + end, {},
                      &Crossing::second);
  }
  return sorted;
}

/// Both arguments are disjoint and ascending.
std::vector<IndexRange> subtract_ranges(const std::vector<IndexRange>& ranges,
                                        const std::vector<IndexRange>& holes) {
  std::vector<IndexRange> remainder;
  for (IndexRange range : ranges) {
    for (auto hole = std::ranges::upper_bound(holes, range.begin, {}, &IndexRange::end);
         hole != holes.end() && hole->begin < range.end; ++hole) {
      remainder.push_back({range.begin, hole->begin});
      range.begin = hole->end;
    }
    remainder.push_back(range);
  }
  return unite_ranges(std::move(remainder));
}

class Rasterizer {
 public:
  explicit Rasterizer(const Grid& grid)
      : lat_(*grid.lat),
        lon_(*grid.lon),
        lat_tolerance_(get_coordinate_tolerance(lat_)),
        lon_tolerance_(get_coordinate_tolerance(lon_)) {}

  Result<std::vector<RowSpan>> find_spans(std::span<const Polygon> polygons) {
    crossing_count_ = 0;
    std::vector<IndexRange> cells;
    for (const Polygon& polygon : polygons) {
      std::vector<IndexRange> holes;
      for (const Ring& ring : std::span(polygon).subspan(1)) {
        NEARCUT_ASSIGN_OR_RETURN(const auto hole, find_ring_cells(ring, /*is_hole=*/true));
        std::ranges::copy(hole, std::back_inserter(holes));
      }
      NEARCUT_ASSIGN_OR_RETURN(const auto outer,
                               find_ring_cells(polygon.front(), /*is_hole=*/false));
      std::ranges::copy(subtract_ranges(outer, unite_ranges(std::move(holes))),
                        std::back_inserter(cells));
    }
    std::vector<RowSpan> spans;
    for (const IndexRange range : unite_ranges(std::move(cells))) {
      const auto begin = static_cast<std::int32_t>(range.begin % get_row_stride());
      spans.push_back({static_cast<std::int32_t>(range.begin / get_row_stride()), begin,
                       begin + static_cast<std::int32_t>(range.size())});
    }
    return spans;
  }

 private:
  [[nodiscard]] std::int64_t get_row_stride() const { return lon_.size() + 1; }

  /// Also scans just south and just north of each row, so that a cell on an edge is in an outer
  /// ring but not in a hole.
  Result<std::vector<IndexRange>> find_ring_cells(const Ring& ring, bool is_hole) {
    const double offset = std::max(lat_tolerance_, kMinTolerance);
    const double margin = std::max(lon_tolerance_, kMinTolerance) * (is_hole ? -1 : 1);
    NEARCUT_ASSIGN_OR_RETURN(auto cells, scan_ring(ring, 0, margin));
    for (const double lat_offset : {-offset, offset}) {
      NEARCUT_ASSIGN_OR_RETURN(const auto offset_cells, scan_ring(ring, lat_offset, margin));
      if (is_hole) {
        cells = subtract_ranges(cells, subtract_ranges(cells, offset_cells));
      } else if (offset_cells != cells) {
        const auto middle = cells.insert(cells.end(), offset_cells.begin(), offset_cells.end());
        std::ranges::inplace_merge(cells, middle, {}, &IndexRange::begin);
      }
    }
    // The scans pass an acute northern or southern vertex at more than `margin`.
    for (const Vertex& vertex : is_hole ? std::span<const Vertex>() : std::span(ring)) {
      for (std::int64_t row = count_smaller_values(lat_, vertex.lat - offset);
           row < lat_.size() && lat_.values[row] <= vertex.lat + offset; ++row) {
        append_interval(row, vertex.lon - margin, vertex.lon + margin, cells);
      }
    }
    return unite_ranges(std::move(cells));
  }

  Result<std::vector<IndexRange>> scan_ring(const Ring& ring, double lat_offset, double margin) {
    std::vector<Crossing> crossings;
    for (std::size_t index = 1; index < ring.size(); ++index) {
      const auto [south, north] =
          std::ranges::minmax(ring[index - 1], ring[index], {}, &Vertex::lat);
      const IndexRange rows{count_smaller_values(lat_, south.lat - lat_offset),
                            count_smaller_values(lat_, north.lat - lat_offset)};
      if ((crossing_count_ += rows.size()) > kScansPerRing * kMaxCrossingCount) {
        return make_error(ErrorCode::invalid_argument,
                          "the polygon edges cross grid rows more than {} times; simplify them",
                          kMaxCrossingCount);
      }
      for (std::int64_t row = rows.begin; row < rows.end; ++row) {
        const double share = (lat_.values[row] + lat_offset - south.lat) / (north.lat - south.lat);
        crossings.emplace_back(row,
                               south.lon + std::clamp(share, 0.0, 1.0) * (north.lon - south.lon));
      }
    }
    crossings = sort_crossings(crossings);
    std::vector<IndexRange> cells;
    cells.reserve(crossings.size() / 2);
    for (std::size_t index = 0; index < crossings.size(); index += 2) {
      append_interval(crossings[index].first, crossings[index].second - margin,
                      crossings[index + 1].second + margin, cells);
    }
    return unite_ranges(std::move(cells));
  }

  /// Appends the cells from `west` to `east`, modulo 360.
  void append_interval(std::int64_t row, double west, double east,
                       std::vector<IndexRange>& cells) const {
    for (auto turn = static_cast<int>(std::ceil((lon_.values.front() - east) / kFullCircle));
         west + kFullCircle * turn <= lon_.values.back(); ++turn) {
      cells.push_back(shift_range({count_smaller_values(lon_, west + kFullCircle * turn),
                                   count_smaller_values(lon_, east + kFullCircle * turn)},
                                  row * get_row_stride()));
    }
  }

  const Axis& lat_;
  const Axis& lon_;
  double lat_tolerance_;
  double lon_tolerance_;
  std::int64_t crossing_count_ = 0;
};

/// Returns the cells of `target` that overlap the `cells` of `source`, moved by `shift` degrees.
IndexRange find_overlapping_range(const Axis& source, IndexRange cells, double shift,
                                  const Axis& target) {
  const double width = std::min(source.upper_bounds[cells.begin] - source.lower_bounds[cells.begin],
                                target.upper_bounds.front() - target.lower_bounds.front());
  const double tolerance =
      std::max(get_coordinate_tolerance(source, width), target.overlap_tolerance);
  const double lower = source.lower_bounds[cells.begin] + shift + tolerance;
  const double upper = source.upper_bounds[cells.end - 1] + shift - tolerance;
  return {std::ranges::lower_bound(target.upper_bounds, lower) - target.upper_bounds.begin(),
          std::ranges::upper_bound(target.lower_bounds, upper) - target.lower_bounds.begin()};
}

/// Returns the runs of adjacent cells of `axis`.
std::vector<IndexRange> list_contiguous_ranges(const Axis& axis) {
  std::vector<IndexRange> ranges;
  for (std::int64_t index = 0; index < axis.size(); ++index) {
    if (index == 0 || !is_adjacent_to_next(axis, index - 1)) {
      ranges.push_back({index, index});
    }
    ++ranges.back().end;
  }
  return ranges;
}

std::vector<RowSpan> list_spans(const std::vector<RowRanges>& rows) {
  std::vector<RowSpan> spans;
  for (std::int32_t row = 0; row < std::ssize(rows); ++row) {
    for (const auto [begin, end] : rows[row]) {
      spans.push_back({row, static_cast<std::int32_t>(begin), static_cast<std::int32_t>(end)});
    }
  }
  return spans;
}

}  // namespace

RowRanges unite_ranges(std::vector<IndexRange> ranges) {
  std::erase_if(ranges, [](IndexRange range) { return range.empty(); });
  if (!std::ranges::is_sorted(ranges, {}, &IndexRange::begin)) {
    std::ranges::sort(ranges, {}, &IndexRange::begin);
  }
  RowRanges united;
  for (const IndexRange range : ranges) {
    if (united.empty() || united.back().end < range.begin) {
      united.push_back(range);
    }
    united.back().end = std::max(united.back().end, range.end);
  }
  return united;
}

Result<std::vector<RowRanges>> rasterize_polygons(std::span<const Polygon> polygons,
                                                  const Grid& grid) {
  if (has_geometry(grid)) {
    return select_polygon_cells(polygons, grid);
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto spans, Rasterizer(grid).find_spans(polygons));
  std::vector<RowRanges> rows(grid.lat->size());
  for (const auto [row, begin, end] : spans) {
    rows[row].push_back({begin, end});
  }
  return rows;
}

Status rasterize_regions(std::span<const std::vector<Polygon>> regions, const Grid& grid,
                         const std::function<Status(std::span<const RowSpan>)>& visitor) {
  Rasterizer rasterizer(grid);
  for (const std::vector<Polygon>& polygons : regions) {
    NEARCUT_ASSIGN_OR_RETURN(
        const auto spans, has_geometry(grid) ? select_polygon_cells(polygons, grid).map(list_spans)
                                             : rasterizer.find_spans(polygons));
    NEARCUT_RETURN_IF_ERROR(visitor(spans));
  }
  return {};
}

std::vector<RowRanges> find_overlapping_cells(std::span<const RowRanges> rows, const Grid& source,
                                              const Grid& target) {
  if (has_geometry(source)) {
    return find_native_overlaps(rows, source, target);
  }
  const std::vector<IndexRange> contiguous_ranges = list_contiguous_ranges(*source.lon);
  const double nearest_turn =
      std::round((target.lon->values.front() - source.lon->values.front()) / kFullCircle);
  std::vector<RowRanges> target_rows(target.lat->size());
  for (std::int64_t row = 0; row < std::ssize(rows); ++row) {
    std::vector<IndexRange> columns;
    for (const IndexRange range : rows[row]) {
      for (const IndexRange contiguous_range : contiguous_ranges) {
        const IndexRange cells = intersect_ranges(range, contiguous_range);
        for (int turn = -2; turn <= 2 && !cells.empty(); ++turn) {
          columns.push_back(find_overlapping_range(
              *source.lon, cells, (nearest_turn + turn) * kFullCircle, *target.lon));
        }
      }
    }
    std::erase_if(columns, [](IndexRange range) { return range.empty(); });
    const IndexRange lat = find_overlapping_range(*source.lat, {row, row + 1}, 0, *target.lat);
    for (std::int64_t index = lat.begin; index < lat.end; ++index) {
      std::ranges::copy(columns, std::back_inserter(target_rows[index]));
      target_rows[index] = unite_ranges(std::move(target_rows[index]));
    }
  }
  return target_rows;
}

}  // namespace nearcut
