#include "net/address.h"

#include <arpa/inet.h>

#include <charconv>

namespace nearcut {

Result<Address> parse_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const std::string_view host = text.substr(0, colon);
  const std::string_view port = text.substr(colon + 1);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  Address address{.host = std::string(is_ipv6 ? host.substr(1, host.size() - 2) : host)};
  const auto [port_end, port_error] = std::from_chars(port.begin(), port.end(), address.port);
  in6_addr bytes{};
  if (port_error != std::errc() || port_end != port.end() ||
      inet_pton(is_ipv6 ? AF_INET6 : AF_INET, address.host.c_str(), &bytes) != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid address '{}': expected a numeric IP address and a port, such as "
                      "10.0.0.1:7400 or [::1]:7400",
                      text);
  }
  return address;
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

bool is_ip_address(const std::string& host) {
  return parse_address(format_address({.host = host})).has_value();
}

bool is_loopback_host(const std::string& host) { return host.starts_with("127.") || host == "::1"; }

}  // namespace nearcut
