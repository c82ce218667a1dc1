#include "schedule/scheduler_context.h"

#include <gtest/gtest.h>

#include <thread>

namespace nearcut::schedule {
namespace {

TEST(SchedulerContextTest, UnsharesABlockThatAnotherThreadHasRead) {
  SharedBlock block = share_block(copy_to_block(as_byte_span("partial")));
  const std::byte* address = block->get_bytes().data();
  const std::jthread sender([holder = block]() mutable {
    EXPECT_EQ(as_string_view(holder->get_bytes()), "partial");
    holder.reset();
  });
  // Joining the thread here would hide a data race from ThreadSanitizer.
  while (block.use_count() > 1) {
    std::this_thread::yield();
  }

  EXPECT_EQ(unshare_block(std::move(block)).get_bytes().data(), address);
}

}  // namespace
}  // namespace nearcut::schedule
