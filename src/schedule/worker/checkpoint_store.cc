#include "schedule/worker/checkpoint_store.h"

#include <algorithm>
#include <tuple>

namespace nearcut::schedule {
namespace {

/// Bounds a session's first report. If a node closes more of a job's segments while their frames
/// are in transit, each is little work.
constexpr std::size_t kMaxClosedRootsPerJob = 256;
/// Exceeds the buffers of a connection, and keeps a job's memory from growing with its length. The
/// latest root may be larger.
constexpr std::size_t kMaxClosedRootBytesPerJob = 8 * kMebibyte;

}  // namespace

void CheckpointStore::set_limit_bytes(std::size_t limit_bytes) {
  limit_bytes_ = limit_bytes;
  while (!evict_closed_roots(/*byte_count=*/0) && evict_smallest_entry(INT64_MAX)) {
  }
}

void CheckpointStore::start_execution(WorkerJob& job, ExecutionId execution_id,
                                      const Subtree& subtree) {
  std::optional<Entry> entry =
      reserve_entry(subtree, get_slot_bytes(*job.description, subtree.segment_id));
  if (!entry) {
    job.report_execution_failure(execution_id);
    return;
  }
  jobs_[job.identity->job_id].expected[execution_id] = *std::move(entry);
  job.add_event().set_started_execution_id(execution_id);
}

void CheckpointStore::receive_partial(WorkerJob& job, ExecutionId execution_id, Block partial) {
  if (auto node = jobs_[job.identity->job_id].expected.extract(execution_id)) {
    insert_entry(job, std::move(node.mapped()), share_block(std::move(partial)));
    job.add_event(Urgency::deferrable).mutable_execution_finished()->set_execution_id(execution_id);
  }
}

void CheckpointStore::release_execution(const WorkerJob& job, ExecutionId execution_id) {
  if (const auto node = jobs_[job.identity->job_id].expected.extract(execution_id)) {
    used_bytes_ -= node.mapped().reserved_bytes;
  }
}

void CheckpointStore::release_executions(const WorkerJob& job) {
  for (const auto& [id, entry] : std::exchange(jobs_[job.identity->job_id].expected, {})) {
    used_bytes_ -= entry.reserved_bytes;
  }
}

bool CheckpointStore::save_partial(const WorkerJob& job, const Subtree& subtree,
                                   SharedBlock partial, std::size_t slot_bytes) {
  if (jobs_[job.identity->job_id].saved.contains(subtree)) {
    return false;
  }
  std::optional<Entry> entry = reserve_entry(subtree, slot_bytes);
  if (!entry) {
    return false;
  }
  entry->is_own = true;
  insert_entry(job, *std::move(entry), std::move(partial));
  return true;
}

void CheckpointStore::save_closed_root(const WorkerJob& job, const Subtree& root,
                                       SharedBlock partial, std::size_t slot_bytes) {
  JobEntries& entries = jobs_[job.identity->job_id];
  if (const auto entry = std::ranges::find(entries.closed_roots, root, &Entry::subtree);
      entry != entries.closed_roots.end()) {
    entries.closed_roots.splice(entries.closed_roots.end(), entries.closed_roots, entry);
    return;
  }
  entries.closed_roots.push_back({root, slot_bytes, std::move(partial)});
  entries.closed_root_bytes += slot_bytes;
  used_bytes_ += slot_bytes;
  while (
      entries.closed_roots.size() > kMaxClosedRootsPerJob ||
      (entries.closed_roots.size() > 1 && entries.closed_root_bytes > kMaxClosedRootBytesPerJob)) {
    drop_oldest_closed_root(entries);
  }
  std::ignore = evict_closed_roots(/*byte_count=*/0);
}

SharedBlock CheckpointStore::find_partial(const WorkerJob& job, const Subtree& subtree) const {
  if (!has_partials(job)) {
    return nullptr;
  }
  const JobEntries& entries = jobs_.at(job.identity->job_id);
  if (const auto entry = entries.saved.find(subtree); entry != entries.saved.end()) {
    return entry->second.partial;
  }
  const auto root = std::ranges::find(entries.closed_roots, subtree, &Entry::subtree);
  return root == entries.closed_roots.end() ? nullptr : root->partial;
}

void CheckpointStore::discard_partial(const WorkerJob& job, const Subtree& subtree) {
  if (const auto node = jobs_[job.identity->job_id].saved.extract(subtree)) {
    used_bytes_ -= node.mapped().reserved_bytes;
  }
}

void CheckpointStore::discard_partials(const WorkerJob& job) {
  for (const auto& [subtree, entry] : std::exchange(jobs_[job.identity->job_id].saved, {})) {
    used_bytes_ -= entry.reserved_bytes;
  }
}

void CheckpointStore::discard_job(const WorkerJob& job) {
  discard_partials(job);
  if (const auto node = jobs_.extract(job.identity->job_id)) {
    used_bytes_ -= node.mapped().closed_root_bytes;
  }
}

void CheckpointStore::list_partials(const WorkerJob& job, PartialSnapshot& partials,
                                    PartialSnapshot& closed_roots) const {
  if (has_partials(job)) {
    const JobEntries& entries = jobs_.at(job.identity->job_id);
    for (const auto& [subtree, entry] : entries.saved) {
      partials[subtree] = entry.partial;
    }
    for (const Entry& root : entries.closed_roots) {
      closed_roots[root.subtree] = root.partial;
    }
  }
}

bool CheckpointStore::has_partials(const WorkerJob& job) const {
  const auto entries = jobs_.find(job.identity->job_id);
  return entries != jobs_.end() &&
         !(entries->second.saved.empty() && entries->second.closed_roots.empty());
}

std::size_t CheckpointStore::count_own_partials(const WorkerJob& job) const {
  const auto entries = jobs_.find(job.identity->job_id);
  return entries == jobs_.end()
             ? 0
             : std::ranges::count_if(entries->second.saved,
                                     [](const auto& entry) { return entry.second.is_own; });
}

std::optional<CheckpointStore::Entry> CheckpointStore::reserve_entry(const Subtree& subtree,
                                                                     std::size_t byte_count) {
  if (byte_count > limit_bytes_) {
    return std::nullopt;
  }
  while (!evict_closed_roots(byte_count)) {
    if (!evict_smallest_entry(subtree.get_task_count())) {
      return std::nullopt;
    }
  }
  used_bytes_ += byte_count;
  return Entry{subtree, byte_count};
}

bool CheckpointStore::evict_smallest_entry(std::int64_t task_count) {
  JobEntries* owner = nullptr;
  Subtree smallest{.end = task_count};
  for (auto& [job_id, entries] : jobs_) {
    for (const auto& [subtree, entry] : entries.saved) {
      if (subtree.get_task_count() < smallest.get_task_count()) {
        owner = &entries;
        smallest = subtree;
      }
    }
  }
  if (owner != nullptr) {
    used_bytes_ -= owner->saved.extract(smallest).mapped().reserved_bytes;
  }
  return owner != nullptr;
}

bool CheckpointStore::evict_closed_roots(std::size_t byte_count) {
  while (used_bytes_ + byte_count > limit_bytes_) {
    const auto largest = std::ranges::max_element(
        jobs_, {}, [](const auto& entry) { return entry.second.closed_root_bytes; });
    if (largest == jobs_.end() || largest->second.closed_roots.empty()) {
      return false;
    }
    drop_oldest_closed_root(largest->second);
  }
  return true;
}

void CheckpointStore::drop_oldest_closed_root(JobEntries& entries) {
  const std::size_t byte_count = entries.closed_roots.front().reserved_bytes;
  entries.closed_roots.pop_front();
  entries.closed_root_bytes -= byte_count;
  used_bytes_ -= byte_count;
}

void CheckpointStore::insert_entry(const WorkerJob& job, Entry entry, SharedBlock partial) {
  const Subtree subtree = entry.subtree;
  discard_partial(job, subtree);
  entry.partial = std::move(partial);
  jobs_[job.identity->job_id].saved[subtree] = std::move(entry);
}

}  // namespace nearcut::schedule
