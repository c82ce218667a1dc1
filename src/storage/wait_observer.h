#pragma once

namespace nearcut {

/// Brackets waits for a disk, the read rate limit or another node, so that the calling thread can
/// release its CPU permit. Waits do not nest.
class WaitObserver {
 public:
  virtual ~WaitObserver() = default;
  virtual void begin_wait() = 0;
  virtual void end_wait() = 0;
};

/// Reports its lifetime as a wait. `observer` may be null.
class ScopedWait {
 public:
  explicit ScopedWait(WaitObserver* observer) : observer_(observer) {
    if (observer_ != nullptr) {
      observer_->begin_wait();
    }
  }
  ScopedWait(const ScopedWait&) = delete;
  ScopedWait& operator=(const ScopedWait&) = delete;
  ~ScopedWait() {
    if (observer_ != nullptr) {
      observer_->end_wait();
    }
  }

 private:
  WaitObserver* observer_;
};

}  // namespace nearcut
