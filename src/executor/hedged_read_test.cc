#include "replica/hedged_caller.h"

#include <gmock/gmock.h>

#include <future>

#include "replica/data_messages.h"
#include "schedule/failure_detector.h"

namespace nearcut {
namespace {

/// Answers kReadChunks with its id, or with an error if the request is "fail on" and its id.
struct ReplicaNode {
  explicit ReplicaNode(const NodeId& id)
      : transport(Transport::create(loop, {.node_id = id, .cluster_secret = "secret"}).value()) {
    rpc.set_handler(kReadChunks, [id](IncomingMessage request, const Rpc::Responder& respond) {
      if (request.header.find(id) == std::string::npos) {
        respond(RpcResponse{id});
      } else {
        respond(make_error(ErrorCode::data_loss, "corrupt shard"));
      }
    });
    rpc.set_handler(kProbeReplica, [](const IncomingMessage&, const Rpc::Responder& respond) {
      respond(RpcResponse{});
    });
    timer.run_every(options.tick_interval, [this] { handle_tick(); });
  }

  /// Drives the failure detector as a node's scheduler does.
  void handle_tick() {
    const auto get_time = [] { return std::chrono::steady_clock::now().time_since_epoch(); };
    for (const NodeId& peer : detector.handle_tick(get_time())) {
      rpc.call(peer, {kProbeReplica}, std::chrono::minutes(1),
               [=, this](const Result<IncomingMessage>& response) {
                 if (response) {
                   detector.record_pong(peer, get_time());
                 }
               });
    }
    statuses.exchange_with_detector([&](const NodeId& peer, const PeerObservation& observation) {
      return detector.observe_peer(peer, observation, get_time());
    });
  }

  ~ReplicaNode() {
    timer.cancel();
    rpc.stop();
    transport->stop();
    loop.stop();
  }

  /// Blocks the event loop until the result is destroyed.
  std::promise<void> pause_loop() {
    std::promise<void> resumption;
    loop.post([future = resumption.get_future()] { future.wait(); });
    return resumption;
  }

  EventLoop loop{"test"};
  std::unique_ptr<Transport> transport;
  Rpc rpc{loop, *transport};
  SchedulerOptions options;
  schedule::FailureDetector detector{options};
  PeerStatusTable statuses;
  HedgedCaller caller{rpc, statuses};
  Timer timer{loop};
};

class HedgedCallerTest : public ::testing::Test {
 protected:
  HedgedCallerTest() {
    std::map<NodeId, Address> addresses;
    for (const ReplicaNode* node : {&reader_, &first_, &second_}) {
      addresses[node->transport->get_node_id()] = node->transport->get_listen_address();
    }
    for (const ReplicaNode* node : {&reader_, &first_, &second_}) {
      node->transport->start([addresses](const NodeId& id) { return addresses.at(id); });
    }
  }

  Result<IncomingMessage> read_chunks(const std::string& request = "") {
    return reader_.caller.call_any({"first", "second"}, kReadChunks, request, &is_cancelled_);
  }

  ReplicaNode reader_{"reader"};
  ReplicaNode first_{"first"};
  ReplicaNode second_{"second"};
  std::atomic<bool> is_cancelled_ = false;
};

TEST_F(HedgedCallerTest, FailsOverAfterAnError) {
  EXPECT_EQ(read_chunks("fail on first").value().header, "second");
}

TEST_F(HedgedCallerTest, ReportsTheErrorOfEveryReplica) {
  const auto response = read_chunks("fail on first and second");

  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, ::testing::HasSubstr("node 'first': corrupt shard"));
  EXPECT_THAT(response.error().message, ::testing::HasSubstr("node 'second': corrupt shard"));
}

TEST_F(HedgedCallerTest, HedgesAPausedPeerOnceAndReturnsToItLater) {
  {
    const auto pause = first_.pause_loop();
    for (int index = 0; index < 50; ++index) {
      ASSERT_EQ(read_chunks().value().header, "second");
    }
    EXPECT_EQ(reader_.caller.get_hedge_count(), 1U);
  }

  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (read_chunks().value().header != "first") {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_F(HedgedCallerTest, FailsOnlyWhileAllPeersAreSilent) {
  {
    const std::promise<void> first_pause = first_.pause_loop();
    const std::promise<void> second_pause = second_.pause_loop();
    const Result<IncomingMessage> response = read_chunks();
    ASSERT_FALSE(response);
    EXPECT_THAT(response.error().message, testing::ContainsRegex("'first': no .*'second': no "));
  }
  for (const char* peer : {"first", "second"}) {
    ASSERT_TRUE(reader_.rpc.call_and_wait(peer, {kProbeReplica}, std::chrono::minutes(1)));
  }

  EXPECT_TRUE(read_chunks());
}

TEST_F(HedgedCallerTest, BlockingCallEndsWhenItsPeerIsSilent) {
  reader_.rpc.set_silence_check(
      std::bind_front(&PeerStatusTable::check_silence, &reader_.statuses));
  const auto pause = first_.pause_loop();

  const auto responses =
      reader_.rpc.call_all_and_wait({"first", "second"}, kProbeReplica, "", std::chrono::hours(1));

  EXPECT_EQ(responses[0].error().code, ErrorCode::unavailable);
  EXPECT_TRUE(responses[1]);
}

TEST_F(HedgedCallerTest, CancellationEndsABlockedRead) {
  const auto pause = second_.pause_loop();
  first_.rpc.set_handler(kReadChunks,
                         [this](IncomingMessage, const Rpc::Responder&) { is_cancelled_ = true; });

  const auto response = read_chunks();

  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::cancelled);
}

}  // namespace
}  // namespace nearcut
