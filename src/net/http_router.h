#pragma once

#include <vector>

#include "net/http_server.h"
#include "net/http_session.h"

namespace nearcut {

struct HttpRoute : HttpRouteSummary {
  HttpHandler handler;
};

/// Finds the route of the session's request, checks the user's role, and runs the handler.
[[nodiscard]] Status dispatch_request(const std::vector<HttpRoute>& routes,
                                      const Authenticator& authenticator, HttpSession& session);

}  // namespace nearcut
