#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "schedule/memory_pool.h"
#include "schedule/worker/checkpoint_store.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Holds the partials of result segments and merges siblings. This is the only place where partials
/// meet, and it keeps disjoint subtrees only, so no task is counted twice whatever is sent to it.
///
/// A segment reserves all its slots at once, before any of its tasks starts. It can then finish
/// without further memory from this pool.
class Combiner {
 public:
  explicit Combiner(SchedulerContext& context)
      : context_(context), pool_(context.options.combine_pool_bytes) {}

  void open_segment(const std::shared_ptr<WorkerJob>& job, const wire::SegmentSlots& request);
  void close_segment(WorkerJob& job, std::int64_t segment_id);
  /// Closes all segments of `job`, and moves their partials to `store` unless it is null.
  void close_segments(WorkerJob& job, CheckpointStore* store);

  void receive_partial(const std::shared_ptr<WorkerJob>& job, const wire::HeldPartial& header,
                       Block partial);
  void finish_merge(WorkId work_id, Result<Block> parent);
  /// Reserves slots for waiting segments: small queries first, then the user that holds least.
  /// If the first does not fit, others overtake it in the part of the pool that it will not need.
  void grant_slots();

  /// Returns true if `job` holds slots while another job has none and waits for some.
  [[nodiscard]] bool is_blocking_other_job(const WorkerJob& job) const;
  [[nodiscard]] static SharedBlock find_partial(const WorkerJob& job, const Subtree& subtree);
  [[nodiscard]] std::size_t get_used_bytes() const { return pool_.get_used_bytes(); }

 private:
  struct WaitingSegment {
    WorkerJob* job;
    std::int64_t segment_id;

    [[nodiscard]] std::size_t get_min_bytes() const;
  };

  struct Merge {
    std::shared_ptr<WorkerJob> job;
    Subtree parent;
    /// Taken over from the segment if that closes before the merge ends.
    std::size_t reserved_bytes = 0;
  };

  /// Returns the first in rank among the waiting segments that `is_eligible` accepts, or the end.
  [[nodiscard]] std::vector<WaitingSegment>::iterator select_waiting_segment(
      const std::function<bool(const WaitingSegment&)>& is_eligible);
  /// Returns the memory that further segments may take so that `first` still fits once the segments
  /// that did not overtake have finished.
  [[nodiscard]] std::size_t get_backfill_bytes(const WaitingSegment& first) const;
  void reserve_slots(std::vector<WaitingSegment>::iterator waiting, std::size_t available_bytes);
  /// Drops a partial that the segment already covers.
  void accept_partial(const std::shared_ptr<WorkerJob>& job, CombinedSegment& segment,
                      const Subtree& subtree, Block partial);
  void insert_partial(const std::shared_ptr<WorkerJob>& job, CombinedSegment& segment,
                      const Subtree& subtree, Block partial);
  void resize_reservation(WorkerJob& job, std::size_t& reserved_bytes, std::size_t byte_count);

  SchedulerContext& context_;
  MemoryPool pool_;
  std::vector<WaitingSegment> waiting_segments_;
  /// The open segments that overtook a waiting one.
  std::vector<WaitingSegment> backfilled_segments_;
  bool may_grant_ = false;
  std::map<WorkId, Merge> merges_;
};

}  // namespace nearcut::schedule
