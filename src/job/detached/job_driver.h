#pragma once

#include <atomic>
#include <mutex>
#include <stop_token>

#include "job/detached/job_context.h"
#include "job/detached/job_messages.pb.h"
#include "job/detached/stored_progress.h"

namespace nearcut {

/// Takes one detached job to its end, in any number of tries. Each try starts from the catalog and
/// from what the storage nodes have, so any gateway can continue the job at any point, and two
/// drivers of one job only waste work.
class JobDriver {
 public:
  /// `context` must outlive the driver.
  JobDriver(DetachedContext& context, ActiveJobRecord job);

  /// Runs the missing part of the job, and commits its result or records its error. Returns the
  /// delay before the next try. Blocks. One thread calls it at a time.
  [[nodiscard]] std::chrono::milliseconds run_try(const std::stop_token& stop_token);

  /// These are thread-safe.
  [[nodiscard]] const ActiveJobRecord& get_job() const { return job_; }
  [[nodiscard]] OwnedJobReport get_report() const;
  /// Returns true if the job waits after several tries that stored nothing. The cause may be a link
  /// of this gateway, so another one should try too.
  [[nodiscard]] bool is_stalled() const;

 private:
  class Try;

  /// Fails for good once the job may no longer run, according to the cached catalog.
  [[nodiscard]] Result<User> check_job() const;
  [[nodiscard]] Status load_query();
  [[nodiscard]] FinishedJobRecord make_finished_record() const;
  void cancel_partitions() const;
  void update_report(const std::function<void(OwnedJobReport&)>& update);

  DetachedContext& context_;
  const ActiveJobRecord job_;
  /// A long text is dropped between tries.
  std::string query_text_;
  /// The last failure that named unreadable segments.
  std::optional<QueryFailure> unreadable_input_;
  std::int64_t stored_segment_count_ = 0;
  bool has_run_ = false;
  /// The consecutive tries that stored nothing new.
  std::atomic<int> stalled_try_count_ = 0;
  mutable std::mutex mutex_;
  OwnedJobReport report_;
};

}  // namespace nearcut
