#pragma once

#include <functional>
#include <limits>
#include <map>
#include <set>
#include <vector>

#include "schedule/worker/worker_execution.h"

namespace nearcut::schedule {

/// Groups the queued executions that have a scan key into scans, and orders those.
///
/// Shortly before a scan starts, it is offered to the other jobs whose box contains its segment.
/// Their coordinators then open the result segments that need it, which takes combiner memory until
/// all their tasks have run. The queue therefore finishes a tile before it offers the next, and
/// ranks tiles only by what all nodes know: the boxes, sizes and ages of the jobs. On a large
/// cluster, a node has little of a tile to finish, and first serves the job that lacks the least.
class ScanQueue {
 public:
  explicit ScanQueue(const SchedulerContext& context) : context_(context) {}

  /// Both ignore an execution without a scan key. A job gets offers from its first such one on.
  void add_execution(WorkerExecution& execution);
  void remove_execution(const WorkerExecution& execution);
  void decline_offer(const ScanKey& key, const WorkerJob& job);
  /// Ends the offers to a job whose session closes.
  void remove_job(WorkerJob& job);
  /// Offers the scans that have moved here, and gives new jobs the offers that they have missed.
  void send_due_offers();

  /// Offers the next scans with a member whose job has WorkerJob::may_start_scan, and returns such
  /// a member of the first that should start. Returns nullptr if all of them await answers.
  [[nodiscard]] WorkerExecution* select_scan();
  /// Offers and prefetches the next scans, so that the disks work while earlier scans wait for a
  /// CPU. While that is enabled, a scan starts once its input is cached.
  void update_prefetches(bool is_enabled);
  void finish_prefetch(const ScanKey& key, std::size_t loaded_bytes);
  /// Returns a member, whose job satisfies `can_start`, of a prefetched scan. Even beyond its fair
  /// share it may use an otherwise idle slot, since its input could be evicted later.
  [[nodiscard]] WorkerExecution* find_loaded_scan(
      const std::function<bool(const WorkerJob&)>& can_start) const;
  /// Returns the executions with the key of `execution`, which must be in the queue, oldest first.
  [[nodiscard]] const std::vector<WorkerExecution*>& get_members(
      const WorkerExecution& execution) const;

  /// Returns true on a cluster so large that a node has few scans of each tile.
  [[nodiscard]] bool are_tiles_scattered() const;

  void handle_tick();
  /// Returns NodeLoad::leading_job_bytes as of the last tick.
  [[nodiscard]] double get_leading_job_bytes() const { return leading_job_bytes_; }

 private:
  struct Offer {
    WorkerJob* job;
    Time send_time;
  };

  struct Scan {
    ScanKey key;
    std::vector<WorkerExecution*> members;
    bool is_offered = false;
    bool is_prefetched = false;
    bool is_loaded = false;
    /// What the finished prefetch has added to the page cache.
    std::size_t loaded_bytes = 0;
    /// The jobs that may need the segment, and have neither joined nor declined.
    std::vector<Offer> open_offers;
    /// The highest StartExecution::placement_rank so far.
    std::uint32_t placement_rank = 0;
    /// That of its LeadingJob at the last sort_scans().
    double score = 0;

    /// Returns false if `job` had no open offer.
    bool close_offer(const WorkerJob& job);
  };

  /// The scans of one spatial tile within a bounded range of time.
  struct Tile {
    std::map<std::int64_t, Scan> scans_by_time;
    /// The jobs that have had a member here, or will probably join.
    std::vector<const WorkerJob*> jobs;
    Time first_offer_time = Time::max();

    [[nodiscard]] bool is_offered() const { return first_offer_time != Time::max(); }
  };

  /// The job that determines the rank of a scan. The others share its reads.
  struct LeadingJob {
    double score = 0;
    double remaining_bytes = std::numeric_limits<double>::infinity();

    auto operator<=>(const LeadingJob&) const = default;
  };

  /// A prefetch counts toward the fair share like a slot.
  struct RunningPrefetch {
    std::vector<WorkerJob*> jobs;
    double slot_charge = 0;
  };

  enum class Readiness : std::uint8_t {
    /// The answer to an offer is probably on its way.
    awaits_answer,
    /// A job is expected to join once its other work has freed combiner memory.
    awaits_member,
    ready,
  };

  void add_job(WorkerJob& job);
  [[nodiscard]] Tile& find_or_add_tile(const ScanKey& tile_key);
  [[nodiscard]] Scan* find_scan(const ScanKey& key);
  [[nodiscard]] LeadingJob find_leading_job(const Tile& tile, const Scan& scan) const;
  /// Sorts the scans of scattered tiles by their LeadingJob (journal/design/job-order.md), and all
  /// others by their tile and time.
  [[nodiscard]] std::vector<std::pair<Tile*, Scan*>> sort_scans();
  /// Returns the offered tiles, oldest first, and then the others by descending score. A tile
  /// whose score far exceeds those of the offered ones becomes the oldest.
  [[nodiscard]] std::vector<Tile*> sort_tiles();
  [[nodiscard]] bool has_eligible_loaded_scan() const;
  [[nodiscard]] bool has_enough_prefetches() const;
  /// Returns nullptr if enough scans are prefetched, or if the next ones await answers.
  [[nodiscard]] Scan* select_prefetch();
  /// Also sets WorkerJob::joins_scans_late.
  [[nodiscard]] Readiness check_readiness(const Scan& scan) const;
  void offer_scan(Scan& scan, const std::vector<WorkerJob*>& jobs) const;

  const SchedulerContext& context_;
  std::map<ScanKey, Tile> tiles_;
  std::vector<WorkerJob*> jobs_;
  /// The input of send_due_offers().
  std::vector<WorkerJob*> new_jobs_;
  std::set<ScanKey> moved_keys_;
  /// The consecutive selections that passed over a scan that awaits a member.
  std::size_t deferral_count_ = 0;
  /// The jobs with queued work that lacked WorkerJob::may_start_scan at the last selection.
  std::set<const WorkerJob*> ineligible_jobs_;
  bool is_prefetch_enabled_ = false;
  double leading_job_bytes_ = 0;
  std::map<ScanKey, RunningPrefetch> running_prefetches_;
  /// The number of queued scans with Scan::is_prefetched, and their Scan::loaded_bytes.
  std::size_t prefetched_count_ = 0;
  std::size_t prefetched_bytes_ = 0;
  /// The number of queued scans with Scan::is_loaded.
  std::size_t loaded_count_ = 0;
  /// The consecutive prefetches that found all their input cached.
  std::size_t cached_prefetch_count_ = 0;
};

}  // namespace nearcut::schedule
