#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <utility>

namespace nearcut {

/// Lets concurrent callers with equal keys share one call, so that its memory and traffic do not
/// grow with their number. Thread-safe.
template <typename Key, typename Value>
class SingleFlight {
 public:
  /// Returns the result of the running call for `key`, or else calls `compute_value`.
  [[nodiscard]] Value run_or_join(const Key& key, std::function<Value()> compute_value) {
    std::unique_lock lock(mutex_);
    const auto [entry, is_first] = running_calls_.try_emplace(key);
    if (is_first) {
      entry->second = std::async(std::launch::deferred, std::move(compute_value));
    }
    const std::shared_future<Value> call = entry->second;
    lock.unlock();
    call.wait();
    if (is_first) {
      lock.lock();
      running_calls_.erase(key);
    }
    return call.get();
  }

 private:
  std::mutex mutex_;
  std::map<Key, std::shared_future<Value>> running_calls_;
};

}  // namespace nearcut
