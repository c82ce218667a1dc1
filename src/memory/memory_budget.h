#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

#include "base/fair_queue.h"
#include "base/result.h"

namespace nearcut {

class MemoryBudget;

/// Holds bytes of a MemoryBudget until it is destroyed. The budget must outlive it.
class Reservation {
 public:
  Reservation() = default;
  Reservation(Reservation&& other) noexcept { *this = std::move(other); }
  Reservation& operator=(Reservation&& other) noexcept;
  ~Reservation() { shrink_to(0); }

  [[nodiscard]] std::size_t get_bytes() const { return byte_count_; }

  /// Releases all but `byte_count` bytes.
  void shrink_to(std::size_t byte_count);

 private:
  friend class MemoryBudget;
  Reservation(MemoryBudget* budget, std::size_t byte_count)
      : budget_(budget), byte_count_(byte_count) {}

  MemoryBudget* budget_ = nullptr;
  std::size_t byte_count_ = 0;
};

/// Tracks reservations against one pool of a node's memory. A caller must not wait for a pool of
/// which it holds a part. Thread-safe.
class MemoryBudget {
 public:
  MemoryBudget(std::string pool_name, std::size_t limit_bytes)
      : pool_name_(std::move(pool_name)), limit_bytes_(limit_bytes) {}

  /// Reserves `requested_bytes`, waiting up to `timeout` behind earlier callers.
  ///
  /// Returns ErrorCode::resource_exhausted, with no state change, after the timeout, or at once if
  /// `requested_bytes` exceeds the limit.
  [[nodiscard]] Result<Reservation> reserve_bytes(std::size_t requested_bytes,
                                                  std::chrono::milliseconds timeout = {});

  /// Like reserve_bytes(), but waits until `check_interruption`, which it calls before the wait and
  /// every 50 ms, fails.
  /// Waiting users are served round-robin, and a request for at most 1/64 of the limit skips the
  /// queue if it fits.
  [[nodiscard]] Result<Reservation> wait_for_bytes(
      std::size_t requested_bytes, std::string_view user_name,
      const std::function<Status()>& check_interruption);

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] std::size_t get_available_bytes() const;

 private:
  friend class Reservation;

  /// The flows are users, and each request costs 1.
  using WaiterQueue = FairQueue<std::string, std::condition_variable*>;
  class QueueEntry;

  /// Requires the lock.
  [[nodiscard]] Result<Reservation> finish_request(std::size_t requested_bytes, bool is_granted);
  void release_bytes(std::size_t byte_count);

  const std::string pool_name_;
  const std::size_t limit_bytes_;
  mutable std::mutex mutex_;
  std::size_t reserved_bytes_ = 0;
  WaiterQueue waiters_;
};

}  // namespace nearcut
