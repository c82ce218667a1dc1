#pragma once

#include <cstdint>
#include <span>

#include "filters/common/columns.h"

// Copies to and from the memory that a node shares with an untrusted process.

namespace nearcut::sandbox {

/// Copies `word_count` validity words and their cells. Missing and padding cells, which may hold
/// bytes of other queries, become zero.
void export_valid_cells(const Column& source, std::int64_t word_count, MutableColumn target);

/// Copies `source`, whose size is a multiple of kCellsPerValidityWord, and clears the validity bits
/// of the values that are not finite. Reads each value once, since the process may change it.
void import_finite_values(std::span<const double> source, MutableColumn target);

}  // namespace nearcut::sandbox
