#include "schedule/worker/checkpoint_writer.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// The restart of every process costs the work of one interval, this fraction of the job's age.
constexpr int kSnapshotsPerJobAge = 50;
constexpr Time kMinSnapshotInterval = std::chrono::milliseconds(250);
constexpr Time kMaxSnapshotInterval = std::chrono::seconds(30);
/// A running job of a lower age writes nothing.
constexpr Time kMinJobAge = std::chrono::seconds(2);
/// The snapshots of all running jobs take about 1% of a hard disk.
constexpr double kWriteBytesPerSecondPerDisk = 2e6;
constexpr Time kMaxWriteBurst = std::chrono::seconds(10);
/// By then, the partial that replaces an obsolete one is synced, here or on another node.
constexpr Time kRemovalDelay = std::chrono::seconds(20);
/// A complete job's last frames are rarely lost, so its roots must save much to stay for a day.
constexpr double kMinRootInputRatio = 1000;
/// The root of a single task is that task's own entry.
constexpr std::int64_t kMinCachedRootTaskCount = 2;

}  // namespace

const std::set<Subtree>& CheckpointWriter::open_job(const WorkerJob& job) {
  JobState& state = jobs_[job.identity->job_id];
  state.is_complete = false;
  if (find_state(job) != nullptr) {
    const std::vector<Subtree> subtrees =
        context_.host.find_checkpoint_archive()->list_checkpoints(*job.identity);
    state.reported_subtrees = {subtrees.begin(), subtrees.end()};
  }
  return state.reported_subtrees;
}

std::vector<Subtree> CheckpointWriter::open_cached_roots(const WorkerJob& job) {
  JobState* const state = find_state(job);
  if (state == nullptr || job.identity->reuse_id.empty()) {
    return {};
  }
  std::vector<Subtree> roots =
      context_.host.find_checkpoint_archive()->list_cached_roots(*job.identity);
  state->reported_subtrees.insert(roots.begin(), roots.end());
  return roots;
}

void CheckpointWriter::cache_root(const WorkerJob& job, const Subtree& root,
                                  const SharedBlock& partial) {
  const JobState* const state = find_state(job);
  if (state != nullptr && !job.identity->reuse_id.empty() &&
      root.get_task_count() >= kMinCachedRootTaskCount &&
      state->segment_input_bytes >= kMinRootInputRatio * static_cast<double>(partial->size())) {
    context_.host.find_checkpoint_archive()->write_cached_root(
        *job.identity, state->dataset_uuids, root, partial, state->segment_input_bytes);
  }
}

bool CheckpointWriter::has_partial(const WorkerJob& job, const Subtree& subtree) const {
  const auto state = jobs_.find(job.identity->job_id);
  return state != jobs_.end() && state->second.reported_subtrees.contains(subtree);
}

void CheckpointWriter::discard_partial(const WorkerJob& job, const Subtree& subtree) {
  if (JobState* state = find_state(job)) {
    state->reported_subtrees.erase(subtree);
  }
}

bool CheckpointWriter::is_snapshot_due(const WorkerJob& job) const {
  const auto state = jobs_.find(job.identity->job_id);
  if (job.is_small() || state == jobs_.end() || state->second.is_complete) {
    return false;
  }
  const Time elapsed_time = context_.now - state->second.snapshot_time;
  const Time age = context_.now - job.group->start_time;
  return job.is_session_open
             ? age >= kMinJobAge &&
                   elapsed_time >= std::clamp(age / kSnapshotsPerJobAge, kMinSnapshotInterval,
                                              kMaxSnapshotInterval)
             : elapsed_time >= kMinSnapshotInterval;
}

