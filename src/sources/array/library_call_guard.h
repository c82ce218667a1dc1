#pragma once

#include <csignal>
#include <cstdint>
#include <ctime>
#include <filesystem>
#include <optional>
#include <string>

namespace nearcut {

/// HDF5 can loop forever or crash on a corrupt file, and a call into it cannot be cancelled. If the
/// calling thread does either while a guard exists, the process prints an error that names the file
/// and exits with status 1. Only commands that tolerate a crash at any point may read source files.
///
/// Requires the lock of lock_netcdf_library(). Guards must not be nested.
class LibraryCallGuard {
 public:
  /// The limit on CPU time grows with `byte_count`, the most bytes that the calls may process.
  /// Waiting for a slow disk does not count.
  LibraryCallGuard(const std::filesystem::path& path, std::uint64_t byte_count);
  LibraryCallGuard(const LibraryCallGuard&) = delete;
  LibraryCallGuard& operator=(const LibraryCallGuard&) = delete;
  ~LibraryCallGuard();

 private:
  static void handle_signal(int signal_number);

  std::string timeout_message_;
  std::string crash_message_;
  std::optional<timer_t> timer_;
  stack_t previous_signal_stack_{};
};

}  // namespace nearcut
