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
  for (const auto& [id, lease] : leases) {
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
  if (quota.accepted > 0) {
    leases[gateway_id] = {quota, now + kQuotaLifetime, request.max_running_cost};
  } else if (leases.empty()) {
    leases_.erase(request.user_name);
  }
  return {quota, remote.running, max_remote_cost};
}

}  // namespace nearcut
