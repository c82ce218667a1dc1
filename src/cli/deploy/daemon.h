#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// A background process that outlives the command that starts it. Its working directory holds its
/// log and a pid file with its start time, so a recycled pid is never mistaken for it.
class Daemon {
 public:
  /// Attaches to the process that was last started in `directory`, if any.
  explicit Daemon(std::filesystem::path directory);

  /// Searches PATH for the first of `arguments`.
  [[nodiscard]] Status start_process(const std::vector<std::string>& arguments);

  /// Stays true until the last thread has exited and the process's files are closed.
  [[nodiscard]] bool is_running() const;
  [[nodiscard]] bool is_paused() const;

  /// Does nothing unless the process is running.
  void send_signal(int signal_number) const;

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  [[nodiscard]] std::filesystem::path get_log_path() const { return directory_ / "node.log"; }
  [[nodiscard]] std::string read_last_log_line() const;

 private:
  std::filesystem::path directory_;
  pid_t pid_ = 0;
  std::string identity_;
};

}  // namespace nearcut
