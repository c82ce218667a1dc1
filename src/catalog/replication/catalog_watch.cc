#include "catalog/replication/catalog_watch.h"

#include <algorithm>
#include <utility>

#include "etcd/catalog_label.h"

namespace nearcut {
namespace {

void apply_event(const WatchEvent& event, std::vector<KeyValue>& entries) {
  const auto position = std::ranges::lower_bound(entries, event.entry.key, {}, &KeyValue::key);
  const bool has_key = position != entries.end() && position->key == event.entry.key;
  if (has_key && event.is_deleted) {
    entries.erase(position);
  } else if (has_key) {
    *position = event.entry;
  } else if (!event.is_deleted) {
    entries.insert(position, event.entry);
  }
}

/// Returns whether a read of etcd has the same changes after `previous_revision` as `state`.
bool confirm_changes(EtcdClient& etcd, const CatalogSnapshot& state,
                     std::int64_t previous_revision) {
  const Result<RangeResult> range = etcd.get_prefix(
      kCatalogPrefix, {.min_mod_revision = previous_revision + 1, .revision = state.revision});
  std::vector<KeyValue> changes;
  std::ranges::copy_if(state.entries, std::back_inserter(changes), [&](const KeyValue& entry) {
    return entry.mod_revision > previous_revision;
  });
  return range && range->entries == changes && range->key_count == std::ssize(state.entries);
}

}  // namespace

bool watch_catalog(EtcdClient& etcd, CatalogSnapshot state, const CatalogWatchHandlers& handlers) {
  bool is_verified = false;
  bool has_ended = false;
  std::int64_t creation_revision = 0;
  const auto handle_events = [&](std::vector<WatchEvent> events) {
    if (events.empty()) {
      // `state` precedes the watch and this read follows it, so a rollback can hide on neither
      // side.
      const Result<RangeResult> range =
          etcd.get_prefix(kCatalogPrefix, {.revision = state.revision});
      const Result<RangeResult> head =
          range.and_then([&](const RangeResult&) { return etcd.get_prefix(kCatalogHeadKey); });
      is_verified = head && range->entries == state.entries;
      has_ended = !is_verified;
      if (is_verified) {
        creation_revision = head->revision;
        handlers.on_verified();
      }
    } else if (!has_ended) {
      for (const WatchEvent& event : events) {
        apply_event(event, state.entries);
      }
      const std::int64_t first_revision = events.front().entry.mod_revision;
      const std::int64_t previous_revision =
          std::exchange(state.revision, events.back().entry.mod_revision);
      // A member sends each transaction from its log, but missed ones from its database, which has
      // no checksums. A second member confirms each read.
      if (first_revision <= creation_revision || first_revision < state.revision) {
        is_verified = confirm_changes(etcd, state, previous_revision);
      }
      has_ended = !is_verified || !handlers.on_change(state, std::move(events));
    }
  };
  std::ignore = etcd.watch_prefix(kCatalogPrefix, state.revision + 1, handle_events,
                                  [&] { return has_ended || handlers.is_cancelled(); });
  return is_verified;
}

}  // namespace nearcut
