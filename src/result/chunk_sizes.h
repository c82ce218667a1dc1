#pragma once

#include <array>

#include "result/description.h"

namespace nearcut {

/// Sets each `chunk_size` so that a result buffer maps to few, long byte ranges of an output file
/// and edge chunks have little padding. See journal/design/output-layout.md.
void choose_chunk_sizes(std::array<ResultAxis, kResultAxisCount>& axes);

}  // namespace nearcut
