#include "net/transport.h"

#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <random>

#include "net/rpc.h"
#include "net/socket.h"

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr MessageType kPlain{Channel::data, 1};
constexpr MessageType kEcho{Channel::data, 2};
constexpr MessageType kUnanswered{Channel::data, 3};
constexpr auto kTimeout = 60s;

void wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (!condition()) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(200us);
  }
}

TransportOptions make_options(const NodeId& id) {
  return {.node_id = id,
          .cluster_secret = "secret",
          .connect_timeout = kTimeout,
          .stall_timeout = kTimeout};
}

/// Expects the headers of kPlain messages to count from 0.
struct TestNode {
  explicit TestNode(TransportOptions options)
      : transport(Transport::create(loop, std::move(options)).value()) {
    transport->set_handler(kPlain, [this](const IncomingMessage& message) {
      EXPECT_EQ(message.header, std::to_string(received_count));
      ++received_count;
    });
    transport->add_connection_lost_handler([this](const NodeId&) { ++lost_count; });
    rpc.set_handler(kEcho, [](IncomingMessage request, const Rpc::Responder& respond) {
      respond(RpcResponse{request.sender + request.header, std::move(request.payload)});
    });
    rpc.set_handler(kUnanswered,
                    [this](IncomingMessage, const Rpc::Responder&) { ++received_count; });
  }

  void start_with_peer(const Address& address) {
    transport->start([address](const NodeId&) { return address; });
  }

  void send_next_message(const NodeId& peer) {
    transport->send(peer, {kPlain, std::to_string(sent_count++)});
  }

  std::atomic<int> sent_count = 0;
  std::atomic<int> received_count = 0;
  std::atomic<int> lost_count = 0;
  EventLoop loop{"test"};
  std::unique_ptr<Transport> transport;
  Rpc rpc{loop, *transport};
};

struct TestPair {
  explicit TestPair(TransportOptions a_options = make_options("a"),
                    TransportOptions b_options = make_options("b"))
      : a(std::move(a_options)), b(std::move(b_options)) {
    a.start_with_peer(b.transport->get_listen_address());
    b.start_with_peer(a.transport->get_listen_address());
  }

  void expect_lossless_delivery() {
    wait_until(
        [&] { return a.received_count == b.sent_count && b.received_count == a.sent_count; });
    EXPECT_EQ(a.lost_count + b.lost_count, 0);
  }

  TestNode a;
  TestNode b;
};

TEST(EventLoopTest, CancelledTimerDoesNotFire) {
  EventLoop loop("test");
  Timer cancelled_timer(loop);
  Timer periodic_timer(loop);
  std::atomic<int> tick_count = 0;

  loop.run_and_wait([&] {
    cancelled_timer.run_after(0ms, [] { FAIL(); });
    cancelled_timer.cancel();
    periodic_timer.run_every(1ms, [&] { ++tick_count; });
  });

  wait_until([&] { return tick_count >= 3; });
  periodic_timer.cancel();
}

TEST(RpcTest, EchoesASharedPayloadFromAPeerAndFromItself) {
  TestPair pair;
  std::string bytes(5 * kMebibyte + 3, '\0');
  std::ranges::generate(bytes, std::mt19937(1));
  const auto payload = std::make_shared<Block>(copy_to_block(as_byte_span(bytes)));

  for (const NodeId peer : {"b", "a"}) {
    const auto response = pair.a.rpc.call_and_wait(peer, {kEcho, "-header", payload}, kTimeout);

    ASSERT_TRUE(response.has_value()) << response.error().message;
    EXPECT_EQ(response->header, "a-header");
    EXPECT_TRUE(as_string_view(response->payload.get_bytes()) == bytes);
    EXPECT_EQ(payload.use_count(), 1);
  }
  EXPECT_EQ(pair.a.transport->get_statistics().sent_bytes / kMebibyte, 5U);
}

TEST(RpcTest, ReturnsTheErrorOfTheHandler) {
  TestPair pair;
  pair.b.rpc.set_handler(kEcho, [](IncomingMessage, const Rpc::Responder& respond) {
    respond(make_error(ErrorCode::data_loss, "bad checksum"));
  });

  const auto response = pair.a.rpc.call_and_wait("b", {kEcho}, kTimeout);

  ASSERT_FALSE(response.has_value());
  EXPECT_EQ(response.error().code, ErrorCode::data_loss);
  EXPECT_EQ(response.error().message, "bad checksum");
}

TEST(RpcTest, TimesOutWithoutAResponse) {
  const auto response = TestPair().a.rpc.call_and_wait("b", {kUnanswered}, 10ms);

  ASSERT_FALSE(response.has_value());
  EXPECT_THAT(response.error().message, HasSubstr("did not answer within 10 ms"));
}

