#include "gateway/zarr/zarr_store.h"

#include <blosc.h>
#include <fmt/ranges.h>
#include <libdeflate.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>

#include "grid/axis_kind.h"
#include "output/file_conventions.h"
#include "output/zarr_metadata.h"
#include "result/native_coordinates.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxCoordinateCellCount = 32768;
constexpr std::int64_t kMaxChunkStepCount = 4096;
constexpr const char* kCompressorName = "lz4";
constexpr int kCompressionLevel = 5;
/// The size of a scalar cannot encode a revision, so after the first it gets this dimension.
constexpr const char* kScalarDimension = "scalar";

/// The shape of an array as the store states it, and that of its chunks.
struct ArrayLayout {
  ArrayShape shape;
  ArrayShape chunk_shape;
  bool has_scalar_dimension = false;
};

/// `grows` is true if the first axis may gain elements.
ArrayLayout choose_layout(const ZarrStore& store, ArrayShape shape, ArrayShape preferred_shape,
                          std::int64_t max_cell_count, bool grows) {
  const bool has_scalar_dimension = shape.empty() && store.revision > 1;
  if (has_scalar_dimension) {
    shape = preferred_shape = {1};
  }
  ChunkShapeRequest request{shape, std::move(preferred_shape), max_cell_count, store.revision};
  if (grows) {
    // The chunks must not depend on the current size.
    request.array_shape.front() = request.preferred_shape.front();
  }
  return {std::move(shape), choose_chunk_shape(request), has_scalar_dimension};
}

bool has_growing_time_axis(const ZarrStore& store) {
  return store.is_appendable && store.dataset->grid.time->is_dimension;
}

/// All data variables have the same chunks, which are whole maps or else the stored tiles.
ArrayLayout choose_data_layout(const ZarrStore& store) {
  const Dataset& dataset = *store.dataset;
  const Grid& grid = dataset.grid;
  const bool may_decode_to_8_bytes =
      std::ranges::any_of(dataset.variables, [](const DatasetVariable& variable) {
        return variable.stored_type != DataType::float32 &&
               get_element_bytes(variable.stored_type) > sizeof(std::int16_t);
      });
  const auto max_cell_count =
      static_cast<std::int64_t>(kMaxZarrChunkBytes / (may_decode_to_8_bytes ? 8 : 4));
  const BlockShape tile = grid.lat->size() * grid.lon->size() <= max_cell_count
                              ? BlockShape{1, grid.lat->size(), grid.lon->size()}
                              : dataset.layout.segment_shape;
  auto step_count = static_cast<std::int64_t>(std::bit_floor<std::uint64_t>(
      std::clamp<std::int64_t>(max_cell_count / (tile.lat * tile.lon), 1, kMaxChunkStepCount)));
  if (!has_growing_time_axis(store)) {
    step_count = std::min(step_count, grid.time->size());
  }
  const std::array preferred_sizes{step_count, std::int64_t{1}, tile.lat, tile.lon};
  ArrayShape shape;
  ArrayShape preferred_shape;
  for (std::size_t index = 0; const Axis* axis : list_axes(grid)) {
    if (axis->is_dimension) {
      shape.push_back(axis->size());
      preferred_shape.push_back(preferred_sizes[index]);
    }
    ++index;
  }
  return choose_layout(store, shape, preferred_shape, max_cell_count, has_growing_time_axis(store));
}

ArrayLayout choose_coordinate_layout(const ZarrStore& store, const ResultDescription& description,
                                     const ResultCoordinate& coordinate) {
  const ArrayShape shape = description.get_coordinate_shape(coordinate);
  const bool grows = coordinate.axis_index == kTimeAxis && has_growing_time_axis(store);
  ArrayShape preferred_shape = shape;
  if (grows) {
    preferred_shape.front() = kMaxChunkStepCount;
  }
  return choose_layout(store, shape, preferred_shape, kMaxCoordinateCellCount, grows);
}

ArrayLayout choose_native_layout(const ZarrStore& store, const ResultDescription& description,
                                 const ResultVariable& coordinate) {
  const ArrayShape shape = get_native_shape(coordinate, description);
  const std::int64_t side = shape.size() == 2 ? 4 * kNativeBandRowCount : 2 * kNativeBandRowCount;
  ArrayShape preferred_shape = shape;
  preferred_shape[0] = std::min(shape[0], side);
  preferred_shape[1] = std::min(shape[1], side);
  return choose_layout(store, shape, preferred_shape, kMaxCoordinateCellCount, /*grows=*/false);
}

Json describe_codec(ChunkCodec codec) {
  if (codec == ChunkCodec::zlib) {
    return {{"id", "zlib"}, {"level", 1}};
  }
  return {{"id", "blosc"},
          {"cname", kCompressorName},
          {"clevel", kCompressionLevel},
          {"shuffle", BLOSC_SHUFFLE},
          {"blocksize", 0}};
}

