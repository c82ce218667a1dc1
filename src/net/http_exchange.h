#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/json.h"
#include "base/result.h"
#include "net/http.h"
#include "net/user.h"

namespace nearcut {

inline constexpr std::size_t kMaxJsonBodyBytes = kMebibyte;

/// One request and its response, for one thread at a time. Reads and writes block, and return
/// ErrorCode::cancelled if the client disconnects or stalls, or the server stops.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  /// Has no name and no roles on a public route.
  [[nodiscard]] virtual const User& get_user() const = 0;
  /// Returns the decoded value of {name}, which must be in the route's pattern.
  [[nodiscard]] virtual const std::string& get_path_parameter(std::string_view name) const = 0;
  /// Returns the text after '?', undecoded.
  [[nodiscard]] virtual std::string_view get_query_string() const = 0;
  [[nodiscard]] std::optional<std::string> find_query_parameter(std::string_view name) const;
  /// Ignores the letter case of `name`.
  [[nodiscard]] virtual std::optional<std::string> find_header(std::string_view name) const = 0;

  /// Returns the size of the request body. Requests with a chunked body are refused.
  [[nodiscard]] virtual std::uint64_t get_content_length() const = 0;
  /// Fills `destination` with the next bytes of the request body.
  [[nodiscard]] virtual Status read_body(MutableByteSpan destination) = 0;
  /// Both read the whole body, or refuse it unread if it exceeds `max_bytes`.
  [[nodiscard]] virtual Result<std::string> read_text(std::size_t max_bytes) = 0;
  [[nodiscard]] Result<Json> read_json(std::size_t max_bytes = kMaxJsonBodyBytes);

  /// Sets a response header, also for an error that the handler returns.
  virtual void set_header(std::string_view name, std::string_view value) = 0;
  /// Changes how long a read or write may make no progress.
  virtual void set_stall_timeout(std::chrono::milliseconds timeout) = 0;
  /// While a write is blocked, `check` is called every 100 ms; its error ends the response.
  virtual void set_interruption_check(std::function<Status()> check) = 0;

  [[nodiscard]] virtual Status send_response(std::string_view content_type, std::string_view body,
                                             int http_status = 200) = 0;
  [[nodiscard]] Status send_json(const Json& body, int http_status = 200);

  /// Starts a response with status 200, chunked unless `content_length` is given. It ends when the
  /// handler returns; after an error it is cut off, so the client detects the truncation.
  [[nodiscard]] virtual Status begin_stream(std::string_view content_type,
                                            std::optional<std::uint64_t> content_length = {}) = 0;
  /// Sends the concatenation of `parts` at once.
  [[nodiscard]] virtual Status write_stream(std::initializer_list<ByteSpan> parts) = 0;

  /// Returns false once the client has disconnected or the server is stopping. Never blocks.
  [[nodiscard]] virtual bool is_client_connected() const = 0;

 protected:
  /// Holds `byte_count` bytes of the server's body memory until the handler returns.
  [[nodiscard]] virtual Status reserve_request_memory(std::size_t byte_count) = 0;
};

}  // namespace nearcut
