#include "schedule/admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace nearcut {
namespace {

using std::chrono::seconds;

constexpr std::chrono::milliseconds kQuotaRetryInterval{100};
constexpr seconds kMaxRetryAfter{60};
constexpr double kRunTimeSmoothing = 0.125;
/// A backfilled query costs less than this fraction of a running one, and of each of its user's
/// earlier backfilled ones. Together they thus add at most a seventh of one query's work.
constexpr double kMaxBackfillCostRatio = 1.0 / 8;

QueryCost get_max_cost(const std::multiset<QueryCost>& costs) {
  return costs.empty() ? QueryCost{} : *costs.rbegin();
}

}  // namespace

std::optional<AdmissionStatus> AdmissionController::check_overload(
    const std::string& user_name) const {
  if (running_count_ + waiting_count_ < capacity_.slot_count + capacity_.queue_length ||
      (std::ssize(waiting_users_) < capacity_.slot_count && !users_.contains(user_name))) {
    return std::nullopt;
  }
  return make_full_queue_refusal();
}

AdmissionController::QueryId AdmissionController::add_query(const AdmissionRequest& request) {
  const QueryId query_id = next_sequence_number_++;
  Query& query = queries_[query_id] = {.request = request};
  const std::int64_t max_count =
      (capacity_.slot_count + capacity_.queue_length) *
      (request.is_reconnect || capacity_.is_checked_before_planning ? 2 : 1);
  if (running_count_ + waiting_count_ >= max_count) {
    set_status(query_id, make_full_queue_refusal());
    return query_id;
  }
  UserState& user =
      users_.try_emplace(request.user_name, UserState{.name = request.user_name, .turn = query_id})
          .first->second;
  query.user = &user;
  user.limits = request.limits;
  // The failed gateway's quota still includes a reconnecting query, so only the local count
  // applies.
  if (request.is_reconnect && user.counts.accepted < user.limits.accepted) {
    accept_query(query_id);
    const auto first_new = std::ranges::find_if(user.waiting, [this](QueryId other) {
      return !queries_.at(other).request.is_reconnect ||
             get_state(other) == AdmissionState::undecided;
    });
    user.waiting.insert(first_new, query_id);
  } else {
    user.waiting.push_back(query_id);
  }
  ++waiting_count_;
  update_user(user);
  return query_id;
}

void AdmissionController::remove_query(QueryId query_id, Time now) {
  const Query query = std::move(queries_.extract(query_id).mapped());
  if (query.user == nullptr) {
    std::erase(backfilled_query_ids_, query_id);
    return;
  }
  UserState& user = *query.user;
  if (query.is_client_bound) {
    --user.client_bound_count;
    --client_bound_count_;
  } else if (query.status.state == AdmissionState::running) {
    --user.counts.accepted;
    release_slot(query, now);
    mean_run_time_ += (now - query.start_time - mean_run_time_) * kRunTimeSmoothing;
  } else {
    user.counts.accepted -= query.status.state == AdmissionState::queued ? 1 : 0;
    std::erase(user.waiting, query_id);
    --waiting_count_;
  }
  update_user(user);
}

void AdmissionController::set_client_bound(QueryId query_id, bool is_client_bound, Time now) {
  Query& query = queries_.at(query_id);
  if (query.status.state != AdmissionState::running || query.user == nullptr ||
      query.is_client_bound == is_client_bound) {
    return;
  }
  UserState& user = *query.user;
  const std::int64_t user_count = user.limits == kUnlimitedQueries ? 0 : user.client_bound_count;
  if (!is_client_bound) {
    acquire_slot(query);
  } else if (client_bound_count_ + user_count < capacity_.client_bound_count) {
    release_slot(query, now);
  } else {
    return;
  }
  query.is_client_bound = is_client_bound;
  const std::int64_t change = is_client_bound ? 1 : -1;
  user.counts.accepted -= change;
  user.client_bound_count += change;
  client_bound_count_ += change;
  update_user(user);
}

std::vector<QuotaRequest> AdmissionController::take_quota_requests(Time now) {
  for (Query& query : queries_ | std::views::values | std::views::reverse) {
    if (query.queue_time) {
      break;
    }
    query.queue_time = now;
  }
  backfill_queries(now);
  mark_expiring_quotas(now);
  std::map<UserState*, std::int64_t> claimed_slot_counts = divide_free_slots(now);
  for (const auto& [user, slot_count] : claimed_slot_counts) {
    mark_changed(*user);
  }

  std::vector<QuotaRequest> requests;
  for (UserState* user : changed_users_) {
    user->is_changed = false;
    if (user->requested) {
      continue;
    }
    const std::int64_t claimed_slot_count = claimed_slot_counts[user];
    const QueryCounts requested{user->counts.running + claimed_slot_count,
                                user->counts.running + std::ssize(user->waiting)};
    const bool is_current = requested == user->counts && requested == user->last_grant.quota;
    if (is_current && requested.accepted == 0) {
      if (user->client_bound_count == 0) {
        users_.erase(users_.find(user->name));
      }
      continue;
    }
    if (!is_current || now >= user->refresh_time) {
      user->requested = requested;
      user->first_later_query_id = next_sequence_number_;
      user->refresh_time = now + kQuotaRefreshInterval;
      user->claimed_slot_count = claimed_slot_count;
      requests.push_back({user->name, user->limits, user->counts, requested,
                          get_max_cost(user->running_costs), list_startable_queries(*user, now)});
    }
    refresh_time_ = std::min(refresh_time_, user->refresh_time);
  }
  changed_users_.clear();
  return requests;
}

