#pragma once

#include <initializer_list>
#include <string_view>
#include <vector>

#include "grid/dataset.h"
#include "sources/array/array_source.h"

namespace nearcut {

/// Returns the lowest and the highest value of `type`.
[[nodiscard]] std::pair<double, double> get_type_range(DataType type);

[[nodiscard]] inline bool is_packed(const Packing& packing) {
  return packing.scale != 1 || packing.offset != 0;
}

/// Returns no numbers for an absent attribute. Some producers write numbers as text. `Number` is
/// double or ExactNumber.
template <typename Number = double>
[[nodiscard]] Result<std::vector<Number>> read_numbers(const SourceArray& array,
                                                       std::string_view name);

/// Returns the value of an attribute that holds exactly one number.
[[nodiscard]] std::optional<double> find_single_number(const SourceArray& array,
                                                       std::string_view name);

/// Assigns the numbers of an attribute, if it exists.
[[nodiscard]] Status assign_numbers(const SourceArray& array, std::string_view name,
                                    std::initializer_list<double*> destinations);

/// Converts a number that an attribute states in another type, such as -1 for 65535.
[[nodiscard]] double convert_to_stored_value(const SourceArray& array, double number);

/// Returns the packing of scale_factor and add_offset, in which every value is valid.
[[nodiscard]] Result<Packing> read_scale_and_offset(const SourceArray& array);

}  // namespace nearcut
