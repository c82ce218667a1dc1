#include "grid/data_type.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr auto kDataTypeNames = std::to_array<std::string_view>(
    {"int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "float32", "float64"});

}  // namespace

std::string_view get_data_type_name(DataType type) {
  return kDataTypeNames.at(static_cast<std::size_t>(type));
}

Result<DataType> parse_data_type(std::string_view name) {
  const auto* match = std::ranges::find(kDataTypeNames, name);
  if (match == kDataTypeNames.end()) {
    return make_error(ErrorCode::invalid_argument, "unknown data type '{}'; valid types: {}", name,
                      join_names({kDataTypeNames.begin(), kDataTypeNames.end()}));
  }
  return static_cast<DataType>(match - kDataTypeNames.begin());
}

}  // namespace nearcut
