#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "grid/swath/granule_page.h"

// The sample of a granule has the cells with the smallest hashes among those that hold its pixels,
// in ascending order. Two granules therefore sample the same cells wherever they overlap.

namespace nearcut {

inline constexpr std::size_t kMaxSampleSize = 32;

void add_pixel_to_sample(double lat, double lon, double time, std::vector<ObservedCell>& sample);
void add_cell_to_sample(const ObservedCell& cell, std::vector<ObservedCell>& sample);

enum class CellCriterion : std::uint8_t {
  /// Two granules observe a cell within minutes of each other.
  simultaneous,
  /// They enter and leave it within seconds of each other, and have about as many pixels in it.
  coincident,
};

struct SampleOverlap {
  /// The cells that meet the criterion in another granule.
  std::int64_t shared_count = 0;
  /// Those, and the cells that no other granule has. A much larger granule leaves most undecided.
  std::int64_t decided_count = 0;
};

/// Looks up the sampled cells of `granule` in those of `others`.
[[nodiscard]] SampleOverlap count_shared_cells(const GranuleIdentity& granule,
                                               std::span<const GranuleIdentity* const> others,
                                               CellCriterion criterion);

}  // namespace nearcut
