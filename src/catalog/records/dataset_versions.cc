#include "catalog/records/dataset_versions.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/records/dataset_changes.h"
#include "catalog/records/suffix_records.h"
#include "catalog/replication/backup.h"

namespace nearcut {
namespace {

VersionRecord make_prefix_record(const VersionRecord& stored, std::int64_t version) {
  std::int64_t step_count = stored.shape(0);
  VersionRecord prefix = stored;
  for (std::int64_t remaining_count = stored.version() - version; remaining_count > 0;) {
    VersionRecord::Appends& appends = *prefix.mutable_appends()->rbegin();
    const std::int64_t undone_count = std::min(remaining_count, appends.version_count());
    step_count -= undone_count * appends.step_count();
    remaining_count -= undone_count;
    appends.set_version_count(appends.version_count() - undone_count);
    if (appends.version_count() == 0) {
      prefix.mutable_appends()->RemoveLast();
    }
  }
  prefix.set_version(version);
  prefix.set_generation(fmt::format("{}-v{}", stored.generation(), version));
  prefix.set_shape(0, step_count);
  prefix.set_uncompressed_bytes(stored.uncompressed_bytes() / stored.shape(0) * step_count);
  prefix.set_is_prefix(true);
  prefix.clear_commit_time();
  prefix.clear_tags();
  return prefix;
}

/// Release 0.1.0 stored a tagged prefix without its history. Returns whether `tagged` is such a
/// record, and `retired` is the last one through which its predecessors are readable.
bool has_history_of_tag(const VersionRecord& retired, const VersionRecord& tagged) {
  const std::int64_t first_version = get_first_prefix_version(retired);
  return !retired.is_extended() && first_version <= tagged.version() &&
         tagged.version() < retired.version() &&
         (first_version < get_first_prefix_version(tagged) ||
          tagged.retained_versions_size() < retired.retained_versions_size());
}

/// Returns whether a user's tag is on `tagged`, and queries read that version from `retired`.
bool has_shards_of_tag(const VersionRecord& retired, const VersionRecord& tagged) {
  return tagged.tags_size() > 1 && may_lack_tail_shards(tagged) && !retired.is_extended() &&
         get_first_prefix_version(retired) <= tagged.version() &&
         tagged.version() < retired.version();
}

/// `stored_record` is `&version` if no record of `snapshot` holds that version.
ReadableVersion select_longest_lived_version(const DataSnapshot& snapshot,
                                             const VersionRecord& version) {
  const VersionRecord* selected = &version;
  for (const VersionRecord* record : list_readable_versions(snapshot, version.name())) {
    if (get_first_prefix_version(*record) <= version.version() &&
        version.version() <= record->version()) {
      selected = record;
      if (!record->is_extended() || (!record->tags().empty() && !may_lack_tail_shards(*record))) {
        break;
      }
    }
  }
  return {selected->version() == version.version()
              ? *selected
              : make_prefix_record(*selected, version.version()),
          selected};
}

}  // namespace

void record_append(const VersionRecord& base, bool has_corrected_bounds, VersionRecord& appended) {
  *appended.mutable_retained_versions() = base.retained_versions();
  // A prefix would have the new header, with its variables and attributes, or the new bounds.
  if (has_corrected_bounds || base.blob_ids(0) != appended.blob_ids(0)) {
    appended.add_retained_versions(base.version());
    return;
  }
  auto& appends = *appended.mutable_appends() = base.appends();
  const std::int64_t step_count = appended.shape(0) - base.shape(0);
  if (appends.empty() || appends.rbegin()->step_count() != step_count) {
    appends.Add()->set_step_count(step_count);
  }
  appends.rbegin()->set_version_count(appends.rbegin()->version_count() + 1);
}

std::int64_t get_first_prefix_version(const VersionRecord& version) {
  std::int64_t number = version.version();
  for (const VersionRecord::Appends& appends : version.appends()) {
    number -= appends.version_count();
  }
  return number;
}

std::set<std::int64_t> list_version_numbers(const DataSnapshot& snapshot, std::string_view name) {
  std::set<std::int64_t> numbers;
  for (const VersionRecord* record : list_readable_versions(snapshot, name)) {
    for (auto number = get_first_prefix_version(*record); number <= record->version(); ++number) {
      numbers.insert(number);
    }
  }
  return numbers;
}

Result<ReadableVersion> find_readable_version(const DataSnapshot& snapshot, std::string_view name,
                                              std::int64_t version) {
  for (const VersionRecord* record : list_readable_versions(snapshot, name)) {
    if (record->version() == version) {
      return ReadableVersion{*record, record};
    }
    if (get_first_prefix_version(*record) <= version && version < record->version()) {
      return ReadableVersion{make_prefix_record(*record, version), record};
    }
  }
  const std::int64_t last_version = snapshot.get_dataset(name).last_version();
  return make_error(ErrorCode::not_found,
                    "version {} of dataset '{}' {}; its last version is {}; readable versions: {}",
                    version, name,
                    version < 1 || version > last_version ? "does not exist" : "has expired",
                    last_version, format_version_numbers(list_version_numbers(snapshot, name)));
}

Result<std::int64_t> find_tagged_version(const DataSnapshot& snapshot, std::string_view name,
                                         std::string_view tag) {
  std::vector<std::string> tags;
  std::vector<std::int64_t> versions;
  for (const VersionRecord* record : list_readable_versions(snapshot, name)) {
    tags.insert(tags.end(), record->tags().begin(), record->tags().end());
    versions.resize(tags.size(), record->version());
  }
  if (const auto index = find_name(tags, tag)) {
    return versions[*index];
  }
  return make_error(ErrorCode::not_found,
                    "dataset '{}' has no version with the tag '{:.80}'; valid tags: {}", name, tag,
                    tags.empty() ? "none" : join_names(tags));
}

VersionRecord select_longest_lived_record(const DataSnapshot& snapshot,
                                          const VersionRecord& version) {
  return select_longest_lived_version(snapshot, version).record;
}

bool may_lack_tail_shards(const VersionRecord& version) {
  return version.is_extended() &&
         std::ranges::count(version.tags(), format_restore_tag(version.version())) > 0;
}

ReadableVersion select_intact_version(const DataSnapshot& snapshot,
                                      const ReadableVersion& version) {
  return may_lack_tail_shards(*version.stored_record)
             ? select_longest_lived_version(snapshot, version.record)
             : version;
}

bool is_version_retained(const DataSnapshot& snapshot, const VersionRecord& retired) {
  if (is_suffix_record(retired)) {
    return false;
  }
  return !retired.tags().empty() ||
         std::ranges::any_of(
             snapshot.list_versions(retired.name()), [&](const VersionRecord* other) {
               return std::ranges::count(other->retained_versions(), retired.version()) > 0 ||
                      (!other->tags().empty() && has_history_of_tag(retired, *other)) ||
                      has_shards_of_tag(retired, *other);
             });
}

std::string format_version_numbers(const std::set<std::int64_t>& numbers) {
  std::vector<std::string> texts;
  for (auto first = numbers.begin(); first != numbers.end();) {
    std::int64_t last = *first;
    while (numbers.contains(last + 1)) {
      ++last;
    }
    const bool is_range = last - *first >= 2;
    texts.push_back(is_range ? fmt::format("{} to {}", *first, last) : std::to_string(*first));
    first = numbers.upper_bound(is_range ? last : *first);
  }
  return texts.empty() ? "none" : join_names(texts);
}

}  // namespace nearcut
