#include "schedule/admission.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "schedule/fair_share.h"

namespace nearcut {
namespace {

using std::chrono::seconds;

constexpr std::chrono::milliseconds kQuotaRetryInterval{100};
constexpr seconds kMaxRetryAfter{60};
constexpr double kRunTimeSmoothing = 0.125;
/// A backfilled query costs less than this fraction of a running one, and of each of its user's
/// earlier backfilled ones. Together they thus add at most a seventh of one query's work.
constexpr double kMaxBackfillCostRatio = 1.0 / 8;

}  // namespace

AdmissionController::QueryId AdmissionController::add_query(const AdmissionRequest& request) {
  const QueryId query_id = next_sequence_number_++;
  Query& query = queries_[query_id] = {.request = request};
  const std::int64_t waiting_count = get_waiting_count();
  const std::int64_t max_count =
      (capacity_.slot_count + capacity_.queue_length) * (request.is_reconnect ? 2 : 1);
  if (running_count_ + waiting_count >= max_count) {
    refuse_query(query,
                 fmt::format("the gateway's queue is full (running_count={}, queued_count={})",
                             running_count_, waiting_count),
                 capacity_.slot_count);
    return query_id;
  }
  UserState& user =
      users_.try_emplace(request.user_name, UserState{.turn = query_id}).first->second;
  user.limits = request.limits;
  // The failed gateway's quota still includes a reconnecting query, so only the local count
  // applies.
  if (request.is_reconnect && user.counts.accepted < user.limits.accepted) {
    accept_query(query, user);
    const auto first_new = std::ranges::find_if(user.waiting, [this](QueryId other) {
      return !queries_.at(other).request.is_reconnect ||
             get_status(other).state == AdmissionState::undecided;
    });
    user.waiting.insert(first_new, query_id);
  } else {
    user.waiting.push_back(query_id);
  }
  return query_id;
}

void AdmissionController::remove_query(QueryId query_id, Time now) {
  const Query query = std::move(queries_.extract(query_id).mapped());
  if (query.status.state == AdmissionState::refused ||
      std::erase(backfilled_query_ids_, query_id) > 0) {
    return;
  }
  UserState& user = users_.at(query.request.user_name);
  std::erase(user.waiting, query_id);
  if (query.status.state != AdmissionState::undecided) {
    --user.counts.accepted;
  }
  if (query.status.state == AdmissionState::running) {
    --user.counts.running;
    --running_count_;
    user.retry_time = now;
    mean_run_time_ += (now - query.start_time - mean_run_time_) * kRunTimeSmoothing;
  }
}

std::vector<QuotaRequest> AdmissionController::take_quota_requests(Time now) {
  update_running_costs();
  backfill_queries(now);
  std::map<std::string, std::int64_t> claimed_slot_counts;
  std::int64_t free_slot_count = capacity_.slot_count - running_count_;
  std::int64_t queue_position = 0;
  for (const QueryId query_id : sort_waiting_queries()) {
    Query& query = queries_.at(query_id);
    query.status.queue_position = ++queue_position;
    if (free_slot_count > 0 && users_.at(query.request.user_name).retry_time <= now) {
      --free_slot_count;
      ++claimed_slot_counts[query.request.user_name];
    }
  }

  std::erase_if(users_, [](const auto& entry) {
    const UserState& user = entry.second;
    return !user.requested && user.waiting.empty() && user.counts.accepted == 0 &&
           user.last_grant.quota.accepted == 0;
  });
  std::vector<QuotaRequest> requests;
  for (auto& [name, user] : users_) {
    const QueryCounts requested{user.counts.running + claimed_slot_counts[name],
                                user.counts.running + std::ssize(user.waiting)};
    const bool is_current =
        requested == user.counts && requested == user.last_grant.quota && now < user.refresh_time;
    if (!user.requested && !is_current) {
      user.requested = requested;
      user.first_later_query_id = next_sequence_number_;
      user.refresh_time = now + kQuotaRefreshInterval;
      user.claimed_slot_count = claimed_slot_counts[name];
      requests.push_back({name, user.limits, user.counts, requested, user.max_running_cost,
                          list_startable_queries(user, now)});
    }
  }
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
}

std::int64_t AdmissionController::get_waiting_count() const {
  std::int64_t waiting_count = 0;
  for (const auto& [name, user] : users_) {
    waiting_count += std::ssize(user.waiting);
  }
  return waiting_count;
}

std::int64_t AdmissionController::count_unclaimed_slots() const {
  std::int64_t slot_count = capacity_.slot_count - running_count_;
  for (const auto& [name, user] : users_) {
    slot_count -= user.is_at_limit ? 0 : std::ssize(user.waiting);
  }
  return std::max<std::int64_t>(slot_count, 0);
}

void AdmissionController::update_running_costs() {
  max_running_cost_ = {};
  for (auto& [name, user] : users_) {
    user.max_running_cost = {};
  }
  for (const auto& [query_id, query] : queries_) {
    if (query.status.state == AdmissionState::running &&
        std::ranges::count(backfilled_query_ids_, query_id) == 0) {
      QueryCost& user_cost = users_.at(query.request.user_name).max_running_cost;
      user_cost = std::max(user_cost, query.request.cost);
      max_running_cost_ = std::max(max_running_cost_, user_cost);
    }
  }
}

void AdmissionController::backfill_queries(Time now) {
  for (auto& [query_id, query] : queries_) {
    query.queue_time = query.queue_time.value_or(now);
    if (query.status.state != AdmissionState::queued) {
      continue;
    }
    const AdmissionRequest& request = query.request;
    if (std::ssize(backfilled_query_ids_) < capacity_.backfill_slot_count &&
        request.limits.running > 0 && now - *query.queue_time >= request.cost &&
        request.cost < kMaxBackfillCostRatio * get_blocking_cost(request.user_name)) {
      UserState& user = users_.at(request.user_name);
      std::erase(user.waiting, query_id);
      --user.counts.accepted;
      query.status = {.state = AdmissionState::running};
      backfilled_query_ids_.push_back(query_id);
    }
  }
}

QueryCost AdmissionController::get_blocking_cost(const std::string& user_name) const {
  const UserState& user = users_.at(user_name);
  QueryCost cost =
      std::max(running_count_ >= capacity_.slot_count ? max_running_cost_ : user.max_running_cost,
               user.last_grant.max_remote_cost);
  for (const QueryId query_id : backfilled_query_ids_) {
    const AdmissionRequest& request = queries_.at(query_id).request;
    cost = request.user_name == user_name ? std::min(cost, request.cost) : cost;
  }
  return cost;
}

std::vector<AdmissionController::QueryId> AdmissionController::sort_waiting_queries() const {
  std::vector<std::pair<FairRank<std::int64_t>, QueryId>> ranks;
  for (const auto& [name, user] : users_) {
    std::int64_t running_count = user.counts.running + user.last_grant.remote_running_count;
    for (const QueryId query_id : user.waiting) {
      const FairRank<std::int64_t> rank{
          .user_usage = running_count++,
          .has_low_secondary_priority = !queries_.at(query_id).request.is_reconnect,
          .sequence_number = static_cast<std::int64_t>(user.turn)};
      ranks.emplace_back(rank, query_id);
    }
  }
  std::ranges::sort(ranks);
  std::vector<QueryId> query_ids;
  for (const auto& [rank, query_id] : ranks) {
    query_ids.push_back(query_id);
  }
  return query_ids;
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
      accept_query(query, user);
    } else if (accepted_quota < user.requested->accepted) {
      // Otherwise a later reconnect has used the quota, and the next request decides.
      refuse_query(
          query,
          fmt::format("user '{}' has reached the limit of {} running and {} queued queries",
                      query.request.user_name, user.limits.running,
                      user.limits.accepted - user.limits.running),
          user.limits.running);
    }
  }
  std::erase_if(user.waiting, [this](QueryId query_id) {
    return get_status(query_id).state == AdmissionState::refused;
  });
}

void AdmissionController::accept_query(Query& query, UserState& user) {
  query.status.state = AdmissionState::queued;
  ++user.counts.accepted;
}

void AdmissionController::refuse_query(Query& query, std::string reason,
                                       std::int64_t running_count) const {
  const auto completion_interval = mean_run_time_ / std::max<std::int64_t>(running_count, 1);
  query.status = {.state = AdmissionState::refused,
                  .refusal_reason = std::move(reason),
                  .retry_after = std::clamp(std::chrono::ceil<seconds>(completion_interval),
                                            seconds(1), kMaxRetryAfter)};
}

void AdmissionController::start_first_query(UserState& user, Time now) {
  Query& query = queries_.at(user.waiting.front());
  user.waiting.pop_front();
  query.status = {.state = AdmissionState::running};
  query.start_time = now;
  user.turn = next_sequence_number_++;
  ++user.counts.running;
  ++running_count_;
}

}  // namespace nearcut
