#include "net/http_session.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "base/text.h"

namespace nearcut {
namespace {

namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxRequestHeaderBytes = 16 * kKibibyte;
constexpr std::size_t kReadBufferBytes = 2 * kKibibyte;
/// At least one TLS record, because OpenSSL repeats a blocked write only with all of its bytes.
constexpr std::size_t kCopyBufferBytes = 16 * kKibibyte;
/// A reservation up to this size counts as part of its connection's memory.
constexpr std::size_t kMaxUnreservedBytes = 16 * kKibibyte;
constexpr std::int64_t kMinBodyBytesPerSecond = 4 * kKibibyte;
constexpr std::chrono::milliseconds kInterruptionCheckInterval{100};
constexpr std::chrono::milliseconds kMinBlockedTimeBeforeSpooling{100};
/// Bounds the number of files of a spooled stream.
constexpr std::size_t kStreamSpoolBytes = 16 * kMebibyte;
constexpr std::size_t kMaxDelayedBytes = 4 * kKibibyte;
constexpr std::chrono::seconds kDiscardTimeout{2};
constexpr std::string_view kLineEnd = "\r\n";

tl::unexpected<Error> make_disconnection_error(std::string_view reason) {
  return make_error(ErrorCode::cancelled, "lost the connection to the client: {}", reason);
}

std::size_t count_bytes(std::span<const ByteSpan> parts) {
  std::size_t byte_count = 0;
  for (const ByteSpan part : parts) {
    byte_count += part.size();
  }
  return byte_count;
}

Status check_memory_limit(std::string_view subject, std::size_t required_bytes,
                          std::size_t limit_bytes) {
  if (required_bytes > limit_bytes) {
    return make_error(ErrorCode::resource_exhausted,
                      "the {} can never fit in the pool 'request': required_bytes={} exceeds "
                      "limit_bytes={}; reduce its size, or raise the node's memory",
                      subject, required_bytes, limit_bytes);
  }
  return {};
}

}  // namespace

Result<int> HttpSession::read_request_header(bool is_ready) {
  exchange_ = {.stall_timeout = options_.stall_timeout};
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const bool is_complete, parse_request_header());
    if (is_complete) {
      return 0;
    }
    // A TLS session may hold input that the kernel no longer reports.
    if (!is_ready && socket_.get_tls_session() == nullptr) {
      return POLLIN;
    }
    std::array<std::byte, kReadBufferBytes> buffer;
    const Result<Transfer> transfer = socket_.read_some(buffer);
    if (!transfer) {
      return make_disconnection_error(transfer.error().message);
    }
    if (transfer->byte_count == 0) {
      return transfer->awaited_events;
    }
    input_ += as_string_view({buffer.data(), transfer->byte_count});
  }
}

Result<bool> HttpSession::parse_request_header() {
  if (input_.empty()) {
    return false;
  }
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestHeaderBytes);
  parser.body_limit(UINT64_MAX);
  boost::system::error_code error;
  const std::size_t parsed_bytes = parser.put(boost::asio::buffer(input_), error);
  // The parser applies its limit to the request line and to the fields, not to their sum.
  if (error == http::error::header_limit ||
      (parser.is_header_done() ? parsed_bytes : input_.size()) > kMaxRequestHeaderBytes) {
    set_error_status(431);
    return make_error(ErrorCode::invalid_argument, "the request header exceeds the limit of {}",
                      format_byte_size(kMaxRequestHeaderBytes));
  }
  if (error == http::error::need_more) {
    return false;
  }
  if (error) {
    return make_error(ErrorCode::invalid_argument, "malformed HTTP request: {}", error.message());
  }
  input_.erase(0, parsed_bytes);
  if (parser.get().count(http::field::transfer_encoding) > 0) {
    set_error_status(411);
    return make_error(ErrorCode::invalid_argument,
                      "a request body needs Content-Length; Transfer-Encoding is not supported");
  }
  exchange_.method = parser.get().method_string();
  exchange_.target = parser.get().target();
  for (const auto& field : parser.get()) {
    exchange_.request_headers.emplace(to_lower_case(field.name_string()), field.value());
  }
  exchange_.content_length = exchange_.unread_body_bytes = parser.content_length().value_or(0);
  exchange_.is_http_1_0 = parser.get().version() < 11;
  exchange_.is_keep_alive = parser.keep_alive() && !exchange_.is_http_1_0;
  exchange_.is_continue_expected =
      to_lower_case(find_header("expect").value_or("")) == "100-continue";
  return true;
}

