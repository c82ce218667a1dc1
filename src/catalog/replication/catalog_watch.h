#pragma once

#include <functional>

#include "catalog/replication/catalog_state.h"
#include "etcd/etcd_client.h"

namespace nearcut {

struct CatalogWatchHandlers {
  std::function<void()> on_verified;
  /// Returns false to end the watch.
  std::function<bool(const CatalogState& state)> on_change;
  std::function<bool()> is_cancelled;
};

/// Follows the keys below kCatalogPrefix from `state` on, until the watch ends. Each reported state
/// is one that etcd has had: a rolled-back etcd uses revisions again, so no event is applied before
/// read_catalog_state() has returned exactly `state` for its revision. Returns whether it has, and
/// etcd has also confirmed all events that the watch delivered late.
[[nodiscard]] bool watch_catalog(EtcdClient& etcd, CatalogState state,
                                 const CatalogWatchHandlers& handlers);

}  // namespace nearcut
