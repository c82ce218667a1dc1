#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/address.h"
#include "net/http_exchange.h"
#include "net/spool.h"
#include "net/tcp_flow.h"
#include "net/tls.h"
#include "net/user.h"

namespace nearcut {

/// Runs on the request's own thread and may block. An error or exception before the response has
/// started becomes a JSON error response. Success without a response gives status 204.
using HttpHandler = std::function<Status(HttpExchange&)>;

/// Maps the token of a request to its user. An error refuses the request.
using Authenticator = std::function<Result<User>(std::string_view token)>;

/// The role of a route that needs no token.
inline constexpr std::optional<Role> kPublicRoute;

struct HttpRouteSummary {
  std::string method;
  std::string pattern;
  std::optional<Role> required_role;
};

/// Adapts a route to clients that are not written for this server.
struct HttpRouteOptions {
  /// Requests above the user's request rate wait instead of failing, for clients that never retry.
  bool is_throttled = false;
  /// Replaces the JSON response for any failure of a request, also one before the handler.
  std::function<Status(HttpExchange&, const Error&)> send_error;
};

struct HttpServerOptions {
  Address listen_address;
  TlsContext tls;
  /// At this limit a new connection replaces the longest idle one, or else is refused.
  std::size_t max_connection_count = 512;
  /// Returns the part of `max_connection_count` whose memory has another use. Must not block.
  std::function<std::size_t()> count_reserved_connections = [] { return std::size_t{0}; };
  std::chrono::milliseconds stall_timeout{30000};
  /// Bounds the wait for the complete header of the next request.
  std::chrono::milliseconds idle_timeout{60000};
  /// The pool of HttpExchange::reserve_memory(). If it is null, there is no limit.
  MemoryBudget* request_memory = nullptr;
  SpoolOptions spool;
};

struct HttpServerStatistics {
  std::uint64_t connection_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t failed_request_count = 0;
};

/// An HTTP/1.1 server. A connection has a thread only from the arrival of a request's header to the
/// end of the response.
class HttpServer {
 public:
  /// Binds the listen address.
  [[nodiscard]] static Result<std::unique_ptr<HttpServer>> create(HttpServerOptions options);
  virtual ~HttpServer() = default;

  /// Adds a route before start(); the first match wins. In `pattern`, "{name}" matches one path
  /// segment and a final "{name...}" the rest of the path: "/v1/datasets/{dataset}".
  virtual void add_route(std::string_view method, std::string_view pattern,
                         std::optional<Role> required_role, HttpHandler handler,
                         HttpRouteOptions options = {}) = 0;

  virtual void start(Authenticator authenticator) = 0;

  /// Refuses new requests, gives running ones `grace_period` to finish, then disconnects them.
  virtual void close_connections(std::chrono::milliseconds grace_period) = 0;

  /// Closes all connections and waits for the handlers to return.
  virtual void stop() = 0;

  /// Calls `visitor` for each connection, with the user of its last authenticated request.
  /// `visitor` must not block or use the server.
  virtual void visit_connections(
      const std::function<void(const std::string& user_name, TcpFlow&)>& visitor) = 0;

  /// Returns a URL such as "http://127.0.0.1:7401".
  [[nodiscard]] virtual std::string get_url() const = 0;
  [[nodiscard]] virtual std::vector<HttpRouteSummary> list_routes() const = 0;
  [[nodiscard]] virtual HttpServerStatistics get_statistics() const = 0;
};

}  // namespace nearcut
