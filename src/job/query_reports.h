#pragma once

// The JSON documents that describe a query before and after it runs (docs/reference/jobs.md).

#include <string>

#include "catalog/records/membership.h"
#include "executor/capacity.h"
#include "schedule/scheduler.h"

namespace nearcut {

/// What the gateway measures itself.
struct DeliveryStatistics {
  std::string job_id;
  /// Values only, without frame headers.
  std::uint64_t result_bytes = 0;
  double elapsed_seconds = 0;
  double queued_seconds = 0;
  /// The sum of get_cached_bytes() over the broadcast inputs.
  std::uint64_t cached_input_bytes = 0;
};

/// Returns the part of the selected bytes of list_task_plans() that the partial store has served.
[[nodiscard]] std::uint64_t get_cached_bytes(const QueryPlan& plan,
                                             const JobStatistics& statistics);

[[nodiscard]] std::string format_job_statistics(const QueryPlan& plan,
                                                const JobStatistics& statistics,
                                                const DeliveryStatistics& delivery);

/// The measurements that replace declared and assumed values in an explanation.
struct PlanMeasurements {
  LinkEstimate link;
  std::optional<double> client_link_bytes_per_second;
  StoredRatios stored_ratios;
  std::uint64_t cached_bytes = 0;
};

[[nodiscard]] std::string format_explanation(const PlannedJob& job, const Membership& membership,
                                             const PlanMeasurements& measurements,
                                             const std::vector<MemoryDemand>& demands);

}  // namespace nearcut
