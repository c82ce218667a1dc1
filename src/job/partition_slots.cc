#include "job/partition_slots.h"

#include <algorithm>
#include <utility>

namespace nearcut {

bool PartitionSlots::renew_lease(const JobLease& lease, std::string slot_gateway_id, Time now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(jobs_, [&](const auto& entry) {
    return entry.second.expiry_time <= now && entry.second.running_count == 0;
  });
  Job& job = jobs_[lease];
  job.expiry_time = now + kLeaseDuration;
  job.is_local = slot_gateway_id.empty();
  job.slot_gateway_id = std::move(slot_gateway_id);
  return std::exchange(job.has_ended_partition, false) || job.running_count > 0;
}

std::string PartitionSlots::get_slot_gateway_id(const JobLease& lease) const {
  const std::scoped_lock lock(mutex_);
  return jobs_.at(lease).slot_gateway_id;
}

bool PartitionSlots::has_lease(const JobLease& lease, Time now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = jobs_.find(lease);
  return entry != jobs_.end() && now < entry->second.expiry_time;
}

void PartitionSlots::add_client_bound_partitions(const JobLease& lease,
                                                 std::int64_t partition_count) {
  const std::scoped_lock lock(mutex_);
  jobs_.at(lease).client_bound_count += partition_count;
}

bool PartitionSlots::is_client_bound(const JobLease& lease) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = jobs_.find(lease);
  return entry != jobs_.end() &&
         entry->second.client_bound_count >= std::max<std::int64_t>(entry->second.running_count, 1);
}

void PartitionSlots::record_activity(const JobLease& lease, bool is_client_bound, Time now) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = jobs_.find(lease); entry != jobs_.end()) {
    Activity& activity = entry->second.activity;
    activity = {.run_time = now, .work_time = is_client_bound ? activity.work_time : now};
  }
}

PartitionSlots::Activity PartitionSlots::get_activity(const JobLease& lease) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = jobs_.find(lease);
  return entry != jobs_.end() ? entry->second.activity : Activity();
}

bool PartitionSlots::try_acquire_slot(const JobLease& lease, std::int64_t spare_slot_count,
                                      bool is_user_unlimited) {
  const std::scoped_lock lock(mutex_);
  std::int64_t used_count = 0;
  std::int64_t user_count = 0;
  for (const auto& [other, job] : jobs_) {
    const auto count = std::max<std::int64_t>(job.running_count - (job.is_local ? 1 : 0), 0);
    used_count += count;
    user_count += other.key.user_name == lease.key.user_name ? count : 0;
  }
  Job& job = jobs_[lease];
  const bool has_slot =
      (job.is_local && job.running_count == 0) ||
      (used_count < spare_slot_count && (is_user_unlimited || 2 * user_count < spare_slot_count));
  job.running_count += has_slot ? 1 : 0;
  return has_slot;
}

void PartitionSlots::release_slot(const JobLease& lease) {
  const std::scoped_lock lock(mutex_);
  Job& job = jobs_.at(lease);
  --job.running_count;
  job.has_ended_partition = true;
}

}  // namespace nearcut
