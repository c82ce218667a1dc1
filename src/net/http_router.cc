#include "net/http_router.h"

#include <thread>

#include "base/base64.h"
#include "base/log.h"
#include "base/text.h"

namespace nearcut {
namespace {

/// Removes the leading slash and the first segment from `path`, and returns that segment.
std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(1, path.find('/', 1) - 1);
  path.remove_prefix(segment.size() + 1);
  return segment;
}

std::optional<PathParameters> match_path(std::string_view pattern, std::string_view path) {
  PathParameters parameters;
  while (pattern.starts_with('/') && path.starts_with('/')) {
    const std::string_view expected = take_segment(pattern);
    if (expected.ends_with("...}")) {
      parameters.emplace(expected.substr(1, expected.size() - 5),
                         decode_url_component(path.substr(1)));
      return parameters;
    }
    const std::string_view segment = take_segment(path);
    if (expected.starts_with('{') && !segment.empty()) {
      parameters.emplace(expected.substr(1, expected.size() - 2), decode_url_component(segment));
    } else if (segment != expected) {
      return std::nullopt;
    }
  }
  return pattern.empty() && path.empty() ? std::optional(parameters) : std::nullopt;
}

bool is_route_method(const HttpRoute& route, std::string_view method) {
  return route.method == method || (route.method == "GET" && method == "HEAD");
}

bool is_safe_method(std::string_view method) { return method == "GET" || method == "HEAD"; }

/// OPeNDAP clients know only basic authentication, so the token may be its password. Browsers add
/// such credentials to other sites' requests, so they count only for methods that change nothing.
Result<std::string> extract_token(const HttpSession& session) {
  const std::string header = session.find_header("authorization").value_or("");
  const std::string scheme = to_lower_case(header.substr(0, header.find(' ')));
  const std::string credentials(trim_whitespace(std::string_view(header).substr(scheme.size())));
  if (scheme == "bearer") {
    return credentials;
  }
  if (scheme == "basic" && is_safe_method(session.get_method())) {
    const std::string name_and_password = decode_base64(credentials).value_or("");
    return name_and_password.substr(name_and_password.find(':') + 1);
  }
  return make_error(ErrorCode::unauthenticated,
                    "the request has no token; send the header 'Authorization: Bearer TOKEN'");
}

Result<User> authenticate_request(const HttpRoute& route, const Authenticator& authenticator,
                                  const HttpSession& session) {
  constexpr std::chrono::milliseconds kRetryInterval{20};
  NEARCUT_ASSIGN_OR_RETURN(const std::string token, extract_token(session));
  Result<User> user = authenticator(token);
  while (!user && user.error().code == ErrorCode::resource_exhausted &&
         route.options.is_throttled && session.is_client_connected()) {
    std::this_thread::sleep_for(kRetryInterval);
    user = authenticator(token);
  }
  return user;
}

Status authorize_request(const HttpRoute& route, Role role, const Authenticator& authenticator,
                         HttpSession& session) {
  Result<User> user = authenticate_request(route, authenticator, session);
  if (!user) {
    if (user.error().code == ErrorCode::unauthenticated) {
      const bool offers_basic =
          is_safe_method(session.get_method()) && !session.find_header("authorization");
      session.set_header("WWW-Authenticate",
                         fmt::format("{} realm=\"nearcut\"", offers_basic ? "Basic" : "Bearer"));
    } else {
      session.set_header("Retry-After", "1");
    }
    return tl::make_unexpected(user.error());
  }
  if (!user->has_role(role)) {
    return make_error(ErrorCode::permission_denied, "user '{}' lacks the role '{}' for {} {}",
                      user->name, get_role_name(role), session.get_method(), session.get_path());
  }
  session.set_user(*std::move(user));
  return {};
}

/// Reserves memory for the route's largest response so far, so that a handler that declares nothing
/// still cannot build more responses at once than the pool holds.
Status run_handler(const HttpRoute& route, HttpSession& session) {
  std::size_t max_bytes = *route.max_response_bytes;
  if (session.get_content_length() == 0) {
    NEARCUT_RETURN_IF_ERROR(session.reserve_json_memory(max_bytes));
  }
  Status status = route.handler(session);
  while (
      max_bytes < session.get_response_bytes() &&
      !route.max_response_bytes->compare_exchange_weak(max_bytes, session.get_response_bytes())) {
  }
  return status;
}

Status run_route(const HttpRoute& route, const Authenticator& authenticator, HttpSession& session) {
  try {
    if (route.required_role) {
      NEARCUT_RETURN_IF_ERROR(
          authorize_request(route, *route.required_role, authenticator, session));
    }
    return run_handler(route, session);
  } catch (const std::exception& exception) {
    const Status status = make_error(ErrorCode::internal, "{} {} failed: {}", route.method,
                                     route.pattern, exception.what());
    log_error("{}", status.error().message);
    return status;
  }
}

}  // namespace

Status dispatch_request(const std::vector<HttpRoute>& routes, const Authenticator& authenticator,
                        HttpSession& session) {
  const std::string& method = session.get_method();
  std::vector<std::string> allowed_methods;
  for (const HttpRoute& route : routes) {
    if (auto parameters = match_path(route.pattern, session.get_path())) {
      if (is_route_method(route, method)) {
        session.set_path_parameters(*std::move(parameters));
        return run_route(route, authenticator, session);
      }
      allowed_methods.push_back(route.method);
    }
  }
  if (allowed_methods.empty()) {
    return make_error(ErrorCode::not_found, "unknown path '{}'", session.get_path());
  }
  session.set_error_status(405);
  session.set_header("Allow", join_names(allowed_methods));
  return make_error(ErrorCode::invalid_argument, "path '{}' has no method {}; valid methods: {}",
                    session.get_path(), method, join_names(allowed_methods));
}

Status send_route_error(const std::vector<HttpRoute>& routes, Error error, HttpSession& session) {
  for (const HttpRoute& route : routes) {
    if (!route.options.send_error || !is_route_method(route, session.get_method())) {
      continue;
    }
    if (auto parameters = match_path(route.pattern, session.get_path())) {
      session.set_path_parameters(*std::move(parameters));
      return route.options.send_error(session, error);
    }
  }
  return tl::make_unexpected(std::move(error));
}

}  // namespace nearcut
