#pragma once

#include <bit>
#include <cstdint>
#include <limits>
#include <span>

#include "memory/arena.h"
#include "stream/buffer_storage.h"

namespace nearcut {

/// Inclusive bounds. NaN is in no range.
struct ValueRange {
  double inclusive_min = -std::numeric_limits<double>::infinity();
  double inclusive_max = std::numeric_limits<double>::infinity();

  [[nodiscard]] bool contains(double value) const {
    return inclusive_min <= value && value <= inclusive_max;
  }
};

inline constexpr ValueRange kFiniteValues{std::numeric_limits<double>::lowest(),
                                          std::numeric_limits<double>::max()};

[[nodiscard]] inline bool get_bit(const std::uint64_t* bitmap, std::int64_t index) {
  return ((bitmap[index >> 6] >> (index & 63)) & 1) != 0;
}

inline void set_bit_if(bool condition, std::uint64_t* bitmap, std::int64_t index) {
  bitmap[index >> 6] |= std::uint64_t{condition} << (index & 63);
}

/// Calls `visitor(bit_index)` for each set bit of `word`, from the lowest.
template <typename Visitor>
void visit_set_bits(std::uint64_t word, const Visitor& visitor) {
  for (; word != 0; word &= word - 1) {
    visitor(std::countr_zero(word));
  }
}

/// Returns a bit for each byte of `word` that is not zero.
[[nodiscard]] constexpr std::uint64_t find_nonzero_bytes(std::uint64_t word) {
  constexpr std::uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  return ((((word & kLowBits) + kLowBits) | word) & ~kLowBits) * 0x0002040810204081 >> 56;
}

/// Returns the rows `lat` of one plane in a stack of planes that each have the rows of `region`.
[[nodiscard]] inline IndexRange get_plane_rows(const Region& region, std::int64_t plane_index,
                                               IndexRange lat) {
  return shift_range(lat, plane_index * region.lat.size() - region.lat.begin);
}

[[nodiscard]] constexpr std::int64_t get_row_word_count(std::int64_t width) {
  return divide_rounding_up(width, kCellsPerValidityWord);
}

/// Returns the length of each validity bitmap of `buffer`.
[[nodiscard]] inline std::int64_t get_word_count(const Buffer& buffer) {
  return buffer.get_padded_cell_count() / kCellsPerValidityWord;
}

/// Returns a bitmap that is large enough for any buffer of `region`.
[[nodiscard]] inline std::span<std::uint64_t> allocate_bitmap(const Region& region, Arena& arena) {
  return arena.allocate_array<std::uint64_t>(get_max_buffer_cells(region) / kCellsPerValidityWord);
}

/// Sets the bits of all cells and clears the padding. `bitmap` holds whole rows of `width` cells.
void set_all_valid(std::int64_t width, std::span<std::uint64_t> bitmap);

/// Returns the cells of `column` from `first_cell` on, a multiple of kCellsPerValidityWord.
[[nodiscard]] Column slice_column(const Column& column, std::int64_t first_cell);

/// Returns the cells of one variable from the row with latitude index `lat_index` on.
[[nodiscard]] inline Column get_buffer_row(const Buffer& buffer, std::size_t variable_index,
                                           std::int64_t lat_index) {
  return slice_column(buffer.columns[variable_index],
                      (lat_index - buffer.lat.begin) * buffer.get_row_stride());
}

/// Returns exactly the stored values for which stored * scale + offset is in `decoded_range`.
[[nodiscard]] ValueRange find_stored_range(ValueRange decoded_range, double scale, double offset);

}  // namespace nearcut
