#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "executor/job_key.h"

namespace nearcut {

/// The gateway at which a partitioned job holds its slot grants all gateways a lease this often.
inline constexpr std::chrono::seconds kLeaseRenewalInterval{1};
/// Outlasts the move of that slot to another gateway.
inline constexpr std::chrono::seconds kLeaseDuration{5};

/// The permission to run partitions of one query.
struct JobLease {
  JobKey key;
  /// Keeps a client from running another query under the same job id.
  std::string plan_digest;

  auto operator<=>(const JobLease&) const = default;
};

/// Decides which partitions a gateway runs. They never queue, and are outside their user's limits,
/// because their job has been admitted. One runs in the job's slot, if that is on this gateway. The
/// others share the spare slots, of which a user gets at most half. Performs no I/O; thread-safe.
class PartitionSlots {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Activity {
    Time run_time;
    Time work_time;
  };

  /// `slot_gateway_id` is the gateway that has the job's slot, or empty for this one. Returns
  /// whether partitions of the job have run here since the previous renewal.
  bool renew_lease(const JobLease& lease, std::string slot_gateway_id, Time now);
  /// Returns that of the last renewal. Requires a slot of try_acquire_slot().
  [[nodiscard]] std::string get_slot_gateway_id(const JobLease& lease) const;
  [[nodiscard]] bool has_lease(const JobLease& lease, Time now) const;

  /// Changes the number of the job's partitions on this gateway that wait for their client.
  void add_client_bound_partitions(const JobLease& lease, std::int64_t partition_count);
  /// Returns true if the job has partitions on this gateway, and all wait for their client.
  [[nodiscard]] bool is_client_bound(const JobLease& lease) const;

  /// On the gateway of the job's slot, these keep the last time that any gateway ran a partition,
  /// and one that did not wait for its client.
  void record_activity(const JobLease& lease, bool is_client_bound, Time now);
  [[nodiscard]] Activity get_activity(const JobLease& lease) const;

  /// Each success needs one call of release_slot().
  [[nodiscard]] bool try_acquire_slot(const JobLease& lease, std::int64_t spare_slot_count,
                                      bool is_user_unlimited);
  void release_slot(const JobLease& lease);

 private:
  struct Job {
    Time expiry_time;
    Activity activity;
    std::string slot_gateway_id;
    bool is_local = false;
    bool has_ended_partition = false;
    std::int64_t running_count = 0;
    std::int64_t client_bound_count = 0;
  };

  mutable std::mutex mutex_;
  std::map<JobLease, Job> jobs_;
};

}  // namespace nearcut
