#include "filters/swath/polygon_index.h"

#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxBandCount = 4096;
/// Bands are joined until an edge is in this many on average.
constexpr std::int64_t kMaxBandsPerEdge = 8;

/// Leaves out the widest gap between `arcs`.
Interval find_covering_arc(std::vector<Interval> arcs) {
  double east = -HUGE_VAL;
  for (Interval& arc : arcs) {
    const double turns = kFullCircle * std::floor(arc.min / kFullCircle);
    arc = {arc.min - turns, arc.max - turns};
    east = std::max(east, arc.max - kFullCircle);
  }
  std::ranges::sort(arcs, {}, &Interval::min);
  Interval shortest{-HUGE_VAL, HUGE_VAL};
  for (const Interval& arc : arcs) {
    if (east + kFullCircle - arc.min < shortest.max - shortest.min) {
      shortest = {arc.min, east + kFullCircle};
    }
    east = std::max(east, arc.max);
  }
  return shortest;
}

}  // namespace

PolygonIndex::PolygonIndex(std::span<const Polygon> polygons) {
  std::vector<Interval> arcs;
  std::int32_t ring_index = 0;
  for (const Polygon& polygon : polygons) {
    const std::int32_t outer_ring_index = ring_index;
    for (const Ring& ring : polygon) {
      const auto [west, east] = std::ranges::minmax(ring, {}, &Vertex::lon);
      if (ring_index == outer_ring_index) {
        arcs.push_back({west.lon, east.lon});
      }
      reserve_planning_table(2 * sizeof(Edge) * (edges_.size() + ring.size()));
      for (std::size_t index = 1; index < ring.size(); ++index) {
        const auto [south, north] =
            std::ranges::minmax(ring[index - 1], ring[index], {}, &Vertex::lat);
        edges_.push_back({south, north, west.lon, ring_index, outer_ring_index});
        latitudes_.include_interval({south.lat, north.lat});
      }
      ++ring_index;
    }
  }
  longitudes_ = find_covering_arc(std::move(arcs));
  build_bands();
}

std::int64_t PolygonIndex::find_band(double lat) const {
  const double share = (lat - latitudes_.min) / (latitudes_.max - latitudes_.min + kMaxTolerance);
  const auto count = static_cast<double>(band_count_);
  return static_cast<std::int64_t>(std::clamp(share * count, 0.0, count - 1));
}

void PolygonIndex::build_bands() {
  const auto find_bands = [this](const Edge& edge) {
    return IndexRange{find_band(edge.south.lat - kMaxTolerance),
                      find_band(edge.north.lat + kMaxTolerance) + 1};
  };
  const auto count_entries = [&] {
    std::int64_t entry_count = 0;
    for (const Edge& edge : edges_) {
      entry_count += find_bands(edge).size();
    }
    return entry_count;
  };
  for (band_count_ = kMaxBandCount; count_entries() > kMaxBandsPerEdge * std::ssize(edges_);) {
    band_count_ /= 2;
  }
  bands_.resize(band_count_);
  for (std::int32_t index = 0; index < std::ssize(edges_); ++index) {
    const IndexRange bands = find_bands(edges_[index]);
    for (std::int64_t band = bands.begin; band < bands.end; ++band) {
      bands_[band].push_back(index);
    }
  }
}

bool PolygonIndex::contains_position(double lat, double lon, double tolerance) const {
  const std::vector<std::int32_t>& band = bands_[find_band(lat)];
  // The outer ring of the polygon that contains the position, unless a later hole does too.
  std::int32_t containing_ring = -1;
  for (auto index = band.begin(); index != band.end();) {
    const Edge& first = edges_[*index];
    if (containing_ring >= 0 && containing_ring != first.outer_ring_index) {
      break;
    }
    const double x =
        lon - kFullCircle * std::floor((lon + tolerance - first.ring_west) / kFullCircle);
    bool is_inside = false;
    bool is_on_edge = false;
    for (; index != band.end() && edges_[*index].ring_index == first.ring_index; ++index) {
      const Vertex& south = edges_[*index].south;
      const Vertex& north = edges_[*index].north;
      if (lat < south.lat - tolerance || lat > north.lat + tolerance) {
        continue;
      }
      const double width = north.lon - south.lon;
      const double height = north.lat - south.lat;
      const double cross_product = width * (lat - south.lat) - height * (x - south.lon);
      is_inside ^= south.lat <= lat && lat < north.lat && cross_product > 0;
      is_on_edge |= std::abs(cross_product) <= tolerance * std::max(std::abs(width), height) &&
                    std::abs(2 * x - south.lon - north.lon) <= std::abs(width) + 2 * tolerance;
    }
    if (first.ring_index == first.outer_ring_index) {
      containing_ring = is_inside || is_on_edge ? first.ring_index : -1;
    } else if (is_inside && !is_on_edge) {
      containing_ring = -1;
    }
  }
  return containing_ring >= 0;
}

}  // namespace nearcut
