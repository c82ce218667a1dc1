#include "sources/swath/granule_matching.h"

#include <map>
#include <set>

#include "base/hash.h"
#include "grid/step_copying.h"
#include "sources/swath/cell_sample.h"

namespace nearcut {
namespace {

/// The time of a step is the second in which its page begins, plus a fraction that tells
/// simultaneous pages apart.
constexpr double kStepsPerSecond = 65536;
constexpr std::uint32_t kPlatformSlotCount = 16;

double get_duration(const Interval& time) { return time.max - time.min; }

double get_overlap(const Interval& left, const Interval& right) {
  return get_duration({std::max(left.min, right.min), std::min(left.max, right.max)});
}

/// Returns whether `others` have at least half of the time and of the cells of `granule`.
bool is_mostly_covered(const GranuleIdentity& granule,
                       std::span<const GranuleIdentity* const> others) {
  double seconds = 0;
  for (const GranuleIdentity* other : others) {
    seconds += get_overlap(granule.time, other->time);
  }
  const auto [shared_count, decided_count] = count_shared_cells(granule, others);
  return 2 * seconds >= get_duration(granule.time) && shared_count > 0 &&
         2 * shared_count >= decided_count;
}

/// Returns whether the samples prove that over three quarters of `granule` are not in `other`.
bool is_mostly_outside(const GranuleIdentity& granule, const GranuleIdentity& other) {
  constexpr std::int64_t kMinDecidedCount = 4;
  const auto [shared_count, decided_count] = count_shared_cells(granule, std::array{&other});
  return decided_count >= std::min(kMinDecidedCount, std::ssize(granule.sample)) &&
         4 * shared_count < decided_count;
}

/// Granules with their time steps or their source.
class GranuleIndex {
 public:
  struct Entry {
    const GranuleIdentity* granule = nullptr;
    std::vector<std::int64_t> indices;
  };

  void add_index(const GranuleIdentity& granule, std::int64_t index) {
    max_duration_ = std::max(max_duration_, get_duration(granule.time));
    Entry& entry = entries_[{granule.time.min, granule.digest}];
    entry.granule = &granule;
    entry.indices.push_back(index);
  }

  [[nodiscard]] std::vector<const Entry*> find_same_granules(const GranuleIdentity& granule) const {
    std::vector<const Entry*> matches;
    for (auto entry = entries_.lower_bound({granule.time.min - max_duration_ - 1, 0});
         entry != entries_.end() && entry->first.first <= granule.time.max; ++entry) {
      if (are_same_granule(granule, *entry->second.granule)) {
        matches.push_back(&entry->second);
      }
    }
    return matches;
  }

 private:
  /// By the first time and the digest.
  std::map<std::pair<double, std::uint64_t>, Entry> entries_;
  double max_duration_ = 0;
};

class ChangePlanner {
 public:
  ChangePlanner(const GranuleSeries& series, std::span<const GranuleSummary> summaries,
                const Dataset* existing, GranuleConflictRule rule)
      : series_(series), summaries_(summaries), existing_(existing), rule_(rule) {
    for (std::int64_t step = 0; existing != nullptr && step < get_step_count(*existing); ++step) {
      stored_.add_index(get_granule_page(*existing, step).granule, step);
    }
  }

  Result<GranuleChange> plan_change() {
    std::vector<std::size_t> selected_indices;
    for (std::size_t index = 0; index < summaries_.size(); ++index) {
      const GranuleSummary& summary = summaries_[index];
      if (!summary.pages.empty()) {
        NEARCUT_ASSIGN_OR_RETURN(const bool is_selected, select_granule(index));
        ++(is_selected ? change_.new_granule_count : change_.skipped_granule_count);
        if (!is_selected) {
          continue;
        }
        selected_indices.push_back(index);
      }
      change_.dropped.without_position += summary.dropped.without_position;
      change_.dropped.without_time += summary.dropped.without_time;
    }
    NEARCUT_RETURN_IF_ERROR(check_replaced_granules());
    change_.replaced_granule_count = std::ssize(replacements_);
    build_dataset(std::move(selected_indices));
    return std::move(change_);
  }

 private:
  [[nodiscard]] const GranuleIdentity& get_granule(std::size_t source_index) const {
    return summaries_[source_index].pages.front().granule;
  }

  [[nodiscard]] std::string format_times(const GranuleIdentity& granule) const {
    const Calendar calendar = series_.dataset.grid.calendar;
    return fmt::format("{} to {}", format_time_value(calendar, std::floor(granule.time.min)),
                       format_time_value(calendar, std::floor(granule.time.max)));
  }

