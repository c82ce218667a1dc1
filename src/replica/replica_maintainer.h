#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "base/periodic_task.h"
#include "replica/blob_service.h"
#include "replica/copy_streams.h"
#include "replica/full_node_marker.h"
#include "replica/garbage_collector.h"
#include "replica/mount_records.h"
#include "replica/shard_repairer.h"

namespace nearcut {

/// Makes a storage node's files match the catalog. After a start and after each change of the map
/// or of the disks, it derives the files of the node's groups from the dataset versions, and copies
/// those that no healthy disk has. If the disks cannot hold them, it gives the groups to other
/// nodes. Between such checks it collects garbage, for which it interrupts a long check. A second
/// thread publishes the ReplicaReport, so that a check never delays the report of a failure.
class ReplicaMaintainer {
 public:
  /// See copy_missed_uploads().
  using UploadCopier = std::function<Status(const std::stop_token&, const UploadCopyOptions&)>;

  struct Dependencies {
    const NodeConfig& config;
    std::string incarnation;
    EtcdClient& etcd;
    CatalogCache& cache;
    const Membership& membership;
    VersionLoader load_version;
    BlobService& blobs;
    ShardCopier::Dependencies copying;
    WriteMeter& meter;
    ShardRepairer& repairer;
    CatalogLease& lease;
    /// Called after a check that found a complete group to have lost shards.
    std::function<void()> on_file_loss;
    UploadCopier copy_uploads;
  };

  explicit ReplicaMaintainer(Dependencies dependencies);

  void start();
  void stop();

  /// The remaining methods are thread-safe. This one returns an error until the node has, on its
  /// current disks, all files of the current catalog that other nodes have.
  [[nodiscard]] Status check_caught_up() const;
  /// Returns true while the node catches up on absent shards of groups whose tasks it runs.
  [[nodiscard]] bool is_refilling() const;
  /// Reports every group as incomplete until it has been checked again.
  void request_full_check();
  /// Returns whether the last check found all files of a group of `map`, and is still valid.
  [[nodiscard]] bool is_group_complete(const PlacementMap& map, std::size_t group_index);
  /// Returns the epoch of the latest placement map whose groups this node has complete, or
  /// completes by itself. That is INT64_MAX while it can use etcd, and else 0 if it lacks files.
  [[nodiscard]] std::int64_t get_maintained_epoch();
  /// Requests a check if this node counts as a replica of the absent or corrupt blob.
  void report_bad_blob(const std::string& blob_id);
  /// See GarbageCollector::wait_for_deletion().
  void wait_for_deletion() { collector_.wait_for_deletion(); }

  /// A commit must not count copies in a bare mount point. Thread-safe.
  [[nodiscard]] Status verify_mounts() { return mounts_.verify_mounts(); }
  [[nodiscard]] bool is_checking() const { return is_checking_; }
  /// Returns true if the last check had no disk space for its copies.
  [[nodiscard]] bool lacks_space() const { return lacks_space_; }
  /// Returns the number of files that are needed here and that no other node could supply.
  [[nodiscard]] std::int64_t get_missing_file_count() const { return missing_file_count_; }
  [[nodiscard]] std::int64_t get_failed_collection_count() const {
    return failed_collection_count_;
  }
  [[nodiscard]] std::int64_t get_unknown_path_count() const {
    return collector_.get_unknown_path_count();
  }

 private:
  using Clock = std::chrono::steady_clock;
  /// The number of missing files, by group index.
  using MissingCounts = std::map<std::size_t, std::int64_t>;
  static constexpr std::uint64_t kNoEpoch = UINT64_MAX;

  /// The part of a check between two collections.
  struct TimeSlice {
    Clock::time_point start_time = Clock::now();
    std::optional<Clock::time_point> end_time;
    bool is_expired = false;
  };

  struct StreamOutcome {
    /// An error if the copies are not durable, or the map or the disks have changed.
    Status commit_status;
    Status copy_status;
    bool has_unreachable_source = false;
  };

  /// See ReplicaCheck::file_epoch.
  [[nodiscard]] std::uint64_t get_file_epoch() const;
  /// Returns an error if the healthy disks cannot hold the node's groups.
  [[nodiscard]] Status check_capacity() const;

