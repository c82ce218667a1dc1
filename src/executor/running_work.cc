#include "executor/running_work.h"

#include <thread>

#include "base/thread.h"
#include "executor/exceptions.h"
#include "executor/input_probe.h"
#include "executor/unpinned_job.h"
#include "executor/unreadable_segments.h"
#include "plan/inputs/planned_input.h"
#include "plan/packed_partial.h"
#include "plan/reuse/work_reuse.h"
#include "plan/shared_work.h"
#include "result/compressed_buffer.h"

namespace nearcut {
namespace {

/// The CPU time between two sleeps of a throttled thread, which cost CPU time themselves.
constexpr std::chrono::microseconds kThrottleInterval{500};

/// The arguments must outlive the result.
std::function<Block(Block)> create_frame_compressor(
    const Schema& schema, const std::atomic<ResultCompression>& compression) {
  return [&, compressor = FrameCompressor()](Block frame) mutable {
    const std::int64_t index = parse_result_buffer(frame.get_bytes())->header.variable_index;
    return compressor.compress_frame(std::move(frame), schema.variables[index], compression);
  };
}

}  // namespace

RunningWork::RunningWork(const Resources& resources, WorkId work_id, const JobIdentity& identity,
                         bool is_urgent)
    : resources_(resources),
      work_id_(work_id),
      permit_(resources.cpu_scheduler, {identity.user, identity.job_id, identity.is_small},
              is_urgent) {}

WorkOutcome RunningWork::run_request(const WorkRequest& request) {
  const auto job = acquire_planned_job(request.description);
  if (!job) {
    return {.statistics = tl::make_unexpected(job.error())};
  }
  const QueryPlan& plan = (*job)->get_plan();
  WorkStatistics statistics{.stages = std::vector<StageStatistics>(plan.stages.size())};
  const Status status = run_with_permit([&]() -> Status {
    if (request.is_probe) {
      return probe_task_input(plan, request.work.task, *this);
    }
    if (request.compression) {
      compress_frame_ = create_frame_compressor(plan.result_schema, *request.compression);
    } else if (request.work.output == WorkOutput::partial) {
      compress_frame_ = pack_partial;
    }
    root_partial_ = request.root_partial;
    // The root of a single task may come from the checkpoint store, which keeps it packed.
    if (root_partial_ && is_packed_partial(root_partial_->get_bytes())) {
      NEARCUT_ASSIGN_OR_RETURN(
          Block partial, unpack_partial(root_partial_->get_bytes(),
                                        plan.get_partial_bytes(request.work.task.segment_id)));
      root_partial_ = std::make_shared<Block>(std::move(partial));
    }
    // A shared scan does this before it starts its members.
    if (scan_member_ == nullptr) {
      locate_work_entries(plan, request.work, find_partial_store());
    }
    NEARCUT_ASSIGN_OR_RETURN(statistics, run_shared_work(plan, request.work, *this, scan_member_));
    throttle_cpu(/*min_cpu_time=*/{});
    return {};
  });
  compress_frame_ = nullptr;
  const auto cpu_time = get_cpu_time() + throttled_time_;
  WorkOutcome outcome{.statistics = status.map([&] { return std::move(statistics); }),
                      .cpu_nanoseconds = static_cast<std::uint64_t>(cpu_time.count()),
                      .saved_output_bytes = saved_output_bytes_,
                      .edge_partials = std::move(edge_partials_)};
  outcome.shared_bytes = scan_member_ != nullptr ? scan_member_->get_skipped_bytes() : 0;
  std::int64_t first_segment_id = 0;
  for (const QueryPlan* part : list_task_plans(plan)) {
    for (const Source& source : part->sources) {
      const ReadContext& context = read_contexts_[&source.scan];
      outcome.read_bytes += context.statistics.read_bytes;
      outcome.decompressed_bytes += context.statistics.decompressed_bytes;
      outcome.shared_bytes += context.statistics.shared_bytes;
      outcome.remote_read_bytes += context.statistics.network_bytes;
      for (const std::int64_t id : context.unreadable_segment_ids) {
        outcome.unreadable_segment_ids.push_back(first_segment_id + id);
      }
      first_segment_id += kSegmentIdsPerSource;
    }
  }
  return outcome;
}

Result<Block> RunningWork::run_merge(MergeRequest request) {
  NEARCUT_ASSIGN_OR_RETURN(const auto job, acquire_planned_job(request.description));
  NEARCUT_RETURN_IF_ERROR(run_with_permit([&] {
    return merge_partials(job->get_plan(), request.segment_id, request.left.get_bytes(),
                          request.right.get_bytes());
  }));
  return std::move(request.left);
}

ScanWork RunningWork::make_scan_work(WorkRequest request, CpuPermit& scan_permit,
                                     std::function<void(WorkOutcome)> report_outcome) {
  scan_permit_ = &scan_permit;
  const auto outcome = std::make_shared<WorkOutcome>();
  return {.function =
              [this, outcome, request = std::move(request)](ScanMember& member) {
                scan_member_ = &member;
                *outcome = run_request(request);
              },
          .observer = &permit_,
          .is_cancelled = &is_cancelled_,
          .report_completion =
              [outcome, report_outcome = std::move(report_outcome)] {
                report_outcome(std::move(*outcome));
              }};
}

void RunningWork::cancel_work() {
  {
    const std::scoped_lock lock(mutex_);
    is_cancelled_ = true;
  }
  changed_.notify_one();
  permit_.interrupt_waits();
}

void RunningWork::push_input_frame(Block frame) {
  const std::scoped_lock lock(mutex_);
  input_frames_.push_back(std::move(frame));
  changed_.notify_one();
}

void RunningWork::permit_output_frame() {
  const std::scoped_lock lock(mutex_);
  ++output_permit_count_;
  changed_.notify_one();
}

Result<std::unique_ptr<RegionReader>> RunningWork::create_reader(const ScanRequest& scan) {
  ReadContext& context = read_contexts_[&scan];
  context.is_cancelled = &is_cancelled_;
  context.scan_member = scan_member_;
  return resources_.data.create_reader(scan, context);
}

Result<Block> RunningWork::read_frame() {
  NEARCUT_RETURN_IF_ERROR(wait_until([this] { return !input_frames_.empty(); }));
  resources_.scheduler.post_input(
      [work_id = work_id_](Scheduler& scheduler) { scheduler.handle_input_consumed(work_id); });
  const std::scoped_lock lock(mutex_);
  Block frame = std::move(input_frames_.front());
  input_frames_.pop_front();
  return frame;
}

Status RunningWork::write_frame(Block frame) {
  NEARCUT_RETURN_IF_ERROR(wait_until([this] {
    is_waiting_for_output_ = output_permit_count_ == 0;
    return output_permit_count_ > 0;
  }));
  {
    const std::scoped_lock lock(mutex_);
    --output_permit_count_;
  }
  if (compress_frame_) {
    const std::size_t frame_bytes = frame.size();
    frame = compress_frame_(std::move(frame));
    saved_output_bytes_ += frame_bytes - frame.size();
  }
  resources_.scheduler.post_input(
      [work_id = work_id_, frame = std::move(frame)](Scheduler& scheduler) mutable {
        scheduler.handle_output_frame(work_id, std::move(frame));
      });
  return {};
}

void RunningWork::write_edge_partial(TaskId task, Block partial) {
  edge_partials_.push_back({task, std::make_shared<Block>(pack_partial(std::move(partial)))});
}

Status RunningWork::yield_cpu() {
  throttle_cpu(kThrottleInterval);
  const bool is_in_scan = scan_member_ != nullptr && !scan_member_->is_detached();
  (is_in_scan ? *scan_permit_ : permit_).yield_if_requested();
  return check_cancellation();
}

Status RunningWork::run_with_permit(const std::function<Status()>& function) {
  const auto run_function = [&] {
    return convert_exceptions([&] { return check_cancellation().and_then(function); });
  };
  if (scan_member_ != nullptr) {
    return run_function();  // The shared scan acquires and releases the permits.
  }
  start_cpu_time_ = get_thread_cpu_time();
  permit_.acquire();
  exchange_thread_observer(&permit_);
  Status status = run_function();
  exchange_thread_observer(nullptr);
  permit_.release();
  return status;
}

Status RunningWork::wait_until(const std::function<bool()>& condition) {
  if (const std::scoped_lock lock(mutex_); condition()) {
    return check_cancellation();
  }
  const BlockingScope blocking;
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_cancelled_ || condition(); });
  return check_cancellation();
}

Status RunningWork::check_cancellation() const {
  if (is_cancelled_.load(std::memory_order_relaxed)) {
    return make_error(ErrorCode::cancelled, "work_id={} was cancelled", work_id_);
  }
  return {};
}

std::chrono::nanoseconds RunningWork::get_cpu_time() const {
  return scan_member_ != nullptr ? scan_member_->get_cpu_time()
                                 : get_thread_cpu_time() - start_cpu_time_;
}

void RunningWork::throttle_cpu(std::chrono::nanoseconds min_cpu_time) {
  if (resources_.cpu_fraction == 1) {
    return;
  }
  const double sleep_factor = 1 / resources_.cpu_fraction - 1;
  const auto sleep_time = get_cpu_time() * sleep_factor - throttled_time_;
  if (sleep_time >= min_cpu_time * sleep_factor) {
    const auto start_time = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(sleep_time);
    throttled_time_ += std::chrono::steady_clock::now() - start_time;
  }
}

}  // namespace nearcut
