#include "base/fiber.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <boost/context/detail/fcontext.hpp>
#include <mutex>
#include <new>
#include <vector>

#include "base/bytes.h"

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

// Debian's boost::context::fiber does not inform the sanitizers, so this uses the layer below it.

namespace nearcut {
namespace {

using boost::context::detail::fcontext_t;
using boost::context::detail::transfer_t;

constexpr std::size_t kStackBytes = kMebibyte;
constexpr std::size_t kGuardBytes = 64 * kKibibyte;
/// The top of a free stack stays resident, as the stack of an idle thread does.
constexpr std::size_t kResidentStackBytes = 32 * kKibibyte;

/// Mapping a stack for each fiber stalls the event loop (journal/design/small-query-latency.md).
class StackPool {
 public:
  std::byte* take_stack() {
    if (const std::scoped_lock lock(mutex_); !stacks_.empty()) {
      std::byte* stack = stacks_.back();
      stacks_.pop_back();
      return stack;
    }
    void* stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
    if (stack == MAP_FAILED || mprotect(stack, kGuardBytes, PROT_NONE) != 0) {
      throw std::bad_alloc();
    }
    return static_cast<std::byte*>(stack);
  }

  void return_stack(std::byte* stack) {
    ASAN_UNPOISON_MEMORY_REGION(stack, kStackBytes);
    madvise(stack + kGuardBytes, kStackBytes - kGuardBytes - kResidentStackBytes, MADV_DONTNEED);
    const std::scoped_lock lock(mutex_);
    stacks_.push_back(stack);
  }

 private:
  std::mutex mutex_;
  std::vector<std::byte*> stacks_;
};

StackPool& get_stack_pool() {
  // Never destroyed, since fibers may end while the process exits.
  static auto* pool = new StackPool();
  return *pool;
}

/// One side of a switch. All members but `registers` serve the sanitizers.
struct Context {
  fcontext_t registers = nullptr;
  const void* stack = nullptr;
  std::size_t stack_bytes = 0;
  void* fake_stack = nullptr;
  void* sanitizer_fiber = nullptr;
};

void finish_switch([[maybe_unused]] Context& current, Context& previous, transfer_t transfer) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(current.fake_stack, &previous.stack, &previous.stack_bytes);
#endif
  previous.registers = transfer.fctx;
}

}  // namespace

struct Fiber::State {
  static void run_function(transfer_t transfer) {
    State& state = *static_cast<State*>(transfer.data);
    finish_switch(state.callee, state.caller, transfer);
    state.function();
    state.is_finished = true;
    state.switch_context(state.callee, state.caller);
  }

  void switch_context(Context& current, Context& next) {
#ifdef __SANITIZE_ADDRESS__
    __sanitizer_start_switch_fiber(is_finished ? nullptr : &current.fake_stack, next.stack,
                                   next.stack_bytes);
#endif
#ifdef __SANITIZE_THREAD__
    current.sanitizer_fiber = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(next.sanitizer_fiber, 0);
#endif
    finish_switch(current, next, boost::context::detail::jump_fcontext(next.registers, this));
  }

  std::function<void()> function;
  std::byte* stack = get_stack_pool().take_stack();
  Context caller;
  Context callee{
      boost::context::detail::make_fcontext(stack + kStackBytes, kStackBytes, run_function), stack,
      kStackBytes};
  bool is_finished = false;
};

Fiber::Fiber(std::function<void()> function) : state_(std::make_unique<State>()) {
  state_->function = std::move(function);
#ifdef __SANITIZE_THREAD__
  state_->callee.sanitizer_fiber = __tsan_create_fiber(0);
#endif
}

Fiber::~Fiber() {
#ifdef __SANITIZE_THREAD__
  __tsan_destroy_fiber(state_->callee.sanitizer_fiber);
#endif
  get_stack_pool().return_stack(state_->stack);
}

void Fiber::resume() { state_->switch_context(state_->caller, state_->callee); }

void Fiber::suspend() { state_->switch_context(state_->callee, state_->caller); }

bool Fiber::is_finished() const { return state_->is_finished; }

}  // namespace nearcut
