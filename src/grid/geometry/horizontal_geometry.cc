#include "grid/geometry/horizontal_geometry.h"

#include <algorithm>
#include <cstring>

namespace nearcut {
namespace {

constexpr std::size_t kMaxFieldCount = kGeometryFieldCount + 2 * kCornerCount;
constexpr std::int64_t kMaxSize = std::int64_t{1} << 24;

struct TileEntry {
  GeographicExtent centres;
  GeographicExtent cells;
  /// Field i spans the bytes from offset i to offset i + 1 of the geometry.
  std::array<std::uint32_t, kMaxFieldCount + 1> field_offsets = {};
  std::uint32_t field_count = 0;
};
static_assert(sizeof(GeometryHeader) == 48 && sizeof(TileEntry) == kGeometryTileEntryBytes);

std::size_t get_entry_offset(std::size_t tile_index) {
  return sizeof(GeometryHeader) + tile_index * sizeof(TileEntry);
}

TileEntry read_entry(const std::string& bytes, std::int64_t tile_index) {
  TileEntry entry;
  std::memcpy(&entry, &bytes[get_entry_offset(tile_index)], sizeof(entry));
  return entry;
}

ByteSpan get_field(const std::string& bytes, const TileEntry& entry, std::size_t index) {
  const auto& offsets = entry.field_offsets;
  return index < entry.field_count
             ? as_byte_span(bytes).subspan(offsets[index], offsets[index + 1] - offsets[index])
             : ByteSpan();
}

bool is_valid_extent(const GeographicExtent& extent) {
  constexpr double kMaxMagnitude = 3 * kFullCircle;
  return extent.empty() ||
         std::ranges::all_of(std::array{extent.south, extent.north, extent.west, extent.east},
                             [](double bound) { return std::abs(bound) <= kMaxMagnitude; });
}

}  // namespace

std::int64_t TileCorners::get_vertex_count() const {
  return has_shared_vertices ? (shape.row_count + 1) * (shape.column_count + 1)
                             : shape.get_value_count() * std::int64_t{kCornerCount};
}

std::array<std::int64_t, kCornerCount> TileCorners::list_vertices(std::int64_t row,
                                                                  std::int64_t column) const {
  const std::int64_t cell = row * shape.column_count + column;
  if (has_shared_vertices) {
    const std::int64_t first = cell + row;
    return {first, first + 1, first + shape.column_count + 2, first + shape.column_count + 1};
  }
  const std::int64_t count = shape.get_value_count();
  return {cell, cell + count, cell + 2 * count, cell + 3 * count};
}

Result<std::shared_ptr<const HorizontalGeometry>> HorizontalGeometry::parse(
    std::string bytes, Attributes grid_mapping) {
  auto geometry = std::make_shared<HorizontalGeometry>();
  GeometryHeader& header = geometry->header_;
  std::memcpy(&header, bytes.data(), std::min(bytes.size(), sizeof(header)));
  const IndexRange valid_sizes{1, kMaxSize + 1};
  bool is_valid = valid_sizes.contains(header.row_count) &&
                  valid_sizes.contains(header.column_count) && header.tolerance >= 0 &&
                  header.tolerance <= 1 && std::abs(header.first_longitude) <= kFullCircle;
  const std::int64_t tile_count = is_valid
                                      ? divide_rounding_up(header.row_count, kGeometryTileSize) *
                                            geometry->get_tile_column_count()
                                      : 0;
  is_valid = is_valid && get_entry_offset(tile_count) <= bytes.size();
  for (std::int64_t index = 0; is_valid && index < tile_count; ++index) {
    const TileEntry entry = read_entry(bytes, index);
    is_valid = entry.field_count <= kMaxFieldCount && std::ranges::is_sorted(entry.field_offsets) &&
               entry.field_offsets.back() <= bytes.size() && is_valid_extent(entry.centres) &&
               is_valid_extent(entry.cells);
  }
  if (!is_valid) {
    return make_error(ErrorCode::invalid_argument, "malformed grid geometry of {} bytes",
                      bytes.size());
  }
  geometry->bytes_ = std::move(bytes);
  geometry->grid_mapping_ = std::move(grid_mapping);
  return geometry;
}

std::int64_t HorizontalGeometry::get_tile_column_count() const {
  return divide_rounding_up(header_.column_count, kGeometryTileSize);
}

FieldShape HorizontalGeometry::get_tile_shape(std::int64_t tile_index) const {
  const std::int64_t first_row = tile_index / get_tile_column_count() * kGeometryTileSize;
  const std::int64_t first_column = tile_index % get_tile_column_count() * kGeometryTileSize;
  return {std::min(kGeometryTileSize, header_.row_count - first_row),
          std::min(kGeometryTileSize, header_.column_count - first_column)};
}

GeometryTile HorizontalGeometry::get_tile(std::int64_t tile_index) const {
  const TileEntry entry = read_entry(bytes_, tile_index);
  GeometryTile tile{entry.centres, entry.cells};
  for (std::size_t index = 0; index < entry.field_count; ++index) {
    tile.fields.push_back(get_field(bytes_, entry, index));
  }
  return tile;
}

GeographicExtent HorizontalGeometry::get_cell_extent(std::int64_t tile_index) const {
  return read_entry(bytes_, tile_index).cells;
}

bool HorizontalGeometry::decode_cells(std::int64_t tile_index, GeometryField field,
                                      std::span<double> values) const {
  const ByteSpan encoded =
      get_field(bytes_, read_entry(bytes_, tile_index), static_cast<std::size_t>(field));
  if (encoded.empty() && (field == GeometryField::area || field == GeometryField::is_excluded)) {
    return false;
  }
  const FieldShape shape = get_tile_shape(tile_index);
  decode_field(encoded, shape, values);
  for (double& value : values.first(field == GeometryField::area ? shape.get_value_count() : 0)) {
    value *= header_.area_scale;
  }
  return true;
}

void HorizontalGeometry::decode_corners(std::int64_t tile_index, TileCorners& corners) const {
  const TileEntry entry = read_entry(bytes_, tile_index);
  FieldShape shape = corners.shape = get_tile_shape(tile_index);
  corners.has_shared_vertices = entry.field_count < kMaxFieldCount;
  if (corners.has_shared_vertices) {
    shape = {shape.row_count + 1, shape.column_count + 1};
  }
  for (std::size_t corner = 0; corner < (corners.has_shared_vertices ? 1 : kCornerCount);
       ++corner) {
    const std::size_t field = kGeometryFieldCount + 2 * corner;
    const std::size_t first = corner * shape.get_value_count();
    decode_field(get_field(bytes_, entry, field), shape, std::span(corners.lat).subspan(first));
    decode_field(get_field(bytes_, entry, field + 1), shape, std::span(corners.lon).subspan(first));
  }
}

std::string serialize_geometry(const GeometryHeader& header, std::span<const GeometryTile> tiles,
                               std::size_t spare_bytes) {
  std::size_t byte_count = get_entry_offset(tiles.size());
  for (const GeometryTile& tile : tiles) {
    for (const ByteSpan field : tile.fields) {
      byte_count += field.size();
    }
  }
  std::string bytes;
  bytes.reserve(byte_count + spare_bytes);
  bytes.resize(get_entry_offset(tiles.size()));
  std::memcpy(bytes.data(), &header, sizeof(header));
  for (std::size_t index = 0; index < tiles.size(); ++index) {
    const GeometryTile& tile = tiles[index];
    TileEntry entry{tile.centres, tile.cells, {}, static_cast<std::uint32_t>(tile.fields.size())};
    for (std::size_t field = 0; field < entry.field_offsets.size(); ++field) {
      entry.field_offsets[field] = static_cast<std::uint32_t>(bytes.size());
      if (field < tile.fields.size()) {
        bytes += as_string_view(tile.fields[field]);
      }
    }
    std::memcpy(&bytes[get_entry_offset(index)], &entry, sizeof(entry));
  }
  return bytes;
}

}  // namespace nearcut
