#include "replica/garbage_collector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>

#include "base/hash.h"
#include "base/log.h"
#include "catalog/records/suffix_records.h"
#include "catalog/replication/backup.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPendingShardCount = 2048;
constexpr std::uint64_t kMaxPendingBytes = 32 * kMebibyte;
/// The replicas read every moved shard, and replica checks wait meanwhile. A pass therefore leaves
/// the remaining moved shards to the next one after this time. Moved blobs have the same limit
/// separately, so that they cannot keep a pass from freeing the space of shards.
constexpr std::chrono::seconds kMaxVerificationTime{10};
/// Applies only while the node answers probes.
constexpr std::chrono::hours kConfirmationTimeout{1};
constexpr std::chrono::milliseconds kConfirmationPollInterval{100};
constexpr int kPollsPerProbe = 5;
/// Bounds the memory of a pass.
constexpr std::size_t kMaxDatasetCountPerPass = 4096;

bool belongs_to_open_attempt(const DataSnapshot& snapshot, const std::string& generation) {
  // The generation of compacted shards extends that of their attempt.
  return std::ranges::any_of(snapshot.ingests, [&](const auto& entry) {
    return generation.starts_with(entry.second.extent().generation());
  });
}

/// Returns true if `current` has another map than `previous`, or a new attempt or version that
/// names the blob.
bool has_become_needed(const std::string& blob_id, const DataSnapshot& previous,
                       const DataSnapshot& current) {
  return current.placement->epoch != previous.placement->epoch ||
         !current.state.visit_changes(
             previous.state, kDataPrefix, [&](const KeyValue*, const KeyValue* after) {
               return after == nullptr || after->value.find(blob_id) == std::string::npos;
             });
}

std::vector<bool> find_held_groups(const PlacementMap& map, const NodeId& node_id) {
  std::vector<bool> is_held;
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    // A returning node may have the third copy that such a group lacks.
    is_held.push_back(map.groups[index].has_holder(node_id) || map.lacks_replica(index));
  }
  return is_held;
}

std::string describe_shards(std::size_t count, std::string_view uuid, std::string_view generation) {
  return fmt::format("{} shards of {}", count, format_generation_path(uuid, generation));
}

std::string describe_move(const PlacementGroup& group) {
  return fmt::format("the group has moved to '{}'", fmt::join(group.replicas, "' and '"));
}

void log_deletion(std::string_view files, std::string_view reason) {
  log_info("garbage collection deletes {}: {}", files, reason);
}

}  // namespace

