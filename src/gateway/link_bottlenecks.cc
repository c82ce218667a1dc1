#include "gateway/link_bottlenecks.h"

#include <algorithm>

#include "schedule/client_link_allocator.h"

namespace nearcut {
namespace {

// journal/design/result-compression.md explains these values.

/// Decompressing at this rate costs a client little, and behind a tunnel or a proxy a slow link
/// looks like a slow receiver.
constexpr double kSlowBytesPerSecond = 100e6;
/// Below 1 because the kernel counts in ticks of up to 10 ms.
constexpr double kMinBusyFraction = 0.9;
constexpr double kRateSampleWeight = 0.2;
/// A link cannot deliver this multiple of its rate.
constexpr double kRefutingRateFactor = 2;
/// Fewer consecutive samples may be a burst, or a client that syncs its file.
constexpr int kMinLimitedSampleCount = 3;
/// Compression may remove the bottleneck, so the evidence must last much longer than it takes to
/// collect.
constexpr int kMaxAge = 300;

/// A smaller body may fit in the socket buffers of a tunnel, and then never reveals a slow link.
constexpr std::uint64_t kMinMeasurableBodyBytes = 8 * kMebibyte;

}  // namespace

void UserLinkSample::add_connection(const TcpSample& sample,
                                    std::chrono::duration<double> interval) {
  const UserTraffic traffic{static_cast<double>(sample.acknowledged_bytes) / interval.count(),
                            /*backlogged_count=*/1, sample.round_trip_time, sample.queueing_delay,
                            sample.has_retransmitted};
  bytes_per_second += traffic.bytes_per_second;
  if (sample.has_unsent_bytes && sample.acknowledged_bytes > 0) {
    is_backlogged |= sample.busy_time >= kMinBusyFraction * interval;
    is_congested |= traffic.is_congested() && sample.transfer_time >= kMinBusyFraction * interval;
  }
}

ClientLinkState UserLinkSample::classify_link() const {
  if (bytes_per_second < kSlowBytesPerSecond) {
    return is_backlogged ? ClientLinkState::slow : ClientLinkState::unknown;
  }
  return is_congested ? ClientLinkState::saturated : ClientLinkState::fast;
}

void LinkBottlenecks::record_samples(const std::map<std::string, UserLinkSample>& samples_by_user) {
  using enum ClientLinkState;
  for (const auto& [user_name, sample] : samples_by_user) {
    histories_by_user_.try_emplace(user_name);
    update_measured_rate(user_name, sample);
  }
  for (auto& [user_name, history] : histories_by_user_) {
    const auto sample = samples_by_user.find(user_name);
    const auto state = sample == samples_by_user.end() ? unknown : sample->second.classify_link();
    const int previous_count = state == history.sampled_state ? history.sample_count : 0;
    history.sample_count = std::min(previous_count + 1, kMinLimitedSampleCount);
    history.sampled_state = state;
    ++history.age;
    // One fast sample refutes a slow link, but not a saturated one.
    if (state == fast ? history.state != saturated
                      : state != unknown && history.sample_count == kMinLimitedSampleCount) {
      history.state = state;
      history.age = 0;
    }
  }
  std::erase_if(histories_by_user_, [](const auto& entry) { return entry.second.age > kMaxAge; });
}

void LinkBottlenecks::update_measured_rate(const std::string& user_name,
                                           const UserLinkSample& sample) {
  if (const auto rate = find_measured_rate(user_name);
      rate && sample.bytes_per_second > kRefutingRateFactor * *rate) {
    measured_rates_by_user_.erase(user_name);
  }
  if (sample.is_congested) {
    double& rate =
        measured_rates_by_user_.try_emplace(user_name, sample.bytes_per_second).first->second;
    rate += kRateSampleWeight * (sample.bytes_per_second - rate);
  }
}

std::optional<double> LinkBottlenecks::find_measured_rate(const std::string& user_name) const {
  const auto entry = measured_rates_by_user_.find(user_name);
  return entry == measured_rates_by_user_.end() ? std::nullopt : std::optional(entry->second);
}

ClientLinkState LinkBottlenecks::get_link_state(const std::string& user_name) const {
  const auto entry = histories_by_user_.find(user_name);
  return entry == histories_by_user_.end() ? ClientLinkState::unknown : entry->second.state;
}

CompressionEffort select_compression_effort(ClientLinkState state, bool is_client_local) {
  if (state == ClientLinkState::slow) {
    return CompressionEffort::high;
  }
  if (is_client_local) {
    return CompressionEffort::none;
  }
  return state == ClientLinkState::saturated ? CompressionEffort::high : CompressionEffort::low;
}

bool should_encode_content(ClientLinkState state, bool is_client_local, std::uint64_t body_bytes) {
  return state == ClientLinkState::unknown
             ? !is_client_local || body_bytes < kMinMeasurableBodyBytes
             : state == ClientLinkState::slow;
}

}  // namespace nearcut
