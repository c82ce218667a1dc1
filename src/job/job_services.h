#pragma once

#include <atomic>

#include "job/admission_service.h"
#include "job/job_registry.h"
#include "job/memory_checker.h"

namespace nearcut {

class NodeScheduler;

/// The parts of a compute node that its jobs share. Thread-safe.
struct JobServices {
  JobServices(NodeContext& context, PlanService& plans, NodeScheduler& scheduler);

  /// Also frees the work of a job whose client is disconnected.
  void cancel_job(const JobKey& key);
  /// Ends the job's connections to other gateways, which its client may be unable to close.
  void supersede_job(const JobKey& key);

  NodeContext& context;
  PlanService& plans;
  NodeScheduler& scheduler;
  MemoryChecker memory_checker;
  AdmissionService small_admission;
  AdmissionService large_admission;
  JobRegistry jobs;
  std::atomic<std::uint64_t> completed_selected_bytes = 0;
  std::atomic<std::uint64_t> delivered_bytes = 0;
};

}  // namespace nearcut
