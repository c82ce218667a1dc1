#pragma once

#include "sources/lint/field_values.h"

// Each check asks which stored values are missing, so it applies only if the profile has no
// `fill_values`.

namespace nearcut {

/// Returns the option that adds `added` to the present missing values, and takes `removed` away.
[[nodiscard]] OptionValue make_fill_option(const LintedField& field,
                                           const std::vector<double>& added,
                                           std::optional<double> removed = std::nullopt);

/// Asks about a fill value of the storage format that occurs, and may be a measurement.
[[nodiscard]] LintResult check_implied_fill_value(const LintedField& field);

/// Asks about an absent Zarr chunk whose cells would be valid, with a value that no stored chunk
/// has.
[[nodiscard]] LintResult check_absent_chunks(const LintedField& field);

/// Asks about a value that equals a fill value only in its first six digits.
[[nodiscard]] LintResult check_rounded_fill_values(const LintedField& field);

/// Asks whether `flag_values` among other values are categories or sentinels.
[[nodiscard]] LintResult check_flags_among_values(const LintedField& field);

/// Asks about sentinel flags that an unpacking or repacking may have changed.
[[nodiscard]] LintResult check_converted_sentinels(const LintedField& field);

}  // namespace nearcut
