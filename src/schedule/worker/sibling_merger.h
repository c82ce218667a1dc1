#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Merges the partials of sibling tasks on the node that computed them, so that a combiner of many
/// nodes receives fewer (journal/measurements/start-and-tail.md). The merges are those of the
/// segment's tree, and to the executions a partial in this class is one in the transport's queue.
class SiblingMerger {
 public:
  /// Returns true if the node will soon finish the partial of the job's task.
  using TaskPredicate = std::function<bool(const WorkerJob&, TaskId)>;

  explicit SiblingMerger(SchedulerContext& context) : context_(context) {}

  /// Takes the arguments of SchedulerContext::send_payload() for the partial of one task. `token`
  /// must cover its unpacked size.
  void add_partial(std::shared_ptr<WorkerJob> job, MergeTree tree, std::string node_id,
                   wire::Envelope envelope, SharedBlock block, SendToken token);
  /// Starts the possible merges, and sends each partial whose sibling is not to be expected.
  void flush(const TaskPredicate& is_task_pending);

  [[nodiscard]] bool has_merge(WorkId work_id) const;
  /// Returns the tokens whose memory is free.
  [[nodiscard]] std::vector<SendToken> finish_merge(WorkId work_id, Result<Block> parent);

 private:
  struct Partial {
    std::shared_ptr<WorkerJob> job;
    std::uint64_t session_id = 0;
    MergeTree tree;
    Subtree subtree;
    std::string node_id;
    wire::Envelope envelope;
    SharedBlock block;
    SendToken token;
    Time send_deadline{};
    /// Not 0 while the children of `subtree` are being merged.
    WorkId merge_work_id = 0;
    SendToken right_child_token;

    [[nodiscard]] std::optional<Subtree> find_sibling() const;
    [[nodiscard]] bool is_session_open() const;
    [[nodiscard]] bool has_same_destination(const Partial& other) const;
  };

  void start_merges();
  /// Returns false if `partial` is malformed, which its combiner then reports.
  [[nodiscard]] static bool unpack_block(Partial& partial);
  [[nodiscard]] bool expects_sibling(const Partial& partial,
                                     const TaskPredicate& is_task_pending) const;

  SchedulerContext& context_;
  std::list<Partial> partials_;
};

}  // namespace nearcut::schedule
