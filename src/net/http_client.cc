#include "net/http_client.h"

#include <poll.h>

#include <array>
#include <boost/beast/http/basic_parser.hpp>
#include <list>
#include <mutex>

#include "base/text.h"
#include "net/server_connection.h"

namespace nearcut {
namespace {

namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;

/// Also limits the size of a response's headers.
constexpr std::size_t kBufferBytes = 16 * kKibibyte;
constexpr std::size_t kStreamBufferBytes = 256 * kKibibyte;
constexpr std::size_t kMaxIdleConnectionCount = 128;
/// A firewall may have dropped the state of a connection that has been idle for longer.
constexpr std::chrono::minutes kMaxIdleTime{2};

/// Passes the body on from the receive buffer, without a copy.
class ResponseParser final : public http::basic_parser</*isRequest=*/false> {
 public:
  explicit ResponseParser(const HttpRequest& request) : request_(request) {
    eager(true);
    skip(request.method == "HEAD");
    header_limit(kBufferBytes);
    body_limit(UINT64_MAX);
  }

  HttpResponse response;
  /// The result of HttpRequest::on_body.
  Status body_status;

 private:
  using Text = boost::beast::string_view;
  using ParserError = boost::beast::error_code;

  void on_response_impl(int status, Text, int, ParserError&) override { response.status = status; }

  void on_field_impl(http::field, Text name, Text value, ParserError&) override {
    response.headers.emplace(to_lower_case(name), value);
  }

  std::size_t on_body_impl(Text body, ParserError& error) override {
    if (request_.on_body && response.status / 100 == 2) {
      body_status = request_.on_body(as_byte_span(body));
    } else {
      response.body.append(body.data(), body.size());
    }
    if (!body_status) {
      error = http::error::need_buffer;
    }
    return body.size();
  }

  std::size_t on_chunk_body_impl(std::uint64_t, Text body, ParserError& error) override {
    return on_body_impl(body, error);
  }

  void on_request_impl(http::verb, Text, Text, int, ParserError&) override {}
  void on_header_impl(ParserError&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, ParserError&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, ParserError&) override {}
  void on_finish_impl(ParserError&) override {}

  const HttpRequest& request_;
};

Result<std::string> format_request_header(const HttpRequest& request, const ServerUrl& url) {
  HttpHeaders headers = request.headers;
  headers.emplace("Host", url.authority);
  if (!request.token.empty()) {
    headers.emplace("Authorization", "Bearer " + request.token);
  }
  const std::uint64_t body_bytes = request.body.size() + request.streamed_body_bytes;
  if (body_bytes > 0 || request.method == "POST" || request.method == "PUT") {
    headers.emplace("Content-Type", request.content_type);
    headers.emplace("Content-Length", std::to_string(body_bytes));
  }
  std::string text = fmt::format("{} {} HTTP/1.1\r\n", request.method, url.target);
  for (const auto& [name, value] : headers) {
    if (value.find_first_of("\r\n") != std::string::npos) {
      return make_error(ErrorCode::invalid_argument, "header '{}' contains a line break", name);
    }
    text += fmt::format("{}: {}\r\n", name, value);
  }
  return text + "\r\n";
}

Error describe_request_error(const HttpRequest& request, const Error& error) {
  return {error.code, fmt::format("{} {}: {}", request.method, request.url, error.message)};
}

/// One request on an open connection. It reads while it sends, because a server may answer before
/// it has read the body.
class HttpTransfer {
 public:
  HttpTransfer(Socket& socket, const HttpRequest& request, std::string_view header)
      : socket_(socket), request_(request), parts_{as_byte_span(header), request.body} {}

  Result<HttpResponse> run_transfer() {
    const Status status = exchange_bytes();
    NEARCUT_RETURN_IF_ERROR(parser_->body_status);
    if (!status) {
      return tl::make_unexpected(describe_request_error(request_, status.error()));
    }
    return std::move(parser_->response);
  }

  /// Requires that run_transfer() has succeeded.
  [[nodiscard]] bool can_reuse_connection() const {
    return !is_disconnected_ && unsent_parts_.empty() && unparsed_bytes_ == 0 &&
           parser_->keep_alive();
  }

