#pragma once

#include <span>

#include "sources/swath/coincidence_rule.h"
#include "sources/swath/granule_index.h"
#include "sources/swath/granule_series.h"

// Adjacent granules of some products share scan lines, which only one of them stores. A granule
// that has the last line of another repeats its lines up to that one, and likewise for the first.

namespace nearcut {

/// The indices of GranuleIdentity::edge_lines.
inline constexpr std::array<std::size_t, 2> kGranuleEdges = {0, 1};

[[nodiscard]] bool omits_lines(const GranuleIdentity& granule, std::size_t edge);

/// Returns whether `holder` stores the scan lines that `granule` omits at `edge`.
[[nodiscard]] bool holds_omitted_lines(const GranuleIdentity& holder,
                                       const GranuleIdentity& granule, std::size_t edge);

/// Returns the identity of `source`, whose indices are in GranuleSeries::sources, with the
/// `stored_lines` that no neighbour has. They have a pixel. It is an error if the source may share
/// other pixels than whole lines at its ends.
[[nodiscard]] Result<GranuleIdentity> exclude_repeated_lines(
    const GranuleSeries& series, const GranuleIndex::Entry& source,
    std::span<const GranuleIndex::Entry* const> neighbours, CoincidenceRule rule);

/// Returns an error if a neighbour omits scan lines of `replaced` that the sources lack.
[[nodiscard]] Status check_shared_lines_kept(
    const GranuleSeries& series, std::span<const std::size_t> source_indices,
    const GranuleIndex::Entry& replaced, std::span<const GranuleIndex::Entry* const> neighbours);

}  // namespace nearcut
