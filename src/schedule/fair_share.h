#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <compare>
#include <cstdint>

namespace nearcut {

/// The order of the jobs that wait for a resource: the lowest rank is served first. `Usage` is what
/// the resource counts, such as slots, bytes held, or the start tag of a FairClock.
template <typename Usage>
struct FairRank {
  /// True if the job waits for the jobs of a higher priority, whatever their users have had.
  bool has_low_priority = false;
  Usage user_usage{};
  /// The same, but only between users of equal usage and within one user.
  bool has_low_secondary_priority = false;
  Usage job_usage{};
  /// Orders otherwise equal ranks, by their arrival or by their last service.
  std::int64_t sequence_number = 0;

  auto operator<=>(const FairRank&) const = default;
};

/// The current and recent use of a node's work slots by a user or a job.
class SlotUsage {
 public:
  using Time = std::chrono::nanoseconds;

  void add_slots(double slot_count, Time now) {
    average_count_ = get_average_count(now);
    long_average_count_ = get_long_average_count(now);
    update_time_ = now;
    current_count_ += slot_count;
  }

  /// The lowest value is served next. The current count divides the slots among few users, and the
  /// average divides time among many, whatever the length of their tasks.
  [[nodiscard]] double get_priority_value(Time now) const {
    return kFirstSlotWeight * std::min(current_count_, 1.0) +
           kFurtherSlotWeight * std::max(current_count_ - 1, 0.0) + get_average_count(now);
  }

  [[nodiscard]] double get_average_count(Time now) const {
    return decay_average(average_count_, kAveragingTime, now);
  }

  /// Returns how many slot-seconds more than `other` this has had. The short average alone would
  /// forget a lead so fast that it could be taken again and again.
  [[nodiscard]] double get_lead_seconds(const SlotUsage& other, Time now) const {
    return std::max(kAveragingTime * (get_average_count(now) - other.get_average_count(now)),
                    kLongAveragingTime *
                        (get_long_average_count(now) - other.get_long_average_count(now)))
        .count();
  }

 private:
  /// With more users than slots, a high weight would give every user without a slot the next one,
  /// whatever that user has had.
  static constexpr double kFirstSlotWeight = 0.25;
  static constexpr double kFurtherSlotWeight = 4;
  static constexpr std::chrono::duration<double> kAveragingTime{10};
  static constexpr std::chrono::duration<double> kLongAveragingTime{300};

  [[nodiscard]] double get_long_average_count(Time now) const {
    return decay_average(long_average_count_, kLongAveragingTime, now);
  }
  [[nodiscard]] double decay_average(double average, std::chrono::duration<double> averaging_time,
                                     Time now) const {
    return current_count_ +
           (average - current_count_) * std::exp((update_time_ - now) / averaging_time);
  }

  double current_count_ = 0;
  double average_count_ = 0;
  double long_average_count_ = 0;
  Time update_time_{};
};

}  // namespace nearcut
