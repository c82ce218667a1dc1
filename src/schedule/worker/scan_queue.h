#pragma once

#include <map>
#include <set>
#include <vector>

#include "schedule/worker/worker_attempt.h"

namespace nearcut::schedule {

/// The queued attempts of all jobs on one input segment.
struct QueuedScan {
  struct Offer {
    WorkerJob* job;
    Time send_time;
  };

  /// Oldest first.
  std::vector<WorkerAttempt*> members;
  /// The jobs that may need the segment, and have neither joined nor declined.
  std::vector<Offer> open_offers;
  /// The highest StartAttempt::placement_rank so far.
  std::uint32_t placement_rank = 0;
};

/// In increasing order of preference.
enum class ScanReadiness : std::uint8_t {
  /// The answer to an offer is probably on its way.
  awaits_answer,
  /// A job is expected to join once its other work here has freed memory.
  awaits_member,
  ready,
};

/// Groups the queued attempts that have a scan key by that key, and offers each group to the other
/// jobs whose box contains its segment. Their coordinators then add their own tasks to it.
class ScanQueue {
 public:
  explicit ScanQueue(const NodeContext& context) : context_(context) {}

  /// Both ignore an attempt without a scan key. A job gets offers from its first such attempt on.
  void add_attempt(WorkerAttempt& attempt);
  void remove_attempt(const WorkerAttempt& attempt);
  /// Returns false if `job` had no open offer of `key`.
  bool close_offer(const ScanKey& key, const WorkerJob& job);
  /// Ends the offers to a job whose session closes.
  void remove_job(WorkerJob& job);
  void send_offers();

  /// `attempt` must be in the queue.
  [[nodiscard]] const QueuedScan& get_scan(const WorkerAttempt& attempt) const {
    return scans_.at(*attempt.get_scan_key());
  }
  /// Also sets WorkerJob::joins_scans_late.
  [[nodiscard]] ScanReadiness check_readiness(const QueuedScan& scan) const;

 private:
  void send_offer(const ScanKey& key, QueuedScan& scan, WorkerJob& job);

  const NodeContext& context_;
  std::map<ScanKey, QueuedScan> scans_;
  std::vector<WorkerJob*> jobs_;
  /// The jobs that have had no offers yet, and the scans that are new or have a new rank.
  std::vector<WorkerJob*> new_jobs_;
  std::set<ScanKey> unoffered_keys_;
};

}  // namespace nearcut::schedule
