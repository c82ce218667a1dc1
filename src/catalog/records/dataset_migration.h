#pragma once

#include "grid/dataset.h"

namespace nearcut {

/// Sets the kind and the scale of a variable that release 0.2.0 or an earlier one stored, to what
/// the queries of 0.2.0 inferred from its attributes and names. The rules must never change,
/// because they apply whenever such a version is read.
void migrate_variable_meaning(DatasetVariable& variable);

}  // namespace nearcut
