#include "replica/shard_repairer.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/placement_transactions.h"
#include "disk/state_file.h"
#include "etcd/checked_file.h"
#include "grid/time_segments.h"
#include "replica/data_messages.h"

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
constexpr std::chrono::milliseconds kPollInterval{10};
constexpr std::string_view kCorruptKeysFile = "corrupt-shards";
/// The body is a ShardRequest.
constexpr FileFormat kCorruptKeysFormat{"nearcut corrupt shards", 1};

Status restore_from_parity(const ShardCopier::Dependencies& node, const ShardDescriptor& shard) {
  NEARCUT_ASSIGN_OR_RETURN(const Reservation reservation,
                           node.memory.reserve_bytes(kShardPieceBytes, kIngestMemoryTimeout));
  NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, node.store.stage_restored_shard(shard.key));
  ShardBatch batch(node.store);
  NEARCUT_RETURN_IF_ERROR(batch.add_shard(std::move(staged), shard));
  return batch.commit_shards();
}

}  // namespace

void ShardRepairer::start() {
  load_corrupt_keys();
  task_.start("shard-repair", kInterval, std::bind_front(&ShardRepairer::repair_shards, this));
}

bool ShardRepairer::request_repair(const ShardKey& key) {
  const std::lock_guard lock(mutex_);
  if (unrepaired_shards_.contains_shard(key)) {
    return true;
  }
  if (new_shards_.size() < kMaxWaitingShardCount && new_shards_.insert(key).second) {
    task_.request_run();
  }
  return new_shards_.contains(key);
}

Status ShardRepairer::repair_and_wait(const ShardKey& key, const std::stop_token& stop_token) {
  bool is_requested = false;
  while (sleep_unless_stopped(stop_token, kPollInterval)) {
    is_requested = is_requested || request_repair(key);
    const std::lock_guard lock(mutex_);
    if (deferred_shards_.contains(key)) {
      break;
    }
    if (is_requested && !new_shards_.contains(key)) {
      return {};
    }
  }
  return make_error(ErrorCode::unavailable, "cannot examine shard [{}]", format_shard_key(key));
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
  for (std::vector<ShardKey> batch = select_next_batch();
       !batch.empty() && !stop_token.stop_requested(); batch = select_next_batch()) {
    if (Status status = repair_batch(batch, stop_token); !status) {
      last_failure_ = std::move(status);
    }
    std::unique_lock lock(mutex_);
    copying_shards_ = {};
    for (const ShardKey& key : batch) {
      new_shards_.erase(key);
    }
    if (std::ranges::none_of(saved_keys_,
                             [&](const auto& key) { return new_shards_.contains(key); })) {
      has_examined_saved_shards_ = true;
    }
    lock.unlock();
    if (Status status = has_examined_saved_shards_ ? save_corrupt_keys() : Status{}; !status) {
      last_failure_ = std::move(status);
    }
  }
  log_defects_if_due();
  return last_failure_;
}

std::vector<ShardKey> ShardRepairer::select_next_batch() {
  const std::lock_guard lock(mutex_);
  std::vector<ShardKey> batch(
      new_shards_.begin(),
      std::ranges::next(new_shards_.begin(), kMaxBatchShardCount, new_shards_.end()));
  if (!batch.empty() || Clock::now() < retry_time_) {
    return batch;
  }
  for (const CorruptShard& shard : unrepaired_shards_.list_next_shards(
           last_retried_shard_ ? &*last_retried_shard_ : nullptr, kMaxBatchShardCount)) {
    batch.push_back(shard.descriptor.key);
    last_retried_shard_ = shard;
  }
  retried_shard_count_ += std::ssize(batch);
  if (batch.empty()) {
    last_retried_shard_.reset();
    new_shards_.insert(deferred_shards_.begin(), deferred_shards_.end());
    retry_time_ = Clock::now() + kMinRetryDelay +
                  kRetryDelayPerShard * std::exchange(retried_shard_count_, 0);
  }
  return batch;
}

