#include "executor/scan_prefetcher.h"

#include <limits>

#include "disk/disk_client.h"
#include "executor/scan_entries.h"
#include "grid/time_segments.h"
#include "plan/sources.h"
#include "scan/segment_load.h"

namespace nearcut {
namespace {

/// A check waits for a round trip to the other replicas.
constexpr std::size_t kCheckThreadCount = 4;
/// Further tasks find their entries when their scan starts.
constexpr int kMaxPendingCheckCount = 1024;
constexpr double kMinCachedFraction = 0.9;

void add_task_input(const QueryPlan& plan, const Work& work, PartialStore* partial_store,
                    SegmentLoad& load) {
  const Source& source = plan.sources.front();
  const Dataset& dataset = *source.scan.dataset;
  SegmentPosition position = plan.describe_task(work.task).primary_segment;
  const std::vector<TimeSegment> segments = list_time_segments(
      dataset, find_run_time(dataset, get_segment_region(dataset, position).time.begin));
  std::vector<Region> regions = list_uncached_regions(plan, work, partial_store);
  for (Region& region : regions) {
    region = to_dataset_region(source, region);
  }
  for (const TimeSegment& segment : segments) {
    position.time = segment.position;
    load.add_regions(source.scan, position, regions);
  }
}

}  // namespace

// The scheduler bounds the number of prefetches, and thus that of threads.
ScanPrefetcher::ScanPrefetcher(SchedulerLoop& scheduler, DataService& data)
    : scheduler_(scheduler),
      data_(data),
      threads_("scan-prefetch", std::numeric_limits<std::size_t>::max()),
      check_threads_("cache-check", kCheckThreadCount) {}

void ScanPrefetcher::prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests) {
  threads_.post([this, key, requests = requests]() mutable {
    const DiskClientScope disk_client(
        make_query_client(requests.front().identity->user, /*is_small=*/false));
    locate_scan_entries(requests, data_.find_partial_store());
    SegmentLoad load;
    // No plan is kept during the waits, since its job may end.
    for (const WorkRequest& request : std::exchange(requests, {})) {
      // Only running work has memory for the plan of an UnpinnedJob.
      if (const auto* job = dynamic_cast<const PlannedJob*>(request.description.get())) {
        add_task_input(job->get_plan(), request.work, data_.find_partial_store(), load);
      }
    }
    exchange_thread_observer(this);
    SegmentStore* store = data_.find_local_store();
    const std::int64_t loaded_bytes = store != nullptr ? load.load_chunks(*store) : 0;
    scheduler_.post_input([key, loaded_bytes](Scheduler& scheduler) {
      scheduler.handle_scan_prefetched(key, loaded_bytes);
    });
  });
}

void ScanPrefetcher::check_cached_work(const WorkRequest& request) {
  const auto job = std::dynamic_pointer_cast<const PlannedJob>(request.description);
  if (!job || !can_reuse_work(job->get_plan(), request.work) ||
      pending_check_count_ >= kMaxPendingCheckCount) {
    return;
  }
  ++pending_check_count_;
  check_threads_.post(
      [this, weak_job = std::weak_ptr(job), work = request.work, work_id = request.work_id] {
        --pending_check_count_;
        const auto checked_job = weak_job.lock();
        if (!checked_job) {
          return;
        }
        PartialStore& store = *data_.find_partial_store();
        locate_work_entries(checked_job->get_plan(), work, &store);
        if (get_cached_fraction(checked_job->get_plan(), work, store) >= kMinCachedFraction) {
          scheduler_.post_input(
              [work_id](Scheduler& scheduler) { scheduler.handle_work_cached(work_id); });
        }
      });
}

void ScanPrefetcher::stop_prefetches() {
  is_stopping_ = true;
  threads_.stop();
  check_threads_.stop();
}

}  // namespace nearcut
