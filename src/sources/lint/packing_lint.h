#pragma once

#include "sources/lint/field_values.h"

namespace nearcut {

/// Asks about an attribute that resembles a scale factor, and that decoding does not apply.
[[nodiscard]] LintResult check_packing_synonyms(const LintedField& field);

/// Asks whether the offset of a converted HDF4 variable precedes or follows its scale.
[[nodiscard]] LintResult check_hdf4_calibration(const LintedField& field);

}  // namespace nearcut