Status ShardRepairer::repair_batch(const std::vector<ShardKey>& batch,
                                   const std::stop_token& stop_token) {
  // The ReplicaMaintainer handles the failure of all disks.
  if (!node_.store.get_disks().find_healthy_disk()) {
    return {};
  }
  const auto snapshot = node_.catalog.get_snapshot();
  Status last_failure;
  std::vector<CorruptShard> replaceable_shards;
  for (const ShardKey& key : batch) {
    const auto result = examine_shard(*snapshot, key, stop_token);
    const std::lock_guard lock(mutex_);
    deferred_shards_.erase(key);
    if (!result) {
      last_failure = tl::make_unexpected(result.error());
      if (deferred_shards_.size() == kMaxBatchShardCount) {
        // Its next read, audit or scrub reports it again.
        deferred_shards_.erase(deferred_shards_.begin());
      }
      deferred_shards_.insert(key);
    } else if (const std::optional<CorruptShard>& shard = *result; !shard) {
      unrepaired_shards_.erase_shard(key);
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
    const DataSnapshot& snapshot, const ShardKey& key, const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  NEARCUT_ASSIGN_OR_RETURN(const auto candidate, find_shard(snapshot, key));
  if (!candidate) {
    if (snapshot.find_ingest(key.generation)) {
      // The commit then copies the upload from another node, or else the client sends it again.
      NEARCUT_RETURN_IF_ERROR(node_.store.quarantine_corrupt_files(key));
    }
    return std::nullopt;
  }
  const ShardDescriptor& shard = candidate->descriptor;
  // Also on a node that is no replica, because the replicas may have no other source.
  NEARCUT_RETURN_IF_ERROR(verify_duplicates(node_.store, shard, meter_.bytes, stop_token));
  const PlacementMap& map = *snapshot.placement;
  const std::size_t group_index = map.get_group_index(*candidate->dataset, key.position);
  const PlacementGroup& group = map.groups[group_index];
  const bool is_replica = group.has_replica(node_.node_id);
  // The copy of a moving group brings its absent shards.
  if (!node_.store.contains_shard(key) &&
      (!is_replica ||
       (group.is_new_holder(node_.node_id) && !is_group_complete_(map, group_index)))) {
    return std::nullopt;
  }
  const Status verification = verify_local_shard(node_.store, shard, meter_.bytes, stop_token);
  if (verification) {
    return std::nullopt;
  }
  const Error& error = verification.error();
  if (!is_replica) {
    // The new replicas of a moving group may have no other source.
    std::ignore = is_restorable(error) ? restore_from_parity(node_, shard) : Status();
    return std::nullopt;
  }
  ShardDefect defect = ShardDefect::absent;
  if (is_restorable(error)) {
    defect = ShardDefect::invalid;
  } else if (error.code == ErrorCode::failed_precondition) {
    defect = ShardDefect::unknown_format;
  } else if (node_.store.contains_shard(shard.key)) {
    return tl::make_unexpected(error);
  }
  report_if_new(shard.key, defect, error);
  // The other replica may be lost, so the shard's own parity comes first.
  if (defect == ShardDefect::invalid && restore_from_parity(node_, shard)) {
    ++meter_.shard_count;
    return std::nullopt;
  }
  return CorruptShard{shard, candidate->dataset, defect};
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

Result<std::optional<CorruptShard>> ShardRepairer::find_shard(const DataSnapshot& snapshot,
                                                              const ShardKey& key) {
  Status metadata_status;
  std::optional<CorruptShard> shard;
  std::ignore =
      snapshot.search_versions(key.dataset_uuid, [&](const VersionRecord& version) -> Status {
        if (shard || version.uuid() != key.dataset_uuid) {
          return {};
        }
        const auto result = load_version_(version);
        if (!result) {
          metadata_status = tl::make_unexpected(result.error());
          return {};
        }
        const Dataset& dataset = **result;
        for (const TimeExtent& extent : dataset.extents) {
          if (extent.generation == key.generation &&
              get_segment_times(dataset, extent).contains(key.position.time) &&
              key.variable_index < dataset.variables.size() &&
              find_stored_type(dataset, extent, key.variable_index)) {
            shard = {describe_shard(dataset, key.variable_index, key.position, extent), *result};
            break;
          }
        }
        return {};
      });
  if (!shard) {
    NEARCUT_RETURN_IF_ERROR(metadata_status);
  }
  return shard;
}

void ShardRepairer::load_corrupt_keys() {
  for (const std::string& contents : read_state_files(node_.store.get_disks(), kCorruptKeysFile)) {
    ShardRequest list;
    if (const Status status =
            parse_checked_file(kCorruptKeysFormat, contents, kCorruptKeysFile, list);
        !status) {
      log_warning("{}", status.error().message);
      on_defect_(ShardDefect::invalid);
      continue;
    }
    for (const ShardRequest::Key& key : list.keys()) {
      saved_keys_.insert(decode_shard_key(key));
    }
  }
  const std::lock_guard lock(mutex_);
  new_shards_.insert(saved_keys_.begin(), saved_keys_.end());
  has_examined_saved_shards_ = saved_keys_.empty();
}

/// The first keys are enough, because a corrupt one starts a scrub, which finds the others.
Status ShardRepairer::save_corrupt_keys() {
  std::unique_lock lock(mutex_);
  std::set<ShardKey> keys = deferred_shards_;
  for (const CorruptShard& shard :
       unrepaired_shards_.list_next_shards(nullptr, kMaxWaitingShardCount)) {
    keys.insert(shard.descriptor.key);
  }
  lock.unlock();
  if (keys == saved_keys_) {
    return {};
  }
  ShardRequest list;
  for (const ShardKey& key : keys) {
    add_shard_key(list, key);
  }
  NEARCUT_RETURN_IF_ERROR(
      write_state_files(node_.store.get_disks(), kCorruptKeysFile,
                        add_file_header(kCorruptKeysFormat, list.SerializeAsString())));
  saved_keys_ = std::move(keys);
  return {};
}

}  // namespace nearcut
