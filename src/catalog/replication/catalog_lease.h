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

  /// Call this between commit_write() and acknowledging the write, also if an earlier request
  /// committed it. After success, confirm_catalog() on any node covers every write that the cache
  /// had before the call. Needs etcd, and blocks for a few seconds if a node does not answer. After
  /// ErrorCode::unavailable, the write must not be acknowledged, and the call can be repeated.
  [[nodiscard]] virtual Status publish_writes() = 0;

  /// Call this before deleting files. After success, every write that the cache had before the call
  /// survives a rollback of etcd and the restore. Only reads etcd if they are already published.
  [[nodiscard]] virtual Status publish_cache() = 0;

  /// Call this before acknowledging a write that another request has committed, such as the result
  /// of a detached job. Has the effect of publish_writes(), but only reads etcd if the cache is
  /// already published.
  [[nodiscard]] virtual Status announce_cache() = 0;
};

}  // namespace nearcut
