#include "executor/recent_plans.h"

namespace nearcut {

void RecentPlans::add_plan(RecentPlan plan, Time now) {
  const auto shared_plan = std::make_shared<const RecentPlan>(std::move(plan));
  {
    const std::scoped_lock lock(mutex_);
    entries_.push_back({shared_plan, now + kLifetime});
    used_bytes_ += shared_plan->memory_bytes;
    if (!shared_plan->query_text.empty()) {
      plans_by_text_.erase(shared_plan->query_text);
      plans_by_text_.emplace(shared_plan->query_text, shared_plan);
    }
  }
  drop_expired_plans(now);
}

std::shared_ptr<const RecentPlan> RecentPlans::find_plan(std::string_view query_text) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = plans_by_text_.find(query_text);
  return entry == plans_by_text_.end() ? nullptr : entry->second;
}

void RecentPlans::drop_expired_plans(Time now) {
  while (drop_oldest_plan(now)) {
  }
}

bool RecentPlans::drop_oldest_plan(Time now) {
  // Is destroyed after the lock is released.
  std::shared_ptr<const RecentPlan> plan;
  const std::scoped_lock lock(mutex_);
  if (entries_.empty() || (now < entries_.front().expiry_time && used_bytes_ <= limit_bytes_)) {
    return false;
  }
  plan = std::move(entries_.front().plan);
  entries_.pop_front();
  used_bytes_ -= plan->memory_bytes;
  if (const auto entry = plans_by_text_.find(plan->query_text);
      entry != plans_by_text_.end() && entry->second == plan) {
    plans_by_text_.erase(entry);
  }
  return true;
}

}  // namespace nearcut
