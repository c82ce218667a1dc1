#pragma once

#include "sources/lint/field_values.h"

// Tools that pack, unpack or convert a variable keep its valid range.

namespace nearcut {

/// Asks whether values that only their range declares unsigned are signed.
[[nodiscard]] LintResult check_signedness(const LintedField& field);

/// Asks about a range whose type is not that of the values, if it removes values that another
/// reading keeps.
[[nodiscard]] LintResult check_range_type(const LintedField& field);

/// Asks about any range that removes measurements from a sample of the values.
[[nodiscard]] LintResult check_range_against_sample(const LintedField& field);

}  // namespace nearcut
