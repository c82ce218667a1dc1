#pragma once

#include <memory>
#include <vector>

#include "ingest/ingest_attempt.h"
#include "replica/replica_reader.h"
#include "storage/shard_writer.h"

namespace nearcut {

/// Builds the shards of the segments that an attempt compacts or corrects, from those of the base
/// version and of the upload. It reads them as a query does, from any replica.
class ShardRewriter {
 public:
  /// `attempt` must outlive this object. `base` has the segments that the attempt changes. A shard
  /// that would need more than `preferred_memory_bytes` is read in smaller remote replies.
  ShardRewriter(ReplicaSources replicas, const IngestAttempt& attempt, Dataset base,
                std::size_t preferred_memory_bytes);

  [[nodiscard]] std::size_t get_memory_bytes(const TimeExtent& extent,
                                             const ShardDescriptor& target) const;

  /// Adds all cells of a shard of `extent` to `writer`, with the quality that the same generation
  /// gets. Returns ErrorCode::not_found if no node has
  /// an uploaded shard.
  [[nodiscard]] Status write_cells(const TimeExtent& extent, ShardWriter& writer) const;

 private:
  /// Consecutive steps of one dataset, or of none if the variable is absent.
  struct SourceRange {
    std::shared_ptr<const Dataset> dataset;
    IndexRange time;
  };

  class ColumnReader;

  [[nodiscard]] std::size_t compute_memory_bytes(const TimeExtent& extent,
                                                 const ShardDescriptor& target,
                                                 bool has_small_replies) const;
  [[nodiscard]] bool needs_small_replies(const TimeExtent& extent,
                                         const ShardDescriptor& target) const;

  /// `time_index` refers to the new version.
  [[nodiscard]] SourceRange find_source(std::size_t variable_index, std::int64_t time_index) const;
  /// Returns the sources of the steps of `target`, for any of its segment's variables.
  [[nodiscard]] std::vector<SourceRange> list_sources(const TimeExtent& extent,
                                                      const ShardDescriptor& target,
                                                      std::size_t variable_index) const;

  const ReplicaSources replicas_;
  const IngestAttempt& attempt_;
  const std::size_t preferred_memory_bytes_;
  /// Both have the variables of the new version.
  std::shared_ptr<const Dataset> base_;
  std::shared_ptr<const Dataset> upload_;
  /// Ranges of the new version, each with the upload's time index of its first step.
  std::vector<std::pair<IndexRange, std::int64_t>> uploaded_ranges_;
};

}  // namespace nearcut
