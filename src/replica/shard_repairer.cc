#include "replica/shard_repairer.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "catalog/placement_transactions.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxWaitingShardCount = 512;
/// The shards of a batch share their requests and syncs.
constexpr std::size_t kMaxBatchShardCount = 64;
constexpr std::chrono::seconds kInterval{1};
/// The pause between two passes over the unrepaired shards grows with their number.
constexpr std::chrono::seconds kMinRetryDelay{4};
constexpr std::chrono::milliseconds kRetryDelayPerShard{10};
constexpr std::chrono::seconds kMinLogInterval{10};

}  // namespace

Result<ShardDescriptor> verify_local_file(SegmentStore& store, const ShardKey& key,
                                          ReadMeter& meter, const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  NEARCUT_ASSIGN_OR_RETURN(const auto file, store.open_shard(key));
  const ShardInput input = file->get_input();
  const auto read_at = [&](std::uint64_t offset, MutableByteSpan destination) {
    sleep_unless_stopped(stop_token,
                         meter.schedule_read(destination.size(), ReadMeter::Clock::now()));
    return input.read_at(offset, destination);
  };
  return verify_shard({file->get_size(), read_at});
}

Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                          const std::stop_token& stop_token) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor actual,
                           verify_local_file(store, shard.key, meter, stop_token));
  return check_shard_identity(actual, shard);
}

void ShardRepairer::start() {
  task_.start("shard-repair", kInterval, std::bind_front(&ShardRepairer::repair_shards, this));
}

bool ShardRepairer::request_repair(const ShardDescriptor& shard) {
  const std::lock_guard lock(mutex_);
  if (unrepaired_shards_.contains_shard(shard.key)) {
    return true;
  }
  if (new_shards_.size() < kMaxWaitingShardCount && new_shards_.emplace(shard.key, shard).second) {
    task_.request_run();
  }
  return new_shards_.contains(shard.key);
}

GroupDefects ShardRepairer::count_defects(const PlacementMap& map) const {
  const std::lock_guard lock(mutex_);
  GroupDefects defects;
  copying_shards_.visit_groups(
      map, [&](std::size_t group_index, ShardDefect) { defects.try_emplace(group_index); });
  unrepaired_shards_.visit_groups(map, [&](std::size_t group_index, ShardDefect defect) {
    DefectCounts& counts = defects[group_index];
    counts.absent_count += defect == ShardDefect::absent ? 1 : 0;
    counts.invalid_count += defect == ShardDefect::invalid ? 1 : 0;
  });
  return defects;
}

Status ShardRepairer::repair_shards(const std::stop_token& stop_token) {
  for (std::vector<ShardDescriptor> batch = select_next_batch();
       !batch.empty() && !stop_token.stop_requested(); batch = select_next_batch()) {
    if (Status status = repair_batch(batch, stop_token); !status) {
      last_failure_ = std::move(status);
    }
    // A shard that could not be examined is reported again by its next read or scrub.
    const std::lock_guard lock(mutex_);
    copying_shards_ = {};
    for (const ShardDescriptor& shard : batch) {
      new_shards_.erase(shard.key);
    }
  }
  log_defects_if_due();
  return last_failure_;
}

std::vector<ShardDescriptor> ShardRepairer::select_next_batch() {
  const std::lock_guard lock(mutex_);
  std::vector<ShardDescriptor> batch;
  for (auto entry = new_shards_.begin();
       entry != new_shards_.end() && batch.size() < kMaxBatchShardCount; ++entry) {
    batch.push_back(entry->second);
  }
  if (!batch.empty() || Clock::now() < retry_time_) {
    return batch;
  }
  for (const CorruptShard& shard : unrepaired_shards_.list_next_shards(
           last_retried_shard_ ? &*last_retried_shard_ : nullptr, kMaxBatchShardCount)) {
    batch.push_back(shard.descriptor);
    last_retried_shard_ = shard;
  }
  retried_shard_count_ += std::ssize(batch);
  if (batch.empty()) {
    last_retried_shard_.reset();
    retry_time_ = Clock::now() + kMinRetryDelay +
                  kRetryDelayPerShard * std::exchange(retried_shard_count_, 0);
  }
  return batch;
}

Status ShardRepairer::repair_batch(const std::vector<ShardDescriptor>& batch,
                                   const std::stop_token& stop_token) {
  // The ReplicaMaintainer handles the failure of all disks.
  if (!node_.store.get_disks().find_healthy_disk()) {
    return {};
  }
  const auto snapshot = node_.catalog.get_snapshot();
  Status last_failure;
  std::vector<CorruptShard> replaceable_shards;
  for (const ShardDescriptor& descriptor : batch) {
    const auto result = examine_shard(*snapshot, descriptor, stop_token);
    const std::lock_guard lock(mutex_);
    if (!result) {
      last_failure = tl::make_unexpected(result.error());
    } else if (const std::optional<CorruptShard>& shard = *result; !shard) {
      unrepaired_shards_.erase_shard(descriptor.key);
    } else if (shard->defect == ShardDefect::unknown_format) {
      unrepaired_shards_.insert_shard(*shard);
    } else {
      copying_shards_.insert_shard(*shard);
      replaceable_shards.push_back(*shard);
    }
  }
  NEARCUT_RETURN_IF_ERROR(replace_shards(snapshot->placement, replaceable_shards, stop_token));
  return last_failure;
}

