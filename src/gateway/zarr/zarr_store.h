#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "gateway/dataset_arrays.h"
#include "gateway/zarr/chunk_shape.h"
#include "memory/block_pool.h"

namespace nearcut {

/// The largest chunk. It fits twice in the memory of a request on the smallest gateway.
inline constexpr std::size_t kMaxZarrChunkBytes = 4'160'000;

/// The key of a chunk, such as "sst/0.2.1".
struct ChunkKey {
  std::string array_name;
  ArrayShape position;
};

[[nodiscard]] std::optional<ChunkKey> parse_chunk_key(std::string_view key);

/// The cells of an array that one chunk holds. The rest of `chunk_shape` is padding.
struct ChunkCells {
  ArrayShape chunk_shape;
  /// One for each dimension of the variable.
  std::vector<IndexSlice> slices;
};

enum class ChunkCodec : std::uint8_t {
  blosc,
  /// For a URL whose version can change. zarr-python 2 accepts a Blosc frame that is smaller than
  /// it expects, and leaves the rest of the chunk uninitialized. It checks the size of this one.
  zlib,
};

/// Bounds the bytes that compress_zarr_chunk() adds to a chunk.
inline constexpr std::size_t kMaxCodecOverheadBytes = 8 * kKibibyte;

/// One version of a dataset as a Zarr v2 group. It does no I/O.
struct ZarrStore {
  std::shared_ptr<const Dataset> dataset;
  /// Stores of one URL whose values differ at any index have different revisions.
  std::int64_t revision = 1;
  /// True if the same URL and revision may come to have more time steps.
  bool is_appendable = false;
  ChunkCodec codec = ChunkCodec::blosc;

  /// Returns an object that maps the key of each document, except ".zmetadata", to the document.
  [[nodiscard]] Result<Json> describe_metadata() const;

  /// Returns the result of format_gdal_sidecar().
  [[nodiscard]] Result<std::string> format_sidecar() const;

  /// Returns false if no append can change the chunk at `key`.
  [[nodiscard]] bool may_hold_later_steps(const ChunkKey& key) const;

  /// Returns false if `key` is that of a coordinate, or unknown.
  [[nodiscard]] bool is_data_chunk(const ChunkKey& key) const;
  /// Requires is_data_chunk(). Returns ErrorCode::not_found for a chunk outside the array.
  [[nodiscard]] Result<ChunkCells> locate_data_chunk(const ChunkKey& key) const;

  struct CoordinateChunk {
    DataType type = DataType::float64;
    Block values;
  };
  /// Returns ErrorCode::not_found unless `key` is that of a chunk of a coordinate.
  [[nodiscard]] Result<CoordinateChunk> read_coordinate_chunk(const ChunkKey& key) const;
};

[[nodiscard]] Result<Block> compress_zarr_chunk(ByteSpan values, DataType type, ChunkCodec codec);

}  // namespace nearcut
