#include "base/thread.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include <future>
#include <latch>

namespace nearcut {
namespace {

/// Makes new threads fail, by giving them a stack that exceeds the address space.
class ThreadRefusal {
 public:
  ThreadRefusal() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_bytes_);
    set_stack_bytes(std::size_t{1} << 60);
  }
  ~ThreadRefusal() {
    set_stack_bytes(stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_bytes(std::size_t byte_count) {
    pthread_attr_setstacksize(&attributes_, byte_count);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_;
  std::size_t stack_bytes_ = 0;
};

TEST(ThreadPoolTest, QueuesOrDiscardsFunctionWhenKernelRefusesThread) {
  std::latch may_finish(1);
  std::latch has_run(1);
  bool has_run_discarded_function = false;
  ThreadPool pool("test", /*max_thread_count=*/8);
  const ThreadRefusal refusal;
  pool.post([&] { may_finish.wait(); });

  EXPECT_FALSE(pool.try_post([&] { has_run_discarded_function = true; }));
  pool.post([&] { has_run.count_down(); });
  may_finish.count_down();

  has_run.wait();
  EXPECT_FALSE(has_run_discarded_function);
}

TEST(ThreadPoolTest, LowersPriorityOfBackgroundThreadsOnly) {
  const auto get_nice_value = [](ThreadPriority priority) {
    std::promise<int> nice_value;
    ThreadPool pool("test", /*max_thread_count=*/1, priority);
    pool.post([&] { nice_value.set_value(getpriority(PRIO_PROCESS, 0)); });
    return nice_value.get_future().get();
  };
  const int own_value = getpriority(PRIO_PROCESS, 0);

  EXPECT_EQ(get_nice_value(ThreadPriority::background), std::min(own_value + 10, 19));
  EXPECT_EQ(get_nice_value(ThreadPriority::normal), own_value);
}

}  // namespace
}  // namespace nearcut
