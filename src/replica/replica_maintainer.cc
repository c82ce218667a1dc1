#include "replica/replica_maintainer.h"

#include <algorithm>
#include <tuple>

#include "base/file_batch.h"
#include "base/log.h"
#include "catalog/placement_transactions.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kInterval{1};
constexpr std::chrono::seconds kMaxRetryDelay{300};

/// Calls `visitor` once for each distinct extent of the readable versions, and stops at its first
/// error. A version that cannot be loaded is skipped, and its error is returned at the end.
Status visit_extents(VersionResolver& resolver, const DataSnapshot& snapshot,
                     const std::function<Status(const Dataset&, const TimeExtent&)>& visitor) {
  std::set<std::tuple<std::string, std::int64_t, std::int64_t>> visited_extents;
  Status metadata_status;
  for (const VersionRecord* version : snapshot.list_versions()) {
    const auto dataset = resolver.load_version(*version);
    if (!dataset) {
      metadata_status = tl::make_unexpected(dataset.error());
      continue;
    }
    for (const TimeExtent& extent : (*dataset)->extents) {
      if (visited_extents.emplace(extent.generation, extent.time.begin, extent.time.end).second) {
        NEARCUT_RETURN_IF_ERROR(visitor(**dataset, extent));
      }
    }
  }
  return metadata_status;
}

}  // namespace

void ReplicaMaintainer::start() {
  collection_time_ = Clock::now();
  data_.node.catalog.subscribe(get_placement_key(), [this] { task_.request_run(); });
  task_.start("replicas", kInterval, [this](const std::stop_token& stop_token) {
    Status status = maintain_replicas(stop_token);
    has_finished_first_check_ = true;
    return status;
  });
}

Status ReplicaMaintainer::maintain_replicas(const std::stop_token& stop_token) {
  const auto snapshot = data_.catalog.get_snapshot();
  if (snapshot->placement->groups.empty() || !data_.node.catalog.is_synchronized()) {
    return {};
  }
  Status status;
  if (is_check_due(*snapshot)) {
    is_checking_ = true;
    do {
      status = check_groups(stop_token);
    } while (!status && status.error().code == ErrorCode::cancelled &&
             !stop_token.stop_requested());
    is_checking_ = false;
  }
  NEARCUT_RETURN_IF_ERROR(publish_report());
  if (Clock::now() - collection_time_ >= data_.node.config.garbage_collection_interval) {
    collection_time_ = Clock::now();
    NEARCUT_RETURN_IF_ERROR(collector_.collect_garbage(stop_token));
  }
  return status;
}

bool ReplicaMaintainer::is_full_check_needed(const DataSnapshot& snapshot) const {
  // The epoch decreases when the catalog is restored. An inherited attempt may have been committed
  // on the response of this node's previous process, whose disk may since have been replaced.
  return checked_map_->groups.empty() || snapshot.placement->epoch < checked_map_->epoch ||
         std::ranges::any_of(
             inherited_attempts_,
             [&](const std::string& generation) { return !snapshot.find_ingest(generation); });
}

bool ReplicaMaintainer::is_check_due(const DataSnapshot& snapshot) {
  const auto members = data_.node.membership.get_members();
  if (std::exchange(members_, members) != members) {
    retry_delay_ = {};
    retry_time_ = {};
  }
  return snapshot.placement->epoch != checked_map_->epoch || is_full_check_needed(snapshot) ||
         (!missing_counts_.empty() && Clock::now() >= retry_time_);
}

