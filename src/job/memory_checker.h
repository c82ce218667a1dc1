#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "executor/capacity.h"
#include "executor/plan_service.h"
#include "job/job_client.h"

namespace nearcut {

struct CheckedJob {
  std::shared_ptr<const PreparedJob> job;
  std::vector<MemoryDemand> demands;
};

/// Computes the memory demands of a gateway's queries. That precedes their admission, holds their
/// plans and can take minutes, so one user's slow checks get only a share of the plan pool.
/// Thread-safe.
class MemoryChecker {
 public:
  explicit MemoryChecker(const NodeContext& context);

  /// A slow check beyond the share of the user of `client` frees its plan and the client's
  /// reservation, waits, and calls `create_plan` again.
  [[nodiscard]] Result<CheckedJob> create_checked_job(
      JobClient& client, const std::function<PlanService::PlanResult()>& create_plan,
      const InterruptionCheck& check_interruption);

 private:
  class SlowCheckPermit;

  const Membership& membership_;
  const std::size_t max_user_plan_bytes_;
  std::mutex mutex_;
  /// Counts the plans of slow checks.
  std::map<std::string, std::size_t> plan_bytes_by_user_;
};

}  // namespace nearcut
