#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace nearcut {

/// The responses that one or more gateways are sending to a user.
struct UserTraffic {
  double bytes_per_second = 0;
  /// The connections that the network or their pacing limits, not the query or the client.
  std::int64_t backlogged_count = 0;
  /// The maximum over the backlogged connections.
  std::chrono::microseconds round_trip_time{};
  std::chrono::microseconds queueing_delay{};
  bool has_retransmitted = false;

  void add_traffic(const UserTraffic& other);
  [[nodiscard]] bool is_congested() const;
};

using TrafficByUser = std::map<std::string, UserTraffic>;

inline constexpr std::chrono::milliseconds kTrafficReportInterval{100};

/// TCP divides a congested link between connections. This class limits the users who have more
/// connections than others to the rate of an average user, and the other users of a shared queue to
/// a little more. It knows no topology: a limit is lifted when it leaves the user's own path
/// uncongested. The state is soft. Performs no I/O; not thread-safe.
class ClientLinkAllocator {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// Replaces the gateway's previous report.
  void record_traffic(const std::string& gateway_id, TrafficByUser traffic, Time now);
  /// Call it every kTrafficReportInterval.
  void update_limits(Time now);

  /// Returns the bytes per second of each of the user's connections, if they are limited.
  [[nodiscard]] std::optional<std::uint64_t> find_connection_limit(
      const std::string& user_name) const;

 private:
  struct Report {
    TrafficByUser traffic;
    Time time;
  };

  struct Limit {
    double bytes_per_second = 0;
    std::int64_t connection_count = 1;
  };

  std::map<std::string, Report> reports_by_gateway_;
  std::map<std::string, Limit> limits_by_user_;
};

}  // namespace nearcut
