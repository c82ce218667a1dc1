#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <utility>
#include <vector>

// Runs the threads of all simulated processes as fibers of one real thread, in a seeded order and
// on a virtual clock. The state is global because the replaced C functions have no context.

namespace nearcut::cluster_simulation {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Counts from the start of the simulation.
using Time = std::chrono::nanoseconds;
inline constexpr Time kNoDeadline = Time::max();

struct Thread;

struct Process {
  std::string name;
  /// The last byte of the process's IP address.
  int host = 0;
  Duration clock_offset{};
  bool is_alive = true;
  bool has_termination_signal = false;
  int pause_count = 0;
  /// The threads that became runnable during a pause.
  std::vector<Thread*> paused_threads;
};

struct SchedulerOptions {
  /// One in this many preemption points switches threads, or stalls the thread for up to 200 ms.
  std::int64_t switch_period = 0;
  std::int64_t stall_period = 0;
};

/// The number of locks that the calling thread holds. A thread with a lock is not preempted, so a
/// killed or paused process never holds the lock of a static variable, which all processes share.
inline constinit thread_local int held_lock_count = 0;

/// Runs `function` in a new process until it returns, and abandons all other threads.
void run_scheduler(const SchedulerOptions& options, const std::function<void()>& function);

[[nodiscard]] Time get_time();

/// Advances the clock without switching threads, so that a loop that polls the clock ends.
void consume_time(Duration duration);

/// The hash covers every thread switch and each value that was added to it.
[[nodiscard]] std::uint64_t get_trace_hash();
void add_to_trace_hash(std::uint64_t value);

/// Processes and threads are never freed.
[[nodiscard]] Process& create_process(std::string name, int host);
Thread& start_thread(Process& process, std::function<void()> function);
void join_thread(Thread& thread);

/// Both return nullptr outside of a simulated thread.
[[nodiscard]] Thread* get_current_thread();
[[nodiscard]] Process* get_current_process();

/// Writes a backtrace of each suspended thread to standard error.
void print_thread_stacks();

/// Pauses nest.
void pause_process(Process& process);
void resume_process(Process& process);
void send_termination_signal(Process& process);

/// Blocks until wake_threads() is called for one of `keys`. Returns false at `deadline`.
bool wait_for_keys(std::span<const void* const> keys, Time deadline);
bool wait_for_key(const void* key, Time deadline = kNoDeadline);
void wake_threads(const void* key, int max_count = INT32_MAX);
void sleep_for(Duration duration);

/// A preemption point.
void allow_preemption();

using TimerId = std::pair<Time, std::uint64_t>;

/// `callback` runs outside of any thread and must not block.
TimerId start_timer(Time time, std::function<void()> callback);
void cancel_timer(const TimerId& id);

}  // namespace nearcut::cluster_simulation
