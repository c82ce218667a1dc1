#include "cli/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kUpdateInterval{100};
constexpr int kBarWidth = 24;

/// Erases the line, and writes `text` with line wrapping disabled.
void rewrite_line(std::string_view text) {
  std::fputs(fmt::format("\r\x1b[K\x1b[?7l{}\x1b[?7h", text).c_str(), stderr);
}

}  // namespace

ProgressLine::ProgressLine() : is_terminal_(::isatty(STDERR_FILENO) != 0) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) {
    rewrite_line("");
  }
}

void ProgressLine::show_text(std::string_view text) {
  if (const auto now = std::chrono::steady_clock::now();
      is_terminal_ && now - update_time_ >= kUpdateInterval) {
    update_time_ = now;
    rewrite_line(text);
  }
}

void ProgressLine::show_fraction(double fraction, std::string_view text) {
  fraction = std::clamp(fraction, 0.0, 1.0);
  const std::string bar(static_cast<std::size_t>(fraction * kBarWidth), '#');
  show_text(
      fmt::format("[{:<{}}] {:3}%  {}", bar, kBarWidth, static_cast<int>(100 * fraction), text));
}

}  // namespace nearcut