void CheckpointWriter::save_snapshot(const WorkerJob& job, const PartialSnapshot& partials) {
  JobState* const state = find_state(job);
  if (state == nullptr || state->is_complete) {
    return;
  }
  state->snapshot_time = context_.now;
  CheckpointArchive& archive = *context_.host.find_checkpoint_archive();
  const std::vector<Subtree> listed_subtrees = archive.list_checkpoints(*job.identity);
  std::set<Subtree> archived_subtrees(listed_subtrees.begin(), listed_subtrees.end());
  const std::set<std::int64_t> previous_ids = std::exchange(state->segment_ids, {});
  std::vector<const PartialSnapshot::value_type*> new_partials;
  for (const auto& entry : partials) {
    const auto& [subtree, partial] = entry;
    state->segment_ids.insert(subtree.segment_id);
    // A segment that is younger than an interval may be delivered before its write.
    if (partial && !archived_subtrees.contains(subtree) && !state->dataset_uuids.empty() &&
        (!job.is_session_open || previous_ids.contains(subtree.segment_id))) {
      new_partials.push_back(&entry);
    }
  }
  std::ranges::stable_sort(new_partials, std::greater(),
                           [](const auto* entry) { return entry->first.get_task_count(); });
  for (const auto* entry : new_partials) {
    if (job.is_session_open && !take_write_budget(entry->second->size())) {
      break;
    }
    // A merge modifies the block of a running job.
    archive.write_checkpoint(*job.identity, state->dataset_uuids, entry->first,
                             job.is_session_open
                                 ? share_block(copy_to_block(entry->second->get_bytes()))
                                 : entry->second);
    archived_subtrees.insert(entry->first);
  }
  if (job.is_session_open) {
    remove_obsolete_partials(job, *state, partials, archived_subtrees);
  }
}

void CheckpointWriter::complete_job(const WorkerJob& job, const PartialSnapshot& roots) {
  JobState* const state = find_state(job);
  if (state == nullptr) {
    return;
  }
  CheckpointArchive& archive = *context_.host.find_checkpoint_archive();
  std::set<Subtree> kept_roots;
  for (const auto& [root, partial] : roots) {
    if (state->segment_input_bytes >= kMinRootInputRatio * static_cast<double>(partial->size())) {
      archive.write_checkpoint(*job.identity, state->dataset_uuids, root, partial);
      kept_roots.insert(root);
    }
  }
  for (const Subtree& subtree : archive.list_checkpoints(*job.identity)) {
    if (!kept_roots.contains(subtree)) {
      archive.remove_checkpoint(*job.identity, subtree);
    }
  }
  state->is_complete = true;
}

void CheckpointWriter::erase_job(const WorkerJob& job, bool keeps_partials) {
  if (!keeps_partials) {
    complete_job(job, {});
  }
  jobs_.erase(job.identity->job_id);
}

CheckpointWriter::JobState* CheckpointWriter::find_state(const WorkerJob& job) {
  const auto entry = jobs_.find(job.identity->job_id);
  if (job.is_small() || entry == jobs_.end() ||
      context_.host.find_checkpoint_archive() == nullptr) {
    return nullptr;
  }
  JobState& state = entry->second;
  if (job.description && state.dataset_uuids.empty()) {
    state.dataset_uuids = job.get_profile().dataset_uuids;
    state.segment_input_bytes =
        job.get_profile().input_bytes / static_cast<double>(job.description->get_segment_count());
  }
  return &state;
}

bool CheckpointWriter::take_write_budget(std::size_t byte_count) {
  if (budget_time_ > context_.now) {
    return false;
  }
  const std::chrono::duration<double> write_time(
      static_cast<double>(byte_count) /
      (kWriteBytesPerSecondPerDisk * static_cast<double>(context_.options.disk_count)));
  budget_time_ = std::max(budget_time_, context_.now - kMaxWriteBurst) +
                 std::chrono::duration_cast<Time>(write_time);
  return true;
}

void CheckpointWriter::remove_obsolete_partials(const WorkerJob& job, JobState& state,
                                                const PartialSnapshot& partials,
                                                const std::set<Subtree>& archived_subtrees) {
  const auto is_needed = [&](const Subtree& subtree) {
    // An archived part of a partial stands in for it until that is archived too.
    return state.reported_subtrees.contains(subtree) || partials.contains(subtree) ||
           std::any_of(partials.lower_bound({subtree.segment_id, 0, 0}),
                       partials.lower_bound({subtree.segment_id, subtree.begin + 1, 0}),
                       [&](const auto& entry) {
                         return entry.first.contains(subtree) &&
                                !archived_subtrees.contains(entry.first);
                       });
  };
  const std::map<Subtree, Time> previous_times = std::exchange(state.obsolete_times, {});
  for (const Subtree& subtree : archived_subtrees) {
    if (is_needed(subtree)) {
      continue;
    }
    const auto previous = previous_times.find(subtree);
    const Time obsolete_time = previous == previous_times.end() ? context_.now : previous->second;
    if (context_.now - obsolete_time >= kRemovalDelay) {
      context_.host.find_checkpoint_archive()->remove_checkpoint(*job.identity, subtree);
    } else {
      state.obsolete_times.emplace(subtree, obsolete_time);
    }
  }
}

}  // namespace nearcut::schedule
