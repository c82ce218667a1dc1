// Replaces the functions for files and directories, including those that std::filesystem calls.

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <optional>

#include "cluster_simulation/os/clock.h"
#include "cluster_simulation/os/descriptor.h"
#include "cluster_simulation/os/file_system.h"
#include "cluster_simulation/os/random.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kDiskBlockCount = 1 << 28;

struct OpenFile final : Descriptor {
  OpenFile(FileSystem& owner, std::shared_ptr<Inode> file)
      : file_system(owner), inode(std::move(file)) {}

  ssize_t copy_bytes(std::span<char> destination, std::size_t offset) const {
    const std::string& bytes = inode->contents.bytes;
    return static_cast<ssize_t>(
        bytes.copy(destination.data(), destination.size(), std::min(offset, bytes.size())));
  }

  ssize_t read_at(std::span<char> destination, std::size_t offset) const {
    return file_system.perform_access(DiskAccess::read) ? copy_bytes(destination, offset) : -1;
  }

  ssize_t write_at(std::string_view source, std::size_t offset) const {
    if (!file_system.perform_access(DiskAccess::write)) {
      return -1;
    }
    std::string& bytes = inode->contents.bytes;
    bytes.resize(std::max(bytes.size(), offset));
    bytes.replace(offset, source.size(), source);
    inode->modification_time = read_clock(CLOCK_REALTIME);
    return std::ssize(source);
  }

  ssize_t advance_position(ssize_t result) {
    position += std::max<ssize_t>(result, 0);
    return result;
  }

  ssize_t read_bytes(std::span<char> destination) override {
    return advance_position(read_at(destination, position));
  }

  ssize_t write_bytes(std::string_view bytes) override {
    return advance_position(write_at(bytes, position));
  }

  FileSystem& file_system;
  std::shared_ptr<Inode> inode;
  std::size_t position = 0;
};

struct DirectoryStream {
  int number;
  dirent entry{};
};

/// A path whose parent directory exists.
struct ResolvedPath {
  FileSystem* file_system = nullptr;
  /// Null if the last component does not exist.
  std::shared_ptr<Inode> inode;
  /// Null for the directory at which the resolution started.
  std::shared_ptr<Inode> parent;
  std::string_view name;

  void link_inode(std::shared_ptr<Inode> new_inode) {
    parent->contents.entries[std::string(name)] = inode = std::move(new_inode);
  }

  void unlink_inode() const { parent->contents.entries.erase(std::string(name)); }
};

std::string_view take_component(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view component = path.substr(0, path.find('/'));
  path.remove_prefix(component.size());
  return component;
}

/// Performs `access`, if any, before it reads a directory. Sets errno if it returns nothing.
std::optional<ResolvedPath> resolve_path(int directory_number, std::string_view path,
                                         std::optional<DiskAccess> access) {
  const auto directory = std::dynamic_pointer_cast<OpenFile>(find_descriptor(directory_number));
  const bool is_relative = directory && !path.starts_with('/');
  FileSystem* file_system =
      is_relative ? &directory->file_system : find_file_system(take_component(path));
  if (file_system == nullptr) {
    errno = ENOENT;
    return std::nullopt;
  }
  if (access && !file_system->perform_access(*access)) {
    return std::nullopt;
  }
  ResolvedPath resolved{file_system, is_relative ? directory->inode : file_system->root};
  for (std::string_view name; !(name = take_component(path)).empty();) {
    if (!resolved.inode || !S_ISDIR(resolved.inode->mode)) {
      errno = resolved.inode ? ENOTDIR : ENOENT;
      return std::nullopt;
    }
    if (name == ".." && resolved.parent) {
      resolved.inode = std::exchange(resolved.parent, nullptr);
    } else if (name != ".") {
      const auto& entries = resolved.inode->contents.entries;
      const auto entry = entries.find(name);
      resolved.parent =
          std::exchange(resolved.inode, entry != entries.end() ? entry->second : nullptr);
      resolved.name = name;
    }
  }
  return resolved;
}

/// Calls `function` with the resolved path if the file exists.
int call_with_path(int directory_number, const char* path, DiskAccess access,
                   const auto& function) {
  const auto resolved = resolve_path(directory_number, path, access);
  if (!resolved) {
    return -1;
  }
  return resolved->inode ? function(*resolved) : fail_call(ENOENT);
}

/// Calls `function` with the open file after a successful `access`.
int call_with_file(int number, DiskAccess access, const auto& function) {
  return call_with_descriptor<OpenFile>(number, [&](OpenFile& file) {
    if (!file.file_system.perform_access(access)) {
      return -1;
    }
    function(file);
    return 0;
  });
}

