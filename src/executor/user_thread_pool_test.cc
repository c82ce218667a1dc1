#include "executor/user_thread_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace nearcut {
namespace {

TEST(UserThreadPoolTest, KeepsThreadForOtherUserAndDestroysDiscardedFunction) {
  std::latch release(1);
  std::promise<void> has_run;
  UserThreadPool pool("test", /*thread_count=*/4);
  for (int index = 0; index < 8; ++index) {
    pool.post_function("alice", [&] { release.wait(); });
  }
  const auto payload = std::make_shared<char>();

  pool.discard_function(pool.post_function("alice", [payload] {}));
  pool.post_function("bob", [&] { has_run.set_value(); });

  EXPECT_EQ(payload.use_count(), 1);
  EXPECT_EQ(has_run.get_future().wait_for(std::chrono::seconds(60)), std::future_status::ready);
  release.count_down();
}

}  // namespace
}  // namespace nearcut
