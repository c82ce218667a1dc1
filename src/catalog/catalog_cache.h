#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/result.h"
#include "catalog/etcd_client.h"

namespace nearcut {

/// Every node holds a copy of the keys below this prefix, such as "catalog/datasets/sst". Records
/// that are large or change often belong under another prefix.
inline constexpr std::string_view kCatalogPrefix = "catalog/";

/// Holds a random value from the catalog's creation, so that nodes do not mistake an emptied etcd
/// for a cluster whose datasets were deleted.
inline constexpr std::string_view kCatalogIdentityKey = "catalog/identity";

/// A copy of the keys below kCatalogPrefix at one etcd revision. One watch keeps it current. It
/// keeps serving while etcd is unavailable, and is saved to a file so that a node can restart
/// without etcd. Thread-safe; only start() and the refresh methods block.
class CatalogCache {
 public:
  using Entry = std::shared_ptr<const KeyValue>;

  /// `etcd` must outlive the cache. Nothing is saved if `snapshot_path` is empty.
  CatalogCache(EtcdClient& etcd, std::filesystem::path snapshot_path);
  ~CatalogCache();

  /// Loads the keys from etcd, or else from the snapshot, and starts watching. Returns
  /// ErrorCode::unavailable if neither can be read; it may then be called again. Returns
  /// failed_precondition, as refreshes do, if etcd has lost the catalog of the snapshot.
  [[nodiscard]] Status start();
  void stop();

  /// Returns null for an absent key. All keys and prefixes include kCatalogPrefix.
  [[nodiscard]] Entry find_entry(std::string_view key) const;
  /// Sorted by key.
  [[nodiscard]] std::vector<Entry> list_entries(std::string_view prefix) const;
  [[nodiscard]] std::int64_t get_revision() const;

  /// Returns false while the copy comes from the snapshot or the last contact with etcd failed.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }

  /// After success, the copy has every write below `prefix` that was committed before the call.
  /// Costs one small etcd request if nothing has changed.
  [[nodiscard]] Status refresh(std::string_view prefix = kCatalogPrefix);

  /// A refresh() for callers that continue with the cached keys if etcd is unavailable: it waits at
  /// most about a second, and not at all while is_synchronized() is false. Returns whether it
  /// succeeded.
  bool try_refresh(std::string_view prefix);

  /// Calls `on_change` after keys below `prefix` have changed, until stop(). Calls come from any
  /// thread, one at a time. `on_change` may read the cache, but must not block or refresh it.
  void subscribe(std::string prefix, std::function<void()> on_change);

 private:
  struct Subscription {
    std::string prefix;
    std::function<void()> on_change;
  };

  Status refresh_within(std::string_view prefix, std::optional<std::chrono::milliseconds> timeout);
  Status record_contact(Status status);
  Status await_changes(std::string_view prefix, std::optional<std::chrono::milliseconds> timeout);
  std::int64_t count_entries(std::string_view prefix) const;
  Status reload_entries(std::optional<std::chrono::milliseconds> timeout);
  void apply_events(std::vector<WatchEvent> events, std::int64_t revision);
  void watch_changes(const std::stop_token& stop_token);
  void save_snapshots(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const std::filesystem::path snapshot_path_;
  std::atomic<bool> is_synchronized_ = false;

  /// Serializes changes and their notifications. Taken before `mutex_`.
  std::mutex update_mutex_;
  std::vector<Subscription> subscriptions_;

  mutable std::mutex mutex_;
  std::map<std::string, Entry, std::less<>> entries_;
  std::int64_t revision_ = 0;
  bool has_unsaved_changes_ = false;
  std::condition_variable_any entries_changed_;

  std::jthread watch_thread_;
  std::jthread snapshot_thread_;
};

}  // namespace nearcut
