#include <gmock/gmock.h>
#include <poll.h>

#include <future>
#include <thread>

#include "memory/memory_budget.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/server_connection.h"

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public testing::Test {
 protected:
  /// Serves `handler` at POST /test to the token "valid".
  void start_server(HttpHandler handler, HttpServerOptions options = {}) {
    options.request_memory = &request_memory_;
    options.spool = {&spool_memory_, [] { return std::filesystem::temp_directory_path(); }};
    server_ = HttpServer::create(std::move(options)).value();
    server_->add_route("POST", "/test", Role::read, std::move(handler));
    server_->add_route("GET", "/items/{name}/{rest...}", kPublicRoute, [](HttpExchange& exchange) {
      exchange.set_header("X-Name", exchange.get_path_parameter("name"));
      return exchange.send_response("text/plain",
                                    exchange.get_path_parameter("rest") + "|" +
                                        exchange.find_query_parameter("q").value_or("absent"));
    });
    server_->start([](std::string_view token) -> Result<User> {
      if (token != "valid") {
        return make_error(ErrorCode::unauthenticated, "wrong token");
      }
      return User{.name = "alice", .roles = {Role::read}};
    });
  }

  Result<HttpResponse> post_request(HttpRequest request = {}) {
    request.method = "POST";
    request.url = server_->get_url() + "/test";
    request.token = "valid";
    return client_.send_request(request);
  }

  Error post_and_get_error(HttpRequest request = {}) {
    const Status status = post_request(std::move(request)).and_then(check_response);
    return status ? Error{.message = "no error"} : status.error();
  }

  Socket send_text(std::string_view text) {
    const Address address = parse_address(server_->get_url().substr(7)).value();
    Socket socket = Socket::connect_to(address, address.host, nullptr).value();
    EXPECT_TRUE(socket.wait_for_events(POLLOUT, 60s));
    EXPECT_EQ(socket.write_some(std::array{as_byte_span(text)})->byte_count, text.size());
    return socket;
  }

  /// Returns all that the server sends until it closes the connection.
  std::string exchange_text(std::string_view text) {
    Socket socket = send_text(text);
    std::string received;
    std::array<std::byte, 4096> buffer{};
    for (Result<Transfer> transfer;
         socket.wait_for_events(POLLIN, 60s) && (transfer = socket.read_some(buffer));) {
      received += as_string_view({buffer.data(), transfer->byte_count});
    }
    return received;
  }

  static Status echo_body(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const std::string body, exchange.read_text(8 * kMebibyte));
    return exchange.send_response(kBinaryContentType, body);
  }

  const std::string request_start_ = "POST /test HTTP/1.1\r\nauthorization: bearer valid\r\n";
  MemoryBudget request_memory_{"request", 4 * kMebibyte};
  MemoryBudget spool_memory_{"spool", kMebibyte};
  std::promise<Status> handler_outcome_;
  HttpClient client_;
  std::unique_ptr<HttpServer> server_;
};

/// A server that answers each request with a fixed text.
class HttpClientTest : public testing::Test {
 protected:
  /// Serves one connection for each element of `connections`, and closes it after its responses.
  void serve_responses(std::vector<std::vector<std::string>> connections) {
    server_thread_ = std::jthread([this, connections = std::move(connections)] {
      for (const std::vector<std::string>& responses : connections) {
        ASSERT_TRUE(listener_.wait_for_events(POLLIN, 60s));
        Socket socket = listener_.accept_connection(nullptr).value().value();
        for (const std::string& response : responses) {
          std::array<std::byte, 4096> request{};
          ASSERT_TRUE(socket.wait_for_events(POLLIN, 60s) && socket.read_some(request));
          // Single bytes let the client see incomplete headers.
          for (const char& byte : response) {
            std::ignore = socket.wait_for_events(POLLOUT, 60s) &&
                          socket.write_some(std::array{as_byte_span({&byte, 1})});
          }
        }
      }
    });
  }

  Result<HttpResponse> send_request() const {
    return client_.send_request(
        {.url = fmt::format("HTTP://LocalHost:{}", listener_.get_local_address().port)});
  }

