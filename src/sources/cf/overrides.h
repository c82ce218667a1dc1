#pragma once

#include <set>
#include <string>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Renames arrays and replaces attributes of `source` as `options` say.
[[nodiscard]] Status apply_overrides(const CfOptions& options, ArraySource& source);

/// Returns the options for the array that has the name `name` after apply_overrides().
[[nodiscard]] DecodingOptions get_decoding_options(const CfOptions& options,
                                                   const std::string& name);

/// Returns ErrorCode::invalid_argument if `options` override a variable that no source has.
/// `array_names` are the names after apply_overrides().
[[nodiscard]] Status check_override_names(const CfOptions& options,
                                          const std::set<std::string>& array_names);

}  // namespace nearcut
