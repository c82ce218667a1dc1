#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "schedule/coordinator/checkpoint_policy.h"
#include "schedule/coordinator/combiner_lag.h"
#include "schedule/coordinator/dispatcher.h"
#include "schedule/coordinator/opened_segments.h"
#include "schedule/coordinator/partial_directory.h"

namespace nearcut::schedule {

/// The open result segments of one job. It opens first those whose input other jobs are about to
/// read, and otherwise the next in order. It creates a task only when the combiner has a slot for
/// its partial, follows the merges, checkpoints them, and passes each result frame on once.
///
/// An edge segment has tasks whose partials the tasks of adjacent segments, its producers, also
/// compute. It starts when those are delivered, and restores the partials like checkpoints. If one
/// is lost, its task runs.
class SegmentTable : private TaskOwner {
 public:
  explicit SegmentTable(JobContext& job)
      : job_(job),
        dispatcher_(job, *this),
        directory_(job.sessions),
        offers_(job.description),
        checkpoint_policy_(job.request, job.node.now) {}

  void handle_segment_opened(const wire::SegmentSlots& grant);
  void handle_held_partial(const wire::HeldPartial& event);
  void handle_retained_partial(const RetainedPartial& partial);
  void handle_cached_root(const Subtree& root, Session& node);
  /// Joins the scan, now or once its tasks exist, or else declines it.
  void handle_scan_offer(const ScanOffer& offer);
  void handle_withdrawn_scan(const Session& node, const ScanKey& key) {
    offers_.remove_offer(node, key);
  }
  /// Returns whether the frame would follow frames that differ from those of its own execution.
  [[nodiscard]] bool would_splice_results(const Execution& execution,
                                          const wire::Frame& header) const;
  /// Returns false if earlier frames of the execution were lost.
  [[nodiscard]] bool handle_result_frame(Execution& execution, const wire::Frame& header,
                                         Block frame);
  /// Completes the execution if all its nodes have finished and all its frames have arrived.
  void handle_execution_progress(const Execution& execution);
  /// See Dispatcher::fail_execution().
  [[nodiscard]] bool fail_execution(const Execution& execution, const Session* failed_node);
  /// Restarts the segments that `node` combined. Requires that its session is closed.
  void handle_node_lost(const Session& node);
  /// Frees the roots that wait for a slow client, on all combiners: their finalizations also block
  /// the tasks of segments that other nodes combine.
  void evict_waiting_roots();
  void handle_tick();
  /// Returns a combiner that delays the job and that a better node can replace, or nullptr.
  [[nodiscard]] Session* select_lagging_combiner();
  /// Closes, opens and dispatches as far as memory and demand permit.
  void advance_segments();
  /// Releases everything, and returns the open segments that were not delivered.
  [[nodiscard]] std::vector<std::int64_t> close_segments();

  [[nodiscard]] Dispatcher& get_dispatcher() { return dispatcher_; }
  /// Returns the first segment that has not been opened.
  [[nodiscard]] std::int64_t get_next_segment_id() const { return opened_.get_next_id(); }
  /// Returns the sum of the merged fractions of the undelivered segments.
  [[nodiscard]] double get_partial_progress() const;
  /// Counts the completed segments that the cursor already had.
  [[nodiscard]] std::int64_t get_skipped_segment_count() const { return skipped_segment_count_; }

 private:
  struct Segment {
    std::int64_t id = 0;
    MergeTree tree;
    bool is_edge = false;
    std::int64_t next_frame_index = 0;
    /// The wire::Frame::checksum of the last delivered frame, if there is one.
    std::optional<std::uint32_t> checksum;
    bool is_delivered = false;
    int finalization_failure_count = 0;
    /// The longest time from a grant of slots to the root.
    Time compute_duration{};

    // The rest is reset when the combiner is lost.
    PartialDestination destination;
    /// The time of the request for slots, then of the grant.
    Time open_time{};
    std::optional<Time> first_partial_time;
    /// When the root was merged, and then when its latest frame arrived.
    Time progress_time{};
    bool has_move_times = false;
    /// 0 until the combiner has reserved memory.
    std::int64_t slot_count = 0;
    std::int64_t next_task_index = 0;
    /// The created tasks whose partials the combiner lacks, and those with a second execution. Each
    /// element of these two sets and of `held_partials` takes a slot.
    std::set<std::int64_t> unfinished_tasks;
    std::set<std::int64_t> hedged_tasks;
    HeldPartials held_partials;
    /// When workers finished those of `unfinished_tasks` whose partials are on their way.
    std::map<std::int64_t, Time> send_times_by_task;
    std::map<Subtree, ExecutionId> restorations;
    std::map<Subtree, ExecutionId> checkpoints;
    ExecutionId finalization_id = 0;

