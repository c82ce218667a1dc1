#include "job/memory_checker.h"

#include <chrono>
#include <thread>

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kMinSlowCheckDuration{1};
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::size_t kUserShareDivisor = 4;

}  // namespace

/// Counts one plan in its user's share, from its acquisition until it is destroyed.
class MemoryChecker::SlowCheckPermit {
 public:
  SlowCheckPermit(MemoryChecker& checker, std::string user_name)
      : checker_(checker), user_name_(std::move(user_name)) {}
  SlowCheckPermit(const SlowCheckPermit&) = delete;
  SlowCheckPermit& operator=(const SlowCheckPermit&) = delete;

  ~SlowCheckPermit() {
    const std::scoped_lock lock(checker_.mutex_);
    const auto entry = checker_.plan_bytes_by_user_.find(user_name_);
    if (plan_bytes_ > 0 && (entry->second -= plan_bytes_) == 0) {
      checker_.plan_bytes_by_user_.erase(entry);
    }
  }

  /// Returns whether the permit is now held. A user's only plan may exceed the share.
  [[nodiscard]] bool try_acquire(std::size_t plan_bytes) {
    if (plan_bytes_ > 0) {
      return true;
    }
    const std::scoped_lock lock(checker_.mutex_);
    std::size_t& user_bytes = checker_.plan_bytes_by_user_[user_name_];
    if (user_bytes > 0 && user_bytes + plan_bytes > checker_.max_user_plan_bytes_) {
      return false;
    }
    plan_bytes_ = plan_bytes;
    user_bytes += plan_bytes;
    return true;
  }

 private:
  MemoryChecker& checker_;
  const std::string user_name_;
  std::size_t plan_bytes_ = 0;
};

MemoryChecker::MemoryChecker(const NodeContext& context)
    : membership_(context.membership),
      max_user_plan_bytes_(compute_query_pools(context.self).plan_bytes / kUserShareDivisor) {}

Result<CheckedJob> MemoryChecker::create_checked_job(
    JobClient& client, const std::function<PlanService::PlanResult()>& create_plan,
    const InterruptionCheck& check_interruption) {
  SlowCheckPermit permit(*this, client.get_user().name);
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(auto job, create_plan());
    const std::size_t plan_bytes = estimate_plan_memory_bytes(job->get_plan());
    const Clock::time_point permit_deadline = Clock::now() + kMinSlowCheckDuration;
    bool lacks_permit = false;
    auto demands = list_memory_demands(*job, membership_, [&]() -> Status {
      lacks_permit = Clock::now() >= permit_deadline && !permit.try_acquire(plan_bytes);
      if (lacks_permit) {
        return make_error(ErrorCode::unavailable, "plan_bytes={} exceed the user's share",
                          plan_bytes);
      }
      return check_interruption();
    });
    if (!lacks_permit) {
      NEARCUT_RETURN_IF_ERROR(demands);
      return CheckedJob{std::move(job), *std::move(demands)};
    }
    job.reset();
    NEARCUT_RETURN_IF_ERROR(client.release_memory());
    while (!permit.try_acquire(plan_bytes)) {
      std::this_thread::sleep_for(kPollInterval);
      NEARCUT_RETURN_IF_ERROR(check_interruption());
    }
  }
}

}  // namespace nearcut
