#pragma once

// A node that refuses etcd's catalog says so in etcd, outside the catalog. That is its only way to
// reach the nodes that do not know it: those with empty disks, and all after a rollback that has
// removed its record.

#include <functional>

#include "base/periodic_task.h"
#include "catalog/records/membership.h"
#include "disk/disk_set.h"
#include "service/context.h"

namespace nearcut {

/// Announces this node's refusal in the background, until destruction. The referenced objects must
/// outlive it.
class CatalogConflictReporter {
 public:
  /// Calls `on_conflicting_identity` if this node has created or joined a new catalog without data,
  /// while another node knows the one that etcd has lost.
  CatalogConflictReporter(const NodeContext& context,
                          std::function<void()> on_conflicting_identity);
  ~CatalogConflictReporter() { etcd_.stop(); }

 private:
  [[nodiscard]] Status announce_refusal(const Error& conflict);
  void detect_conflicting_identity();

  /// The node's main client writes nothing to a refused etcd.
  EtcdClient etcd_;
  const NodeContext& context_;
  const CatalogCache& catalog_ = context_.catalog;
  const NodeRecord& record_ = context_.self;
  const std::function<void()> on_conflicting_identity_;
  PeriodicTask task_;
};

/// Returns the fields of a node's status that report `conflict`.
[[nodiscard]] Json describe_catalog_conflict(const Error& conflict);

/// Returns an array with the status of each node that refuses etcd's catalog and is no member.
[[nodiscard]] Result<Json> describe_unregistered_nodes(EtcdClient& etcd,
                                                       const Membership& membership);

/// Returns whether etcd has no data, although a node knows another catalog that has some.
[[nodiscard]] Result<bool> is_catalog_lost(EtcdClient& etcd);

/// Deletes the label and the snapshot on each healthy disk. No CatalogCache may be running.
[[nodiscard]] Status delete_catalog_files(const DiskSet& disks);

}  // namespace nearcut
