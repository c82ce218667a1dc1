#include "memory/memory_budget.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>
#include <vector>

namespace nearcut {
namespace {

Status refuse_to_wait() { return make_error(ErrorCode::cancelled, "interrupted"); }

class MemoryQueueTest : public testing::Test {
 protected:
  /// Returns once a request of `user_name` for the whole pool is queued.
  void add_waiter(const std::string& user_name) {
    std::promise<void> queued;
    const std::future<void> future = queued.get_future();
    threads_.emplace_back([this, user_name, queued = std::move(queued)]() mutable {
      std::once_flag once;
      const auto reservation = budget_.wait_for_bytes(6400, user_name, [&] {
        std::call_once(once, [&] { queued.set_value(); });
        return Status();
      });
      grant_order_ += user_name;
    });
    future.wait();
  }

  MemoryBudget budget_{"test", 6400};
  std::string grant_order_;
  std::vector<std::jthread> threads_;
  Reservation reservation_ = budget_.reserve_bytes(1000).value();
};

TEST_F(MemoryQueueTest, ServesWaitingUsersRoundRobin) {
  for (const char* user_name : {"a", "a", "a", "a", "b", "b", "c"}) {
    add_waiter(user_name);
  }

  reservation_ = {};
  threads_.clear();

  EXPECT_EQ(grant_order_, "aabcaba");
}

TEST_F(MemoryQueueTest, OnlySmallRequestsSkipTheQueue) {
  add_waiter("a");

  EXPECT_TRUE(budget_.wait_for_bytes(100, "b", refuse_to_wait));
  EXPECT_EQ(budget_.wait_for_bytes(101, "b", refuse_to_wait).error().code, ErrorCode::cancelled);
}

}  // namespace
}  // namespace nearcut
