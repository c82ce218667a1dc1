#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/result.h"
#include "etcd/catalog_label.h"
#include "etcd/etcd_client.h"
#include "etcd/snapshot.h"

namespace nearcut {

class Disk;
class DiskSet;

struct CatalogCacheOptions {
  std::string node_id;
  /// The first healthy disk holds the snapshot, and each a label. Nothing is saved if this is null.
  const DiskSet* disks = nullptr;
  /// Is called if the catalog is restored after start(). Only a new cache adopts that catalog, so
  /// that no state derived from the old one outlives it.
  std::function<void()> on_restore;
};

/// A copy of the keys below kCatalogPrefix at one etcd revision. One watch keeps it current. It
/// keeps serving while etcd is unavailable, and is saved to a file so that a node can restart
/// without etcd. It never goes back: an etcd with a foreign or older catalog counts as unavailable.
/// Thread-safe; only start(), save_snapshot() and the refresh methods block.
class CatalogCache {
 public:
  using Entry = std::shared_ptr<const KeyValue>;

  /// `etcd` must outlive the cache, which applies fence_transaction() to its transactions.
  CatalogCache(EtcdClient& etcd, CatalogCacheOptions options);
  ~CatalogCache();

  /// Loads the keys from etcd, or else from the snapshot, and starts watching. Returns
  /// ErrorCode::unavailable if neither can be read; it may then be called again. Returns
  /// failed_precondition if there is no snapshot and etcd's catalog is foreign or older.
  [[nodiscard]] Status start();
  void stop();

  /// Returns null for an absent key. All keys and prefixes include kCatalogPrefix.
  [[nodiscard]] Entry find_entry(std::string_view key) const;
  /// Sorted by key.
  [[nodiscard]] std::vector<Entry> list_entries(std::string_view prefix) const;
  /// Never decreases after start().
  [[nodiscard]] std::int64_t get_revision() const;
  [[nodiscard]] CatalogLabel get_label() const;
  [[nodiscard]] CatalogSnapshot copy_snapshot() const;

  /// After success, the snapshot file has every change that the copy had before the call.
  [[nodiscard]] Status save_snapshot();

  /// Applies another node's copy if it has the same identity and epoch and a higher revision.
  /// Otherwise does nothing. Fails instead of applying it while check_conflict() fails.
  [[nodiscard]] Status adopt_snapshot(CatalogSnapshot snapshot);

  /// Returns ErrorCode::unavailable, with the remedy, if etcd held a foreign or older catalog when
  /// it last answered.
  [[nodiscard]] Status check_conflict() const;

  /// Returns whether the write `write_id` of another node's label belongs to this copy's history,
  /// and not to one that a rollback of etcd has abandoned. Asks etcd unless it is a recent write.
  [[nodiscard]] Result<bool> shares_history(const std::string& write_id);

  /// Amends `transaction` so that it changes no foreign or older catalog, and so that nodes notice
  /// its loss.
  [[nodiscard]] Status fence_transaction(Transaction& transaction) const;

  /// Returns false while the copy comes from the snapshot or the last contact with etcd failed.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }

  /// After success, the copy has every write below `prefix` that was committed before the call.
  /// Costs one small etcd request if nothing has changed.
  [[nodiscard]] Status refresh(std::string_view prefix = kCatalogPrefix,
                               std::optional<std::chrono::milliseconds> timeout = {});

  /// A refresh() that waits at most about a second, and fails at once while is_synchronized() is
  /// false. Requests that need no etcd use CatalogLease::confirm_catalog() instead.
  [[nodiscard]] Status refresh_quickly(std::string_view prefix);

  /// Calls `on_change` after keys below `prefix` have changed, until stop(). Calls come from any
  /// thread, one at a time. `on_change` may read the cache, but must not block or refresh it.
  void subscribe(std::string prefix, std::function<void()> on_change);

 private:
  struct Subscription {
    std::string prefix;
    std::function<void()> on_change;
  };

  Status load_entries();
  Status write_snapshot_file(std::string_view name, CatalogSnapshot snapshot) const;
  Status record_contact(Status status);
  Status await_changes(std::string_view prefix, std::optional<std::chrono::milliseconds> timeout);
  std::int64_t count_entries(std::string_view prefix) const;
  Status reload_entries(std::optional<std::chrono::milliseconds> timeout);
  Result<bool> has_write(std::string_view head_write_id, std::string_view write_id,
                         std::optional<std::chrono::milliseconds> timeout);
  Status compare_label(const CatalogLabel& known, const CatalogLabel& offered,
                       std::optional<std::chrono::milliseconds> timeout);
  Status compare_catalog(const CatalogLabel& known, std::int64_t known_revision,
                         const CatalogSnapshot& offered,
                         std::optional<std::chrono::milliseconds> timeout);
  CatalogLabel make_label() const;
  void replace_entries(CatalogSnapshot snapshot);
  void apply_events(std::vector<WatchEvent> events, std::int64_t revision);
  bool apply_watched_state(const CatalogSnapshot& state, std::vector<WatchEvent> events);
  void watch_changes(const std::stop_token& stop_token);
  void save_snapshots(const std::stop_token& stop_token);
  void save_labels(const std::stop_token& stop_token, Disk& disk);

  EtcdClient& etcd_;
  const CatalogCacheOptions options_;
  std::atomic<bool> is_started_ = false;
  /// Whether a watch is open to an etcd that was compared with this copy.
  std::atomic<bool> is_watching_ = false;
  std::atomic<bool> is_synchronized_ = false;

  /// Serializes changes and their notifications. Taken before `mutex_`.
  std::mutex update_mutex_;
  std::vector<Subscription> subscriptions_;
  /// Whether the last change came from another source than the watch.
  bool was_replaced_ = false;

  /// Serializes the writes of the snapshot file. Taken before `mutex_`.
  std::mutex save_mutex_;
  std::uint64_t saved_change_count_ = 0;

  mutable std::mutex mutex_;
  std::map<std::string, Entry, std::less<>> entries_;
  std::int64_t revision_ = 0;
  std::set<std::string> recent_write_ids_;
  std::uint64_t change_count_ = 0;
  /// The labels found at the start, until etcd's catalog is known to continue them.
  std::map<std::filesystem::path, CatalogLabel> unverified_labels_;
  bool has_unlabeled_data_ = false;
  Status conflict_status_;
  std::condition_variable_any entries_changed_;

  std::jthread watch_thread_;
  std::jthread snapshot_thread_;
  /// One per data directory, so that a blocked disk delays no other.
  std::vector<std::jthread> label_threads_;
};

}  // namespace nearcut
