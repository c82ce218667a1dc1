#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "etcd/retry_policy.h"
#include "net/http_client.h"

namespace nearcut {

struct KeyValue {
  std::string key;
  std::string value;
  /// The revision of the last change.
  std::int64_t mod_revision = 0;
  /// 0 for a key without a lease.
  std::int64_t lease_id = 0;

  bool operator==(const KeyValue&) const = default;
};

struct RangeOptions {
  bool is_keys_only = false;
  /// Omits the keys that were last changed before this revision.
  std::int64_t min_mod_revision = 0;
  /// Reads the keys as they were at this revision, unless it is 0.
  std::int64_t revision = 0;
  /// Overrides EtcdOptions::timeout. Applies to each page.
  std::optional<std::chrono::milliseconds> timeout;
  /// If set, receives each page in place of RangeResult::entries.
  std::function<void(std::vector<KeyValue>)> on_page;
};

struct RangeResult {
  /// Sorted by key.
  std::vector<KeyValue> entries;
  /// Includes the keys that `min_mod_revision` omits.
  std::int64_t key_count = 0;
  std::int64_t revision = 0;
};

/// Applies all writes if all conditions hold. etcd allows 1.5 MiB, one write per key, and 128
/// operations, of which a node's write fence takes three.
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
  /// Unless empty, the transaction fails with ErrorCode::unavailable if this key is absent.
  std::string required_key;
};

struct TransactionResult {
  bool is_committed = false;
  std::int64_t revision = 0;
};

struct WatchEvent {
  KeyValue entry;
  bool is_deleted = false;
};

inline constexpr std::string_view kNoSpaceMessage =
    "etcd refuses writes, because its database has reached its quota (alarm NOSPACE); run `nearcut "
    "catalog reclaim-space`";

struct EtcdOptions {
  /// The client URLs of the members.
  std::vector<std::string> endpoints;
  TlsFiles tls;
  /// Bounds one call over all its tries. The default outlasts a leader election.
  std::chrono::milliseconds timeout{8000};
  /// The source IP address of connections, if it is set.
  std::string source_host;
};

/// A blocking client of etcd's JSON gateway. Reads are linearizable. A call tries the members in
/// turn and returns ErrorCode::unavailable after the timeout. Thread-safe.
///
/// A try that timed out may have been applied. The conditions of a transaction can therefore
/// fail because of its own earlier try: read the keys again to find out.
class EtcdClient {
 public:
  /// Makes a call through another node, or returns nothing if this client must make it.
  using Forwarder = std::function<std::optional<Result<Json>>(
      std::string_view method, const Json& request, std::chrono::milliseconds timeout)>;

  explicit EtcdClient(EtcdOptions options);

  /// Applies to all later calls except call_member() and watch_prefix(). Not thread-safe.
  void set_forwarder(Forwarder forwarder) { forwarder_ = std::move(forwarder); }

  /// Lets `fence` amend or refuse each later transaction. Not thread-safe.
  void set_write_fence(std::function<Status(Transaction&)> fence) { fence_ = std::move(fence); }

  [[nodiscard]] Result<std::optional<KeyValue>> get_key(
      std::string_view key, std::optional<std::chrono::milliseconds> timeout = {});
  /// Reads the keys in pages, all at one revision.
  [[nodiscard]] Result<RangeResult> get_prefix(std::string_view prefix,
                                               const RangeOptions& options = {});
  [[nodiscard]] Status put_key(std::string key, std::string value, std::int64_t lease_id = 0);
  [[nodiscard]] Status delete_key(std::string key);
  [[nodiscard]] Result<TransactionResult> commit_transaction(Transaction transaction);

  /// Returns the lease's id.
  [[nodiscard]] Result<std::int64_t> grant_lease(std::chrono::seconds time_to_live);
  /// Returns ErrorCode::not_found if the lease has expired.
  [[nodiscard]] Status renew_lease(std::int64_t lease_id);
  [[nodiscard]] Status revoke_lease(std::int64_t lease_id,
                                    std::optional<std::chrono::milliseconds> timeout = {});

  /// Passes the changes below `prefix` from `start_revision` on to `on_events`, in order and in
  /// whole revisions. A first call without events means that the watch is established. Returns the
  /// reason when the watch breaks or `is_cancelled` holds.
  [[nodiscard]] Error watch_prefix(std::string_view prefix, std::int64_t start_revision,
                                   const std::function<void(std::vector<WatchEvent>)>& on_events,
                                   const std::function<bool()>& is_cancelled);

  /// Calls any method of the gateway, such as "cluster/member/list".
  [[nodiscard]] Result<Json> call_method(std::string_view method, const Json& request,
                                         std::optional<std::chrono::milliseconds> timeout = {});

  /// Makes one try at the member whose client URL is `endpoint`. A refused certificate is
  /// ErrorCode::unavailable, like any other failure to reach the member.
  [[nodiscard]] Result<Json> call_member(const std::string& endpoint, std::string_view method,
                                         const Json& request, std::chrono::milliseconds timeout);

  /// Returns the client URLs at which a start guard, and not etcd, last answered.
  [[nodiscard]] std::set<std::string> list_waiting_endpoints();

  /// Fails the running calls and all later ones.
  void stop() { is_stopped_ = true; }

 private:
  Result<Json> read_page(Json& request, std::optional<std::chrono::milliseconds> timeout);
  Result<HttpResponse> send_within_limit(const HttpRequest& request);
  void skip_silent_endpoints();
  bool skip_endpoint(std::size_t failed_index);

  const EtcdOptions options_;
  const HttpClient http_client_;
  std::function<Status(Transaction&)> fence_;
  Forwarder forwarder_;
  RetryPolicy retry_policy_{options_.endpoints.size(), options_.timeout / 2};
  std::atomic<std::size_t> endpoint_index_;
  std::atomic<bool> is_stopped_ = false;
  std::mutex mutex_;
  std::condition_variable try_finished_;
  int running_try_count_ = 0;
  std::set<std::string> waiting_endpoints_;
};

}  // namespace nearcut
