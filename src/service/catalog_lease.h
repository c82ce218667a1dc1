#pragma once

#include "base/result.h"

namespace nearcut {

/// Makes every read of a node's CatalogCache see all writes that were acknowledged before it:
/// datasets, filters, users, access lists and the placement map. Thread-safe.
class CatalogLease {
 public:
  virtual ~CatalogLease() = default;

  /// Call this before answering a request from the cached catalog. After success, the cache has
  /// every write that was acknowledged before the call. Needs no etcd quorum. Returns at once while
  /// the node holds its lease; otherwise it blocks for a few seconds at most, and returns
  /// ErrorCode::unavailable if the cache may be outdated.
  [[nodiscard]] virtual Status confirm_catalog() = 0;

  /// Like confirm_catalog(), but needs a majority of the witnesses. Call this before deleting
  /// files: after a rollback of etcd, an operator may abandon a history that only half of them
  /// share.
  [[nodiscard]] virtual Status confirm_with_witnesses() = 0;

  /// Call this between committing a write to etcd and acknowledging it, also if an earlier request
  /// committed it. After success, confirm_catalog() on any node covers every write that etcd had
  /// committed before the call. Needs etcd, and blocks for a few seconds if a node does not answer.
  /// After ErrorCode::unavailable, the write must not be acknowledged, and the call can be
  /// repeated.
  [[nodiscard]] virtual Status publish_writes() = 0;
};

}  // namespace nearcut
