#include "net/serial_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

namespace nearcut {
namespace {

TEST(SerialQueueTest, KeepsTheOrderWhileItChangesItsLoop) {
  constexpr int kFunctionCount = 20'000;
  std::array<EventLoop, 2> loops{EventLoop("first"), EventLoop("second")};
  std::vector<int> indices;
  std::size_t finished_count = 0;
  SerialQueue queue(loops[0], [&] { finished_count = indices.size(); });

  for (int index = 0; index < kFunctionCount; ++index) {
    queue.set_loop(loops[index / 7 % 2]);
    queue.post([&indices, index] { indices.push_back(index); });
  }
  queue.run_and_wait([] {});
  loops[0].stop();
  loops[1].stop();

  std::vector<int> expected_indices(kFunctionCount);
  std::iota(expected_indices.begin(), expected_indices.end(), 0);
  EXPECT_EQ(indices, expected_indices);
  EXPECT_EQ(finished_count, kFunctionCount);
}

TEST(SerialQueueTest, RunsLaterBatchesOnTheNewLoop) {
  EventLoop first("first");
  EventLoop second("second");
  SerialQueue queue(first, [] {});
  bool is_on_second = false;

  queue.run_and_wait([&] { queue.set_loop(second); });
  queue.run_and_wait([&] { is_on_second = second.is_current_thread(); });
  first.stop();
  second.stop();

  EXPECT_TRUE(is_on_second);
}

}  // namespace
}  // namespace nearcut
