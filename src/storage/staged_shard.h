#pragma once

#include <cstdint>
#include <memory>

#include "disk/file_batch.h"
#include "storage/shard_format.h"

namespace nearcut {

/// A shard in a temporary file, which is removed unless a SegmentStore commits it.
/// Not thread-safe.
class StagedShard {
 public:
  StagedShard(StagedShard&&) noexcept;
  StagedShard& operator=(StagedShard&&) noexcept;
  ~StagedShard();

  [[nodiscard]] const ShardKey& get_key() const;

  /// Large aligned writes make the page cache use large folios, which are faster to read.
  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes);

  /// Returns write_at() as an output for a ShardWriter. It stays valid when this object moves.
  [[nodiscard]] ShardOutput get_output();

  /// Returns a spool for a ShardWriter, in a second file that exists from the first write until
  /// seal(). It stays valid when this object moves.
  [[nodiscard]] ShardSpool get_spool();

  /// Returns the bytes that were written. It stays valid when this object moves.
  [[nodiscard]] ShardInput get_input() const;

  /// Ends writing: verifies every checksum and the key, and returns the
  /// descriptor that the file states. Idempotent. Returns ErrorCode::data_loss for a bad shard.
  [[nodiscard]] Result<ShardDescriptor> seal();

 private:
  friend class SegmentStore;
  struct State;
  explicit StagedShard(std::unique_ptr<State> state);

  [[nodiscard]] static Result<StagedShard> create(const ShardKey& key, Disk& disk,
                                                  std::uint64_t max_bytes);
  /// Requires a sealed shard.
  [[nodiscard]] StagedFile take_file();

  std::unique_ptr<State> state_;
};

}  // namespace nearcut
