#pragma once

#include <chrono>
#include <cmath>

namespace nearcut::schedule {

/// The ratio of recently measured to expected durations. It tends to 1 with few or old samples.
/// It divides sums, because a node that stalls at intervals delays only a few short requests.
class DurationRatio {
 public:
  using Seconds = std::chrono::duration<double>;

  /// Durations of 0 only age the earlier samples.
  void add_sample(Seconds measured, Seconds expected, Seconds now, Seconds averaging_time) {
    const bool has_samples = expected_sum_ + measured_sum_ > std::chrono::microseconds(1);
    const double decay = has_samples ? std::exp((update_time_ - now) / averaging_time) : 0;
    measured_sum_ = decay * measured_sum_ + measured;
    expected_sum_ = decay * expected_sum_ + expected;
    update_time_ = now;
  }

  /// Multiplies the weight of all samples by e to the power of -`exponent`.
  void decay_samples(double exponent) {
    measured_sum_ *= std::exp(-exponent);
    expected_sum_ *= std::exp(-exponent);
  }

  [[nodiscard]] double get_ratio() const {
    constexpr Seconds kPriorDuration{0.01};
    return (measured_sum_ + kPriorDuration) / (expected_sum_ + kPriorDuration);
  }

 private:
  Seconds measured_sum_{};
  Seconds expected_sum_{};
  Seconds update_time_{};
};

}  // namespace nearcut::schedule
