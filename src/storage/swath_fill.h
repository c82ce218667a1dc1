#pragma once

#include <cstring>
#include <limits>

#include "storage/chunk_statistics.h"

namespace nearcut {

/// Returns the stored value of the cells of a swath that have no pixel. The codec omits it if it is
/// an extreme, as most missing values are.
[[nodiscard]] inline ValueBits get_swath_fill_bits(const DatasetVariable& variable,
                                                   std::int64_t time_index) {
  const std::vector<double>& missing_values = variable.get_packing(time_index).missing_values;
  return visit_data_type(variable.stored_type, [&]<typename T>(T) {
    using Limits = std::numeric_limits<T>;
    T fill = Limits::is_integer ? Limits::lowest() : Limits::quiet_NaN();
    if (!missing_values.empty()) {
      const long double value = missing_values.front();
      fill = value >= Limits::lowest() && value <= Limits::max() ? static_cast<T>(value) : fill;
    }
    ValueBits bits = 0;
    std::memcpy(&bits, &fill, sizeof(fill));
    return bits;
  });
}

}  // namespace nearcut
