#include "filters/select/polygon_native.h"

#include <algorithm>

#include "filters/geometry/cell_overlaps.h"
#include "filters/geometry/cell_shapes.h"
#include "filters/select/polygon_raster.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// These bound the memory of the index, the planning time, and the memory of the result.
constexpr std::size_t kMaxBandEntryCount = 250'000;
constexpr std::int64_t kMaxEdgeTestCount = 1'000'000'000;
constexpr std::size_t kMaxRangeCount = 125'000;

/// Finds the edges of polygons by bands of latitude.
class EdgeIndex {
 public:
  EdgeIndex(std::span<const Polygon> polygons, double tolerance) : tolerance_(tolerance) {
    double total_height = 0;
    std::size_t edge_count = 0;
    for (const Polygon& polygon : polygons) {
      for (const Ring& ring : polygon) {
        const auto [west, east] = std::ranges::minmax(ring, {}, &Vertex::lon);
        rings_.push_back({&ring, &polygon.front(), west.lon - tolerance, east.lon + tolerance});
        for (std::size_t index = 1; index < ring.size(); ++index, ++edge_count) {
          south_ = std::min(south_, ring[index].lat - tolerance);
          north_ = std::max(north_, ring[index].lat + tolerance);
          total_height += std::abs(ring[index].lat - ring[index - 1].lat) + 2 * tolerance;
        }
      }
    }
    const double max_count = kMaxBandEntryCount * (north_ - south_) / total_height;
    bands_.resize(static_cast<std::size_t>(
        std::max(1.0, std::min({static_cast<double>(edge_count), 4096.0, max_count}))));
    for (std::uint32_t ring = 0; ring < rings_.size(); ++ring) {
      for (std::uint32_t end = 1; end < rings_[ring].vertices->size(); ++end) {
        const IndexRange bands = find_bands(get_extent({ring, end}));
        for (std::int64_t band = bands.begin; band < bands.end; ++band) {
          bands_[band].push_back({ring, end});
        }
      }
    }
  }

  [[nodiscard]] bool is_exhausted() const { return test_count_ > kMaxEdgeTestCount; }

  Containment classify_extent(const GeographicExtent& extent) {
    poll_planning_interruption();
    if (extent.north < south_ || extent.south > north_ || is_exhausted()) {
      return Containment::outside;
    }
    const IndexRange bands = find_bands(extent);
    for (std::int64_t band = bands.begin; band < bands.end; ++band) {
      test_count_ += std::ssize(bands_[band]);
      if (std::ranges::any_of(
              bands_[band], [&](Edge edge) { return get_extent(edge).overlaps_extent(extent); })) {
        return Containment::partial;
      }
    }
    return contains_position(extent.south, extent.west) ? Containment::inside
                                                        : Containment::outside;
  }

  bool contains_position(double lat, double lon) {
    if (lat < south_ || lat > north_) {
      return false;
    }
    const std::vector<Edge>& band = bands_[find_bands({lat, lat}).begin];
    test_count_ += std::ssize(band);
    // The outer ring that contains the position, as long as none of its holes does.
    const Ring* containing_ring = nullptr;
    for (auto first = band.begin(); first != band.end();) {
      const IndexedRing& ring = rings_[first->ring_index];
      const auto last =
          std::ranges::upper_bound(first, band.end(), first->ring_index, {}, &Edge::ring_index);
      if (containing_ring != nullptr && containing_ring != ring.outer_ring) {
        return true;
      }
      const bool is_hole = ring.vertices != ring.outer_ring;
      if ((!is_hole || containing_ring != nullptr) && is_in_ring(ring, {first, last}, lat, lon)) {
        containing_ring = is_hole ? nullptr : ring.vertices;
      }
      first = last;
    }
    return containing_ring != nullptr;
  }

 private:
  struct IndexedRing {
    const Ring* vertices = nullptr;
    const Ring* outer_ring = nullptr;
    double west = 0;
    double east = 0;
  };
  struct Edge {
    std::uint32_t ring_index = 0;
    std::uint32_t end_index = 0;
  };

  [[nodiscard]] std::pair<Vertex, Vertex> get_ends(Edge edge) const {
    const Ring& ring = *rings_[edge.ring_index].vertices;
    return {ring[edge.end_index - 1], ring[edge.end_index]};
  }

  [[nodiscard]] GeographicExtent get_extent(Edge edge) const {
    const auto [start, end] = get_ends(edge);
    return widen_extent({std::min(start.lat, end.lat), std::max(start.lat, end.lat),
                         std::min(start.lon, end.lon), std::max(start.lon, end.lon)},
                        tolerance_);
  }

