#include "storage/segment_store.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <optional>
#include <set>

#include "base/hash.h"
#include "base/log.h"
#include "storage/shard_cache.h"
#include "storage/shard_parity.h"
#include "storage/zarr_metadata.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kShardDirectory = "shards";
/// A disk with less free space takes new shards only if all disks have less.
constexpr std::uint64_t kLowSpaceBytes = kGibibyte;

std::string join_path(const Disk& disk, std::string_view relative_path) {
  return fmt::format("{}/{}/{}", disk.get_path().native(), kShardDirectory, relative_path);
}

std::string get_relative_path(const ShardKey& key) {
  return fmt::format("{}/{}/{}/{}", key.dataset_uuid, key.generation, key.variable_index,
                     format_zarr_chunk_key(key.position));
}

Status validate_identifiers(std::string_view dataset_uuid, std::string_view generation) {
  NEARCUT_RETURN_IF_ERROR(validate_identifier("dataset_uuid", dataset_uuid));
  return validate_identifier("generation", generation);
}

std::string get_shard_path(const Disk& disk, const ShardKey& key) {
  return join_path(disk, get_relative_path(key));
}

/// Calls `visitor` with the disk, the index and the path of each variable directory of a
/// generation.
Status visit_variable_directories(
    const std::vector<Disk*>& disks, const std::string& dataset_uuid, const std::string& generation,
    const std::function<Status(Disk&, std::size_t, const fs::path&)>& visitor) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(dataset_uuid, generation));
  for (Disk* disk : disks) {
    const fs::path directory = join_path(*disk, dataset_uuid + "/" + generation);
    NEARCUT_RETURN_IF_ERROR(visit_directory(*disk, directory, [&](const std::string& name) {
      std::size_t index = 0;
      std::from_chars(name.data(), name.data() + name.size(), index);
      return name == std::to_string(index) ? visitor(*disk, index, directory / name) : Status();
    }));
  }
  return {};
}

std::uint64_t get_available_bytes(const Disk& disk) {
  return disk.is_healthy() ? disk.get_directory().get_usage().available_bytes : 0;
}

/// A bad file explains a failed read best, and the absence of a file least.
int rank_open_error(const Error& error) {
  if (error.code == ErrorCode::not_found) {
    return 0;
  }
  return error.code == ErrorCode::unavailable ? 1 : 2;
}

}  // namespace

std::string format_shard_path(const ShardKey& key) {
  return fmt::format("{}/{}", kShardDirectory, get_relative_path(key));
}

SegmentStore::SegmentStore(const DiskSet& disks, const SegmentStoreOptions& options)
    : disks_(disks),
      read_meter_(options.read_bytes_per_second),
      cache_(std::make_unique<ShardCache>(options.cache_bytes, options.cache_file_count,
                                          read_meter_)) {}

SegmentStore::~SegmentStore() = default;

Result<StagedShard> SegmentStore::stage_shard(const ShardKey& key, std::uint64_t max_bytes) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  NEARCUT_ASSIGN_OR_RETURN(Disk* const disk, choose_disk(key));
  return StagedShard::create(key, *disk, max_bytes);
}

Result<StagedShard> SegmentStore::stage_replacement(const ShardKey& key, std::uint64_t max_bytes) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  // A commit keeps the files of later probes, or two concurrent ones could delete both files.
  NEARCUT_ASSIGN_OR_RETURN(Disk* const disk, choose_disk(key, find_probe_index(key).value_or(0)));
  return StagedShard::create(key, *disk, max_bytes);
}

Result<StagedShard> SegmentStore::stage_shard(ByteSpan shard_bytes) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardMetadata metadata,
                           read_shard_metadata(make_memory_input(shard_bytes)));
  NEARCUT_ASSIGN_OR_RETURN(StagedShard shard,
                           stage_shard(metadata.descriptor.key, shard_bytes.size()));
  NEARCUT_RETURN_IF_ERROR(shard.write_at(0, shard_bytes));
  NEARCUT_RETURN_IF_ERROR(shard.seal());
  return shard;
}

Status SegmentStore::add_shard(StagedShard shard, ShardCommit& commit) {
  NEARCUT_RETURN_IF_ERROR(shard.seal());
  StagedFile file = shard.take_file();
  Disk& disk = file.location.disk;
  commit.files.add_file(std::move(file), get_shard_path(disk, shard.get_key()));
  commit.locations.emplace_back(shard.get_key(), &disk);
  return {};
}

