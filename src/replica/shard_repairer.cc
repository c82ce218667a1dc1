#include "replica/shard_repairer.h"

#include <algorithm>

#include "base/log.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxWaitingShardCount = 512;
/// The shards of a batch share their requests and syncs.
constexpr std::size_t kMaxBatchShardCount = 64;
constexpr std::chrono::seconds kRetryInterval{5};
constexpr std::chrono::seconds kMinLogInterval{10};

}  // namespace

Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                          const std::stop_token& stop_token) {
  NEARCUT_ASSIGN_OR_RETURN(const auto file, store.open_shard(shard.key));
  const auto read_at = [&](std::uint64_t offset, MutableByteSpan destination) {
    sleep_unless_stopped(stop_token,
                         meter.schedule_read(destination.size(), ReadMeter::Clock::now()));
    return file->read_at(offset, destination);
  };
  NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor actual, verify_shard({file->get_size(), read_at}));
  return check_shard_identity(actual, shard);
}

void ShardRepairer::start() {
  task_.start("shard-repair", kRetryInterval, std::bind_front(&ShardRepairer::repair_shards, this));
}

bool ShardRepairer::request_repair(const ShardDescriptor& shard) {
  const std::lock_guard lock(mutex_);
  if (damages_.size() < kMaxWaitingShardCount &&
      damages_.emplace(shard.key, Damage{shard}).second) {
    task_.request_run();
  }
  return damages_.contains(shard.key);
}

std::vector<std::size_t> ShardRepairer::list_damaged_groups(const PlacementMap& map) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::size_t> indices;
  for (const auto& [key, damage] : damages_) {
    if (damage.dataset) {
      indices.push_back(map.get_group_index(*damage.dataset, key.position));
    }
  }
  return indices;
}

Status ShardRepairer::repair_shards(const std::stop_token& stop_token) {
  Status last_failure;
  for (std::vector<Damage> batch = list_next_batch(std::nullopt);
       !batch.empty() && !stop_token.stop_requested();
       batch = list_next_batch(batch.back().shard.key)) {
    if (Status status = repair_batch(batch, stop_token); !status) {
      last_failure = std::move(status);
    }
  }
  log_damage_if_due();
  return last_failure;
}

std::vector<ShardRepairer::Damage> ShardRepairer::list_next_batch(
    const std::optional<ShardKey>& previous_key) const {
  const std::lock_guard lock(mutex_);
  std::vector<Damage> batch;
  for (auto entry = previous_key ? damages_.upper_bound(*previous_key) : damages_.begin();
       entry != damages_.end() && batch.size() < kMaxBatchShardCount; ++entry) {
    batch.push_back(entry->second);
  }
  return batch;
}

Status ShardRepairer::repair_batch(const std::vector<Damage>& batch,
                                   const std::stop_token& stop_token) {
  const auto snapshot = data_.catalog.get_snapshot();
  Status last_failure;
  std::vector<Damage> confirmed_damages;
  for (const Damage& damage : batch) {
    const auto dataset = confirm_damage(*snapshot, damage, stop_token);
    if (!dataset) {
      last_failure = tl::make_unexpected(dataset.error());
    } else if (*dataset) {
      confirmed_damages.push_back({damage.shard, *dataset});
    } else {
      const std::lock_guard lock(mutex_);
      damages_.erase(damage.shard.key);
    }
  }
  NEARCUT_RETURN_IF_ERROR(replace_shards(snapshot->placement, confirmed_damages, stop_token));
  return last_failure;
}

Result<std::shared_ptr<const Dataset>> ShardRepairer::confirm_damage(
    const DataSnapshot& snapshot, const Damage& damage, const std::stop_token& stop_token) {
  const ShardDescriptor& shard = damage.shard;
  const PlacementMap& map = *snapshot.placement;
  NEARCUT_ASSIGN_OR_RETURN(auto dataset, find_dataset(snapshot, shard));
  if (!dataset || !map.groups[map.get_group_index(*dataset, shard.key.position)].has_replica(
                      data_.node.self.id)) {
    return nullptr;
  }
  const Status verification = verify_local_shard(store_, shard, meter_.bytes, stop_token);
  if (verification) {
    return nullptr;
  }
  if (!damage.dataset) {
    ++unlogged_damage_count_;
    last_damage_description_ =
        fmt::format("{}: {}", format_shard_key(shard.key), verification.error().message);
    log_damage_if_due();
    on_damage_();
  }
  return dataset;
}

Status ShardRepairer::replace_shards(const std::shared_ptr<const PlacementMap>& map,
                                     const std::vector<Damage>& damages,
                                     const std::stop_token& stop_token) {
  std::set<ShardKey> missing_keys;
  ShardCopier copier(data_, store_, map, meter_, stop_token,
                     [&](std::size_t, const ShardKey& key) { missing_keys.insert(key); });
  const auto copy_shards = [&]() -> Status {
    for (const auto& [shard, dataset] : damages) {
      NEARCUT_RETURN_IF_ERROR(
          copier.add_shard(map->get_group_index(*dataset, shard.key.position), shard));
    }
    return copier.commit_copies();
  };
  const Status copy_status = copy_shards();
  Status status = copy_status;
  const std::lock_guard lock(mutex_);
  for (const auto& [shard, dataset] : damages) {
    damages_.at(shard.key).dataset = dataset;
    if (missing_keys.contains(shard.key)) {
      // Without the key, the message is logged once for all shards of the dataset.
      status =
          make_error(ErrorCode::data_loss,
                     "no other node can supply a damaged shard of dataset '{}'", dataset->name);
    } else if (copy_status) {
      damages_.erase(shard.key);
    }
  }
  return status;
}

void ShardRepairer::log_damage_if_due() {
  const auto now = std::chrono::steady_clock::now();
  if (unlogged_damage_count_ > 0 && now >= next_log_time_) {
    log_warning("repairing {} shard(s); the last is {}", std::exchange(unlogged_damage_count_, 0),
                last_damage_description_);
    next_log_time_ = now + kMinLogInterval;
  }
}

Result<std::shared_ptr<const Dataset>> ShardRepairer::find_dataset(const DataSnapshot& snapshot,
                                                                   const ShardDescriptor& shard) {
  for (const VersionRecord* version : snapshot.list_versions()) {
    if (version->uuid() == shard.key.dataset_uuid) {
      NEARCUT_ASSIGN_OR_RETURN(auto dataset, data_.resolver.load_version(*version));
      if (std::ranges::count(find_extents(*dataset, shard.region.time), shard.key.generation,
                             &TimeExtent::generation) > 0) {
        return dataset;
      }
    }
  }
  return nullptr;
}

}  // namespace nearcut
