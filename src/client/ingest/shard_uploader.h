#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "catalog/records/data_records.pb.h"
#include "catalog/records/placement_map.h"
#include "client/connection.h"
#include "storage/shard_format.h"

namespace nearcut {

/// Sends the shards of one ingest attempt to their replicas. Thread-safe.
///
/// A request succeeds once one replica has stored it and each other has stored it or is
/// unreachable. The commit completes the replicas. A shard whose replicas change before its request
/// ends is sent to the new ones, because a move does not wait for uploads under an outdated map.
class ShardUploader {
 public:
  /// Both arguments must outlive the uploader. The last extent of `dataset` is the attempt's.
  ShardUploader(const Connection& connection, const Dataset& dataset)
      : connection_(connection), dataset_(dataset) {}

  /// Must succeed before the first upload.
  [[nodiscard]] Status update_placement(const IngestState& state);

  /// See IngestSession::upload_shard().
  [[nodiscard]] Status upload_shard(const SegmentPosition& position, const ShardInput& shard);

  [[nodiscard]] Status flush_batches();

  /// Returns the number of replicas that each shard has in the current map.
  [[nodiscard]] std::int64_t get_replica_count();

 private:
  using Clock = std::chrono::steady_clock;
  using Replicas = std::vector<std::string>;

  /// Returns the sorted ids. This method and the next require `mutex_`.
  [[nodiscard]] Replicas get_replicas(const SegmentPosition& position) const;
  /// Appends each shard of `body`, which has the format of a batch, to the batch of its replicas,
  /// unless they are `skipped_replicas`. Returns whether one of those batches is full.
  bool buffer_shards(std::string_view body, const Replicas& skipped_replicas = {});
  /// Sends the largest batches until at most `max_buffered_bytes` remain, and none is full.
  [[nodiscard]] Status send_batches(std::size_t max_buffered_bytes);
  [[nodiscard]] Status send_to_replicas(const Replicas& replicas, const HttpRequest& request);
  /// Sends `request` to `replicas[index]`, and sets `is_stored` after success. Once another
  /// replica has set it, a stalled node is unreachable before the request's timeout.
  [[nodiscard]] Status send_to_replica(const Replicas& replicas, std::size_t index,
                                       HttpRequest request, std::atomic<bool>& is_stored);
  [[nodiscard]] bool has_failed_recently(const std::string& node_id);

  const Connection& connection_;
  const Dataset& dataset_;
  std::mutex mutex_;
  PlacementMap map_;
  std::map<std::string, std::string> node_urls_;
  std::map<std::string, Clock::time_point> retry_times_;
  std::map<Replicas, std::string> batches_;
  std::size_t buffered_bytes_ = 0;
};

}  // namespace nearcut