int describe_inode(const FileSystem& file_system, const Inode& inode, struct stat* status) {
  *status = {};
  status->st_dev = file_system.device;
  status->st_ino = inode.number;
  status->st_mode = inode.mode;
  status->st_nlink = 1;
  status->st_size = std::ssize(inode.contents.bytes);
  status->st_blksize = kBlockBytes;
  status->st_mtim = status->st_ctim = inode.modification_time;
  return 0;
}

int remove_entry(const ResolvedPath& path) {
  if (!path.parent || !path.inode->contents.entries.empty()) {
    return fail_call(path.parent ? ENOTEMPTY : EBUSY);
  }
  path.unlink_inode();
  return 0;
}

}  // namespace

REPLACE_FUNCTION(int, openat, int directory_number, const char* path, int flags, mode_t mode) {
  const bool is_write = (flags & (O_CREAT | O_TRUNC)) != 0;
  auto resolved =
      resolve_path(directory_number, path, is_write ? DiskAccess::write : DiskAccess::lookup);
  if (!resolved) {
    return -1;
  }
  if (!resolved->inode) {
    if ((flags & O_CREAT) == 0) {
      return fail_call(ENOENT);
    }
    resolved->link_inode(create_inode(S_IFREG | mode));
  } else if ((flags & O_EXCL) != 0) {
    return fail_call(EEXIST);
  } else if ((flags & O_DIRECTORY) != 0 && !S_ISDIR(resolved->inode->mode)) {
    return fail_call(ENOTDIR);
  } else if ((flags & O_TRUNC) != 0) {
    resolved->inode->contents.bytes.clear();
  }
  return add_descriptor(std::make_shared<OpenFile>(*resolved->file_system, resolved->inode));
}

REPLACE_FUNCTION(int, open, const char* path, int flags, mode_t mode) {
  return replace_openat(AT_FDCWD, path, flags, mode);
}

REPLACE_FUNCTION(ssize_t, pread, int number, char* data, std::size_t size, off_t offset) {
  return call_with_descriptor<OpenFile>(
      number, [&](OpenFile& file) { return file.read_at({data, size}, offset); });
}

/// Fills only the first buffer. With RWF_NOWAIT, half of the reads of a healthy disk are cached.
REPLACE_FUNCTION(ssize_t, preadv2, int number, const iovec* buffers, int, off_t offset, int flags) {
  return call_with_descriptor<OpenFile>(number, [&](OpenFile& file) {
    const std::span destination(static_cast<char*>(buffers->iov_base), buffers->iov_len);
    if ((flags & RWF_NOWAIT) == 0) {
      return file.read_at(destination, offset);
    }
    const bool is_cached = file.file_system.get_fault() == DiskFault::none && draw_one_in(2);
    return is_cached ? file.copy_bytes(destination, offset) : fail_call(EAGAIN);
  });
}

REPLACE_FUNCTION(ssize_t, pwrite, int number, const char* data, std::size_t size, off_t offset) {
  return call_with_descriptor<OpenFile>(
      number, [&](OpenFile& file) { return file.write_at({data, size}, offset); });
}

REPLACE_FUNCTION(int, ftruncate, int number, off_t size) {
  return call_with_file(number, DiskAccess::write,
                        [&](OpenFile& file) { file.inode->contents.bytes.resize(size); });
}

REPLACE_FUNCTION(int, fsync, int number) {
  return call_with_file(number, DiskAccess::sync, [](OpenFile& file) {
    file.inode->durable_contents = file.inode->contents;
  });
}

REPLACE_FUNCTION(int, fdatasync, int number) { return replace_fsync(number); }

REPLACE_FUNCTION(int, syncfs, int number) {
  return call_with_file(number, DiskAccess::sync,
                        [](OpenFile& file) { sync_tree(*file.file_system.root); });
}

REPLACE_FUNCTION(int, sync_file_range, int, off_t, off_t, unsigned) { return 0; }
REPLACE_FUNCTION(int, fallocate, int, int, off_t, off_t) { return 0; }
REPLACE_FUNCTION(int, posix_fadvise, int, off_t, off_t, int) { return 0; }
REPLACE_FUNCTION(int, flock, int, int) { return 0; }

/// A local file system keeps the inode of an open file in memory.
REPLACE_FUNCTION(int, fstat, int number, struct stat* status) {
  return call_with_descriptor<OpenFile>(number, [&](OpenFile& file) {
    return describe_inode(file.file_system, *file.inode, status);
  });
}

