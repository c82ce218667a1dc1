#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "disk/disk.h"

namespace nearcut {

/// The disks of one node. Thread-safe; only open() blocks.
class DiskSet {
 public:
  /// Attaches the directories. One that fails or blocks starts as a failed disk, unless all
  /// do. Returns ErrorCode::failed_precondition for a directory that another process uses or
  /// that belongs to another node.
  [[nodiscard]] static Result<DiskSet> open(const std::vector<std::filesystem::path>& directories,
                                            const std::string& node_id, DiskOptions options = {});

  /// Returns options under which the buffers of running requests fit into a node's overhead.
  [[nodiscard]] static DiskOptions choose_options(std::uint64_t node_memory_bytes,
                                                  std::size_t disk_count);

  /// In the order of the directories.
  [[nodiscard]] const std::vector<std::unique_ptr<Disk>>& get_disks() const { return disks_; }
  [[nodiscard]] std::vector<Disk*> list_healthy_disks() const;
  [[nodiscard]] bool has_failed_disk() const { return list_healthy_disks().size() < disks_.size(); }
  /// Returns true if the reads of a disk have stalled, or if no disk accepts reads.
  [[nodiscard]] bool has_stalled_reads() const;

  /// Returns the first healthy disk, or ErrorCode::unavailable.
  [[nodiscard]] Result<Disk*> find_healthy_disk() const;

  /// Increases whenever Disk::get_epoch() of a disk does.
  [[nodiscard]] std::uint64_t get_epoch() const;

  /// Sums over the distinct file systems of the healthy disks. Evictable bytes count as available.
  [[nodiscard]] DiskUsage get_usage() const;

  /// See NodeRecord::disk_id.
  [[nodiscard]] std::string compute_disk_id() const;

 private:
  std::vector<std::unique_ptr<Disk>> disks_;
};

}  // namespace nearcut
