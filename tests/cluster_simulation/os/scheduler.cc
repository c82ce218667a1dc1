#include "cluster_simulation/os/scheduler.h"

#include <cxxabi.h>
#include <execinfo.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/single_threaded.h>
#include <unistd.h>

#include <array>
#include <boost/context/detail/fcontext.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cerrno>
#include <cstring>
#include <deque>
#include <map>

#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {

namespace context = boost::context::detail;

struct Thread {
  Process* process = nullptr;
  std::uint64_t id = 0;
  std::function<void()> function;
  char* stack = nullptr;
  context::fcontext_t registers = nullptr;
  /// The executable's thread-local variables while the thread is suspended.
  std::string local_storage;
  bool is_waiting = false;
  bool has_timed_out = false;
  bool is_finished = false;
};

namespace {

constexpr std::size_t kStackBytes = 1 << 20;
constexpr std::size_t kGuardBytes = 64 << 10;
constexpr Duration kSwitchDuration = 5us;

constinit Thread* current_thread = nullptr;
constinit Time current_time{};
constinit std::uint64_t trace_hash = 0;

struct Scheduler {
  SchedulerOptions options;
  context::fcontext_t registers = nullptr;
  std::deque<Process> processes;
  std::deque<Thread> threads;
  std::vector<Thread*> runnable_threads;
  std::vector<char*> free_stacks;
  boost::unordered_flat_map<const void*, std::vector<Thread*>> waiting_threads;
  std::map<TimerId, std::function<void()>> timers;
  std::uint64_t timer_count = 0;
  char* local_storage = nullptr;
  std::string initial_local_storage;
};

/// Null while the constructors of shared libraries call the replaced functions.
constinit Scheduler* scheduler = nullptr;

/// The first object that dl_iterate_phdr() visits is the executable.
int locate_local_storage(dl_phdr_info* object, std::size_t, void*) {
  for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (header.p_type == PT_TLS) {
      scheduler->local_storage = static_cast<char*>(object->dlpi_tls_data);
      scheduler->initial_local_storage.assign(
          reinterpret_cast<const char*>(object->dlpi_addr + header.p_vaddr), header.p_filesz);
      scheduler->initial_local_storage.resize(header.p_memsz);
    }
  }
  return 1;
}

Thread* take_random_thread(std::vector<Thread*>& threads) {
  Thread* thread = std::exchange(draw_element(threads), threads.back());
  threads.pop_back();
  return thread;
}

/// Saves the thread-local state of shared libraries on the thread's stack.
void suspend_thread() {
  // The Itanium C++ ABI defines this state as a pointer and a count.
  using ExceptionState = std::array<std::uintptr_t, 2>;
  auto& exception_state = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  const ExceptionState saved_exception_state = std::exchange(exception_state, {});
  const int saved_errno = errno;
  context::transfer_t transfer = context::jump_fcontext(scheduler->registers, nullptr);
  // Only print_thread_stacks() passes data.
  while (transfer.data != nullptr) {
    std::array<void*, 32> frames{};
    backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
    transfer = context::jump_fcontext(transfer.fctx, nullptr);
  }
  scheduler->registers = transfer.fctx;
  exception_state = saved_exception_state;
  errno = saved_errno;
}

void run_thread_function(context::transfer_t transfer) {
  scheduler->registers = transfer.fctx;
  std::exchange(current_thread->function, {})();
  current_thread->is_finished = true;
  wake_threads(current_thread);
  suspend_thread();
}

char* allocate_stack() {
  if (!scheduler->free_stacks.empty()) {
    char* stack = scheduler->free_stacks.back();
    scheduler->free_stacks.pop_back();
    return stack;
  }
  void* stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (stack == MAP_FAILED || mprotect(stack, kGuardBytes, PROT_NONE) != 0) {
    throw std::bad_alloc();
  }
  return static_cast<char*>(stack);
}

void resume_thread(Thread& thread) {
  if (thread.stack == nullptr) {
    thread.stack = allocate_stack();
    thread.registers =
        context::make_fcontext(thread.stack + kStackBytes, kStackBytes, run_thread_function);
  }
  current_time += kSwitchDuration;
  add_to_trace_hash(thread.id + current_time.count());
  std::string& storage = thread.local_storage;
  std::memcpy(scheduler->local_storage, storage.data(), storage.size());
  current_thread = &thread;
  thread.registers = context::jump_fcontext(thread.registers, nullptr).fctx;
  current_thread = nullptr;
  std::memcpy(storage.data(), scheduler->local_storage, storage.size());
  if (thread.is_finished) {
    scheduler->free_stacks.push_back(thread.stack);
  }
}

bool end_wait(Thread& thread, bool has_timed_out) {
  if (!thread.process->is_alive || !std::exchange(thread.is_waiting, false)) {
    return false;
  }
  thread.has_timed_out = has_timed_out;
  scheduler->runnable_threads.push_back(&thread);
  return true;
}

