#include "sources/native/geometry_builder.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include "filters/geometry/cell_shapes.h"
#include "grid/axis_factory.h"
#include "sources/native/projected_cells.h"

namespace nearcut {
namespace {

constexpr unsigned kMaxThreadCount = 8;
/// A larger geometry is encoded again with `kCoarsePrecision`.
constexpr std::size_t kMaxExactBytes = 4 * kMebibyte;

/// The quanta of values that are not float32: in degrees, and for areas relative to a tile's
/// largest.
struct Precision {
  double stated = 0;
  double computed = 0;
  /// Of corners between float32 centres, which have their rounding errors.
  double derived_from_float32 = 0;
};
constexpr Precision kExactPrecision{0, 0x1p-32, 0x1p-32};
constexpr Precision kCoarsePrecision{0x1p-24, 0x1p-24, 0x1p-16};

struct TileCells {
  IndexRange rows;
  IndexRange columns;
  PositionLattice centres;
  /// One lattice of shared vertices, or the four corners of each cell.
  std::vector<PositionLattice> corners;
  /// Those of the projection in km2, or empty.
  std::vector<double> areas;

  [[nodiscard]] FieldShape get_shape() const { return {rows.size(), columns.size()}; }

  /// Returns the index of a corner among shared vertices.
  [[nodiscard]] std::int64_t get_vertex_index(std::int64_t cell, std::size_t corner) const {
    const std::int64_t width = columns.size();
    return cell + cell / width +
           std::array<std::int64_t, kCornerCount>{0, 1, width + 2, width + 1}[corner];
  }

  [[nodiscard]] Quadrilateral get_corners(std::int64_t cell) const {
    Quadrilateral result;
    for (std::size_t corner = 0; corner < kCornerCount; ++corner) {
      const PositionLattice& lattice = corners[corner % corners.size()];
      const std::int64_t index = corners.size() == 1 ? get_vertex_index(cell, corner) : cell;
      result[corner] = make_unit_vector(lattice.lat[index], lattice.lon[index]);
    }
    return result;
  }
};

struct EncodedTile {
  GeographicExtent centres;
  GeographicExtent cells;
  std::vector<std::string> fields;
};

double compute_spherical_area(const Quadrilateral& corners) {
  return kEarthRadiusKilometres * kEarthRadiusKilometres * std::abs(compute_signed_area(corners));
}

/// Replaces the four corners by shared vertices, if they agree in some order around the cells.
void share_vertices(TileCells& tile) {
  const std::int64_t vertex_count = (tile.rows.size() + 1) * (tile.columns.size() + 1);
  for (std::size_t order = 0; order < 2 * kCornerCount; ++order) {
    PositionLattice shared{std::vector(vertex_count, kNan), std::vector(vertex_count, kNan)};
    bool is_shared = true;
    for (std::int64_t cell = 0; is_shared && cell < std::ssize(tile.centres.lat); ++cell) {
      for (std::size_t corner = 0; corner < kCornerCount; ++corner) {
        const PositionLattice& stated =
            tile.corners[(order + (order < kCornerCount ? corner : 3 * corner)) % kCornerCount];
        const std::int64_t vertex = tile.get_vertex_index(cell, corner);
        if (std::isnan(shared.lat[vertex])) {
          shared.lat[vertex] = stated.lat[cell];
          shared.lon[vertex] = stated.lon[cell];
        }
        is_shared &= std::isnan(tile.centres.lat[cell]) ||
                     (shared.lat[vertex] == stated.lat[cell] &&
                      std::remainder(shared.lon[vertex] - stated.lon[cell], kFullCircle) == 0);
      }
    }
    if (is_shared) {
      tile.corners = {std::move(shared)};
      return;
    }
  }
}

class GeometryBuilder {
 public:
  explicit GeometryBuilder(const GeometrySources& sources)
      : sources_(sources), positions_(sources.positions) {}

