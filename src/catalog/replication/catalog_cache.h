#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/result.h"
#include "catalog/replication/catalog_state.h"
#include "etcd/catalog_label.h"
#include "etcd/etcd_client.h"
#include "etcd/snapshot.h"

namespace nearcut {

class CatalogChanges;
class CatalogChangesRequest;
class CatalogSaver;
class ChangeLog;
class DiskSet;

struct UpstreamState {
  /// Absent if the upstream node has a lower revision than the caller.
  std::optional<CatalogState> state;
  /// While this is unchanged, the upstream node watches one run of etcd.
  std::string session_id;
};

/// Another node's cache, which replaces the watch of etcd. Thread-safe.
class CatalogUpstream {
 public:
  virtual ~CatalogUpstream() = default;

  /// Returns false while the cache must watch etcd itself.
  [[nodiscard]] virtual bool is_following() const = 0;

  /// Returns the state of a synchronized cache. If that cache is in the session `session_id`, it
  /// first waits several seconds for a revision after that of `base`.
  [[nodiscard]] virtual Result<UpstreamState> fetch_state(
      const CatalogState& base, const std::string& session_id, std::chrono::milliseconds timeout,
      const std::function<bool()>& is_cancelled) = 0;
};

struct CatalogCacheOptions {
  std::string node_id;
  /// The first healthy disk holds the snapshot, and each a label. Nothing is saved if this is null.
  const DiskSet* disks = nullptr;
  /// Is called if the catalog is restored after start(). Only a new cache adopts that catalog, so
  /// that no state derived from the old one outlives it.
  std::function<void()> on_restore;
  /// Optional. It must outlive the cache.
  CatalogUpstream* upstream = nullptr;
  /// Optional. Returns how many nodes may lose etcd together with this one, and so must spread
  /// their retries.
  std::function<std::int64_t()> count_etcd_clients;
};

/// A copy of the keys below kCatalogPrefix at one etcd revision. A watch or an upstream node
/// keeps it current. It keeps serving while etcd is unavailable, and is saved to a file so that a
/// node can restart without etcd. It never goes back: an etcd with a foreign or older catalog
/// counts as unavailable. Thread-safe; only start(), save_snapshot() and the refresh methods block.
class CatalogCache {
 public:
  using Entry = CatalogState::Entry;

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
  [[nodiscard]] CatalogState get_state() const;
  /// Answers a request of another node's fetch_catalog_state().
  [[nodiscard]] CatalogChanges list_changes(const CatalogChangesRequest& request) const;

  /// After success, the snapshot file has every change that the copy had before the call.
  [[nodiscard]] Status save_snapshot();

  /// Applies another node's copy if it has the same identity and epoch and a higher revision.
  /// Otherwise does nothing. Fails instead of applying it while check_conflict() fails.
  [[nodiscard]] Status adopt_state(CatalogState state);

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

  /// Counts the watches of etcd and the upstream sessions that have begun. A rollback of etcd ends
  /// both.
  [[nodiscard]] std::uint64_t get_watch_count() const { return watch_count_; }

  /// After success, the copy has every write that was committed before the call, but not always the
  /// expiry of a lease. Costs one etcd read of one key, unless the watch has failed.
  [[nodiscard]] Status refresh(std::optional<std::chrono::milliseconds> timeout = {});

  /// A refresh() that waits at most about a second, and fails at once while is_synchronized() is
  /// false. Requests that need no etcd use CatalogLease::confirm_catalog() instead.
  [[nodiscard]] Status refresh_quickly();

  /// Calls `on_change` after keys below `prefix` have changed, until stop(). Calls come from any
  /// thread, one at a time. `on_change` may read the cache, but must not block or refresh it.
  void subscribe(std::string prefix, std::function<void()> on_change);

 private:
  struct Subscription {
    std::string prefix;
    std::function<void()> on_change;
  };

  using Clock = std::chrono::steady_clock;
  using Timeout = std::optional<std::chrono::milliseconds>;

  Status load_entries();
  bool is_following() const;
  bool needs_comparison() const;
  Status record_contact(Status status);
  Status await_last_write(Timeout timeout);
  Status reload_state(Timeout timeout);
  Status reload_from_etcd(Timeout timeout);
  Status load_from_upstream(std::string& session_id, Timeout timeout,
                            const std::function<bool()>& is_cancelled);
  Result<bool> has_write(std::string_view head_write_id, std::string_view write_id,
                         Timeout timeout);
  Status compare_label(const CatalogLabel& known, const CatalogLabel& offered, Timeout timeout);
  Status compare_catalog(const CatalogState& known, const CatalogState& offered, Timeout timeout);
  Status accept_compared_state(CatalogState offered);
  bool apply_later_state(const CatalogState& state);
  void replace_state(CatalogState state);
  void synchronize_state(const std::stop_token& stop_token);
  bool follow_upstream(const std::stop_token& stop_token);
  bool watch_etcd(const std::stop_token& stop_token);
  bool try_watch(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const CatalogCacheOptions options_;
  std::atomic<bool> is_started_ = false;
  /// Whether a watch is open to an etcd that was compared with this copy.
  std::atomic<bool> is_watching_ = false;
  std::atomic<std::uint64_t> watch_count_ = 0;
  /// When the watch is given up, unless it delivers a change that a refresh has found first.
  std::atomic<Clock::time_point> watch_deadline_ = Clock::time_point::max();
  std::atomic<bool> is_synchronized_ = false;

  /// Lets concurrent refreshes share one load from etcd.
  std::atomic<bool> is_reloading_ = false;
  /// Serializes changes and their notifications. Taken before `mutex_`.
  std::mutex update_mutex_;
  std::vector<Subscription> subscriptions_;

  mutable std::mutex mutex_;
  CatalogState state_;
  CatalogLabel label_;
  const std::unique_ptr<ChangeLog> change_log_;
  /// The revisions of the last writes that the copy has passed, by their ids.
  std::map<std::string, std::int64_t> recent_writes_;
  /// The labels found at the start, until etcd's catalog is known to continue them.
  std::map<std::filesystem::path, CatalogLabel> unverified_labels_;
  bool has_unlabeled_data_ = false;
  Status conflict_status_;
  std::condition_variable state_changed_;

  /// Null without disks.
  std::unique_ptr<CatalogSaver> saver_;
  std::jthread synchronization_thread_;
};

}  // namespace nearcut
