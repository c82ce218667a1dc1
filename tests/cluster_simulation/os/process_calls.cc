// Replaces the functions for clocks, randomness, signals and the properties of a process.

#include <sched.h>

#include <csignal>

#include "cluster_simulation/os/clock.h"
#include "cluster_simulation/os/descriptor.h"
#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr int kProcessorCount = 2;

void draw_bytes(std::span<unsigned char> bytes) {
  for (unsigned char& byte : bytes) {
    byte = static_cast<unsigned char>(draw_bits());
  }
}

}  // namespace

REPLACE_FUNCTION(int, clock_gettime, clockid_t clock, timespec* time) {
  static constinit thread_local Duration cpu_time{};
  consume_time(100ns);
  const bool is_cpu_clock = clock == CLOCK_THREAD_CPUTIME_ID || clock == CLOCK_PROCESS_CPUTIME_ID;
  *time = is_cpu_clock ? convert_to_timespec(cpu_time += 5us) : read_clock(clock);
  return 0;
}

REPLACE_FUNCTION(time_t, time, time_t* result) {
  const time_t seconds = read_clock(CLOCK_REALTIME).tv_sec;
  return result != nullptr ? *result = seconds : seconds;
}

REPLACE_FUNCTION(clock_t, clock) { return 0; }

REPLACE_FUNCTION(int, nanosleep, const timespec* duration, timespec*) {
  sleep_for(convert_to_duration(*duration));
  return 0;
}

REPLACE_FUNCTION(ssize_t, getrandom, unsigned char* bytes, std::size_t byte_count, unsigned) {
  draw_bytes({bytes, byte_count});
  return static_cast<ssize_t>(byte_count);
}

// The members _M_init(), _M_fini() and _M_getval() of std::random_device.
REPLACE_FUNCTION(
    void, _ZNSt13random_device7_M_initERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE) {}
REPLACE_FUNCTION(void, _ZNSt13random_device7_M_finiEv) {}
REPLACE_FUNCTION(unsigned, _ZNSt13random_device9_M_getvalEv) {
  return static_cast<unsigned>(draw_bits());
}

REPLACE_FUNCTION(int, pthread_sigmask, int, const sigset_t*, sigset_t*) { return 0; }

REPLACE_FUNCTION(void, _Exit, int) {
  kill_process(*get_current_process());
  wait_for_keys({}, kNoDeadline);
}

/// A node signals only itself, with SIGTERM.
REPLACE_FUNCTION(int, kill, pid_t, int) {
  send_termination_signal(*get_current_process());
  return 0;
}

REPLACE_FUNCTION(int, sigtimedwait, const sigset_t*, siginfo_t*, const timespec* timeout) {
  bool& has_signal = get_current_process()->has_termination_signal;
  if (!has_signal) {
    wait_for_key(&has_signal,
                 timeout != nullptr ? get_time() + convert_to_duration(*timeout) : kNoDeadline);
  }
  return std::exchange(has_signal, false) ? SIGTERM : fail_call(EAGAIN);
}

REPLACE_FUNCTION(int, sigwait, const sigset_t* signals, int* signal_number) {
  *signal_number = replace_sigtimedwait(signals, nullptr, nullptr);
  return 0;
}

REPLACE_FUNCTION(int, sched_getaffinity, pid_t, std::size_t set_bytes, cpu_set_t* processors) {
  CPU_ZERO_S(set_bytes, processors);
  for (int index = 0; index < kProcessorCount; ++index) {
    CPU_SET_S(index, set_bytes, processors);
  }
  return 0;
}

REPLACE_FUNCTION(pid_t, getpid) { return INT32_MAX; }
REPLACE_FUNCTION(int, get_nprocs) { return kProcessorCount; }
REPLACE_FUNCTION(int, setpriority, int, id_t, int) { return 0; }

}  // namespace nearcut::cluster_simulation
