#include "replica/replica_maintainer.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/maintenance.h"
#include "catalog/records/placement_transactions.h"
#include "catalog/records/registration.h"
#include "grid/time_segments.h"
#include "replica/data_messages.h"
#include "replica/extent_visitor.h"

namespace nearcut {
namespace {

constexpr std::chrono::seconds kInterval{1};
constexpr std::chrono::seconds kMaxRetryDelay{300};
/// No node notices a rollback of etcd that loses only reports, so each rereads its own after
/// its watch has ended, at most this often.
constexpr std::chrono::seconds kReportVerificationInterval{60};
/// A check that still fails at this retry delay, although every node is live, has met lost
/// metadata.
constexpr std::chrono::seconds kPersistentFailureDelay{4};
/// An interrupted check repeats its search up to the first absent shard. A time slice lasts at
/// least this many times as long as that search.
constexpr int kMinWorkToSearchRatio = 4;
/// With less than this fraction of the capacity available, moved shards go before new ones come.
constexpr std::uint64_t kLowSpaceDivisor = 4;
/// They do so for at most this many collection intervals per time slice of a check, which may be
/// restoring a lost replica.
constexpr int kMaxCollectionIntervalCount = 4;

bool has_draining_holder(const PlacementMap& map, std::size_t group_index) {
  return std::ranges::any_of(map.groups[group_index].former_replicas,
                             [&](const NodeId& id) { return map.draining_nodes.contains(id); });
}

/// Returns the status that the caller of several streams must act on.
Status combine_statuses(Status first, Status second) {
  const auto get_priority = [](const Status& status) {
    if (status) {
      return 0;
    }
    const ErrorCode code = status.error().code;
    return code == ErrorCode::resource_exhausted ? 3 : (code == ErrorCode::cancelled ? 2 : 1);
  };
  return get_priority(second) > get_priority(first) ? second : first;
}

}  // namespace

ReplicaMaintainer::ReplicaMaintainer(Dependencies dependencies)
    : node_(std::move(dependencies)),
      collector_({node_.config.id, node_.etcd, node_.cache, catalog_, node_.copying.rpc, store_,
                  node_.blobs.get_local_store(), node_.load_version, node_.lease}) {}

void ReplicaMaintainer::start() {
  collection_time_ = Clock::now();
  node_.cache.subscribe(get_placement_key(), [this] { check_task_.request_run(); });
  node_.cache.subscribe(get_node_record_key(node_.config.id),
                        [this] { check_task_.request_run(); });
  report_task_.start("replica-report", kInterval,
                     [this](const std::stop_token&) { return publish_report(); });
  check_task_.start("replicas", kInterval,
                    std::bind_front(&ReplicaMaintainer::maintain_replicas, this));
}

void ReplicaMaintainer::stop() {
  check_task_.stop();
  report_task_.stop();
}

Status ReplicaMaintainer::check_caught_up() const {
  NEARCUT_RETURN_IF_ERROR(check_capacity());
  if (caught_up_file_epoch_ == get_file_epoch()) {
    return {};
  }
  if (!node_.cache.is_synchronized()) {
    return make_error(ErrorCode::unavailable, "it cannot check its replicas without etcd");
  }
  return make_error(ErrorCode::unavailable,
                    "catching up on replicas: copied_shard_count={}, missing_file_count={}",
                    node_.meter.shard_count.load(), missing_file_count_.load());
}

bool ReplicaMaintainer::is_refilling() const {
  const std::uint64_t file_epoch = get_file_epoch();
  return refill_file_epoch_ == file_epoch && caught_up_file_epoch_ != file_epoch;
}

void ReplicaMaintainer::request_full_check() {
  ++full_check_request_count_;
  check_task_.request_run();
}

bool ReplicaMaintainer::is_group_complete(const PlacementMap& map, std::size_t group_index) {
  const std::uint64_t file_epoch = get_file_epoch();
  const std::lock_guard lock(mutex_);
  return map.groups[group_index].has_replica(node_.config.id) && check_.file_epoch == file_epoch &&
         check_.confirms_group(map, group_index);
}

std::int64_t ReplicaMaintainer::get_maintained_epoch() {
  if (node_.cache.is_synchronized()) {
    return INT64_MAX;
  }
  const std::uint64_t file_epoch = get_file_epoch();
  const bool has_capacity = check_capacity().has_value();
  const std::lock_guard lock(mutex_);
  return has_capacity && check_.file_epoch == file_epoch && check_.missing_counts.empty()
             ? check_.map->epoch
             : 0;
}

void ReplicaMaintainer::report_bad_blob(const std::string& blob_id) {
  const auto snapshot = catalog_.get_snapshot();
  const PlacementMap& map = *snapshot->placement;
  if (!map.groups.empty() && is_group_complete(map, map.get_group_index(blob_id)) &&
      !snapshot->list_committed_blob_ids([&](const std::string& id) { return id == blob_id; })
           .empty()) {
    log_warning("checking all replicas, because blob {} is absent or corrupt", blob_id);
    request_full_check();
  }
}

std::uint64_t ReplicaMaintainer::get_file_epoch() const {
  return disks_.get_epoch() + full_check_request_count_;
}

Status ReplicaMaintainer::check_capacity() const {
  NEARCUT_RETURN_IF_ERROR(disks_.find_healthy_disk());
  if (overfull_disk_epoch_ == disks_.get_epoch()) {
    return make_error(ErrorCode::unavailable,
                      "the healthy disks have no space for the replicas of a failed disk");
  }
  return {};
}

Status ReplicaMaintainer::maintain_replicas(const std::stop_token& stop_token) {
  if (!node_.cache.is_synchronized()) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(verify_mounts());
  const auto snapshot = catalog_.get_snapshot();
  if (snapshot->placement->groups.empty()) {
    caught_up_file_epoch_ = get_file_epoch();
    return {};
  }
  if (!check_incarnation(node_.membership, node_.config.id, node_.incarnation)) {
    // The other process may confirm commits until this one is registered.
    ++full_check_request_count_;
    return {};
  }
  if (is_repair_delayed()) {
    return {};
  }
  const PlacementMap& map = *snapshot->placement;
  const bool has_capacity = check_capacity().has_value();
  Status status = has_capacity ? Status{} : exclude_own_node(map);
  if (!disks_.find_healthy_disk()) {
    return status;
  }
  const auto record_status = [&](const Status& result) { status = status ? result : status; };
  // A node that cannot give its groups away keeps checking, because a purge may free space.
  if ((has_capacity || !status) && is_check_due(*snapshot)) {
    const Clock::time_point deadline =
        Clock::now() + kMaxCollectionIntervalCount * node_.config.garbage_collection_interval;
    while (should_collect_first(map) && Clock::now() <= deadline && !stop_token.stop_requested()) {
      is_returning_ = false;
      status = collect_garbage(stop_token);
    }
    record_status(run_check(stop_token));
  } else {
    is_checking_ = false;
  }
  if (has_capacity) {
    record_status(full_marker_.update_marker(lacks_space_));
  }
  if (Clock::now() - collection_time_ >= node_.config.garbage_collection_interval) {
    NEARCUT_RETURN_IF_ERROR(collect_garbage(stop_token));
  }
  return status;
}

bool ReplicaMaintainer::should_collect_first(const PlacementMap& map) const {
  const DiskUsage usage = disks_.get_usage();
  return check_.file_epoch == get_file_epoch() && !map.list_node_groups(node_.config.id).empty() &&
         (is_returning_ || (collector_.has_backlog() &&
                            usage.available_bytes < usage.capacity_bytes / kLowSpaceDivisor));
}

Status ReplicaMaintainer::collect_garbage(const std::stop_token& stop_token) {
  collection_time_ = Clock::now();
  Status status = collector_.collect_garbage(stop_token);
  failed_collection_count_ += status ? 0 : 1;
  return status;
}

Status ReplicaMaintainer::run_check(const std::stop_token& stop_token) {
  const std::uint64_t file_epoch = get_file_epoch();
  is_checking_ = true;
  time_slice_ = {};
  Status status;
  do {
    status = check_groups(stop_token);
  } while (!status && status.error().code == ErrorCode::cancelled && !time_slice_.is_expired &&
           file_epoch == get_file_epoch() && !stop_token.stop_requested());
  if (!status && status.error().code == ErrorCode::cancelled && time_slice_.is_expired) {
    retry_delay_ = {};
    retry_time_ = {};
    check_task_.request_run();
    return {};
  }
  is_checking_ = false;
  if (has_lost_shards_.exchange(false)) {
    node_.on_file_loss();
  }
  return status;
}

Status ReplicaMaintainer::check_time_slice(Clock::time_point start_time) {
  const std::lock_guard lock(stream_mutex_);
  if (!time_slice_.end_time) {
    time_slice_.end_time =
        start_time +
        std::max<Clock::duration>(node_.config.garbage_collection_interval,
                                  kMinWorkToSearchRatio * (start_time - time_slice_.start_time));
  }
  time_slice_.is_expired = Clock::now() >= *time_slice_.end_time;
  return time_slice_.is_expired
             ? make_error(ErrorCode::cancelled, "the replica check yields to garbage collection")
             : Status{};
}

bool ReplicaMaintainer::is_repair_delayed() {
  if (!disks_.has_failed_disk()) {
    disk_failure_time_.reset();
    return false;
  }
  if (!disk_failure_time_) {
    // A disk that fails before the first check failed at an unknown time.
    disk_failure_time_ =
        Clock::now() - (check_.map->groups.empty() ? node_.config.repair_delay : Clock::duration{});
  }
  return Clock::now() - *disk_failure_time_ < node_.config.repair_delay;
}

Status ReplicaMaintainer::exclude_own_node(const PlacementMap& map) {
  if (!map.list_node_groups(node_.config.id).empty()) {
    NEARCUT_RETURN_IF_ERROR(
        update_placement(catalog_, node_.membership, [this](PlacementMap& current) {
          return exclude_nodes(current, {node_.config.id}, *node_.membership.get_members());
        }));
    log_warning("gave all placement groups to other nodes, because the disks cannot hold them");
  }
  return {};
}

bool ReplicaMaintainer::is_full_check_needed(const DataSnapshot& snapshot) const {
  // The epoch decreases when the catalog is restored. An inherited attempt may have been committed
  // on a response that this node gave before it lost files.
  return check_.map->groups.empty() || check_.file_epoch != get_file_epoch() ||
         snapshot.placement->epoch < check_.map->epoch ||
         std::ranges::any_of(
             inherited_attempts_,
             [&](const std::string& generation) { return !snapshot.find_ingest(generation); });
}

bool ReplicaMaintainer::is_check_due(const DataSnapshot& snapshot) {
  const auto members = node_.membership.get_members();
  if (std::exchange(members_, members) != members || check_.file_epoch != get_file_epoch()) {
    retry_delay_ = {};
    retry_time_ = {};
  }
  return snapshot.placement->epoch != check_.map->epoch || is_full_check_needed(snapshot) ||
         (check_.missing_counts.size() > deferred_groups_.size() && Clock::now() >= retry_time_) ||
         find_deferred_groups(*check_.map, check_.missing_counts) != deferred_groups_;
}

std::set<std::size_t> ReplicaMaintainer::find_deferred_groups(
    const PlacementMap& map, const MissingCounts& group_indices) const {
  const MaintenanceTimes times = read_maintenance_times(node_.cache.get_state(), get_record_time());
  std::set<std::size_t> deferred_groups;
  for (const auto& [index, count] : group_indices) {
    if (!refilled_groups_.contains(index) && is_copy_deferred(map, index, node_.config.id, times)) {
      deferred_groups.insert(index);
    }
  }
  return deferred_groups;
}

Status ReplicaMaintainer::check_groups(const std::stop_token& stop_token) {
  const std::uint64_t file_epoch = get_file_epoch();
  // A version that is not in this snapshot commits under its map or a later one, and the commit
  // itself completes the replicas.
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog_.read_snapshot());
  const PlacementMap& map = *snapshot->placement;
  const bool is_full_check = is_full_check_needed(*snapshot);
  std::erase_if(inherited_attempts_,
                [&](const std::string& generation) { return !snapshot->find_ingest(generation); });
  const bool is_new_file_epoch = check_.map->groups.empty() || check_.file_epoch != file_epoch;
  if (is_new_file_epoch) {
    inherited_attempts_.clear();
    for (const auto& [key, ingest] : snapshot->ingests) {
      inherited_attempts_.push_back(ingest.extent().generation());
    }
  }
  if (map.draining_nodes.empty() || check_.file_epoch != file_epoch) {
    verified_counts_.clear();
  }
  ReplicaCheck check{.map = snapshot->placement, .file_epoch = file_epoch};
  for (const std::size_t index : map.list_node_groups(node_.config.id)) {
    if (is_full_check || map.groups[index].epoch > check_.map->epoch ||
        check_.missing_counts.contains(index % check_.map->groups.size())) {
      check.missing_counts[index] = 0;
    }
  }
  std::erase_if(refilled_groups_,
                [&](std::size_t index) { return !check.missing_counts.contains(index); });
  deferred_groups_ = find_deferred_groups(map, check.missing_counts);
  if (is_new_file_epoch) {
    refilled_groups_.merge(deferred_groups_);
  }
  is_returning_ = map.list_node_groups(node_.config.id).empty();
  const Status status =
      check.missing_counts.empty()
          ? Status{}
          : copy_missing_files(*snapshot, check.missing_counts, stop_token).and_then([&] {
              return copy_incoming_uploads(stop_token);
            });
  if (status && is_new_file_epoch) {
    // The ReplicaAuditor repeats this, and the commit copies whatever is still absent.
    std::ignore = node_.copy_uploads(stop_token, {});
  }
  record_check(std::move(check), status);
  return status;
}