Status GarbageCollector::collect_garbage(const std::stop_token& stop_token) {
  has_backlog_ = false;
  const std::uint64_t disk_epoch = node_.shards.get_disks().get_epoch();
  // A record precedes its files, so files are listed before the records are read.
  std::vector<std::string> paths;
  std::map<std::string, std::vector<std::string>> generations;
  NEARCUT_ASSIGN_OR_RETURN(auto uuids, node_.shards.list_dataset_uuids());
  if (uuids.size() > kMaxDatasetCountPerPass) {
    // Each part gets two consecutive passes, which report_unknown_paths() needs.
    const std::size_t part_count = uuids.size() / kMaxDatasetCountPerPass + 1;
    const std::size_t part_index = partial_pass_count_++ / 2 % part_count;
    std::erase_if(uuids, [&](const std::string& uuid) {
      return compute_crc32c(as_byte_span(uuid)) % part_count != part_index;
    });
    uuids.shrink_to_fit();
  }
  for (const std::string& uuid : uuids) {
    NEARCUT_ASSIGN_OR_RETURN(generations[uuid], node_.shards.list_generations(uuid));
    std::ranges::transform(generations[uuid], std::back_inserter(paths),
                           std::bind_front(format_generation_path, uuid));
  }
  const std::vector<std::string> blob_ids = node_.blobs.list_blob_ids();
  std::ranges::transform(blob_ids, std::back_inserter(paths), format_blob_path);
  if (paths.empty() && uuids.empty()) {
    report_unknown_paths({});
    return {};
  }
  std::uint32_t file_checksum = 0;
  for (const std::vector<std::string>* names : {&uuids, &paths}) {
    for (const std::string& name : *names) {
      file_checksum += compute_crc32c(as_byte_span(name));
    }
  }
  if (std::exchange(finished_file_checksum_, file_checksum) == file_checksum &&
      disk_epoch == disk_epoch_ && finished_snapshot_.lock() == node_.catalog.get_snapshot()) {
    return {};
  }
  finished_snapshot_.reset();
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, node_.catalog.read_snapshot());
  if (!node_.cache.list_entries(kGarbageCollectionSuspendedKey).empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "garbage collection is suspended since the catalog was restored; "
                      "`nearcut catalog resume-gc` resumes it");
  }
  // A rolled-back etcd may end files that an acknowledged write needs.
  NEARCUT_RETURN_IF_ERROR(node_.lease.publish_cache());
  const auto held_groups = find_held_groups(*snapshot->placement, node_.node_id);
  const bool have_disks_changed = std::exchange(disk_epoch_, disk_epoch) != disk_epoch;
  const std::int64_t count_epoch = snapshot->placement->replica_count_epoch;
  const bool have_pools_changed = std::exchange(replica_count_epoch_, count_epoch) != count_epoch;
  if (std::exchange(held_groups_, held_groups) != held_groups || have_disks_changed ||
      have_pools_changed) {
    collected_datasets_.clear();
    collected_attempts_.clear();
  }
  std::erase_if(collected_datasets_,
                [&](const auto& entry) { return !generations.contains(entry.first); });
  NEARCUT_RETURN_IF_ERROR(removals_.update_paths(paths));
  Pass pass{snapshot, stop_token};
  Status last_failure = collect_blobs(pass, blob_ids);
  std::map<std::string, StoredVersions> versions;
  std::ignore = snapshot->visit_versions("", [&](const VersionRecord& version) {
    if (generations.contains(version.uuid())) {
      versions[version.uuid()].names.insert(version.name());
      versions[version.uuid()].numbers.push_back(version.version());
    }
    return Status{};
  });
  for (auto& [uuid, names] : generations) {
    if (Status status = collect_dataset(pass, uuid, versions[uuid], std::move(names)); !status) {
      last_failure = std::move(status);
    }
  }
  if (Status status = collect_uploads(pass, paths); !status) {
    last_failure = std::move(status);
  }
  if (last_failure && pass.unknown_paths.empty() && !pass.has_kept_blob) {
    finished_snapshot_ = snapshot;
  }
  report_unknown_paths(std::move(pass.unknown_paths));
  has_backlog_ = pass.has_deleted_moved_shards && !last_failure;
  return last_failure;
}

Status GarbageCollector::collect_uploads(Pass& pass, const std::vector<std::string>& paths) {
  const std::set<std::string> previous_attempts = std::exchange(collected_attempts_, {});
  Status last_failure;
  for (const auto& entry : pass.snapshot->ingests) {
    const IngestRecord& ingest = entry.second;
    const std::string& generation = ingest.extent().generation();
    const auto has_moved_away = [&](const PlacementGroup& group) {
      return group.epoch > ingest.placement_epoch() && !group.has_holder(node_.node_id);
    };
    // Moves do not copy synthetic shards.
    if (ingest.has_synthetic_seed() ||
        std::ranges::none_of(pass.snapshot->placement->groups, has_moved_away) ||
        std::ranges::count(paths, format_generation_path(ingest.version().uuid(), generation)) ==
            0) {
      continue;
    }
    const auto collect_shards = [&](const std::shared_ptr<const Dataset>& dataset) {
      return collect_generation(pass, *dataset, generation, /*segment_times=*/nullptr);
    };
    Status status = previous_attempts.contains(generation)
                        ? Status{}
                        : node_.load_version(ingest.version()).and_then(collect_shards);
    if (status) {
      collected_attempts_.insert(generation);
    } else {
      last_failure = std::move(status);
    }
  }
  return last_failure;
}

