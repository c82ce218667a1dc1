#pragma once

#include <list>
#include <map>
#include <string>

#include "schedule/worker/checkpoint_writer.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Saved partials: second copies of other combiners' subtrees, and this node's own after a session
/// ended or a segment closed. Nothing waits for this store. When it is full, the roots of closed
/// segments are dropped, and then subtrees of fewer tasks.
class CheckpointStore {
 public:
  explicit CheckpointStore(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  /// Drops partials beyond `limit_bytes`.
  void set_limit_bytes(std::size_t limit_bytes);

  /// Reserves memory for a partial that another node will send, and reports the outcome.
  void start_execution(WorkerJob& job, ExecutionId execution_id, const Subtree& subtree);
  /// Ignores an unknown `execution_id`, like release_execution().
  void receive_partial(WorkerJob& job, ExecutionId execution_id, Block partial);
  void release_execution(const WorkerJob& job, ExecutionId execution_id);
  void release_executions(const WorkerJob& job);

  /// Returns false if the partial is dropped.
  bool save_partial(const WorkerJob& job, const Subtree& subtree, SharedBlock partial,
                    std::size_t slot_bytes);
  /// Keeps the root of a closed segment, whose frames may not reach the client, in memory that no
  /// other partial needs.
  void save_closed_root(const WorkerJob& job, const Subtree& root, SharedBlock partial,
                        std::size_t slot_bytes);
  [[nodiscard]] SharedBlock find_partial(const WorkerJob& job, const Subtree& subtree) const;
  /// These two keep the roots of closed segments.
  void discard_partial(const WorkerJob& job, const Subtree& subtree);
  void discard_partials(const WorkerJob& job);
  /// Requires that the job has no executions.
  void discard_job(const WorkerJob& job);
  /// Adds the job's saved partials, and the roots of its closed segments.
  void list_partials(const WorkerJob& job, PartialSnapshot& partials,
                     PartialSnapshot& closed_roots) const;

  [[nodiscard]] bool has_partials(const WorkerJob& job) const;
  /// Returns how many of the job's partials came from save_partial().
  [[nodiscard]] std::size_t count_own_partials(const WorkerJob& job) const;
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  struct Entry {
    Subtree subtree;
    std::size_t reserved_bytes = 0;
    SharedBlock partial;
    bool is_own = false;
  };

  struct JobEntries {
    std::map<ExecutionId, Entry> expected;
    std::map<Subtree, Entry> saved;
    /// The oldest is first.
    std::list<Entry> closed_roots;
    std::size_t closed_root_bytes = 0;
  };

  [[nodiscard]] std::optional<Entry> reserve_entry(const Subtree& subtree, std::size_t byte_count);
  /// Returns false if no saved subtree has fewer than `task_count` tasks.
  [[nodiscard]] bool evict_smallest_entry(std::int64_t task_count);
  /// Drops closed roots, each from the job that has the most bytes of them, until `byte_count`
  /// bytes are free. Returns false if that is not enough.
  [[nodiscard]] bool evict_closed_roots(std::size_t byte_count);
  void drop_oldest_closed_root(JobEntries& entries);
  void insert_entry(const WorkerJob& job, Entry entry, SharedBlock partial);

  std::size_t limit_bytes_;
  std::size_t used_bytes_ = 0;
  std::map<std::string, JobEntries> jobs_;
};

}  // namespace nearcut::schedule
