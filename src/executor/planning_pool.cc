#include "executor/planning_pool.h"

#include <algorithm>

#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kMarginDivisor = 4;
constexpr std::chrono::milliseconds kInterruptionCheckInterval{50};
/// Most plans take a few milliseconds. One that has taken this long may take much longer.
constexpr std::chrono::milliseconds kMaxBriefLeaseDuration{250};

}  // namespace

PlanningPool::Lease::~Lease() {
  const std::scoped_lock lock(pool_.mutex_);
  std::erase(is_granted_ ? pool_.granted_leases_ : pool_.waiting_leases_, this);
  pool_.used_bytes_ -= is_granted_ ? byte_count_ : 0;
  pool_.grant_leases();
}

Status PlanningPool::Lease::wait_for_bytes(std::size_t byte_count,
                                           const InterruptionCheck& check_interruption) {
  std::unique_lock lock(pool_.mutex_);
  byte_count_ = std::min(byte_count, pool_.limit_bytes_);
  pool_.waiting_leases_.push_back(this);
  while (true) {
    pool_.grant_leases();
    if (granted_.wait_for(lock, kInterruptionCheckInterval, [this] { return is_granted_; })) {
      return {};
    }
    lock.unlock();
    NEARCUT_RETURN_IF_ERROR(check_interruption ? check_interruption() : Status());
    lock.lock();
  }
}

bool PlanningPool::Lease::try_resize(std::size_t byte_count) {
  byte_count = std::min(byte_count, pool_.limit_bytes_);
  if (byte_count == byte_count_) {
    return true;
  }
  const std::scoped_lock lock(pool_.mutex_);
  if (byte_count > byte_count_ && !pool_.can_add_bytes(*this, byte_count - byte_count_)) {
    return false;
  }
  pool_.used_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
  pool_.grant_leases();
  return true;
}

std::size_t PlanningPool::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

bool PlanningPool::has_other_lease_of_user(const Lease& lease) const {
  return std::ranges::any_of(granted_leases_, [&](const Lease* other) {
    return other != &lease && other->user_name_ == lease.user_name_;
  });
}

bool PlanningPool::can_add_bytes(const Lease& lease, std::size_t byte_count) const {
  const std::size_t margin_bytes =
      has_other_lease_of_user(lease) ? limit_bytes_ / kMarginDivisor : 0;
  return used_bytes_ + byte_count + margin_bytes <= limit_bytes_;
}

void PlanningPool::grant_leases() {
  while (Lease* lease = select_next_lease()) {
    std::erase(waiting_leases_, lease);
    // The user's other leases move to the end of the queue.
    std::ranges::stable_partition(waiting_leases_, [&](const Lease* other) {
      return other->user_name_ != lease->user_name_;
    });
    granted_leases_.push_back(lease);
    used_bytes_ += lease->byte_count_;
    lease->is_granted_ = true;
    lease->grant_time_ = Clock::now();
    lease->granted_.notify_one();
  }
  get_mapping_pool().set_cache_limit(limit_bytes_ - used_bytes_);
}

PlanningPool::Lease* PlanningPool::select_next_lease() const {
  const bool has_long_lease =
      !granted_leases_.empty() &&
      Clock::now() - granted_leases_.front()->grant_time_ > kMaxBriefLeaseDuration;
  for (Lease* lease : waiting_leases_) {
    if (can_add_bytes(*lease, lease->byte_count_)) {
      return lease;
    }
    if (!has_long_lease) {
      break;
    }
  }
  return nullptr;
}

}  // namespace nearcut
