// Replaces the functions for threads and their synchronization.

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>

#include "cluster_simulation/os/clock.h"
#include "cluster_simulation/os/replacement.h"

namespace nearcut::cluster_simulation {
namespace {

/// A nonzero number that identifies the calling thread.
int get_thread_number() {
  static constinit int thread_count = 0;
  static constinit thread_local int number = 0;
  return number != 0 ? number : number = ++thread_count;
}

bool try_lock_mutex(pthread_mutex_t* mutex) {
  auto& state = mutex->__data;
  const bool is_recursive = (state.__kind & 3) == PTHREAD_MUTEX_RECURSIVE;
  if (state.__count > 0 && !(is_recursive && state.__owner == get_thread_number())) {
    return false;
  }
  state.__owner = get_thread_number();
  ++state.__count;
  ++held_lock_count;
  return true;
}

/// The member `__lock` is 1 if a thread may be waiting.
void lock_mutex(pthread_mutex_t* mutex) {
  while (!try_lock_mutex(mutex)) {
    mutex->__data.__lock = 1;
    wait_for_key(mutex);
  }
}

void unlock_mutex(pthread_mutex_t* mutex) {
  --held_lock_count;
  if (--mutex->__data.__count == 0 && std::exchange(mutex->__data.__lock, 0) != 0) {
    wake_threads(mutex);
  }
}

int wait_for_condition(pthread_cond_t* condition, pthread_mutex_t* mutex, Time deadline) {
  unlock_mutex(mutex);
  const bool is_notified = wait_for_key(condition, deadline);
  lock_mutex(mutex);
  return is_notified ? 0 : ETIMEDOUT;
}

int lock_shared_mutex(pthread_rwlock_t* mutex, bool is_writer) {
  auto& state = mutex->__data;
  while (state.__writers > 0 || (is_writer && state.__readers > 0)) {
    wait_for_key(mutex);
  }
  ++(is_writer ? state.__writers : state.__readers);
  ++held_lock_count;
  return 0;
}

/// The state of a pthread_once_t or of the guard of a static variable. The compiler reads the
/// first byte of a guard.
struct Initialization {
  bool is_complete;
  bool is_running;
};

bool begin_initialization(Initialization* state) {
  while (state->is_running) {
    wait_for_key(state);
  }
  state->is_running = !state->is_complete;
  held_lock_count += state->is_running ? 1 : 0;
  return state->is_running;
}

void end_initialization(Initialization* state, bool is_complete) {
  *state = {.is_complete = is_complete, .is_running = false};
  --held_lock_count;
  wake_threads(state);
}

int call_futex(const int* address, int operation, int value, const timespec* timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  if (command == FUTEX_WAKE) {
    wake_threads(address, value);
    return 0;
  }
  if (*address != value) {
    return fail_call(EAGAIN);
  }
  const clockid_t clock =
      (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
  const Time deadline = command == FUTEX_WAIT && timeout != nullptr
                            ? get_time() + convert_to_duration(*timeout)
                            : convert_deadline(clock, timeout);
  return wait_for_key(address, deadline) ? 0 : fail_call(ETIMEDOUT);
}

}  // namespace

REPLACE_FUNCTION(int, pthread_create, Thread** thread, const pthread_attr_t*,
                 void* (*function)(void*), void* argument) {
  *thread = &start_thread(*get_current_process(), [=] { function(argument); });
  allow_preemption();
  return 0;
}

REPLACE_FUNCTION(int, pthread_join, Thread* thread, void**) {
  if (thread == get_current_thread()) {
    return EDEADLK;
  }
  join_thread(*thread);
  return 0;
}

REPLACE_FUNCTION(Thread*, pthread_self) { return get_current_thread(); }
REPLACE_FUNCTION(int, gettid) { return get_thread_number(); }
REPLACE_FUNCTION(int, pthread_detach, Thread*) { return 0; }
REPLACE_FUNCTION(int, pthread_setname_np, Thread*, const char*) { return 0; }
REPLACE_FUNCTION(int, pthread_setschedparam, Thread*, int, const sched_param*) { return 0; }

/// Thread-local variables are not destroyed.
REPLACE_FUNCTION(int, __cxa_thread_atexit, void (*)(void*), void*, void*) { return 0; }

REPLACE_FUNCTION(int, sched_yield) {
  sleep_for(1us);
  return 0;
}

REPLACE_FUNCTION(int, pthread_mutex_lock, pthread_mutex_t* mutex) {
  allow_preemption();
  lock_mutex(mutex);
  return 0;
}

REPLACE_FUNCTION(int, pthread_mutex_trylock, pthread_mutex_t* mutex) {
  return try_lock_mutex(mutex) ? 0 : EBUSY;
}

REPLACE_FUNCTION(int, pthread_mutex_unlock, pthread_mutex_t* mutex) {
  unlock_mutex(mutex);
  allow_preemption();
  return 0;
}

REPLACE_FUNCTION(int, pthread_rwlock_rdlock, pthread_rwlock_t* mutex) {
  return lock_shared_mutex(mutex, /*is_writer=*/false);
}

REPLACE_FUNCTION(int, pthread_rwlock_wrlock, pthread_rwlock_t* mutex) {
  return lock_shared_mutex(mutex, /*is_writer=*/true);
}

REPLACE_FUNCTION(int, pthread_rwlock_unlock, pthread_rwlock_t* mutex) {
  auto& state = mutex->__data;
  --(state.__writers > 0 ? state.__writers : state.__readers);
  --held_lock_count;
  wake_threads(mutex);
  return 0;
}

REPLACE_FUNCTION(int, pthread_cond_wait, pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return wait_for_condition(condition, mutex, kNoDeadline);
}

REPLACE_FUNCTION(int, pthread_cond_clockwait, pthread_cond_t* condition, pthread_mutex_t* mutex,
                 clockid_t clock, const timespec* deadline) {
  return wait_for_condition(condition, mutex, convert_deadline(clock, deadline));
}

REPLACE_FUNCTION(int, pthread_cond_timedwait, pthread_cond_t* condition, pthread_mutex_t* mutex,
                 const timespec* deadline) {
  return wait_for_condition(condition, mutex, convert_deadline(CLOCK_REALTIME, deadline));
}

REPLACE_FUNCTION(int, pthread_cond_signal, pthread_cond_t* condition) {
  wake_threads(condition, /*max_count=*/1);
  return 0;
}

REPLACE_FUNCTION(int, pthread_cond_broadcast, pthread_cond_t* condition) {
  wake_threads(condition);
  return 0;
}

REPLACE_FUNCTION(int, pthread_once, Initialization* state, void (*function)()) {
  if (begin_initialization(state)) {
    try {
      function();
    } catch (...) {
      end_initialization(state, /*is_complete=*/false);
      throw;
    }
    end_initialization(state, /*is_complete=*/true);
  }
  return 0;
}

REPLACE_FUNCTION(int, __cxa_guard_acquire, Initialization* state) {
  return begin_initialization(state) ? 1 : 0;
}

REPLACE_FUNCTION(void, __cxa_guard_release, Initialization* state) {
  end_initialization(state, /*is_complete=*/true);
}

REPLACE_FUNCTION(void, __cxa_guard_abort, Initialization* state) {
  end_initialization(state, /*is_complete=*/false);
}

/// Futures, latches, semaphores and std::atomic::wait() call futex(2) through this function.
REPLACE_FUNCTION(long, syscall, long number, const int* address, int operation, int value,
                 const timespec* timeout) {
  return number == SYS_futex ? call_futex(address, operation, value, timeout) : fail_call(ENOSYS);
}

}  // namespace nearcut::cluster_simulation
