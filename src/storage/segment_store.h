#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "disk/disk_set.h"
#include "storage/shard_file.h"
#include "storage/staged_shard.h"

namespace nearcut {

class ShardCache;

struct SegmentStoreOptions {
  /// Limits all reads of shards together. 0 is unlimited.
  std::uint64_t read_bytes_per_second = 0;
  /// Bounds on the cache of open shards and their indexes.
  std::size_t cache_bytes = 2 * kMebibyte;
  std::size_t cache_file_count = 64;
};

/// What the request for a shard's header also reads, which saves a later request. Each value
/// includes the earlier ones.
enum class HeaderRead : std::uint8_t { header_only, small_file, first_chunks };

/// The shards that one call of SegmentStore::commit_shards() publishes.
struct ShardCommit {
  FileBatch files;
  std::vector<std::pair<ShardKey, Disk*>> locations;
};

/// Returns the path of a shard below a directory of the store.
[[nodiscard]] std::string format_shard_path(const ShardKey& key);

/// The shard files of one node. Thread-safe. A full disk gives ErrorCode::resource_exhausted, and
/// an identifier that validate_identifier() rejects gives ErrorCode::invalid_argument.
///
/// Writes, listings and deletions skip failed disks, whose files reappear when they recover. A disk
/// that fails during a call gives ErrorCode::unavailable.
class SegmentStore {
 public:
  /// `disks` must outlive the store. Disks may be added or reordered between runs.
  explicit SegmentStore(const DiskSet& disks, const SegmentStoreOptions& options = {});
  ~SegmentStore();

  /// Creates an empty temporary file for the shard. If `max_bytes` bounds its size, the file gets
  /// contiguous blocks, which saves each reader requests.
  [[nodiscard]] Result<StagedShard> stage_shard(const ShardKey& key, std::uint64_t max_bytes = 0);

  /// Like stage_shard(), on a disk where the commit also removes the shard's current file.
  [[nodiscard]] Result<StagedShard> stage_replacement(const ShardKey& key, std::uint64_t max_bytes);

  /// Stages and seals a whole shard under the key that its header states.
  [[nodiscard]] Result<StagedShard> stage_shard(ByteSpan shard_bytes);

  /// Seals `shard` and adds it to `commit`. Shards must be added in the order of their staging.
  [[nodiscard]] static Status add_shard(StagedShard shard, ShardCommit& commit);

  /// Makes the shards visible and durable, replacing files with the same keys. A large commit needs
  /// far fewer syncs per shard. After an error, each shard is either whole or absent.
  [[nodiscard]] Status commit_shards(ShardCommit commit);

  /// Moves `shards` into one commit.
  [[nodiscard]] Status commit_shards(std::span<StagedShard> shards);

  /// Makes every shard of the generation that contains_shard() finds durable, including those of a
  /// commit that was interrupted or is still running. A file's bytes are synced before it is named.
  [[nodiscard]] Status sync_generation(const std::string& dataset_uuid,
                                       const std::string& generation) const;

  /// Returns the current file, through the cache. Returns ErrorCode::not_found if there is none,
  /// and ErrorCode::data_loss if its header or index is corrupt or states another key. The store
  /// must outlive the result. The first request reads `prefix_bytes`.
  [[nodiscard]] Result<std::shared_ptr<const ShardFile>> open_shard(
      const ShardKey& key, std::int64_t prefix_bytes = kShardPrefixBytes);

  /// Starts the disk requests of open_shard(), unless the shard is open. Never blocks.
  void prefetch_shard_header(const ShardDescriptor& shard, HeaderRead read) const;

  /// Returns the file of open_shard() without reading or validating it. The caller accounts for its
  /// reads with throttle_read().
  [[nodiscard]] Result<DiskFile> open_raw_shard(const ShardKey& key);
  [[nodiscard]] Status throttle_read(std::uint64_t byte_count);

