#pragma once

#include <functional>

#include "disk/disk_set.h"

namespace nearcut {

/// Accesses the file system of `directory`.
[[nodiscard]] Result<DiskUsage> measure_disk_usage(const std::filesystem::path& directory);

/// Returns the free space that shards and blobs must leave, because a node has to save the catalog
/// before it can delete any of them.
[[nodiscard]] std::uint64_t get_reserved_bytes(const DiskUsage& usage);

[[nodiscard]] bool has_unreserved_space(const DiskUsage& usage, std::uint64_t byte_count);

/// Returns true if there are healthy disks, and none has space for another piece of a shard. Never
/// blocks.
[[nodiscard]] bool are_disks_full(const DiskSet& disks);

/// Calls `write` with each healthy disk in turn, while it returns ErrorCode::resource_exhausted.
[[nodiscard]] Status write_to_disk_with_space(const DiskSet& disks,
                                              const std::function<Status(Disk&)>& write);

/// Returns the path of the healthy disk with the most available bytes, or ErrorCode::unavailable.
/// Never blocks.
[[nodiscard]] Result<std::filesystem::path> choose_temporary_directory(const DiskSet& disks);

/// Replaces the contents of `path` durably but not atomically, and allocates blocks only for the
/// bytes beyond its size. Returns ErrorCode::resource_exhausted, with the file unchanged, if those
/// do not fit or if the file is absent.
[[nodiscard]] Status overwrite_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace nearcut