    [[nodiscard]] Subtree get_root() const { return {id, 0, get_task_count()}; }
    [[nodiscard]] std::int64_t get_task_count() const { return tree.get_task_count(); }
    [[nodiscard]] std::int64_t get_expected_task_count() const {
      return is_edge ? 0 : get_task_count();
    }
    [[nodiscard]] std::int64_t get_free_slot_count() const {
      return slot_count - std::ssize(unfinished_tasks) - std::ssize(hedged_tasks) -
             std::ssize(held_partials);
    }
  };

  bool request_link(TaskId task, const Route& route, std::uint64_t input_bytes) override;
  ExecutionId start_task(TaskId task, const Route& route, std::uint64_t input_bytes) override;
  bool reserve_hedge(TaskId task) override;

  [[nodiscard]] Segment* find_segment(std::int64_t segment_id, std::uint64_t segment_epoch);
  [[nodiscard]] std::int64_t estimate_link_bytes(TaskId task, const Route& route,
                                                 std::uint64_t input_bytes) const;
  [[nodiscard]] CombinerLag measure_combiner_lag(const Segment& segment) const;
  /// Counts the undelivered segments that have a combiner or need none.
  [[nodiscard]] std::size_t count_active_segments() const;
  [[nodiscard]] bool can_open_segment() const;
  [[nodiscard]] std::optional<std::int64_t> select_next_segment() const;
  void open_segment(std::int64_t segment_id);
  /// Returns the producers of an edge segment, and nothing for any other.
  [[nodiscard]] std::vector<std::int64_t> list_producers(std::int64_t segment_id) const;
  [[nodiscard]] bool is_segment_delivered(std::int64_t segment_id) const;
  /// Starts the edge segments that have been waiting only for `producer_id`.
  void release_edge_segments(std::int64_t producer_id);
  /// Prefers a node that has an edge partial or a cached root, which then need not travel.
  [[nodiscard]] Session* select_combiner(const Segment& segment);
  /// Requires that all tasks of the segment have been created.
  void answer_offers(std::int64_t segment_id);
  /// A node that lags would keep the segment's memory in use, and thus keep the job out of the
  /// scans that the other nodes run next. Once half of the tasks have finished, the rest get a
  /// deadline.
  void set_move_times(Segment& segment);
  void request_slots(Segment& segment);
  /// Finalizes the merged segments, and assigns combiners to those that lack one.
  void start_waiting_segments();
  void create_tasks();
  void create_segment_tasks(Segment& segment);
  /// Obtains the partial of an unfinished task: from a checkpoint, an orphan or a new execution.
  void activate_task(Segment& segment, std::int64_t task_index);
  void start_restoration(Segment& segment, const RetainedPartial& partial);
  /// Returns the input of the segment's tasks whose partials the combiner lacks.
  [[nodiscard]] std::uint64_t count_missing_input_bytes(const Segment& segment) const;
  /// Runs the tasks of the segments whose cached roots do not arrive.
  void abandon_overdue_roots();
  void release_restorations(Segment& segment, const Subtree& subtree);
  /// Leaves the segment unfinalized if it must wait in the LinkQueue.
  void start_finalization(Segment& segment);
  void start_checkpoints(Segment& segment);
  /// Ends the segment's executions and unassigns its combiner. Running tasks become orphans.
  void reset_segment(Segment& segment);
  /// Resets the segment, and closes it on its combiner.
  void release_combiner(Segment& segment);
  void close_segment(Segment& segment);

  JobContext& job_;
  Dispatcher dispatcher_;
  PartialDirectory directory_;
  ScanOffers offers_;
  std::map<std::int64_t, Segment> segments_;
  OpenedSegments opened_;
  std::int64_t skipped_segment_count_ = 0;
  std::uint64_t last_segment_epoch_ = 0;
  /// The segments that lack a combiner, and those with slots and uncreated tasks.
  std::set<std::int64_t> unassigned_segment_ids_;
  std::set<std::int64_t> filling_segment_ids_;
  /// The edge segments that have not started, each with its undelivered producers.
  std::map<std::int64_t, std::vector<std::int64_t>> awaited_producers_;
  /// The segments for which a node has reported a cached root that no combiner has yet.
  std::set<std::int64_t> cached_segment_ids_;
  /// The tasks of the segments that wait for slots.
  std::int64_t expected_task_count_ = 0;
  /// The segments with an undelivered root, and those among them without a finalization execution.
  std::set<std::int64_t> merged_segment_ids_;
  std::set<std::int64_t> unfinalized_segment_ids_;
  /// Set when work or a root that waited for the client has been evicted. Until the client has
  /// caught up, only the tasks of segments with slots start, because merging frees those slots.
  bool is_paused_ = false;
  /// Falls when roots are evicted, so that they are not computed again long before the client reads
  /// them. Rises whenever the client has caught up.
  std::optional<std::size_t> max_active_segment_count_;
  /// Delivered segments, each with the number of frames that the host must release before the
  /// segment's partials are freed.
  std::deque<std::pair<std::uint64_t, std::int64_t>> delivered_segments_;
  CheckpointPolicy checkpoint_policy_;
  CombinerReplacement replacement_{job_.node, job_.request.identity.is_small};
};

}  // namespace nearcut::schedule
