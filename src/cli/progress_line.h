#pragma once

#include <chrono>
#include <string_view>

namespace nearcut {

/// One line on standard error that is rewritten in place and erased by the destructor. Has no
/// effect unless standard error is a terminal. Not thread-safe.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;
  ~ProgressLine();

  /// Both ignore a call within 100 ms of the last update.
  void show_text(std::string_view text);
  /// Shows a bar and a percentage before `text`.
  void show_fraction(double fraction, std::string_view text);

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point update_time_;
};

}  // namespace nearcut