REPLACE_FUNCTION(int, stat, const char* path, struct stat* status) {
  return call_with_path(AT_FDCWD, path, DiskAccess::lookup, [&](const ResolvedPath& resolved) {
    return describe_inode(*resolved.file_system, *resolved.inode, status);
  });
}

REPLACE_FUNCTION(int, lstat, const char* path, struct stat* status) {
  return replace_stat(path, status);
}

REPLACE_FUNCTION(int, access, const char* path, int) {
  return call_with_path(AT_FDCWD, path, DiskAccess::lookup, [](const ResolvedPath&) { return 0; });
}

REPLACE_FUNCTION(int, statvfs, const char* path, struct statvfs* status) {
  return call_with_path(AT_FDCWD, path, DiskAccess::lookup, [&](const ResolvedPath& resolved) {
    const std::size_t free_count =
        resolved.file_system->get_fault() == DiskFault::full ? 0 : kDiskBlockCount / 2;
    *status = {kBlockBytes, kBlockBytes, kDiskBlockCount, free_count, free_count};
    return 0;
  });
}

REPLACE_FUNCTION(int, utimensat, int directory_number, const char* path, const timespec* times,
                 int) {
  return call_with_path(directory_number, path, DiskAccess::write, [&](const ResolvedPath& file) {
    const bool is_now = times == nullptr || times[1].tv_nsec == UTIME_NOW;
    file.inode->modification_time = is_now ? read_clock(CLOCK_REALTIME) : times[1];
    return 0;
  });
}

REPLACE_FUNCTION(int, mkdir, const char* path, mode_t mode) {
  auto resolved = resolve_path(AT_FDCWD, path, DiskAccess::write);
  if (!resolved || resolved->inode) {
    return resolved ? fail_call(EEXIST) : -1;
  }
  resolved->link_inode(create_inode(S_IFDIR | mode));
  return 0;
}

REPLACE_FUNCTION(int, unlinkat, int directory_number, const char* path, int flags) {
  return call_with_path(directory_number, path, DiskAccess::remove, [&](const ResolvedPath& file) {
    const bool is_directory = S_ISDIR(file.inode->mode);
    return is_directory == (flags == AT_REMOVEDIR) ? remove_entry(file)
                                                   : fail_call(is_directory ? EISDIR : ENOTDIR);
  });
}

REPLACE_FUNCTION(int, unlink, const char* path) { return replace_unlinkat(AT_FDCWD, path, 0); }

REPLACE_FUNCTION(int, rmdir, const char* path) {
  return replace_unlinkat(AT_FDCWD, path, AT_REMOVEDIR);
}

REPLACE_FUNCTION(int, remove, const char* path) {
  return call_with_path(AT_FDCWD, path, DiskAccess::remove, remove_entry);
}

REPLACE_FUNCTION(int, rename, const char* source_path, const char* target_path) {
  return call_with_path(AT_FDCWD, source_path, DiskAccess::write, [&](const ResolvedPath& source) {
    auto target = resolve_path(AT_FDCWD, target_path, std::nullopt);
    if (!target) {
      return -1;
    }
    if (target->file_system != source.file_system) {
      return fail_call(EXDEV);
    }
    if (target->inode && !target->inode->contents.entries.empty()) {
      return fail_call(ENOTEMPTY);
    }
    source.unlink_inode();
    target->link_inode(source.inode);
    return 0;
  });
}

REPLACE_FUNCTION(DirectoryStream*, fdopendir, int number) { return new DirectoryStream{number}; }

REPLACE_FUNCTION(DirectoryStream*, opendir, const char* path) {
  const int number = replace_open(path, O_DIRECTORY, 0);
  return number >= 0 ? replace_fdopendir(number) : nullptr;
}

REPLACE_FUNCTION(int, dirfd, DirectoryStream* stream) { return stream->number; }

REPLACE_FUNCTION(dirent*, readdir, DirectoryStream* stream) {
  dirent* result = nullptr;
  call_with_file(stream->number, DiskAccess::lookup, [&](OpenFile& directory) {
    const auto& entries = directory.inode->contents.entries;
    if (const auto next = entries.upper_bound(stream->entry.d_name); next != entries.end()) {
      result = &stream->entry;
      *result = {.d_ino = next->second->number,
                 .d_type = static_cast<unsigned char>(IFTODT(next->second->mode))};
      next->first.copy(result->d_name, sizeof(result->d_name) - 1);
    }
  });
  return result;
}

REPLACE_FUNCTION(int, closedir, DirectoryStream* stream) {
  return close_descriptor(std::unique_ptr<DirectoryStream>(stream)->number);
}

}  // namespace nearcut::cluster_simulation
