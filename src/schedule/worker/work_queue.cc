#include "schedule/worker/work_queue.h"

#include <algorithm>
#include <tuple>

namespace nearcut::schedule {
namespace {

/// A job starts no further result work on a node while this much of its output lacks credit.
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxFrameBytes;

// journal/shared-scans.md and journal/cooperative-scans.md explain these values.
constexpr std::size_t kMaxScanMemberCount = 64;
constexpr double kMaxSimilarUsageRatio = 1.1;
constexpr double kSimilarUsageAllowance = 0.02;
/// A job is passed over during at most this many scans for each job with queued work.
constexpr std::uint64_t kMaxDeferredScansPerJob = 2;
/// A job that needs this multiple of another job's chunks in a segment would dominate its scan.
constexpr double kMaxChunkBytesRatio = 8;

/// Bounds the average slot count of a user or job that a shared scan serves out of turn, when the
/// one with `usage` is next.
double get_max_similar_usage(const ResourceUsage& usage, Time now) {
  return kMaxSimilarUsageRatio * usage.slots.get_average_count(now) + kSimilarUsageAllowance;
}

bool is_backlogged(const WorkerAttempt& attempt) {
  return attempt.get_job().backlog_bytes >= kMaxBacklogBytes &&
         attempt.get_work().output == WorkOutput::result;
}

/// Sums the members' waiting times relative to the sizes of their jobs. Short jobs thus finish
/// early, and small or recent scans, which are the most likely to grow, stay queued longest.
double compute_scan_score(const QueuedScan& scan, Time now) {
  double score = 0;
  for (const WorkerAttempt* member : scan.members) {
    score += static_cast<double>((now - member->get_creation_time()).count() + 1) /
             member->get_job().get_profile().input_bytes;
  }
  return score;
}

}  // namespace

void WorkQueue::add_attempt(WorkerAttempt& attempt) {
  ++queued_count_;
  scans_.add_attempt(attempt);
  if (attempt.is_transfer()) {
    transfers_.push_back(&attempt);
    return;
  }
  WorkerJob& job = attempt.get_job();
  std::deque<WorkerAttempt*>& queue = job.queued_attempts;
  if (queue.empty()) {
    waiting_jobs_.push_back(&job);
    job.last_scan_index = started_scan_count_;
  }
  // Work for which a copy or a combiner already holds memory precedes the job's new tasks.
  const auto get_rank = [](const WorkerAttempt* entry) {
    const Work& work = entry->get_work();
    return std::pair(work.output != WorkOutput::cut_stream, work.input != WorkInput::root_partial);
  };
  queue.insert(std::ranges::upper_bound(queue, get_rank(&attempt), {}, get_rank), &attempt);
}

void WorkQueue::remove_attempt(const WorkerAttempt& attempt) {
  --queued_count_;
  scans_.remove_attempt(attempt);
  WorkerJob& job = attempt.get_job();
  std::deque<WorkerAttempt*>& queue = attempt.is_transfer() ? transfers_ : job.queued_attempts;
  queue.erase(std::ranges::find(queue, &attempt));
  if (job.queued_attempts.empty()) {
    std::erase(waiting_jobs_, &job);
  }
}

WorkerAttempt* WorkQueue::select_attempt() const {
  if (!transfers_.empty()) {
    return transfers_.front();
  }
  std::vector<std::pair<std::tuple<bool, double, double>, const WorkerJob*>> candidates;
  for (const WorkerJob* job : waiting_jobs_) {
    if (can_start_work(*job)) {
      candidates.emplace_back(
          std::tuple(!job->is_small(), job->user_usage->slots.get_priority_value(context_.now),
                     job->usage.slots.get_priority_value(context_.now)),
          job);
    }
  }
  std::ranges::stable_sort(candidates, {}, [](const auto& candidate) { return candidate.first; });
  WorkerAttempt* deferred = nullptr;
  for (const auto& [priority, job] : candidates) {
    if (!job->queued_attempts.front()->get_scan_key() || !slots_.has_concurrent_scans()) {
      return job->queued_attempts.front();
    }
    const ScanChoice choice = select_scan(*job);
    if (choice.readiness == ScanReadiness::awaits_answer) {
      continue;
    }
    if (choice.readiness == ScanReadiness::ready ||
        started_scan_count_ - job->last_scan_index >=
            kMaxDeferredScansPerJob * waiting_jobs_.size()) {
      return choice.attempt;
    }
    deferred = deferred != nullptr ? deferred : choice.attempt;
  }
  return deferred;
}

std::vector<WorkerAttempt*> WorkQueue::select_scan_members(WorkerAttempt& first,
                                                           std::size_t available_bytes) const {
  if (first.get_required_bytes() > available_bytes) {
    return {};
  }
  std::vector<WorkerAttempt*> members = {&first};
  if (!first.get_scan_key()) {
    return members;
  }
  available_bytes -= first.get_required_bytes();
  std::vector<WorkerAttempt*> candidates = scans_.get_scan(first).members;
  std::erase_if(candidates, [&](const WorkerAttempt* candidate) {
    return candidate == &first || !can_join_scan(*candidate, first);
  });
  // Tasks of one job need different chunks, so they gain nothing from each other.
  if (std::ranges::all_of(candidates, [&](const WorkerAttempt* candidate) {
        return &candidate->get_job() == &first.get_job();
      })) {
    return members;
  }
  for (WorkerAttempt* candidate : candidates) {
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

void WorkQueue::start_members(const std::vector<WorkerAttempt*>& members) {
  started_scan_count_ += members.front()->get_scan_key() ? 1 : 0;
  for (const WorkerAttempt* member : members) {
    member->get_job().last_scan_index = started_scan_count_;
    remove_attempt(*member);
  }
}

bool WorkQueue::has_startable_work() const {
  return std::ranges::any_of(waiting_jobs_, [&](const WorkerJob* job) {
    return !job->is_small() && can_start_work(*job);
  });
}

bool WorkQueue::can_start_work(const WorkerJob& job) const {
  const WorkerAttempt& attempt = *job.queued_attempts.front();
  const Work& work = attempt.get_work();
  // A root reads no input, so it does not wait for work that a slow disk delays.
  if (work.input != WorkInput::root_partial && !slots_.has_free_slot(job.is_small())) {
    return false;
  }
  // Without waits for a disk, further producers would only fill the transport's queues.
  const bool lacks_permit = work.output == WorkOutput::cut_stream && !slots_.is_disk_bound() &&
                            job.producer_count >= context_.options.cpu_permit_count;
  const bool awaits_scan = attempt.get_scan_key() && slots_.has_enough_scans();
  return !lacks_permit && !awaits_scan && !is_coordinator_unreachable(job) &&
         !is_backlogged(attempt);
}

bool WorkQueue::is_coordinator_unreachable(const WorkerJob& job) const {
  return !job.is_small() && job.coordinator_node_id != context_.options.node_id &&
         context_.now > *job.ping_deadline &&
         context_.now - job.contact_time > 2 * context_.options.silence_timeout;
}

WorkQueue::ScanChoice WorkQueue::select_scan(const WorkerJob& next_job) const {
  const double max_usage = get_max_similar_usage(next_job.usage, context_.now);
  ScanChoice best;
  for (const WorkerJob* job : waiting_jobs_) {
    if (job->user_usage != next_job.user_usage || is_coordinator_unreachable(*job) ||
        job->usage.slots.get_average_count(context_.now) > max_usage) {
      continue;
    }
    for (WorkerAttempt* attempt : job->queued_attempts) {
      if (!attempt->get_scan_key() || is_backlogged(*attempt)) {
        continue;
      }
      const QueuedScan& scan = scans_.get_scan(*attempt);
      const ScanChoice choice{attempt, scans_.check_readiness(scan),
                              compute_scan_score(scan, context_.now)};
      if (std::tie(choice.readiness, choice.score) > std::tie(best.readiness, best.score)) {
        best = choice;
      }
    }
  }
  return best;
}

bool WorkQueue::can_join_scan(const WorkerAttempt& candidate, const WorkerAttempt& first) const {
  const WorkerJob& job = candidate.get_job();
  // With cold reads, a second read of the segment would cost every user more than a member does.
  const bool saves_disk_time =
      slots_.has_cold_reads() &&
      job.get_profile().segment_chunk_bytes <=
          kMaxChunkBytesRatio * first.get_job().get_profile().segment_chunk_bytes;
  return !is_backlogged(candidate) &&
         (saves_disk_time || job.user_usage->slots.get_average_count(context_.now) <=
                                 get_max_similar_usage(*first.get_job().user_usage, context_.now));
}

}  // namespace nearcut::schedule
