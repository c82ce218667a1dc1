#include "gateway/opendap/constraint.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/text.h"
#include "result/native_coordinates.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

/// Parses "INDEX", "FIRST:LAST" or "FIRST:STRIDE:LAST".
Result<IndexSlice> parse_slice(std::string_view text, std::string_view dimension,
                               std::int64_t size) {
  std::vector<std::int64_t> numbers;
  for (const auto part : std::views::split(text, ':')) {
    NEARCUT_ASSIGN_OR_RETURN(
        numbers.emplace_back(),
        parse_index_parameter(dimension, trim_whitespace({part.begin(), part.end()})));
  }
  const std::int64_t stride = numbers.size() == 3 ? numbers[1] : 1;
  if (numbers.empty() || numbers.size() > 3 || stride < 1 || numbers.front() > numbers.back() ||
      numbers.back() >= size) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid hyperslab [{:.80}] of dimension '{}'; expected [FIRST:STRIDE:LAST] "
                      "with 0 <= FIRST <= LAST <= {} and STRIDE >= 1",
                      text, dimension, size - 1);
  }
  const std::int64_t count = (numbers.back() - numbers.front()) / stride + 1;
  return IndexSlice{numbers.front(), count == 1 ? 1 : stride, count};
}

/// Dimensions after the last bracket of `text` stay whole.
Result<DapArray> apply_hyperslab(DapArray array, std::string_view text) {
  const std::vector<std::string>& dimensions = array.variable->dimensions;
  for (std::size_t index = 0; !text.empty(); ++index) {
    const std::size_t end = text.find(']');
    if (!text.starts_with('[') || end == std::string_view::npos || index == dimensions.size()) {
      return make_error(ErrorCode::invalid_argument,
                        "unexpected '{:.80}' in the hyperslab of '{}', whose dimensions are: {}",
                        text, array.variable->name, join_names(dimensions));
    }
    NEARCUT_ASSIGN_OR_RETURN(
        array.slices[index],
        parse_slice(text.substr(1, end - 1), dimensions[index], array.slices[index].count));
    text = trim_whitespace(text.substr(end + 1));
  }
  return array;
}

}  // namespace

std::uint64_t DapArray::get_element_count() const {
  double element_count = 1;
  for (const IndexSlice& slice : slices) {
    element_count *= static_cast<double>(slice.count);
  }
  return static_cast<std::uint64_t>(std::min(element_count, 0x1p53));
}

std::vector<DapArray> list_dap_arrays(const ResultDescription& description) {
  std::vector<DapArray> arrays;
  for (const ResultVariable& variable : description.variables) {
    arrays.push_back({&variable});
    for (const ResultAxis& axis : description.axes) {
      if (axis.is_dimension) {
        arrays.back().slices.push_back({.count = axis.size()});
      }
    }
  }
  for (const ResultCoordinate& coordinate : description.coordinates) {
    arrays.push_back({&coordinate.variable, &coordinate});
    for (const std::int64_t size : description.get_coordinate_shape(coordinate)) {
      arrays.back().slices.push_back({.count = size});
    }
    // The grid mapping is a scalar of no axis.
    arrays.back().slices.resize(coordinate.variable.dimensions.size());
  }
  for (const ResultVariable& coordinate : description.native_coordinates) {
    arrays.push_back({.variable = &coordinate, .native_description = &description});
    for (const std::int64_t size : get_native_shape(coordinate, description)) {
      arrays.back().slices.push_back({.count = size});
    }
  }
  return arrays;
}

Result<std::vector<DapArray>> apply_constraint(const std::vector<DapArray>& arrays,
                                               std::string_view expression) {
  if (trim_whitespace(expression).empty()) {
    return arrays;
  }
  std::vector<std::string> names;
  names.reserve(arrays.size());
  for (const DapArray& array : arrays) {
    names.push_back(array.variable->name);
  }
  std::map<std::size_t, DapArray> arrays_by_index;
  for (const auto part : std::views::split(expression, ',')) {
    const std::string_view projection = trim_whitespace({part.begin(), part.end()});
    const std::string_view name = projection.substr(0, projection.find('['));
    const auto index = find_name(names, decode_url_component(trim_whitespace(name)));
    if (!index) {
      return make_error(ErrorCode::invalid_argument,
                        "unknown variable '{:.80}'; valid variables: {}", name, join_names(names));
    }
    NEARCUT_ASSIGN_OR_RETURN(const DapArray array,
                             apply_hyperslab(arrays[*index], projection.substr(name.size())));
    if (arrays_by_index.emplace(*index, array).first->second.slices != array.slices) {
      return make_error(ErrorCode::invalid_argument,
                        "the constraint has two different hyperslabs of '{}'", names[*index]);
    }
  }
  const auto selected_arrays = std::views::values(arrays_by_index);
  return std::vector<DapArray>(selected_arrays.begin(), selected_arrays.end());
}

}  // namespace nearcut
