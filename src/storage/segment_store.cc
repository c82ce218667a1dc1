#include "storage/segment_store.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <optional>
#include <set>
#include <thread>

#include "base/file_batch.h"
#include "base/hash.h"
#include "storage/shard_cache.h"
#include "storage/zarr_metadata.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kShardDirectory = "shards";
constexpr std::string_view kStagingDirectory = "staging";
/// A disk with less free space takes new shards only if all disks have less.
constexpr std::uint64_t kLowSpaceBytes = kGibibyte;

std::string join_path(const fs::path& disk, std::string_view relative_path) {
  return fmt::format("{}/{}/{}", disk.native(), kShardDirectory, relative_path);
}

std::string get_relative_path(const ShardKey& key) {
  return fmt::format("{}/{}/{}/{}", key.dataset_uuid, key.generation, key.variable_index,
                     format_zarr_chunk_key(key.position));
}

Status validate_identifiers(std::string_view dataset_uuid, std::string_view generation) {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", dataset_uuid));
  return validate_identifier("generation", generation);
}

Status check_error_code(const std::error_code& error, std::string_view operation,
                        const fs::path& path) {
  if (error) {
    errno = error.value();
    return make_errno_error(operation, path);
  }
  return {};
}

Status create_directory_tree(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  return check_error_code(error, "create directory", directory);
}

/// Calls `visitor` with the name of each entry. A directory that does not exist has none.
Status visit_directory(const fs::path& directory,
                       const std::function<Status(const std::string&)>& visitor) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    NEARCUT_RETURN_IF_ERROR(visitor(entry->path().filename()));
  }
  if (error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory) {
    return {};
  }
  return check_error_code(error, "list", directory);
}

/// Calls `visitor` with the index and the path of each variable directory of a generation.
Status visit_variable_directories(
    std::span<const fs::path> disks, const std::string& dataset_uuid, const std::string& generation,
    const std::function<Status(std::size_t, const fs::path&)>& visitor) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(dataset_uuid, generation));
  for (const fs::path& disk : disks) {
    const fs::path directory = join_path(disk, dataset_uuid + "/" + generation);
    NEARCUT_RETURN_IF_ERROR(visit_directory(directory, [&](const std::string& name) {
      std::size_t index = 0;
      std::from_chars(name.data(), name.data() + name.size(), index);
      return name == std::to_string(index) ? visitor(index, directory / name) : Status();
    }));
  }
  return {};
}

DiskUsage measure_disk(const fs::path& directory) {
  struct statvfs status = {};
  if (::statvfs(directory.c_str(), &status) != 0) {
    return {};
  }
  return {status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize};
}

/// Also syncs the generation, dataset and shard directories above each one, because another thread
/// may have created a directory and not synced its parent yet.
Status sync_variable_directories(const std::set<std::string>& directories) {
  constexpr int kDirectoryDepth = 4;
  std::set<std::string> paths;
  for (std::string directory : directories) {
    for (int depth = 0; depth < kDirectoryDepth && paths.insert(directory).second; ++depth) {
      directory.resize(directory.rfind('/'));
    }
  }
  return sync_paths(paths);
}

}  // namespace

std::string format_shard_path(const ShardKey& key) {
  return fmt::format("{}/{}", kShardDirectory, get_relative_path(key));
}

SegmentStore::SegmentStore(SegmentStoreOptions options)
    : options_(std::move(options)),
      read_meter_(options_.read_bytes_per_second),
      cache_(std::make_unique<ShardCache>(options_.cache_bytes, options_.cache_file_count,
                                          read_meter_)) {}

SegmentStore::~SegmentStore() = default;

Result<std::unique_ptr<SegmentStore>> SegmentStore::open(SegmentStoreOptions options) {
  if (options.directories.empty()) {
    return make_error(ErrorCode::invalid_argument, "a segment store needs at least one directory");
  }
  std::unique_ptr<SegmentStore> store(new SegmentStore(std::move(options)));
  for (const fs::path& disk : store->options_.directories) {
    NEARCUT_RETURN_IF_ERROR(create_directory_tree(disk / kShardDirectory));
    NEARCUT_RETURN_IF_ERROR(store->delete_path(disk / kStagingDirectory));
    NEARCUT_RETURN_IF_ERROR(create_directory_tree(disk / kStagingDirectory));
    NEARCUT_RETURN_IF_ERROR(sync_directory(disk));
    NEARCUT_RETURN_IF_ERROR(sync_directory(disk / ".."));
  }
  return store;
}

