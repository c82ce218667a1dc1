#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/json.h"
#include "base/result.h"
#include "net/http.h"
#include "net/tls.h"

namespace nearcut {

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  /// Sent as a bearer token unless empty.
  std::string token;
  HttpHeaders headers;
  std::string_view content_type = kJsonContentType;
  /// Not copied.
  ByteSpan body;
  /// The number of further bytes of the body, which `read_streamed_body` supplies piece by piece,
  /// and again for each retry. Its error ends the request.
  std::uint64_t streamed_body_bytes = 0;
  std::function<Status(std::uint64_t offset, MutableByteSpan piece)> read_streamed_body;
  std::chrono::milliseconds connect_timeout{2000};
  /// Bounds the time in which no byte is sent or received. Time in `on_body` does not count.
  std::chrono::milliseconds stall_timeout{30000};
  /// If set, receives the body of a 2xx response piece by piece, in place of HttpResponse::body.
  /// Its error ends the request and is returned.
  std::function<Status(ByteSpan)> on_body;
  /// If set, is polled every `poll_interval`; true ends the request with ErrorCode::cancelled.
  std::function<bool()> is_cancelled;
  std::chrono::milliseconds poll_interval{50};
};

struct HttpResponse {
  int status = 0;
  HttpHeaders headers;
  std::string body;
};

/// Returns the server's error unless the status is 2xx.
[[nodiscard]] Status check_response(const HttpResponse& response);

/// Returns the server's error, or the parsed body, which is null if it is empty.
[[nodiscard]] Result<Json> parse_json_response(const HttpResponse& response);

/// A blocking HTTP client that reuses connections. It ignores proxy variables and follows no
/// redirects. Thread-safe; copies share their connections.
class HttpClient {
 public:
  /// Without `tls.ca_file`, servers are verified against the system's authorities. Connections
  /// come from the IP address `source_host` if it is set.
  explicit HttpClient(TlsFiles tls = {}, const std::string& source_host = {});

  /// Returns a complete response of any status. Returns ErrorCode::unavailable if the connection
  /// fails, stalls or ends early, and failed_precondition if the server's certificate is refused.
  [[nodiscard]] Result<HttpResponse> send_request(const HttpRequest& request) const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace nearcut
