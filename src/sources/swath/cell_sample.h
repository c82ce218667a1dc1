#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "grid/swath/granule_page.h"

// The sample of a granule has the cells with the smallest hashes among those that hold its pixels,
// in ascending order. Two granules therefore sample the same cells wherever they overlap.

namespace nearcut {

void add_pixel_to_sample(double lat, double lon, double time, std::vector<ObservedCell>& sample);
void add_cell_to_sample(const ObservedCell& cell, std::vector<ObservedCell>& sample);

struct SampleOverlap {
  /// The cells that another granule has observed at about the same time.
  std::int64_t shared_count = 0;
  /// Those, and the cells that no other granule has. A much larger granule leaves most undecided.
  std::int64_t decided_count = 0;
};

/// Looks up the sampled cells of `granule` in those of `others`.
[[nodiscard]] SampleOverlap count_shared_cells(const GranuleIdentity& granule,
                                               std::span<const GranuleIdentity* const> others);

}  // namespace nearcut