  /// Returns a copy of the file of open_raw_shard() whose bad sectors are restored from its parity.
  /// Returns ErrorCode::data_loss or ErrorCode::io_error if that is impossible.
  [[nodiscard]] Result<StagedShard> stage_restored_shard(const ShardKey& key);

  /// Tests for the file on the healthy disks, without reading it.
  [[nodiscard]] bool contains_shard(const ShardKey& key) const;

  [[nodiscard]] Result<std::vector<std::string>> list_dataset_uuids() const;
  [[nodiscard]] Result<std::vector<std::string>> list_generations(
      const std::string& dataset_uuid) const;

  /// Calls `visitor` for each shard, in no order and in constant memory, and stops at its first
  /// error. `visitor` may delete the shard.
  [[nodiscard]] Status visit_shards(const std::string& dataset_uuid, const std::string& generation,
                                    const std::function<Status(const ShardKey&)>& visitor) const;

  /// A disk that recovers after its repair leaves two files of a shard, and reads find only one.
  /// Deletes the corrupt files if `verify` accepts another. Reads nothing unless there are several.
  [[nodiscard]] Status delete_corrupt_duplicates(
      const ShardKey& key, const std::function<Status(const ShardFile&)>& verify);

  /// Adds the prefix "corrupt-" to the name of each corrupt file of the shard, so that it no longer
  /// counts as a copy. The file stays as long as its generation.
  [[nodiscard]] Status quarantine_corrupt_files(const ShardKey& key);

  /// Deleting what does not exist succeeds.
  [[nodiscard]] Status delete_shard(const ShardKey& key);
  [[nodiscard]] Status delete_generation(const std::string& dataset_uuid,
                                         const std::string& generation);
  /// Deletes the directory of a dataset on the disks where it has no generation.
  [[nodiscard]] Status delete_dataset(const std::string& dataset_uuid);

  /// Adds a `zarr.json` to `batch` for each directory of shards of `extent` that has none, which
  /// makes it an array that Zarr libraries open. nearcut does not read these files, so a full disk
  /// is skipped.
  [[nodiscard]] Status add_zarr_metadata(const Dataset& dataset, const TimeExtent& extent,
                                         FileBatch& batch) const;

  /// Applies upgrade_array_metadata() to each readable `zarr.json` of a generation.
  [[nodiscard]] Status upgrade_zarr_metadata(const std::string& dataset_uuid,
                                             const std::string& generation) const;

  /// Returns the bytes read from committed shards since the store was opened.
  [[nodiscard]] std::uint64_t get_read_bytes() const { return read_meter_.get_total_bytes(); }

  /// Returns true if every healthy disk is nearly full.
  [[nodiscard]] bool is_low_on_space() const;

  [[nodiscard]] const DiskSet& get_disks() const { return disks_; }

 private:
  /// Returns the disk on which probe `probe_index` looks for the shard.
  [[nodiscard]] Disk& get_disk(const ShardKey& key, std::size_t probe_index) const;
  [[nodiscard]] std::size_t get_disk_count() const { return disks_.get_disks().size(); }
  /// Returns the index of the first probe that finds the shard on a healthy disk.
  [[nodiscard]] std::optional<std::size_t> find_probe_index(const ShardKey& key) const;
  /// Considers only the disks from probe `first_probe_index` on.
  [[nodiscard]] Result<Disk*> choose_disk(const ShardKey& key,
                                          std::size_t first_probe_index = 0) const;
  [[nodiscard]] Result<ShardDescriptor> verify_file(Disk& disk, const ShardKey& key);
  [[nodiscard]] Status delete_path(Disk& disk, const std::string& path);
  /// `relative_path` is below the shard directory of every disk.
  [[nodiscard]] Status delete_on_all_disks(const std::string& relative_path);
  [[nodiscard]] Result<std::vector<std::string>> list_identifiers(
      const std::string& relative_path) const;

  const DiskSet& disks_;
  ReadMeter read_meter_;
  std::unique_ptr<ShardCache> cache_;
};

}  // namespace nearcut
