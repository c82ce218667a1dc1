#pragma once

#include <map>
#include <set>

#include "schedule/checkpoint_archive.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Partials by subtree. One without a block is being merged, or is worth keeping but not writing.
using PartialSnapshot = std::map<Subtree, SharedBlock>;

/// Keeps the CheckpointArchive close to the partials that a node holds of each large job. While a
/// job runs, its snapshots take a bounded share of the disks. Once its session has ended, all its
/// partials are written (journal/design/durable-checkpoints.md).
class CheckpointWriter {
 public:
  explicit CheckpointWriter(SchedulerContext& context) : context_(context) {}

  /// Returns the job's archived partials, which then stay until discard_partial().
  [[nodiscard]] const std::set<Subtree>& open_job(const WorkerJob& job);
  /// Returns the roots that earlier jobs have left for this one. Follows open_job().
  [[nodiscard]] std::vector<Subtree> open_cached_roots(const WorkerJob& job);
  /// Leaves `partial` for later jobs, if it replaces several tasks and is tiny beside their input.
  void cache_root(const WorkerJob& job, const Subtree& root, const SharedBlock& partial);
  [[nodiscard]] bool has_partial(const WorkerJob& job, const Subtree& subtree) const;
  void discard_partial(const WorkerJob& job, const Subtree& subtree);

  [[nodiscard]] bool is_snapshot_due(const WorkerJob& job) const;
  /// Writes the `partials` that the archive lacks, and removes those that they have replaced.
  void save_snapshot(const WorkerJob& job, const PartialSnapshot& partials);
  /// Leaves only those `roots` of a complete job that are tiny beside their input.
  void complete_job(const WorkerJob& job, const PartialSnapshot& roots);
  /// With `keeps_partials`, the archive keeps them for the job's next coordinator.
  void erase_job(const WorkerJob& job, bool keeps_partials);

 private:
  struct JobState {
    /// What the coordinator may restore from the archive.
    std::set<Subtree> reported_subtrees;
    /// Since when each archived partial is unneeded.
    std::map<Subtree, Time> obsolete_times;
    /// The result segments of the last snapshot.
    std::set<std::int64_t> segment_ids;
    Time snapshot_time{};
    /// These outlast the job's description.
    std::vector<std::string> dataset_uuids;
    double segment_input_bytes = 0;
    bool is_complete = false;
  };

  /// Returns nullptr for a job without checkpoints.
  [[nodiscard]] JobState* find_state(const WorkerJob& job);
  /// Returns false if a running job must wait with a write of `byte_count` bytes.
  [[nodiscard]] bool take_write_budget(std::size_t byte_count);
  void remove_obsolete_partials(const WorkerJob& job, JobState& state,
                                const PartialSnapshot& partials,
                                const std::set<Subtree>& archived_subtrees);

  SchedulerContext& context_;
  std::map<std::string, JobState> jobs_;
  /// The time until which earlier writes have used the budget.
  Time budget_time_{};
};

}  // namespace nearcut::schedule