  [[nodiscard]] Status maintain_replicas(const std::stop_token& stop_token);
  /// Returns true while a failed disk may still recover before its replicas are restored.
  [[nodiscard]] bool is_repair_delayed();
  [[nodiscard]] Status exclude_own_node(const PlacementMap& map);
  [[nodiscard]] bool is_check_due(const DataSnapshot& snapshot);
  [[nodiscard]] bool is_full_check_needed(const DataSnapshot& snapshot) const;
  /// Returns true if shards that have moved away may occupy the space that a check's copies need.
  [[nodiscard]] bool should_collect_first(const PlacementMap& map) const;
  [[nodiscard]] Status collect_garbage(const std::stop_token& stop_token);
  /// Repeats check_groups() while a change of the map cancels it.
  [[nodiscard]] Status run_check(const std::stop_token& stop_token);
  /// Called after work that the next check will not repeat, and that began at `start_time`. Returns
  /// ErrorCode::cancelled once the check has to yield to a collection.
  [[nodiscard]] Status check_time_slice(Clock::time_point start_time);
  [[nodiscard]] Status check_groups(const std::stop_token& stop_token);
  void record_check(ReplicaCheck check, const Status& status);
  /// Returns those of `group_indices` whose shards wait for the end of a node's maintenance.
  [[nodiscard]] std::set<std::size_t> find_deferred_groups(
      const PlacementMap& map, const MissingCounts& group_indices) const;
  [[nodiscard]] std::size_t get_max_stream_count() const;
  /// Runs on a thread of its own, and changes only the counts of the groups in `stream`.
  [[nodiscard]] StreamOutcome copy_stream(const DataSnapshot& snapshot, const CopyStream& stream,
                                          MissingCounts& missing_counts,
                                          const std::stop_token& stop_token);
  /// Copies the files of the groups in `missing_counts`, except for deferred shards.
  [[nodiscard]] Status copy_missing_files(const DataSnapshot& snapshot,
                                          MissingCounts& missing_counts,
                                          const std::stop_token& stop_token);
  /// Queues the absent shards of one group and extent. If the group is leaving a draining node,
  /// also verifies the others, because that node may be removed as soon as the move ends.
  [[nodiscard]] Status check_shards(const PlacementMap& map, std::size_t group_index,
                                    const Dataset& dataset, const TimeExtent& extent,
                                    ShardCopier& copier, const std::stop_token& stop_token);
  /// A move ends on the reports, so they also cover the uploads that the former replicas have.
  [[nodiscard]] Status copy_incoming_uploads(const std::stop_token& stop_token);
  void copy_missing_blobs(const DataSnapshot& snapshot, MissingCounts& missing_counts);
  [[nodiscard]] Status write_zarr_metadata(const DataSnapshot& snapshot);
  [[nodiscard]] Status publish_report();

  const Dependencies node_;
  DataCatalog& catalog_ = node_.copying.catalog;
  SegmentStore& store_ = node_.copying.store;
  const DiskSet& disks_ = store_.get_disks();
  MountVerifier mounts_{node_.etcd, node_.config.id, disks_};
  std::atomic<bool> is_checking_ = false;
  std::atomic<bool> lacks_space_ = false;
  std::atomic<std::int64_t> missing_file_count_ = 0;
  std::atomic<std::int64_t> failed_collection_count_ = 0;
  std::atomic<std::uint64_t> full_check_request_count_ = 0;
  std::atomic<std::uint64_t> caught_up_file_epoch_ = kNoEpoch;
  /// The last one in which a check found an absent shard of a group that is not moving here.
  std::atomic<std::uint64_t> refill_file_epoch_ = kNoEpoch;
  /// The DiskSet::get_epoch() at which the other disks had no space for the files of a failed one.
  std::atomic<std::uint64_t> overfull_disk_epoch_ = kNoEpoch;

  /// Only the thread of `check_task_` writes `check_`, and it reads it without the mutex.
  std::mutex mutex_;
  ReplicaCheck check_;

  /// These belong to the thread of `report_task_`. The report is absent if the stored one is
  /// unknown.
  std::optional<ReplicaReport> published_report_;
  /// CatalogCache::get_watch_count() before that report was last read or written.
  std::uint64_t verified_watch_count_ = 0;
  Clock::time_point report_verification_time_;

  /// The remaining members belong to the thread of `check_task_`.
  GarbageCollector collector_;
  FullNodeMarker full_marker_{node_.config.id, catalog_, node_.membership, disks_};
  Clock::time_point collection_time_;
  /// Set by a check that found no group assigned to this node, until a collection with groups.
  bool is_returning_ = false;
  /// The streams of a check share `time_slice_` and the keys of `verified_counts_`.
  std::mutex stream_mutex_;
  TimeSlice time_slice_;
  /// The groups that the last check has skipped, and that count as incomplete.
  std::set<std::size_t> deferred_groups_;
  /// The incomplete groups in which this node was a substitute when a file epoch began. It may have
  /// lost the files written during the maintenance, so it does not defer them.
  std::set<std::size_t> refilled_groups_;
  /// The ingest attempts that were open during the last check of a new file epoch.
  std::vector<std::string> inherited_attempts_;
  std::shared_ptr<const std::vector<Member>> members_;
  std::optional<Clock::time_point> disk_failure_time_;
  bool has_unreachable_source_ = false;
  std::atomic<bool> has_lost_shards_ = false;
  /// How many shards check_shards() has passed, so that a repeated check does not read them again.
  /// The key is a group's index and epoch, and an extent's generation and first stored step.
  std::map<std::tuple<std::size_t, std::int64_t, std::string, std::int64_t>, std::int64_t>
      verified_counts_;
  Clock::duration retry_delay_{};
  Clock::time_point retry_time_;
  PeriodicTask report_task_;
  PeriodicTask check_task_;
};

}  // namespace nearcut
