#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <optional>
#include <span>
#include <string>
#include <thread>

#include "client/connection.h"

namespace nearcut {

/// Detects long before the stall timeout that the gateway of one request is stalled. It hedges with
/// health checks, because the request must not run twice, and compares with other gateways, because
/// the delay may be the client's own. Not thread-safe.
class StallDetector {
 public:
  /// The longest interval between calls of detect_stall() that does not delay the detection.
  static constexpr std::chrono::milliseconds kPollInterval{5};

  /// The request goes to `endpoints[index]`. The arguments must outlive the detector.
  StallDetector(const Connection& connection, std::span<const std::string> endpoints,
                std::size_t index, std::chrono::milliseconds probe_delay)
      : connection_(connection), endpoints_(endpoints), index_(index), probe_delay_(probe_delay) {}

  void record_response() { response_time_ = Clock::now(); }
  /// Returns true once another gateway has answered a health check much faster than this one.
  [[nodiscard]] bool detect_stall();

 private:
  using Clock = std::chrono::steady_clock;

  struct Probe {
    ~Probe() { is_cancelled = true; }

    const Clock::time_point start_time = Clock::now();
    /// 0 until the response arrives.
    std::atomic<Clock::duration> latency{};
    std::atomic<bool> is_cancelled = false;
    std::optional<std::jthread> thread;
  };

  void start_probe(std::size_t index);

  const Connection& connection_;
  const std::span<const std::string> endpoints_;
  const std::size_t index_;
  const Clock::duration probe_delay_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point response_time_ = start_time_;
  /// The first goes to the request's gateway.
  std::list<Probe> probes_;
};

}  // namespace nearcut