Status SegmentStore::commit_shards(ShardCommit commit) {
  NEARCUT_RETURN_IF_ERROR(commit.files.commit_files());
  for (const auto& [key, new_disk] : commit.locations) {
    cache_->evict_files(get_shard_path(*new_disk, key));
    // An older file on a disk that is probed earlier would hide the new one.
    for (std::size_t probe = 0; &get_disk(key, probe) != new_disk; ++probe) {
      if (Disk& disk = get_disk(key, probe); disk.is_healthy()) {
        NEARCUT_RETURN_IF_ERROR(delete_path(disk, get_shard_path(disk, key)));
      }
    }
  }
  return {};
}

Status SegmentStore::commit_shards(std::span<StagedShard> shards) {
  ShardCommit commit;
  for (StagedShard& shard : shards) {
    NEARCUT_RETURN_IF_ERROR(add_shard(std::move(shard), commit));
  }
  return commit_shards(std::move(commit));
}

Status SegmentStore::sync_generation(const std::string& dataset_uuid,
                                     const std::string& generation) const {
  for (Disk* disk : disks_.list_healthy_disks()) {
    std::set<std::string> directories;
    const auto add_directory = [&](Disk&, std::size_t, const fs::path& directory) {
      add_directory_chain(*disk, directory, directories);
      return Status();
    };
    NEARCUT_RETURN_IF_ERROR(
        visit_variable_directories({disk}, dataset_uuid, generation, add_directory));
    NEARCUT_RETURN_IF_ERROR(sync_directories(*disk, directories));
  }
  return {};
}

Result<std::shared_ptr<const ShardFile>> SegmentStore::open_shard(const ShardKey& key,
                                                                  std::int64_t prefix_bytes) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  std::optional<Error> error;
  for (std::size_t probe = 0; probe < get_disk_count(); ++probe) {
    Disk& disk = get_disk(key, probe);
    auto file = cache_->open_file(disk, get_shard_path(disk, key), prefix_bytes);
    if (file) {
      NEARCUT_RETURN_IF_ERROR(check_shard_key((*file)->get_metadata().descriptor.key, key));
      return file;
    }
    if (!error || rank_open_error(file.error()) > rank_open_error(*error)) {
      error = std::move(file.error());
    }
  }
  return tl::make_unexpected(*std::move(error));
}

void SegmentStore::prefetch_shard_header(const ShardDescriptor& shard, HeaderRead read) const {
  const ShardKey& key = shard.key;
  if (!validate_identifiers(key.dataset_uuid, key.generation)) {
    return;
  }
  Disk& disk = get_disk(key, /*probe_index=*/0);
  if (const std::string path = get_shard_path(disk, key); !cache_->contains_file(path)) {
    const std::int64_t request_bytes = disk.get_directory().get_max_load_bytes();
    prefetch_file_prefix(
        disk, path, read == HeaderRead::first_chunks ? request_bytes : estimate_header_bytes(shard),
        read == HeaderRead::header_only ? kMaxSmallFileBytes : request_bytes);
  }
}

Result<DiskFile> SegmentStore::open_raw_shard(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  Disk* disk = &get_disk(key, 0);
  for (std::size_t probe = 1; probe < get_disk_count(); ++probe) {
    // After a crash in commit_shards(), a corrupt file can precede its replacement.
    Disk& next_disk = get_disk(key, probe);
    if (find_file_version(next_disk, get_shard_path(next_disk, key)) &&
        !cache_->open_file(*disk, get_shard_path(*disk, key))) {
      disk = &next_disk;
    }
  }
  return DiskFile::open(*disk, get_shard_path(*disk, key));
}

Result<StagedShard> SegmentStore::stage_restored_shard(const ShardKey& key) {
  NEARCUT_ASSIGN_OR_RETURN(const DiskFile file, open_raw_shard(key));
  if (!ParityLayout::for_file(file.get_size())) {
    return make_error(ErrorCode::data_loss, "shard [{}] has no parity", format_shard_key(key));
  }
  NEARCUT_ASSIGN_OR_RETURN(StagedShard shard, stage_shard(key, file.get_size()));
  NEARCUT_RETURN_IF_ERROR(
      copy_restored_shard(make_sector_input(file, read_meter_), shard.get_output()));
  NEARCUT_RETURN_IF_ERROR(shard.seal());
  return shard;
}

