#include "stream/memory_budget.h"

namespace nearcut {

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

Result<Reservation> MemoryBudget::reserve_bytes(std::size_t requested_bytes,
                                                std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  const auto is_available = [&] { return requested_bytes <= limit_bytes_ - reserved_bytes_; };
  bool is_granted = waiters_.empty() && is_available();
  if (!is_granted && timeout.count() > 0 && requested_bytes <= limit_bytes_) {
    const auto waiter = waiters_.emplace(waiters_.end());
    is_granted = waiter->wait_for(lock, timeout,
                                  [&] { return waiter == waiters_.begin() && is_available(); });
    waiters_.erase(waiter);
    if (!waiters_.empty()) {
      waiters_.front().notify_one();
    }
  }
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
    waiters_.front().notify_one();
  }
}

}  // namespace nearcut
