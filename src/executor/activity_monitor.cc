#include "executor/activity_monitor.h"

#include <sys/resource.h>

#include "executor/profile.pb.h"

namespace nearcut {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kSampleInterval{100};

double convert_to_seconds(const timeval& time) {
  return Seconds(std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec))
      .count();
}

}  // namespace

void ActivityMonitor::record_state(const WorkerState& state) {
  const auto now = std::chrono::steady_clock::now();
  const double seconds = Seconds(now - std::exchange(state_time_, now)).count();
  totals_[Activity::computing] += seconds * state.computing_fraction;
  totals_[state.wait_cause] += seconds * (1 - state.computing_fraction);
  totals_[Activity::scheduler_cpu] = Seconds(state.scheduler_cpu_time).count();
  if (now - sample_time_ >= kSampleInterval) {
    add_sample();
  }
}

void ActivityMonitor::add_sample() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  totals_[Activity::user_cpu] = convert_to_seconds(usage.ru_utime);
  totals_[Activity::kernel_cpu] = convert_to_seconds(usage.ru_stime);
  sample_time_ = state_time_;
  log_.add_sample(sample_time_, totals_);
}

Result<RpcResponse> ActivityMonitor::serve_profile(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto request, parse_header<query_wire::ProfileRequest>(message));
  if (sample_time_ < state_time_) {
    add_sample();
  }
  const auto now = std::chrono::steady_clock::now();
  const auto convert_age = [&](double age) {
    return now - std::chrono::duration_cast<std::chrono::nanoseconds>(Seconds(age));
  };
  query_wire::NodeProfile profile;
  if (const auto* work = log_.find_job({request.user_name(), request.job_id()})) {
    profile.set_work_count(work->work_count);
    profile.set_read_bytes(work->read_bytes);
    profile.set_work_cpu_seconds(Seconds(std::chrono::nanoseconds(work->cpu_nanoseconds)).count());
    profile.set_first_work_age(Seconds(now - work->start_time).count());
    profile.set_last_work_age(Seconds(now - work->end_time).count());
  }
  const ActivitySeconds seconds =
      log_.sum_activity(convert_age(request.start_age()), convert_age(request.end_age()));
  profile.mutable_activity_seconds()->Assign(seconds.begin(), seconds.end());
  return RpcResponse{profile.SerializeAsString()};
}

}  // namespace nearcut
