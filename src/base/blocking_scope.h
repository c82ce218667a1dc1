#pragma once

#include <cstdint>

namespace nearcut {

enum class WaitCause : std::uint8_t { local_disk, other };

/// Is told when its thread starts and stops waiting, so that another thread can use the CPU.
class BlockingObserver {
 public:
  virtual ~BlockingObserver() = default;
  /// May return on another thread (scan/shared_scan.h).
  virtual void begin_blocking(WaitCause cause) = 0;
  /// May itself wait.
  virtual void end_blocking() = 0;
  /// Returns whether the work of the thread has been cancelled.
  [[nodiscard]] virtual bool is_cancelled() const { return false; }
};

/// Sets the calling thread's observer, which may be null, and returns the previous one. Never
/// inlined, so that no caller keeps the address of the thread-local variable.
[[gnu::noinline]] inline BlockingObserver* exchange_thread_observer(BlockingObserver* observer) {
  thread_local BlockingObserver* thread_observer = nullptr;
  BlockingObserver* previous = thread_observer;
  thread_observer = observer;
  return previous;
}

/// Marks a wait for a disk, a socket or another thread. Has no effect on a thread without an
/// observer. No lock may be held when it is constructed or destroyed.
class BlockingScope {
 public:
  explicit BlockingScope(WaitCause cause = WaitCause::other)
      : observer_(exchange_thread_observer(nullptr)) {
    if (observer_ != nullptr) {
      observer_->begin_blocking(cause);
    }
  }
  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;
  ~BlockingScope() {
    if (observer_ != nullptr) {
      observer_->end_blocking();
      exchange_thread_observer(observer_);
    }
  }

  /// A wait that nothing else interrupts polls this.
  [[nodiscard]] bool is_cancelled() const {
    return observer_ != nullptr && observer_->is_cancelled();
  }

 private:
  BlockingObserver* observer_;
};

}  // namespace nearcut