Status GarbageCollector::collect_dataset(Pass& pass, const std::string& uuid,
                                         const StoredVersions& versions,
                                         std::vector<std::string> generations) {
  const DataSnapshot& snapshot = *pass.snapshot;
  std::erase_if(generations, std::bind_front(belongs_to_open_attempt, std::cref(snapshot)));
  CollectedDataset current{.versions = versions.numbers, .generations = std::move(generations)};
  CollectedDataset& collected = collected_datasets_[uuid];
  if (current.versions != collected.versions || current.generations != collected.generations) {
    NEARCUT_RETURN_IF_ERROR(
        collect_named_generations(pass, uuid, versions, collected.segment_times, current));
    collected = std::move(current);
  }
  bool is_directory_needed =
      !versions.numbers.empty() || std::ranges::any_of(snapshot.ingests, [&](const auto& entry) {
        return entry.second.version().uuid() == uuid;
      });
  for (const std::string& generation : collected.unnamed_generations) {
    const std::string path = format_generation_path(uuid, generation);
    NEARCUT_ASSIGN_OR_RETURN(const auto reason, find_removal_reason(pass, path));
    if (reason) {
      log_deletion(path, *reason);
      NEARCUT_RETURN_IF_ERROR(node_.shards.delete_generation(uuid, generation));
    } else {
      is_directory_needed = true;
    }
  }
  return is_directory_needed ? Status{} : node_.shards.delete_dataset(uuid);
}

Status GarbageCollector::collect_named_generations(Pass& pass, const std::string& uuid,
                                                   const StoredVersions& versions,
                                                   const SegmentTimes& previous_times,
                                                   CollectedDataset& current) {
  std::shared_ptr<const Dataset> dataset;
  std::set<std::string> attempt_generations;
  const auto add_version = [&](const VersionRecord& version) -> Status {
    if (version.uuid() == uuid) {
      attempt_generations.emplace(get_attempt_generation(version));
      NEARCUT_ASSIGN_OR_RETURN(dataset, node_.load_version(version));
      add_segment_times(*dataset, current.segment_times);
    }
    return {};
  };
  for (const std::string& name : versions.names) {
    NEARCUT_RETURN_IF_ERROR(pass.snapshot->visit_versions(name, add_version));
  }
  for (const std::string& generation : current.generations) {
    if (const auto times = current.segment_times.find(generation);
        times != current.segment_times.end()) {
      if (!previous_times.contains(generation) || previous_times.at(generation) != times->second) {
        NEARCUT_RETURN_IF_ERROR(collect_generation(pass, *dataset, generation, &times->second));
      }
    } else if (attempt_generations.contains(generation)) {
      log_deletion(format_generation_path(dataset->uuid, generation), "its commit compacted it");
      NEARCUT_RETURN_IF_ERROR(node_.shards.delete_generation(dataset->uuid, generation));
    } else {
      current.unnamed_generations.push_back(generation);
    }
  }
  return {};
}

