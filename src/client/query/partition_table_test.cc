#include "client/query/partition_table.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "result/messages.h"

namespace nearcut {
namespace {

using Ending = PartitionTable::Ending;

/// A fluid model of the brief's query: 18 GB on the wire, in 128 partitions of falling size.
struct Network {
  double connection_bytes_per_second = 60e6;
  double client_bytes_per_second = 538e6;
  /// From a request to its first buffer.
  double start_seconds = 0.5;
  /// Applies to the connections of gateway 0.
  double slowdown = 1;
  /// Gateway 0 closes and refuses all connections once this share of the result has arrived.
  double failure_fraction = 2;
  std::int64_t slots_per_gateway = 64;
  std::int64_t connection_count = kAutomaticConnectionCount;
};

struct Delivery {
  double seconds = 0;
  std::int64_t max_connection_count = 0;
  int move_count = 0;
};

constexpr std::int64_t kSegmentBytes = 1'000'000;
constexpr double kLimitSeconds = 18e9 / 538e6;

Delivery deliver_result(const Network& network) {
  constexpr std::chrono::milliseconds kStep{20};
  constexpr double kStepSeconds = 0.02;
  Cursor cursor{.partitions = PartitionLayout{.time_tile_count = 10, .is_time_innermost = true}};
  PartitionLayout& layout = *cursor.partitions;
  for (int index = 0; index <= 128; ++index) {
    layout.tile_edges.push_back(index + std::lround(index / 128.0 * (2 - index / 128.0) * 1672));
  }
  PartitionTable table(cursor, layout.get_segment_count() * kSegmentBytes, network.connection_count,
                       /*gateway_count=*/8, 0);
  struct Transfer {
    std::size_t gateway_index;
    double start_seconds;
    double pending_bytes;
  };
  std::map<std::int64_t, Transfer> transfers;
  Delivery delivery;
  for (PartitionTable::Time now{kStep}; !table.is_complete(); now += kStep) {
    delivery.seconds += kStepSeconds;
    table.handle_tick(now);
    while (const auto next = table.start_connection(now)) {
      if (std::ranges::count(transfers, next->gateway_index, [](auto& entry) {
            return entry.second.gateway_index;
          }) == network.slots_per_gateway) {
        table.end_connection(next->partition_index, Ending::refused, now);
      } else {
        transfers[next->partition_index] = {next->gateway_index,
                                            delivery.seconds + network.start_seconds};
      }
    }
    delivery.max_connection_count = std::max(delivery.max_connection_count, std::ssize(transfers));
    const auto is_sending = [&](const auto& entry) {
      return entry.second.start_seconds <= delivery.seconds;
    };
    const double rate =
        std::min(network.connection_bytes_per_second,
                 network.client_bytes_per_second /
                     static_cast<double>(std::ranges::count_if(transfers, is_sending)));
    for (auto entry = transfers.begin(); entry != transfers.end();) {
      auto& [index, transfer] = *entry;
      const bool is_impaired = transfer.gateway_index == 0;
      transfer.pending_bytes +=
          is_sending(*entry) ? rate * kStepSeconds / (is_impaired ? network.slowdown : 1) : 0;
      const IndexRange ranks = layout.get_ranks(index);
      std::int64_t missing_count = cursor.count_missing_segments(index);
      for (; missing_count > 0 && transfer.pending_bytes >= kSegmentBytes; --missing_count) {
        transfer.pending_bytes -= kSegmentBytes;
        EXPECT_TRUE(cursor.add_buffer(
            {.segment_id = layout.get_segment_id(ranks.end - missing_count), .buffer_count = 1}, 0,
            kSegmentBytes));
        table.record_buffer(index, kSegmentBytes, kSegmentBytes, {});
      }
      table.record_fraction(
          index, 1 - static_cast<double>(missing_count) / static_cast<double>(ranks.size()));
      delivery.move_count += table.should_move(index) ? 1 : 0;
      if (missing_count == 0 || table.should_move(index) ||
          (is_impaired && table.get_completed_fraction() > network.failure_fraction)) {
        table.end_connection(index, missing_count == 0 ? Ending::completed : Ending::failed, now);
        entry = transfers.erase(entry);
      } else {
        ++entry;
      }
    }
  }
  EXPECT_EQ(cursor.get_complete_segment_count(), layout.get_segment_count());
  testing::Test::RecordProperty("seconds", std::to_string(delivery.seconds));
  return delivery;
}

TEST(PartitionTableTest, AddsConnectionsUntilTheClientsLinkIsFull) {
  const Delivery delivery = deliver_result({});

  EXPECT_LT(delivery.seconds, 1.15 * kLimitSeconds);
  EXPECT_EQ(delivery.move_count, 0);
}

TEST(PartitionTableTest, StopsAddingConnectionsThatDoNotRaiseTheRate) {
  EXPECT_EQ(
      deliver_result({.connection_bytes_per_second = 1e9, .start_seconds = 0}).max_connection_count,
      8);
}

TEST(PartitionTableTest, KeepsARequestedNumberOfConnections) {
  EXPECT_EQ(deliver_result({.connection_count = 3}).max_connection_count, 3);
}

TEST(PartitionTableTest, SlowGatewayMakesNoTail) {
  for (const double slowdown : {2, 5, 20, 1000}) {
    EXPECT_LT(deliver_result({.slowdown = slowdown}).seconds, 1.25 * kLimitSeconds) << slowdown;
  }
}

TEST(PartitionTableTest, JudgesAConnectionOnlyByThoseThatSharedTheLinkWithIt) {
  constexpr std::uint64_t kPartitionBytes = 400'000'000;
  const Cursor cursor{.partitions =
                          PartitionLayout{.time_tile_count = 1, .tile_edges = {0, 1, 2, 3, 4, 5}}};
  PartitionTable table(cursor, 5 * kPartitionBytes, /*connection_count=*/2, /*gateway_count=*/2, 0);
  const auto get_time = [](int seconds) {
    return PartitionTable::Time(std::chrono::seconds(seconds));
  };
  const auto complete_partition = [&](std::int64_t index, int seconds) {
    table.record_buffer(index, kPartitionBytes, kPartitionBytes, {});
    table.end_connection(index, Ending::completed, get_time(seconds));
  };
  ASSERT_TRUE(table.start_connection(get_time(1)));
  complete_partition(0, 2);
  ASSERT_EQ(table.start_connection(get_time(2)).value().partition_index, 1);

  table.handle_tick(get_time(9));
  EXPECT_FALSE(table.should_move(1));

  ASSERT_EQ(table.start_connection(get_time(9)).value().partition_index, 2);
  complete_partition(2, 10);
  table.handle_tick(get_time(10));
  EXPECT_TRUE(table.should_move(1));
}

TEST(PartitionTableTest, LossOfAGatewayCostsLittle) {
  EXPECT_LT(deliver_result({.failure_fraction = 0.7}).seconds, 1.15 * kLimitSeconds);
}

TEST(PartitionTableTest, WaitsForAFullGatewayInsteadOfRetryingAFailedOne) {
  const Cursor cursor{.partitions = PartitionLayout{.time_tile_count = 1, .tile_edges = {0, 1, 2}}};
  PartitionTable table(cursor, /*result_bytes=*/2, /*connection_count=*/2, /*gateway_count=*/2, 0);
  const PartitionTable::Time now{std::chrono::seconds(1)};
  ASSERT_EQ(table.start_connection(now).value().gateway_index, 0);
  ASSERT_EQ(table.start_connection(now).value().gateway_index, 1);
  table.end_connection(1, Ending::failed, now);
  ASSERT_EQ(table.start_connection(now).value().gateway_index, 0);

  table.end_connection(1, Ending::refused, now);

  EXPECT_FALSE(table.start_connection(now));
  EXPECT_EQ(table.start_connection(now + std::chrono::seconds(3)).value().gateway_index, 0);
}

TEST(PartitionTableTest, UsesTheSlotsThatGatewaysHave) {
  const Delivery delivery = deliver_result({.slots_per_gateway = 1});

  EXPECT_EQ(delivery.max_connection_count, 8);
  EXPECT_LT(delivery.seconds, 1.5 * kLimitSeconds);
}

}  // namespace
}  // namespace nearcut
