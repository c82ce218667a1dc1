#pragma once

#include "grid/dataset.h"

namespace nearcut {

/// Sets the kind and the scale of a variable to what its CF attributes and the usual words in its
/// names state. Ingest refines the result; see sources/cf/meaning_proposal.h.
///
/// These are the rules of the queries of release 0.2.0. They must never change, because they apply
/// whenever a version that it or an earlier release stored is read.
void infer_variable_meaning(DatasetVariable& variable);

}  // namespace nearcut
