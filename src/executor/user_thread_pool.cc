#include "executor/user_thread_pool.h"

#include <algorithm>

namespace nearcut {

UserThreadPool::FunctionId UserThreadPool::post_function(std::string user_name,
                                                         std::function<void()> function) {
  const std::scoped_lock lock(mutex_);
  queue_[++last_function_id_] = {std::move(user_name), std::move(function)};
  start_next_function();
  return last_function_id_;
}

void UserThreadPool::discard_function(FunctionId function_id) {
  const std::scoped_lock lock(mutex_);
  queue_.erase(function_id);
}

void UserThreadPool::start_next_function() {
  const auto get_running_count = [this](const auto& entry) {
    const auto count = running_counts_by_user_.find(entry.second.user_name);
    return count == running_counts_by_user_.end() ? 0 : count->second;
  };
  const auto next = std::ranges::min_element(queue_, {}, get_running_count);
  if (free_thread_count_ == 0 || next == queue_.end() ||
      get_running_count(*next) >= max_user_thread_count_) {
    return;
  }
  --free_thread_count_;
  ++running_counts_by_user_[next->second.user_name];
  threads_.post([this, entry = std::move(queue_.extract(next).mapped())]() mutable {
    std::exchange(entry.function, nullptr)();
    const std::scoped_lock lock(mutex_);
    ++free_thread_count_;
    if (--running_counts_by_user_[entry.user_name] == 0) {
      running_counts_by_user_.erase(entry.user_name);
    }
    start_next_function();
  });
}

}  // namespace nearcut