  [[nodiscard]] IndexRange find_bands(const GeographicExtent& extent) const {
    const auto find_band = [&](double lat) {
      const auto count = static_cast<double>(bands_.size());
      return static_cast<std::int64_t>(
          std::clamp((lat - south_) / (north_ - south_) * count, 0.0, count - 1));
    };
    return {find_band(extent.south), find_band(extent.north) + 1};
  }

  /// A position on an edge is in an outer ring, but not in a hole.
  [[nodiscard]] bool is_in_ring(const IndexedRing& ring, std::span<const Edge> edges, double lat,
                                double lon) const {
    for (int turn = 0; wrap_longitude(lon, ring.west) + kFullCircle * turn <= ring.east; ++turn) {
      const double shifted_lon = wrap_longitude(lon, ring.west) + kFullCircle * turn;
      bool is_inside = false;
      for (const Edge edge : edges) {
        const auto [start, end] = get_ends(edge);
        const double width = end.lon - start.lon;
        const double height = end.lat - start.lat;
        const double side = width * (lat - start.lat) - height * (shifted_lon - start.lon);
        if (std::abs(side) <= tolerance_ * (std::abs(width) + std::abs(height)) &&
            std::abs(2 * lat - start.lat - end.lat) <= std::abs(height) + 2 * tolerance_ &&
            std::abs(2 * shifted_lon - start.lon - end.lon) <= std::abs(width) + 2 * tolerance_) {
          is_inside = ring.vertices == ring.outer_ring;
          break;
        }
        is_inside ^= (start.lat > lat) != (end.lat > lat) && (side > 0) == (height > 0);
      }
      if (is_inside) {
        return true;
      }
    }
    return false;
  }

  double tolerance_;
  double south_ = HUGE_VAL;
  double north_ = -HUGE_VAL;
  std::vector<IndexedRing> rings_;
  /// Each is in the order of the rings.
  std::vector<std::vector<Edge>> bands_;
  std::int64_t test_count_ = 0;
};

}  // namespace

Result<CellRanges> select_polygon_cells(std::span<const Polygon> polygons, const Grid& grid) {
  constexpr double kMinTolerance = 1e-11;
  EdgeIndex index(polygons, std::max(get_geometry(grid).get_header().tolerance, kMinTolerance));
  CellRanges cells = select_cells(grid, std::bind_front(&EdgeIndex::classify_extent, &index),
                                  std::bind_front(&EdgeIndex::contains_position, &index));
  std::size_t range_count = 0;
  for (const std::vector<IndexRange>& ranges : cells) {
    range_count += ranges.size();
  }
  if (index.is_exhausted() || range_count > kMaxRangeCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the polygon edges cross grid rows more than {} times, or need more than {} "
                      "comparisons with cells; simplify them",
                      2 * kMaxRangeCount, kMaxEdgeTestCount);
  }
  return cells;
}

CellRanges find_native_overlaps(std::span<const std::vector<IndexRange>> rows, const Grid& source,
                                const Grid& target) {
  const OverlapTarget overlap_target(target, get_geometry(source).get_header().tolerance);
  OverlapFinder finder(overlap_target, {0, target.lat->size()}, {0, target.lon->size()});
  const auto shapes = std::make_unique<TileShapes>();
  CellRanges cells(target.lat->size());
  visit_tiles(source, [&](const TileWindow& window) {
    poll_planning_interruption();
    bool is_loaded = false;
    IndexRange changed_rows{target.lat->size(), 0};
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (const IndexRange range : rows[row]) {
        const IndexRange columns = intersect_ranges(range, window.columns);
        for (std::int64_t column = columns.begin; column < columns.end; ++column) {
          if (!std::exchange(is_loaded, true)) {
            shapes->load_tile(source, window);
          }
          for (const CellOverlap& overlap : finder.find_overlaps(
                   shapes->get_corners(row, column), shapes->get_corner_longitudes(row, column))) {
            if (auto& ranges = cells[overlap.row];
                ranges.empty() || !ranges.back().contains(overlap.column)) {
              ranges.push_back({overlap.column, overlap.column + 1});
            }
            changed_rows = {std::min(changed_rows.begin, overlap.row),
                            std::max(changed_rows.end, overlap.row + 1)};
          }
        }
      }
    }
    for (std::int64_t row = changed_rows.begin; row < changed_rows.end; ++row) {
      cells[row] = unite_ranges(std::move(cells[row]));
    }
  });
  return cells;
}

}  // namespace nearcut
