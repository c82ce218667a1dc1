#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

/// A numeric IPv4 or IPv6 address and a TCP port. Nodes never wait for a name server.
struct Address {
  std::string host = "127.0.0.1";
  /// A listener takes any free port if this is 0.
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

/// Parses "10.0.0.1:7400" or "[::1]:7400".
[[nodiscard]] Result<Address> parse_address(std::string_view text);

[[nodiscard]] std::string format_address(const Address& address);

[[nodiscard]] bool is_ip_address(const std::string& host);

/// Requires an IP address.
[[nodiscard]] bool is_loopback_host(const std::string& host);

}  // namespace nearcut