Status SegmentStore::throttle_read(std::uint64_t byte_count) {
  return read_meter_.throttle_read(byte_count);
}

bool SegmentStore::contains_shard(const ShardKey& key) const {
  return validate_identifiers(key.dataset_uuid, key.generation) && find_probe_index(key);
}

std::optional<std::size_t> SegmentStore::find_probe_index(const ShardKey& key) const {
  for (std::size_t probe = 0; probe < get_disk_count(); ++probe) {
    Disk& disk = get_disk(key, probe);
    const std::string path = get_shard_path(disk, key);
    if (disk.is_healthy() && find_file_version(disk, path)) {
      disk.watch_file(path);
      return probe;
    }
  }
  return std::nullopt;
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
  const auto visit_variable = [&](Disk& disk, std::size_t variable_index,
                                  const fs::path& directory) {
    return visit_directory(disk, directory, [&](const std::string& name) {
      const std::optional<SegmentPosition> position = parse_zarr_chunk_key(name);
      return position ? visitor({dataset_uuid, generation, variable_index, *position}) : Status();
    });
  };
  return visit_variable_directories(disks_.list_healthy_disks(), dataset_uuid, generation,
                                    visit_variable);
}

Status SegmentStore::delete_corrupt_duplicates(
    const ShardKey& key, const std::function<Status(const ShardFile&)>& verify) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  std::vector<Disk*> disks;
  for (std::size_t probe = 0; probe < get_disk_count(); ++probe) {
    if (Disk& disk = get_disk(key, probe);
        disk.is_healthy() && find_file_version(disk, get_shard_path(disk, key))) {
      disks.push_back(&disk);
    }
  }
  if (disks.size() < 2) {
    return {};
  }
  bool has_intact_file = false;
  std::vector<Disk*> corrupt_disks;
  for (Disk* disk : disks) {
    const Status status =
        cache_->open_file(*disk, get_shard_path(*disk, key)).and_then([&](const auto& file) {
          return verify(*file);
        });
    if (status) {
      has_intact_file = true;
    } else if (status.error().code == ErrorCode::data_loss ||
               status.error().code == ErrorCode::io_error) {
      corrupt_disks.push_back(disk);
    }
  }
  if (has_intact_file) {
    for (Disk* disk : corrupt_disks) {
      const std::string path = get_shard_path(*disk, key);
      log_warning("deleting the corrupt file '{}', of which another disk has an intact copy", path);
      NEARCUT_RETURN_IF_ERROR(delete_path(*disk, path));
    }
  }
  return {};
}

Status SegmentStore::quarantine_corrupt_files(const ShardKey& key) {
  NEARCUT_RETURN_IF_ERROR(validate_identifiers(key.dataset_uuid, key.generation));
  for (Disk* disk : disks_.list_healthy_disks()) {
    if (const auto shard = verify_file(*disk, key);
        shard || shard.error().code != ErrorCode::data_loss) {
      continue;
    }
    const fs::path path = get_shard_path(*disk, key);
    const fs::path new_path = path.parent_path() / ("corrupt-" + path.filename().string());
    log_warning("renaming a corrupt shard to '{}'", new_path.string());
    disk->unwatch_files(path.native());
    NEARCUT_RETURN_IF_ERROR(disk->run_request(DiskAccess::write, [path, new_path] {
      return std::rename(path.c_str(), new_path.c_str()) == 0 ? Status()
                                                              : make_errno_error("rename", path);
    }));
    cache_->evict_files(path.native());
  }
  return {};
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
  for (Disk* disk : disks_.list_healthy_disks()) {
    const auto delete_if_empty = [path = join_path(*disk, dataset_uuid)] {
      return ::rmdir(path.c_str()) == 0 || errno == ENOENT || errno == ENOTEMPTY || errno == ENOTDIR
                 ? Status()
                 : make_errno_error("delete", path);
    };
    NEARCUT_RETURN_IF_ERROR(disk->run_request(DiskAccess::write, delete_if_empty));
  }
  return {};
}