void ReplicaMaintainer::record_check(ReplicaCheck check, const Status& status) {
  lacks_space_ =
      !status && status.error().code == ErrorCode::resource_exhausted && store_.is_low_on_space();
  if (status) {
    std::erase_if(check.missing_counts, [](const auto& entry) { return entry.second == 0; });
    if (!check.map->list_node_groups(node_.config.id).empty()) {
      overfull_disk_epoch_ = kNoEpoch;
    }
  } else if (lacks_space_ && disks_.has_failed_disk()) {
    overfull_disk_epoch_ = disks_.get_epoch();
  }
  retry_delay_ = check.missing_counts.empty()
                     ? Clock::duration{}
                     : std::clamp<Clock::duration>(2 * retry_delay_, kInterval, kMaxRetryDelay);
  retry_time_ = Clock::now() + retry_delay_;

  const std::set<NodeId> replica_nodes = list_replica_nodes(*check.map);
  const auto is_down = [&](const Member& member) {
    return !member.is_live && replica_nodes.contains(member.id);
  };
  const bool are_missing_files_lost =
      !has_unreachable_source_ && (status || (status.error().code != ErrorCode::cancelled &&
                                              retry_delay_ >= kPersistentFailureDelay &&
                                              std::ranges::none_of(*members_, is_down)));
  if (check.map->excluded_nodes.contains(node_.config.id)) {
    // The check covered none of the groups that the node gets back at its readmission.
    caught_up_file_epoch_ = kNoEpoch;
  } else if (check.missing_counts.empty() || are_missing_files_lost) {
    caught_up_file_epoch_ = check.file_epoch;
  }
  for (const std::size_t index : deferred_groups_) {
    check.missing_counts.try_emplace(index, 0);
  }
  const std::lock_guard lock(mutex_);
  check_ = std::move(check);
  report_task_.request_run();
}

