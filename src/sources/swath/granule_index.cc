#include "sources/swath/granule_index.h"

#include "sources/swath/cell_sample.h"
#include "sources/swath/scan_lines.h"

namespace nearcut {
namespace {

/// A granule that states only one time may last for an orbit.
constexpr double kMaxOrbitSeconds = 3 * 3600;

double get_duration(const Interval& time) { return time.max - time.min; }

double get_overlap(const Interval& left, const Interval& right) {
  return get_duration({std::max(left.min, right.min), std::min(left.max, right.max)});
}

bool do_share_most_time(const Interval& left, const Interval& right) {
  const auto is_strictly_within = [](const Interval& inner, const Interval& outer) {
    return outer.min < inner.min && inner.max < outer.max;
  };
  return left == right || is_strictly_within(left, right) || is_strictly_within(right, left) ||
         2 * get_overlap(left, right) > std::min(get_duration(left), get_duration(right));
}

/// Returns whether the samples prove that over three quarters of `granule` are not in `other`.
bool is_mostly_outside(const GranuleIdentity& granule, const GranuleIdentity& other) {
  constexpr std::int64_t kMinDecidedCount = 4;
  const auto [shared_count, decided_count] =
      count_shared_cells(granule, std::array{&other}, CellCriterion::simultaneous);
  return decided_count >= std::min(kMinDecidedCount, std::ssize(granule.sample)) &&
         4 * shared_count < decided_count;
}

bool is_mostly_coincident(const GranuleIdentity& granule, const GranuleIdentity& other) {
  const auto [shared_count, decided_count] =
      count_shared_cells(granule, std::array{&other}, CellCriterion::coincident);
  return 2 * shared_count > decided_count;
}

std::string format_origin(const GranuleIdentity& granule) {
  return fmt::format("platform '{}', instrument '{}'", granule.platform, granule.instrument);
}

}  // namespace

bool may_share_origin(const GranuleIdentity& left, const GranuleIdentity& right) {
  const auto may_be_equal = [](const std::string& first, const std::string& second) {
    return first == second || first.empty() || second.empty();
  };
  return left.digest == right.digest || (may_be_equal(left.platform, right.platform) &&
                                         may_be_equal(left.instrument, right.instrument));
}

bool is_track(const GranuleIdentity& granule) {
  return std::ranges::all_of(granule.edge_lines, is_single_pixel);
}

bool are_same_granule(const GranuleIdentity& left, const GranuleIdentity& right) {
  return do_share_most_time(left.time, right.time) &&
         (may_share_origin(left, right)
              ? !(is_mostly_outside(left, right) && is_mostly_outside(right, left))
              : is_mostly_coincident(left, right) || is_mostly_coincident(right, left));
}

bool are_certainly_same(const GranuleIdentity& left, const GranuleIdentity& right) {
  if (left.digest == right.digest) {
    return true;
  }
  // A few cells of a track, or cells without times, do not tell observations apart.
  const auto has_weak_sample = [](const GranuleIdentity& granule) {
    return has_one_time(granule) || (is_track(granule) && granule.sample.size() < kMaxSampleSize);
  };
  const auto share_edge_line = [&](std::size_t edge) {
    LineSearch search(left.edge_lines[edge], /*ignores_time=*/false);
    search.add_line(0, right.edge_lines[edge]);
    return search.find_line(LineCorrection::position_and_time).has_value();
  };
  return may_share_origin(left, right) &&
         (share_edge_line(0) || share_edge_line(1) ||
          (!has_weak_sample(left) && !has_weak_sample(right) &&
           (is_mostly_coincident(left, right) || is_mostly_coincident(right, left))));
}

bool is_mostly_covered(const GranuleIdentity& granule,
                       std::span<const GranuleIdentity* const> others) {
  double seconds = 0;
  for (const GranuleIdentity* other : others) {
    seconds += get_overlap(granule.time, other->time);
  }
  const auto [shared_count, decided_count] =
      count_shared_cells(granule, others, CellCriterion::simultaneous);
  return 2 * seconds >= get_duration(granule.time) && shared_count > 0 &&
         2 * shared_count >= decided_count;
}

std::string format_granule_times(const GranuleIdentity& granule, Calendar calendar) {
  return fmt::format("{} to {}", format_time_value(calendar, std::floor(granule.time.min)),
                     format_time_value(calendar, std::floor(granule.time.max)));
}

tl::unexpected<Error> make_coincidence_error(const std::string& path,
                                             const GranuleIdentity& granule,
                                             const GranuleIdentity& other,
                                             std::string_view shared_part) {
  const char* reason = "their pixels have other positions or times";
  if (!may_share_origin(granule, other)) {
    reason = "their platforms or instruments differ";
  } else if (has_one_time(granule) && has_one_time(other)) {
    reason = "neither states the times of its pixels";
  }
  return make_error(
      ErrorCode::invalid_argument,
      "'{}' ({}) has {} of the granule '{}' ({}), but {}; pass --coincident-pixels repeated if "
      "these are the same observations, or --coincident-pixels distinct to count both",
      path, format_origin(granule), shared_part, other.name, format_origin(other), reason);
}

void GranuleIndex::add_index(const GranulePage& page, std::int64_t index) {
  const GranuleIdentity& granule = page.granule;
  max_duration_ = std::max(max_duration_, get_duration(granule.time));
  Entry& entry = entries_[{granule.time.min, granule.digest}];
  entry.granule = &granule;
  entry.indices.push_back(index);
  entry.pages.push_back(&page);
  entry.time.include_interval(page.time);
}

const GranuleIndex::Entry* GranuleIndex::find_equal_granule(const GranuleIdentity& granule) const {
  const auto entry = entries_.find({granule.time.min, granule.digest});
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::vector<const GranuleIndex::Entry*> GranuleIndex::find_granules(const Interval& time) const {
  const double margin = get_duration(time) == 0 ? kMaxOrbitSeconds : kLineTimeTolerance;
  const Interval window{time.min - margin, time.max + margin};
  std::vector<const Entry*> matches;
  for (auto entry = entries_.lower_bound({window.min - max_duration_, 0});
       entry != entries_.end() && entry->first.first <= window.max; ++entry) {
    if (entry->second.granule->time.overlaps(window)) {
      matches.push_back(&entry->second);
    }
  }
  return matches;
}

}  // namespace nearcut
