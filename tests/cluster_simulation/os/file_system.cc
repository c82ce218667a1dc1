#include "cluster_simulation/os/file_system.h"

#include <sys/stat.h>

#include <cerrno>

#include "cluster_simulation/os/clock.h"
#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {
namespace {

std::map<std::string, FileSystem, std::less<>>& get_mounts() {
  static std::map<std::string, FileSystem, std::less<>> mounts;
  return mounts;
}

void add_files(const Inode& directory, const std::string& prefix,
               std::map<std::string, Inode*>& files) {
  for (const auto& [name, inode] : directory.contents.entries) {
    if (S_ISDIR(inode->mode)) {
      add_files(*inode, prefix + name + "/", files);
    } else {
      files.emplace(prefix + name, inode.get());
    }
  }
}

int draw_error_number(DiskFault fault, DiskAccess access) {
  switch (fault) {
    case DiskFault::io_error:
      return EIO;
    case DiskFault::sporadic_io_error:
      return draw_one_in(10) ? EIO : 0;
    case DiskFault::read_only:
      return access == DiskAccess::write || access == DiskAccess::remove ? EROFS : 0;
    case DiskFault::full:
      return access == DiskAccess::write ? ENOSPC : 0;
    default:
      return 0;
  }
}

}  // namespace

std::shared_ptr<Inode> create_inode(mode_t mode) {
  static constinit ino_t inode_count = 0;
  return std::make_shared<Inode>(Inode{mode, ++inode_count, read_clock(CLOCK_REALTIME)});
}

std::shared_ptr<Inode> copy_tree(const Inode& root) {
  auto copy = std::make_shared<Inode>(root);
  for (auto& [name, inode] : copy->contents.entries) {
    inode = copy_tree(*inode);
  }
  copy->durable_contents = copy->contents;
  return copy;
}

void sync_tree(Inode& root) {
  root.durable_contents = root.contents;
  for (const auto& [name, inode] : root.contents.entries) {
    sync_tree(*inode);
  }
}

void drop_unsynced_writes(Inode& root) {
  if (draw_one_in(3)) {
    root.durable_contents = root.contents;
  } else {
    root.contents = root.durable_contents;
  }
  for (const auto& [name, inode] : root.contents.entries) {
    drop_unsynced_writes(*inode);
  }
}

std::map<std::string, Inode*> list_files(const Inode& root) {
  std::map<std::string, Inode*> files;
  add_files(root, "", files);
  return files;
}

void FileSystem::set_fault(DiskFault fault) {
  fault_ = fault;
  wake_threads(this);
}

bool FileSystem::perform_access(DiskAccess access) {
  if (fault_ == DiskFault::slow && access != DiskAccess::lookup) {
    wait_for_key(this, get_time() + draw_duration(50ms, 2s));
  } else if (access == DiskAccess::sync || access == DiskAccess::read) {
    sleep_for(draw_duration(50us, 3ms));
  } else {
    allow_preemption();
  }
  while (fault_ == DiskFault::blocked) {
    wait_for_key(this);
  }
  const int error_number = draw_error_number(fault_, access);
  if (error_number != 0) {
    errno = error_number;
  }
  return error_number == 0;
}

FileSystem& mount_file_system(const std::string& name) {
  FileSystem& file_system = get_mounts()[name];
  file_system.name = name;
  file_system.root = create_inode(S_IFDIR | S_IRWXU);
  file_system.device = get_mounts().size();
  return file_system;
}

FileSystem* find_file_system(std::string_view name) {
  const auto mount = get_mounts().find(name);
  return mount != get_mounts().end() ? &mount->second : nullptr;
}

}  // namespace nearcut::cluster_simulation