std::size_t ReplicaMaintainer::get_max_stream_count() const {
  // A stream reads and writes in turn, so two keep a disk busy. Ingests keep half of the memory.
  const std::size_t disk_count = disks_.list_healthy_disks().size();
  return disk_count <= 1 ? 1
                         : std::min(2 * disk_count, node_.copying.memory.get_limit_bytes() /
                                                        (4 * kShardPieceBytes));
}

ReplicaMaintainer::StreamOutcome ReplicaMaintainer::copy_stream(const DataSnapshot& snapshot,
                                                                const CopyStream& stream,
                                                                MissingCounts& missing_counts,
                                                                const std::stop_token& stop_token) {
  const PlacementMap& map = *snapshot.placement;
  ShardCopier copier(
      node_.copying, snapshot.placement, node_.meter, stop_token,
      [&](std::size_t group_index, const ShardKey&) { ++missing_counts.at(group_index); });
  copier.set_fallback_sources(list_live_storage_nodes(node_.membership));
  copier.set_progress_handler(std::bind_front(&ReplicaMaintainer::check_time_slice, this));
  StreamOutcome outcome;
  for (const auto& entry : stream) {
    // Unlike a version that cannot be loaded, an error of the copier ends the stream.
    Status copier_status;
    const auto copy_extent = [&](const Dataset& dataset, const TimeExtent& extent) {
      for (auto index = entry.second.begin(); copier_status && index != entry.second.end();
           ++index) {
        copier_status = check_shards(map, *index, dataset, extent, copier, stop_token);
      }
      return copier_status;
    };
    outcome.copy_status = combine_statuses(visit_extents(node_.load_version, snapshot, copy_extent),
                                           outcome.copy_status);
    // Also after an error, so that the next check does not copy the same shards again.
    outcome.commit_status = copier.commit_copies();
    if (!copier_status || !outcome.commit_status) {
      break;
    }
  }
  outcome.commit_status = outcome.commit_status.and_then([&] { return copier.check_running(); });
  outcome.has_unreachable_source =
      std::ranges::any_of(copier.get_unreachable_nodes(),
                          [&](const NodeId& id) { return !map.excluded_nodes.contains(id); });
  return outcome;
}

