#include "sources/swath/granule_matching.h"

#include <map>
#include <set>

#include "base/hash.h"
#include "grid/step_copying.h"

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
    NEARCUT_RETURN_IF_ERROR(check_replaced_times());
    change_.replaced_granule_count = std::ssize(replaced_seconds_);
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
      return make_error(ErrorCode::invalid_argument,
                        "duplicate granule: '{}' ({}) and '{}' ({}) cover the same time with other "
                        "values; omit one or, if they are from different satellites, ingest each "
                        "with its own --attribute :platform=NAME",
                        series_.sources[others.front()->indices.front()].file.path,
                        format_times(other), path, format_times(granule));
    }
    given_.add_index(granule, static_cast<std::int64_t>(source_index));
    const auto matches = stored_.find_same_granules(granule);
    if (matches.empty()) {
      return true;
    }
    const auto& [stored, steps] = *matches.front();
    const bool is_equal = matches.size() == 1 && stored->digest == granule.digest &&
                          std::ssize(steps) == granule.page_count;
    if (is_equal || rule_ == GranuleConflictRule::keep_stored) {
      return false;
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
      replaced_seconds_[match] += get_overlap(match->granule->time, granule.time);
    }
    return true;
  }

  /// One hour must not replace a day.
  [[nodiscard]] Status check_replaced_times() const {
    for (const auto& [entry, seconds] : replaced_seconds_) {
      if (const GranuleIdentity& stored = *entry->granule;
          2 * seconds < get_duration(stored.time)) {
        return make_error(ErrorCode::invalid_argument,
                          "the sources cover less than half of the granule '{}' ({}) of dataset "
                          "'{}', which they would replace; pass all its parts in one command, or "
                          "remove it first with `nearcut dataset remove-steps`",
                          stored.name, format_times(stored), existing_->name);
      }
    }
    return {};
  }

  void build_dataset(std::vector<std::size_t> source_indices) {
    std::set<std::int64_t> discarded_steps;
    for (const auto& [entry, seconds] : replaced_seconds_) {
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
      const std::uint32_t slot =
          compute_crc32c(as_byte_span(get_granule(index).platform)) % kPlatformSlotCount;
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
  /// For each stored granule that is replaced, the part of its time that the sources cover.
  std::map<const GranuleIndex::Entry*, double> replaced_seconds_;
  GranuleChange change_;
};

}  // namespace

bool are_same_granule(const GranuleIdentity& left, const GranuleIdentity& right) {
  const bool may_share_platform = left.platform == right.platform || left.platform.empty() ||
                                  right.platform.empty() || left.digest == right.digest;
  const auto is_strictly_within = [](const Interval& inner, const Interval& outer) {
    return outer.min < inner.min && inner.max < outer.max;
  };
  return may_share_platform &&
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
