#pragma once

namespace nearcut {

/// Is told when its thread starts and stops waiting, so that another thread can use the CPU.
class BlockingObserver {
 public:
  virtual ~BlockingObserver() = default;
  virtual void begin_blocking() = 0;
  /// May itself wait.
  virtual void end_blocking() = 0;
};

/// Marks a wait for a disk, a socket or another thread. Has no effect on a thread without an
/// observer. The destructor may wait for a CPU, so it must run after any lock is released.
class BlockingScope {
 public:
  BlockingScope() : observer_(thread_observer_) {
    if (observer_ != nullptr) {
      thread_observer_ = nullptr;
      observer_->begin_blocking();
    }
  }
  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;
  ~BlockingScope() {
    if (observer_ != nullptr) {
      observer_->end_blocking();
      thread_observer_ = observer_;
    }
  }

  /// `observer` may be null.
  static void set_thread_observer(BlockingObserver* observer) { thread_observer_ = observer; }

 private:
  static inline thread_local BlockingObserver* thread_observer_ = nullptr;
  BlockingObserver* observer_;
};

}  // namespace nearcut