  Result<std::shared_ptr<const HorizontalGeometry>> build() {
    NEARCUT_ASSIGN_OR_RETURN(const std::optional<Projection> projection, create_projection());
    NEARCUT_RETURN_IF_ERROR(describe_grid(projection));
    std::vector<EncodedTile> tiles;
    NEARCUT_ASSIGN_OR_RETURN(std::size_t byte_count,
                             encode_tiles(kExactPrecision, kMaxExactBytes, tiles));
    if (byte_count > kMaxExactBytes) {
      NEARCUT_ASSIGN_OR_RETURN(byte_count,
                               encode_tiles(kCoarsePrecision, kMaxGeometryBytes, tiles));
    }
    if (byte_count > kMaxGeometryBytes) {
      return make_error(ErrorCode::invalid_argument,
                        "the positions, corners and areas of its {} x {} cells take more than the "
                        "limit of {} after compression; ingest regions of the grid as separate "
                        "datasets",
                        header_.row_count, header_.column_count,
                        format_byte_size(kMaxGeometryBytes));
    }
    std::vector<GeometryTile> views;
    for (const EncodedTile& tile : tiles) {
      GeometryTile& view = views.emplace_back(GeometryTile{tile.centres, tile.cells});
      std::ranges::transform(tile.fields, std::back_inserter(view.fields), as_byte_span);
      if (!view.fields[static_cast<std::size_t>(GeometryField::is_excluded)].empty()) {
        header_.has_excluded_cells = 1;
      }
    }
    return HorizontalGeometry::parse(serialize_geometry(header_, views), sources_.grid_mapping);
  }

 private:
  Result<std::optional<Projection>> create_projection() const {
    if (!sources_.projected_axes) {
      return std::nullopt;
    }
    return Projection::create(sources_.projected_axes->parameters);
  }

  std::int64_t get_cell_index(const TileCells& tile, std::int64_t cell) const {
    return (tile.rows.begin + cell / tile.columns.size()) * positions_.column_count +
           tile.columns.begin + cell % tile.columns.size();
  }

  /// Sets the header and the repeated cells.
  Status describe_grid(const std::optional<Projection>& projection) {
    header_ = {.row_count = positions_.row_count,
               .column_count = positions_.column_count,
               .first_longitude = -180,
               .has_areas = sources_.projected_axes || !sources_.areas.empty(),
               .has_float32_centres = positions_.lat.is_float32() && positions_.lon.is_float32()};
    constexpr std::int64_t kSampleCount = 48;
    std::vector<double> areas;
    std::vector<double> area_ratios;
    bool has_western_longitude = false;
    for (std::int64_t sample = 0; sample < kSampleCount * kSampleCount; ++sample) {
      const std::int64_t row = sample / kSampleCount * header_.row_count / kSampleCount;
      const std::int64_t column = sample % kSampleCount * header_.column_count / kSampleCount;
      const TileCells cell = load_cells({row, row + 1}, {column, column + 1}, projection);
      has_western_longitude |= cell.centres.lon[0] < 0;
      header_.first_longitude = cell.centres.lon[0] > 180 ? 0 : header_.first_longitude;
      if (const double area = compute_spherical_area(cell.get_corners(0)); area > 0) {
        areas.push_back(area);
        if (!sources_.areas.empty() && sources_.areas.get_value(get_cell_index(cell, 0)) > 0) {
          area_ratios.push_back(sources_.areas.get_value(get_cell_index(cell, 0)) / area);
        }
      }
    }
    if (areas.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "its {} x {} cells have no extent: they lack positions, or bounds and "
                        "neighbours in both directions; for the pixels of a swath or a track, pass "
                        "--layout swath",
                        header_.row_count, header_.column_count);
    }
    header_.first_longitude = has_western_longitude ? -180 : header_.first_longitude;
    const Axis precision{
        .overlap_tolerance = compute_overlap_tolerance(
            {header_.first_longitude + kFullCircle},
            header_.has_float32_centres != 0 ? DataType::float32 : DataType::float64)};
    header_.tolerance = get_coordinate_tolerance(
        precision, std::sqrt(find_median(areas)) / kEarthRadiusKilometres / kRadiansPerDegree);
    find_repetitions(projection);
    return sources_.areas.empty() ? Status() : choose_area_scale(area_ratios);
  }

  static double find_median(std::vector<double>& values) {
    std::ranges::sort(values);
    return values.empty() ? 0 : values[values.size() / 2];
  }

  /// A model may count only the ocean's part of a cell, so the check is loose.
  Status choose_area_scale(std::vector<double>& ratios) {
    const double ratio = find_median(ratios);
    for (const double scale : {1.0, 1e-6, 1e-10}) {
      header_.area_scale = sources_.area_scale.value_or(scale);
      if (ratio * header_.area_scale > 0.2 && ratio * header_.area_scale < 2) {
        return {};
      }
    }
    return make_error(ErrorCode::invalid_argument,
                      "{} has {:.3g} times the areas between the cells' corners in km2, so its "
                      "units or its grid are wrong",
                      sources_.area_description, ratio * sources_.area_scale.value_or(1));
  }