void add_array(ResultVariable variable, const ArrayLayout& layout, const Json& fill_value,
               ChunkCodec codec, Json& metadata) {
  if (layout.has_scalar_dimension) {
    variable.dimensions = {kScalarDimension};
  }
  add_zarr_array(variable, layout.shape, layout.chunk_shape, fill_value, metadata);
  metadata[variable.name + "/.zarray"]["compressor"] = describe_codec(codec);
}

tl::unexpected<Error> make_unknown_chunk_error(const ZarrStore& store, const ChunkKey& key) {
  return make_error(ErrorCode::not_found,
                    "version {} of dataset '{}' has no chunk {} of an array '{}'; if the dataset "
                    "has changed since it was opened, open it again",
                    store.dataset->version, store.dataset->name, fmt::join(key.position, "."),
                    key.array_name);
}

Result<ChunkCells> locate_chunk(const ZarrStore& store, const ArrayLayout& layout,
                                const ChunkKey& key) {
  // The key of a scalar is "0".
  const ArrayShape shape = layout.shape.empty() ? ArrayShape{1} : layout.shape;
  ChunkCells cells{layout.shape.empty() ? shape : layout.chunk_shape};
  if (key.position.size() != shape.size()) {
    return make_unknown_chunk_error(store, key);
  }
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    const std::int64_t length = cells.chunk_shape[axis];
    if (key.position[axis] >= divide_rounding_up(shape[axis], length)) {
      return make_unknown_chunk_error(store, key);
    }
    const std::int64_t first = key.position[axis] * length;
    cells.slices.push_back({.first = first, .count = std::min(length, shape[axis] - first)});
  }
  return cells;
}

/// A coordinate has one dimension, or two if it holds bounds.
Block gather_coordinate_values(const std::vector<double>& values, const ArrayShape& shape,
                               const ChunkCells& cells, DataType type) {
  Block chunk(count_cells(cells.chunk_shape) * get_element_bytes(type));
  std::ranges::fill(chunk.get_bytes(), std::byte{});
  const bool has_columns = cells.slices.size() == 2;
  const IndexSlice rows = cells.slices.front();
  const IndexSlice columns = has_columns ? cells.slices.back() : IndexSlice{};
  visit_data_type(type, [&]<typename T>(T) {
    for (std::int64_t row = 0; row < rows.count; ++row) {
      std::ranges::transform(
          std::span(values).subspan(
              rows.get_index(row) * (has_columns ? shape.back() : 1) + columns.first,
              columns.count),
          reinterpret_cast<T*>(chunk.data()) + row * (has_columns ? cells.chunk_shape.back() : 1),
          [](double value) { return static_cast<T>(value); });
    }
  });
  return chunk;
}

Block gather_native_values(const ResultVariable& coordinate, const ResultDescription& description,
                           const ChunkCells& cells) {
  const auto get_range = [&](std::size_t axis) {
    return IndexRange{cells.slices[axis].first,
                      cells.slices[axis].first + cells.slices[axis].count};
  };
  const IndexRange rows = get_range(0);
  const IndexRange columns = get_range(1);
  const std::vector<double> values = read_native_coordinate(coordinate, description, rows, columns);
  const bool has_corners = cells.slices.size() == 3;
  const IndexRange corners = has_corners ? get_range(2) : IndexRange{0, 1};
  const std::int64_t corner_count = std::ssize(values) / (rows.size() * columns.size());
  const std::int64_t depth = has_corners ? cells.chunk_shape[2] : 1;
  std::vector<double> padded(count_cells(cells.chunk_shape));
  for (std::int64_t cell = 0; cell < rows.size() * columns.size(); ++cell) {
    const std::int64_t offset =
        cell / columns.size() * cells.chunk_shape[1] + cell % columns.size();
    std::copy_n(&values[cell * corner_count + corners.begin], corners.size(),
                &padded[offset * depth]);
  }
  const auto size = std::ssize(padded);
  return gather_coordinate_values(padded, {size}, {{size}, {{.count = size}}}, coordinate.type);
}

/// Returns true if at least three quarters of `values` are runs, such as padding or missing values.
bool has_mostly_runs(ByteSpan values) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  std::size_t repeated_bytes = 0;
  for (std::size_t offset = kWordBytes; offset + kWordBytes <= values.size();
       offset += kWordBytes) {
    if (std::memcmp(&values[offset], &values[offset - kWordBytes], kWordBytes) == 0) {
      repeated_bytes += kWordBytes;
    }
  }
  return 4 * repeated_bytes >= 3 * values.size();
}

Result<Block> compress_with_zlib(ByteSpan values) {
  // DEFLATE of measured values is several times slower than a local network, so level 0 stores
  // them.
  const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> context(
      libdeflate_alloc_compressor(has_mostly_runs(values) ? 1 : 0), libdeflate_free_compressor);
  if (!context) {
    return make_error(ErrorCode::resource_exhausted, "cannot allocate a DEFLATE context");
  }
  Block output(libdeflate_zlib_compress_bound(context.get(), values.size()));
  output.truncate(libdeflate_zlib_compress(context.get(), values.data(), values.size(),
                                           output.data(), output.size()));
  return output;
}

}  // namespace

