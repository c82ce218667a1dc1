#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace nearcut {

/// Numbers of one user's queries. Accepted queries are running or queued.
struct QueryCounts {
  std::int64_t running = 0;
  std::int64_t accepted = 0;

  bool operator==(const QueryCounts&) const = default;
};

inline constexpr QueryCounts kUnlimitedQueries{std::numeric_limits<std::int32_t>::max(),
                                               std::numeric_limits<std::int32_t>::max()};

/// A gateway repeats its request at this interval for as long as the user has queries there.
inline constexpr std::chrono::seconds kQuotaRefreshInterval{1};
inline constexpr std::chrono::seconds kQuotaLifetime{3};

/// The time in which one core or disk would finish a query, estimated from its plan.
using QueryCost = std::chrono::duration<double>;

struct WaitingQuery {
  bool is_reconnect = false;
  std::chrono::nanoseconds wait_time{};
};

struct QuotaRequest {
  std::string user_name;
  /// For the whole cluster.
  QueryCounts limits;
  /// What the gateway has, and what it would have if the request were granted in full.
  QueryCounts current;
  QueryCounts requested;
  /// Of the user's running queries on the gateway.
  QueryCost max_running_cost{};
  /// The user's first queries for which the gateway has free slots, in the order in which they
  /// start. Includes those that `requested` would start.
  std::vector<WaitingQuery> startable_queries;
};

struct QuotaGrant {
  /// From QuotaRequest::current to QuotaRequest::requested.
  QueryCounts quota;
  /// The user's running queries on the other gateways.
  std::int64_t remote_running_count = 0;
  QueryCost max_remote_cost{};
};

/// Divides users' limits between gateways, so that a user's queries start in order of arrival,
/// reconnecting ones first. The state is soft: requests rebuild it within
/// kQuotaRefreshInterval. Performs no I/O; not thread-safe.
class QuotaTable {
 public:
  /// Replaces the quota that `gateway_id` holds for the user.
  [[nodiscard]] QuotaGrant grant_quota(const std::string& gateway_id, const QuotaRequest& request,
                                       std::chrono::steady_clock::time_point now);

 private:
  /// Whether a query is new, and when it arrived. The lowest starts first.
  using StartRank = std::pair<bool, std::chrono::steady_clock::time_point>;

  struct Lease {
    QueryCounts quota;
    std::chrono::steady_clock::time_point expiry_time;
    QueryCost max_running_cost{};
    /// Of the startable queries that `quota` does not cover.
    std::vector<StartRank> waiting_ranks;
  };

  /// By user name, then gateway id.
  std::map<std::string, std::map<std::string, Lease>> leases_;
};

}  // namespace nearcut