Status ReplicaMaintainer::copy_missing_files(const DataSnapshot& snapshot,
                                             MissingCounts& missing_counts,
                                             const std::stop_token& stop_token) {
  copy_missing_blobs(snapshot, missing_counts);
  std::vector<std::size_t> group_indices;
  for (const auto& [index, count] : missing_counts) {
    if (!deferred_groups_.contains(index)) {
      group_indices.push_back(index);
    }
  }
  const std::vector<CopyStream> streams = plan_copy_streams(
      *snapshot.placement, node_.config.id, std::move(group_indices), get_max_stream_count());
  std::vector<StreamOutcome> outcomes(streams.size());
  std::atomic<std::size_t> next_index = 0;
  const auto copy_streams = [&] {
    for (std::size_t index = next_index++; index < streams.size(); index = next_index++) {
      outcomes[index] = copy_stream(snapshot, streams[index], missing_counts, stop_token);
    }
  };
  std::vector<std::optional<std::jthread>> threads;
  while (threads.size() + 1 < streams.size()) {
    threads.push_back(try_start_thread(copy_streams));
  }
  copy_streams();
  threads.clear();
  StreamOutcome total;
  for (const StreamOutcome& outcome : outcomes) {
    total = {combine_statuses(total.commit_status, outcome.commit_status),
             combine_statuses(total.copy_status, outcome.copy_status),
             total.has_unreachable_source || outcome.has_unreachable_source};
  }
  has_unreachable_source_ = total.has_unreachable_source;
  NEARCUT_RETURN_IF_ERROR(total.commit_status);
  NEARCUT_RETURN_IF_ERROR(write_zarr_metadata(snapshot));
  return total.copy_status;
}

