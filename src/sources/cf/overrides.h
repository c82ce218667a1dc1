#pragma once

#include <set>
#include <string>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Renames arrays and replaces attributes of `source` as `profile` says.
[[nodiscard]] Result<std::vector<ReplacedAttribute>> apply_overrides(const SourceProfile& profile,
                                                                     ArraySource& source);

/// Replaces the attributes of one array.
void apply_attribute_overrides(const VariableProfile& profile, SourceArray& array);

/// Returns ErrorCode::invalid_argument if `profile` names a variable that no source has.
/// `array_names` are the names after apply_overrides().
[[nodiscard]] Status check_override_names(const SourceProfile& profile,
                                          const std::set<std::string>& array_names);

}  // namespace nearcut