void run_next_event() {
  auto& timers = scheduler->timers;
  if (!timers.empty() &&
      (scheduler->runnable_threads.empty() || timers.begin()->first.first <= current_time)) {
    const auto timer = timers.extract(timers.begin());
    current_time = std::max(current_time, timer.key().first);
    timer.mapped()();
    return;
  }
  if (scheduler->runnable_threads.empty()) {
    throw std::logic_error("deadlock: every simulated thread waits without a deadline");
  }
  Thread& thread = *take_random_thread(scheduler->runnable_threads);
  if (thread.process->pause_count > 0) {
    thread.process->paused_threads.push_back(&thread);
  } else if (thread.process->is_alive) {
    resume_thread(thread);
  }
}

}  // namespace

void run_scheduler(const SchedulerOptions& options, const std::function<void()>& function) {
  scheduler = new Scheduler{.options = options};
  // libstdc++ omits some notifications in a single-threaded process.
  __libc_single_threaded = 0;
  dl_iterate_phdr(locate_local_storage, nullptr);
  const Thread& main_thread = start_thread(create_process("simulation", /*host=*/1), function);
  while (!main_thread.is_finished) {
    run_next_event();
  }
}

Time get_time() { return current_time; }

void consume_time(Duration duration) {
  current_time += current_thread != nullptr ? duration : Duration{};
}

std::uint64_t get_trace_hash() { return trace_hash; }

void add_to_trace_hash(std::uint64_t value) { trace_hash = mix_bits(trace_hash, value); }

Process& create_process(std::string name, int host) {
  return scheduler->processes.emplace_back(Process{.name = std::move(name), .host = host});
}

Thread& start_thread(Process& process, std::function<void()> function) {
  Thread& thread =
      scheduler->threads.emplace_back(Thread{.process = &process,
                                             .id = scheduler->threads.size(),
                                             .function = std::move(function),
                                             .local_storage = scheduler->initial_local_storage});
  scheduler->runnable_threads.push_back(&thread);
  return thread;
}

void join_thread(Thread& thread) {
  while (!thread.is_finished) {
    wait_for_key(&thread);
  }
}

Thread* get_current_thread() { return current_thread; }

Process* get_current_process() {
  return current_thread != nullptr ? current_thread->process : nullptr;
}

void print_thread_stacks() {
  for (Thread& thread : scheduler->threads) {
    if (thread.process->is_alive && thread.stack != nullptr && !thread.is_finished &&
        &thread != current_thread) {
      std::fprintf(stderr, "thread %lu of %s:\n", thread.id, thread.process->name.c_str());
      thread.registers = context::jump_fcontext(thread.registers, &thread).fctx;
    }
  }
}

void pause_process(Process& process) { ++process.pause_count; }

void resume_process(Process& process) {
  --process.pause_count;
  for (Thread* thread : std::exchange(process.paused_threads, {})) {
    scheduler->runnable_threads.push_back(thread);
  }
}

void send_termination_signal(Process& process) {
  process.has_termination_signal = true;
  wake_threads(&process.has_termination_signal);
}

bool wait_for_keys(std::span<const void* const> keys, Time deadline) {
  Thread& thread = *current_thread;
  for (const void* key : keys) {
    scheduler->waiting_threads[key].push_back(&thread);
  }
  const bool has_timer = deadline != kNoDeadline;
  const TimerId timer =
      has_timer ? start_timer(deadline, [&] { end_wait(thread, /*has_timed_out=*/true); })
                : TimerId{};
  thread.is_waiting = true;
  suspend_thread();
  if (has_timer && !thread.has_timed_out) {
    cancel_timer(timer);
  }
  for (const void* key : keys) {
    std::erase(scheduler->waiting_threads[key], &thread);
  }
  return !thread.has_timed_out;
}

bool wait_for_key(const void* key, Time deadline) { return wait_for_keys({&key, 1}, deadline); }

void wake_threads(const void* key, int max_count) {
  if (scheduler == nullptr) {
    return;
  }
  const auto entry = scheduler->waiting_threads.find(key);
  while (entry != scheduler->waiting_threads.end() && !entry->second.empty() && max_count > 0) {
    max_count -= end_wait(*take_random_thread(entry->second), /*has_timed_out=*/false) ? 1 : 0;
  }
}

void sleep_for(Duration duration) { wait_for_keys({}, current_time + duration); }

void allow_preemption() {
  if (current_thread == nullptr || held_lock_count > 0) {
    return;
  }
  if (draw_one_in(scheduler->options.stall_period)) {
    sleep_for(draw_duration(0ms, 200ms));
  } else if (!scheduler->runnable_threads.empty() &&
             draw_one_in(scheduler->options.switch_period)) {
    scheduler->runnable_threads.push_back(current_thread);
    suspend_thread();
  }
}

TimerId start_timer(Time time, std::function<void()> callback) {
  const TimerId id{time, ++scheduler->timer_count};
  scheduler->timers.emplace(id, std::move(callback));
  return id;
}

void cancel_timer(const TimerId& id) { scheduler->timers.erase(id); }

}  // namespace nearcut::cluster_simulation
