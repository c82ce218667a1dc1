#pragma once

#include <array>
#include <cstdint>

#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"

// Moves the values of single pixels to the output of a filter. They are decoded, because each
// granule has its own packing.

namespace nearcut {

/// Gives `variable` the column type of PixelWord::copy_value().
inline void widen_column(StreamVariable& variable) {
  variable.column_type = is_integer_variable(variable) ? DataType::int64 : DataType::float64;
}

/// The cells of one validity word of a column.
class PixelWord {
 public:
  /// `type` is float64 or int64.
  PixelWord(const Column& column, std::int64_t word_index, DataType type)
      : validity_(column.validity[word_index]), is_integer_(type == DataType::int64) {
    const Column cells = slice_column(column, word_index * kCellsPerValidityWord);
    if (is_integer_) {
      unpack_integer_column(cells, integers_);
    } else {
      unpack_column(cells, numbers_);
    }
  }

  /// Requires the type float64.
  [[nodiscard]] double get_number(int bit) const { return numbers_[bit]; }

  /// Writes the value and the validity of cell `bit` to cell `index` of `output`.
  void copy_value(int bit, MutableColumn output, std::int64_t index) const {
    if (is_integer_) {
      static_cast<std::int64_t*>(output.values)[index] = integers_[bit];
    } else {
      static_cast<double*>(output.values)[index] = numbers_[bit];
    }
    const std::uint64_t mask = std::uint64_t{1} << index % kCellsPerValidityWord;
    std::uint64_t& word = output.validity[index / kCellsPerValidityWord];
    word = (validity_ >> bit & 1) != 0 ? word | mask : word & ~mask;
  }

 private:
  alignas(64) std::array<double, kCellsPerValidityWord> numbers_;
  alignas(64) std::array<std::int64_t, kCellsPerValidityWord> integers_;
  std::uint64_t validity_;
  bool is_integer_;
};

}  // namespace nearcut
