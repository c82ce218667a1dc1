#include "sources/swath/granule_matching.h"

#include <map>
#include <set>

#include "base/hash.h"
#include "grid/step_copying.h"
#include "sources/swath/granule_index.h"
#include "sources/swath/repeated_lines.h"

namespace nearcut {
namespace {

/// The time of a step is the second in which its page begins, plus a fraction that tells
/// simultaneous pages apart.
constexpr double kStepsPerSecond = 65536;
constexpr std::uint32_t kPlatformSlotCount = 16;

using Entries = std::vector<const GranuleIndex::Entry*>;

class ChangePlanner {
 public:
  ChangePlanner(const GranuleSeries& series, std::span<GranuleSummary> summaries,
                const Dataset* existing, const GranuleChangeOptions& options)
      : series_(series), summaries_(summaries), existing_(existing), options_(options) {
    for (std::int64_t step = 0; existing != nullptr && step < get_step_count(*existing); ++step) {
      stored_.add_index(get_granule_page(*existing, step), step);
    }
  }

  Result<GranuleChange> plan_change() {
    for (std::size_t index = 0; index < summaries_.size(); ++index) {
      if (summaries_[index].pages.empty()) {
        count_omitted_cells(summaries_[index]);
        continue;
      }
      NEARCUT_ASSIGN_OR_RETURN(const bool is_selected, select_granule(index));
      if (is_selected) {
        selected_indices_.push_back(index);
      } else {
        ++change_.skipped_granule_count;
      }
    }
    NEARCUT_RETURN_IF_ERROR(check_replaced_granules());
    NEARCUT_RETURN_IF_ERROR(restore_omitted_lines());
    NEARCUT_RETURN_IF_ERROR(omit_repeated_lines());
    for (const std::size_t index : selected_indices_) {
      count_omitted_cells(summaries_[index]);
    }
    change_.new_granule_count = std::ssize(selected_indices_);
    change_.replaced_granule_count = std::ssize(replacements_);
    build_dataset();
    return std::move(change_);
  }

 private:
  [[nodiscard]] const GranuleIdentity& get_granule(std::size_t source_index) const {
    return summaries_[source_index].pages.front().granule;
  }

  [[nodiscard]] std::string format_times(const GranuleIdentity& granule) const {
    return format_granule_times(granule, series_.dataset.grid.calendar);
  }

  void count_omitted_cells(const GranuleSummary& summary) {
    change_.dropped.without_position += summary.dropped.without_position;
    change_.dropped.without_time += summary.dropped.without_time;
    change_.repeated_pixel_count += summary.repeated_pixel_count;
  }

  [[nodiscard]] Result<Entries> find_same_granules(const GranuleIndex& index,
                                                   std::size_t source_index) const {
    const GranuleIdentity& granule = get_granule(source_index);
    Entries matches;
    for (const GranuleIndex::Entry* entry : index.find_granules(granule.time)) {
      const GranuleIdentity& other = *entry->granule;
      if (!are_same_granule(granule, other)) {
        continue;
      }
      const bool is_certain = are_certainly_same(granule, other);
      if (!is_certain && options_.coincidence_rule == CoincidenceRule::refuse) {
        return make_coincidence_error(series_.sources[source_index].file.path, granule, other,
                                      "the time and the area");
      }
      if (is_certain || options_.coincidence_rule == CoincidenceRule::repeated) {
        matches.push_back(entry);
      }
    }
    return matches;
  }

  Result<bool> select_granule(std::size_t source_index) {
    const GranuleIdentity& granule = get_granule(source_index);
    const std::string& path = series_.sources[source_index].file.path;
    NEARCUT_ASSIGN_OR_RETURN(const Entries others, find_same_granules(given_, source_index));
    if (!others.empty()) {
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
    given_.add_index(summaries_[source_index].pages.front(),
                     static_cast<std::int64_t>(source_index));
    if (const GranuleIndex::Entry* equal = stored_.find_equal_granule(granule);
        equal != nullptr && equal->is_complete()) {
      unchanged_sources_[equal] = source_index;
      return false;
    }
    NEARCUT_ASSIGN_OR_RETURN(const Entries matches, find_same_granules(stored_, source_index));
    if (matches.empty()) {
      return true;
    }
    const GranuleIdentity* const stored = matches.front()->granule;
    if (options_.conflict_rule == GranuleConflictRule::keep_stored) {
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
    if (options_.conflict_rule == GranuleConflictRule::refuse) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' ({}) conflicts with dataset '{}', which already has the granule '{}' "
                        "({}) with other values; pass --skip-existing to keep that and append only "
                        "new granules, or --update to replace it",
                        path, format_times(granule), existing_->name, stored->name,
                        format_times(*stored));
    }
    for (const GranuleIndex::Entry* match : matches) {
      replacements_[match].push_back(source_index);
    }
    return true;
  }

