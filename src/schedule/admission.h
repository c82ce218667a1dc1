#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "schedule/admission_quota.h"
#include "schedule/fair_share.h"

namespace nearcut {

/// What one gateway offers to one size class of queries.
struct AdmissionCapacity {
  std::int64_t slot_count = 1;
  /// Reconnecting queries may exceed this by all the queries that a failed gateway had.
  std::int64_t queue_length = 0;
  /// Further slots, for queries that cost much less than those for which they would wait.
  std::int64_t backfill_slot_count = 0;
  /// The most queries that wait for their clients without a slot. A user gets half of what is free.
  std::int64_t client_bound_count = 0;
  /// True if new queries have passed AdmissionController::check_overload(). Those that were being
  /// planned when the queue became full then exceed its length like reconnecting ones.
  bool is_checked_before_planning = false;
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
/// The cost of an input does not grow with the queue, unless a backfill slot is free. Performs no
/// I/O; not thread-safe.
class AdmissionController {
 public:
  using QueryId = std::uint64_t;
  using Time = std::chrono::steady_clock::time_point;

  /// Accepted queries are not affected by a smaller capacity.
  void set_capacity(AdmissionCapacity capacity) { capacity_ = capacity; }

  /// Returns a refusal for a new query whose class is not known yet, if the queue is full. A user
  /// without a query passes if only a few users have filled it.
  [[nodiscard]] std::optional<AdmissionStatus> check_overload(const std::string& user_name) const;

  [[nodiscard]] QueryId add_query(const AdmissionRequest& request);
  /// Ends a query in any state.
  void remove_query(QueryId query_id, Time now);

  /// A running query that waits for its client leaves its slot and its user's counts, if
  /// AdmissionCapacity::client_bound_count permits. When it no longer waits, it counts again at
  /// once, beyond the limits if necessary. Is ignored for other queries.
  void set_client_bound(QueryId query_id, bool is_client_bound, Time now);

  /// Returns the requests to pass to each user's QuotaTable. Call it after every other input, and
  /// a few times per second.
  [[nodiscard]] std::vector<QuotaRequest> take_quota_requests(Time now);
  /// Must be called exactly once for each request.
  void apply_grant(const std::string& user_name, const QuotaGrant& grant, Time now);

  /// Returns the queries whose state has changed since the previous call. They may have ended.
  [[nodiscard]] std::vector<QueryId> take_changed_queries() {
    return std::exchange(changed_query_ids_, {});
  }

  [[nodiscard]] AdmissionState get_state(QueryId query_id) const {
    return queries_.at(query_id).status.state;
  }
  /// Counts the queue position of a waiting query.
  [[nodiscard]] AdmissionStatus get_status(QueryId query_id) const;
  [[nodiscard]] AdmissionCapacity get_capacity() const { return capacity_; }
  [[nodiscard]] std::int64_t get_running_count() const { return running_count_; }
  [[nodiscard]] std::int64_t get_waiting_count() const { return waiting_count_; }
  [[nodiscard]] std::int64_t get_client_bound_count() const { return client_bound_count_; }
  /// Counts the free slots that no waiting query within its user's limit will take.
  [[nodiscard]] std::int64_t count_unclaimed_slots() const;

 private:
  /// The lowest starts first.
  using Rank = FairRank<std::int64_t>;
  struct UserState;

  struct Query {
    AdmissionRequest request;
    AdmissionStatus status;
    Time start_time;
    /// Set by the first take_quota_requests() after the query's arrival.
    std::optional<Time> queue_time;
    /// Null for a refused or backfilled query.
    UserState* user = nullptr;
    bool is_client_bound = false;
  };

  struct UserState {
    std::string name;
    QueryCounts limits;
    /// The queued and undecided queries, in the order in which they start.
    std::deque<QueryId> waiting;
    QueryCounts counts;
    std::int64_t client_bound_count = 0;
    std::multiset<QueryCost> running_costs;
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
    /// The user's key in `waiting_users_`.
    std::optional<Rank> first_rank;
    /// True while the user is in `changed_users_`.
    bool is_changed = false;
  };

  /// Must follow each change of `user`.
  void update_user(UserState& user);
  void mark_changed(UserState& user);
  void mark_expiring_quotas(Time now);
  [[nodiscard]] Rank get_rank(const UserState& user, std::size_t waiting_index) const;
  /// Returns how many of the free slots are due to each user.
  [[nodiscard]] std::map<UserState*, std::int64_t> divide_free_slots(Time now) const;
  void backfill_queries(Time now);
  /// Returns the cost of the queries for which a query of the user waits.
  [[nodiscard]] QueryCost get_blocking_cost(const UserState& user) const;
  [[nodiscard]] std::vector<WaitingQuery> list_startable_queries(const UserState& user,
                                                                 Time now) const;
  void decide_queries(UserState& user, std::int64_t accepted_quota);
  void accept_query(QueryId query_id);
  [[nodiscard]] AdmissionStatus make_refusal(std::string reason, std::int64_t running_count) const;
  [[nodiscard]] AdmissionStatus make_full_queue_refusal() const;
  void set_status(QueryId query_id, AdmissionStatus status);
  void start_first_query(UserState& user, Time now);
  void acquire_slot(const Query& query);
  void release_slot(const Query& query, Time now);

  AdmissionCapacity capacity_;
  std::map<QueryId, Query> queries_;
  std::unordered_map<std::string, UserState> users_;
  /// The users with waiting queries, by the rank of their first one.
  std::map<Rank, UserState*> waiting_users_;
  /// The users who may need a quota request.
  std::vector<UserState*> changed_users_;
  /// No user's quota needs a refresh before this time.
  Time refresh_time_ = Time::max();
  std::vector<QueryId> changed_query_ids_;
  /// These queries run, but count neither in `running_count_` nor for their users.
  std::vector<QueryId> backfilled_query_ids_;
  std::multiset<QueryCost> running_costs_;
  /// The source of query ids and turns.
  std::uint64_t next_sequence_number_ = 1;
  std::int64_t running_count_ = 0;
  std::int64_t waiting_count_ = 0;
  std::int64_t client_bound_count_ = 0;
  /// A moving average, from which retry times are estimated.
  std::chrono::duration<double> mean_run_time_ = std::chrono::seconds(10);
};

}  // namespace nearcut
