#include "gateway/link_bottlenecks.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

using enum ClientLinkState;

constexpr UserLinkSample kSlowSample{.bytes_per_second = 1e6, .is_backlogged = true};
constexpr UserLinkSample kFastSample{.bytes_per_second = 1e9, .is_backlogged = true};
constexpr UserLinkSample kSaturatedSample{.bytes_per_second = 1e9, .is_congested = true};
constexpr TcpSample kSlowConnection{
    .acknowledged_bytes = 6'000'000, .has_unsent_bytes = true, .busy_time = 100ms};

/// Returns the state of the user's link after `count` times `sample`.
ClientLinkState record_samples(LinkBottlenecks& bottlenecks, UserLinkSample sample, int count) {
  for (int index = 0; index < count; ++index) {
    bottlenecks.record_samples({{"ada", sample}});
  }
  return bottlenecks.get_link_state("ada");
}

ClientLinkState classify_connections(std::initializer_list<TcpSample> connections) {
  UserLinkSample sample;
  for (const TcpSample& connection : connections) {
    sample.add_connection(connection, 100ms);
  }
  return sample.classify_link();
}

TEST(LinkBottlenecksTest, DistinguishesFastCongestedLinkFromFastReceiver) {
  TcpSample sample{.acknowledged_bytes = 120'000'000,
                   .has_unsent_bytes = true,
                   .busy_time = 100ms,
                   .transfer_time = 100ms,
                   .round_trip_time = 5ms,
                   .queueing_delay = 4ms};
  EXPECT_EQ(classify_connections({sample}), saturated);

  sample.transfer_time = 20ms;
  EXPECT_EQ(classify_connections({sample}), fast);
}

TEST(LinkBottlenecksTest, ForgetsMeasuredRateThatFasterTransferRefutes) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, {.bytes_per_second = 5e6, .is_congested = true}, 1);
  record_samples(bottlenecks, kSlowSample, 1);
  EXPECT_EQ(bottlenecks.find_measured_rate("ada"), 5e6);

  record_samples(bottlenecks, kFastSample, 1);

  EXPECT_EQ(bottlenecks.find_measured_rate("ada"), std::nullopt);
}

TEST(LinkBottlenecksTest, CountsSlowReceiverButNotSlowQueryOrStalledClient) {
  EXPECT_EQ(classify_connections({kSlowConnection}), slow);
  EXPECT_EQ(classify_connections(
                {{.acknowledged_bytes = 100'000, .has_unsent_bytes = true, .busy_time = 100ms}}),
            slow);
  EXPECT_EQ(classify_connections({{.acknowledged_bytes = 100'000, .busy_time = 100ms}}), unknown);
  EXPECT_EQ(classify_connections({{.has_unsent_bytes = true, .busy_time = 100ms}}), unknown);
}

TEST(LinkBottlenecksTest, IgnoresTransferThatBeganDuringTheInterval) {
  TcpSample sample = kSlowConnection;
  sample.busy_time = 4ms;

  EXPECT_EQ(classify_connections({sample}), unknown);
}

TEST(LinkBottlenecksTest, AddsTheRatesOfAllConnectionsOfUser) {
  EXPECT_EQ(classify_connections({kSlowConnection, kSlowConnection}), fast);
}

TEST(LinkBottlenecksTest, IgnoresBursts) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, kSlowSample, 2);
  bottlenecks.record_samples({});

  EXPECT_EQ(record_samples(bottlenecks, kSlowSample, 2), unknown);
}

TEST(LinkBottlenecksTest, RemembersUserBetweenQueriesForLimitedTime) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, kSlowSample, 3);

  EXPECT_EQ(record_samples(bottlenecks, {}, 100), slow);
  EXPECT_EQ(bottlenecks.get_link_state("bob"), unknown);
  EXPECT_EQ(record_samples(bottlenecks, {}, 300), unknown);
}

TEST(LinkBottlenecksTest, OneFastSampleRefutesSlowButNotSaturatedLink) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, kSlowSample, 3);
  EXPECT_EQ(record_samples(bottlenecks, kFastSample, 1), fast);

  record_samples(bottlenecks, kSaturatedSample, 3);
  EXPECT_EQ(record_samples(bottlenecks, kFastSample, 1), saturated);
}

TEST(LinkBottlenecksTest, CompressesForLocalClientOnlyIfItIsSlow) {
  EXPECT_EQ(select_compression_effort(slow, /*is_client_local=*/true), CompressionEffort::high);
  for (const ClientLinkState state : {unknown, saturated, fast}) {
    EXPECT_EQ(select_compression_effort(state, /*is_client_local=*/true), CompressionEffort::none);
    EXPECT_NE(select_compression_effort(state, /*is_client_local=*/false), CompressionEffort::none);
  }
}

TEST(LinkBottlenecksTest, EncodesLargeBodyOnlyIfTheLinkMayBeSlow) {
  for (const bool is_client_local : {false, true}) {
    EXPECT_TRUE(should_encode_content(slow, is_client_local, kGibibyte));
    EXPECT_EQ(should_encode_content(unknown, is_client_local, kGibibyte), !is_client_local);
    EXPECT_FALSE(should_encode_content(saturated, is_client_local, kGibibyte));
    EXPECT_FALSE(should_encode_content(fast, is_client_local, kGibibyte));
  }
}

}  // namespace
}  // namespace nearcut
