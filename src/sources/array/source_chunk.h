#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "grid/data_type.h"
#include "memory/block_pool.h"

namespace nearcut {

/// Holds every value of every DataType. A double rounds int64 values from 2^53 on.
using ExactNumber = long double;
static_assert(std::numeric_limits<ExactNumber>::digits >= 64);

enum class SourceCodec : std::uint8_t {
  zlib,
  gzip,
  zstd,
  lz4,
  blosc,
  shuffle,
  leading_crc32c,
  crc32c
};

/// How the elements of a chunk become its stored bytes: byte order, byte shuffle, then `codecs`.
struct ChunkEncoding {
  DataType type = DataType::uint8;
  std::int64_t element_count = 0;
  bool is_big_endian = false;
  bool is_shuffled = false;
  std::vector<SourceCodec> codecs;
  /// The element size of SourceCodec::shuffle, which need not be that of `type`.
  std::size_t shuffle_element_bytes = 1;

  [[nodiscard]] std::size_t get_decoded_bytes() const {
    return static_cast<std::size_t>(element_count) * get_element_bytes(type);
  }
};

/// The elements of one chunk of a source array. Its memory is reused for the next chunk.
class SourceChunk {
 public:
  /// Returns the buffer that receives the stored bytes.
  [[nodiscard]] MutableByteSpan prepare_stored_bytes(std::size_t byte_count);

  /// Decompresses the stored bytes. Returns ErrorCode::data_loss if they are corrupt.
  [[nodiscard]] Status decode_stored_bytes(const ChunkEncoding& encoding);

  /// Sets all elements to `value`, and returns their bytes. Ignores shuffle and codecs.
  MutableByteSpan fill_elements(const ChunkEncoding& encoding, ExactNumber value);

  /// Undoes the byte order and shuffle of a chunk of int64, whose elements may then be modified.
  [[nodiscard]] std::span<std::int64_t> unpack_int64_elements();

  /// Makes copy_elements() read the current elements as `type`, which must have their width.
  void reinterpret_elements(DataType type) { encoding_.type = type; }

  /// Copies the `count` elements first_index, first_index + stride, ... to `destination`, converted
  /// to `destination_type`, which must hold their values. Undoing byte order and shuffle here saves
  /// a pass over the chunk and a second buffer of its size.
  void copy_elements(std::int64_t first_index, std::int64_t stride, std::int64_t count,
                     DataType destination_type, void* destination) const;

  /// The file within a store from which the chunk was read, or whose absence it stands for.
  [[nodiscard]] const std::string& get_object_path() const { return object_path_; }
  void set_object_path(std::string path) { object_path_ = std::move(path); }

 private:
  std::string object_path_;
  MutableByteSpan select_buffer(std::size_t buffer_index, std::size_t byte_count);

  std::array<Block, 2> buffers_;
  std::size_t buffer_index_ = 0;
  MutableByteSpan bytes_;
  /// Its codecs have been undone.
  ChunkEncoding encoding_;
};

}  // namespace nearcut
