#pragma once

#include <cstdint>
#include <span>

// Vectorized operations on a decoded row, `values`, with parameters that differ between its cells.
// The other arrays of doubles have as many elements, and all are aligned like columns.

namespace nearcut {

inline constexpr int kRadixBits = 7;
inline constexpr int kRadixBinCount = 1 << kRadixBits;

/// Ignores NaN.
void extend_cell_ranges(std::span<const double> values, double* minima, double* maxima);

/// Writes floor(value * scale + offset), clamped to the bins. NaN gives 0. Selects the values that
/// are not NaN.
void compute_linear_bins(std::span<const double> values, const double* scales,
                         const double* offsets, std::uint8_t* bins, std::uint64_t* selection);

/// The bounds are inclusive. No array needs alignment.
void select_in_cell_ranges(std::span<const double> values, const double* minima,
                           const double* maxima, std::uint64_t* selection);

}  // namespace nearcut
