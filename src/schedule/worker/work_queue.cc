#include "schedule/worker/work_queue.h"

#include <algorithm>
#include <tuple>

namespace nearcut::schedule {
namespace {

/// A job starts no further result work on a node while this much of its output lacks credit.
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxFrameBytes;

// journal/design/shared-scans.md and journal/design/cooperative-scans.md explain these values.
constexpr std::size_t kMaxScanMemberCount = 64;
constexpr double kMaxSimilarUsageRatio = 1.1;
constexpr double kSimilarUsageAllowance = 0.02;
/// Where scans are costly, a user or job may be ahead of its fair share by this much time of the
/// node.
constexpr std::chrono::duration<double> kMaxBurstDuration{2};
/// A job is served at least once in this many scans for each job with queued work.
constexpr std::uint64_t kMaxSkippedScansPerJob = 4;
/// A job that needs this multiple of another job's chunks in a segment would dominate its scan.
constexpr double kMaxChunkBytesRatio = 8;

/// Returns true if a user or job with `usage` has had little more than the one that is `next`.
bool is_similar_usage(const SlotUsage& usage, const SlotUsage& next, Time now) {
  return usage.get_average_count(now) <=
         kMaxSimilarUsageRatio * next.get_average_count(now) + kSimilarUsageAllowance;
}

bool is_backlogged(const WorkerExecution& execution) {
  return execution.get_job().backlog_bytes >= kMaxBacklogBytes &&
         execution.get_work().output == WorkOutput::result;
}

/// A halo in time does not count.
bool overlap_in_time(IndexRange left, IndexRange right) {
  return 2 * intersect_ranges(left, right).size() > std::min(left.size(), right.size());
}

/// Tasks of other segments of the run join only a task that reads those too. Otherwise they would
/// hold memory without sharing a chunk.
void keep_overlapping_tasks(const WorkerExecution& first,
                            std::vector<WorkerExecution*>& candidates) {
  IndexRange steps = first.get_scan_steps();
  for (const WorkerExecution* candidate : candidates) {
    if (const IndexRange other = candidate->get_scan_steps();
        overlap_in_time(first.get_scan_steps(), other)) {
      steps = {std::min(steps.begin, other.begin), std::max(steps.end, other.end)};
    }
  }
  std::erase_if(candidates, [&](const WorkerExecution* candidate) {
    return !overlap_in_time(steps, candidate->get_scan_steps());
  });
}

}  // namespace

void WorkQueue::add_execution(WorkerExecution& execution) {
  ++queued_count_;
  scans_.add_execution(execution);
  if (execution.is_transfer()) {
    transfers_.push_back(&execution);
    return;
  }
  WorkerJob& job = execution.get_job();
  std::deque<WorkerExecution*>& queue = job.queued_executions;
  if (queue.empty()) {
    waiting_jobs_.push_back(&job);
    job.last_scan_index = started_scan_count_;
  }
  // Work for which a copy or a combiner already holds memory precedes the job's new tasks, and
  // cached tasks precede those that wait for a scan.
  const auto get_rank = [](const WorkerExecution* entry) {
    const Work& work = entry->get_work();
    return std::tuple(work.output != WorkOutput::cut_stream, work.input != WorkInput::root_partial,
                      entry->get_scan_key().has_value());
  };
  queue.insert(std::ranges::upper_bound(queue, get_rank(&execution), {}, get_rank), &execution);
}

void WorkQueue::remove_execution(const WorkerExecution& execution) {
  --queued_count_;
  scans_.remove_execution(execution);
  WorkerJob& job = execution.get_job();
  std::deque<WorkerExecution*>& queue =
      execution.is_transfer() ? transfers_ : job.queued_executions;
  queue.erase(std::ranges::find(queue, &execution));
  if (job.queued_executions.empty()) {
    std::erase(waiting_jobs_, &job);
  }
}

WorkerExecution* WorkQueue::select_execution() {
  if (!transfers_.empty()) {
    return transfers_.front();
  }
  std::vector<Candidate> scan_candidates;
  std::optional<Candidate> next;
  for (WorkerJob* job : waiting_jobs_) {
    job->may_start_scan = false;
    if (!can_start_work(*job)) {
      continue;
    }
    const Candidate candidate{
        job,
        {.has_low_priority = !job->is_small(),
         .user_usage = job->user_usage->slots.get_priority_value(context_.now),
         .job_usage = job->group->slots.get_priority_value(context_.now)}};
    if (job->queued_executions.front()->get_scan_key() && slots_.has_concurrent_scans()) {
      scan_candidates.push_back(candidate);
    } else if (!next || candidate.rank < next->rank) {
      next = candidate;
    }
  }
  if (!scan_candidates.empty()) {
    keep_eligible_candidates(scan_candidates);
    // The first of them may be passed over for long, so it does not represent their share.
    if (!next || scan_candidates[scan_candidates.size() / 2].rank < next->rank) {
      if (WorkerExecution* execution = select_scan(scan_candidates)) {
        return execution;
      }
    }
  }
  return next ? next->job->queued_executions.front()
              : scans_.find_loaded_scan(std::bind_front(&WorkQueue::can_start_work, this));
}

std::vector<WorkerExecution*> WorkQueue::select_scan_members(WorkerExecution& first,
                                                             std::size_t available_bytes) const {
  if (first.get_required_bytes() > available_bytes) {
    return {};
  }
  std::vector<WorkerExecution*> members = {&first};
  if (!first.get_scan_key()) {
    return members;
  }
  available_bytes -= first.get_required_bytes();
  std::vector<WorkerExecution*> candidates = scans_.get_members(first);
  std::erase_if(candidates, [&](const WorkerExecution* candidate) {
    return candidate == &first || !can_join_scan(*candidate, first);
  });
  keep_overlapping_tasks(first, candidates);
  // Tasks of one job need different chunks, so they gain nothing from each other.
  if (std::ranges::all_of(candidates, [&](const WorkerExecution* candidate) {
        return candidate->get_job().group == first.get_job().group;
      })) {
    return members;
  }
  for (WorkerExecution* candidate : candidates) {
    if (members.size() == kMaxScanMemberCount) {
      break;
    }
    if (candidate->get_required_bytes() <= available_bytes) {
      available_bytes -= candidate->get_required_bytes();
      members.push_back(candidate);
    } else if (slots_.can_delay_scan()) {
      return {};
    }
  }
  return members;
}

void WorkQueue::start_members(const std::vector<WorkerExecution*>& members) {
  started_scan_count_ += members.front()->get_scan_key() ? 1 : 0;
  for (const WorkerExecution* member : members) {
    member->get_job().last_scan_index = started_scan_count_;
    remove_execution(*member);
  }
  // The partitions of a query have equal ranks. They take turns, so that they end together.
  if (const auto job = std::ranges::find(waiting_jobs_, &members.front()->get_job());
      job != waiting_jobs_.end()) {
    std::rotate(job, job + 1, waiting_jobs_.end());
  }
}

bool WorkQueue::has_startable_work() const {
  return std::ranges::any_of(waiting_jobs_, [&](const WorkerJob* job) {
    return !job->is_small() && can_start_work(*job);
  });
}

bool WorkQueue::can_start_work(const WorkerJob& job) const {
  const WorkerExecution& execution = *job.queued_executions.front();
  const Work& work = execution.get_work();
  // A root reads no input, so it does not wait for work that a slow disk delays.
  const bool lacks_slot =
      work.input != WorkInput::root_partial && !slots_.has_free_slot(job.is_small());
  const bool awaits_scan = execution.get_scan_key() && slots_.has_enough_scans();
  if ((lacks_slot || awaits_scan) && !slots_.has_extra_slot(job)) {
    return false;
  }
  // Without waits for a disk, further producers would only fill the transport's queues.
  const bool lacks_permit = work.output == WorkOutput::cut_stream && !slots_.is_disk_bound() &&
                            job.producer_count >= context_.options.cpu_permit_count;
  return !lacks_permit && !preemption_.exceeds_user_limit(execution) &&
         !is_coordinator_unreachable(job) && !is_backlogged(execution);
}

bool WorkQueue::is_coordinator_unreachable(const WorkerJob& job) const {
  return !job.is_small() && job.coordinator_node_id != context_.options.node_id &&
         context_.now > *job.ping_deadline &&
         context_.now - job.contact_time > context_.options.tuning.coordinator_timeout;
}

bool WorkQueue::are_scans_costly() const {
  return slots_.has_cold_reads() || scans_.are_tiles_scattered();
}

bool WorkQueue::is_within_share(const SlotUsage& usage, const SlotUsage& next) const {
  const double slot_seconds =
      kMaxBurstDuration.count() * static_cast<double>(slots_.get_large_slot_count());
  return are_scans_costly() ? usage.get_lead_seconds(next, context_.now) <= slot_seconds
                            : is_similar_usage(usage, next, context_.now);
}

void WorkQueue::keep_eligible_candidates(std::vector<Candidate>& candidates) const {
  std::ranges::stable_sort(candidates, {}, &Candidate::rank);
  const SlotUsage& next_user_usage = candidates.front().job->user_usage->slots;
  std::map<const ResourceUsage*, const WorkerJob*> next_jobs_by_user;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const WorkerJob& job = *candidate.job;
    const WorkerJob& next_job =
        *next_jobs_by_user.try_emplace(job.user_usage.get(), &job).first->second;
    return !is_within_share(job.user_usage->slots, next_user_usage) ||
           !is_within_share(job.group->slots, next_job.group->slots);
  });
}

WorkerExecution* WorkQueue::select_scan(const std::vector<Candidate>& candidates) {
  const auto is_starved = [&](const Candidate& candidate) {
    return started_scan_count_ - candidate.job->last_scan_index >=
           kMaxSkippedScansPerJob * waiting_jobs_.size();
  };
  const bool has_starved_job = std::ranges::any_of(candidates, is_starved);
  for (const Candidate& candidate : candidates) {
    candidate.job->may_start_scan = !has_starved_job || is_starved(candidate);
  }
  return scans_.select_scan();
}

bool WorkQueue::can_join_scan(const WorkerExecution& candidate,
                              const WorkerExecution& first) const {
  const WorkerJob& job = candidate.get_job();
  const bool saves_scan =
      are_scans_costly() &&
      job.get_profile().segment_chunk_bytes <=
          kMaxChunkBytesRatio * first.get_job().get_profile().segment_chunk_bytes;
  return !is_backlogged(candidate) &&
         (saves_scan ||
          is_similar_usage(job.user_usage->slots, first.get_job().user_usage->slots, context_.now));
}

}  // namespace nearcut::schedule
