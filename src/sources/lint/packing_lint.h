#pragma once

#include "sources/lint/field_values.h"

namespace nearcut {

/// Asks about an attribute that resembles a scale factor, and that decoding does not apply.
[[nodiscard]] LintResult check_packing_synonyms(const LintedField& field);

/// Returns the attributes of `stored` that state a packing which its last step lacks. Releases up
/// to 0.2.0 did not apply them.
[[nodiscard]] std::vector<std::string> list_unapplied_packing_synonyms(
    const DatasetVariable& stored);

/// Asks about a file that `unapplied_names` unpack, unlike the stored steps.
[[nodiscard]] LintResult check_unapplied_packing(const LintedField& field,
                                                 const std::vector<std::string>& unapplied_names);

/// Asks whether the offset of a converted HDF4 variable precedes or follows its scale.
[[nodiscard]] LintResult check_hdf4_calibration(const LintedField& field);

}  // namespace nearcut