Status ReplicaMaintainer::check_groups(const std::stop_token& stop_token) {
  // A version that is not in this snapshot commits under its map or a later one, and the commit
  // itself completes the replicas.
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data_.catalog.read_snapshot());
  const PlacementMap& map = *snapshot->placement;
  const bool is_full_check = is_full_check_needed(*snapshot);
  std::erase_if(inherited_attempts_,
                [&](const std::string& generation) { return !snapshot->find_ingest(generation); });
  if (checked_map_->groups.empty()) {
    for (const auto& [key, ingest] : snapshot->ingests) {
      inherited_attempts_.push_back(ingest.extent().generation());
    }
  }
  MissingCounts missing_counts;
  for (const std::size_t index : map.list_node_groups(data_.node.self.id)) {
    if (is_full_check || map.groups[index].epoch > checked_map_->epoch ||
        missing_counts_.contains(index % checked_map_->groups.size())) {
      missing_counts[index] = 0;
    }
  }
  const Status status =
      missing_counts.empty() ? Status{} : copy_missing_files(*snapshot, missing_counts, stop_token);
  if (status) {
    std::erase_if(missing_counts, [](const auto& entry) { return entry.second == 0; });
  }
  missing_counts_ = std::move(missing_counts);
  checked_map_ = snapshot->placement;
  retry_delay_ = missing_counts_.empty()
                     ? Clock::duration{}
                     : std::clamp<Clock::duration>(2 * retry_delay_, kInterval, kMaxRetryDelay);
  retry_time_ = Clock::now() + retry_delay_;
  return status;
}

Status ReplicaMaintainer::copy_missing_files(const DataSnapshot& snapshot,
                                             MissingCounts& missing_counts,
                                             const std::stop_token& stop_token) {
  copy_missing_blobs(snapshot, missing_counts);
  ShardCopier copier(
      data_, store_, snapshot.placement, meter_, stop_token,
      [&](std::size_t group_index, const ShardKey&) { ++missing_counts.at(group_index); });
  const auto copy_extent = [&](const Dataset& dataset, const TimeExtent& extent) -> Status {
    for (const auto& [group_index, missing_count] : missing_counts) {
      NEARCUT_RETURN_IF_ERROR(copier.add_absent_shards(group_index, dataset, extent));
    }
    return {};
  };
  Status copy_status = visit_extents(data_.resolver, snapshot, copy_extent);
  // Also after an error, so that the next check does not copy the same shards again.
  NEARCUT_RETURN_IF_ERROR(copier.commit_copies());
  NEARCUT_RETURN_IF_ERROR(copier.check_running());
  NEARCUT_RETURN_IF_ERROR(write_zarr_metadata(snapshot));
  return copy_status;
}

void ReplicaMaintainer::copy_missing_blobs(const DataSnapshot& snapshot,
                                           MissingCounts& missing_counts) {
  const PlacementMap& map = *snapshot.placement;
  std::set<std::string> blob_ids = snapshot.list_committed_blob_ids();
  std::erase_if(blob_ids,
                [&](const auto& id) { return !missing_counts.contains(map.get_group_index(id)); });
  if (data_.blobs.replicate_blobs(blob_ids)) {
    return;
  }
  for (const std::string& blob_id : blob_ids) {
    if (!data_.blobs.get_local_store().read_blob(blob_id)) {
      ++missing_counts[map.get_group_index(blob_id)];
    }
  }
}

Status ReplicaMaintainer::write_zarr_metadata(const DataSnapshot& snapshot) {
  FileBatch batch;
  Status status = visit_extents(data_.resolver, snapshot,
                                [&](const Dataset& dataset, const TimeExtent& extent) {
                                  return store_.add_zarr_metadata(dataset, extent, batch);
                                });
  NEARCUT_RETURN_IF_ERROR(batch.commit_files());
  return status;
}

Status ReplicaMaintainer::publish_report() {
  if (checked_map_->groups.empty()) {
    return {};
  }
  MissingCounts missing_counts = missing_counts_;
  for (const std::size_t group_index : repairer_.list_damaged_groups(*checked_map_)) {
    ++missing_counts[group_index];
  }
  ReplicaReport report;
  report.set_incarnation(data_.node.self.incarnation);
  report.set_placement_epoch(checked_map_->epoch);
  report.set_group_count(checked_map_->groups.size());
  for (const auto& [group_index, missing_count] : missing_counts) {
    report.add_incomplete_groups(group_index);
    report.set_missing_file_count(report.missing_file_count() + missing_count);
  }
  missing_file_count_ = report.missing_file_count();
  if (report.SerializeAsString() != published_report_) {
    NEARCUT_RETURN_IF_ERROR(write_replica_report(data_.node.etcd, data_.node.self.id, report));
    published_report_ = report.SerializeAsString();
    log_info("checked replicas: placement_epoch={}, incomplete_group_count={}", checked_map_->epoch,
             missing_counts.size());
  }
  return {};
}

}  // namespace nearcut
