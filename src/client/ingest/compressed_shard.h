#pragma once

#include <functional>

#include "client/ingest/ingest_session.h"
#include "client/ingest/spill_buffer.h"
#include "memory/memory_budget.h"
#include "storage/shard_writer.h"

namespace nearcut {

/// Returns TMPDIR, or /var/tmp, because /tmp is often held in memory.
[[nodiscard]] std::filesystem::path get_spill_directory();

/// A shard in a SpillPool, which keeps one of any size within the memory limit.
class CompressedShard {
 public:
  explicit CompressedShard(SpillPool& pool) : pool_(pool), bytes_(pool) {}

  /// `add_cells` adds all chunks to the writer.
  [[nodiscard]] Status write_shard(ShardDescriptor descriptor, std::optional<LayerRule> layer_rule,
                                   const std::function<Status(ShardWriter&)>& add_cells);

  [[nodiscard]] ShardInput get_input() const {
    return {size_, std::bind_front(&SpillBuffer::read_at, &bytes_)};
  }

 private:
  SpillPool& pool_;
  SpillBuffer bytes_;
  std::uint64_t size_ = 0;
};

/// Bounds the shards in transit, so that a node syncs them within the timeout of a request. A
/// larger shard is sent alone. Thread-safe.
class ShardSender {
 public:
  explicit ShardSender(IngestSession& session) : session_(session) {}

  [[nodiscard]] Status send_shard(const SegmentPosition& position, const CompressedShard& shard);

 private:
  static constexpr std::size_t kMaxUploadBytes = 256 * kMebibyte;

  IngestSession& session_;
  MemoryBudget budget_{"upload", kMaxUploadBytes};
};

}  // namespace nearcut
