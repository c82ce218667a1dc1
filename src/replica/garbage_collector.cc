#include "replica/garbage_collector.h"

#include <algorithm>

#include "catalog/backup.h"
#include "replica/data_messages.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPendingShardCount = 2048;
constexpr std::chrono::seconds kConfirmationTimeout{30};

void add_segment_times(const Dataset& dataset, std::map<std::string, IndexRange>& segment_times) {
  for (const TimeExtent& extent : dataset.extents) {
    const IndexRange times = get_segment_times(dataset, extent.time);
    IndexRange& hull = segment_times.try_emplace(extent.generation, times).first->second;
    hull = {std::min(hull.begin, times.begin), std::max(hull.end, times.end)};
  }
}

bool belongs_to_open_attempt(const DataSnapshot& snapshot, const std::string& generation) {
  // The generation of compacted shards extends that of their attempt.
  return std::ranges::any_of(snapshot.ingests, [&](const auto& entry) {
    return generation.starts_with(entry.second.extent().generation());
  });
}

std::vector<bool> find_held_groups(const PlacementMap& map, const NodeId& node_id) {
  std::vector<bool> is_held;
  for (const PlacementGroup& group : map.groups) {
    is_held.push_back(group.has_holder(node_id));
  }
  return is_held;
}

}  // namespace

Status GarbageCollector::collect_garbage(const std::stop_token& stop_token) {
  // Files are listed before the records are read. A record precedes its files, so a listed file
  // without a record belongs to an attempt that can never commit.
  std::map<std::string, std::vector<std::string>> generations;
  NEARCUT_ASSIGN_OR_RETURN(const auto uuids, store_.list_dataset_uuids());
  for (const std::string& uuid : uuids) {
    NEARCUT_ASSIGN_OR_RETURN(generations[uuid], store_.list_generations(uuid));
  }
  const std::vector<std::string> blob_ids = data_.blobs.get_local_store().list_blob_ids();
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data_.catalog.read_snapshot());
  if (snapshot->placement->groups.empty()) {
    return {};
  }
  if (!data_.node.catalog.list_entries(kGarbageCollectionSuspendedKey).empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "garbage collection is suspended since the catalog was restored; "
                      "`nearcut catalog resume-gc` resumes it");
  }
  const auto held_groups = find_held_groups(*snapshot->placement, data_.node.self.id);
  if (std::exchange(held_groups_, held_groups) != held_groups) {
    collected_datasets_.clear();
  }
  collect_blobs(*snapshot, blob_ids);
  Status last_failure;
  for (auto& [uuid, names] : generations) {
    if (Status status = collect_dataset({snapshot, stop_token}, uuid, std::move(names)); !status) {
      last_failure = std::move(status);
    }
  }
  return last_failure;
}

Status GarbageCollector::collect_dataset(const Pass& pass, const std::string& uuid,
                                         std::vector<std::string> generations) {
  const DataSnapshot& snapshot = *pass.snapshot;
  std::vector<const VersionRecord*> versions = snapshot.list_versions();
  std::erase_if(versions, [&](const VersionRecord* version) { return version->uuid() != uuid; });
  const auto writes_dataset = [&](const auto& entry) {
    return entry.second.version().uuid() == uuid;
  };
  if (versions.empty() && std::ranges::none_of(snapshot.ingests, writes_dataset)) {
    collected_datasets_.erase(uuid);
    return store_.delete_dataset(uuid);
  }
  std::erase_if(generations, std::bind_front(belongs_to_open_attempt, std::cref(snapshot)));
  CollectedDataset current{.generations = std::move(generations)};
  std::ranges::transform(versions, std::back_inserter(current.versions), &VersionRecord::version);
  CollectedDataset& previous = collected_datasets_[uuid];
  if (current.versions == previous.versions && current.generations == previous.generations) {
    return {};
  }
  std::shared_ptr<const Dataset> dataset;
  for (const VersionRecord* version : versions) {
    NEARCUT_ASSIGN_OR_RETURN(dataset, data_.resolver.load_version(*version));
    add_segment_times(*dataset, current.segment_times);
  }
  for (const std::string& generation : current.generations) {
    const auto times = current.segment_times.find(generation);
    if (times == current.segment_times.end()) {
      NEARCUT_RETURN_IF_ERROR(store_.delete_generation(uuid, generation));
    } else if (times->second != previous.segment_times[generation]) {
      NEARCUT_RETURN_IF_ERROR(collect_generation(pass, *dataset, generation, times->second));
    }
  }
  previous = std::move(current);
  return {};
}

