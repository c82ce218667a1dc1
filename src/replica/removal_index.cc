#include "replica/removal_index.h"

#include "catalog/records/record_removal.h"

namespace nearcut {

Status RemovalIndex::update_paths(const std::vector<std::string>& paths) {
  auto previous_entries = std::exchange(entries_, {});
  for (const std::string& path : paths) {
    entries_[path] = std::move(previous_entries[path]);
  }
  return read_records(next_revision_);
}

Result<std::optional<std::string>> RemovalIndex::find_reason(const std::string& path) {
  const Entry& entry = entries_.at(path);
  // A late upload or copy can create a file after its record has been read.
  if (!entry.reason && !entry.is_fully_checked) {
    NEARCUT_RETURN_IF_ERROR(read_records(/*min_revision=*/0));
  }
  return entry.reason;
}

Status RemovalIndex::read_records(std::int64_t min_revision) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range,
                           etcd_.get_prefix(kRemovalPrefix, {.min_mod_revision = min_revision}));
  for (const KeyValue& stored : range.entries) {
    RemovalRecord record;
    if (!record.ParseFromString(stored.value)) {
      return make_error(ErrorCode::data_loss, "catalog record '{}' is malformed", stored.key);
    }
    for (const std::string& path : record.paths()) {
      for (auto entry = entries_.lower_bound(path);
           entry != entries_.end() && entry->first.starts_with(path); ++entry) {
        if (covers_path(path, entry->first)) {
          entry->second.reason = record.reason();
        }
      }
    }
  }
  for (auto& [path, entry] : entries_) {
    entry.is_fully_checked |= min_revision == 0;
  }
  next_revision_ = range.revision + 1;
  return {};
}

}  // namespace nearcut
