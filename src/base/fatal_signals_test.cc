#include "base/fatal_signals.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>

namespace nearcut {
namespace {

void abort_with_a_full_log_pipe() {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const std::string bytes(fcntl(descriptors[1], F_GETPIPE_SZ), 'x');
  ASSERT_EQ(write(descriptors[1], bytes.data(), bytes.size()), std::ssize(bytes));
  dup2(descriptors[1], STDERR_FILENO);
  std::signal(SIGABRT, SIG_DFL);
  install_fatal_signal_handler();
  std::abort();
}

TEST(FatalSignalsDeathTest, ProcessEndsAlthoughItsLogBlocks) {
  EXPECT_EXIT(abort_with_a_full_log_pipe(), testing::KilledBySignal(SIGALRM), "");
}

}  // namespace
}  // namespace nearcut
