#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "catalog/records/record_removal.h"
#include "catalog/replication/catalog_lease.h"
#include "net/rpc.h"
#include "replica/blob_store.h"
#include "replica/removal_index.h"
#include "replica/segment_times.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Deletes and logs the files of this node that no version or open ingest attempt needs and that a
/// record has ended: a RemovalRecord, a version that uses only part of its generation, or a map
/// whose group has moved away, once all of its replicas confirm that they have the files. It keeps
/// and reports the files that the catalog does not know. Not thread-safe.
///
/// It must not run concurrently with the check that precedes a ReplicaReport, or the node could
/// report a file and then delete it under an older map.
class GarbageCollector {
 public:
  struct Dependencies {
    NodeId node_id;
    EtcdClient& etcd;
    const CatalogCache& cache;
    DataCatalog& catalog;
    Rpc& rpc;
    SegmentStore& shards;
    BlobStore& blobs;
    VersionLoader load_version;
    CatalogLease& lease;
  };

  explicit GarbageCollector(Dependencies dependencies) : node_(std::move(dependencies)) {}

  /// Needs etcd and the witnesses.
  [[nodiscard]] Status collect_garbage(const std::stop_token& stop_token);

  /// Returns true if the last pass deleted moved shards, and may have left others.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

  /// A commit calls this after it has read the records and before it counts the files of this node.
  /// A pass with older records then deletes no file that the commit needs. Thread-safe.
  void wait_for_deletion() { const std::lock_guard lock(deletion_mutex_); }

  /// Counts the generations and blobs that the catalog does not know. Thread-safe.
  [[nodiscard]] std::int64_t get_unknown_path_count() const { return unknown_path_count_; }

 private:
  struct Pass {
    std::shared_ptr<const DataSnapshot> snapshot;
    std::stop_token stop_token;
    std::set<std::string> unknown_paths;
    /// Nodes that failed a probe. The pass sends them no further request.
    std::set<NodeId> silent_nodes;
    std::chrono::nanoseconds verification_time{};
    bool has_deleted_moved_shards = false;
    /// Whether a blob that this node does not need is left for a later pass.
    bool has_kept_blob = false;
  };

  /// The records of one dataset uuid.
  struct StoredVersions {
    std::set<std::string> names;
    std::vector<std::int64_t> numbers;
  };

  /// What was true when a dataset's files were last collected. Unchanged parts are skipped.
  struct CollectedDataset {
    std::vector<std::int64_t> versions;
    std::vector<std::string> generations;
    SegmentTimes segment_times;
    /// The elements of `generations` that no readable version has written or uses.
    std::vector<std::string> unnamed_generations;
  };

  [[nodiscard]] Status collect_dataset(Pass& pass, const std::string& uuid,
                                       const StoredVersions& versions,
                                       std::vector<std::string> generations);
  /// Fills `current` and deletes the shards that `versions` name but do not need here.
  [[nodiscard]] Status collect_named_generations(Pass& pass, const std::string& uuid,
                                                 const StoredVersions& versions,
                                                 const SegmentTimes& previous_times,
                                                 CollectedDataset& current);
  /// Deletes the uploads of open attempts whose groups have moved away.
  [[nodiscard]] Status collect_uploads(Pass& pass, const std::vector<std::string>& paths);
  /// `segment_times` is null if no shard of the generation is superseded.
  [[nodiscard]] Status collect_generation(Pass& pass, const Dataset& dataset,
                                          const std::string& generation,
                                          const std::set<std::int64_t>* segment_times);
  /// Returns those of `keys` of which all replicas have verified their copies.
  [[nodiscard]] Result<std::vector<ShardKey>> confirm_shards(Pass& pass,
                                                             const PlacementGroup& group,
                                                             std::vector<ShardKey> keys);
  [[nodiscard]] Status delete_moved_shards(Pass& pass, const PlacementGroup& group,
                                           const std::vector<ShardKey>& keys);
  /// Sends `request` and waits for up to `timeout`. Fails earlier, or without sending, if the node
  /// is silent, the pass is stopped or a check of the replicas is due.
  [[nodiscard]] Result<IncomingMessage> request_confirmation(Pass& pass, const NodeId& node_id,
                                                             OutgoingMessage request,
                                                             std::chrono::milliseconds timeout);
  [[nodiscard]] Status collect_blobs(Pass& pass, const std::vector<std::string>& blob_ids);
  /// Returns the reason for deleting `path`, or else adds it to the unknown paths.
  [[nodiscard]] Result<std::optional<std::string>> find_removal_reason(Pass& pass,
                                                                       const std::string& path);
  void report_unknown_paths(std::set<std::string> paths);

  const Dependencies node_;
  RemovalIndex removals_{node_.etcd};
  /// Held from the comparison of a pass's records with the cached ones until the file is deleted.
  std::mutex deletion_mutex_;
  bool has_backlog_ = false;
  /// Counts the passes that covered only a part of the datasets.
  std::size_t partial_pass_count_ = 0;
  /// The inputs of the last pass if it has left nothing to do. Repeating it would only load etcd.
  std::weak_ptr<const DataSnapshot> finished_snapshot_;
  std::uint32_t finished_file_checksum_ = 0;
  /// Those of the last pass.
  std::set<std::string> unknown_paths_;
  std::set<std::string> reported_paths_;
  std::atomic<std::int64_t> unknown_path_count_ = 0;
  /// Whether this node is a holder, for each group.
  std::vector<bool> held_groups_;
  std::uint64_t disk_epoch_ = 0;
  std::int64_t replica_count_epoch_ = 0;
  std::map<std::string, CollectedDataset> collected_datasets_;
  /// The generations of the open attempts that have no moved upload left here.
  std::set<std::string> collected_attempts_;
};

}  // namespace nearcut
