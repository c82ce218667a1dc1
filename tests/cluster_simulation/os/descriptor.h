#pragma once

#include <sys/types.h>

#include <memory>
#include <span>
#include <string_view>

#include "cluster_simulation/os/replacement.h"
#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {

/// The object behind a file descriptor. All but files are non-blocking.
class Descriptor {
 public:
  virtual ~Descriptor() = default;

  /// These two follow read(2) and write(2).
  virtual ssize_t read_bytes(std::span<char>) { return fail_call(EINVAL); }
  virtual ssize_t write_bytes(std::string_view) { return fail_call(EINVAL); }

  /// Returns the ready events of poll(2), which equal those of epoll(7).
  [[nodiscard]] virtual int get_events() const { return 0; }
  virtual void handle_close() {}

  /// Wakes the threads that poll this descriptor.
  void notify_change();

  /// Triggers edge-triggered epoll registrations.
  std::uint64_t change_count = 1;
  /// The epoll instance with which the descriptor is registered, if any.
  const Descriptor* epoll = nullptr;
};

/// Returns a new number, which belongs to the calling process. Numbers are not reused.
[[nodiscard]] int add_descriptor(std::shared_ptr<Descriptor> descriptor);

/// Returns nullptr unless `number` is open.
[[nodiscard]] std::shared_ptr<Descriptor> find_descriptor(int number);

/// Calls `function` with the descriptor, or fails with EBADF unless it is an open `T`.
template <typename T, typename Function>
std::invoke_result_t<Function, T&> call_with_descriptor(int number, const Function& function) {
  const auto descriptor = std::dynamic_pointer_cast<T>(find_descriptor(number));
  return descriptor ? function(*descriptor) : fail_call(EBADF);
}

int close_descriptor(int number);

/// Abandons the threads of `process` and closes its descriptors.
void kill_process(Process& process);

}  // namespace nearcut::cluster_simulation
