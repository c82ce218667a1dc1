#include "sources/array/library_call_guard.h"

#include <unistd.h>

#include <array>
#include <mutex>

#include "base/bytes.h"
#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kBaseCpuSeconds = 5;
/// A tenth of the rate of the slowest common filter, bzip2.
constexpr std::uint64_t kMinBytesPerCpuSecond = kMebibyte;
#ifdef __SANITIZE_THREAD__
/// ThreadSanitizer defers SIGXCPU until the next libc call, which a looping library may never make.
constexpr int kTimeoutSignal = SIGSYS;
#else
constexpr int kTimeoutSignal = SIGXCPU;
#endif

thread_local const LibraryCallGuard* volatile active_guard = nullptr;
std::array<struct sigaction, NSIG> previous_actions;
/// Lets the handler run after unbounded recursion. The library lock admits one user at a time.
std::array<std::byte, 256 * kKibibyte> signal_stack;

void install_signal_handler(void (*handler)(int)) {
  struct sigaction action = {};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK;
  for (const int signal_number : {kTimeoutSignal, SIGSEGV, SIGBUS, SIGFPE, SIGABRT}) {
    ::sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

std::string format_message(const std::filesystem::path& path, std::string_view symptom) {
  // A terminal may show an unfinished progress line.
  static const bool kIsTerminal = ::isatty(STDERR_FILENO) != 0;
  return fmt::format("{}error: '{}': the file is probably corrupt: the NetCDF or HDF5 library {}\n",
                     kIsTerminal ? "\n" : "", escape_control_characters(path.string()), symptom);
}

}  // namespace

LibraryCallGuard::LibraryCallGuard(const std::filesystem::path& path, std::uint64_t byte_count)
    : crash_message_(format_message(path, "crashed while reading it")) {
  static std::once_flag installation;
  std::call_once(installation, install_signal_handler, handle_signal);
  const auto limit_seconds =
      static_cast<time_t>(kBaseCpuSeconds + byte_count / kMinBytesPerCpuSecond);
  timeout_message_ =
      format_message(path, fmt::format("did not return within {} s of CPU time", limit_seconds));
  const stack_t stack{.ss_sp = signal_stack.data(), .ss_flags = 0, .ss_size = signal_stack.size()};
  ::sigaltstack(&stack, &previous_signal_stack_);
  active_guard = this;

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kTimeoutSignal;
  event._sigev_un._tid = ::gettid();
  if (timer_t timer = nullptr; ::timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) == 0) {
    timer_ = timer;
    const itimerspec expiry{.it_interval = {}, .it_value = {limit_seconds, 0}};
    ::timer_settime(timer, 0, &expiry, nullptr);
  }
}

LibraryCallGuard::~LibraryCallGuard() {
  if (timer_) {
    ::timer_delete(*timer_);
  }
  active_guard = nullptr;
  ::sigaltstack(&previous_signal_stack_, nullptr);
}

void LibraryCallGuard::handle_signal(int signal_number) {
  const LibraryCallGuard* guard = active_guard;
  if (guard == nullptr) {
    ::sigaction(signal_number, &previous_actions[signal_number], nullptr);
    std::raise(signal_number);
    return;
  }
  const std::string& message =
      signal_number == kTimeoutSignal ? guard->timeout_message_ : guard->crash_message_;
  std::ignore = ::write(STDERR_FILENO, message.data(), message.size());
  ::_exit(1);
}

}  // namespace nearcut