std::optional<ChunkKey> parse_chunk_key(std::string_view key) {
  const std::size_t slash_offset = key.rfind('/');
  if (slash_offset == std::string_view::npos || key.ends_with('/')) {
    return std::nullopt;
  }
  ChunkKey parsed{std::string(key.substr(0, slash_offset))};
  for (const auto part : std::views::split(key.substr(slash_offset + 1), '.')) {
    const auto index = parse_index_parameter("index", {part.begin(), part.end()});
    if (!index) {
      return std::nullopt;
    }
    parsed.position.push_back(*index);
  }
  return parsed;
}

Result<Json> ZarrStore::describe_metadata() const {
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, describe_whole_dataset(dataset));
  const ResultVariable mapping = extract_grid_mapping(description);
  Json metadata = describe_zarr_group(description.attributes);
  add_array(mapping, {}, nullptr, codec, metadata);
  for (const ResultVariable& coordinate : description.native_coordinates) {
    add_array(coordinate, choose_native_layout(*this, description, coordinate), nullptr, codec,
              metadata);
  }
  for (const ResultCoordinate& coordinate : description.coordinates) {
    add_array(coordinate.variable, choose_coordinate_layout(*this, description, coordinate),
              nullptr, codec, metadata);
  }
  const ArrayLayout layout = choose_data_layout(*this);
  for (const ResultVariable& variable : description.variables) {
    add_array(variable, layout, get_zarr_fill_value(variable), codec, metadata);
  }
  return metadata;
}

Result<std::string> ZarrStore::format_sidecar() const {
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, describe_whole_dataset(dataset));
  const ResultVariable mapping = extract_grid_mapping(description);
  return format_gdal_sidecar(description, mapping);
}

bool ZarrStore::may_hold_later_steps(const ChunkKey& key) const {
  if (!has_growing_time_axis(*this)) {
    return false;
  }
  const Axis& time = *dataset->grid.time;
  if (is_data_chunk(key)) {
    return key.position.front() >= time.size() / choose_data_layout(*this).chunk_shape.front();
  }
  return key.array_name.starts_with(time.name) ||
         std::ranges::count(time.auxiliary_coordinates, key.array_name,
                            &AuxiliaryCoordinate::name) > 0;
}

bool ZarrStore::is_data_chunk(const ChunkKey& key) const {
  return std::ranges::count(dataset->variables, key.array_name, &DatasetVariable::name) > 0;
}

Result<ChunkCells> ZarrStore::locate_data_chunk(const ChunkKey& key) const {
  return locate_chunk(*this, choose_data_layout(*this), key);
}

Result<ZarrStore::CoordinateChunk> ZarrStore::read_coordinate_chunk(const ChunkKey& key) const {
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, describe_whole_dataset(dataset));
  if (const ResultVariable mapping = extract_grid_mapping(description);
      mapping.name == key.array_name) {
    // Only its attributes have a meaning.
    NEARCUT_ASSIGN_OR_RETURN(const ChunkCells cells, locate_chunk(*this, {}, key));
    return CoordinateChunk{mapping.type, gather_coordinate_values({0}, {}, cells, mapping.type)};
  }
  for (const ResultVariable& coordinate : description.native_coordinates) {
    if (coordinate.name == key.array_name) {
      NEARCUT_ASSIGN_OR_RETURN(
          const ChunkCells cells,
          locate_chunk(*this, choose_native_layout(*this, description, coordinate), key));
      return CoordinateChunk{coordinate.type, gather_native_values(coordinate, description, cells)};
    }
  }
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (coordinate.variable.name == key.array_name) {
      const ArrayLayout layout = choose_coordinate_layout(*this, description, coordinate);
      NEARCUT_ASSIGN_OR_RETURN(const ChunkCells cells, locate_chunk(*this, layout, key));
      const DataType type = coordinate.variable.type;
      return CoordinateChunk{
          type, gather_coordinate_values(coordinate.values, layout.shape, cells, type)};
    }
  }
  return make_unknown_chunk_error(*this, key);
}

Result<Block> compress_zarr_chunk(ByteSpan values, DataType type, ChunkCodec codec) {
  if (codec == ChunkCodec::zlib) {
    return compress_with_zlib(values);
  }
  Block output(values.size() + BLOSC_MAX_OVERHEAD);
  const int byte_count = blosc_compress_ctx(
      kCompressionLevel, BLOSC_SHUFFLE, get_element_bytes(type), values.size(), values.data(),
      output.data(), output.size(), kCompressorName, /*blocksize=*/0, /*numinternalthreads=*/1);
  if (byte_count <= 0) {
    return make_error(ErrorCode::internal, "Blosc returned {} for a chunk of {} bytes", byte_count,
                      values.size());
  }
  output.truncate(byte_count);
  return output;
}

}  // namespace nearcut