Status SegmentStore::add_zarr_metadata(const Dataset& dataset, const TimeExtent& extent,
                                       FileBatch& batch) const {
  const auto add_metadata = [&](Disk& disk, std::size_t variable_index, const fs::path& directory) {
    const fs::path path = directory / "zarr.json";
    if (variable_index >= dataset.variables.size() || find_file_version(disk, path)) {
      return Status();
    }
    const Status status =
        batch.add_file(disk, path, format_shard_array_metadata(dataset, variable_index, extent));
    return !status && status.error().code == ErrorCode::resource_exhausted ? Status() : status;
  };
  return visit_variable_directories(disks_.list_healthy_disks(), dataset.uuid, extent.generation,
                                    add_metadata);
}

Status SegmentStore::upgrade_zarr_metadata(const std::string& dataset_uuid,
                                           const std::string& generation) const {
  FileBatch batch;
  const auto upgrade_file = [&](Disk& disk, std::size_t, const fs::path& directory) {
    const fs::path path = directory / "zarr.json";
    const auto text = upgrade_array_metadata(read_file(disk, path).value_or(""));
    return text ? batch.add_file(disk, path, *text) : Status();
  };
  NEARCUT_RETURN_IF_ERROR(visit_variable_directories(disks_.list_healthy_disks(), dataset_uuid,
                                                     generation, upgrade_file));
  return batch.commit_files();
}

bool SegmentStore::is_low_on_space() const {
  return std::ranges::all_of(disks_.get_disks(), [](const auto& disk) {
    return get_available_bytes(*disk) < kLowSpaceBytes;
  });
}

Disk& SegmentStore::get_disk(const ShardKey& key, std::size_t probe_index) const {
  const std::uint64_t checksum = compute_crc32c(std::as_bytes(std::span(&key.position, 1)),
                                                compute_crc32c(as_byte_span(key.dataset_uuid)));
  // The multiplication removes the linear structure of the CRC's low bits.
  const std::uint64_t hash = checksum * 0x9e3779b97f4a7c15 >> 32;
  const std::size_t count = get_disk_count();
  // The second probe is any other disk, so that all of them share the files of a failed one.
  const std::size_t offset = probe_index == 0 ? 0 : 1 + (hash / count + probe_index) % (count - 1);
  return *disks_.get_disks()[(hash + offset) % count];
}

Result<Disk*> SegmentStore::choose_disk(const ShardKey& key, std::size_t first_probe_index) const {
  NEARCUT_ASSIGN_OR_RETURN(Disk * emptiest_disk, disks_.find_healthy_disk());
  if (first_probe_index > 0) {
    emptiest_disk = &get_disk(key, first_probe_index);
  }
  for (std::size_t probe = first_probe_index; probe < get_disk_count(); ++probe) {
    Disk& disk = get_disk(key, probe);
    if (get_available_bytes(disk) >= kLowSpaceBytes) {
      return &disk;
    }
    if (get_available_bytes(disk) > get_available_bytes(*emptiest_disk)) {
      emptiest_disk = &disk;
    }
  }
  return emptiest_disk;
}

Result<ShardDescriptor> SegmentStore::verify_file(Disk& disk, const ShardKey& key) {
  NEARCUT_ASSIGN_OR_RETURN(const auto file, cache_->open_file(disk, get_shard_path(disk, key)));
  NEARCUT_RETURN_IF_ERROR(check_shard_key(file->get_metadata().descriptor.key, key));
  return verify_shard(file->get_input());
}

Status SegmentStore::delete_path(Disk& disk, const std::string& path) {
  cache_->evict_files(path);
  Status status = delete_tree(disk, path);
  // A reader may have opened a file meanwhile.
  cache_->evict_files(path);
  return status;
}

Status SegmentStore::delete_on_all_disks(const std::string& relative_path) {
  for (Disk* disk : disks_.list_healthy_disks()) {
    NEARCUT_RETURN_IF_ERROR(delete_path(*disk, join_path(*disk, relative_path)));
  }
  return {};
}

Result<std::vector<std::string>> SegmentStore::list_identifiers(
    const std::string& relative_path) const {
  std::set<std::string> names;
  for (Disk* disk : disks_.list_healthy_disks()) {
    NEARCUT_RETURN_IF_ERROR(
        visit_directory(*disk, join_path(*disk, relative_path), [&](const std::string& name) {
          if (validate_identifier("name", name)) {
            names.insert(name);
          }
          return Status();
        }));
  }
  return std::vector(names.begin(), names.end());
}

}  // namespace nearcut
