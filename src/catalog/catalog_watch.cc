#include "catalog/catalog_watch.h"

#include <algorithm>
#include <utility>

#include "catalog/catalog_label.h"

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

}  // namespace

bool watch_catalog(EtcdClient& etcd, CatalogSnapshot state, const CatalogWatchHandlers& handlers) {
  bool is_verified = false;
  bool has_ended = false;
  const auto handle_events = [&](std::vector<WatchEvent> events) {
    if (events.empty()) {
      // `state` precedes the watch and this read follows it, so a rollback can hide on neither
      // side.
      const Result<RangeResult> range =
          etcd.get_prefix(kCatalogPrefix, {.revision = state.revision});
      is_verified = range && range->entries == state.entries;
      has_ended = !is_verified;
      if (is_verified) {
        handlers.on_verified();
      }
    } else if (!has_ended) {
      for (const WatchEvent& event : events) {
        apply_event(event, state.entries);
      }
      state.revision = events.back().entry.mod_revision;
      has_ended = !handlers.on_change(state, std::move(events));
    }
  };
  std::ignore = etcd.watch_prefix(kCatalogPrefix, state.revision + 1, handle_events,
                                  [&] { return has_ended || handlers.is_cancelled(); });
  return is_verified;
}

}  // namespace nearcut
