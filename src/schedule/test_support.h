#pragma once

#include "schedule/scheduler.h"

namespace nearcut {

/// An idle host with a constant time, which ignores every action.
class NullSchedulerHost : public SchedulerHost {
 public:
  std::chrono::nanoseconds get_time() override { return std::chrono::seconds(1); }
  bool is_cpu_saturated() override { return false; }
  std::size_t get_disk_waiter_count() override { return 0; }
  bool has_stalled_disk() override { return false; }
  std::optional<LinkSample> sample_link() override { return std::nullopt; }
  void send_message(const std::string&, std::string) override {}
  void send_payload(const std::string&, std::string, std::shared_ptr<const Block>,
                    SendToken) override {}
  void prepare_job(std::shared_ptr<const JobIdentity>, const std::string&) override {}
  void start_work(WorkRequest) override {}
  void start_shared_scan(std::vector<WorkRequest>) override {}
  void prefetch_scan(const ScanKey&, const std::vector<WorkRequest>&) override {}
  void cancel_work(WorkId) override {}
  void push_input_frame(WorkId, Block) override {}
  void resume_work(WorkId) override {}
  void start_merge(MergeRequest) override {}
  void deliver_result_frame(CoordinatorId, Block) override {}
  void finish_job(CoordinatorId, JobOutcome) override {}
};

}  // namespace nearcut
