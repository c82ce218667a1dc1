#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/snapshot.h"

namespace nearcut {

struct CatalogWatchHandlers {
  std::function<void()> on_verified;
  /// `state` includes `events`. Returns false to end the watch.
  std::function<bool(const CatalogSnapshot& state, std::vector<WatchEvent> events)> on_change;
  std::function<bool()> is_cancelled;
};

/// Follows the keys below kCatalogPrefix from `state` on, until the watch ends. Each reported state
/// is one that etcd has had: a rolled-back etcd uses revisions again, so no event is applied before
/// etcd has returned exactly `state` for its revision. Returns whether it has, and has also
/// confirmed all events that the watch delivered late.
[[nodiscard]] bool watch_catalog(EtcdClient& etcd, CatalogSnapshot state,
                                 const CatalogWatchHandlers& handlers);

}  // namespace nearcut