void AdmissionController::apply_grant(const std::string& user_name, const QuotaGrant& grant,
                                      Time now) {
  UserState& user = users_.at(user_name);
  if (user.claimed_slot_count > 0) {
    user.is_at_limit = grant.quota.running < user.requested->running;
    user.retry_time = user.is_at_limit ? now + kQuotaRetryInterval : now;
  }
  user.last_grant = grant;
  decide_queries(user, grant.quota.accepted);
  user.requested.reset();
  // The grant also covers queries that have ended since the request, whose slots may be due to
  // other users.
  const std::int64_t max_running_count = std::min(
      {grant.quota.running, user.counts.accepted, user.counts.running + user.claimed_slot_count});
  while (user.counts.running < max_running_count && running_count_ < capacity_.slot_count) {
    start_first_query(user, now);
  }
  update_user(user);
}

AdmissionStatus AdmissionController::get_status(QueryId query_id) const {
  const Query& query = queries_.at(query_id);
  AdmissionStatus status = query.status;
  if (status.state != AdmissionState::undecided && status.state != AdmissionState::queued) {
    return status;
  }
  const std::deque<QueryId>& waiting = query.user->waiting;
  const Rank rank = get_rank(*query.user, std::ranges::find(waiting, query_id) - waiting.begin());
  for (const auto& [first_rank, user] : waiting_users_) {
    if (first_rank > rank) {
      break;
    }
    // A user's ranks rise by one unit of usage per query.
    const auto equal_index = static_cast<std::size_t>(rank.user_usage - first_rank.user_usage);
    status.queue_position +=
        static_cast<std::int64_t>(equal_index < user->waiting.size()
                                      ? equal_index + (get_rank(*user, equal_index) <= rank ? 1 : 0)
                                      : user->waiting.size());
  }
  return status;
}

std::int64_t AdmissionController::count_unclaimed_slots() const {
  std::int64_t slot_count = capacity_.slot_count - running_count_;
  for (const auto& [rank, user] : waiting_users_) {
    if (slot_count <= 0) {
      break;
    }
    slot_count -= user->is_at_limit ? 0 : std::ssize(user->waiting);
  }
  return std::max<std::int64_t>(slot_count, 0);
}

void AdmissionController::update_user(UserState& user) {
  if (user.first_rank) {
    waiting_users_.erase(*std::exchange(user.first_rank, std::nullopt));
  }
  if (!user.waiting.empty()) {
    user.first_rank = get_rank(user, 0);
    waiting_users_.emplace(*user.first_rank, &user);
  }
  mark_changed(user);
}

void AdmissionController::mark_changed(UserState& user) {
  if (!std::exchange(user.is_changed, true)) {
    changed_users_.push_back(&user);
  }
}

void AdmissionController::mark_expiring_quotas(Time now) {
  if (now >= refresh_time_) {
    refresh_time_ = Time::max();
    for (auto& [name, user] : users_) {
      mark_changed(user);
    }
  }
}

AdmissionController::Rank AdmissionController::get_rank(const UserState& user,
                                                        std::size_t waiting_index) const {
  return {
      .user_usage = user.counts.running + user.last_grant.remote_running_count +
                    static_cast<std::int64_t>(waiting_index),
      .has_low_secondary_priority = !queries_.at(user.waiting[waiting_index]).request.is_reconnect,
      .sequence_number = static_cast<std::int64_t>(user.turn)};
}

std::map<AdmissionController::UserState*, std::int64_t> AdmissionController::divide_free_slots(
    Time now) const {
  std::map<UserState*, std::int64_t> slot_counts;
  // Merges the first queries of users, which are in order, with the next ones of those who have
  // claimed a slot.
  std::map<Rank, UserState*> candidates;
  auto next_user = waiting_users_.begin();
  for (std::int64_t count = capacity_.slot_count - running_count_; count > 0; --count) {
    next_user = std::find_if(next_user, waiting_users_.end(),
                             [now](const auto& entry) { return entry.second->retry_time <= now; });
    if (next_user != waiting_users_.end()) {
      candidates.insert(*next_user++);
    }
    if (candidates.empty()) {
      break;
    }
    UserState* user = candidates.extract(candidates.begin()).mapped();
    if (const std::int64_t index = ++slot_counts[user]; index < std::ssize(user->waiting)) {
      candidates.emplace(get_rank(*user, index), user);
    }
  }
  return slot_counts;
}

