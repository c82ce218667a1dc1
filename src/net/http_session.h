#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "memory/memory_budget.h"
#include "net/http_exchange.h"
#include "net/http_server.h"
#include "net/socket.h"

namespace nearcut {

using PathParameters = std::map<std::string, std::string, std::less<>>;

/// The server's side of HTTP/1.1 on one connection, one exchange at a time.
class HttpSession final : public HttpExchange {
 public:
  /// The arguments must outlive the session.
  HttpSession(Socket& socket, const HttpServerOptions& options, SpoolStore& spools)
      : socket_(socket), options_(options), spools_(spools) {}

  /// Starts the next exchange and returns 0 if its header has arrived, and else the poll(2) events
  /// to wait for. Never blocks. Returns ErrorCode::cancelled if the connection has ended. Unless
  /// the socket `is_ready`, it saves the system call that would most likely find no input.
  [[nodiscard]] Result<int> read_request_header(bool is_ready);

  /// Completes the response according to the handler's `status`. Returns whether the connection
  /// can carry another request.
  [[nodiscard]] bool finish_exchange(Status status);

  [[nodiscard]] const std::string& get_method() const { return exchange_.method; }
  [[nodiscard]] std::string_view get_path() const;
  void set_user(User user) { exchange_.user = std::move(user); }
  void set_path_parameters(PathParameters values) { exchange_.path_parameters = std::move(values); }
  /// Overrides the HTTP status that follows from the code of the exchange's error.
  void set_error_status(int http_status) { exchange_.error_status = http_status; }
  /// Returns the size of the body that was passed to send_response().
  [[nodiscard]] std::size_t get_response_bytes() const { return exchange_.response_bytes; }
  [[nodiscard]] std::size_t get_memory_limit_bytes() const override;

  const User& get_user() const override { return exchange_.user; }
  const std::string& get_path_parameter(std::string_view name) const override;
  std::string_view get_query_string() const override;
  std::optional<std::string> find_header(std::string_view name) const override;
  std::uint64_t get_content_length() const override { return exchange_.content_length; }
  Status read_body(MutableByteSpan destination) override;
  Status reserve_memory(std::size_t byte_count,
                        const std::function<Status()>& check_interruption) override;
  Status release_memory() override;
  Result<Spool> spool_bytes(ByteSpan bytes) override;
  void set_header(std::string_view name, std::string_view value) override;
  void set_interruption_check(std::function<Status()> check) override {
    exchange_.check_interruption = std::move(check);
  }
  void set_stall_timeout(std::chrono::milliseconds timeout) override {
    exchange_.stall_timeout = timeout;
  }
  Status send_response(std::string_view content_type, std::string_view body,
                       int http_status) override;
  Status begin_stream(std::string_view content_type,
                      std::optional<std::uint64_t> content_length) override;
  Status write_stream(std::initializer_list<ByteSpan> parts) override;
  void delay_next_write() override { exchange_.is_next_write_delayed = true; }
  void set_spool_condition(std::function<bool()> should_spool) override {
    exchange_.should_spool = std::move(should_spool);
  }
  bool is_client_connected() const override;
  const std::string& get_connection_id() const override { return connection_id_; }
  bool is_client_local() const override { return socket_.is_peer_local(); }
  std::chrono::milliseconds get_idle_time() const override;

 private:
  /// What a write does when the socket is full.
  enum class WritePolicy : std::uint8_t { stop, wait, wait_unless_spooling };

  struct ExchangeState {
    std::function<Status()> check_interruption;
    std::chrono::milliseconds stall_timeout{};
    std::string method;
    std::string target;
    HttpHeaders request_headers;
    std::uint64_t content_length = 0;
    std::uint64_t unread_body_bytes = 0;
    bool is_http_1_0 = false;
    bool is_keep_alive = false;
    bool is_continue_expected = false;
    User user;
    PathParameters path_parameters;
    /// How far the body is behind its minimum rate.
    std::chrono::nanoseconds body_delay{};
    Reservation reservation;
    bool is_waiting_for_memory = false;

    HttpHeaders response_headers;
    std::optional<int> error_status;
    bool is_response_started = false;
    bool is_chunked = false;
    std::uint64_t unsent_body_bytes = 0;
    std::size_t response_bytes = 0;
    /// Written bytes that the socket has not accepted yet.
    std::vector<Spool> spooled_output;
    /// The part of the first spool that the socket has accepted.
    std::size_t sent_spool_bytes = 0;
    bool is_next_write_delayed = false;
    std::string delayed_output;
    std::function<bool()> should_spool;
    /// Stays true once `should_spool` has returned true.
    bool is_spooling = false;
    std::chrono::nanoseconds blocked_time{};
  };

  Result<std::string> read_whole_body(std::size_t max_bytes,
                                      MemoryEstimator estimate_memory) override;
  /// Returns false if `input_` has only a part of the header.
  Result<bool> parse_request_header();
  Result<Spool> spool_body();
  Result<std::size_t> read_body_part(MutableByteSpan destination);
  Status reserve_body_memory(std::size_t byte_count);
  Result<std::size_t> read_some(MutableByteSpan destination,
                                std::chrono::steady_clock::time_point deadline);
  Result<bool> wait_until_writable(int poll_events, WritePolicy policy);
  Status write_to_socket(std::span<ByteSpan>& parts, WritePolicy policy);
  Status spool_output(std::span<ByteSpan>& parts, std::size_t min_capacity_bytes);
  Status write_or_spool(std::vector<ByteSpan> parts);
  Status send_spooled_output(WritePolicy policy);
  Status write_all(std::vector<ByteSpan> parts);
  Result<std::string> start_response(int http_status, std::string_view content_type,
                                     std::optional<std::uint64_t> content_length);
  Status end_response(const Status& status);
  void discard_input();

  Socket& socket_;
  const HttpServerOptions& options_;
  SpoolStore& spools_;
  const std::string connection_id_ = generate_random_hex(/*byte_count=*/8);
  /// Received bytes that are not consumed yet.
  std::string input_;
  bool has_write_failed_ = false;
  ExchangeState exchange_;
};

}  // namespace nearcut
