#include "gateway/link_bottlenecks.h"

#include <algorithm>

#include "schedule/client_link_allocator.h"

namespace nearcut {
namespace {

// journal/result-compression.md explains these values.

/// Decompressing at this rate costs a client little, and behind a tunnel or a proxy a slow link
/// looks like a slow receiver.
constexpr double kSlowBytesPerSecond = 100e6;
constexpr double kMinTransferFraction = 0.9;
/// Fewer consecutive samples may be a burst, or a client that syncs its file.
constexpr int kMinLimitedSampleCount = 3;
/// Compression may remove the bottleneck, so the evidence must last much longer than it takes to
/// collect.
constexpr int kMaxAge = 300;

}  // namespace

bool is_link_limited(const TcpSample& sample, std::chrono::duration<double> interval) {
  const UserTraffic traffic{static_cast<double>(sample.acknowledged_bytes) / interval.count(),
                            /*backlogged_count=*/1, sample.round_trip_time, sample.queueing_delay,
                            sample.has_retransmitted};
  return sample.has_unsent_bytes && sample.acknowledged_bytes > 0 &&
         (traffic.bytes_per_second < kSlowBytesPerSecond ||
          (traffic.is_congested() && sample.transfer_time >= kMinTransferFraction * interval));
}

void LinkBottlenecks::record_samples(const std::set<std::string>& limited_user_names) {
  for (auto& [user_name, history] : histories_by_user_) {
    ++history.age;
  }
  for (const std::string& user_name : limited_user_names) {
    History& history = histories_by_user_[user_name];
    history = {std::min(history.limited_sample_count + 1, kMinLimitedSampleCount)};
  }
  std::erase_if(histories_by_user_, [this](const auto& entry) {
    return entry.second.age > (has_user(entry.first) ? kMaxAge : 0);
  });
}

bool LinkBottlenecks::has_user(const std::string& user_name) const {
  const auto entry = histories_by_user_.find(user_name);
  return entry != histories_by_user_.end() &&
         entry->second.limited_sample_count == kMinLimitedSampleCount;
}

}  // namespace nearcut
