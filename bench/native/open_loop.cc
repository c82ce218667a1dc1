// Sends queries at given times, however many are outstanding, from one thread and without TLS or
// retries. Each user keeps connections to one gateway.
//
// Reads one JSON object: `gateways` ([host, port]), `tokens`, `queries` (texts) and `arrivals`
// ([seconds, user index, query index], ascending). Writes one line per arrival: the delay of its
// start and its latency in seconds, its HTTP status or Failure, and the two sums of Answer.

#include <fmt/core.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "result/messages.h"

namespace nearcut {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::use_awaitable;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::size_t kReadBufferBytes = 64 * kKibibyte;

/// Keep in step with bench/open_loop.py.
enum Failure : std::uint8_t { kErrorFrame = 1, kLostConnection, kCorruptStream };

struct Answer {
  double start_delay_seconds = 0;
  double latency_seconds = 0;
  unsigned status = 0;
  /// The sum of the values' 32-bit words.
  std::uint32_t value_sum = 0;
  /// The sum of the buffer frames' checksums, which cover the positions too.
  std::uint32_t checksum_sum = 0;
};

template <typename T>
T load_value(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

void read_frames(std::string_view body, Answer& answer) {
  ResultFrameHeader header;
  while (body.size() >= sizeof(header)) {
    header = load_value<ResultFrameHeader>(body.data());
    const std::string_view payload = body.substr(sizeof(header), header.payload_bytes);
    body.remove_prefix(sizeof(header) + payload.size());
    if (compute_crc32c(as_byte_span(payload)) != header.checksum) {
      answer.status = kCorruptStream;
      return;
    }
    if (header.type == ResultFrameType::buffer) {
      answer.checksum_sum += header.checksum;
      for (std::size_t offset = sizeof(ResultBufferHeader); offset + 4 <= payload.size();
           offset += 4) {
        answer.value_sum += load_value<std::uint32_t>(&payload[offset]);
      }
    }
  }
  if (header.type != ResultFrameType::manifest) {
    answer.status = header.type == ResultFrameType::failure ? kErrorFrame : kCorruptStream;
  }
}

class LoadGenerator {
 public:
  explicit LoadGenerator(const nlohmann::json& load)
      : tokens_(load.at("tokens")), queries_(load.at("queries")), arrivals_(load.at("arrivals")) {
    for (const auto& gateway : load.at("gateways")) {
      gateways_.emplace_back(asio::ip::make_address(gateway.at(0).get<std::string>()),
                             gateway.at(1).get<std::uint16_t>());
    }
  }

  const std::vector<Answer>& run_load() {
    asio::co_spawn(context_, start_requests(), asio::detached);
    context_.run();
    return answers_;
  }

 private:
  struct Connection {
    beast::tcp_stream stream;
    beast::flat_buffer buffer;
  };

  asio::awaitable<void> start_requests() {
    asio::steady_timer timer(context_);
    const Clock::time_point start_time = Clock::now();
    for (std::size_t index = 0; index < arrivals_.size(); ++index) {
      const auto arrival_time = start_time + std::chrono::duration_cast<Clock::duration>(
                                                 Seconds(std::get<0>(arrivals_[index])));
      if (arrival_time > Clock::now()) {
        timer.expires_at(arrival_time);
        co_await timer.async_wait(use_awaitable);
      }
      asio::co_spawn(context_, run_request(index, arrival_time), asio::detached);
    }
  }

  asio::awaitable<void> run_request(std::size_t index, Clock::time_point arrival_time) {
    const auto [offset, user_index, query_index] = arrivals_[index];
    Answer& answer = answers_[index];
    answer.start_delay_seconds = Seconds(Clock::now() - arrival_time).count();
    const std::string request = fmt::format(
        "POST /v1/query HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\n"
        "Content-Length: {}\r\n\r\n{}",
        tokens_[user_index], queries_[query_index].size(), queries_[query_index]);
    // The gateway may have closed an idle connection.
    for (bool is_reused = true; is_reused && answer.status == 0;) {
      is_reused = !idle_connections_[user_index].empty();
      try {
        co_await send_request(user_index, request, arrival_time + kRequestTimeout, answer);
      } catch (const boost::system::system_error&) {
        answer.status = is_reused && Clock::now() < arrival_time + kRequestTimeout
                            ? 0
                            : unsigned{kLostConnection};
      }
    }
    answer.latency_seconds = Seconds(Clock::now() - arrival_time).count();
  }

  asio::awaitable<void> send_request(std::size_t user_index, const std::string& request,
                                     Clock::time_point deadline, Answer& answer) {
    auto& idle_connections = idle_connections_[user_index];
    std::unique_ptr<Connection> connection;
    if (idle_connections.empty()) {
      connection = std::make_unique<Connection>(beast::tcp_stream(context_));
      connection->buffer.reserve(kReadBufferBytes);
      connection->stream.expires_at(deadline);
      co_await connection->stream.async_connect(gateways_[user_index % gateways_.size()],
                                                use_awaitable);
      // Sockets in TIME_WAIT would exhaust the ports.
      connection->stream.socket().set_option(asio::socket_base::linger(true, 0));
    } else {
      connection = std::move(idle_connections.back());
      idle_connections.pop_back();
      connection->stream.expires_at(deadline);
    }
    co_await asio::async_write(connection->stream, asio::buffer(request), use_awaitable);
    beast::http::response<beast::http::string_body> response;
    co_await beast::http::async_read(connection->stream, connection->buffer, response,
                                     use_awaitable);
    answer.status = response.result_int();
    if (response.result() == beast::http::status::ok) {
      read_frames(response.body(), answer);
    }
    if (response.keep_alive()) {
      idle_connections.push_back(std::move(connection));
    }
  }

  asio::io_context context_{1};
  std::vector<asio::ip::tcp::endpoint> gateways_;
  const std::vector<std::string> tokens_;
  const std::vector<std::string> queries_;
  const std::vector<std::tuple<double, std::size_t, std::size_t>> arrivals_;
  std::vector<std::vector<std::unique_ptr<Connection>>> idle_connections_{tokens_.size()};
  std::vector<Answer> answers_{arrivals_.size()};
};

}  // namespace
}  // namespace nearcut

int main() {
  nearcut::LoadGenerator generator(nlohmann::json::parse(std::cin));
  for (const nearcut::Answer& answer : generator.run_load()) {
    fmt::print("{:.6f} {:.6f} {} {} {}\n", answer.start_delay_seconds, answer.latency_seconds,
               answer.status, answer.value_sum, answer.checksum_sum);
  }
}
