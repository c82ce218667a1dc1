#include "sources/array/array_source.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/text.h"

namespace nearcut {
namespace {

/// Prepends dimensions of size 1 to a shape of at most two dimensions.
std::array<std::int64_t, 2> to_matrix_shape(const ArrayIndices& shape) {
  return {shape.size() < 2 ? 1 : shape.front(), shape.empty() ? 1 : shape.back()};
}

/// Advances `indices` in row-major order. Returns false after the last element of `shape`.
bool advance_indices(const ArrayIndices& shape, ArrayIndices& indices) {
  for (std::size_t dimension = indices.size(); dimension-- > 0;) {
    if (++indices[dimension] < shape[dimension]) {
      return true;
    }
    indices[dimension] = 0;
  }
  return false;
}

/// Skips the cells of the chunk at `position` that lie outside the array.
bool contains_chunk_row(const SourceArray& array, const ArrayIndices& position,
                        const SourceChunk& chunk, const RowPredicate& predicate) {
  ArrayIndices extents = array.chunk_shape;
  for (std::size_t dimension = 0; dimension < extents.size(); ++dimension) {
    extents[dimension] = std::min(
        extents[dimension], array.shape[dimension] - position[dimension] * extents[dimension]);
  }
  std::vector<double> row(extents.back());
  ArrayIndices row_indices(extents.size() - 1);
  ArrayIndices indices(extents.size(), position.back() * array.chunk_shape.back());
  for (bool has_row = true; has_row; has_row = advance_indices(extents, row_indices)) {
    std::int64_t first_index = 0;
    for (std::size_t dimension = 0; dimension < row_indices.size(); ++dimension) {
      first_index = (first_index + row_indices[dimension]) * array.chunk_shape[dimension + 1];
      indices[dimension] =
          position[dimension] * array.chunk_shape[dimension] + row_indices[dimension];
    }
    chunk.copy_elements(first_index, 1, extents.back(), DataType::float64, row.data());
    if (predicate(indices, row)) {
      return true;
    }
  }
  return false;
}

}  // namespace

const SourceArray* ArraySource::find_array(std::string_view name) const {
  const auto array = std::ranges::find(arrays, name, &SourceArray::name);
  return array == arrays.end() ? nullptr : &*array;
}

std::string_view get_attribute_text(const SourceAttributes& attributes, std::string_view name) {
  const auto attribute = attributes.find(name);
  return attribute == attributes.end() ? "" : trim_whitespace(attribute->second.text);
}

DataType apply_unsigned_attribute(DataType type, const SourceAttributes& attributes) {
  const std::string flag = to_lower_case(get_attribute_text(attributes, "_Unsigned"));
  for (const auto& [signed_type, unsigned_type] :
       {std::pair(DataType::int8, DataType::uint8), std::pair(DataType::int16, DataType::uint16),
        std::pair(DataType::int32, DataType::uint32)}) {
    if (type == signed_type && flag == "true") {
      return unsigned_type;
    }
    if (type == unsigned_type && flag == "false") {
      return signed_type;
    }
  }
  return type;
}

std::int64_t count_elements(const ArrayIndices& shape) {
  constexpr std::int64_t kMaxCount = std::int64_t{1} << 56;
  std::int64_t count = 1;
  for (const std::int64_t size : shape) {
    count = size > 0 && count > kMaxCount / size ? kMaxCount : count * size;
  }
  return count;
}

Result<ChunkEncoding> make_plain_encoding(const SourceArray& array) {
  for (const std::int64_t size : array.shape) {
    if (size > kMaxDimensionSize) {
      return make_error(ErrorCode::invalid_argument,
                        "variable '{}' has a dimension of size {}; the limit is {}", array.name,
                        size, kMaxDimensionSize);
    }
  }
  const ChunkEncoding encoding{array.type, count_elements(array.chunk_shape)};
  if (encoding.get_decoded_bytes() > kMaxSourceChunkBytes) {
    return make_error(
        ErrorCode::invalid_argument, "variable '{}' has chunks of {}; the limit is {}", array.name,
        format_byte_size(encoding.get_decoded_bytes()), format_byte_size(kMaxSourceChunkBytes));
  }
  return encoding;
}

Result<std::vector<double>> read_array_values(const SourceArray& array) {
  NEARCUT_RETURN_IF_ERROR(array.chunk_reader);
  const auto [row_count, column_count] = to_matrix_shape(array.shape);
  const auto [chunk_rows, chunk_columns] = to_matrix_shape(array.chunk_shape);
  std::vector<double> values(row_count * column_count);
  SourceChunk chunk;
  for (std::int64_t first_row = 0; first_row < row_count; first_row += chunk_rows) {
    for (std::int64_t column = 0; column < column_count; column += chunk_columns) {
      ArrayIndices position = {first_row / chunk_rows, column / chunk_columns};
      position.erase(position.begin(), position.end() - std::ssize(array.shape));
      NEARCUT_RETURN_IF_ERROR((*array.chunk_reader)(position, chunk));
      for (std::int64_t row = first_row; row < std::min(first_row + chunk_rows, row_count); ++row) {
        chunk.copy_elements((row - first_row) * chunk_columns, 1,
                            std::min(chunk_columns, column_count - column), DataType::float64,
                            &values[row * column_count + column]);
      }
    }
  }
  return values;
}

Result<bool> contains_chunk(const SourceArray& array,
                            const std::function<Result<bool>(const ArrayIndices&)>& predicate,
                            std::int64_t max_value_count) {
  ArrayIndices chunk_counts;
  std::ranges::transform(
      array.shape, array.chunk_shape, std::back_inserter(chunk_counts),
      [](std::int64_t size, std::int64_t extent) { return (size + extent - 1) / extent; });
  const std::int64_t chunk_count = count_elements(chunk_counts);
  const std::int64_t visited_count =
      std::clamp<std::int64_t>(max_value_count / count_elements(array.chunk_shape), 1, chunk_count);
  // A stride without a common divisor varies the position along every dimension.
  std::int64_t stride = chunk_count / visited_count;
  while (std::gcd(stride, chunk_count) > 1) {
    ++stride;
  }
  ArrayIndices position(array.shape.size());
  for (std::int64_t index = 0; index < visited_count; ++index) {
    std::int64_t remainder = (stride / 2 + index * stride) % chunk_count;
    for (std::size_t dimension = position.size(); dimension-- > 0;) {
      position[dimension] = remainder % chunk_counts[dimension];
      remainder /= chunk_counts[dimension];
    }
    NEARCUT_ASSIGN_OR_RETURN(const bool is_found, predicate(position));
    if (is_found) {
      return true;
    }
  }
  return false;
}

Result<bool> contains_row(const SourceArray& array, const RowPredicate& predicate,
                          std::int64_t max_value_count) {
  NEARCUT_RETURN_IF_ERROR(array.chunk_reader);
  SourceChunk chunk;
  return contains_chunk(
      array,
      [&](const ArrayIndices& position) -> Result<bool> {
        NEARCUT_RETURN_IF_ERROR((*array.chunk_reader)(position, chunk));
        return contains_chunk_row(array, position, chunk, predicate);
      },
      max_value_count);
}

void reinterpret_array(DataType type, SourceArray& array) {
  if (std::exchange(array.type, type) == type || !array.chunk_reader) {
    return;
  }
  array.chunk_reader = SourceChunkReader(
      [type, read_chunk = *array.chunk_reader](const ArrayIndices& position, SourceChunk& chunk) {
        return read_chunk(position, chunk).map([&] { chunk.reinterpret_elements(type); });
      });
}

}  // namespace nearcut
