#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "grid/swath/granule_page.h"

// Finds granules by time, and compares their identities.

namespace nearcut {

/// Returns whether the granules have equal values, or name no different platforms or instruments.
[[nodiscard]] bool may_share_origin(const GranuleIdentity& left, const GranuleIdentity& right);

/// Returns whether two files may hold the same observations, perhaps in different versions. They
/// share over half of the time of the shorter one. If they may share their origin, a quarter of the
/// cells of the smaller one are simultaneous; otherwise over half of them are coincident.
[[nodiscard]] bool are_same_granule(const GranuleIdentity& left, const GranuleIdentity& right);

/// Returns whether granules for which are_same_granule() holds cannot be different observations,
/// such as those of two ships that travel together.
[[nodiscard]] bool are_certainly_same(const GranuleIdentity& left, const GranuleIdentity& right);

/// Also holds for a cut of a swath that begins and ends with a single pixel.
[[nodiscard]] bool is_track(const GranuleIdentity& granule);

/// Returns whether all pixels have the same time, which may be only a date.
[[nodiscard]] inline bool has_one_time(const GranuleIdentity& granule) {
  return granule.time.min == granule.time.max;
}

/// Returns whether `others` have at least half of the time and of the cells of `granule`.
[[nodiscard]] bool is_mostly_covered(const GranuleIdentity& granule,
                                     std::span<const GranuleIdentity* const> others);

[[nodiscard]] std::string format_granule_times(const GranuleIdentity& granule, Calendar calendar);

/// The error of CoincidenceRule::refuse. `shared_part` is what the file `path` has of `other`.
[[nodiscard]] tl::unexpected<Error> make_coincidence_error(const std::string& path,
                                                           const GranuleIdentity& granule,
                                                           const GranuleIdentity& other,
                                                           std::string_view shared_part);

/// Granules with their time steps or their source. The pages must outlive its use.
class GranuleIndex {
 public:
  struct Entry {
    const GranuleIdentity* granule = nullptr;
    /// One for each added page.
    std::vector<std::int64_t> indices;
    std::vector<const GranulePage*> pages;
    /// Of the added pages.
    Interval time;

    /// Is false after the removal of a page.
    [[nodiscard]] bool is_complete() const { return std::ssize(indices) == granule->page_count; }
  };

  void add_index(const GranulePage& page, std::int64_t index);

  /// Returns null unless a granule has the values of `granule`.
  [[nodiscard]] const Entry* find_equal_granule(const GranuleIdentity& granule) const;

  /// Returns the granules that may have scan lines of a granule with the times `time`.
  [[nodiscard]] std::vector<const Entry*> find_granules(const Interval& time) const;

 private:
  /// By the first time and the digest.
  std::map<std::pair<double, std::uint64_t>, Entry> entries_;
  double max_duration_ = 0;
};

}  // namespace nearcut
