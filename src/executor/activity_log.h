#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <string_view>
#include <vector>

#include "executor/job_key.h"

namespace nearcut {

/// What a node does with its time. The values up to `idle` are states of its worker threads, whose
/// seconds add up to the elapsed time. The others are CPU seconds.
enum class Activity : std::uint8_t {
  computing,
  disk,
  /// Waiting for chunks or frames of another node.
  receiving,
  /// Waiting until a link, a combiner or the client takes output.
  sending,
  /// Work is queued, but lacks memory or a slot.
  memory,
  /// The node has no work.
  idle,
  user_cpu,
  kernel_cpu,
  /// Of the network thread or the scheduler thread, whichever is busier.
  scheduler_cpu,
};

inline constexpr auto kActivityNames =
    std::to_array<std::string_view>({"computing", "disk", "receiving", "sending", "memory", "idle",
                                     "user_cpu", "kernel_cpu", "scheduler_cpu"});

struct ActivitySeconds : std::array<double, kActivityNames.size()> {
  using array::operator[];
  double& operator[](Activity activity) { return (*this)[static_cast<std::size_t>(activity)]; }
  double operator[](Activity activity) const { return (*this)[static_cast<std::size_t>(activity)]; }
};

/// A node's recent activity, and the work of its recent jobs, in bounded memory. Older activity has
/// a lower time resolution. Performs no I/O; not thread-safe.
class ActivityLog {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static constexpr std::size_t kMaxSampleCount = 512;
  /// For small and for large jobs each.
  static constexpr std::size_t kMaxJobCount = 256;

  struct JobWork {
    std::uint64_t work_count = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t cpu_nanoseconds = 0;
    Time start_time;
    Time end_time;
  };

  /// `totals` are cumulative, and `time` increases.
  void add_sample(Time time, const ActivitySeconds& totals);
  /// Interpolates between samples. Time outside them has no activity.
  [[nodiscard]] ActivitySeconds sum_activity(Time start_time, Time end_time) const;

  void add_work(const JobKey& key, bool is_small, const JobWork& work);
  /// Returns nullptr for a job without work on this node, and for a forgotten one.
  [[nodiscard]] const JobWork* find_job(const JobKey& key) const;

 private:
  struct Sample {
    Time time;
    ActivitySeconds totals;
  };

  [[nodiscard]] ActivitySeconds interpolate_totals(Time time) const;

  std::vector<Sample> samples_;
  std::map<JobKey, JobWork> jobs_;
  /// Indexed by `is_small`. The oldest is first.
  std::array<std::deque<decltype(jobs_)::iterator>, 2> job_queues_;
};

}  // namespace nearcut