  const std::string success_response_ = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
  const Socket listener_ = Socket::listen_on({}).value();
  const HttpClient client_;
  std::jthread server_thread_;
};

TEST_F(HttpClientTest, ReadsEveryFramingOfABody) {
  serve_responses({{"HTTP/1.1 100 Continue\r\n\r\n" + success_response_,
                    "HTTP/1.1 200 OK\r\nTransfer-Encoding: "
                    "chunked\r\n\r\n1\r\no\r\n1\r\nk\r\n0\r\nA: b\r\n\r\n",
                    "HTTP/1.0 200 OK\r\n\r\nok"}});

  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(send_request().value().body, "ok");
  }
}

TEST_F(HttpClientTest, RepeatsAnUnansweredRequestOnlyAfterReusingAConnection) {
  serve_responses({{success_response_, ""}, {success_response_, ""}, {""}});

  EXPECT_EQ(send_request().value().body, "ok");
  EXPECT_EQ(send_request().value().body, "ok");
  EXPECT_THAT(send_request().error().message, HasSubstr("connection closed"));
}

TEST_F(HttpClientTest, RefusesTruncatedAndMalformedResponses) {
  serve_responses({{success_response_.substr(0, success_response_.size() - 1)},
                   {"SSH-2.0-server\r\n\r\n"},
                   {"HTTP/1.1 200 OK\r\nA: " + std::string(17 * kKibibyte, 'b') + "\r\n\r\n"}});

  for (const char* message : {"connection closed", "bad version", "header limit"}) {
    const Result<HttpResponse> response = send_request();
    ASSERT_FALSE(response);
    EXPECT_EQ(response.error().code, ErrorCode::unavailable);
    EXPECT_THAT(response.error().message, HasSubstr(message));
  }
}

TEST(ServerUrlTest, ParsesHostPortAndTarget) {
  const auto parse_url = [](std::string_view text) {
    const Result<ServerUrl> url = parse_server_url(text);
    return url ? fmt::format("{} {} {}", url->host, url->port, url->target) : "invalid";
  };

  EXPECT_EQ(parse_url("https://Gateway"), "gateway 443 /");
  EXPECT_EQ(parse_url("http://[::1]?a=b:c#d"), "::1 80 /?a=b:c");
  EXPECT_EQ(parse_url("https://[::1]:7/a/../b"), "::1 7 /a/../b");
  for (const char* text :
       {"", "gateway:1", "ftp://a", "http://", "http://a:65536", "http://a/b c"}) {
    EXPECT_EQ(parse_url(text), "invalid") << text;
  }
}

TEST(UrlComponentTest, KeepsIncompleteEscapes) {
  EXPECT_EQ(encode_url_component("a-~ /é"), "a-~%20%2F%C3%A9");
  EXPECT_EQ(decode_url_component("%c3%A9+%-1%4g%4"), "é+%-1%4g%4");
}

TEST_F(HttpTest, EchoesBodiesOverOneConnection) {
  start_server(echo_body);

  for (const std::string& body :
       {std::string(), std::string("x"), std::string(3 * kMebibyte, 'y')}) {
    EXPECT_TRUE(post_request({.body = as_byte_span(body)}).value().body == body);
  }

  EXPECT_EQ(server_->get_statistics().connection_count, 1U);
}

TEST_F(HttpTest, StreamsARequestBodyAndReportsAnErrorOfItsSource) {
  start_server(echo_body);
  std::string body;
  while (body.size() < kMebibyte) {
    body += std::to_string(body.size());
  }
  std::size_t readable_bytes = body.size();
  const HttpRequest request{
      .streamed_body_bytes = body.size(),
      .read_streamed_body = [&](std::uint64_t offset, MutableByteSpan piece) -> Status {
        if (offset >= readable_bytes) {
          return make_error(ErrorCode::data_loss, "unreadable");
        }
        std::ranges::copy(as_byte_span(body).subspan(offset, piece.size()), piece.begin());
        return {};
      }};

  EXPECT_TRUE(post_request(request).value().body == body);
  readable_bytes /= 2;
  EXPECT_EQ(post_and_get_error(request).code, ErrorCode::data_loss);
}

