#include "schedule/client_link_allocator.h"

#include <algorithm>

namespace nearcut {
namespace {

// journal/client-link.md explains these values.

constexpr std::chrono::microseconds kMinCongestedDelay{500};
constexpr auto kReportLifetime = 3 * kTrafficReportInterval;
constexpr double kIncreaseFactor = 1.25;
/// A limit above this multiple of the user's rate has no effect and is removed.
constexpr double kMaxLimitOverRate = 2;
/// Clients leave a gateway that sends nothing for a second.
constexpr double kMinConnectionBytesPerSecond = 64e3;

/// Returns the mean rate of the users who may share the bottleneck of `user`, or nothing if none of
/// them has fewer connections. It is weighted by rate, so users on slow links barely lower it.
std::optional<double> compute_fair_rate(const UserTraffic& user, const TrafficByUser& users) {
  double sum = 0;
  double square_sum = 0;
  bool has_advantage = false;
  for (const auto& [name, other] : users) {
    // A shared queue would delay both users.
    if (other.is_congested() && other.queueing_delay <= 2 * user.round_trip_time) {
      sum += other.bytes_per_second;
      square_sum += other.bytes_per_second * other.bytes_per_second;
      has_advantage |= other.backlogged_count < user.backlogged_count;
    }
  }
  return has_advantage && sum > 0 ? std::optional(square_sum / sum) : std::nullopt;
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
