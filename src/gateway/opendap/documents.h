#pragma once

// The text documents of DAP2.

#include <string>
#include <vector>

#include "gateway/opendap/constraint.h"

namespace nearcut {

/// Returns the type in which values of `type` are served: int16, int32, float32 or float64.
/// libnetcdf reads DAP2's unsigned types as signed, and DAP2 has neither int8 nor int64.
[[nodiscard]] constexpr DataType get_dap_type(DataType type) {
  switch (type) {
    case DataType::int8:
    case DataType::uint8:
      return DataType::int16;
    case DataType::uint16:
      return DataType::int32;
    case DataType::uint32:
    case DataType::int64:
      return DataType::float64;
    default:
      return type;
  }
}

/// Returns the Dataset Descriptor Structure: types and shapes.
[[nodiscard]] std::string format_dds(const std::vector<DapArray>& arrays,
                                     std::string_view dataset_name);

/// Returns the Dataset Attribute Structure. In DAP2, an unescaped period separates the parts of a
/// path, but libnetcdf matches only the name as the DDS has it.
[[nodiscard]] std::string format_das(const std::vector<DapArray>& arrays,
                                     const Attributes& global_attributes, bool escapes_periods);

[[nodiscard]] std::string format_dap_error(const Error& error);

/// Integers with a fill value, other than flags, are served as floating-point numbers with NaN for
/// it, so that a client that lacks the attributes cannot take a missing cell for a measurement.
[[nodiscard]] DataType get_served_type(const ResultVariable& variable);

}  // namespace nearcut