Result<StagedShard> SegmentStore::stage_shard(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  const std::size_t disk_index = choose_disk(key);
  return StagedShard::create(key, options_.directories[disk_index] / kStagingDirectory, disk_index);
}

Result<StagedShard> SegmentStore::stage_shard(ByteSpan shard_bytes) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardMetadata metadata,
                           read_shard_metadata(make_memory_input(shard_bytes)));
  NEARCUT_ASSIGN_OR_RETURN(StagedShard shard, stage_shard(metadata.descriptor.key));
  NEARCUT_RETURN_IF_ERROR(shard.write_at(0, shard_bytes));
  NEARCUT_RETURN_IF_ERROR(shard.seal());
  return shard;
}

Status SegmentStore::commit_shards(std::span<StagedShard> shards) {
  std::set<std::string> staged_paths;
  for (StagedShard& shard : shards) {
    NEARCUT_RETURN_IF_ERROR(shard.seal());
    staged_paths.insert(shard.get_path());
  }
  NEARCUT_RETURN_IF_ERROR(sync_paths(staged_paths));
  NEARCUT_RETURN_IF_ERROR(rename_files(shards));
  // An older file on a disk that is probed earlier would hide the new one.
  for (const StagedShard& shard : shards) {
    const ShardKey& key = shard.get_key();
    for (std::size_t probe = 0; get_disk_index(key, probe) != shard.get_disk_index(); ++probe) {
      NEARCUT_RETURN_IF_ERROR(delete_path(get_shard_path(key, get_disk_index(key, probe))));
    }
  }
  return {};
}

Status SegmentStore::sync_generation(const std::string& dataset_uuid,
                                     const std::string& generation) const {
  std::set<std::string> directories;
  const auto add_directory = [&](std::size_t, const fs::path& directory) {
    directories.insert(directory);
    return Status();
  };
  NEARCUT_RETURN_IF_ERROR(
      visit_variable_directories(options_.directories, dataset_uuid, generation, add_directory));
  return sync_variable_directories(directories);
}

Result<std::shared_ptr<const ShardFile>> SegmentStore::open_shard(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  std::optional<Error> error;
  for (std::size_t probe = 0; probe < options_.directories.size(); ++probe) {
    auto file = cache_->open_file(get_shard_path(key, get_disk_index(key, probe)));
    if (file) {
      NEARCUT_RETURN_IF_ERROR(check_shard_key((*file)->get_metadata().descriptor.key, key));
      return file;
    }
    if (!error || error->code == ErrorCode::not_found) {
      error = std::move(file.error());
    }
  }
  return tl::make_unexpected(*std::move(error));
}

Result<File> SegmentStore::open_raw_shard(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  std::string path = get_shard_path(key, get_disk_index(key, 0));
  for (std::size_t probe = 1; probe < options_.directories.size(); ++probe) {
    // After a crash in commit_shards(), a corrupt file can precede its replacement.
    std::string next_path = get_shard_path(key, get_disk_index(key, probe));
    if (::access(next_path.c_str(), F_OK) == 0 && !cache_->open_file(path)) {
      path = std::move(next_path);
    }
  }
  return File::open(path, O_RDONLY);
}

void SegmentStore::throttle_read(std::uint64_t byte_count) {
  std::this_thread::sleep_for(read_meter_.schedule_read(byte_count, ReadMeter::Clock::now()));
}

bool SegmentStore::contains_shard(const ShardKey& key) const {
  return validate_identifiers(key.dataset_uuid, key.generation) &&
         std::ranges::any_of(options_.directories, [&](const fs::path& disk) {
           return ::access(join_path(disk, get_relative_path(key)).c_str(), F_OK) == 0;
         });
}

Result<std::vector<std::string>> SegmentStore::list_dataset_uuids() const {
  return list_identifiers("");
}

Result<std::vector<std::string>> SegmentStore::list_generations(
    const std::string& dataset_uuid) const {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", dataset_uuid));
  return list_identifiers(dataset_uuid);
}

Status SegmentStore::visit_shards(const std::string& dataset_uuid, const std::string& generation,
                                  const std::function<Status(const ShardKey&)>& visitor) const {
  const auto visit_variable = [&](std::size_t variable_index, const fs::path& directory) {
    return visit_directory(directory, [&](const std::string& name) {
      const std::optional<SegmentPosition> position = parse_zarr_chunk_key(name);
      return position ? visitor({dataset_uuid, generation, variable_index, *position}) : Status();
    });
  };
  return visit_variable_directories(options_.directories, dataset_uuid, generation, visit_variable);
}