TEST(RpcTest, FailsWhenThePeerStopsAndRecoversWhenItRestarts) {
  TestPair pair;
  auto pending = std::async([&] { return pair.a.rpc.call_and_wait("b", {kUnanswered}, 1h); });
  wait_until([&] { return pair.b.received_count == 1; });

  pair.b.transport->stop();

  EXPECT_THAT(pending.get().error().message, HasSubstr("lost the connection to node 'b'"));
  EXPECT_THAT(pair.a.rpc.call_and_wait("b", {kEcho}, 1h).error().message, HasSubstr("refused"));
  TransportOptions options = make_options("b");
  options.listen_address = pair.b.transport->get_listen_address();
  TestNode restarted(options);
  restarted.start_with_peer(pair.a.transport->get_listen_address());
  EXPECT_TRUE(pair.a.rpc.call_and_wait("b", {kEcho}, kTimeout).has_value());
}

TEST(TransportTest, RefusesAPeerWithAnotherSecret) {
  TransportOptions options = make_options("a");
  options.cluster_secret = "other secret";
  TestPair pair(options);

  pair.a.send_next_message("b");
  pair.b.send_next_message("a");

  wait_until([&] { return pair.a.lost_count == 1 && pair.b.lost_count == 1; });
  EXPECT_EQ(pair.a.received_count + pair.b.received_count, 0);
}

TEST(TransportTest, RefusesAnotherNodeAtTheAddressOfThePeer) {
  const auto response = TestPair().a.rpc.call_and_wait("c", {kEcho}, kTimeout);

  ASSERT_FALSE(response.has_value());
  EXPECT_THAT(response.error().message, HasSubstr("node 'b' answered at the address of node 'c'"));
}

TEST(TransportTest, TimesOutWhenThePeerNeverAnswersTheHandshake) {
  const Socket listener = Socket::listen_on({}).value();
  TransportOptions options = make_options("a");
  options.connect_timeout = 20ms;
  TestNode node(options);
  node.start_with_peer(listener.get_local_address());

  EXPECT_THAT(node.rpc.call_and_wait("b", {kEcho}, 1h).error().message,
              HasSubstr("no answer within 20 ms"));
}

TEST(TransportTest, SimultaneousDialsEndInOneConnection) {
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    TestPair pair;

    pair.a.send_next_message("b");
    pair.b.send_next_message("a");

    wait_until([&] {
      return pair.a.received_count == 1 &&
             pair.a.transport->get_statistics().connection_count == 1 &&
             pair.b.received_count == 1 && pair.b.transport->get_statistics().connection_count == 1;
    });
    pair.expect_lossless_delivery();
  }
}

TEST(TransportTest, ClosesIdleConnectionsWithoutLosingMessages) {
  TransportOptions a_options = make_options("a");
  TransportOptions b_options = make_options("b");
  a_options.idle_timeout = b_options.idle_timeout = 0ms;
  TestPair pair(a_options, b_options);
  {
    Timer a_timer(pair.a.loop);
    Timer b_timer(pair.b.loop);
    a_timer.run_every(170us, [&] { pair.a.send_next_message("b"); });
    b_timer.run_every(230us, [&] { pair.b.send_next_message("a"); });
    wait_until([&] { return pair.b.sent_count >= 2000; });
  }

  pair.expect_lossless_delivery();
  wait_until([&] { return pair.a.transport->get_statistics().connection_count == 0; });
}

TEST(TransportTest, DropsTheQueueOfAPausedPeerAtTheLimit) {
  TransportOptions options = make_options("a");
  options.max_queued_bytes = kMebibyte;
  TestPair pair(options);
  ASSERT_TRUE(pair.a.rpc.call_and_wait("b", {kEcho}, kTimeout).has_value());
  std::promise<void> resumption;
  pair.b.loop.post([future = resumption.get_future()] { future.wait(); });
  const auto payload = std::make_shared<Block>(64 * kMebibyte);
  std::promise<Status> outcome;

  pair.a.transport->send("b", {kUnanswered, "", payload},
                         [&](const Status& status) { outcome.set_value(status); });
  for (int index = 0; index < 16; ++index) {
    pair.a.transport->send("b", {kUnanswered, std::string(64 * kKibibyte, 'h'), {}, Lane::bulk});
  }

  EXPECT_THAT(outcome.get_future().get().error().message, HasSubstr("max_queued_bytes=1048576"));
  EXPECT_EQ(payload.use_count(), 1);
  wait_until([&] { return pair.a.lost_count == 1; });
}

}  // namespace
}  // namespace nearcut
