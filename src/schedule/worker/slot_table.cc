#include "schedule/worker/slot_table.h"

#include <set>

namespace nearcut::schedule {
namespace {

constexpr double kDiskWaitSampleWeight = 0.1;
constexpr double kMinDiskBoundFraction = 0.25;
/// Outlasts a phase in which scans with many members keep the CPUs busy.
constexpr Time kColdReadDuration = std::chrono::seconds(2);
constexpr Time kScanStallTimeout = std::chrono::seconds(5);
/// Large work beyond what keeps the disks busy would only delay the other work, and could no longer
/// gain members or move to another replica (journal/measurements/fault-cost.md).
constexpr std::size_t kMaxWaitersPerDisk = 3;
/// Work is overdue once it has held its slot for this long. A typical task takes 25 ms.
constexpr Time kMaxSmallSlotTime = std::chrono::milliseconds(250);
constexpr Time kMaxLargeSlotTime = std::chrono::seconds(1);

/// Adds `change` to an entry, which exists only while it is not 0.
template <typename Key>
void add_count(std::map<Key, int>& counts, const std::type_identity_t<Key>& key, int change) {
  if (change != 0 && (counts[key] += change) == 0) {
    counts.erase(key);
  }
}

}  // namespace

void SlotTable::count_execution(const WorkerExecution& execution, int change) {
  add_count(scan_counts_by_job_, execution.get_job().group.get(),
            execution.get_scan_key() ? change : 0);
}

void SlotTable::update_usage(const WorkerExecution& execution, const ExecutionUsage& previous,
                             const ExecutionUsage& current) {
  WorkerJob& job = execution.get_job();
  const int slot_change = int{current.has_slot} - int{previous.has_slot};
  add_count(used_slots_[job.is_small()], execution.get_scan_id(), slot_change);
  SlotShares& shares = shares_[job.is_small()];
  add_count(shares.holder_counts_by_user, job.user_usage.get(), slot_change);
  if (slot_change > 0) {
    // The members of a shared scan run in turn.
    const auto max_time = std::chrono::duration_cast<Time>(
        (job.is_small() ? kMaxSmallSlotTime : kMaxLargeSlotTime) / execution.get_slot_charge());
    shares.holders[execution.get_work_id()] = {job.user_usage.get(), execution.get_scan_id(),
                                               context_.now + max_time};
  } else if (slot_change < 0) {
    shares.holders.erase(execution.get_work_id());
  }
  if (execution.get_scan_key() && slot_change != 0) {
    add_count(scan_slots_, execution.get_scan_id(), slot_change);
    scan_progress_time_ = context_.now;
  }
  if (const int change = int{current.is_running} - int{previous.is_running}; change != 0) {
    running_count_ += change;
    job.running_count += change;
    job.group->slots.add_slots(change * execution.get_slot_charge(), context_.now);
    job.user_usage->slots.add_slots(change * execution.get_slot_charge(), context_.now);
  }
}

void SlotTable::SlotShares::count_overdue_slots(Time now) {
  std::set<WorkId> scan_ids;
  std::map<const ResourceUsage*, int> counts_by_user;
  max_user_overdue_count = 0;
  for (const auto& [work_id, holder] : holders) {
    if (now >= holder.overdue_time && scan_ids.insert(holder.scan_id).second) {
      max_user_overdue_count = std::max(max_user_overdue_count, ++counts_by_user[holder.user]);
    }
  }
  overdue_count = scan_ids.size();
}

void SlotTable::handle_tick() {
  for (SlotShares& shares : shares_) {
    shares.count_overdue_slots(context_.now);
  }
  is_cpu_saturated_ = context_.host.is_cpu_saturated();
  const std::size_t used_count = used_slots_[0].size() + used_slots_[1].size();
  if (used_count == 0) {
    return;
  }
  const std::size_t waiter_count = std::min(context_.host.get_disk_waiter_count(), used_count);
  const double fraction = static_cast<double>(waiter_count) / static_cast<double>(used_count);
  disk_wait_fraction_ += kDiskWaitSampleWeight * (fraction - disk_wait_fraction_);
  if (is_disk_bound()) {
    record_cold_read();
  }
}

void SlotTable::record_cold_read() { cold_read_deadline_ = context_.now + kColdReadDuration; }

std::size_t SlotTable::get_large_slot_count() const {
  const SchedulerOptions& options = context_.options;
  const std::size_t slot_count = options.work_slot_count;
  const auto max_waiter_count = static_cast<double>(kMaxWaitersPerDisk * options.disk_count);
  return disk_wait_fraction_ * static_cast<double>(slot_count) <= max_waiter_count
             ? slot_count
             : static_cast<std::size_t>(max_waiter_count / disk_wait_fraction_);
}

bool SlotTable::has_free_slot(bool is_small) const {
  return used_slots_[is_small].size() <
         (is_small ? context_.options.work_slot_count : get_large_slot_count());
}

bool SlotTable::has_extra_slot(const WorkerJob& job) const {
  const SlotShares& shares = shares_[job.is_small()];
  const auto entry = shares.holder_counts_by_user.find(job.user_usage.get());
  const int holder_count = entry == shares.holder_counts_by_user.end() ? 0 : entry->second;
  return holder_count < shares.max_user_overdue_count &&
         used_slots_[job.is_small()].size() <
             context_.options.work_slot_count + shares.overdue_count;
}

std::size_t SlotTable::get_scan_job_count() const {
  const bool is_stalled =
      !scan_slots_.empty() && context_.now - scan_progress_time_ > kScanStallTimeout;
  return is_stalled ? 0 : scan_counts_by_job_.size();
}

bool SlotTable::has_enough_scans() const {
  // A task that has started cannot move to an idle replica, so a single job gets one spare slot.
  const std::size_t spare_count = has_concurrent_scans() ? 0 : 1;
  return is_cpu_saturated_ && !has_cold_reads() &&
         scan_slots_.size() >= context_.options.cpu_permit_count + spare_count;
}

bool SlotTable::can_delay_scan() const {
  return has_cold_reads() ? !used_slots_[0].empty()
                          : 2 * used_slots_[0].size() >= context_.options.work_slot_count &&
                                context_.host.is_cpu_saturated();
}

bool SlotTable::is_disk_bound() const { return disk_wait_fraction_ >= kMinDiskBoundFraction; }

}  // namespace nearcut::schedule
