#include "schedule/client_link_allocator.h"

#include <algorithm>

namespace nearcut {
namespace {

// journal/design/client-link.md explains these values.

constexpr std::chrono::microseconds kMinCongestedDelay{500};
constexpr auto kReportLifetime = 3 * kTrafficReportInterval;
constexpr double kIncreaseFactor = 1.25;
/// A limit above this multiple of the user's rate has no effect and is removed.
constexpr double kMaxLimitOverRate = 2;
/// Clients leave a gateway that sends nothing for a second.
constexpr double kMinConnectionBytesPerSecond = 64e3;
/// Connections in one queue have nearly the same round-trip time.
constexpr double kMaxSharedRoundTripRatio = 1.2;
constexpr std::size_t kMinSharingUserCount = 4;
/// Above 1, so that the limits of all users together do not empty the queue.
constexpr double kMaxRateOverMean = 1.2;

/// Each rate is its own weight, so users on slow links barely lower the mean.
class WeightedMeanRate {
 public:
  void add_rate(double bytes_per_second) {
    sum_ += bytes_per_second;
    square_sum_ += bytes_per_second * bytes_per_second;
  }

  /// Returns nothing if all rates are 0.
  [[nodiscard]] std::optional<double> find_multiple(double factor) const {
    return sum_ > 0 ? std::optional(factor * square_sum_ / sum_) : std::nullopt;
  }

 private:
  double sum_ = 0;
  double square_sum_ = 0;
};

/// Returns the mean rate of the users who may share the bottleneck of `user`, or nothing if none of
/// them has fewer connections.
std::optional<double> compute_fair_rate(const UserTraffic& user, const TrafficByUser& users) {
  WeightedMeanRate mean;
  bool has_advantage = false;
  for (const auto& [name, other] : users) {
    // A shared queue would delay both users.
    if (other.is_congested() && other.queueing_delay <= 2 * user.round_trip_time) {
      mean.add_rate(other.bytes_per_second);
      has_advantage |= other.backlogged_count < user.backlogged_count;
    }
  }
  return has_advantage ? mean.find_multiple(1) : std::nullopt;
}

/// Congestion control alone can give one connection twice the rate of the others in its queue.
/// Returns a limit for `user` if most congested users evidently share its queue.
std::optional<double> compute_shared_queue_limit(const UserTraffic& user,
                                                 const TrafficByUser& users) {
  std::size_t congested_count = 0;
  std::size_t sharing_count = 0;
  WeightedMeanRate mean;
  for (const auto& [name, other] : users) {
    const auto [min_time, max_time] = std::minmax(user.round_trip_time, other.round_trip_time);
    congested_count += other.is_congested() ? 1 : 0;
    if (other.is_congested() && max_time <= kMaxSharedRoundTripRatio * min_time) {
      ++sharing_count;
      mean.add_rate(other.bytes_per_second);
    }
  }
  if (sharing_count < kMinSharingUserCount || 2 * sharing_count <= congested_count) {
    return std::nullopt;
  }
  return mean.find_multiple(kMaxRateOverMean);
}

}  // namespace

void UserTraffic::add_traffic(const UserTraffic& other) {
  bytes_per_second += other.bytes_per_second;
  backlogged_count += other.backlogged_count;
  round_trip_time = std::max(round_trip_time, other.round_trip_time);
  queueing_delay = std::max(queueing_delay, other.queueing_delay);
  has_retransmitted |= other.has_retransmitted;
}

bool UserTraffic::is_congested() const {
  return backlogged_count > 0 && (has_retransmitted || queueing_delay >= kMinCongestedDelay);
}

void ClientLinkAllocator::record_traffic(const std::string& gateway_id, TrafficByUser traffic,
                                         Time now) {
  reports_by_gateway_[gateway_id] = {std::move(traffic), now};
}

void ClientLinkAllocator::update_limits(Time now) {
  std::erase_if(reports_by_gateway_,
                [&](const auto& entry) { return now - entry.second.time > kReportLifetime; });
  TrafficByUser users;
  for (const auto& [gateway_id, report] : reports_by_gateway_) {
    for (const auto& [name, traffic] : report.traffic) {
      users[name].add_traffic(traffic);
    }
  }
  std::map<std::string, Limit> limits;
  for (const auto& [name, user] : users) {
    std::optional<double> rate =
        user.is_congested() ? compute_fair_rate(user, users) : std::nullopt;
    if (!rate && user.is_congested()) {
      rate = compute_shared_queue_limit(user, users);
    }
    const auto previous = limits_by_user_.find(name);
    if (!rate && previous != limits_by_user_.end() &&
        previous->second.bytes_per_second < kMaxLimitOverRate * user.bytes_per_second) {
      rate = kIncreaseFactor * previous->second.bytes_per_second;
    }
    if (rate) {
      limits[name] = {*rate, std::max<std::int64_t>(user.backlogged_count, 1)};
    }
  }
  limits_by_user_ = std::move(limits);
}

std::optional<std::uint64_t> ClientLinkAllocator::find_connection_limit(
    const std::string& user_name) const {
  const auto entry = limits_by_user_.find(user_name);
  if (entry == limits_by_user_.end()) {
    return std::nullopt;
  }
  const auto& [bytes_per_second, connection_count] = entry->second;
  return static_cast<std::uint64_t>(std::max(
      kMinConnectionBytesPerSecond, bytes_per_second / static_cast<double>(connection_count)));
}

}  // namespace nearcut
