#pragma once

#include <memory>

#include "job/job_services.h"
#include "result/messages.h"
#include "schedule/scheduler.h"

namespace nearcut {

class InputTable;
struct PlannedInput;

/// Computes the tables of a job's inputs with InputMode::broadcast. Each is a job of its own for
/// the schedulers, and runs in the slot of the enclosing job before that job's coordinator starts.
class BroadcastRunner {
 public:
  struct Options {
    JobKey key;
    bool is_small = false;
    /// See JobRequest.
    bool is_resumed = false;
    bool can_reconnect = false;
    /// Is called during every wait. Its error ends the run.
    InterruptionCheck check_interruption;
  };

  /// What the inputs have cost, also if they failed.
  struct Statistics {
    /// Has only the byte counts and the CPU times.
    JobStatistics totals;
    /// The part of the inputs' `selected_bytes` that earlier jobs have saved.
    std::uint64_t cached_bytes = 0;
  };

  /// The references must outlive the runner. `failure` receives unreadable segments.
  BroadcastRunner(JobServices& services, Options options, Statistics& statistics,
                  QueryFailure& failure)
      : services_(services),
        options_(std::move(options)),
        statistics_(statistics),
        failure_(failure) {}

  /// Blocks until all of list_broadcast_inputs() have their values.
  [[nodiscard]] Status compute_tables(const PreparedJob& job);

 private:
  [[nodiscard]] Status compute_table(const PreparedJob& job, const PlannedInput& input);
  [[nodiscard]] Result<JobOutcome> receive_frames(CoordinatorId coordinator_id, JobChannel& channel,
                                                  InputTable& table);

  JobServices& services_;
  const Options options_;
  Statistics& statistics_;
  QueryFailure& failure_;
};

/// Adds the bytes that `part` has read and moved, and its CPU times, to `total`.
void add_resource_usage(const JobStatistics& part, JobStatistics& total);

}  // namespace nearcut
