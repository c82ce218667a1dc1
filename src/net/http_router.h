#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "net/http_server.h"
#include "net/http_session.h"

namespace nearcut {

struct HttpRoute : HttpRouteSummary {
  HttpHandler handler;
  HttpRouteOptions options;
  /// The largest body that the handler has passed to send_response().
  std::shared_ptr<std::atomic<std::size_t>> max_response_bytes =
      std::make_shared<std::atomic<std::size_t>>(0);
};

/// Finds the route of the session's request, checks the user's role, and runs the handler.
[[nodiscard]] Status dispatch_request(const std::vector<HttpRoute>& routes,
                                      const Authenticator& authenticator, HttpSession& session);

/// Calls the HttpRouteOptions::send_error of the request's route, or else returns `error`.
[[nodiscard]] Status send_route_error(const std::vector<HttpRoute>& routes, Error error,
                                      HttpSession& session);

}  // namespace nearcut
