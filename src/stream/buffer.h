#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "grid/data_type.h"
#include "grid/region.h"

namespace nearcut {

/// The capacity of a buffer's column in cells, row padding included.
inline constexpr std::int64_t kBufferCellCount = 32768;
inline constexpr std::int64_t kCellsPerValidityWord = 64;

/// Returns the distance in cells between rows of `width` cells: each row starts a validity word.
[[nodiscard]] constexpr std::int64_t get_row_stride(std::int64_t width) {
  return round_up(width, kCellsPerValidityWord);
}

/// Returns the largest number of rows of `region` in one buffer. A row wider than
/// kBufferCellCount has a buffer to itself.
[[nodiscard]] inline std::int64_t get_max_buffer_rows(const Region& region) {
  return std::clamp<std::int64_t>(kBufferCellCount / get_row_stride(region.lon.size()), 1,
                                  region.lat.size());
}

/// Returns the largest number of cells, row padding included, in one buffer of `region`.
[[nodiscard]] inline std::int64_t get_max_buffer_cells(const Region& region) {
  return get_max_buffer_rows(region) * get_row_stride(region.lon.size());
}

/// One variable's cells in a buffer. Cell (row, x) has the index row * row_stride + x.
struct Column {
  /// Values stay packed until a filter needs them unpacked: a cell's value is
  /// double(values[index]) * scale + offset, without fusing the two operations. All buffers of one
  /// time step have the same scale and offset.
  DataType type = DataType::float64;
  double scale = 1;
  double offset = 0;
  /// Aligned to 64 bytes. Missing and padding cells are readable and hold arbitrary bits.
  const void* values = nullptr;
  /// Bit index % 64 of word index / 64 is set for a valid cell. Padding bits are clear. Null only
  /// on the stream that enters `decode`.
  const std::uint64_t* validity = nullptr;
};

class CompressedRows;

/// Consecutive rows of one time step of a region, over the region's whole width. The buffers of a
/// region arrive in order of time, then latitude, and cover it exactly once. A buffer refers to its
/// producer's memory and is valid only during the call that receives it.
struct Buffer {
  std::int64_t time_index = 0;
  IndexRange lat;
  IndexRange lon;
  /// One column per variable of the stream's schema.
  std::span<const Column> columns;
  /// Replaces the values and the validity of all columns, and lifts the limit on the rows. Set only
  /// for a filter that asks for it; see filters/regrid/compressed_rows.h.
  CompressedRows* compressed_rows = nullptr;

  [[nodiscard]] std::int64_t get_row_stride() const { return nearcut::get_row_stride(lon.size()); }
  [[nodiscard]] std::int64_t get_padded_cell_count() const { return lat.size() * get_row_stride(); }
};

class BufferSink {
 public:
  virtual ~BufferSink() = default;
  [[nodiscard]] virtual Status write_buffer(const Buffer& buffer) = 0;
};

}  // namespace nearcut
