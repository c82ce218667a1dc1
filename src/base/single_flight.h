#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"

namespace nearcut {

/// Lets concurrent callers with equal keys share one call, so that its memory and traffic do not
/// grow with their number. Thread-safe.
template <typename Key, typename Value>
class SingleFlight {
 public:
  /// Returns the value of the running call for `key`, or else calls `compute_value`. An error comes
  /// only from a call that began after this one, because an earlier one may have missed a write.
  [[nodiscard]] Result<Value> run_or_join(const Key& key,
                                          const std::function<Result<Value>()>& compute_value) {
    std::unique_lock lock(mutex_);
    bool is_call_older = running_calls_.contains(key);
    while (true) {
      std::shared_ptr<const Call>& entry = running_calls_[key];
      if (!entry) {
        entry = std::make_shared<const Call>(std::async(std::launch::deferred, compute_value));
      }
      const std::shared_ptr<const Call> call = entry;
      lock.unlock();
      call->wait();
      lock.lock();
      if (running_calls_.contains(key) && running_calls_.at(key) == call) {
        running_calls_.erase(key);
      }
      if (call->get() || !is_call_older) {
        return call->get();
      }
      is_call_older = false;
    }
  }

 private:
  using Call = std::shared_future<Result<Value>>;

  std::mutex mutex_;
  std::map<Key, std::shared_ptr<const Call>> running_calls_;
};

}  // namespace nearcut
