#pragma once

#include <functional>
#include <memory>

namespace nearcut {

/// A function with a stack of its own, which any thread may continue after it has suspended itself.
/// The function must not throw. It must not suspend itself while it holds a lock, handles an
/// exception or holds the address of a thread-local variable. Not thread-safe.
class Fiber {
 public:
  explicit Fiber(std::function<void()> function);
  /// Destroys none of the local variables of an unfinished function.
  ~Fiber();

  /// Runs the function until it calls suspend() or returns.
  void resume();
  /// Must be called by the function.
  void suspend();
  [[nodiscard]] bool is_finished() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace nearcut
