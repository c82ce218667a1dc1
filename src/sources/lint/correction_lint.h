#pragma once

#include <set>
#include <string>

#include "sources/cf/cf_file.h"
#include "sources/lint/field_values.h"

// A stored correction was given for files that stated certain things. These checks ask about a
// later file that states something else.

namespace nearcut {

/// A correction has replaced at most this many texts of an attribute. One with more suits any file.
inline constexpr std::size_t kMaxReplacedTextCount = 16;

/// Returns the element `name` of the variable's VariableProfile::replaced_attributes, or nullptr if
/// the correction is given for the present files.
[[nodiscard]] const std::set<std::string>* find_replaced_texts(const SourceProfile& profile,
                                                               const std::string& variable_name,
                                                               const std::string& name);

/// Asks about an element of VariableProfile::attributes.
[[nodiscard]] std::optional<OpenQuestion> check_replaced_attribute(
    const SourceProfile& profile, const ReplacedAttribute& attribute);

/// Asks about the `fill_values` or the `valid_range`, if they matter for the values of `field`.
[[nodiscard]] LintResult check_replaced_validity(const SourceProfile& profile,
                                                 const ReplacedAttribute& attribute,
                                                 const LintedField& field);

}  // namespace nearcut
