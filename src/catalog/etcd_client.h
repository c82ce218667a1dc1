#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "net/http_client.h"

namespace nearcut {

struct KeyValue {
  std::string key;
  std::string value;
  /// The revision of the last change.
  std::int64_t mod_revision = 0;
  /// 0 for a key without a lease.
  std::int64_t lease_id = 0;
};

struct RangeOptions {
  bool is_keys_only = false;
  /// Omits the keys that were last changed before this revision.
  std::int64_t min_mod_revision = 0;
  /// Overrides EtcdOptions::timeout.
  std::optional<std::chrono::milliseconds> timeout;
};

struct RangeResult {
  /// Sorted by key.
  std::vector<KeyValue> entries;
  /// Includes the keys that `min_mod_revision` omits.
  std::int64_t key_count = 0;
  std::int64_t revision = 0;
  /// Revisions of different etcd clusters are unrelated.
  std::string cluster_id;
};

/// Applies all writes if all conditions hold. etcd allows 128 operations and 1.5 MiB, and one write
/// per key.
struct Transaction {
  struct Condition {
    std::string key;
    /// 0 requires that the key is absent.
    std::int64_t mod_revision = 0;
  };
  struct Put {
    std::string key;
    std::string value;
    std::int64_t lease_id = 0;
  };

  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deleted_keys;
  std::vector<std::string> deleted_prefixes;
};

struct TransactionResult {
  bool is_committed = false;
  std::int64_t revision = 0;
};

struct WatchEvent {
  KeyValue entry;
  bool is_deleted = false;
};

struct EtcdOptions {
  /// The client URLs of the members.
  std::vector<std::string> endpoints;
  TlsFiles tls;
  /// Bounds one call over all its attempts. The default outlasts a leader election.
  std::chrono::milliseconds timeout{8000};
};

/// A blocking client of etcd's JSON gateway. Reads are linearizable. A call tries the members in
/// turn and returns ErrorCode::unavailable after the timeout. Thread-safe.
///
/// An attempt that timed out may have been applied. The conditions of a transaction can therefore
/// fail because of its own earlier attempt: read the keys again to find out.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdOptions options);

  [[nodiscard]] Result<std::optional<KeyValue>> get_key(std::string_view key);
  [[nodiscard]] Result<RangeResult> get_prefix(std::string_view prefix,
                                               const RangeOptions& options = {});
  [[nodiscard]] Status put_key(std::string key, std::string value, std::int64_t lease_id = 0);
  [[nodiscard]] Status delete_key(std::string key);
  [[nodiscard]] Result<TransactionResult> commit_transaction(const Transaction& transaction);

  /// Returns the lease's id.
  [[nodiscard]] Result<std::int64_t> grant_lease(std::chrono::seconds time_to_live);
  /// Returns ErrorCode::not_found if the lease has expired.
  [[nodiscard]] Status renew_lease(std::int64_t lease_id);
  [[nodiscard]] Status revoke_lease(std::int64_t lease_id,
                                    std::optional<std::chrono::milliseconds> timeout = {});

  /// Passes the changes below `prefix` from `start_revision` on to `on_events`, in order and in
  /// whole revisions. Returns the reason when the watch breaks or a stop is requested.
  [[nodiscard]] Error watch_prefix(std::string_view prefix, std::int64_t start_revision,
                                   const std::function<void(std::vector<WatchEvent>)>& on_events,
                                   const std::stop_token& stop_token);

  /// Calls any method of the gateway, such as "cluster/member/list".
  [[nodiscard]] Result<Json> call_method(std::string_view method, const Json& request,
                                         std::optional<std::chrono::milliseconds> timeout = {});

  /// Fails the running calls and all later ones.
  void stop() { is_stopped_ = true; }

 private:
  const EtcdOptions options_;
  const HttpClient http_client_;
  std::atomic<std::size_t> endpoint_index_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace nearcut
