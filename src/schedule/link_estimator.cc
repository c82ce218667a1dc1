#include "schedule/link_estimator.h"

#include <algorithm>
#include <utility>

namespace nearcut::schedule {
namespace {

// journal/design/placement.md explains these values.

constexpr double kLoadSampleWeight = 0.2;
constexpr double kRateSampleWeight = 0.1;
constexpr double kMinSaturatedFraction = 0.8;
/// How long a node's throughput, and its threads, count after its last report.
constexpr std::chrono::milliseconds kLoadLifetime{500};
constexpr std::chrono::seconds kNodeLifetime{30};

/// Tasks overflow across the link only if it can add this fraction to the storage nodes'
/// throughput.
constexpr double kMinOverflowGain = 0.5;
/// The CPU time of encrypting, sending, receiving and decrypting a byte.
constexpr double kMinByteCostNanoseconds = 2;
/// A low rate may be due to a few nodes or to other traffic, so it restricts overflow only briefly.
constexpr std::chrono::seconds kLowRateLifetime{10};
/// After this much transfer time without saturation, overflow may load the link until it is
/// measured again. That costs less than a second of transfer.
constexpr double kMaxUnsaturatedSeconds = 20;
constexpr double kGigabitBytesPerSecond = 1.25e8;

}  // namespace

void LinkLoad::add_sample(const LinkSample& sample, std::chrono::duration<double> interval) {
  bytes_per_second += kLoadSampleWeight * (sample.sent_bytes / interval.count() - bytes_per_second);
  busy_fraction += kLoadSampleWeight * ((sample.is_busy ? 1 : 0) - busy_fraction);
}

void LinkEstimator::record_load(const std::string& node_id, LinkLoad load, std::size_t thread_count,
                                Time now) {
  reports_[node_id] = {load, thread_count, now};
}

void LinkEstimator::handle_tick(Time now) {
  const std::chrono::duration<double> interval = now - std::exchange(tick_time_, now);
  double throughput = 0;
  double busy_throughput = 0;
  std::size_t thread_count = 0;
  std::erase_if(reports_, [&](const auto& entry) {
    const NodeReport& report = entry.second;
    if (now - report.time <= kLoadLifetime) {
      throughput += report.load.bytes_per_second;
      busy_throughput += report.load.bytes_per_second * report.load.busy_fraction;
    }
    thread_count += report.thread_count;
    return now - report.time > kNodeLifetime;
  });
  bytes_per_second_ = std::max(bytes_per_second_, throughput);
  if (busy_throughput > kMinSaturatedFraction * throughput) {
    bytes_per_second_ += kRateSampleWeight * (throughput - bytes_per_second_);
    saturation_time_ = now;
    unsaturated_seconds_ = 0;
  } else {
    unsaturated_seconds_ +=
        throughput * interval.count() / std::max(bytes_per_second_, kGigabitBytesPerSecond);
  }
  if (thread_count > 0) {
    estimate_ = {saturation_time_ ? std::optional(bytes_per_second_) : std::nullopt,
                 compute_byte_cost(thread_count, now), saturation_time_ == now};
  }
}

double LinkEstimator::compute_byte_cost(std::size_t thread_count, Time now) const {
  if (unsaturated_seconds_ > kMaxUnsaturatedSeconds) {
    return kMinByteCostNanoseconds;
  }
  const double cost =
      std::max(kMinByteCostNanoseconds,
               kMinOverflowGain * static_cast<double>(thread_count) * 1e9 / bytes_per_second_);
  const bool is_recent = saturation_time_ && now - *saturation_time_ < kLowRateLifetime;
  return is_recent ? cost : std::min(cost, LinkEstimate().byte_cost_nanoseconds);
}

}  // namespace nearcut::schedule