  [[nodiscard]] bool was_closed_without_response() const {
    return is_disconnected_ && !has_received_bytes_;
  }

 private:
  Status exchange_bytes() {
    Clock::time_point poll_time = activity_time_;
    while (true) {
      const int write_events = send_bytes();
      NEARCUT_RETURN_IF_ERROR(refill_unsent_parts());
      int read_events = 0;
      if (write_events != 0 || unsent_parts_.empty()) {
        NEARCUT_ASSIGN_OR_RETURN(read_events, receive_bytes());
      }
      if (parser_->is_done()) {
        return {};
      }
      if (read_events != 0 || activity_time_ - poll_time >= request_.poll_interval) {
        poll_time = activity_time_;
        NEARCUT_RETURN_IF_ERROR(check_progress());
      }
      if (read_events != 0) {
        std::ignore = socket_.wait_for_events(read_events | write_events, request_.poll_interval);
      }
    }
  }

  /// Returns Transfer::awaited_events.
  int send_bytes() {
    if (unsent_parts_.empty()) {
      return 0;
    }
    const Result<Transfer> transfer = socket_.write_some(unsent_parts_);
    if (!transfer) {
      // The next reads return the server's response or an error.
      is_disconnected_ = true;
      unsent_parts_ = {};
      return 0;
    }
    if (transfer->byte_count > 0) {
      consume_bytes(unsent_parts_, transfer->byte_count);
      activity_time_ = Clock::now();
    }
    return transfer->awaited_events;
  }

  Status refill_unsent_parts() {
    if (!unsent_parts_.empty() || is_disconnected_ ||
        streamed_offset_ == request_.streamed_body_bytes) {
      return {};
    }
    streamed_piece_.resize(
        std::min(kStreamBufferBytes, request_.streamed_body_bytes - streamed_offset_));
    NEARCUT_RETURN_IF_ERROR(request_.read_streamed_body(streamed_offset_, streamed_piece_));
    streamed_offset_ += streamed_piece_.size();
    parts_.back() = streamed_piece_;
    unsent_parts_ = std::span(parts_).last(1);
    activity_time_ = Clock::now();
    return {};
  }

  /// Returns Transfer::awaited_events.
  Result<int> receive_bytes() {
    const Result<Transfer> transfer =
        socket_.read_some({buffer_.get() + unparsed_bytes_, buffer_bytes_ - unparsed_bytes_});
    if (!transfer) {
      is_disconnected_ = true;
      if (!parser_->is_header_done() || !parser_->need_eof()) {
        return tl::make_unexpected(transfer.error());
      }
      boost::beast::error_code ignored_error;
      parser_->put_eof(ignored_error);
      return 0;
    }
    if (transfer->byte_count > 0) {
      has_received_bytes_ = true;
      NEARCUT_RETURN_IF_ERROR(parse_bytes({buffer_.get(), unparsed_bytes_ + transfer->byte_count}));
      activity_time_ = Clock::now();
    }
    return transfer->awaited_events;
  }

  /// Moves an incomplete header at the end of `bytes` to the start of the buffer.
  Status parse_bytes(ByteSpan bytes) {
    boost::beast::error_code error;
    while (!error && !bytes.empty() && !parser_->is_done()) {
      bytes = bytes.subspan(parser_->put({bytes.data(), bytes.size()}, error));
      if (parser_->is_done() && parser_->response.status / 100 == 1) {
        parser_.emplace(request_);
      }
    }
    NEARCUT_RETURN_IF_ERROR(parser_->body_status);
    if (bytes.size() == buffer_bytes_) {
      error = http::error::header_limit;
    }
    if (error && error != http::error::need_more) {
      return make_error(ErrorCode::unavailable, "invalid HTTP response: {}", error.message());
    }
    std::memmove(buffer_.get(), bytes.data(), bytes.size());
    unparsed_bytes_ = bytes.size();
    return {};
  }

