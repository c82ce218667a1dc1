#include "etcd/etcd_version.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "base/file.h"
#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::string_view kVersionLabel = "etcd Version: ";
/// Patch releases of etcd do not change the format of its files.
constexpr std::string_view kTestedSeries = "3.4";

Result<std::string> read_version_output(std::string program) {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_errno_error("create a pipe for", program);
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, descriptors[1], STDOUT_FILENO);
  std::string option = "--version";
  const std::array<char*, 3> arguments{program.data(), option.data(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      ::posix_spawnp(&process_id, program.c_str(), &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  ::close(descriptors[1]);
  std::string output;
  std::array<char, 256> buffer{};
  for (ssize_t count = 0; (count = ::read(descriptors[0], buffer.data(), buffer.size())) > 0;) {
    output.append(buffer.data(), count);
  }
  ::close(descriptors[0]);
  if (error_number != 0) {
    errno = error_number;
    return make_errno_error("start the program", program);
  }
  ::waitpid(process_id, nullptr, 0);
  return output;
}

}  // namespace

Status check_etcd_version(const std::string& etcd_program) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string output, read_version_output(etcd_program));
  if (output.starts_with(fmt::format("{}{}.", kVersionLabel, kTestedSeries))) {
    return {};
  }
  return make_error(ErrorCode::failed_precondition,
                    "'{} --version' prints '{:.80}', but nearcut writes etcd's private log and "
                    "supports only etcd {}; install that version",
                    etcd_program, escape_control_characters(output.substr(0, output.find('\n'))),
                    kTestedSeries);
}

}  // namespace nearcut
