#include "schedule/admission_quota.h"

#include <algorithm>

namespace nearcut {

QuotaGrant QuotaTable::grant_quota(const std::string& gateway_id, const QuotaRequest& request,
                                   std::chrono::steady_clock::time_point now) {
  auto& leases = leases_[request.user_name];
  std::erase_if(leases, [&](const auto& entry) {
    return entry.first == gateway_id || entry.second.expiry_time <= now;
  });
  QueryCounts remote;
  QueryCost max_remote_cost{};
  std::vector<StartRank> remote_ranks;
  for (const auto& [id, lease] : leases) {
    remote_ranks.insert(remote_ranks.end(), lease.waiting_ranks.begin(), lease.waiting_ranks.end());
    remote.running += lease.quota.running;
    remote.accepted += lease.quota.accepted;
    max_remote_cost = std::max(max_remote_cost, lease.max_running_cost);
  }
  const auto compute_quota = [&](std::int64_t QueryCounts::* count) {
    return std::max(request.current.*count,
                    std::min(request.requested.*count, request.limits.*count - remote.*count));
  };
  QueryCounts quota{.accepted = compute_quota(&QueryCounts::accepted)};
  quota.running = std::min(quota.accepted, compute_quota(&QueryCounts::running));
  std::vector<StartRank> waiting_ranks;
  std::int64_t running_count = request.current.running;
  for (const WaitingQuery& query : request.startable_queries) {
    const StartRank rank{!query.is_reconnect, now - query.wait_time};
    const std::int64_t earlier_count =
        std::ranges::count_if(remote_ranks, [&](const StartRank& other) { return other < rank; });
    if (running_count + remote.running + earlier_count >= request.limits.running) {
      quota.running = std::min(quota.running, running_count);
    }
    if (++running_count > quota.running && running_count <= quota.accepted) {
      waiting_ranks.push_back(rank);
    }
  }
  if (quota.accepted > 0) {
    leases[gateway_id] = {quota, now + kQuotaLifetime, request.max_running_cost,
                          std::move(waiting_ranks)};
  } else if (leases.empty()) {
    leases_.erase(request.user_name);
  }
  return {quota, remote.running, max_remote_cost};
}

}  // namespace nearcut
