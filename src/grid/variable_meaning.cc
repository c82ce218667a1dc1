#include "grid/variable_meaning.h"

#include "base/text.h"

namespace nearcut {
namespace {

/// Indexed by the enumerators.
const std::vector<std::string> kKindNames = {"quantity", "flag", "count", "direction"};
const std::vector<std::string> kScaleNames = {"absolute", "difference", "unknown"};

template <typename Enumeration>
Result<Enumeration> parse_name(std::string_view subject, const std::vector<std::string>& names,
                               std::string_view name) {
  if (const std::optional<std::size_t> index = find_name(names, name)) {
    return static_cast<Enumeration>(*index);
  }
  return make_error(ErrorCode::invalid_argument, "{} is '{}', expected one of {}", subject, name,
                    join_names(names));
}

}  // namespace

std::string_view get_kind_name(VariableKind kind) {
  return kKindNames[static_cast<std::size_t>(kind)];
}

std::string_view get_scale_name(VariableScale scale) {
  return kScaleNames[static_cast<std::size_t>(scale)];
}

Result<VariableKind> parse_variable_kind(std::string_view name) {
  return parse_name<VariableKind>("kind", kKindNames, name);
}

Result<VariableScale> parse_variable_scale(std::string_view name) {
  return parse_name<VariableScale>("scale", kScaleNames, name);
}

}  // namespace nearcut
