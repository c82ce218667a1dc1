#pragma once

#include <sys/stat.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/file.h"

namespace nearcut {

/// Holds the files that are being written.
inline constexpr std::string_view kStagingDirectory = "staging";

/// Returns a unique path in the staging directory of `data_directory`. Whatever is created there is
/// deleted when the directory is attached again.
[[nodiscard]] std::filesystem::path generate_staging_path(
    const std::filesystem::path& data_directory);

struct DiskUsage {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
};

/// Changes when a file is modified or replaced.
struct FileVersion {
  dev_t device = 0;
  ino_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t change_nanoseconds = 0;

  bool operator==(const FileVersion&) const = default;
};

[[nodiscard]] Result<FileVersion> read_file_version(const File& file, const std::string& path);

/// How a file system serves cached bytes and paths without a risk of waiting for its device.
enum class CacheAccess : std::uint8_t { none, nonblocking_calls, memory_only };

/// The identity of one data directory, and the probes of its Disk. Thread-safe. The methods that
/// return a Status access the disk; each of them but check_identity() has one caller at a time.
class DataDirectory {
 public:
  DataDirectory(std::filesystem::path path, std::string node_id)
      : path_(std::move(path)), node_id_(std::move(node_id)) {}

  /// Creates, locks and labels the directory. Returns ErrorCode::failed_precondition if another
  /// process uses it, or if it belongs to another node, and not_found if it is a bare mount point.
  [[nodiscard]] Status attach_directory();

  /// Later calls of attach_directory() run `hook` before the directory is used, and return its
  /// error. It must own everything that it uses.
  void set_attach_hook(std::function<Status()> hook);

  /// Returns ErrorCode::not_found or failed_precondition unless the label is the attached file.
  [[nodiscard]] Status check_identity() const;

  /// Like check_identity(), but reads from the device. Also measures the usage, looks for watched
  /// files, and attaches a directory that has been emptied or exchanged for several calls.
  [[nodiscard]] Status probe_reads();
  [[nodiscard]] Status probe_writes(bool should_sync);

  /// Keeps a small sample of the files that should exist, to notice deletions by other programs.
  void watch_file(const std::string& path);
  void unwatch_files(std::string_view path_prefix);
  /// Counts the times that a watched file was missing.
  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] CacheAccess get_cache_access() const { return cache_access_; }
  /// See find_max_load_bytes().
  [[nodiscard]] std::int64_t get_max_load_bytes() const { return max_load_bytes_; }
  [[nodiscard]] std::string get_label() const;
  [[nodiscard]] dev_t get_device() const;
  [[nodiscard]] DiskUsage get_usage() const;

 private:
  [[nodiscard]] Status lock_directory();
  [[nodiscard]] Result<File> open_attached_label() const;
  [[nodiscard]] Status verify_label() const;
  [[nodiscard]] Status measure_usage();
  void check_watched_file();

  const std::filesystem::path path_;
  const std::string node_id_;
  std::atomic<CacheAccess> cache_access_ = CacheAccess::none;
  std::atomic<std::int64_t> max_load_bytes_ = kMebibyte;
  std::atomic<bool> has_probe_file_ = false;
  std::atomic<std::uint64_t> loss_count_ = 0;

  /// These belong to attach_directory() and probe_reads().
  std::optional<File> locked_directory_;
  /// The file systems above the mount point, which an unmount would expose.
  std::set<dev_t> enclosing_devices_;
  int mismatch_count_ = 0;
  std::size_t watch_index_ = 0;

  /// Never held during a system call.
  mutable std::mutex mutex_;
  std::function<Status()> attach_hook_;
  std::string label_;
  FileVersion label_version_;
  DiskUsage usage_;
  std::array<std::string, 16> watched_paths_;
};

}  // namespace nearcut
