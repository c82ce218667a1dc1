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

class Spool;

inline constexpr std::size_t kMaxJsonBodyBytes = kMebibyte;
/// On a node with a smaller `request` pool, one response at a time takes the whole pool, and the
/// rest of this size from the slack in the node's overhead.
inline constexpr std::size_t kMaxExclusiveResponseBytes = 8 * kMebibyte;

/// One request and its response, for one thread at a time. Reads and writes block, and return
/// ErrorCode::cancelled if the client disconnects or stalls, or the server stops.
///
/// An exchange has one reservation in the `request` pool. It never holds it while it waits for that
/// pool or for its client: bodies and unsent output are spooled instead (net/spool.h).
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
  /// Fills `destination` with the next bytes of the request body, which must arrive at 4 KiB/s.
  [[nodiscard]] virtual Status read_body(MutableByteSpan destination) = 0;
  /// Both read the whole body, or refuse it unread if it exceeds `max_bytes`. They set the
  /// exchange's reservation to cover their result.
  [[nodiscard]] Result<std::string> read_text(std::size_t max_bytes);
  [[nodiscard]] Result<Json> read_json(std::size_t max_bytes = kMaxJsonBodyBytes);

  /// Replaces the exchange's reservation, which lasts until the handler returns. A handler calls it
  /// before it builds something whose size depends on stored data. A larger size releases the old
  /// reservation first and then waits, for up to the stall timeout or, if `check_interruption` is
  /// given, until that fails. Returns ErrorCode::resource_exhausted if `byte_count` can never fit.
  [[nodiscard]] virtual Status reserve_memory(
      std::size_t byte_count, const std::function<Status()>& check_interruption = {}) = 0;
  /// Calls reserve_memory() for building a JSON response of about `text_bytes`, with at most the
  /// whole pool.
  [[nodiscard]] Status reserve_json_memory(std::size_t text_bytes);
  /// Returns the size of the `request` pool.
  [[nodiscard]] virtual std::size_t get_memory_limit_bytes() const = 0;
  /// Ends the reservation, then sends the output that was spooled while it was held.
  [[nodiscard]] virtual Status release_memory() = 0;
  /// Copies `bytes` that the handler must keep while it waits. The spool needs no reservation.
  [[nodiscard]] virtual Result<Spool> spool_bytes(ByteSpan bytes) = 0;

  /// Sets a response header, also for an error that the handler returns.
  virtual void set_header(std::string_view name, std::string_view value) = 0;
  /// Changes how long a read or write may make no progress.
  virtual void set_stall_timeout(std::chrono::milliseconds timeout) = 0;
  /// While a write is blocked, `check` is called every 100 ms; its error ends the response.
  virtual void set_interruption_check(std::function<Status()> check) = 0;

  /// Never waits for the client: what the socket does not take is sent after the handler returns.
  [[nodiscard]] virtual Status send_response(std::string_view content_type, std::string_view body,
                                             int http_status = 200) = 0;
  [[nodiscard]] Status send_json(const Json& body, int http_status = 200);

  /// Starts a response with status 200, chunked unless `content_length` is given. It ends when the
  /// handler returns; after an error it is cut off, so the client detects the truncation.
  [[nodiscard]] virtual Status begin_stream(std::string_view content_type,
                                            std::optional<std::uint64_t> content_length = {}) = 0;
  /// Sends the concatenation of `parts` at once.
  [[nodiscard]] virtual Status write_stream(std::initializer_list<ByteSpan> parts) = 0;
  /// Makes the next begin_stream() or write_stream(), if it is short, part of the write after it or
  /// of the response's end, which saves a packet.
  virtual void delay_next_write() = 0;
  /// Once writes have waited 100 ms for the client in total and `should_spool` returns true, they
  /// no longer wait, as far as the spool has room. The rest is sent after the handler returns.
  virtual void set_spool_condition(std::function<bool()> should_spool) = 0;

  /// Returns false once the client has disconnected or the server is stopping. Never blocks.
  [[nodiscard]] virtual bool is_client_connected() const = 0;

  /// Returns random hexadecimal digits, the same for all requests of one connection.
  [[nodiscard]] virtual const std::string& get_connection_id() const = 0;

  /// Returns true if the client runs on the server's host.
  [[nodiscard]] virtual bool is_client_local() const = 0;

  /// Returns the time since the kernel last received data on the connection.
  [[nodiscard]] virtual std::chrono::milliseconds get_idle_time() const = 0;

 protected:
  /// Returns the memory that a body and its processing need.
  using MemoryEstimator = std::size_t (*)(std::string_view body);

  [[nodiscard]] virtual Result<std::string> read_whole_body(std::size_t max_bytes,
                                                            MemoryEstimator estimate_memory) = 0;
};

}  // namespace nearcut