  Result<bool> select_granule(std::size_t source_index) {
    const GranuleIdentity& granule = get_granule(source_index);
    const std::string& path = series_.sources[source_index].file.path;
    if (const auto others = given_.find_same_granules(granule); !others.empty()) {
      const GranuleIdentity& other = *others.front()->granule;
      if (other.digest == granule.digest) {
        return false;
      }
      return make_error(
          ErrorCode::invalid_argument,
          "duplicate granule: '{}' ({}) and '{}' ({}) cover the same time and area with other "
          "values; omit one or, if they are from different satellites, ingest each "
          "with its own --attribute :platform=NAME",
          series_.sources[others.front()->indices.front()].file.path, format_times(other), path,
          format_times(granule));
    }
    given_.add_index(granule, static_cast<std::int64_t>(source_index));
    const auto matches = stored_.find_same_granules(granule);
    if (matches.empty()) {
      return true;
    }
    const auto& [stored, steps] = *matches.front();
    const bool is_equal = matches.size() == 1 && stored->digest == granule.digest &&
                          std::ssize(steps) == granule.page_count;
    if (is_equal) {
      return false;
    }
    if (rule_ == GranuleConflictRule::keep_stored) {
      std::vector<const GranuleIdentity*> kept;
      std::ranges::transform(matches, std::back_inserter(kept), &GranuleIndex::Entry::granule);
      if (is_mostly_covered(granule, kept)) {
        return false;
      }
      return make_error(ErrorCode::invalid_argument,
                        "'{}' ({}) is not skipped, because dataset '{}' may have less than half of "
                        "it, in the granule '{}' ({}); omit it, or pass --update to replace that",
                        path, format_times(granule), existing_->name, stored->name,
                        format_times(*stored));
    }
    if (rule_ == GranuleConflictRule::refuse) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' ({}) conflicts with dataset '{}', which already has the granule '{}' "
                        "({}) with other values; pass --skip-existing to keep that and append only "
                        "new granules, or --update to replace it",
                        path, format_times(granule), existing_->name, stored->name,
                        format_times(*stored));
    }
    for (const GranuleIndex::Entry* match : matches) {
      replacements_[match].push_back(&granule);
    }
    return true;
  }

  /// One hour must not replace a day, nor a regional cut its orbit.
  [[nodiscard]] Status check_replaced_granules() const {
    for (const auto& [entry, sources] : replacements_) {
      if (const GranuleIdentity& stored = *entry->granule; !is_mostly_covered(stored, sources)) {
        return make_error(ErrorCode::invalid_argument,
                          "the sources, such as '{}' ({}), may cover less than half of the granule "
                          "'{}' ({}) of dataset "
                          "'{}', which they would replace; pass all its parts in one command, or "
                          "remove it first with `nearcut dataset remove-steps`",
                          sources.front()->name, format_times(*sources.front()), stored.name,
                          format_times(stored), existing_->name);
      }
    }
    return {};
  }

  void build_dataset(std::vector<std::size_t> source_indices) {
    std::set<std::int64_t> discarded_steps;
    for (const auto& [entry, sources] : replacements_) {
      discarded_steps.insert(entry->indices.begin(), entry->indices.end());
    }
    const auto is_kept_time = [&](double time_value) {
      if (existing_ == nullptr) {
        return false;
      }
      const std::int64_t step = find_nearest_step(existing_->grid.time->values, time_value);
      return get_time_value(*existing_, step) == time_value && !discarded_steps.contains(step);
    };
    std::ranges::sort(source_indices, {},
                      [&](std::size_t index) { return get_granule(index).digest; });
    std::map<double, std::pair<std::size_t, const GranulePage*>> steps;
    for (const std::size_t index : source_indices) {
      const std::string origin = get_granule(index).platform + get_granule(index).instrument;
      const std::uint32_t slot = compute_crc32c(as_byte_span(origin)) % kPlatformSlotCount;
      for (const GranulePage& page : summaries_[index].pages) {
        double time_value = std::floor(page.time.min) + slot / (2.0 * kPlatformSlotCount);
        while (is_kept_time(time_value) || !steps.try_emplace(time_value, index, &page).second) {
          time_value += 1 / kStepsPerSecond;
        }
      }
    }
    for (const std::int64_t step : discarded_steps) {
      if (!steps.contains(get_time_value(*existing_, step))) {
        append_index(step, change_.removed_steps);
      }
    }
    Dataset& dataset = change_.dataset = series_.dataset;
    const auto time = std::make_shared<Axis>(*dataset.grid.time);
    dataset.grid.time = time;
    for (DatasetVariable& variable : dataset.variables) {
      variable.packings.clear();
    }
    for (const auto& [time_value, step] : steps) {
      const auto& [source_index, page] = step;
      for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
        append_packing(summaries_[source_index].packings[index], time->size(),
                       dataset.variables[index].packings);
      }
      time->values.push_back(time_value);
      dataset.granule_pages.push_back(std::make_shared<const GranulePage>(*page));
      change_.source_indices.push_back(source_index);
    }
  }

  const GranuleSeries& series_;
  const std::span<const GranuleSummary> summaries_;
  const Dataset* const existing_;
  const GranuleConflictRule rule_;
  GranuleIndex stored_;
  GranuleIndex given_;
  /// For each stored granule that is replaced, the sources that overlap it.
  std::map<const GranuleIndex::Entry*, std::vector<const GranuleIdentity*>> replacements_;
  GranuleChange change_;
};

}  // namespace

bool are_same_granule(const GranuleIdentity& left, const GranuleIdentity& right) {
  const auto may_be_equal = [](const std::string& first, const std::string& second) {
    return first == second || first.empty() || second.empty();
  };
  const bool may_share_origin =
      left.digest == right.digest || (may_be_equal(left.platform, right.platform) &&
                                      may_be_equal(left.instrument, right.instrument));
  const auto is_strictly_within = [](const Interval& inner, const Interval& outer) {
    return outer.min < inner.min && inner.max < outer.max;
  };
  return may_share_origin && !(is_mostly_outside(left, right) && is_mostly_outside(right, left)) &&
         (left.time == right.time || is_strictly_within(left.time, right.time) ||
          is_strictly_within(right.time, left.time) ||
          2 * get_overlap(left.time, right.time) >
              std::min(get_duration(left.time), get_duration(right.time)));
}

Result<GranuleChange> plan_granule_change(const GranuleSeries& series,
                                          std::span<const GranuleSummary> summaries,
                                          const Dataset* existing, GranuleConflictRule rule) {
  return ChangePlanner(series, summaries, existing, rule).plan_change();
}

}  // namespace nearcut
