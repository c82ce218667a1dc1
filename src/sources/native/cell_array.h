#pragma once

#include <array>
#include <string>
#include <vector>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// The unpacked values of an array for each cell of a native grid, in the order of its axes.
class CellArray {
 public:
  /// `dimensions` and `axes` are those of the rows and the columns. `array` may have one further
  /// dimension of the size `values_per_cell`. Missing values become NaN.
  [[nodiscard]] static Result<CellArray> read(const SourceArray& array,
                                              const std::array<std::string, 2>& dimensions,
                                              const std::array<const CfAxis*, 2>& axes,
                                              double factor = 1, std::int64_t values_per_cell = 1);

  [[nodiscard]] bool empty() const { return floats_.empty() && doubles_.empty(); }
  [[nodiscard]] bool is_float32() const { return !floats_.empty(); }
  [[nodiscard]] double get_value(std::int64_t index) const {
    return is_float32() ? floats_[index] : doubles_[index];
  }
  void set_value(std::int64_t index, double value);
  [[nodiscard]] ByteSpan get_bytes() const {
    return is_float32() ? std::as_bytes(std::span(floats_)) : std::as_bytes(std::span(doubles_));
  }

 private:
  /// Only one has elements. The corners of 12 million cells take 384 MB as float32.
  std::vector<float> floats_;
  std::vector<double> doubles_;
};

}  // namespace nearcut