  /// One hour must not replace a day, nor a regional cut its orbit.
  [[nodiscard]] Status check_replaced_granules() const {
    for (const auto& [entry, source_indices] : replacements_) {
      std::vector<const GranuleIdentity*> sources;
      for (const std::size_t index : source_indices) {
        sources.push_back(&get_granule(index));
      }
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

  /// An update stores an unchanged source again if the granule that had its omitted scan lines is
  /// replaced or removed. Without that source, the replacement must still have those lines.
  Status restore_omitted_lines() {
    if (options_.conflict_rule != GranuleConflictRule::replace) {
      return {};
    }
    std::vector<std::pair<const GranuleIndex::Entry*, std::size_t>> restored;
    for (const auto& [entry, source_index] : unchanged_sources_) {
      if (!replacements_.contains(entry) && may_lose_omitted_lines(*entry->granule)) {
        restored.emplace_back(entry, source_index);
      }
    }
    const std::vector<decltype(replacements_)::value_type> replaced(replacements_.begin(),
                                                                    replacements_.end());
    for (const auto& [entry, source_index] : restored) {
      replacements_[entry].push_back(source_index);
      selected_indices_.push_back(source_index);
      --change_.skipped_granule_count;
    }
    return options_.run_loop(replaced.size(), [&](std::size_t index) {
      const auto& [entry, source_indices] = replaced[index];
      return check_shared_lines_kept(series_, source_indices, *entry,
                                     find_kept_granules(entry->granule->time));
    });
  }

  [[nodiscard]] bool may_lose_omitted_lines(const GranuleIdentity& granule) const {
    return std::ranges::any_of(kGranuleEdges, [&](std::size_t edge) {
      return omits_lines(granule, edge) &&
             std::ranges::none_of(find_kept_granules(granule.time), [&](const auto* other) {
               return other->is_complete() && holds_omitted_lines(*other->granule, granule, edge);
             });
    });
  }

  [[nodiscard]] Entries find_kept_granules(const Interval& time) const {
    Entries entries = stored_.find_granules(time);
    std::erase_if(entries, [&](const auto* entry) { return replacements_.contains(entry); });
    return entries;
  }

  /// A scan line belongs to the stored granule that has it, or else to the earliest source.
  Status omit_repeated_lines() {
    const auto get_order = [](const GranuleIdentity& granule) {
      return std::pair(granule.time.min, granule.digest);
    };
    GranuleIndex selected;
    for (const std::size_t index : selected_indices_) {
      for (const GranulePage& page : summaries_[index].pages) {
        selected.add_index(page, static_cast<std::int64_t>(index));
      }
    }
    std::vector<GranuleIdentity> identities(selected_indices_.size());
    NEARCUT_RETURN_IF_ERROR(options_.run_loop(identities.size(), [&](std::size_t index) -> Status {
      const GranuleIdentity& granule = get_granule(selected_indices_[index]);
      Entries neighbours = find_kept_granules(granule.time);
      std::ranges::copy_if(
          selected.find_granules(granule.time), std::back_inserter(neighbours),
          [&](const auto* entry) { return get_order(*entry->granule) < get_order(granule); });
      NEARCUT_ASSIGN_OR_RETURN(
          identities[index], exclude_repeated_lines(series_, *selected.find_equal_granule(granule),
                                                    neighbours, options_.coincidence_rule));
      return {};
    }));
    return options_.run_loop(identities.size(), [&](std::size_t index) {
      const std::size_t source_index = selected_indices_[index];
      return identities[index].stored_lines == kAllScanLines
                 ? Status()
                 : restrict_summary(series_, source_index, identities[index],
                                    summaries_[source_index]);
    });
  }

  void build_dataset() {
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
    std::ranges::sort(selected_indices_, {},
                      [&](std::size_t index) { return get_granule(index).digest; });
    std::map<double, std::pair<std::size_t, const GranulePage*>> steps;
    for (const std::size_t index : selected_indices_) {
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
  const std::span<GranuleSummary> summaries_;
  const Dataset* const existing_;
  const GranuleChangeOptions& options_;
  GranuleIndex stored_;
  GranuleIndex given_;
  /// For each stored granule that is replaced, the sources that overlap it.
  std::map<const GranuleIndex::Entry*, std::vector<std::size_t>> replacements_;
  /// For stored granules, the sources that equal them.
  std::map<const GranuleIndex::Entry*, std::size_t> unchanged_sources_;
  std::vector<std::size_t> selected_indices_;
  GranuleChange change_;
};

}  // namespace

Result<GranuleChange> plan_granule_change(const GranuleSeries& series,
                                          std::span<GranuleSummary> summaries,
                                          const Dataset* existing,
                                          const GranuleChangeOptions& options) {
  return ChangePlanner(series, summaries, existing, options).plan_change();
}

}  // namespace nearcut
