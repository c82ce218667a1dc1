#include "filters/common/columns.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include "filters/common/deterministic_math.h"

namespace nearcut {
namespace {

/// Returns the smallest value for which value * scale + offset >= bound. Requires scale > 0, which
/// makes the rounded expression monotonic, so that a binary search over all float64 is exact.
double find_stored_minimum(double bound, double scale, double offset) {
  const auto convert_rank = [](std::int64_t rank) {
    return rank < 0 ? -std::bit_cast<double>(-rank) : std::bit_cast<double>(rank);
  };
  std::int64_t high_rank = std::bit_cast<std::int64_t>(kInfinity);
  std::int64_t low_rank = -high_rank;
  while (low_rank < high_rank) {
    const std::int64_t middle_rank = std::midpoint(low_rank, high_rank);
    if (convert_rank(middle_rank) * scale + offset >= bound) {
      high_rank = middle_rank;
    } else {
      low_rank = middle_rank + 1;
    }
  }
  return convert_rank(low_rank);
}

}  // namespace

void set_all_valid(std::int64_t width, std::span<std::uint64_t> bitmap) {
  std::ranges::fill(bitmap, ~std::uint64_t{0});
  const std::size_t row_word_count = get_row_word_count(width);
  for (std::size_t word = row_word_count - 1; word < bitmap.size(); word += row_word_count) {
    bitmap[word] >>= get_row_stride(width) - width;
  }
}

Column slice_column(const Column& column, std::int64_t first_cell) {
  Column slice = column;
  slice.values =
      static_cast<const std::byte*>(column.values) + first_cell * get_element_bytes(column.type);
  slice.validity = column.validity + first_cell / kCellsPerValidityWord;
  return slice;
}

ValueRange find_stored_range(ValueRange decoded_range, double scale, double offset) {
  if (scale == 1 && offset == 0) {
    return decoded_range;
  }
  if (scale == 0) {
    return decoded_range.contains(offset) ? ValueRange{} : ValueRange{kInfinity, -kInfinity};
  }
  // Rounding is symmetric, so negation turns the search for a maximum into one for a minimum.
  const double minimum = find_stored_minimum(decoded_range.inclusive_min, std::abs(scale), offset);
  const double maximum =
      -find_stored_minimum(-decoded_range.inclusive_max, std::abs(scale), -offset);
  return scale > 0 ? ValueRange{minimum, maximum} : ValueRange{-maximum, -minimum};
}

}  // namespace nearcut
