#include "cli/deploy/daemon.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <iterator>
#include <sstream>

#include "base/file.h"
#include "base/text.h"

namespace nearcut {
namespace {

constexpr const char* kPidFile = "node.pid";

struct ProcessStatus {
  /// The pid, the start time and the boot id. Empty if there is no such process.
  std::string identity;
  std::string state;
  std::string thread_count;
};

ProcessStatus read_process_status(pid_t pid) {
  static const std::string kBootId = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  const std::string text = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  // Indexed as in proc(5), where the command's name is field 2.
  std::vector<std::string> fields(3);
  fields.insert(fields.end(), std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= 22) {
    return {};
  }
  return {fmt::format("{} {} {}", pid, fields[22], kBootId), fields[3], fields[20]};
}

/// Returns 0 or an errno value. The process inherits no descriptor, session or signal state.
int spawn_detached_process(const std::vector<std::string>& arguments,
                           const std::filesystem::path& directory, const File& log, pid_t& pid) {
  std::vector<char*> argument_pointers;
  for (const std::string& argument : arguments) {
    argument_pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  argument_pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.get_descriptor(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get_descriptor(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, directory.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  const int error_number = posix_spawnp(&pid, argument_pointers.front(), &actions, &attributes,
                                        argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

}  // namespace

Daemon::Daemon(std::filesystem::path directory)
    : directory_(std::move(directory)), identity_(read_file(directory_ / kPidFile).value_or("")) {
  pid_ = std::atoi(identity_.c_str());
}

Status Daemon::start_process(const std::vector<std::string>& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(
      const File log, File::open(get_log_path(), O_WRONLY | O_CREAT | O_APPEND, kOwnerOnlyMode));
  NEARCUT_ASSIGN_OR_RETURN(const File pid_file,
                           File::open(directory_ / kPidFile, O_WRONLY | O_CREAT | O_TRUNC));
  errno = spawn_detached_process(arguments, directory_, log, pid_);
  if (errno != 0) {
    return make_errno_error("start the program", arguments.front());
  }
  identity_ = read_process_status(pid_).identity;
  const Status status = pid_file.write_at(0, as_byte_span(identity_));
  if (!status) {
    send_signal(SIGKILL);
  }
  return status;
}

bool Daemon::is_running() const {
  const ProcessStatus status = read_process_status(pid_);
  return !identity_.empty() && status.identity == identity_ &&
         !(status.state == "Z" && status.thread_count == "1");
}

bool Daemon::is_paused() const { return is_running() && read_process_status(pid_).state == "T"; }

void Daemon::send_signal(int signal_number) const {
  if (is_running()) {
    ::kill(pid_, signal_number);
  }
}

std::string Daemon::read_last_log_line() const {
  const std::string contents = read_file(get_log_path()).value_or("");
  const std::string_view text = trim_whitespace(contents);
  return std::string(text.substr(text.rfind('\n') + 1));
}

}  // namespace nearcut
