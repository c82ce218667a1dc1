#pragma once

#include <limits>
#include <type_traits>
#include <utility>

#include "grid/data_type.h"

namespace nearcut {

/// Returns whether every value of `source_type` converts to `target_type` exactly.
[[nodiscard]] inline bool can_hold_values(DataType target_type, DataType source_type) {
  const auto get_traits = [](DataType type) {
    return visit_data_type(type, []<typename T>(T) {
      return std::pair(std::numeric_limits<T>::digits, std::is_signed_v<T>);
    });
  };
  const auto [target_digits, is_target_signed] = get_traits(target_type);
  const auto [source_digits, is_source_signed] = get_traits(source_type);
  return target_digits >= source_digits && (is_target_signed || !is_source_signed) &&
         (is_floating_point(target_type) || !is_floating_point(source_type));
}

}  // namespace nearcut
