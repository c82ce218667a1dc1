#include "schedule/coordinator/checkpoint_policy.h"

#include <algorithm>
#include <utility>

namespace nearcut::schedule {
namespace {

/// A lost combiner costs the work of one checkpoint interval, which is this fraction of the job's
/// age.
constexpr int kCheckpointsPerJobAge = 100;
constexpr Time kMinCheckpointInterval = std::chrono::milliseconds(100);
constexpr Time kMaxCheckpointInterval = std::chrono::seconds(1);
/// A checkpoint covers at least one task for this many storage nodes, or is a root. The cluster
/// repeats smaller subtrees in a fraction of a task's time, and their nodes keep their leaves.
constexpr std::int64_t kStorageNodesPerCheckpointedTask = 4;
/// It also covers this fraction of one interval's tasks, or else kSufficientTaskCount.
constexpr std::int64_t kCheckpointedTaskDivisor = 16;
constexpr std::int64_t kSufficientTaskCount = 8;

}  // namespace

bool CheckpointPolicy::begin_round(Time now, std::int64_t job_count) {
  // Beside other jobs, the same work takes longer, while its checkpoints cost as much.
  interval_ = std::clamp(
      std::max((now - start_time_) / kCheckpointsPerJobAge, job_count * kMinCheckpointInterval),
      kMinCheckpointInterval, kMaxCheckpointInterval);
  if (request_.identity.is_small || now - round_time_ < interval_) {
    return false;
  }
  round_time_ = now;
  min_task_count_ =
      std::max(std::ssize(request_.storage_node_ids) / kStorageNodesPerCheckpointedTask,
               std::min(std::exchange(recent_task_count_, 0) / kCheckpointedTaskDivisor,
                        kSufficientTaskCount));
  return true;
}

std::vector<Subtree> CheckpointPolicy::select_subtrees(
    const HeldPartials& partials, std::int64_t segment_task_count, Time segment_open_time,
    const std::function<bool(const Subtree&)>& has_checkpoint) const {
  std::vector<Subtree> subtrees;
  if (round_time_ - segment_open_time < interval_) {
    return subtrees;
  }
  for (const auto& [subtree, arrival_time] : partials) {
    // A root is usually delivered before its copy would arrive.
    const bool is_new_root =
        subtree.get_task_count() == segment_task_count && round_time_ - arrival_time < interval_;
    if (!is_new_root && subtree.get_task_count() >= std::min(min_task_count_, segment_task_count) &&
        !has_checkpoint(subtree)) {
      subtrees.push_back(subtree);
    }
  }
  std::ranges::stable_sort(subtrees, std::greater(), &Subtree::get_task_count);
  return subtrees;
}

}  // namespace nearcut::schedule