TEST_F(HttpTest, DecodesParametersAndKeepsThemOnOneHeaderLine) {
  start_server(echo_body);

  const auto response = client_.send_request({.url = server_->get_url() + "/items/" +
                                                     encode_url_component("a/\r\nX-Other: 1") +
                                                     "/b/c%20d?p=1&q=e+f%26"});

  EXPECT_EQ(response.value().body, "b/c d|e f&");
  EXPECT_EQ(response->headers.at("x-name"), "a/  X-Other: 1");
}

TEST_F(HttpTest, RefusesBodiesBeyondTheLimitAndTheMemoryPool) {
  start_server(echo_body);
  const std::string body(9 * kMebibyte, 'x');

  EXPECT_EQ(post_request({.body = as_byte_span(body)}).value().status, 413);
  EXPECT_EQ(post_and_get_error({.body = as_byte_span(body).first(5 * kMebibyte)}).code,
            ErrorCode::resource_exhausted);
}

TEST_F(HttpTest, UnfinishedBodyHoldsNoRequestMemory) {
  start_server(echo_body, {.stall_timeout = 1h});
  const Socket upload =
      send_text(request_start_ + "Expect: 100-continue\r\nContent-Length: 4000000\r\n\r\n");
  ASSERT_TRUE(upload.wait_for_events(POLLIN, 60s));
  const std::string body(3 * kMebibyte, 'x');

  EXPECT_EQ(request_memory_.get_available_bytes(), request_memory_.get_limit_bytes());
  EXPECT_TRUE(post_request({.body = as_byte_span(body)}).value().body == body);
}

TEST_F(HttpTest, EndsBodyBelowTheMinimumRate) {
  start_server(echo_body, {.stall_timeout = 300ms});
  Socket upload = send_text(request_start_ + "Content-Length: 1000\r\n\r\n");

  while (!upload.wait_for_events(POLLIN, 20ms)) {
    std::ignore = upload.write_some(std::array{as_byte_span("x")});
  }

  std::array<std::byte, 12> buffer{};
  ASSERT_TRUE(upload.read_some(buffer));
  EXPECT_EQ(as_string_view(buffer), "HTTP/1.1 408");
}

TEST_F(HttpTest, HandlerWithReservationDoesNotWaitForItsClient) {
  start_server(
      [this](HttpExchange& exchange) {
        const std::string part(32 * kMebibyte, 'x');
        const Status status =
            exchange.reserve_memory(kMebibyte)
                .and_then([&] { return exchange.begin_stream(kBinaryContentType); })
                .and_then([&] { return exchange.write_stream({as_byte_span(part)}); });
        handler_outcome_.set_value(status);
        return status;
      },
      {.stall_timeout = 5s});

  const Socket stalled_reader = send_text(request_start_ + "\r\n");

  EXPECT_TRUE(handler_outcome_.get_future().get());
}

TEST_F(HttpTest, SpooledStreamEndsBeforeItsClientReadsAndArrivesWhole) {
  std::string expected_body;
  for (int index = 0; expected_body.size() < 40 * kMebibyte; ++index) {
    expected_body += std::to_string(index);
  }
  std::promise<void> handler_finished;
  start_server([&](HttpExchange& exchange) -> Status {
    exchange.set_spool_condition([] { return true; });
    exchange.set_stall_timeout(1h);
    exchange.delay_next_write();
    NEARCUT_RETURN_IF_ERROR(exchange.begin_stream("text/plain"));
    constexpr std::size_t kPartBytes = 1'000'003;
    for (std::size_t offset = 0; offset < expected_body.size(); offset += kPartBytes) {
      NEARCUT_RETURN_IF_ERROR(exchange.write_stream(
          {as_byte_span(std::string_view(expected_body).substr(offset, kPartBytes))}));
    }
    exchange.delay_next_write();
    handler_finished.set_value();
    return exchange.write_stream({as_byte_span("end")});
  });
  std::string body;
  const std::future<void> finished = handler_finished.get_future();

  ASSERT_TRUE(post_request({.on_body = [&](ByteSpan bytes) -> Status {
    if (finished.wait_for(60s) != std::future_status::ready) {
      return make_error(ErrorCode::internal, "the handler waits for its client");
    }
    body += as_string_view(bytes);
    return {};
  }}));

  EXPECT_TRUE(body == expected_body + "end");
}

