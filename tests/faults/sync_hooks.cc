// Lets tests count the syncs of nearcut_mutant and stop it before one of them. See sync_hooks.py.

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <string>

int call_fsync(int descriptor) asm("__real_fsync");
int record_fsync(int descriptor) asm("__wrap_fsync");
int call_syncfs(int descriptor) asm("__real_syncfs");
int record_syncfs(int descriptor) asm("__wrap_syncfs");

namespace {

/// Appends one byte to the file "log", and stops the process if "stop-<size of log>" exists.
void record_sync() {
  const char* variable = std::getenv("NEARCUT_SYNC_HOOK_DIRECTORY");
  if (variable == nullptr) {
    return;
  }
  const std::filesystem::path directory = variable;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::ofstream(directory / "log", std::ios::app).put('.');
  const std::uintmax_t sync_count = std::filesystem::file_size(directory / "log");
  if (std::filesystem::exists(directory / ("stop-" + std::to_string(sync_count)))) {
    std::raise(SIGSTOP);
  }
}

}  // namespace

int record_fsync(int descriptor) {
  record_sync();
  return call_fsync(descriptor);
}

int record_syncfs(int descriptor) {
  record_sync();
  return call_syncfs(descriptor);
}