Status SegmentStore::delete_shard(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  return delete_on_all_disks(get_relative_path(key));
}

Status SegmentStore::delete_generation(const std::string& dataset_uuid,
                                       const std::string& generation) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(dataset_uuid, generation));
  return delete_on_all_disks(dataset_uuid + "/" + generation);
}

Status SegmentStore::delete_dataset(const std::string& dataset_uuid) {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", dataset_uuid));
  return delete_on_all_disks(dataset_uuid);
}

Status SegmentStore::add_zarr_metadata(const Dataset& dataset, const TimeExtent& extent,
                                       FileBatch& batch) const {
  const auto add_metadata = [&](std::size_t variable_index, const fs::path& directory) {
    const fs::path path = directory / "zarr.json";
    if (variable_index >= dataset.variables.size() || ::access(path.c_str(), F_OK) == 0) {
      return Status();
    }
    return batch.add_file(path, format_shard_array_metadata(dataset, variable_index, extent));
  };
  return visit_variable_directories(options_.directories, dataset.uuid, extent.generation,
                                    add_metadata);
}

DiskUsage SegmentStore::get_disk_usage() const {
  DiskUsage total;
  std::set<dev_t> devices;
  for (const fs::path& disk : options_.directories) {
    struct stat status = {};
    if (::stat(disk.c_str(), &status) == 0 && devices.insert(status.st_dev).second) {
      const DiskUsage usage = measure_disk(disk);
      total.capacity_bytes += usage.capacity_bytes;
      total.available_bytes += usage.available_bytes;
    }
  }
  return total;
}

std::size_t SegmentStore::get_disk_index(const ShardKey& key, std::size_t probe_index) const {
  const std::uint64_t checksum = compute_crc32c(std::as_bytes(std::span(&key.position, 1)),
                                                compute_crc32c(as_byte_span(key.dataset_uuid)));
  // The multiplication removes the linear structure of the CRC's low bits.
  const std::uint64_t hash = checksum * 0x9e3779b97f4a7c15 >> 32;
  return (hash + probe_index) % options_.directories.size();
}

std::size_t SegmentStore::choose_disk(const ShardKey& key) const {
  for (std::size_t probe = 0; probe < options_.directories.size(); ++probe) {
    const std::size_t disk_index = get_disk_index(key, probe);
    if (measure_disk(options_.directories[disk_index]).available_bytes >= kLowSpaceBytes) {
      return disk_index;
    }
  }
  const auto emptiest = std::ranges::max_element(options_.directories, {}, [](const auto& disk) {
    return measure_disk(disk).available_bytes;
  });
  return emptiest - options_.directories.begin();
}

std::string SegmentStore::get_shard_path(const ShardKey& key, std::size_t disk_index) const {
  return join_path(options_.directories[disk_index], get_relative_path(key));
}

Status SegmentStore::rename_files(std::span<StagedShard> shards) {
  std::set<std::string> directories;
  for (StagedShard& shard : shards) {
    const std::string path = get_shard_path(shard.get_key(), shard.get_disk_index());
    if (const auto [directory, is_new] = directories.insert(path.substr(0, path.rfind('/')));
        is_new) {
      NEARCUT_RETURN_IF_ERROR(create_directory_tree(*directory));
    }
    NEARCUT_RETURN_IF_ERROR(shard.rename_file(path));
    cache_->evict_files(path);
  }
  return sync_variable_directories(directories);
}

Status SegmentStore::delete_path(const std::string& path) {
  std::error_code error;
  fs::remove_all(path, error);
  cache_->evict_files(path);
  return check_error_code(error, "delete", path);
}

Status SegmentStore::delete_on_all_disks(const std::string& relative_path) {
  for (const fs::path& disk : options_.directories) {
    NEARCUT_RETURN_IF_ERROR(delete_path(join_path(disk, relative_path)));
  }
  return {};
}

Result<std::vector<std::string>> SegmentStore::list_identifiers(
    const std::string& relative_path) const {
  std::set<std::string> names;
  for (const fs::path& disk : options_.directories) {
    NEARCUT_RETURN_IF_ERROR(
        visit_directory(join_path(disk, relative_path), [&](const std::string& name) {
          if (validate_identifier("name", name)) {
            names.insert(name);
          }
          return Status();
        }));
  }
  return std::vector(names.begin(), names.end());
}

}  // namespace nearcut
