#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/data_type.h"
#include "sources/array/source_chunk.h"

namespace nearcut {

inline constexpr std::size_t kMaxSourceChunkBytes = 2000 * kMebibyte;
inline constexpr std::int64_t kMaxDimensionSize = std::int64_t{1} << 24;

/// The attribute in which a reader identifies the values of a one-dimensional array of texts.
inline constexpr const char* kLabelsAttribute = "source_labels";

/// Limits both the number of labels of an array and the width of an array of characters.
inline constexpr std::int64_t kMaxLabelDimensionSize = 4096;

/// Holds either text or numbers.
struct SourceAttribute {
  std::string text;
  std::vector<ExactNumber> numbers;
  bool is_floating_point = false;
  /// The size of the type of `numbers`, or 0 if the format does not state it.
  std::size_t element_bytes = 0;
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
  /// As the format states it, until reinterpret_array() applies _Unsigned.
  DataType type = DataType::uint8;
  SourceAttributes attributes;
  /// The value of cells that were never written, if the format treats it as missing. A value
  /// of 0 may be Zarr's default instead of a choice of the producer.
  std::optional<ExactNumber> default_fill_value;
  /// True if the format defines `default_fill_value` only as the value of unwritten cells, as Zarr
  /// v3 and HDF5 do. It may then be a measurement too.
  bool is_default_fill_value_implied = false;
  /// An error if the array's type or encoding is not supported.
  Result<SourceChunkReader> chunk_reader;
  /// Returns whether the file has fewer records of the array than `shape` states. Their cells are
  /// read as `absent_record_value`. Empty if the format rules that out.
  std::function<Result<bool>()> has_absent_records;
  ExactNumber absent_record_value = 0;
  /// Returns the key of the chunk at a position if the store lacks it, or else "". Its cells are
  /// read as `absent_record_value`. Only for Zarr.
  std::function<std::string(const ArrayIndices& position)> find_absent_chunk;
  /// The name within its group, without a prefix or a renaming.
  std::string local_name;
  /// The SourceGroup::path of its group, followed by those of the groups that repeat it.
  std::vector<std::string> group_paths = {""};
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

/// Receives consecutive values along the last dimension, and the indices of the first.
using RowPredicate = std::function<bool(const ArrayIndices& indices, std::span<const double> row)>;

/// Returns whether `predicate` holds for the position of a chunk of `array`. If the array has over
/// `max_value_count` values, only chunks with about that many are tried, which are spread over it.
/// Requires at least one dimension, and no dimension of size 0.
[[nodiscard]] Result<bool> contains_chunk(
    const SourceArray& array, const std::function<Result<bool>(const ArrayIndices&)>& predicate,
    std::int64_t max_value_count = INT64_MAX);

/// Like contains_chunk(), for the rows of each chunk. Reads one chunk at a time.
[[nodiscard]] Result<bool> contains_row(const SourceArray& array, const RowPredicate& predicate,
                                        std::int64_t max_value_count = INT64_MAX);

/// Makes `array` read its bits as `type`, an integer type of the same width.
void reinterpret_array(DataType type, SourceArray& array);

}  // namespace nearcut
