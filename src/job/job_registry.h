#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "executor/job_channel.h"
#include "executor/job_key.h"
#include "result/messages.h"

namespace nearcut {

/// A `disconnected` job has lost its client or its coordinator, and can be resumed.
enum class JobState : std::uint8_t {
  planning,
  queued,
  running,
  completed,
  failed,
  refused,
  cancelled,
  disconnected,
};

inline constexpr std::array kFinalJobStates = {JobState::completed, JobState::failed,
                                               JobState::refused, JobState::cancelled,
                                               JobState::disconnected};

[[nodiscard]] std::string_view get_job_state_name(JobState state);

/// One connection of a job to one gateway.
struct JobReport {
  JobKey key;
  std::optional<std::int64_t> partition_index;
  /// From get_user_id(). Hides the job from a later user of the same name.
  std::string user_id;
  JobState state = JobState::planning;
  std::chrono::system_clock::time_point submit_time;
  double elapsed_seconds = 0;
  /// Empty for a query that is too long to keep.
  std::string query_text;
  /// Empty until the query is planned.
  std::string dataset_name;
  std::uint64_t selected_bytes = 0;
  /// True once the query has been accepted as a large one.
  bool is_large = false;
  QueryProgress progress;
  /// True if the request had a cursor, so that the job has had an earlier connection.
  bool is_continuation = false;
  /// True while the connection holds the slot of a partitioned job.
  bool has_partitions = false;
  /// True if the statistics include those of the job's other connections.
  bool has_merged_statistics = false;
  /// The shares of all result segments that the request's cursor holds, and that its partition has.
  double resumed_fraction = 0;
  double selected_fraction = 1;
  std::string error_message;

  [[nodiscard]] bool is_active() const { return state < JobState::completed; }
};

/// A gateway's active jobs and its most recent finished ones. Thread-safe.
class JobRegistry {
 public:
  struct ActiveJob {
    JobReport report;
    std::shared_ptr<JobChannel> channel;
  };
  using Handle = std::list<ActiveJob>::iterator;

  struct Cancellation {
    JobKey key;
    std::chrono::steady_clock::time_point expiry_time;
  };

  /// Small jobs, large jobs and partitions have a history of `history_bytes` each, so that they do
  /// not displace each other.
  explicit JobRegistry(std::size_t history_bytes) : history_bytes_(history_bytes) {}

  /// Interrupts `channel` if the job was cancelled, and else any earlier connection of the job for
  /// the same partition.
  [[nodiscard]] Handle add_job(JobReport report, std::shared_ptr<JobChannel> channel);
  /// A report in a final state invalidates `handle`.
  void update_job(Handle handle, JobReport report);

  /// Interrupts the job and its reconnections. The job need not be on this gateway. Returns true if
  /// it was disconnected from this one, so that nodes may still keep its work.
  [[nodiscard]] bool cancel_job(const JobKey& key);
  /// The oldest is first. May include expired ones.
  [[nodiscard]] std::deque<Cancellation> list_cancellations() const;
  /// Adds those of another gateway's cancellations that are unknown, the newest first, while there
  /// is room. Interrupts no job, so it must precede add_job().
  void adopt_cancellations(const std::deque<Cancellation>& cancellations);
  /// Interrupts the job's connections for the partition, or those for no partition, because its
  /// client has a newer one to another gateway.
  void supersede_job(const JobKey& key, std::optional<std::int64_t> partition_index);
  /// Ends the connection that holds the slot of a partitioned job, whose client has the whole
  /// result.
  void complete_job(const JobKey& key);
  /// Interrupts every job, including later ones, with ErrorCode::unavailable.
  void stop_jobs();

  /// An empty `user_name` or `job_id` matches all. `max_finished_count` does not apply to
  /// partitions.
  [[nodiscard]] std::vector<JobReport> list_jobs(std::string_view user_name,
                                                 std::string_view job_id,
                                                 std::size_t max_finished_count) const;

  /// Returns the number of connections, except those of partitions, that have ended in `state`
  /// since the node started.
  [[nodiscard]] std::uint64_t get_finished_count(JobState state) const;

 private:
  struct History {
    /// The newest is first.
    std::deque<JobReport> reports;
    std::size_t memory_bytes = 0;
  };

  /// Requires the mutex.
  void supersede_connections(const JobKey& key, std::optional<std::int64_t> partition_index);

  const std::size_t history_bytes_;
  mutable std::mutex mutex_;
  std::list<ActiveJob> active_jobs_;
  /// Of small jobs, large jobs and partitions.
  std::array<History, 3> histories_;
  std::deque<Cancellation> cancellations_;
  std::map<JobState, std::uint64_t> finished_counts_;
  bool is_stopped_ = false;
};

}  // namespace nearcut
