#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "executor/cpu_scheduler.h"
#include "executor/scheduler_loop.h"
#include "replica/data_service.h"
#include "scan/shared_scan.h"

namespace nearcut {

/// One unit of work or one merge. Its thread calls one of the run methods; the other public methods
/// are thread-safe.
class RunningWork final : private WorkEnvironment {
 public:
  struct Resources {
    SchedulerLoop& scheduler;
    CpuScheduler& cpu_scheduler;
    DataService& data;
    /// The share of a core that a CPU permit stands for, in (0, 1].
    double cpu_fraction = 1;
  };

  RunningWork(const Resources& resources, WorkId work_id, const JobIdentity& identity,
              bool is_urgent);

  [[nodiscard]] WorkOutcome run_request(const WorkRequest& request);
  [[nodiscard]] Result<Block> run_merge(MergeRequest request);
  /// Returns work that calls run_request() in a shared scan that holds `scan_permit`, and then
  /// passes the outcome to `report_outcome`.
  [[nodiscard]] ScanWork make_scan_work(WorkRequest request, CpuPermit& scan_permit,
                                        std::function<void(WorkOutcome)> report_outcome);

  void cancel_work();
  void push_input_frame(Block frame);
  void permit_output_frame();
  [[nodiscard]] bool is_waiting_for_output() const { return is_waiting_for_output_; }

 private:
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override;
  bool has_compressed_chunks() const override { return true; }
  PartialStore* find_partial_store() override { return resources_.data.find_partial_store(); }
  Result<Block> read_frame() override;
  Result<std::shared_ptr<const Block>> read_root_partial() override {
    return std::move(root_partial_);
  }
  Status write_frame(Block frame) override;
  void write_edge_partial(TaskId task, Block partial) override;
  Status yield_cpu() override;

  /// Holds the CPU permit during `function`, and converts its exceptions to errors.
  [[nodiscard]] Status run_with_permit(const std::function<Status()>& function);
  /// Evaluates `condition` under the mutex. Only this thread may make it false.
  [[nodiscard]] Status wait_until(const std::function<bool()>& condition);
  [[nodiscard]] Status check_cancellation() const;
  [[nodiscard]] std::chrono::nanoseconds get_cpu_time() const;
  void throttle_cpu(std::chrono::nanoseconds min_cpu_time);

  const Resources resources_;
  const WorkId work_id_;
  CpuPermit permit_;
  /// Set for the member of a shared scan. `scan_permit_` is valid until the member leaves.
  ScanMember* scan_member_ = nullptr;
  CpuPermit* scan_permit_ = nullptr;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_waiting_for_output_ = false;
  std::map<const ScanRequest*, ReadContext> read_contexts_;
  /// Is set while work runs whose partial or result frames may be compressed.
  std::function<Block(Block)> compress_frame_;
  std::uint64_t saved_output_bytes_ = 0;
  std::vector<EdgePartial> edge_partials_;
  std::shared_ptr<const Block> root_partial_;
  std::chrono::nanoseconds start_cpu_time_{};
  std::chrono::nanoseconds throttled_time_{};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Block> input_frames_;
  std::size_t output_permit_count_ = 1;
};

}  // namespace nearcut
