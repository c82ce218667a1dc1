#include "base/fatal_signals.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

namespace nearcut {
namespace {

constexpr unsigned kReportTimeoutSeconds = 10;

/// Does not allocate, because the heap may be corrupt.
void report_fatal_signal(int signal_number) {
  // A full pipe or the loader's lock can block the report. SIGALRM then ends the other threads.
  alarm(kReportTimeoutSeconds);
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  std::array<char, 64> line{};
  const auto line_end = fmt::format_to_n(line.data(), line.size(), "fatal SIG{} in thread '{}'\n",
                                         sigabbrev_np(signal_number), thread_name.data());
  std::ignore = write(STDERR_FILENO, line.data(), line_end.out - line.data());
  std::array<void*, 48> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  raise(signal_number);
}

}  // namespace

void install_fatal_signal_handler() {
  // The first call of backtrace() loads the unwinder.
  void* frame = nullptr;
  backtrace(&frame, 1);
  struct sigaction action{};
  action.sa_handler = report_fatal_signal;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    // The handler of a sanitizer reports more.
    struct sigaction previous_action{};
    sigaction(signal_number, nullptr, &previous_action);
    if (previous_action.sa_handler == SIG_DFL) {
      sigaction(signal_number, &action, nullptr);
    }
  }
}

}  // namespace nearcut
