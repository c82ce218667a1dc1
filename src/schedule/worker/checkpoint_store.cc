#include "schedule/worker/checkpoint_store.h"

#include <algorithm>

namespace nearcut::schedule {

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
  if (find_partial(job, subtree) != nullptr) {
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

SharedBlock CheckpointStore::find_partial(const WorkerJob& job, const Subtree& subtree) const {
  if (!has_partials(job)) {
    return nullptr;
  }
  const std::map<Subtree, Entry>& saved = jobs_.at(job.identity->job_id).saved;
  const auto entry = saved.find(subtree);
  return entry == saved.end() ? nullptr : entry->second.partial;
}

void CheckpointStore::discard_partial(const WorkerJob& job, const Subtree& subtree) {
  if (const auto node = jobs_[job.identity->job_id].saved.extract(subtree)) {
    used_bytes_ -= node.mapped().reserved_bytes;
  }
}

void CheckpointStore::discard_job(const WorkerJob& job) {
  if (const auto node = jobs_.extract(job.identity->job_id)) {
    for (const auto& [subtree, entry] : node.mapped().saved) {
      used_bytes_ -= entry.reserved_bytes;
    }
  }
}

void CheckpointStore::report_partials(WorkerJob& job) const {
  if (has_partials(job)) {
    for (const auto& [subtree, entry] : jobs_.at(job.identity->job_id).saved) {
      encode_subtree(subtree, *job.add_event().mutable_saved_partial());
    }
  }
}

bool CheckpointStore::has_partials(const WorkerJob& job) const {
  const auto entries = jobs_.find(job.identity->job_id);
  return entries != jobs_.end() && !entries->second.saved.empty();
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
  while (used_bytes_ + byte_count > limit_bytes_) {
    if (byte_count > limit_bytes_ || !evict_smallest_entry(subtree.get_task_count())) {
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

void CheckpointStore::insert_entry(const WorkerJob& job, Entry entry, SharedBlock partial) {
  const Subtree subtree = entry.subtree;
  discard_partial(job, subtree);
  entry.partial = std::move(partial);
  jobs_[job.identity->job_id].saved[subtree] = std::move(entry);
}

}  // namespace nearcut::schedule
