#include "base/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <new>

#include "base/bytes.h"

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

// Debian builds Boost.Context without the variant that the sanitizers can follow.

namespace nearcut {
namespace {

constexpr std::size_t kStackBytes = kMebibyte;
constexpr std::size_t kGuardBytes = 64 * kKibibyte;

/// One side of a switch. All members but `registers` serve the sanitizers.
struct Context {
  ucontext_t registers{};
  const void* stack = nullptr;
  std::size_t stack_bytes = 0;
  void* fake_stack = nullptr;
  void* sanitizer_fiber = nullptr;
};

void finish_switch([[maybe_unused]] Context& current, [[maybe_unused]] Context& previous) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(current.fake_stack, &previous.stack, &previous.stack_bytes);
#endif
}

void switch_context(Context& current, Context& next, [[maybe_unused]] bool is_final) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(is_final ? nullptr : &current.fake_stack, next.stack,
                                 next.stack_bytes);
#endif
#ifdef __SANITIZE_THREAD__
  current.sanitizer_fiber = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(next.sanitizer_fiber, 0);
#endif
  swapcontext(&current.registers, &next.registers);
  finish_switch(current, next);
}

}  // namespace

struct Fiber::State {
  static void run_function() {
    State& state = *resumed_state;
    finish_switch(state.callee, state.caller);
    state.function();
    state.is_finished = true;
    switch_context(state.callee, state.caller, /*is_final=*/true);
  }

  /// makecontext() passes only arguments of type int.
  static inline thread_local State* resumed_state = nullptr;

  std::function<void()> function;
  void* stack = nullptr;
  Context caller;
  Context callee;
  bool is_finished = false;
};

Fiber::Fiber(std::function<void()> function) : state_(std::make_unique<State>()) {
  state_->function = std::move(function);
  state_->stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (state_->stack == MAP_FAILED || mprotect(state_->stack, kGuardBytes, PROT_NONE) != 0) {
    throw std::bad_alloc();
  }
  Context& callee = state_->callee;
  getcontext(&callee.registers);
  callee.stack = callee.registers.uc_stack.ss_sp = state_->stack;
  callee.stack_bytes = callee.registers.uc_stack.ss_size = kStackBytes;
  makecontext(&callee.registers, State::run_function, 0);
#ifdef __SANITIZE_THREAD__
  callee.sanitizer_fiber = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {
#ifdef __SANITIZE_THREAD__
  __tsan_destroy_fiber(state_->callee.sanitizer_fiber);
#endif
  ASAN_UNPOISON_MEMORY_REGION(state_->stack, kStackBytes);
  munmap(state_->stack, kStackBytes);
}

void Fiber::resume() {
  State::resumed_state = state_.get();
  switch_context(state_->caller, state_->callee, /*is_final=*/false);
}

void Fiber::suspend() { switch_context(state_->callee, state_->caller, /*is_final=*/false); }

bool Fiber::is_finished() const { return state_->is_finished; }

}  // namespace nearcut