std::string_view HttpSession::get_path() const {
  return std::string_view(exchange_.target).substr(0, exchange_.target.find('?'));
}

std::string_view HttpSession::get_query_string() const {
  const std::string_view target = exchange_.target;
  return target.substr(std::min(get_path().size() + 1, target.size()));
}

const std::string& HttpSession::get_path_parameter(std::string_view name) const {
  return exchange_.path_parameters.at(std::string(name));
}

std::optional<std::string> HttpSession::find_header(std::string_view name) const {
  const auto header = exchange_.request_headers.find(to_lower_case(name));
  return header == exchange_.request_headers.end() ? std::nullopt : std::optional(header->second);
}

Result<std::size_t> HttpSession::read_some(MutableByteSpan destination,
                                           Clock::time_point deadline) {
  while (true) {
    const Result<Transfer> transfer = socket_.read_some(destination);
    if (!transfer) {
      return make_disconnection_error(transfer.error().message);
    }
    if (transfer->byte_count > 0) {
      return transfer->byte_count;
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (!socket_.wait_for_events(transfer->awaited_events, timeout)) {
      return make_disconnection_error("timeout while receiving the request");
    }
  }
}

/// A body may fall behind its minimum rate by the stall timeout. Earlier bytes give no credit.
Result<std::size_t> HttpSession::read_body_part(MutableByteSpan destination) {
  const Clock::time_point due_time = Clock::now() - exchange_.body_delay;
  const Clock::time_point deadline = due_time + exchange_.stall_timeout;
  Result<std::size_t> byte_count = read_some(destination, deadline);
  if (byte_count) {
    const auto allowed_time = std::chrono::nanoseconds(std::chrono::seconds(1)) /
                              kMinBodyBytesPerSecond * static_cast<std::int64_t>(*byte_count);
    exchange_.body_delay = std::max(Clock::now() - due_time - allowed_time, Clock::duration());
  } else if (Clock::now() >= deadline) {
    set_error_status(408);
    return make_error(ErrorCode::unavailable,
                      "timeout while receiving the request body: it is {} ms behind the minimum "
                      "rate of {} bytes per second",
                      exchange_.stall_timeout.count(), kMinBodyBytesPerSecond);
  }
  return byte_count;
}

Status HttpSession::read_body(MutableByteSpan destination) {
  if (destination.size() > exchange_.unread_body_bytes) {
    return make_error(ErrorCode::invalid_argument,
                      "the request body is too short: {} more bytes expected, {} left",
                      destination.size(), exchange_.unread_body_bytes);
  }
  if (std::exchange(exchange_.is_continue_expected, false) && !exchange_.is_response_started) {
    NEARCUT_RETURN_IF_ERROR(write_all({as_byte_span("HTTP/1.1 100 Continue\r\n\r\n")}));
  }
  std::size_t offset = input_.copy(reinterpret_cast<char*>(destination.data()), destination.size());
  input_.erase(0, offset);
  while (offset < destination.size()) {
    NEARCUT_ASSIGN_OR_RETURN(const std::size_t byte_count,
                             read_body_part(destination.subspan(offset)));
    offset += byte_count;
  }
  exchange_.unread_body_bytes -= destination.size();
  return {};
}

Result<Spool> HttpSession::spool_body() {
  NEARCUT_ASSIGN_OR_RETURN(Spool spool,
                           spools_.create_spool(exchange_.user.name, exchange_.unread_body_bytes));
  std::vector<std::byte> buffer;
  while (exchange_.unread_body_bytes > 0) {
    buffer.resize(std::min(kCopyBufferBytes, exchange_.unread_body_bytes));
    NEARCUT_RETURN_IF_ERROR(read_body(buffer));
    NEARCUT_RETURN_IF_ERROR(spool.append_bytes(buffer));
  }
  return spool;
}

Result<std::string> HttpSession::read_whole_body(std::size_t max_bytes,
                                                 MemoryEstimator estimate_memory) {
  if (exchange_.unread_body_bytes > max_bytes) {
    set_error_status(413);
    return make_error(ErrorCode::invalid_argument,
                      "the request body of {} bytes exceeds the limit of {} bytes",
                      exchange_.unread_body_bytes, max_bytes);
  }
  NEARCUT_RETURN_IF_ERROR(release_memory());
  NEARCUT_ASSIGN_OR_RETURN(const Spool body, spool_body());
  // The text is dropped and read again, because the second reservation releases the first.
  NEARCUT_RETURN_IF_ERROR(reserve_body_memory(body.size()));
  NEARCUT_ASSIGN_OR_RETURN(const std::size_t required_bytes, body.read_text().map(estimate_memory));
  NEARCUT_RETURN_IF_ERROR(reserve_body_memory(required_bytes));
  return body.read_text();
}

std::size_t HttpSession::get_memory_limit_bytes() const {
  return options_.request_memory == nullptr ? SIZE_MAX : options_.request_memory->get_limit_bytes();
}

Status HttpSession::reserve_body_memory(std::size_t byte_count) {
  NEARCUT_RETURN_IF_ERROR(check_memory_limit("request body", byte_count, get_memory_limit_bytes()));
  return reserve_memory(byte_count, {});
}

Status HttpSession::reserve_memory(std::size_t byte_count,
                                   const std::function<Status()>& check_interruption) {
  if (options_.request_memory == nullptr || byte_count <= kMaxUnreservedBytes) {
    exchange_.reservation = {};
    return {};
  }
  const std::size_t limit_bytes = get_memory_limit_bytes();
  NEARCUT_RETURN_IF_ERROR(check_memory_limit("response", byte_count,
                                             std::max(limit_bytes, kMaxExclusiveResponseBytes)));
  byte_count = std::min(byte_count, limit_bytes);
  if (byte_count <= exchange_.reservation.get_bytes()) {
    exchange_.reservation.shrink_to(byte_count);
    return {};
  }
  exchange_.reservation = {};
  const Clock::time_point deadline = Clock::now() + options_.stall_timeout;
  const auto check_wait = [&]() -> Status {
    if (!is_client_connected()) {
      return make_disconnection_error("it left while the request waited for memory");
    }
    if (check_interruption) {
      return check_interruption();
    }
    if (Clock::now() < deadline) {
      return {};
    }
    set_header("Retry-After", "1");
    return make_error(ErrorCode::unavailable,
                      "other requests fill the pool 'request': requested_bytes={}, limit_bytes={}; "
                      "retry later",
                      byte_count, limit_bytes);
  };
  exchange_.is_waiting_for_memory = true;
  Result<Reservation> reservation =
      options_.request_memory->wait_for_bytes(byte_count, exchange_.user.name, check_wait);
  exchange_.is_waiting_for_memory = false;
  NEARCUT_ASSIGN_OR_RETURN(exchange_.reservation, std::move(reservation));
  return {};
}

Status HttpSession::release_memory() {
  exchange_.reservation = {};
  return send_spooled_output(WritePolicy::wait);
}

Result<Spool> HttpSession::spool_bytes(ByteSpan bytes) {
  NEARCUT_ASSIGN_OR_RETURN(Spool spool, spools_.create_spool(exchange_.user.name, bytes.size()));
  NEARCUT_RETURN_IF_ERROR(spool.append_bytes(bytes));
  return spool;
}

void HttpSession::set_header(std::string_view name, std::string_view value) {
  std::string& stored_value = exchange_.response_headers[std::string(name)] = value;
  std::ranges::replace_if(
      stored_value, [](unsigned char character) { return std::iscntrl(character) != 0; }, ' ');
}

/// Returns false if `policy` ends the wait.
Result<bool> HttpSession::wait_until_writable(int poll_events, WritePolicy policy) {
  const Clock::time_point deadline = Clock::now() + exchange_.stall_timeout;
  do {
    if (policy == WritePolicy::wait_unless_spooling && !exchange_.is_spooling) {
      exchange_.is_spooling = exchange_.blocked_time >= kMinBlockedTimeBeforeSpooling &&
                              exchange_.should_spool && exchange_.should_spool();
    }
    if (policy != WritePolicy::wait && (policy == WritePolicy::stop || exchange_.is_spooling)) {
      return false;
    }
    if (exchange_.check_interruption) {
      NEARCUT_RETURN_IF_ERROR(exchange_.check_interruption());
    }
    const Clock::time_point start_time = Clock::now();
    const bool is_writable = socket_.wait_for_events(poll_events, kInterruptionCheckInterval);
    exchange_.blocked_time += Clock::now() - start_time;
    if (is_writable) {
      return true;
    }
  } while (Clock::now() < deadline);
  return make_disconnection_error(
      fmt::format("it accepted no data for {} ms", exchange_.stall_timeout.count()));
}

/// Removes the bytes that the socket accepts from `parts`, which with WritePolicy::wait are all.
Status HttpSession::write_to_socket(std::span<ByteSpan>& parts, WritePolicy policy) {
  if (std::exchange(has_write_failed_, true)) {
    return make_disconnection_error("an earlier write failed");
  }
  consume_bytes(parts, 0);
  for (bool is_writable = true; is_writable && !parts.empty();) {
    const Result<Transfer> transfer = socket_.write_some(parts);
    if (!transfer) {
      return make_disconnection_error(transfer.error().message);
    }
    consume_bytes(parts, transfer->byte_count);
    if (transfer->awaited_events != 0) {
      NEARCUT_ASSIGN_OR_RETURN(is_writable, wait_until_writable(transfer->awaited_events, policy));
    }
  }
  has_write_failed_ = false;
  return {};
}

/// Removes the spooled bytes from `parts`, which after success are all.
Status HttpSession::spool_output(std::span<ByteSpan>& parts, std::size_t min_capacity_bytes) {
  std::vector<Spool>& spools = exchange_.spooled_output;
  const std::size_t byte_count = count_bytes(parts);
  if (byte_count > (spools.empty() ? 0 : spools.back().get_free_bytes())) {
    NEARCUT_ASSIGN_OR_RETURN(
        Spool spool,
        spools_.create_spool(exchange_.user.name, std::max(byte_count, min_capacity_bytes)));
    spools.push_back(std::move(spool));
  }
  for (consume_bytes(parts, 0); !parts.empty(); consume_bytes(parts, parts.front().size())) {
    NEARCUT_RETURN_IF_ERROR(spools.back().append_bytes(parts.front()));
  }
  return {};
}

Status HttpSession::write_or_spool(std::vector<ByteSpan> parts) {
  std::span<ByteSpan> pending_parts = parts;
  if (exchange_.spooled_output.empty()) {
    NEARCUT_RETURN_IF_ERROR(write_to_socket(pending_parts, WritePolicy::stop));
  }
  Status status = spool_output(pending_parts, /*min_capacity_bytes=*/0);
  // After a gap in the output, nothing more may be sent.
  has_write_failed_ |= !status;
  return status;
}

Status HttpSession::send_spooled_output(WritePolicy policy) {
  std::vector<std::byte> buffer;
  std::size_t& offset = exchange_.sent_spool_bytes;
  for (std::vector<Spool>& spools = exchange_.spooled_output; !spools.empty();) {
    if (offset == spools.front().size()) {
      spools.erase(spools.begin());
      offset = 0;
      continue;
    }
    buffer.resize(std::min(kCopyBufferBytes, spools.front().size() - offset));
    if (Status status = spools.front().read_at(offset, buffer); !status) {
      has_write_failed_ = true;
      return status;
    }
    ByteSpan part = buffer;
    std::span<ByteSpan> parts(&part, 1);
    NEARCUT_RETURN_IF_ERROR(write_to_socket(parts, policy));
    offset += buffer.size() - count_bytes(parts);
    if (!parts.empty()) {
      break;
    }
  }
  return {};
}

Status HttpSession::write_all(std::vector<ByteSpan> parts) {
  if (std::exchange(exchange_.is_next_write_delayed, false) &&
      exchange_.delayed_output.size() + count_bytes(parts) <= kMaxDelayedBytes) {
    for (const ByteSpan part : parts) {
      exchange_.delayed_output += as_string_view(part);
    }
    return {};
  }
  const std::string delayed_output = std::exchange(exchange_.delayed_output, {});
  parts.insert(parts.begin(), as_byte_span(delayed_output));
  if (exchange_.reservation.get_bytes() > 0 || exchange_.is_waiting_for_memory) {
    return write_or_spool(std::move(parts));
  }
  std::span<ByteSpan> pending_parts = parts;
  NEARCUT_RETURN_IF_ERROR(send_spooled_output(WritePolicy::wait_unless_spooling));
  if (exchange_.spooled_output.empty()) {
    NEARCUT_RETURN_IF_ERROR(write_to_socket(pending_parts, WritePolicy::wait_unless_spooling));
  }
  if (spool_output(pending_parts, kStreamSpoolBytes)) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(send_spooled_output(WritePolicy::wait));
  return write_to_socket(pending_parts, WritePolicy::wait);
}

/// Returns the text of the response's header.
Result<std::string> HttpSession::start_response(int http_status, std::string_view content_type,
                                                std::optional<std::uint64_t> content_length) {
  if (std::exchange(exchange_.is_response_started, true)) {
    return make_error(ErrorCode::internal, "the response to {} has already started", get_path());
  }
  exchange_.is_chunked = !content_length;
  if (!content_type.empty()) {
    set_header("Content-Type", content_type);
    set_header("X-Content-Type-Options", "nosniff");
  }
  if (exchange_.is_chunked) {
    set_header("Transfer-Encoding", "chunked");
  } else if (http_status != 204) {
    set_header("Content-Length", std::to_string(*content_length));
  }
  exchange_.is_keep_alive &= exchange_.unread_body_bytes == 0;
  if (!exchange_.is_keep_alive) {
    set_header("Connection", "close");
  }
  exchange_.response_headers.emplace("Cache-Control", "no-store");
  const std::string_view reason = http::obsolete_reason(http::int_to_status(http_status));
  std::string text = fmt::format("HTTP/1.1 {} {}{}", http_status, reason, kLineEnd);
  for (const auto& [name, value] : exchange_.response_headers) {
    text += fmt::format("{}: {}{}", name, value, kLineEnd);
  }
  return text += kLineEnd;
}

Status HttpSession::send_response(std::string_view content_type, std::string_view body,
                                  int http_status) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string header,
                           start_response(http_status, content_type, body.size()));
  exchange_.response_bytes = body.size();
  return write_or_spool({as_byte_span(header), as_byte_span(get_method() == "HEAD" ? "" : body)});
}

