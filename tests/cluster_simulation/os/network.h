#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <utility>

#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {

struct Endpoint {
  /// See Process::host.
  int host = 0;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

/// The conditions of the in-memory TCP network, which may change at any time.
struct NetworkConditions {
  Duration max_latency = 1ms;
  /// The most bytes that a socket may have in flight and unread.
  std::size_t window_bytes = 1 << 20;
  /// One in this many segments is delayed by up to `max_delay`, or resets its connection.
  std::int64_t delay_period = 0;
  std::int64_t reset_period = 0;
  Duration max_delay = 15s;
  /// Pairs of a source and a destination host. Their segments arrive once the pair is removed, even
  /// if the sender has closed its socket.
  std::multiset<std::pair<int, int>> blocked_links;
  /// Receives the bytes that a client has sent when the server starts to respond to them.
  std::function<void(const Endpoint& server, const std::string& request)> observe_request;
};

[[nodiscard]] NetworkConditions& get_network_conditions();

/// Returns the IP address of `host`. No real socket is ever opened.
[[nodiscard]] std::string format_host(int host);

}  // namespace nearcut::cluster_simulation