TEST_F(HttpTest, ReservesMemoryForRouteThatDeclaresNone) {
  std::atomic<std::size_t> reserved_bytes = 0;
  start_server([&](HttpExchange& exchange) {
    reserved_bytes = request_memory_.get_limit_bytes() - request_memory_.get_available_bytes();
    return exchange.send_response(kBinaryContentType, std::string(100 * kKibibyte, 'x'));
  });

  ASSERT_TRUE(post_request());
  ASSERT_TRUE(post_request());

  EXPECT_GT(reserved_bytes, 100 * kKibibyte);
}

TEST_F(HttpTest, LimitsEachUserToHalfOfTheSpoolFiles) {
  SpoolStore store(
      {&spool_memory_, [] { return std::filesystem::temp_directory_path(); }, 4 * kMebibyte});
  const Result<Spool> first_spool = store.create_spool("alice", 2 * kMebibyte);

  ASSERT_TRUE(first_spool);
  EXPECT_EQ(store.create_spool("alice", kMebibyte).error().code, ErrorCode::unavailable);
  EXPECT_TRUE(store.create_spool("bob", 2 * kMebibyte));
}

TEST_F(HttpTest, AnswersInvalidRequestsWithTheirStatus) {
  start_server(echo_body);
  std::string many_headers;
  for (int index = 0; index < 2000; ++index) {
    many_headers += "X-Padding: 0\r\n";
  }

  for (const auto& [text, expected_status] : std::map<std::string, std::string>{
           {"\x01 not HTTP\r\n\r\n", "400"},
           {request_start_ + "Content-Length: -1\r\n\r\n", "400"},
           {"POST /test HTTP/1.0\r\n\r\n", "401"},
           {"POST /test HTTP/1.0\r\nAuthorization: Basic dTp2YWxpZA==\r\n\r\n", "401"},
           {"GET /absent HTTP/1.0\r\n\r\n", "404"},
           {"GET /test HTTP/1.0\r\n\r\n", "405"},
           {request_start_ + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", "411"},
           {request_start_ + many_headers, "431"}}) {
    EXPECT_THAT(exchange_text(text), StartsWith("HTTP/1.1 " + expected_status));
  }
}

TEST_F(HttpTest, ServesPipelinedRequestsAndExpectContinue) {
  start_server(echo_body);

  const std::string received =
      exchange_text(request_start_ + "Expect: 100-continue\r\nContent-Length: 5\r\n\r\nfirst" +
                    request_start_ + "Connection: close\r\nContent-Length: 6\r\n\r\nsecond");

  EXPECT_THAT(received, StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200"));
  EXPECT_THAT(received, HasSubstr("\r\n\r\nfirstHTTP/1.1 200"));
  EXPECT_THAT(received, testing::EndsWith("\r\n\r\nsecond"));
}

TEST_F(HttpTest, ConvertsAnExceptionToAnError) {
  start_server([](HttpExchange&) -> Status { throw std::out_of_range("index=7"); });

  EXPECT_EQ(post_and_get_error().message, "POST /test failed: index=7");
}

TEST_F(HttpTest, ClientDetectsAStreamThatEndsInAnError) {
  start_server([](HttpExchange& exchange) -> Status {
    NEARCUT_RETURN_IF_ERROR(exchange.begin_stream(kBinaryContentType));
    NEARCUT_RETURN_IF_ERROR(exchange.write_stream({as_byte_span("ab"), as_byte_span("c")}));
    return exchange.find_header("X-Fail") ? make_error(ErrorCode::data_loss, "failure") : Status();
  });

  EXPECT_EQ(post_request().value().body, "abc");
  EXPECT_EQ(post_and_get_error({.headers = {{"X-Fail", "1"}}}).code, ErrorCode::unavailable);
}

TEST_F(HttpTest, WriteTimesOutWhenTheClientStopsReading) {
  start_server([this](HttpExchange& exchange) {
    exchange.set_stall_timeout(20ms);
    Status status = exchange.begin_stream(kBinaryContentType);
    while (status) {
      status = exchange.write_stream({as_byte_span(std::string(kMebibyte, 'x'))});
    }
    handler_outcome_.set_value(status);
    return status;
  });

  const Socket socket = send_text(request_start_ + "\r\n");

  EXPECT_THAT(handler_outcome_.get_future().get().error().message, HasSubstr("no data for 20 ms"));
}

TEST_F(HttpTest, HandlerSeesAClientThatTimedOut) {
  start_server([this](HttpExchange& exchange) {
    while (exchange.is_client_connected()) {
      std::this_thread::yield();
    }
    handler_outcome_.set_value({});
    return Status();
  });

  EXPECT_THAT(post_and_get_error({.stall_timeout = 200ms}).message, HasSubstr("no response"));
  EXPECT_EQ(handler_outcome_.get_future().wait_for(60s), std::future_status::ready);
}

TEST_F(HttpTest, ConnectionWithoutACompleteHeaderHasNoThread) {
  constexpr std::ptrdiff_t kConnectionCount = 200;
  start_server(echo_body, {.idle_timeout = 1h});
  std::vector<Socket> sockets;
  std::generate_n(std::back_inserter(sockets), kConnectionCount,
                  [this] { return send_text(request_start_); });
  // Connections are accepted in order, and surplus threads end after a timeout.
  ASSERT_EQ(post_request().value().status, 200);
  const auto count_threads = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  };
  for (int index = 0; index < 600 && count_threads() >= kConnectionCount / 2; ++index) {
    std::this_thread::sleep_for(100ms);
  }

  EXPECT_LT(count_threads(), kConnectionCount / 2);
  ASSERT_TRUE(sockets[0].write_some(std::array{as_byte_span("\r\n")}));
  EXPECT_TRUE(sockets[0].wait_for_events(POLLIN, 60s));
}

TEST_F(HttpTest, ConnectionKeepsItsIdWhenAnotherThreadServesIt) {
  const auto fetch_id = [this](const HttpClient& client, std::string_view body) {
    return client
        .send_request({.method = "POST",
                       .url = server_->get_url() + "/test",
                       .token = "valid",
                       .body = as_byte_span(body)})
        .value()
        .body;
  };
  start_server([&](HttpExchange& exchange) {
    const bool is_outer = !exchange.read_text(1).value().empty();
    return exchange.send_response("text/plain",
                                  is_outer ? fetch_id(client_, "") : exchange.get_connection_id());
  });
  const std::string id = fetch_id(client_, "");

  EXPECT_EQ(fetch_id(HttpClient(), "1"), id);
  EXPECT_NE(fetch_id(HttpClient(), ""), id);
}

TEST_F(HttpTest, ClosesAConnectionWhoseHeaderStaysIncomplete) {
  start_server(echo_body, {.idle_timeout = 10ms});

  EXPECT_TRUE(send_text(request_start_).wait_for_events(POLLRDHUP, 60s));
}

TEST_F(HttpTest, AtTheLimitRefusesConnectionsWhileOthersAreBusy) {
  start_server(
      [this](HttpExchange& exchange) {
        return exchange.send_response("text/plain", post_and_get_error().message);
      },
      {.max_connection_count = 1});

  EXPECT_THAT(post_request().value().body, HasSubstr("limit of 1 connections"));
}

TEST_F(HttpTest, AtTheLimitReplacesAnIdleConnection) {
  start_server(echo_body, {.max_connection_count = 1, .idle_timeout = 1h});
  const Socket idle_socket = send_text(request_start_ + "\r\n");
  ASSERT_TRUE(idle_socket.wait_for_events(POLLIN, 60s));

  // The first connection counts as busy until just after its response.
  for (int try_index = 0; try_index < 10000 && post_request().value().status == 503; ++try_index) {
  }

  EXPECT_TRUE(idle_socket.wait_for_events(POLLRDHUP, 60s));
}

}  // namespace
}  // namespace nearcut
