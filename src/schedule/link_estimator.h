#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <optional>
#include <string>

namespace nearcut {

/// A storage node's connections to compute nodes at one tick.
struct LinkSample {
  /// The bytes that compute nodes have acknowledged since the previous sample.
  double sent_bytes = 0;
  /// True if payload is waiting for the network at this moment.
  bool is_busy = false;
};

/// What a gateway knows of the link between storage and compute nodes.
struct LinkEstimate {
  /// The throughput of all storage nodes when the link was last saturated, or any higher one since.
  /// Absent if it has never been saturated.
  std::optional<double> bytes_per_second;
  /// The CPU time that placement must save to put one more byte on the link. The initial value
  /// corresponds to 1 Gb/s for four storage threads.
  double byte_cost_nanoseconds = 16;
  bool is_saturated = false;
};

namespace schedule {

/// Moving averages of one storage node's LinkSamples.
struct LinkLoad {
  double bytes_per_second = 0;
  double busy_fraction = 0;

  /// `interval` is the time since the previous sample.
  void add_sample(const LinkSample& sample, std::chrono::duration<double> interval);
};

/// Derives the rate of the link from the loads that storage nodes report, which cover the traffic
/// of all gateways. It sends no probes. Performs no I/O; not thread-safe.
class LinkEstimator {
 public:
  using Time = std::chrono::nanoseconds;

  /// `thread_count` is the number of the node's CPU permits.
  void record_load(const std::string& node_id, LinkLoad load, std::size_t thread_count, Time now);
  void handle_tick(Time now);

  [[nodiscard]] const LinkEstimate& get_estimate() const { return estimate_; }

 private:
  struct NodeReport {
    LinkLoad load;
    std::size_t thread_count = 0;
    Time time{};
  };

  [[nodiscard]] double compute_byte_cost(std::size_t thread_count, Time now) const;

  std::map<std::string, NodeReport> reports_;
  Time tick_time_{};
  /// A lower bound until the link has been saturated.
  double bytes_per_second_ = 1;
  std::optional<Time> saturation_time_;
  /// The transfer time, at the estimated rate, of the bytes since `saturation_time_`.
  double unsaturated_seconds_ = 0;
  LinkEstimate estimate_;
};

}  // namespace schedule
}  // namespace nearcut
