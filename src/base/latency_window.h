#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <deque>
#include <optional>
#include <vector>

namespace nearcut {

/// The latest latencies of one kind of request. Unlike a mean, its quantiles ignore the few
/// responses of a node that was paused. Not thread-safe.
class LatencyWindow {
 public:
  static constexpr std::size_t kMinSampleCount = 16;
  static constexpr std::size_t kMaxSampleCount = 128;

  void add_sample(std::chrono::nanoseconds latency) {
    if (samples_.size() == kMaxSampleCount) {
      sorted_samples_.erase(std::ranges::lower_bound(sorted_samples_, samples_.front()));
      samples_.pop_front();
    }
    samples_.push_back(latency);
    sorted_samples_.insert(std::ranges::upper_bound(sorted_samples_, latency), latency);
  }

  /// `percent` is below 100. Returns nothing until there are kMinSampleCount samples.
  [[nodiscard]] std::optional<std::chrono::nanoseconds> find_percentile(std::size_t percent) const {
    if (samples_.size() < kMinSampleCount) {
      return std::nullopt;
    }
    return sorted_samples_[samples_.size() * percent / 100];
  }

 private:
  std::deque<std::chrono::nanoseconds> samples_;
  std::vector<std::chrono::nanoseconds> sorted_samples_;
};

}  // namespace nearcut
