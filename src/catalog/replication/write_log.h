#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "catalog/replication/catalog_cache.h"

// Makes the writes of clients conditional and idempotent. Each resource, such as a dataset or a
// user, has a write log: one etcd key that every write to the resource changes in the same
// transaction, and that outlives the resource. It holds the responses of the last writes.

namespace nearcut {

/// A role's name completes the path.
inline constexpr std::string_view kWriteTokenPath = "/v1/write-tokens/";
inline constexpr std::string_view kWriteTokenHeader = "Nearcut-Write-Token";

enum class ResourceKind : std::uint8_t { dataset, access_list, user, filter, node };

[[nodiscard]] std::string get_write_log_key(ResourceKind kind, std::string_view name);

/// Identifies one write, and the state of the catalog that its client saw.
struct WriteToken {
  /// Equal for all requests of one write.
  std::string write_id;
  /// Absent for the commit of an ingest, whose precondition is its open attempt.
  std::optional<std::int64_t> revision;
  /// The value of kCatalogEpochKey, within which `revision` is comparable.
  std::string catalog_epoch;
};

/// Returns a token with a random id and etcd's current revision.
[[nodiscard]] Result<WriteToken> issue_write_token(EtcdClient& etcd);
[[nodiscard]] std::string format_write_token(const WriteToken& token);
[[nodiscard]] Result<WriteToken> parse_write_token(std::string_view text);

struct PlannedWrite {
  /// May be empty. The write is logged nevertheless, so that no older one takes effect after it.
  Transaction transaction;
  /// Returned to every request of the write. It is stored, so it must be small.
  std::string response;
  /// True if `transaction` is conditional on an open ingest attempt, not on the token's revision.
  bool has_own_precondition = false;
};

/// Returns a write without a response.
[[nodiscard]] inline PlannedWrite make_planned_write(Transaction transaction) {
  return {std::move(transaction)};
}

/// Returns the response of write `write_id` if `log` has it. The log of a resource without writes
/// has only its key.
[[nodiscard]] Result<std::optional<std::string>> find_write_response(const KeyValue& log,
                                                                     std::string_view write_id);

/// Decides a write, without I/O. `planned` must derive from records that were read before `log`.
/// - If the write is in `log`, returns its response and an empty transaction.
/// - If `log` has changed after `token` was issued, returns ErrorCode::failed_precondition.
/// - Otherwise returns `planned`, whose transaction also compares and extends `log`.
[[nodiscard]] Result<PlannedWrite> guard_write(const KeyValue& log, const WriteToken& token,
                                               Result<PlannedWrite> planned);

[[nodiscard]] Result<KeyValue> read_write_log(EtcdClient& etcd, const std::string& log_key);

/// Refreshes `cache`, calls `plan_write` and commits the result of guard_write(); repeats this
/// while the conditions fail. Returns the write's response once `cache` has the write.
[[nodiscard]] Result<std::string> commit_write(
    EtcdClient& etcd, CatalogCache& cache, const std::string& log_key, const WriteToken& token,
    const std::function<Result<PlannedWrite>()>& plan_write);

}  // namespace nearcut
