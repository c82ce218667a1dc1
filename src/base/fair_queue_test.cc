#include "base/fair_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

namespace nearcut {
namespace {

using LetterQueue = FairQueue<int, char>;

constexpr int kSeedCount = 100;

template <typename Request>
Request serve_request(FairQueue<int, Request>& queue) {
  const Request request = queue.front();
  queue.advance_clock(queue.begin()->first);
  queue.remove_request(queue.begin());
  return request;
}

std::string serve_all_requests(LetterQueue& queue) {
  std::string order;
  while (!queue.empty()) {
    order += serve_request(queue);
  }
  return order;
}

void add_requests(LetterQueue& queue, const std::string& requests, int flow_id, int cost = 1) {
  for (const char request : requests) {
    queue.add_request(request, flow_id, cost);
  }
}

TEST(FairClockTest, IdleFlowSavesAtMostMaxLag) {
  FairClock clock;
  FairFlow flow;
  clock.advance_to(100);
  clock.advance_to(50);

  EXPECT_EQ(clock.charge_flow(flow, /*cost=*/20, /*max_lag=*/30), 70);
  EXPECT_FALSE(clock.is_flow_ahead(flow));
  EXPECT_EQ(clock.charge_flow(flow, /*cost=*/20, /*max_lag=*/30), 90);
  EXPECT_TRUE(clock.is_flow_ahead(flow));
  clock.advance_to(200);
  clock.limit_lag(flow, /*max_lag=*/30);
  EXPECT_EQ(flow.finish_tag, 170);
}

TEST(FairQueueTest, InterleavesFlowsByCost) {
  LetterQueue queue;
  add_requests(queue, "ABC", /*flow_id=*/1, /*cost=*/2);
  add_requests(queue, "abcde", /*flow_id=*/2);

  EXPECT_EQ(serve_all_requests(queue), "AabBcdCe");
}

TEST(FairQueueTest, UrgentRequestsComeFirstInArrivalOrder) {
  LetterQueue queue;
  add_requests(queue, "ab", /*flow_id=*/0);
  queue.add_urgent_request('X');
  queue.add_urgent_request('Y');

  EXPECT_EQ(serve_all_requests(queue), "XYab");
}

TEST(FairQueueTest, FlowRemainsChargedAfterItsLastRequest) {
  LetterQueue queue;
  add_requests(queue, "A", /*flow_id=*/1, /*cost=*/3);
  serve_request(queue);
  add_requests(queue, "B", /*flow_id=*/1);
  add_requests(queue, "abcd", /*flow_id=*/2);

  EXPECT_EQ(serve_all_requests(queue), "abcBd");
}

TEST(FairQueueTest, RefundedRequestDoesNotDelayItsFlow) {
  LetterQueue queue;
  add_requests(queue, "A", /*flow_id=*/1);
  queue.remove_and_refund_request(queue.add_request('X', /*flow_id=*/1, /*cost=*/100));
  add_requests(queue, "B", /*flow_id=*/1);
  add_requests(queue, "abc", /*flow_id=*/2);

  EXPECT_EQ(serve_all_requests(queue), "AaBbc");
}

TEST(FairQueueTest, PromotionNeverDelaysRequest) {
  LetterQueue queue;
  add_requests(queue, "AB", /*flow_id=*/1);
  queue.promote_request(queue.add_request('C', /*flow_id=*/1, /*cost=*/1), /*flow_id=*/2);
  queue.promote_request(queue.begin(), /*flow_id=*/1);

  EXPECT_EQ(serve_all_requests(queue), "ACB");
}

/// The last flow is idle at first, and must gain nothing from that.
TEST(FairQueueTest, BackloggedFlowsGetEqualServiceWhateverTheirCostsAndQueueDepths) {
  constexpr int kFlowCount = 4;
  constexpr int kMaxCost = 1000;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw_up_to = [&](int max) { return std::uniform_int_distribution(1, max)(random); };
    FairQueue<int, std::pair<int, int>> queue;
    std::array<int, kFlowCount> max_costs{};
    std::array<int, kFlowCount> served_costs{};
    const auto add_request = [&](int flow_id) {
      const int cost = draw_up_to(max_costs.at(flow_id));
      queue.add_request({flow_id, cost}, flow_id, cost);
    };
    const auto serve_and_replace_request = [&] {
      const auto [flow_id, cost] = serve_request(queue);
      served_costs.at(flow_id) += cost;
      add_request(flow_id);
    };
    for (int flow_id = 0; flow_id < kFlowCount; ++flow_id) {
      for (int step = 0; flow_id == kFlowCount - 1 && step < 200; ++step) {
        serve_and_replace_request();
      }
      max_costs.at(flow_id) = draw_up_to(kMaxCost);
      for (int depth = draw_up_to(20); depth > 0; --depth) {
        add_request(flow_id);
      }
    }
    served_costs = {};

    for (int step = 0; step < 1000; ++step) {
      serve_and_replace_request();

      const auto [min_cost, max_cost] = std::ranges::minmax(served_costs);
      ASSERT_LE(max_cost - min_cost, 2 * std::ranges::max(max_costs));
    }
  }
}

TEST(FairQueueTest, ServesEachFlowInArrivalOrderDespiteRefunds) {
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    FairQueue<int, std::pair<int, int>> queue;
    std::array<int, 3> last_served_steps{};
    for (int step = 1; step < 500; ++step) {
      if (queue.empty() || random() % 5 < 3) {
        const auto flow_id = static_cast<int>(random() % last_served_steps.size());
        queue.add_request({flow_id, step}, flow_id, static_cast<int>(random() % 10));
      } else if (random() % 2 == 0) {
        queue.remove_and_refund_request(
            std::next(queue.begin(), static_cast<int>(random() % queue.size())));
      } else {
        const auto [flow_id, arrival_step] = serve_request(queue);
        ASSERT_LT(std::exchange(last_served_steps.at(flow_id), arrival_step), arrival_step);
      }
    }
  }
}

}  // namespace
}  // namespace nearcut
