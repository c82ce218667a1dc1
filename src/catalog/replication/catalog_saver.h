#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/periodic_task.h"
#include "catalog/replication/catalog_state.h"
#include "disk/disk_set.h"

namespace nearcut {

/// Keeps a node's copy of the catalog on its first healthy disk, and its label on each disk.
/// Thread-safe, except for start() and stop().
class CatalogSaver {
 public:
  /// Returns nothing while the label in a data directory must not be replaced.
  using LabelSource = std::function<std::optional<CatalogLabel>(const std::filesystem::path&)>;

  /// `disks` must outlive the saver.
  CatalogSaver(const DiskSet& disks, std::function<CatalogState()> get_state,
               LabelSource find_label);

  void start();
  /// Saves the last changes.
  void stop();

  /// Makes the background threads save soon. Never blocks.
  void request_save();
  /// After success, the file has every change that the state had before the call.
  [[nodiscard]] Status save_snapshot();
  /// Writes `state` to the file `name` of a data directory.
  [[nodiscard]] Status write_snapshot_file(std::string_view name, const CatalogState& state);

 private:
  /// Each data directory has a thread, so that a blocked disk delays no other.
  struct LabelWriter {
    Disk& disk;
    /// Absent after a failed write.
    std::optional<CatalogLabel> saved_label;
    PeriodicTask task;
  };

  /// A file in the form of a log.
  struct LogFile {
    Disk* disk = nullptr;
    std::uint64_t initial_bytes = 0;
    std::uint64_t bytes = 0;
  };

  /// Returns the log, or an empty one if the state was written in the small form.
  Result<LogFile> write_file(std::string_view name, const CatalogState& state);
  Status append_changes(const CatalogState& state);
  Status maintain_snapshot();
  Status maintain_label(LabelWriter& writer);

  const DiskSet& disks_;
  const std::function<CatalogState()> get_state_;
  const LabelSource find_label_;
  bool is_running_ = false;

  std::mutex mutex_;
  /// Absent if the contents of the file are unknown.
  std::optional<CatalogState> saved_state_;
  LogFile log_;
  std::uint64_t disk_epoch_ = 0;

  PeriodicTask snapshot_task_;
  std::list<LabelWriter> label_writers_;
};

}  // namespace nearcut
