#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "net/socket.h"

namespace nearcut {

/// The parts of an http:// or https:// URL.
struct ServerUrl {
  bool is_tls = false;
  /// The host and the optional port, as written.
  std::string authority;
  /// A name or an IP address, in lower case and without brackets.
  std::string host;
  std::uint16_t port = 0;
  /// The path and the query.
  std::string target;
};

[[nodiscard]] Result<ServerUrl> parse_server_url(std::string_view text);

struct ConnectOptions {
  /// Read for each connection, so that renewed certificates take effect.
  const TlsFiles& tls;
  /// The local IP address, or empty for any.
  const std::string& source_host;
  /// Covers name resolution and the TLS handshake too.
  std::chrono::milliseconds timeout;
  bool should_verify_server = true;
  /// If set, is polled every `poll_interval`.
  const std::function<bool()>& is_cancelled;
  std::chrono::milliseconds poll_interval{50};
};

/// Blocks until the connection and its TLS session are established. Returns
/// ErrorCode::failed_precondition if a certificate cannot be loaded or the server's is refused,
/// cancelled if `options.is_cancelled` returns true, and unavailable for other failures.
[[nodiscard]] Result<Socket> connect_to_server(const ServerUrl& url, const ConnectOptions& options);

}  // namespace nearcut