Status GarbageCollector::collect_generation(Pass& pass, const Dataset& dataset,
                                            const std::string& generation,
                                            const std::set<std::int64_t>* segment_times) {
  const PlacementMap& map = *pass.snapshot->placement;
  std::map<std::size_t, std::vector<ShardKey>> moved_shards;
  std::size_t pending_count = 0;
  std::uint64_t pending_bytes = 0;
  std::size_t superseded_count = 0;
  std::size_t unconfirmed_count = 0;
  const auto delete_moved = [&]() -> Status {
    for (const auto& [group_index, keys] : std::exchange(moved_shards, {})) {
      if (pass.verification_time >= kMaxVerificationTime) {
        return make_error(ErrorCode::unavailable,
                          "further moved shards wait for the next garbage collection");
      }
      const auto start_time = std::chrono::steady_clock::now();
      const auto confirmed_keys = confirm_shards(pass, map.groups[group_index], keys);
      const Status status = confirmed_keys.and_then(
          std::bind_front(&GarbageCollector::delete_moved_shards, this, std::ref(pass),
                          std::cref(map.groups[group_index])));
      pass.verification_time += std::chrono::steady_clock::now() - start_time;
      NEARCUT_RETURN_IF_ERROR(status);
      unconfirmed_count += keys.size() - confirmed_keys->size();
    }
    pending_count = pending_bytes = 0;
    return {};
  };
  const auto collect_shard = [&](const ShardKey& key) -> Status {
    if (pass.stop_token.stop_requested()) {
      return make_error(ErrorCode::cancelled, "garbage collection was stopped");
    }
    if (segment_times != nullptr && !segment_times->contains(key.position.time)) {
      ++superseded_count;
      return node_.shards.delete_shard(key);
    }
    const std::size_t group_index = map.get_group_index(dataset, key.position);
    if (held_groups_[group_index]) {
      return {};
    }
    moved_shards[group_index].push_back(key);
    const Result<DiskFile> file = node_.shards.open_raw_shard(key);
    pending_bytes += file ? file->get_size() : 0;
    return ++pending_count >= kMaxPendingShardCount || pending_bytes >= kMaxPendingBytes
               ? delete_moved()
               : Status{};
  };
  const Status status = node_.shards.visit_shards(dataset.uuid, generation, collect_shard);
  if (superseded_count > 0) {
    log_deletion(describe_shards(superseded_count, dataset.uuid, generation),
                 "every readable version has superseded them");
  }
  NEARCUT_RETURN_IF_ERROR(status ? delete_moved() : status);
  if (unconfirmed_count > 0) {
    return make_error(ErrorCode::unavailable,
                      "keeping {}, which have moved, because a replica lacks intact copies",
                      describe_shards(unconfirmed_count, dataset.uuid, generation));
  }
  return {};
}

