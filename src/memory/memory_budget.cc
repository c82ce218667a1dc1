#include "memory/memory_budget.h"

#include <algorithm>

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kInterruptionCheckInterval{50};
constexpr std::size_t kLimitPerQueueSkippingByte = 64;

}  // namespace

Reservation& Reservation::operator=(Reservation&& other) noexcept {
  if (this != &other) {
    shrink_to(0);
    budget_ = other.budget_;
    byte_count_ = std::exchange(other.byte_count_, 0);
  }
  return *this;
}

void Reservation::shrink_to(std::size_t byte_count) {
  if (byte_count < byte_count_) {
    budget_->release_bytes(byte_count_ - byte_count);
    byte_count_ = byte_count;
  }
}

/// A position in the queue of waiters. `lock` holds the budget's mutex except during callbacks.
class MemoryBudget::QueueEntry {
 public:
  QueueEntry(MemoryBudget& budget, std::unique_lock<std::mutex>& lock, std::string_view user_name)
      : budget_(budget), lock_(lock) {
    WaiterQueue& waiters = budget.waiters_;
    if (!waiters.empty()) {
      waiters.advance_clock(waiters.begin()->second.finish_tag);
    }
    waiter_ = waiters.add_request(&state_changed_, std::string(user_name), /*cost=*/1);
  }
  QueueEntry(const QueueEntry&) = delete;
  QueueEntry& operator=(const QueueEntry&) = delete;

  ~QueueEntry() {
    if (!lock_) {
      lock_.lock();
    }
    budget_.waiters_.remove_and_refund_request(waiter_);
    if (!budget_.waiters_.empty()) {
      budget_.waiters_.front()->notify_one();
    }
  }

  /// Returns whether the entry is first and `requested_bytes` are free.
  bool wait_for_turn(std::size_t requested_bytes, std::chrono::milliseconds timeout) {
    return state_changed_.wait_for(lock_, timeout, [&] {
      return waiter_ == budget_.waiters_.begin() &&
             requested_bytes <= budget_.limit_bytes_ - budget_.reserved_bytes_;
    });
  }

 private:
  MemoryBudget& budget_;
  std::unique_lock<std::mutex>& lock_;
  std::condition_variable state_changed_;
  WaiterQueue::Iterator waiter_;
};

Result<Reservation> MemoryBudget::reserve_bytes(std::size_t requested_bytes,
                                                std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  bool is_granted = waiters_.empty() && requested_bytes <= limit_bytes_ - reserved_bytes_;
  if (!is_granted && timeout.count() > 0 && requested_bytes <= limit_bytes_) {
    is_granted = QueueEntry(*this, lock, {}).wait_for_turn(requested_bytes, timeout);
  }
  return finish_request(requested_bytes, is_granted);
}

Result<Reservation> MemoryBudget::wait_for_bytes(
    std::size_t requested_bytes, std::string_view user_name,
    const std::function<Status()>& check_interruption) {
  std::unique_lock lock(mutex_);
  const bool is_granted =
      (waiters_.empty() || requested_bytes <= limit_bytes_ / kLimitPerQueueSkippingByte) &&
      requested_bytes <= limit_bytes_ - reserved_bytes_;
  if (is_granted || requested_bytes > limit_bytes_) {
    return finish_request(requested_bytes, is_granted);
  }
  QueueEntry entry(*this, lock, user_name);
  do {
    lock.unlock();
    NEARCUT_RETURN_IF_ERROR(check_interruption());
    lock.lock();
  } while (!entry.wait_for_turn(requested_bytes, kInterruptionCheckInterval));
  return finish_request(requested_bytes, /*is_granted=*/true);
}

Result<Reservation> MemoryBudget::finish_request(std::size_t requested_bytes, bool is_granted) {
  if (!is_granted) {
    return make_error(ErrorCode::resource_exhausted,
                      "memory reservation failed in pool '{}': requested_bytes={}, "
                      "available_bytes={}, limit_bytes={}, earlier_request_count={}",
                      pool_name_, requested_bytes, limit_bytes_ - reserved_bytes_, limit_bytes_,
                      waiters_.size());
  }
  reserved_bytes_ += requested_bytes;
  return Reservation(this, requested_bytes);
}

std::size_t MemoryBudget::get_available_bytes() const {
  const std::lock_guard lock(mutex_);
  return limit_bytes_ - reserved_bytes_;
}

void MemoryBudget::release_bytes(std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  reserved_bytes_ -= byte_count;
  if (!waiters_.empty()) {
    waiters_.front()->notify_one();
  }
}

}  // namespace nearcut
