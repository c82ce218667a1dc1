#include "cli/filter_library.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "base/file.h"
#include "filters/sandbox/memory_files.h"

namespace nearcut {

Result<std::string> read_filter_library(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(std::string contents, read_file(path));
  if (path.extension() != ".py") {
    return contents;
  }
  const sandbox::ScopedDescriptor library{memfd_create("library", 0)};
  const std::string library_path = fmt::format("/proc/self/fd/{}", library.value);
  const std::array<const char*, 6> arguments = {"python3", "-m", "nearcut.filter_compiler",
                                                path.c_str(), library_path.c_str()};
  // What the file prints must not mix with the output of --json.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t process_id = 0;
  const int error_number = posix_spawnp(&process_id, arguments.front(), &actions, nullptr,
                                        const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  if (error_number != 0 || TEMP_FAILURE_RETRY(waitpid(process_id, &status, 0)) < 0 || status != 0) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' was not compiled; that needs a python3 in PATH with the packages of "
                      "`pip install 'nearcut[filters]'`, and a file without errors",
                      path.string());
  }
  return read_file(library_path);
}

}  // namespace nearcut