Status ReplicaMaintainer::check_shards(const PlacementMap& map, std::size_t group_index,
                                       const Dataset& dataset, const TimeExtent& extent,
                                       ShardCopier& copier, const std::stop_token& stop_token) {
  NEARCUT_RETURN_IF_ERROR(copier.check_running());
  std::unique_lock lock(stream_mutex_);
  std::int64_t* const verified_count =
      has_draining_holder(map, group_index)
          ? &verified_counts_[{group_index, map.groups[group_index].epoch, extent.generation,
                               get_stored_time(extent).begin}]
          : nullptr;
  lock.unlock();
  std::int64_t shard_count = 0;
  const auto check_shard = [&](const ShardDescriptor& shard) -> Status {
    ++shard_count;
    const bool needs_verification = verified_count != nullptr && shard_count > *verified_count;
    if (!store_.contains_shard(shard.key)) {
      if (!map.groups[group_index].is_new_holder(node_.config.id)) {
        refill_file_epoch_ = get_file_epoch();
      }
      if (check_.confirms_group(map, group_index) && !disks_.has_failed_disk()) {
        has_lost_shards_ = true;
      }
      NEARCUT_RETURN_IF_ERROR(copier.add_shard(group_index, shard));
    } else if (needs_verification) {
      NEARCUT_RETURN_IF_ERROR(copier.check_running());
      const auto start_time = Clock::now();
      if (!verify_local_shard(store_, shard, node_.meter.bytes, stop_token)) {
        NEARCUT_RETURN_IF_ERROR(node_.repairer.repair_and_wait(shard.key, stop_token));
      }
      *verified_count = shard_count;
      return check_time_slice(start_time);
    }
    if (needs_verification) {
      *verified_count = shard_count;
    }
    return {};
  };
  return map.visit_group_shards(group_index, dataset, extent, check_shard);
}

