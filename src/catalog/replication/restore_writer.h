#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "etcd/etcd_client.h"

namespace nearcut {

/// The keys below this prefix outlast a restore, and are in no backup.
inline constexpr std::string_view kRestorePrefix = "restore/";
/// Exists once a restore has begun.
inline constexpr const char* kRestoreFenceKey = "restore/v1/fence";

/// Commits the transactions of one restore. Each changes one fence key and is conditional on its
/// previous revision, so etcd applies none twice, and none after a later one of any restore.
class RestoreWriter {
 public:
  /// `restore_id` must be unique. `etcd` must outlive the writer.
  RestoreWriter(EtcdClient& etcd, std::string restore_id)
      : etcd_(etcd), restore_id_(std::move(restore_id)) {}

  /// Ends all earlier restores and stores `puts`. Must be called first.
  [[nodiscard]] Status begin_restore(std::vector<Transaction::Put> puts);

  /// Replaces all keys outside kRestorePrefix. The last element of `entries` is stored last.
  [[nodiscard]] Status replace_keys(std::vector<KeyValue> entries);

 private:
  [[nodiscard]] Status commit_transaction(Transaction transaction);

  EtcdClient& etcd_;
  const std::string restore_id_;
  std::int64_t fence_revision_ = 0;
};

}  // namespace nearcut