  [[nodiscard]] Status check_progress() const {
    if (Clock::now() - activity_time_ > request_.stall_timeout) {
      return make_error(ErrorCode::unavailable, "no response for {} ms",
                        request_.stall_timeout.count());
    }
    if (request_.is_cancelled && request_.is_cancelled()) {
      return make_error(ErrorCode::cancelled, "cancelled");
    }
    return {};
  }

  Socket& socket_;
  const HttpRequest& request_;
  std::array<ByteSpan, 2> parts_;
  std::span<ByteSpan> unsent_parts_{parts_};
  std::vector<std::byte> streamed_piece_;
  std::uint64_t streamed_offset_ = 0;
  const std::size_t buffer_bytes_ = request_.on_body ? kStreamBufferBytes : kBufferBytes;
  /// Uninitialized, so that the pages that a short response does not reach are not resident.
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  const std::unique_ptr<std::byte[]> buffer_{new std::byte[buffer_bytes_]};
  std::size_t unparsed_bytes_ = 0;
  std::optional<ResponseParser> parser_{std::in_place, request_};
  bool has_received_bytes_ = false;
  bool is_disconnected_ = false;
  Clock::time_point activity_time_ = Clock::now();
};

/// The idle connections of a client. Thread-safe.
class ConnectionPool {
 public:
  std::optional<Socket> take_connection(const ServerUrl& url) {
    const std::scoped_lock lock(mutex_);
    const Clock::time_point cutoff_time = Clock::now() - kMaxIdleTime;
    entries_.remove_if([&](const Entry& entry) { return entry.release_time < cutoff_time; });
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      if (entry->is_tls != url.is_tls || entry->authority != url.authority) {
        ++entry;
        continue;
      }
      Socket socket = std::move(entry->socket);
      entry = entries_.erase(entry);
      // An idle connection becomes readable when the server closes it.
      if (!socket.wait_for_events(POLLIN, /*timeout=*/{})) {
        return socket;
      }
    }
    return std::nullopt;
  }

  void release_connection(const ServerUrl& url, Socket socket) {
    const std::scoped_lock lock(mutex_);
    entries_.push_front({url.is_tls, url.authority, std::move(socket), Clock::now()});
    if (entries_.size() > kMaxIdleConnectionCount) {
      entries_.pop_back();
    }
  }

 private:
  struct Entry {
    bool is_tls;
    std::string authority;
    Socket socket;
    Clock::time_point release_time;
  };

  std::mutex mutex_;
  /// The most recently used connection is first.
  std::list<Entry> entries_;
};

}  // namespace

struct HttpClient::State {
  TlsFiles tls;
  std::string source_host;
  ConnectionPool connections;
};

HttpClient::HttpClient(TlsFiles tls, const std::string& source_host)
    : state_(std::make_shared<State>()) {
  state_->tls = std::move(tls);
  state_->source_host = source_host;
}

Result<HttpResponse> HttpClient::send_request(const HttpRequest& request) const {
  const auto describe_error = std::bind_front(describe_request_error, std::cref(request));
  NEARCUT_ASSIGN_OR_RETURN(const ServerUrl url,
                           parse_server_url(request.url).map_error(describe_error));
  NEARCUT_ASSIGN_OR_RETURN(const std::string header,
                           format_request_header(request, url).map_error(describe_error));
  for (std::optional<Socket> socket = state_->connections.take_connection(url);; socket.reset()) {
    const bool is_reused = socket.has_value();
    if (!is_reused) {
      const ConnectOptions options{.tls = state_->tls,
                                   .source_host = state_->source_host,
                                   .timeout = request.connect_timeout,
                                   .is_cancelled = request.is_cancelled,
                                   .poll_interval = request.poll_interval};
      NEARCUT_ASSIGN_OR_RETURN(socket, connect_to_server(url, options).map_error(describe_error));
    }
    HttpTransfer transfer(*socket, request, header);
    Result<HttpResponse> response = transfer.run_transfer();
    if (response && transfer.can_reuse_connection()) {
      state_->connections.release_connection(url, *std::move(socket));
      return response;
    }
    // The server may have closed an idle connection while the request was in transit.
    if (!is_reused || !transfer.was_closed_without_response()) {
      return response;
    }
  }
}

}  // namespace nearcut
