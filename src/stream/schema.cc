#include "stream/schema.h"

#include <algorithm>

#include "base/text.h"
#include "grid/metadata_corrections.h"

namespace nearcut {
namespace {

/// Returns whether an override has made all `flag_values` missing, so the rest are measurements.
bool has_only_missing_flags(const DatasetVariable& stored) {
  const auto flags = get_attribute<std::vector<double>>(stored.attributes, "flag_values");
  return !flags.empty() && std::ranges::all_of(flags, [&](double flag) {
    return stored.packings.front().is_missing_value(flag);
  });
}

}  // namespace

StreamVariable describe_stored_variable(const DatasetVariable& stored) {
  Attributes attributes = stored.attributes;
  if (Packing unused_packing; !stored.is_flag && has_only_missing_flags(stored)) {
    mark_sentinel_flags_missing(attributes, unused_packing);
  }
  const bool keeps_type = stored.is_flag || stored.stored_type == DataType::float64;
  return {.name = stored.name,
          .column_type = stored.stored_type,
          .output_type = keeps_type ? stored.stored_type : DataType::float32,
          .attributes = std::move(attributes),
          .stored_variable = &stored,
          .packed_origins = {{&stored}},
          .kind = stored.kind,
          .scale = stored.scale,
          .lineage = {.stored_origin = &stored}};
}

Result<std::size_t> find_variable(const Schema& schema, std::string_view name) {
  std::vector<std::string> names;
  // Coverage columns follow all others.
  for (const StreamVariable& variable : schema.variables) {
    if (variable.role == ColumnRole::value) {
      names.push_back(variable.name);
    }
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
