#include "node/data/shard_repairer.h"

#include <algorithm>

#include "base/log.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxWaitingShardCount = 512;
constexpr std::chrono::seconds kRetryInterval{5};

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
  std::unique_lock lock(mutex_);
  Status last_failure;
  for (auto entry = damages_.begin(); entry != damages_.end() && !stop_token.stop_requested();) {
    Damage damage = entry->second;
    lock.unlock();
    const Status status = repair_shard(damage, stop_token);
    lock.lock();
    if (status) {
      entry = damages_.erase(entry);
    } else {
      (entry++)->second = std::move(damage);
      last_failure = status;
    }
  }
  return last_failure;
}

Status ShardRepairer::repair_shard(Damage& damage, const std::stop_token& stop_token) {
  const ShardDescriptor& shard = damage.shard;
  const auto snapshot = data_.catalog.get_snapshot();
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, find_dataset(*snapshot, shard));
  if (!dataset) {
    return {};
  }
  const std::size_t group_index =
      snapshot->placement->get_group_index(*dataset, shard.key.position);
  if (!snapshot->placement->groups[group_index].has_replica(data_.node.self.id)) {
    return {};
  }
  const Status verification = verify_local_shard(store_, shard, meter_.bytes, stop_token);
  if (verification) {
    return {};
  }
  if (!std::exchange(damage.dataset, dataset)) {
    log_warning("repairing shard {}: {}", format_shard_key(shard.key),
                verification.error().message);
    on_damage_();
  }
  ShardCopier copier(data_, store_, snapshot->placement, meter_, stop_token);
  NEARCUT_ASSIGN_OR_RETURN(const auto missing_count, copier.copy_shards(group_index, {shard}));
  if (missing_count > 0) {
    return make_error(ErrorCode::data_loss, "no other node can supply shard {} of dataset '{}'",
                      format_shard_key(shard.key), dataset->name);
  }
  return copier.commit_copies();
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