Result<std::optional<CorruptShard>> ShardRepairer::examine_shard(
    const DataSnapshot& snapshot, const ShardDescriptor& shard, const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  // Also on a node that is no replica, because the replicas may have no other source.
  NEARCUT_RETURN_IF_ERROR(node_.store.delete_corrupt_duplicates(shard));
  const PlacementMap& map = *snapshot.placement;
  NEARCUT_ASSIGN_OR_RETURN(auto dataset, find_dataset(snapshot, shard));
  if (!dataset ||
      !map.groups[map.get_group_index(*dataset, shard.key.position)].has_replica(node_.node_id)) {
    return std::nullopt;
  }
  const Status verification = verify_local_shard(node_.store, shard, meter_.bytes, stop_token);
  if (verification) {
    return std::nullopt;
  }
  const Error& error = verification.error();
  ShardDefect defect = ShardDefect::absent;
  if (error.code == ErrorCode::data_loss || error.code == ErrorCode::io_error) {
    defect = ShardDefect::invalid;
  } else if (error.code == ErrorCode::failed_precondition) {
    defect = ShardDefect::unknown_format;
  } else if (node_.store.contains_shard(shard.key)) {
    return tl::make_unexpected(error);
  }
  report_if_new(shard.key, defect, error);
  return CorruptShard{shard, std::move(dataset), defect};
}

Status ShardRepairer::replace_shards(const std::shared_ptr<const PlacementMap>& map,
                                     const std::vector<CorruptShard>& shards,
                                     const std::stop_token& stop_token) {
  std::set<ShardKey> missing_keys;
  ShardCopier copier(node_, map, meter_, stop_token,
                     [&](std::size_t, const ShardKey& key) { missing_keys.insert(key); });
  copier.set_fallback_sources(list_live_storage_nodes(membership_));
  const auto copy_shards = [&]() -> Status {
    for (const auto& [descriptor, dataset, defect] : shards) {
      NEARCUT_RETURN_IF_ERROR(
          copier.add_shard(map->get_group_index(*dataset, descriptor.key.position), descriptor));
    }
    return copier.commit_copies();
  };
  const Status copy_status = copy_shards();
  Status status = copy_status;
  const std::lock_guard lock(mutex_);
  for (const CorruptShard& shard : shards) {
    const bool is_missing = missing_keys.contains(shard.descriptor.key);
    if (copy_status && !is_missing) {
      unrepaired_shards_.erase_shard(shard.descriptor.key);
      continue;
    }
    unrepaired_shards_.insert_shard(shard);
    // The copier has logged the unreachable nodes, which may well have the shard.
    if (is_missing && copier.get_unreachable_nodes().empty()) {
      status = make_error(ErrorCode::data_loss,
                          "no other node can supply a corrupt shard of dataset '{}'",
                          shard.dataset->name);
    }
  }
  return status;
}

void ShardRepairer::report_if_new(const ShardKey& key, ShardDefect defect, const Error& error) {
  if (const std::lock_guard lock(mutex_); unrepaired_shards_.contains_shard(key)) {
    return;
  }
  ++unlogged_defect_count_;
  last_defect_description_ = fmt::format("{}: {}", format_shard_key(key), error.message);
  log_defects_if_due();
  on_defect_(defect);
}

void ShardRepairer::log_defects_if_due() {
  const auto now = Clock::now();
  if (unlogged_defect_count_ > 0 && now >= next_log_time_) {
    log_warning("repairing {} shard(s); the last is {}", std::exchange(unlogged_defect_count_, 0),
                last_defect_description_);
    next_log_time_ = now + kMinLogInterval;
  }
}

Result<std::shared_ptr<const Dataset>> ShardRepairer::find_dataset(const DataSnapshot& snapshot,
                                                                   const ShardDescriptor& shard) {
  for (const VersionRecord* version : snapshot.list_versions()) {
    if (version->uuid() == shard.key.dataset_uuid) {
      NEARCUT_ASSIGN_OR_RETURN(auto dataset, load_version_(*version));
      if (std::ranges::any_of(dataset->extents, [&](const TimeExtent& extent) {
            return extent.generation == shard.key.generation &&
                   get_segment_times(*dataset, extent).contains(shard.key.position.time);
          })) {
        return dataset;
      }
    }
  }
  return nullptr;
}

}  // namespace nearcut
