#pragma once

#include <set>
#include <string>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Renames arrays and replaces attributes of `source` as `profile` says.
[[nodiscard]] Result<std::vector<ReplacedAttribute>> apply_overrides(const SourceProfile& profile,
                                                                     ArraySource& source);

/// Appends what the `fill_values` and the `valid_range` of `profile` replace in a gridded array.
void list_replaced_validity(const SourceArray& array, const VariableProfile& profile,
                            std::vector<ReplacedAttribute>& replaced);

/// Replaces the attributes of one array.
void apply_attribute_overrides(const VariableProfile& profile, SourceArray& array);

/// Returns ErrorCode::invalid_argument if `profile` names a variable that no source has.
/// `array_names` are the names after apply_overrides().
[[nodiscard]] Status check_override_names(const SourceProfile& profile,
                                          const std::set<std::string>& array_names);

}  // namespace nearcut
