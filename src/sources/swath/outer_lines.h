#pragma once

#include <deque>
#include <string>

#include "sources/swath/scan_lines.h"

// One equal scan line does not prove that another granule has all lines beyond it. Checksums of
// that granule's outer lines do, without its file.

namespace nearcut {

/// The longest overlap that the checksums can confirm.
inline constexpr std::size_t kMaxOuterLineCount = 128;

/// The first and the last kMaxOuterLineCount scan lines of a granule that have pixels.
class OuterLines {
 public:
  /// The lines must be added in order.
  void add_line(const LineSummary& line);

  /// Returns an element of GranuleIdentity::edge_checksums.
  [[nodiscard]] std::string compute_checksums(std::size_t edge) const;

  /// Returns whether `other` has all lines from `line_index`, which equals its line at
  /// `other_edge`, to the opposite edge of this granule. `has_equal_pixel` states that those two
  /// lines have a pixel with the same position and time.
  [[nodiscard]] bool are_stored_in(const GranuleIdentity& other, std::size_t other_edge,
                                   std::int64_t line_index, bool has_equal_pixel) const;

 private:
  /// For each edge, from the edge inward.
  std::array<std::deque<LineSummary>, 2> lines_;
};

}  // namespace nearcut
