#pragma once

#include <sys/types.h>

#include <cstdint>
#include <ctime>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {

/// A file or a directory.
struct Inode {
  struct Contents {
    std::string bytes;
    std::map<std::string, std::shared_ptr<Inode>, std::less<>> entries;
  };

  mode_t mode = 0;
  ino_t number = 0;
  timespec modification_time{};
  Contents contents;
  /// The contents at the last sync, to which a power loss may revert.
  Contents durable_contents;
  /// Set by a fault, and invisible to the code under test.
  bool is_corrupt = false;
};

[[nodiscard]] std::shared_ptr<Inode> create_inode(mode_t mode);

/// Returns a durable, deep copy.
[[nodiscard]] std::shared_ptr<Inode> copy_tree(const Inode& root);
void sync_tree(Inode& root);

/// Reverts a random subset of the inodes to their durable contents.
void drop_unsynced_writes(Inode& root);

/// Returns the regular files by their path relative to `root`.
[[nodiscard]] std::map<std::string, Inode*> list_files(const Inode& root);

enum class DiskFault : std::uint8_t {
  none,
  io_error,
  sporadic_io_error,
  read_only,
  full,
  blocked,
  slow
};
enum class DiskAccess : std::uint8_t { lookup, read, write, remove, sync };

/// The in-memory file system of one disk.
class FileSystem {
 public:
  void set_fault(DiskFault fault);
  [[nodiscard]] DiskFault get_fault() const { return fault_; }

  /// Blocks for the duration of the access. Returns false and sets errno if it fails.
  [[nodiscard]] bool perform_access(DiskAccess access);

  std::string name;
  std::shared_ptr<Inode> root;
  dev_t device = 0;

 private:
  DiskFault fault_ = DiskFault::none;
};

/// Mounts an empty file system at "/`name`". No other path exists.
FileSystem& mount_file_system(const std::string& name);

/// Returns nullptr if nothing is mounted at "/`name`".
[[nodiscard]] FileSystem* find_file_system(std::string_view name);

}  // namespace nearcut::cluster_simulation