Status HttpSession::begin_stream(std::string_view content_type,
                                 std::optional<std::uint64_t> content_length) {
  if (exchange_.is_http_1_0 && !content_length) {
    return make_error(ErrorCode::invalid_argument,
                      "{} needs HTTP/1.1: HTTP/1.0 cannot mark the end of a streamed response",
                      get_path());
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string header,
                           start_response(200, content_type, content_length));
  exchange_.unsent_body_bytes = content_length.value_or(0);
  // Small writes to an unreachable client would not block for a long time.
  socket_.set_option(
      IPPROTO_TCP, TCP_USER_TIMEOUT,
      static_cast<int>(std::min<std::int64_t>(exchange_.stall_timeout.count(), INT32_MAX)));
  return write_all({as_byte_span(header)});
}

Status HttpSession::write_stream(std::initializer_list<ByteSpan> parts) {
  const std::size_t byte_count = count_bytes(parts);
  if (get_method() == "HEAD") {
    return make_error(ErrorCode::cancelled, "the response to a HEAD request has no body");
  }
  if (byte_count == 0) {
    return {};
  }
  if (exchange_.is_chunked) {
    const std::string chunk_header = fmt::format("{:x}{}", byte_count, kLineEnd);
    std::vector<ByteSpan> chunk = {as_byte_span(chunk_header)};
    std::ranges::copy(parts, std::back_inserter(chunk));
    chunk.push_back(as_byte_span(kLineEnd));
    return write_all(std::move(chunk));
  }
  if (byte_count > exchange_.unsent_body_bytes) {
    return make_error(ErrorCode::internal, "the response to {} exceeds its length by {} bytes",
                      get_path(), byte_count - exchange_.unsent_body_bytes);
  }
  exchange_.unsent_body_bytes -= byte_count;
  return write_all(parts);
}

