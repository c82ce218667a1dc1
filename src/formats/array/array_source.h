#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "formats/array/source_chunk.h"
#include "grid/data_type.h"

namespace nearcut {

inline constexpr std::size_t kMaxSourceChunkBytes = 2000 * kMebibyte;
inline constexpr std::int64_t kMaxDimensionSize = std::int64_t{1} << 24;

/// Holds either text or numbers.
struct SourceAttribute {
  std::string text;
  std::vector<double> numbers;
  bool is_floating_point = false;
  /// True for 8- and 16-bit integers, the usual types of packed values.
  bool is_narrow_integer = false;
};

using SourceAttributes = std::map<std::string, SourceAttribute, std::less<>>;

/// One element per dimension of an array.
using ArrayIndices = std::vector<std::int64_t>;

/// Reads the chunk at `position` of the chunk grid, in row-major order. A chunk at the edge of the
/// array has the full chunk shape too. Thread-safe. Keeps its file open.
using SourceChunkReader = std::function<Status(const ArrayIndices& position, SourceChunk& chunk)>;

/// A NetCDF variable or a Zarr array. Dimensions are in storage order.
struct SourceArray {
  std::string name;
  std::vector<std::string> dimensions;
  ArrayIndices shape;
  ArrayIndices chunk_shape;
  /// With _Unsigned applied.
  DataType type = DataType::uint8;
  SourceAttributes attributes;
  /// The value of cells that were never written, if the format treats it as missing. A value
  /// of 0 may be Zarr's default instead of a choice of the producer.
  std::optional<double> default_fill_value;
  /// An error if the array's type or encoding is not supported.
  Result<SourceChunkReader> chunk_reader;
};

/// The arrays of all groups of a NetCDF file or a Zarr store.
struct ArraySource {
  SourceAttributes attributes;
  std::vector<SourceArray> arrays;

  /// Returns nullptr if there is no such array.
  [[nodiscard]] const SourceArray* find_array(std::string_view name) const;
};

/// Returns the trimmed text of attribute `name`, or "".
[[nodiscard]] std::string_view get_attribute_text(const SourceAttributes& attributes,
                                                  std::string_view name);

/// Returns the integer type of the width of `type` and the signedness that _Unsigned states.
[[nodiscard]] DataType apply_unsigned_attribute(DataType type, const SourceAttributes& attributes);

/// Returns the product of `shape`, saturating at 2^56.
[[nodiscard]] std::int64_t count_elements(const ArrayIndices& shape);

/// Returns the encoding of an uncompressed little-endian chunk of `array`, or an error if its shape
/// exceeds kMaxDimensionSize or kMaxSourceChunkBytes.
[[nodiscard]] Result<ChunkEncoding> make_plain_encoding(const SourceArray& array);

/// Returns all stored values of an array of at most two dimensions, in row-major order.
[[nodiscard]] Result<std::vector<double>> read_array_values(const SourceArray& array);

/// Returns whether any stored value of `array` satisfies `predicate`. Reads one chunk at a time.
/// Requires at least one dimension, and no dimension of size 0.
[[nodiscard]] Result<bool> contains_value(const SourceArray& array,
                                          const std::function<bool(double)>& predicate);

/// Makes `array` read its bits as `type`, an integer type of the same width.
void reinterpret_array(DataType type, SourceArray& array);

}  // namespace nearcut