Status GarbageCollector::collect_generation(const Pass& pass, const Dataset& dataset,
                                            const std::string& generation,
                                            IndexRange segment_times) {
  const PlacementMap& map = *pass.snapshot->placement;
  std::map<std::size_t, std::vector<ShardKey>> moved_shards;
  std::size_t moved_count = 0;
  const auto delete_moved = [&]() -> Status {
    for (const auto& [group_index, keys] : std::exchange(moved_shards, {})) {
      NEARCUT_RETURN_IF_ERROR(delete_moved_shards(map.groups[group_index], keys));
    }
    return {};
  };
  const auto collect_shard = [&](const ShardKey& key) -> Status {
    if (pass.stop_token.stop_requested()) {
      return make_error(ErrorCode::cancelled, "garbage collection was stopped");
    }
    if (!segment_times.contains(key.position.time)) {
      return store_.delete_shard(key);
    }
    const std::size_t group_index = map.get_group_index(dataset, key.position);
    if (held_groups_[group_index]) {
      return {};
    }
    moved_shards[group_index].push_back(key);
    return ++moved_count % kMaxPendingShardCount == 0 ? delete_moved() : Status{};
  };
  NEARCUT_RETURN_IF_ERROR(store_.visit_shards(dataset.uuid, generation, collect_shard));
  return delete_moved();
}

Status GarbageCollector::delete_moved_shards(const PlacementGroup& group,
                                             const std::vector<ShardKey>& keys) {
  ShardRequest request;
  request.set_is_size_only(true);
  for (const ShardKey& key : keys) {
    add_shard_key(request, key);
  }
  for (const NodeId& id : group.replicas) {
    NEARCUT_ASSIGN_OR_RETURN(
        const auto message,
        data_.node.rpc.call_and_wait(id, {kFetchShards, request.SerializeAsString()},
                                     kConfirmationTimeout));
    NEARCUT_ASSIGN_OR_RETURN(const auto response, parse_header<ShardResponse>(message));
    if (response.sizes_size() - std::ranges::count(response.sizes(), 0U) != std::ssize(keys)) {
      return make_error(ErrorCode::unavailable,
                        "keeping moved shards of dataset_uuid={}, because node '{}' lacks some",
                        keys.front().dataset_uuid, id);
    }
  }
  for (const ShardKey& key : keys) {
    NEARCUT_RETURN_IF_ERROR(store_.delete_shard(key));
  }
  return {};
}

void GarbageCollector::collect_blobs(const DataSnapshot& snapshot,
                                     const std::vector<std::string>& blob_ids) {
  const auto start_time = std::chrono::file_clock::now();
  std::set<std::string> needed_ids = snapshot.list_committed_blob_ids();
  for (const auto& [key, ingest] : snapshot.ingests) {
    needed_ids.insert(ingest.version().blob_ids().begin(), ingest.version().blob_ids().end());
  }
  for (const std::string& blob_id : blob_ids) {
    const std::size_t group_index = snapshot.placement->get_group_index(blob_id);
    const auto has_blob = [&](const NodeId& id) {
      return data_.node.rpc.call_and_wait(id, {kGetBlob, blob_id}, kWriteRequestTimeout)
          .has_value();
    };
    if (!needed_ids.contains(blob_id) ||
        (!held_groups_[group_index] &&
         std::ranges::all_of(snapshot.placement->groups[group_index].replicas, has_blob))) {
      data_.blobs.get_local_store().delete_unused_blob(blob_id, start_time);
    }
  }
}

}  // namespace nearcut
