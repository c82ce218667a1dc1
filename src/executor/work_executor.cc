#include "executor/work_executor.h"

#include <limits>

#include "disk/disk_client.h"
#include "executor/exceptions.h"
#include "executor/scan_entries.h"
#include "executor/unpinned_job.h"

namespace nearcut {
namespace {

/// The scheduler's memory pools bound the number of threads.
constexpr std::size_t kMaxThreadCount = std::numeric_limits<std::size_t>::max();
constexpr std::size_t kMaxInlinePartialBytes = 16 * kKibibyte;

bool has_external_reducer(const QueryPlan& plan) {
  return plan.stages[*plan.merge_stage_index].traits.is_external;
}

}  // namespace

WorkExecutor::WorkExecutor(const NodeConfig& config, SchedulerLoop& scheduler, DataService& data)
    : cpu_scheduler_(config.worker_threads),
      resources_{scheduler, cpu_scheduler_, data,
                 static_cast<double>(config.worker_cpu_percent) / 100},
      small_query_threads_("small-query", kMaxThreadCount),
      large_query_threads_("large-query", kMaxThreadCount, ThreadPriority::background),
      large_merge_threads_("large-merge", config.worker_threads, ThreadPriority::background),
      filter_merge_threads_("filter-merge", config.worker_threads, ThreadPriority::background) {}

void WorkExecutor::start_work(WorkRequest request) {
  ThreadPool& threads = request.identity->is_small ? small_query_threads_
                                                   : get_large_work_threads(request.is_link_bound);
  const WorkId work_id = request.work_id;
  RunningWork& work = add_work(work_id, *request.identity,
                               /*is_urgent=*/request.work.input == WorkInput::root_partial);
  // The two ends of a cut stream could deadlock if either waited for the thread of other work.
  if (!threads.try_post([this, &work, request = std::move(request)] {
        const DiskClientScope disk_client(
            make_query_client(request.identity->user, request.identity->is_small));
        report_outcome(request.work_id, work.run_request(request));
      })) {
    report_outcome(work_id, {make_error(ErrorCode::unavailable,
                                        "the kernel refused a thread for work_id={}", work_id)});
  }
}

void WorkExecutor::start_shared_scan(std::vector<WorkRequest> requests) {
  const JobIdentity& identity = *requests.front().identity;
  auto permit =
      std::make_unique<CpuPermit>(cpu_scheduler_, WorkOwner{identity.user, identity.group_id});
  const DiskClient client = make_query_client(identity.user, /*is_small=*/false);
  ThreadPool& threads =
      get_large_work_threads(std::ranges::all_of(requests, &WorkRequest::is_link_bound));
  std::vector<ScanWork> members;
  for (const WorkRequest& request : requests) {
    const WorkId work_id = request.work_id;
    RunningWork& work = add_work(work_id, *request.identity, /*is_urgent=*/false);
    members.push_back(work.make_scan_work(
        request, *permit, std::bind_front(&WorkExecutor::report_outcome, this, work_id)));
  }
  threads.post([&threads, client, permit = std::move(permit), members = std::move(members),
                requests = std::move(requests),
                store = resources_.data.find_partial_store()]() mutable {
    const DiskClientScope disk_client(client);
    locate_scan_entries(std::exchange(requests, {}), store);
    const auto start_thread = [&threads, client](std::function<void()> function) {
      threads.post([client, function = std::move(function)] {
        const DiskClientScope detached_client(client);
        function();
      });
    };
    SharedScan scan({.start_thread = start_thread}, *permit);
    for (ScanWork& member : members) {
      scan.add_member(std::move(member));
    }
    scan.run_members();
  });
}

ThreadPool& WorkExecutor::get_large_work_threads(bool is_link_bound) {
  return is_link_bound ? small_query_threads_ : large_query_threads_;
}

void WorkExecutor::report_outcome(WorkId work_id, WorkOutcome outcome) {
  resources_.scheduler.post_input([this, work_id,
                                   outcome = std::move(outcome)](Scheduler& scheduler) mutable {
    if (const auto node = running_work_.extract(work_id)) {
      const WorkEntry& entry = node.mapped();
      activity_monitor_.get_log().add_work(entry.job_key, entry.is_small,
                                           {1, outcome.read_bytes, outcome.cpu_nanoseconds,
                                            entry.start_time, std::chrono::steady_clock::now()});
    }
    scheduler.handle_work_finished(work_id, std::move(outcome));
  });
}

bool WorkExecutor::merges_in_filter_process(
    const std::shared_ptr<const JobDescription>& description) {
  const auto job = acquire_planned_job(description);
  return job && has_external_reducer((*job)->get_plan());
}

bool WorkExecutor::try_merge_inline(MergeRequest& request) {
  const auto* job = dynamic_cast<const PlannedJob*>(request.description.get());
  if (request.left.size() > kMaxInlinePartialBytes || job == nullptr ||
      has_external_reducer(job->get_plan())) {
    return false;
  }
  Result<Block> parent = convert_exceptions([&] {
    return merge_partials(job->get_plan(), request.segment_id, request.left.get_bytes(),
                          request.right.get_bytes())
        .map([&] { return std::move(request.left); });
  });
  report_merge(request.work_id, std::move(parent));
  return true;
}

void WorkExecutor::report_merge(WorkId work_id, Result<Block> parent) {
  resources_.scheduler.post_input(
      [this, work_id, parent = std::move(parent)](Scheduler& scheduler) mutable {
        running_work_.erase(work_id);
        scheduler.handle_merge_finished(work_id, std::move(parent));
      });
}

void WorkExecutor::start_merge(MergeRequest request) {
  if (try_merge_inline(request)) {
    return;
  }
  const bool is_small = request.identity->is_small;
  const WorkId work_id = request.work_id;
  RunningWork& work = add_work(work_id, *request.identity, /*is_urgent=*/true);
  auto description = request.description;
  auto run_merge = [this, &work, work_id, request = std::move(request)]() mutable {
    Result<Block> parent = work.run_merge(std::move(request));
    report_merge(work_id, std::move(parent));
  };
  if (is_small) {
    small_query_threads_.post(std::move(run_merge));
    return;
  }
  large_merge_threads_.post(
      [this, description = std::move(description), run_merge = std::move(run_merge)]() mutable {
        if (merges_in_filter_process(std::exchange(description, nullptr))) {
          filter_merge_threads_.post(std::move(run_merge));
        } else {
          run_merge();
        }
      });
}

RunningWork* WorkExecutor::find_work(WorkId work_id) {
  const auto entry = running_work_.find(work_id);
  return entry == running_work_.end() ? nullptr : &entry->second.work;
}

bool WorkExecutor::has_active_large_work() const {
  return std::ranges::any_of(running_work_, [](const auto& entry) {
    return !entry.second.is_small && !entry.second.work.is_waiting_for_output();
  });
}

void WorkExecutor::sample_activity(bool has_queued_work, bool is_prefetching,
                                   std::chrono::nanoseconds scheduler_cpu_time) {
  const auto is_sending = [](const auto& entry) {
    return entry.second.work.is_waiting_for_output();
  };
  Activity cause = has_queued_work ? Activity::memory : Activity::idle;
  if (is_prefetching || cpu_scheduler_.get_disk_waiter_count() > 0) {
    cause = Activity::disk;
  } else if (std::ranges::any_of(running_work_, is_sending)) {
    cause = Activity::sending;
  } else if (cpu_scheduler_.get_other_waiter_count() > 0) {
    cause = Activity::receiving;
  }
  activity_monitor_.record_state({cpu_scheduler_.get_held_fraction(), cause, scheduler_cpu_time});
}

void WorkExecutor::cancel_all_work() {
  is_stopping_ = true;
  for (auto& [work_id, entry] : running_work_) {
    entry.work.cancel_work();
  }
}

void WorkExecutor::join_threads() {
  small_query_threads_.stop();
  large_query_threads_.stop();
  large_merge_threads_.stop();
  filter_merge_threads_.stop();
}

RunningWork& WorkExecutor::add_work(WorkId work_id, const JobIdentity& identity, bool is_urgent) {
  RunningWork& work = running_work_.try_emplace(work_id, resources_, work_id, identity, is_urgent)
                          .first->second.work;
  if (is_stopping_) {
    work.cancel_work();
  }
  return work;
}

}  // namespace nearcut