Result<IncomingMessage> GarbageCollector::request_confirmation(Pass& pass, const NodeId& node_id,
                                                               OutgoingMessage request,
                                                               std::chrono::milliseconds timeout) {
  const auto check_can_wait = [&]() -> Status {
    if (pass.stop_token.stop_requested() || node_.shards.get_disks().get_epoch() != disk_epoch_ ||
        node_.catalog.get_snapshot()->placement->epoch != pass.snapshot->placement->epoch) {
      return make_error(ErrorCode::cancelled, "garbage collection was stopped");
    }
    if (pass.silent_nodes.contains(node_id)) {
      return make_error(ErrorCode::unavailable,
                        "keeping the files that have moved to node '{}', which does not answer",
                        node_id);
    }
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(check_can_wait());
  const auto promise = std::make_shared<std::promise<Result<IncomingMessage>>>();
  std::future<Result<IncomingMessage>> response = promise->get_future();
  node_.rpc.call(node_id, std::move(request), timeout, [promise](Result<IncomingMessage> message) {
    promise->set_value(std::move(message));
  });
  for (int poll_count = 1;
       response.wait_for(kConfirmationPollInterval) != std::future_status::ready; ++poll_count) {
    if (poll_count % kPollsPerProbe == 0 &&
        !node_.rpc.call_and_wait(node_id, {.type = kProbeReplica}, kWriteRequestTimeout)) {
      pass.silent_nodes.insert(node_id);
    }
    NEARCUT_RETURN_IF_ERROR(check_can_wait());
  }
  return response.get();
}

Result<std::vector<ShardKey>> GarbageCollector::confirm_shards(Pass& pass,
                                                               const PlacementGroup& group,
                                                               std::vector<ShardKey> keys) {
  // The first round keeps one replica from reading, in every pass, the shards that the other lacks.
  for (const bool verifies_contents : {false, true}) {
    for (const NodeId& id : group.replicas) {
      ShardRequest request;
      request.set_is_size_only(true);
      request.set_verifies_contents(verifies_contents);
      for (const ShardKey& key : keys) {
        add_shard_key(request, key);
      }
      NEARCUT_ASSIGN_OR_RETURN(
          const auto message,
          request_confirmation(pass, id, {kFetchShards, request.SerializeAsString()},
                               kConfirmationTimeout));
      NEARCUT_ASSIGN_OR_RETURN(const auto response, parse_header<ShardResponse>(message));
      keys.clear();
      for (int index = 0; index < std::min(request.keys_size(), response.sizes_size()); ++index) {
        if (response.sizes(index) > 0) {
          keys.push_back(decode_shard_key(request.keys(index)));
        }
      }
      if (keys.empty()) {
        return keys;
      }
    }
  }
  return keys;
}

Status GarbageCollector::delete_moved_shards(Pass& pass, const PlacementGroup& group,
                                             const std::vector<ShardKey>& keys) {
  if (keys.empty()) {
    return {};
  }
  log_deletion(describe_shards(keys.size(), keys.front().dataset_uuid, keys.front().generation),
               describe_move(group));
  for (const ShardKey& key : keys) {
    const std::lock_guard lock(deletion_mutex_);
    if (node_.catalog.get_snapshot()->placement->epoch != pass.snapshot->placement->epoch) {
      return make_error(ErrorCode::cancelled, "garbage collection was stopped");
    }
    NEARCUT_RETURN_IF_ERROR(node_.shards.delete_shard(key));
    pass.has_deleted_moved_shards = true;
  }
  return {};
}

Status GarbageCollector::collect_blobs(Pass& pass, const std::vector<std::string>& blob_ids) {
  const DataSnapshot& snapshot = *pass.snapshot;
  const auto start_time = std::chrono::file_clock::now();
  std::set<std::string> needed_ids = snapshot.list_committed_blob_ids(
      [&](const std::string& id) { return std::ranges::binary_search(blob_ids, id); });
  for (const auto& [key, ingest] : snapshot.ingests) {
    needed_ids.insert(ingest.version().blob_ids().begin(), ingest.version().blob_ids().end());
  }
  std::chrono::nanoseconds verification_time{};
  for (const std::string& blob_id : blob_ids) {
    const std::string path = format_blob_path(blob_id);
    const auto has_blob = [&](const NodeId& id) {
      if (verification_time >= kMaxVerificationTime) {
        return false;
      }
      const auto request_time = std::chrono::steady_clock::now();
      const auto response =
          request_confirmation(pass, id, {kGetBlob, blob_id}, kWriteRequestTimeout);
      verification_time += std::chrono::steady_clock::now() - request_time;
      return response.has_value();
    };
    std::optional<std::string> reason;
    if (blob_id.ends_with(".tmp")) {
      reason = "its write was interrupted";
    } else if (!needed_ids.contains(blob_id)) {
      NEARCUT_ASSIGN_OR_RETURN(reason, find_removal_reason(pass, path));
    } else if (const std::size_t index = snapshot.placement->get_group_index(blob_id);
               !held_groups_[index]) {
      if (std::ranges::all_of(snapshot.placement->groups[index].replicas, has_blob)) {
        reason = describe_move(snapshot.placement->groups[index]);
      } else {
        pass.has_kept_blob = true;
      }
    }
    if (!reason) {
      continue;
    }
    const std::lock_guard lock(deletion_mutex_);
    if (!has_become_needed(blob_id, snapshot, *node_.catalog.get_snapshot()) &&
        node_.blobs.delete_unused_blob(blob_id, start_time)) {
      log_deletion(path, *reason);
    } else {
      pass.has_kept_blob = true;
    }
  }
  return {};
}

Result<std::optional<std::string>> GarbageCollector::find_removal_reason(Pass& pass,
                                                                         const std::string& path) {
  NEARCUT_ASSIGN_OR_RETURN(auto reason, removals_.find_reason(path));
  if (!reason) {
    pass.unknown_paths.insert(path);
  }
  return reason;
}

void GarbageCollector::report_unknown_paths(std::set<std::string> paths) {
  // A filter's blob precedes its record, so only a path of two consecutive passes is reported.
  const std::set<std::string> previous_paths = std::exchange(unknown_paths_, paths);
  std::erase_if(paths, [&](const std::string& path) { return !previous_paths.contains(path); });
  for (const std::string& path : paths) {
    if (!reported_paths_.contains(path)) {
      log_warning(
          "keeping {0}, which the catalog does not know; if it is not needed, run "
          "`nearcut catalog discard-files {0}`",
          path);
    }
  }
  unknown_path_count_ = std::ssize(paths);
  reported_paths_ = std::move(paths);
}

}  // namespace nearcut