bool HttpSession::is_client_connected() const {
  return !socket_.wait_for_events(POLLRDHUP, std::chrono::milliseconds(0));
}

std::chrono::milliseconds HttpSession::get_idle_time() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

Status HttpSession::end_response(const Status& status) {
  if (exchange_.is_response_started) {
    const bool needs_last_chunk = status && exchange_.is_chunked && get_method() != "HEAD";
    exchange_.is_next_write_delayed = false;
    const Status write_status = write_all({as_byte_span(needs_last_chunk ? "0\r\n\r\n" : "")});
    return status ? write_status : status;
  }
  if (status) {
    return send_response({}, {}, 204);
  }
  return send_response(kJsonContentType, format_error_body(status.error()),
                       exchange_.error_status.value_or(get_http_status(status.error().code)));
}

bool HttpSession::finish_exchange(Status status) {
  // An error can quote a large request, so it is freed before the wait for the client.
  const bool is_complete = end_response(std::exchange(status, {})).has_value();
  if (!release_memory() || !is_complete || has_write_failed_ || exchange_.unsent_body_bytes > 0) {
    return false;
  }
  if (!exchange_.is_keep_alive) {
    discard_input();
  }
  return exchange_.is_keep_alive;
}

/// Closing a socket with unread input resets it, which can destroy the response in transit.
void HttpSession::discard_input() {
  socket_.shut_down(SHUT_WR);
  const Clock::time_point deadline = Clock::now() + kDiscardTimeout;
  std::vector<std::byte> buffer(kMaxRequestHeaderBytes);
  while (Clock::now() < deadline && read_some(buffer, deadline)) {
  }
}

}  // namespace nearcut
