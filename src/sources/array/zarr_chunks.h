#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "sources/array/array_source.h"

namespace nearcut {

/// The parameters of the `sharding_indexed` codec.
struct ZarrSharding {
  ArrayIndices chunks_per_shard;
  /// For each dimension of the shard index, its index in the metadata.
  std::vector<std::size_t> dimension_order;
  bool is_index_at_start = false;
  /// The index has an offset and a size for each chunk.
  ChunkEncoding index_encoding;
};

/// Locates and decodes the chunks of a Zarr array.
struct ZarrChunkLayout {
  std::filesystem::path array_directory;
  /// True for the default key encoding of Zarr v3, whose keys start with "c".
  bool has_key_prefix = false;
  char key_separator = '.';
  /// For each dimension in storage order, its index in the metadata.
  std::vector<std::size_t> dimension_order;
  std::optional<ZarrSharding> sharding;
  ChunkEncoding encoding;
  /// The value of the cells of an absent chunk.
  ExactNumber fill_value = 0;
};

/// Also sets `array.find_absent_chunk` and `array.absent_record_value`.
[[nodiscard]] SourceChunkReader make_zarr_chunk_reader(ZarrChunkLayout layout, SourceArray& array);

}  // namespace nearcut
