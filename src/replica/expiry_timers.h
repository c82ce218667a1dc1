#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "etcd/etcd_client.h"

namespace nearcut {

/// Measures the age of records with the monotonic clock, so that no wall clock can end a retention
/// early. Each age is a lower bound. Ages are saved in etcd, from where a restarted or another
/// controller continues them. Not thread-safe.
class ExpiryTimers {
 public:
  struct Timer {
    std::chrono::seconds timeout{0};
    /// The age of the record when the timer starts.
    std::chrono::seconds initial_age{0};
  };

  explicit ExpiryTimers(EtcdClient& etcd) : etcd_(etcd) {}

  /// Starts those of `timers` that are not running, and removes all others. An id has no spaces.
  void set_timers(const std::map<std::string, Timer>& timers);

  /// Returns false for an unknown `id`.
  [[nodiscard]] bool is_expired(const std::string& id) const;

  /// If it is due, adopts the greater ages that etcd has, and saves the result.
  [[nodiscard]] Status synchronize_ages();

 private:
  using Clock = std::chrono::steady_clock;

  struct RunningTimer {
    Clock::time_point start_time;
    std::chrono::seconds timeout;
  };

  EtcdClient& etcd_;
  std::map<std::string, RunningTimer> timers_;
  std::optional<Clock::time_point> synchronization_time_;
};

}  // namespace nearcut
