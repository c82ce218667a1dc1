#include "stream/schema.h"

#include <algorithm>

#include "base/text.h"

namespace nearcut {

Result<std::size_t> find_variable(const Schema& schema, std::string_view name) {
  std::vector<std::string> names;
  for (const StreamVariable& variable : schema.variables) {
    names.push_back(variable.name);
  }
  if (const auto index = find_name(names, name)) {
    return *index;
  }
  return make_error(ErrorCode::invalid_argument, "unknown variable '{}'; valid variables: {}", name,
                    join_names(names));
}

std::vector<Boundary> map_boundaries(std::span<const Boundary> input_boundaries,
                                     std::span<const std::int64_t> first_input_indices) {
  const auto get_input_index = [&](std::size_t output_index) {
    return std::clamp<std::int64_t>(first_input_indices[output_index], 0,
                                    std::ssize(input_boundaries) - 1);
  };
  std::vector<Boundary> boundaries(first_input_indices.size(), Boundary::none);
  for (std::size_t index = 1; index < boundaries.size(); ++index) {
    const auto [first, last] = std::minmax({get_input_index(index - 1), get_input_index(index)});
    for (std::int64_t input_index = first + 1;
         input_index <= last && boundaries[index] != Boundary::run; ++input_index) {
      boundaries[index] = std::max(boundaries[index], input_boundaries[input_index]);
    }
  }
  return boundaries;
}

}  // namespace nearcut
