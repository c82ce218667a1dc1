#include "catalog/replication/catalog_watch.h"

#include <algorithm>
#include <utility>

#include "catalog/replication/catalog_changes.h"

namespace nearcut {
namespace {

/// Returns whether a read of etcd has the same changes after `previous_revision` as `state`.
bool confirm_changes(EtcdClient& etcd, const CatalogState& state, std::int64_t previous_revision) {
  const Result<RangeResult> range = etcd.get_prefix(
      kCatalogPrefix,
      {.min_mod_revision = previous_revision + 1, .revision = state.get_revision()});
  std::vector<KeyValue> changes;
  state.visit_entries({.min_mod_revision = previous_revision + 1},
                      [&](const CatalogState::Entry& entry) {
                        changes.push_back(*entry);
                        return true;
                      });
  return range && range->entries == changes && range->key_count == state.get_key_count();
}

}  // namespace

bool watch_catalog(EtcdClient& etcd, CatalogState state, const CatalogWatchHandlers& handlers) {
  bool is_verified = false;
  bool has_ended = false;
  std::int64_t creation_revision = 0;
  const auto handle_events = [&](std::vector<WatchEvent> events) {
    if (events.empty()) {
      // `state` precedes the watch and this read follows it, so a rollback can hide on neither
      // side.
      const Result<CatalogState> stored = read_catalog_state(etcd, state, state.get_revision());
      const Result<RangeResult> head =
          stored.and_then([&](const CatalogState&) { return etcd.get_prefix(kCatalogHeadKey); });
      is_verified = head && stored->get_digest() == state.get_digest();
      has_ended = !is_verified;
      if (is_verified) {
        creation_revision = head->revision;
        handlers.on_verified();
      }
    } else if (!has_ended) {
      const std::int64_t previous_revision = state.get_revision();
      const std::int64_t first_revision = events.front().entry.mod_revision;
      const std::int64_t last_revision = events.back().entry.mod_revision;
      state.apply_events(std::move(events), last_revision);
      // A member sends each transaction from its log, but missed ones from its database, which has
      // no checksums. A second member confirms each read.
      if (first_revision <= creation_revision || first_revision < last_revision) {
        is_verified = confirm_changes(etcd, state, previous_revision);
      }
      has_ended = !is_verified || !handlers.on_change(state);
    }
  };
  std::ignore = etcd.watch_prefix(kCatalogPrefix, state.get_revision() + 1, handle_events,
                                  [&] { return has_ended || handlers.is_cancelled(); });
  return is_verified;
}

}  // namespace nearcut
