#pragma once

#include <atomic>

#include "job/admission_service.h"
#include "job/job_registry.h"
#include "job/memory_checker.h"
#include "job/partition_slots.h"
#include "job/usage_meter.h"

namespace nearcut {

class NodeScheduler;

/// The parts of a compute node that its jobs share. Thread-safe.
struct JobServices {
  JobServices(NodeContext& context, PlanService& plans, NodeScheduler& scheduler);

  /// Also frees the work of a job whose client is disconnected.
  void cancel_job(const JobKey& key);
  /// Calls JobRegistry::supersede_job() on the other gateways, whose connections the client may be
  /// unable to close.
  void supersede_job(const JobKey& key, std::optional<std::int64_t> partition_index);
  /// Calls JobRegistry::complete_job() on all gateways.
  void complete_job(const JobKey& key);
  /// Lets all gateways run partitions of a job that has its slot on this one.
  void renew_lease(const JobLease& lease);
  /// Returns the slots of partitions that this gateway has beside those of admitted jobs.
  [[nodiscard]] std::int64_t count_spare_slots() const;

  NodeContext& context;
  PlanService& plans;
  NodeScheduler& scheduler;
  MemoryChecker memory_checker;
  AdmissionService small_admission;
  AdmissionService large_admission;
  PartitionSlots partition_slots;
  JobRegistry jobs;
  UsageMeter usage{context};
  std::atomic<std::uint64_t> completed_selected_bytes = 0;
  std::atomic<std::uint64_t> delivered_bytes = 0;
};

}  // namespace nearcut
