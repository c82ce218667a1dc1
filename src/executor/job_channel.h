#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <variant>

#include "executor/plan_service.h"
#include "schedule/admission.h"
#include "schedule/scheduler.h"

namespace nearcut {

/// A change of the admission state, a result frame, or the end of the result.
using JobEvent = std::variant<AdmissionState, Block, JobOutcome>;

/// Passes events to the thread that serves a job's client. Thread-safe.
class JobChannel {
 public:
  void push_event(JobEvent event);

  /// Makes wait_for_event() return `error` from now on. The first error is kept.
  void interrupt_job(Error error);
  [[nodiscard]] Status check_interruption() const;

  /// Returns nothing at `deadline`.
  [[nodiscard]] Result<std::optional<JobEvent>> wait_for_event(
      std::chrono::steady_clock::time_point deadline);

  void discard_events();

 private:
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<JobEvent> events_;
  Status interruption_;
};

}  // namespace nearcut