void AdmissionController::backfill_queries(Time now) {
  for (auto& [query_id, query] : queries_) {
    if (waiting_count_ == 0 || std::ssize(backfilled_query_ids_) >= capacity_.backfill_slot_count) {
      return;
    }
    const AdmissionRequest& request = query.request;
    if (query.status.state == AdmissionState::queued && request.limits.running > 0 &&
        now - *query.queue_time >= request.cost &&
        request.cost < kMaxBackfillCostRatio * get_blocking_cost(*query.user)) {
      UserState& user = *std::exchange(query.user, nullptr);
      std::erase(user.waiting, query_id);
      --waiting_count_;
      --user.counts.accepted;
      update_user(user);
      set_status(query_id, {.state = AdmissionState::running});
      backfilled_query_ids_.push_back(query_id);
    }
  }
}

QueryCost AdmissionController::get_blocking_cost(const UserState& user) const {
  QueryCost cost = std::max(
      get_max_cost(running_count_ >= capacity_.slot_count ? running_costs_ : user.running_costs),
      user.last_grant.max_remote_cost);
  for (const QueryId query_id : backfilled_query_ids_) {
    const AdmissionRequest& request = queries_.at(query_id).request;
    cost = request.user_name == user.name ? std::min(cost, request.cost) : cost;
  }
  return cost;
}

std::vector<WaitingQuery> AdmissionController::list_startable_queries(const UserState& user,
                                                                      Time now) const {
  const std::int64_t max_count =
      std::min(capacity_.slot_count - running_count_, std::ssize(user.waiting));
  std::vector<WaitingQuery> startable_queries;
  for (std::int64_t index = 0; index < max_count; ++index) {
    const Query& query = queries_.at(user.waiting[index]);
    startable_queries.push_back({query.request.is_reconnect, now - query.queue_time.value_or(now)});
  }
  return startable_queries;
}

void AdmissionController::decide_queries(UserState& user, std::int64_t accepted_quota) {
  for (const QueryId query_id : user.waiting) {
    Query& query = queries_.at(query_id);
    if (query.status.state != AdmissionState::undecided || query_id >= user.first_later_query_id) {
      continue;
    }
    if (user.counts.accepted < accepted_quota) {
      accept_query(query_id);
    } else if (accepted_quota < user.requested->accepted) {
      // Otherwise a later reconnect has used the quota, and the next request decides.
      query.user = nullptr;
      --waiting_count_;
      set_status(
          query_id,
          make_refusal(
              fmt::format("user '{}' has reached the limit of {} running and {} queued queries",
                          user.name, user.limits.running,
                          user.limits.accepted - user.limits.running),
              user.limits.running));
    }
  }
  std::erase_if(user.waiting, [this](QueryId query_id) {
    return get_state(query_id) == AdmissionState::refused;
  });
}

void AdmissionController::accept_query(QueryId query_id) {
  ++queries_.at(query_id).user->counts.accepted;
  set_status(query_id, {.state = AdmissionState::queued});
}

AdmissionStatus AdmissionController::make_refusal(std::string reason,
                                                  std::int64_t running_count) const {
  const auto completion_interval = mean_run_time_ / std::max<std::int64_t>(running_count, 1);
  return {.state = AdmissionState::refused,
          .refusal_reason = std::move(reason),
          .retry_after = std::clamp(std::chrono::ceil<seconds>(completion_interval), seconds(1),
                                    kMaxRetryAfter)};
}

AdmissionStatus AdmissionController::make_full_queue_refusal() const {
  return make_refusal(fmt::format("the gateway's queue is full (running_count={}, queued_count={})",
                                  running_count_, waiting_count_),
                      capacity_.slot_count);
}

void AdmissionController::set_status(QueryId query_id, AdmissionStatus status) {
  queries_.at(query_id).status = std::move(status);
  changed_query_ids_.push_back(query_id);
}

void AdmissionController::start_first_query(UserState& user, Time now) {
  const QueryId query_id = user.waiting.front();
  user.waiting.pop_front();
  --waiting_count_;
  user.turn = next_sequence_number_++;
  set_status(query_id, {.state = AdmissionState::running});
  Query& query = queries_.at(query_id);
  query.start_time = now;
  acquire_slot(query);
}

void AdmissionController::acquire_slot(const Query& query) {
  ++query.user->counts.running;
  ++running_count_;
  query.user->running_costs.insert(query.request.cost);
  running_costs_.insert(query.request.cost);
}

void AdmissionController::release_slot(const Query& query, Time now) {
  UserState& user = *query.user;
  --user.counts.running;
  --running_count_;
  user.running_costs.erase(user.running_costs.find(query.request.cost));
  running_costs_.erase(running_costs_.find(query.request.cost));
  user.retry_time = now;
}

}  // namespace nearcut
