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
  /// Writes are gathered into aligned ranges of this size, because the page cache then uses large
  /// folios, which are two to three times faster to read. A shard that is larger than this holds
  /// one buffer until it is sealed.
  static constexpr std::size_t kBufferBytes = kDiskPieceBytes;

  StagedShard(StagedShard&&) noexcept;
  StagedShard& operator=(StagedShard&&) noexcept;
  ~StagedShard();

  [[nodiscard]] const ShardKey& get_key() const;

  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes);

  /// Returns write_at() as an output for a ShardWriter. It stays valid when this object moves.
  [[nodiscard]] ShardOutput get_output();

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