  void find_repetitions(const std::optional<Projection>& projection) {
    repeated_cells_ = find_repeated_cells(
        header_.row_count, header_.column_count,
        [&](std::int64_t row, std::int64_t column) -> std::optional<Vector3> {
          if (!positions_.lat.empty() || !projection || !sources_.projected_axes) {
            return positions_.find_centre(row, column);
          }
          if (!IndexRange{0, header_.row_count}.contains(row) ||
              !IndexRange{0, header_.column_count}.contains(column)) {
            return std::nullopt;
          }
          const auto [lat, lon] = sources_.projected_axes->locate_centre(*projection, row, column);
          return std::isnan(lat) ? std::nullopt : std::optional(make_unit_vector(lat, lon));
        });
  }

  PositionLattice derive_vertices(const TileCells& tile) const {
    PositionLattice vertices;
    for (std::int64_t row = tile.rows.begin; row <= tile.rows.end; ++row) {
      for (std::int64_t column = tile.columns.begin; column <= tile.columns.end; ++column) {
        const Vector3 vertex =
            positions_.derive_vertex(row, column).value_or(Vector3{kNan, kNan, kNan});
        vertices.lat.push_back(compute_latitude(vertex));
        vertices.lon.push_back(wrap_longitude(compute_longitude(vertex), header_.first_longitude));
      }
    }
    return vertices;
  }

  /// A cell that lacks a corner in the bounds gets those between the centres.
  void load_stated_corners(TileCells& tile) const {
    tile.corners.assign(kCornerCount, {});
    std::optional<PositionLattice> derived;
    for (std::int64_t cell = 0; cell < std::ssize(tile.centres.lat); ++cell) {
      const bool has_position = !std::isnan(tile.centres.lat[cell]);
      bool has_corners = true;
      for (std::size_t corner = 0; corner < kCornerCount; ++corner) {
        const auto index =
            static_cast<std::int64_t>(get_cell_index(tile, cell) * kCornerCount + corner);
        tile.corners[corner].lat.push_back(has_position ? sources_.lat_bounds.get_value(index)
                                                        : kNan);
        tile.corners[corner].lon.push_back(has_position ? sources_.lon_bounds.get_value(index)
                                                        : kNan);
        has_corners &= std::abs(tile.corners[corner].lat.back()) < 91 &&
                       std::abs(tile.corners[corner].lon.back()) <= 2 * kFullCircle;
      }
      for (std::size_t corner = 0; has_position && !has_corners && corner < kCornerCount;
           ++corner) {
        if (!derived) {
          derived = derive_vertices(tile);
        }
        tile.corners[corner].lat.back() = derived->lat[tile.get_vertex_index(cell, corner)];
        tile.corners[corner].lon.back() = derived->lon[tile.get_vertex_index(cell, corner)];
      }
    }
    share_vertices(tile);
  }

  TileCells load_cells(IndexRange rows, IndexRange columns,
                       const std::optional<Projection>& projection) const {
    TileCells tile{rows, columns};
    for (std::int64_t cell = 0; !positions_.lat.empty() && cell < rows.size() * columns.size();
         ++cell) {
      tile.centres.lat.push_back(positions_.lat.get_value(get_cell_index(tile, cell)));
      tile.centres.lon.push_back(positions_.lon.get_value(get_cell_index(tile, cell)));
    }
    if (projection && sources_.projected_axes) {
      const ProjectedCells cells(*sources_.projected_axes, *projection, rows, columns);
      if (positions_.lat.empty()) {
        tile.centres = cells.compute_centres();
      }
      tile.corners = {cells.get_vertices()};
      tile.areas = cells.compute_areas();
    }
    if (!sources_.lat_bounds.empty()) {
      load_stated_corners(tile);
    } else if (tile.corners.empty()) {
      tile.corners = {derive_vertices(tile)};
    }
    return tile;
  }

  /// Returns the area of a cell in the unit of the header.
  double choose_area(const TileCells& tile, std::int64_t cell, const Quadrilateral& corners) const {
    const double stated =
        sources_.areas.empty() ? kNan : sources_.areas.get_value(get_cell_index(tile, cell));
    if (stated >= 0) {
      return stated;
    }
    const bool is_projected = !tile.areas.empty() && !std::isnan(tile.areas[cell]);
    const double area =
        (is_projected ? tile.areas[cell] : compute_spherical_area(corners)) / header_.area_scale;
    if (std::isnan(area)) {
      return 0;
    }
    return sources_.areas.is_float32() ? static_cast<float>(area) : area;
  }