Status ReplicaMaintainer::copy_incoming_uploads(const std::stop_token& stop_token) {
  const Status status = node_.copy_uploads(
      stop_token, {.is_incoming_only = true,
                   .on_progress = std::bind_front(&ReplicaMaintainer::check_time_slice, this)});
  // An unreadable blob delays no move, because the next client of the attempt sends it again.
  const bool is_blob_unreadable = !status && (status.error().code == ErrorCode::unavailable ||
                                              status.error().code == ErrorCode::data_loss);
  return is_blob_unreadable ? Status{} : status;
}

void ReplicaMaintainer::copy_missing_blobs(const DataSnapshot& snapshot,
                                           MissingCounts& missing_counts) {
  const PlacementMap& map = *snapshot.placement;
  const std::set<std::string> blob_ids = snapshot.list_committed_blob_ids(
      [&](const std::string& id) { return missing_counts.contains(map.get_group_index(id)); });
  if (node_.blobs.replicate_blobs(blob_ids)) {
    return;
  }
  for (const std::string& blob_id : blob_ids) {
    if (!node_.blobs.get_local_store().contains_blob(blob_id)) {
      ++missing_counts[map.get_group_index(blob_id)];
    }
  }
}

Status ReplicaMaintainer::write_zarr_metadata(const DataSnapshot& snapshot) {
  FileBatch batch;
  Status status = visit_extents(node_.load_version, snapshot,
                                [&](const Dataset& dataset, const TimeExtent& extent) {
                                  return store_.add_zarr_metadata(dataset, extent, batch);
                                });
  NEARCUT_RETURN_IF_ERROR(batch.commit_files());
  return status;
}

Status ReplicaMaintainer::publish_report() {
  if (!check_incarnation(node_.membership, node_.config.id, node_.incarnation)) {
    published_report_.reset();
    return {};
  }
  std::unique_lock lock(mutex_);
  const ReplicaCheck check = check_;
  lock.unlock();
  ReplicaReport report;
  if (check_capacity()) {
    if (check.map->groups.empty() || !node_.repairer.has_examined_saved_shards()) {
      return {};
    }
    report = build_replica_report(node_.config.id, check, get_file_epoch(),
                                  node_.repairer.count_defects(*check.map));
  }
  report.set_incarnation(node_.incarnation);
  missing_file_count_ = report.missing_file_count();
  if (!node_.cache.is_synchronized()) {
    return {};
  }
  const std::uint64_t watch_count = node_.cache.get_watch_count();
  const auto record_verification = [&](std::optional<ReplicaReport> stored_report) {
    published_report_ = std::move(stored_report);
    verified_watch_count_ = watch_count;
    report_verification_time_ = Clock::now() + kReportVerificationInterval;
  };
  if (published_report_ && watch_count != verified_watch_count_ &&
      Clock::now() >= report_verification_time_) {
    NEARCUT_ASSIGN_OR_RETURN(const auto stored,
                             node_.etcd.get_key(get_replica_report_key(node_.config.id)));
    const bool is_stored = stored && stored->value == published_report_->SerializeAsString();
    record_verification(is_stored ? published_report_ : std::nullopt);
  }
  if (!published_report_ ||
      !is_report_equivalent(*published_report_, report, node_.config.id, *check.map)) {
    published_report_.reset();
    NEARCUT_RETURN_IF_ERROR(write_replica_report(node_.etcd, node_.config.id, report));
    record_verification(report);
    log_info("checked replicas: placement_epoch={}, incomplete_group_count={}",
             report.placement_epoch(), report.incomplete_groups_size());
  }
  return {};
}

}  // namespace nearcut
