#include "schedule/client_link_allocator.h"

#include <gtest/gtest.h>

#include <vector>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

/// A bottleneck that gives each connection an equal share, up to the connection's limit.
struct Link {
  double bytes_per_second = 0;
  /// The user of each connection. Connections take three gateways in turn.
  std::vector<std::string> user_names;
};

class ClientLinkAllocatorTest : public ::testing::Test {
 protected:
  /// Returns each user's mean rate over 10 s.
  std::map<std::string, double> measure_rates(const std::vector<Link>& links) {
    constexpr int kRoundCount = 100;
    std::map<std::string, double> rates;
    for (int round = 0; round < kRoundCount; ++round) {
      std::map<std::string, TrafficByUser> reports;
      for (const Link& link : links) {
        add_link_traffic(link, reports);
      }
      for (const auto& [gateway_id, users] : reports) {
        allocator_.record_traffic(gateway_id, users, now_);
        for (const auto& [name, traffic] : users) {
          rates[name] += traffic.bytes_per_second / kRoundCount;
        }
      }
      allocator_.update_limits(now_ += kTrafficReportInterval);
    }
    return rates;
  }

  void add_link_traffic(const Link& link, std::map<std::string, TrafficByUser>& reports) const {
    std::multimap<double, std::size_t> indices_by_limit;
    for (std::size_t index = 0; index < link.user_names.size(); ++index) {
      indices_by_limit.emplace(
          allocator_.find_connection_limit(link.user_names[index]).value_or(UINT64_MAX), index);
    }
    double free_rate = link.bytes_per_second;
    auto remaining_count = static_cast<double>(link.user_names.size());
    std::vector<double> rates(link.user_names.size());
    for (const auto& [limit, index] : indices_by_limit) {
      rates[index] = std::min(limit, free_rate / remaining_count--);
      free_rate -= rates[index];
    }
    const auto delay = free_rate > 0 ? 0ms : 20ms;
    for (std::size_t index = 0; index < rates.size(); ++index) {
      reports[std::to_string(index % 3)][link.user_names[index]].add_traffic(
          {rates[index], /*backlogged_count=*/1, 1ms + delay, delay});
    }
  }

  ClientLinkAllocator allocator_;
  ClientLinkAllocator::Time now_;
};

TEST_F(ClientLinkAllocatorTest, GivesUsersEqualSharesAcrossGateways) {
  for (const auto& [name, rate] :
       measure_rates({{120e6, {"a", "a", "a", "a", "a", "a", "a", "a", "b", "b", "c"}}})) {
    EXPECT_NEAR(rate, 40e6, 2e6) << name;
  }
}

TEST_F(ClientLinkAllocatorTest, DoesNotLimitOnlyUser) {
  measure_rates({{120e6, {"a", "a", "a"}}});

  EXPECT_EQ(allocator_.find_connection_limit("a"), std::nullopt);
}

TEST_F(ClientLinkAllocatorTest, BarelySlowsUserOnSeparateLink) {
  for (const double slow_rate : {1e6, 10e6, 40e6, 80e6}) {
    EXPECT_GT(measure_rates({{100e6, {"a", "a", "a"}}, {slow_rate, {"b"}}}).at("a"), 88e6);
  }
}

TEST_F(ClientLinkAllocatorTest, LimitsFastConnectionOnlyIfItSharesQueueOfOtherUsers) {
  TrafficByUser users = {{"sharing", {6e6, /*backlogged_count=*/1, 21ms, 2ms}},
                         {"separate", {6e6, /*backlogged_count=*/1, 30ms, 20ms}}};
  for (int index = 0; index < 20; ++index) {
    users[std::to_string(index)] = {3e6, /*backlogged_count=*/1, 20ms, 19ms};
  }

  allocator_.record_traffic("gateway", users, now_);
  allocator_.update_limits(now_);

  EXPECT_NEAR(allocator_.find_connection_limit("sharing").value(), 4e6, 0.2e6);
  EXPECT_EQ(allocator_.find_connection_limit("separate"), std::nullopt);
}

TEST_F(ClientLinkAllocatorTest, RemovesLimitWhenOtherUserLeaves) {
  measure_rates({{120e6, {"a", "a", "a", "b"}}});
  ASSERT_NE(allocator_.find_connection_limit("a"), std::nullopt);

  EXPECT_GT(measure_rates({{120e6, {"a", "a", "a"}}}).at("a"), 115e6);
  EXPECT_EQ(allocator_.find_connection_limit("a"), std::nullopt);
}

}  // namespace
}  // namespace nearcut
