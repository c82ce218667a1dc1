#include "schedule/worker/scan_queue.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Covers the round trips to a coordinator and from there to a combiner.
constexpr int kAnswerTickCount = 2;

}  // namespace

void ScanQueue::add_attempt(WorkerAttempt& attempt) {
  const std::optional<ScanKey>& key = attempt.get_scan_key();
  if (!key) {
    return;
  }
  WorkerJob& job = attempt.get_job();
  if (!std::exchange(job.receives_offers, true)) {
    new_jobs_.push_back(&job);
  }
  QueuedScan& scan = scans_[*key];
  if (scan.members.empty() || attempt.get_placement_rank() > scan.placement_rank) {
    scan.placement_rank = attempt.get_placement_rank();
    unoffered_keys_.insert(*key);
  }
  scan.members.push_back(&attempt);
  job.joins_scans_late &= !close_offer(*key, job);
}

void ScanQueue::remove_attempt(const WorkerAttempt& attempt) {
  const std::optional<ScanKey>& key = attempt.get_scan_key();
  if (!key) {
    return;
  }
  QueuedScan& scan = scans_.at(*key);
  std::erase(scan.members, &attempt);
  if (scan.members.empty()) {
    for (const QueuedScan::Offer& offer : scan.open_offers) {
      encode_scan_key(*key, *offer.job->add_event(Urgency::deferrable).mutable_withdrawn_scan());
    }
    unoffered_keys_.erase(*key);
    scans_.erase(*key);
  }
}

bool ScanQueue::close_offer(const ScanKey& key, const WorkerJob& job) {
  const auto entry = scans_.find(key);
  return entry != scans_.end() &&
         std::erase_if(entry->second.open_offers,
                       [&](const QueuedScan::Offer& offer) { return offer.job == &job; }) > 0;
}

void ScanQueue::remove_job(WorkerJob& job) {
  if (!std::exchange(job.receives_offers, false)) {
    return;
  }
  std::erase(jobs_, &job);
  std::erase(new_jobs_, &job);
  for (const auto& [key, scan] : scans_) {
    if (!scan.open_offers.empty()) {
      close_offer(key, job);
    }
  }
}

void ScanQueue::send_offers() {
  for (const ScanKey& key : std::exchange(unoffered_keys_, {})) {
    QueuedScan& scan = scans_.at(key);
    for (WorkerJob* job : jobs_) {
      send_offer(key, scan, *job);
    }
  }
  for (WorkerJob* job : std::exchange(new_jobs_, {})) {
    jobs_.push_back(job);
    for (auto& [key, scan] : scans_) {
      send_offer(key, scan, *job);
    }
  }
}

ScanReadiness ScanQueue::check_readiness(const QueuedScan& scan) const {
  ScanReadiness readiness = ScanReadiness::ready;
  for (const auto& [job, send_time] : scan.open_offers) {
    job->joins_scans_late |=
        context_.now - send_time > kAnswerTickCount * context_.options.tick_interval;
    if (!job->joins_scans_late) {
      return ScanReadiness::awaits_answer;
    }
    if (!job->queued_attempts.empty()) {
      readiness = ScanReadiness::awaits_member;
    }
  }
  return readiness;
}

void ScanQueue::send_offer(const ScanKey& key, QueuedScan& scan, WorkerJob& job) {
  if (!job.get_profile().scan_box.contains_key(key)) {
    return;
  }
  double min_job_bytes = scan.members.front()->get_job().get_profile().input_bytes;
  for (const WorkerAttempt* member : scan.members) {
    if (&member->get_job() == &job) {
      return;
    }
    min_job_bytes = std::min(min_job_bytes, member->get_job().get_profile().input_bytes);
  }
  if (std::ranges::count(scan.open_offers, &job, &QueuedScan::Offer::job) == 0) {
    scan.open_offers.push_back({&job, context_.now});
  }
  wire::ScanOffer& offer = *job.add_event().mutable_scan_offer();
  encode_scan_key(key, *offer.mutable_key());
  offer.set_placement_rank(scan.placement_rank);
  offer.set_min_job_bytes(static_cast<std::uint64_t>(min_job_bytes));
}

}  // namespace nearcut::schedule
