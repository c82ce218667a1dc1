#pragma once

#include <map>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "replica/data_context.h"
#include "storage/segment_store.h"

namespace nearcut {

/// Deletes this node's files that no version or open ingest attempt needs, and those of groups that
/// have moved away, once both of their replicas confirm that they have them. Not thread-safe.
///
/// It must not run concurrently with the check that precedes a ReplicaReport, or the node could
/// report a file and then delete it under an older map.
class GarbageCollector {
 public:
  GarbageCollector(DataContext& data, SegmentStore& store) : data_(data), store_(store) {}

  /// Needs etcd.
  [[nodiscard]] Status collect_garbage(const std::stop_token& stop_token);

 private:
  /// For each generation of one dataset, the values of SegmentPosition::time that are in use.
  using SegmentTimes = std::map<std::string, IndexRange>;

  struct Pass {
    std::shared_ptr<const DataSnapshot> snapshot;
    std::stop_token stop_token;
  };

  /// What was true when a dataset's files were last collected. Unchanged parts are skipped.
  struct CollectedDataset {
    std::vector<std::int64_t> versions;
    std::vector<std::string> generations;
    SegmentTimes segment_times;
  };

  [[nodiscard]] Status collect_dataset(const Pass& pass, const std::string& uuid,
                                       std::vector<std::string> generations);
  [[nodiscard]] Status collect_generation(const Pass& pass, const Dataset& dataset,
                                          const std::string& generation, IndexRange segment_times);
  [[nodiscard]] Status delete_moved_shards(const PlacementGroup& group,
                                           const std::vector<ShardKey>& keys);
  void collect_blobs(const DataSnapshot& snapshot, const std::vector<std::string>& blob_ids);

  DataContext& data_;
  SegmentStore& store_;
  /// Whether this node is a holder, for each group.
  std::vector<bool> held_groups_;
  std::map<std::string, CollectedDataset> collected_datasets_;
};

}  // namespace nearcut
