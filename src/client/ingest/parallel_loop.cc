#include "client/ingest/parallel_loop.h"

#include "base/thread.h"

namespace nearcut {

Status run_parallel_loop(std::size_t count, std::size_t thread_count,
                         const std::function<Status(std::size_t index)>& run_iteration) {
  std::mutex mutex;
  std::size_t next_index = 0;
  std::size_t failed_index = count;
  Status first_failure;
  const auto run_iterations = [&] {
    set_thread_name("ingest");
    std::unique_lock lock(mutex);
    while (next_index < count && first_failure) {
      const std::size_t index = next_index++;
      lock.unlock();
      Status status = run_iteration(index);
      lock.lock();
      if (!status && index < failed_index) {
        failed_index = index;
        first_failure = std::move(status);
      }
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(thread_count, count)) {
    threads.emplace_back(run_iterations);
  }
  threads.clear();
  return first_failure;
}

}  // namespace nearcut