  EncodedTile encode_tile(const TileCells& tile, const Precision& precision) const {
    std::vector<GeographicExtent> centres;
    std::vector<GeographicExtent> cells;
    std::vector<double> areas;
    std::vector<double> is_excluded;
    for (std::int64_t cell = 0; cell < std::ssize(tile.centres.lat); ++cell) {
      const double lat = tile.centres.lat[cell];
      const double lon = tile.centres.lon[cell];
      const Quadrilateral corners = tile.get_corners(cell);
      const bool is_counted =
          !std::isnan(lat + (corners[0] + corners[1] + corners[2] + corners[3]).x) &&
          !std::ranges::binary_search(repeated_cells_, get_cell_index(tile, cell));
      is_excluded.push_back(is_counted ? 0 : 1);
      if (!std::isnan(lat)) {
        centres.push_back({lat, lat, lon, lon});
      }
      if (is_counted) {
        cells.push_back(compute_cell_extent(corners));
      }
      if (header_.has_areas != 0) {
        areas.push_back(choose_area(tile, cell, corners));
      }
    }
    const bool has_excluded_cells = cells.size() < is_excluded.size();
    EncodedTile encoded{widen_extent(unite_extents(std::move(centres)), precision.computed),
                        unite_extents(std::move(cells))};
    const auto add_positions = [&](const PositionLattice& lattice, FieldShape shape,
                                   double quantum) {
      encoded.fields.push_back(encode_field(lattice.lat, shape, {quantum}));
      encoded.fields.push_back(
          encode_field(lattice.lon, shape, {quantum, header_.first_longitude}));
    };
    const FieldShape shape = tile.get_shape();
    add_positions(tile.centres, shape,
                  positions_.lat.empty() ? precision.computed : precision.stated);
    const double area_quantum = sources_.areas.empty() ? 4 * precision.computed : precision.stated;
    encoded.fields.push_back(
        areas.empty() ? "" : encode_field(areas, shape, {area_quantum * std::ranges::max(areas)}));
    encoded.fields.push_back(has_excluded_cells ? encode_field(is_excluded, shape, {}) : "");
    const bool is_noisy = !sources_.projected_axes && header_.has_float32_centres != 0;
    const double derived_quantum = is_noisy ? precision.derived_from_float32 : precision.computed;
    for (const PositionLattice& lattice : tile.corners) {
      add_positions(lattice,
                    tile.corners.size() == 1
                        ? FieldShape{shape.row_count + 1, shape.column_count + 1}
                        : shape,
                    sources_.lat_bounds.empty() ? derived_quantum : precision.stated);
    }
    return encoded;
  }

  /// Returns the size of the tiles. Stops once that exceeds `max_bytes`.
  Result<std::size_t> encode_tiles(const Precision& precision, std::size_t max_bytes,
                                   std::vector<EncodedTile>& tiles) const {
    const std::int64_t tile_column_count =
        divide_rounding_up(header_.column_count, kGeometryTileSize);
    const std::int64_t tile_count =
        divide_rounding_up(header_.row_count, kGeometryTileSize) * tile_column_count;
    std::atomic<std::int64_t> next_index = 0;
    std::atomic<std::size_t> byte_count = tile_count * kGeometryTileEntryBytes;
    tiles.assign(byte_count <= max_bytes ? tile_count : 0, {});
    const auto encode_remaining_tiles = [&]() -> Status {
      NEARCUT_ASSIGN_OR_RETURN(const std::optional<Projection> projection, create_projection());
      for (std::int64_t index = 0;
           (index = next_index++) < tile_count && byte_count <= max_bytes;) {
        const auto get_cells = [](std::int64_t number, std::int64_t size) {
          return IndexRange{number * kGeometryTileSize,
                            std::min((number + 1) * kGeometryTileSize, size)};
        };
        tiles[index] = encode_tile(
            load_cells(get_cells(index / tile_column_count, header_.row_count),
                       get_cells(index % tile_column_count, header_.column_count), projection),
            precision);
        for (const std::string& field : tiles[index].fields) {
          byte_count += field.size();
        }
      }
      return {};
    };
    std::vector<std::future<Status>> workers(
        std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount));
    for (std::future<Status>& worker : workers) {
      worker = std::async(encode_remaining_tiles);
    }
    for (std::future<Status>& worker : workers) {
      NEARCUT_RETURN_IF_ERROR(worker.get());
    }
    return byte_count.load();
  }

  const GeometrySources& sources_;
  const CellPositions& positions_;
  GeometryHeader header_;
  std::vector<std::int64_t> repeated_cells_;
};

}  // namespace

Result<std::shared_ptr<const HorizontalGeometry>> build_geometry(const GeometrySources& sources) {
  return GeometryBuilder(sources).build();
}

}  // namespace nearcut
