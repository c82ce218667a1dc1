#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "schedule/admission_quota.h"

namespace nearcut {

/// What one gateway offers to one size class of queries.
struct AdmissionCapacity {
  std::int64_t slot_count = 1;
  /// Reconnecting queries may exceed this by all the queries that a failed gateway had.
  std::int64_t queue_length = 0;
  /// Further slots, for queries that cost much less than those for which they would wait.
  std::int64_t backfill_slot_count = 0;
};

struct AdmissionRequest {
  std::string user_name;
  QueryCounts limits = kUnlimitedQueries;
  /// True if a gateway has accepted the query before.
  bool is_reconnect = false;
  QueryCost cost{};
};

enum class AdmissionState : std::uint8_t { undecided, queued, running, refused };

struct AdmissionStatus {
  AdmissionState state = AdmissionState::undecided;
  /// Counts from 1 while the query is queued. A user with fewer running queries can overtake.
  std::int64_t queue_position = 0;
  std::string refusal_reason;
  std::chrono::seconds retry_after{};
};

/// Decides which of a gateway's queries run, wait or are refused. A free slot goes to the user with
/// the fewest running queries in the cluster, and between equal users in turn. Behind much more
/// costly queries, a query waits only for as long as its own cost, and then takes a backfill slot.
/// Performs no I/O; not thread-safe.
class AdmissionController {
 public:
  using QueryId = std::uint64_t;
  using Time = std::chrono::steady_clock::time_point;

  /// Accepted queries are not affected by a smaller capacity.
  void set_capacity(AdmissionCapacity capacity) { capacity_ = capacity; }

  [[nodiscard]] QueryId add_query(const AdmissionRequest& request);
  /// Ends a query in any state.
  void remove_query(QueryId query_id, Time now);

  /// Returns the requests to pass to each user's QuotaTable. Call it after every other input, and
  /// a few times per second.
  [[nodiscard]] std::vector<QuotaRequest> take_quota_requests(Time now);
  /// Must be called exactly once for each request.
  void apply_grant(const std::string& user_name, const QuotaGrant& grant, Time now);

  [[nodiscard]] const AdmissionStatus& get_status(QueryId query_id) const {
    return queries_.at(query_id).status;
  }
  [[nodiscard]] AdmissionCapacity get_capacity() const { return capacity_; }
  [[nodiscard]] std::int64_t get_running_count() const { return running_count_; }
  [[nodiscard]] std::int64_t get_waiting_count() const;
  /// Counts the free slots that no waiting query within its user's limit will take.
  [[nodiscard]] std::int64_t count_unclaimed_slots() const;

 private:
  struct Query {
    AdmissionRequest request;
    AdmissionStatus status;
    Time start_time;
    /// Set by the first take_quota_requests() after the query's arrival.
    std::optional<Time> queue_time;
  };

  struct UserState {
    QueryCounts limits;
    /// The queued and undecided queries, in the order in which they start.
    std::deque<QueryId> waiting;
    QueryCounts counts;
    QueryCost max_running_cost{};
    QuotaGrant last_grant;
    /// Orders users with equally many running queries.
    std::uint64_t turn = 0;
    /// The counts of the unanswered request, which covers the query ids below
    /// `first_later_query_id`.
    std::optional<QueryCounts> requested;
    QueryId first_later_query_id = 0;
    /// The free slots that were the user's when that request was sent.
    std::int64_t claimed_slot_count = 0;
    /// True if the last claim of a slot exceeded the user's limit.
    bool is_at_limit = false;
    Time refresh_time;
    /// The user is at the limit of running queries and claims no slot before this time.
    Time retry_time;
  };

  void update_running_costs();
  void backfill_queries(Time now);
  /// Returns the cost of the queries for which a query of the user waits.
  [[nodiscard]] QueryCost get_blocking_cost(const std::string& user_name) const;
  [[nodiscard]] std::vector<QueryId> sort_waiting_queries() const;
  [[nodiscard]] std::vector<WaitingQuery> list_startable_queries(const UserState& user,
                                                                 Time now) const;
  void decide_queries(UserState& user, std::int64_t accepted_quota);
  void accept_query(Query& query, UserState& user);
  void refuse_query(Query& query, std::string reason, std::int64_t running_count) const;
  void start_first_query(UserState& user, Time now);

  AdmissionCapacity capacity_;
  std::map<QueryId, Query> queries_;
  std::map<std::string, UserState> users_;
  /// These queries run, but count neither in `running_count_` nor for their users.
  std::vector<QueryId> backfilled_query_ids_;
  QueryCost max_running_cost_{};
  /// The source of query ids and turns.
  std::uint64_t next_sequence_number_ = 1;
  std::int64_t running_count_ = 0;
  /// A moving average, from which retry times are estimated.
  std::chrono::duration<double> mean_run_time_ = std::chrono::seconds(10);
};

}  // namespace nearcut
