#include "storage/staged_shard.h"

#include <cstring>
#include <optional>
#include <utility>

#include "memory/block_pool.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kMaxPreallocatedBytes = 64 * kMebibyte;

}  // namespace

struct StagedShard::State {
  ShardKey key;
  StagedFile staged;
  std::uint64_t size = 0;
  bool is_preallocated = false;
  std::optional<ShardDescriptor> sealed_descriptor;
  Block buffer;
  std::uint64_t buffer_offset = 0;
  std::size_t buffered_bytes = 0;

  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes) {
    if (sealed_descriptor) {
      return make_error(ErrorCode::failed_precondition, "cannot write to sealed shard [{}]",
                        format_shard_key(key));
    }
    size = std::max(size, offset + bytes.size());
    while (!bytes.empty()) {
      const ByteSpan piece =
          bytes.first(std::min(bytes.size(), kBufferBytes - offset % kBufferBytes));
      NEARCUT_RETURN_IF_ERROR(write_piece(offset, piece));
      offset += piece.size();
      bytes = bytes.subspan(piece.size());
    }
    return {};
  }

  /// `piece` lies within one aligned range of kBufferBytes.
  [[nodiscard]] Status write_piece(std::uint64_t offset, ByteSpan piece) {
    if (offset != buffer_offset + buffered_bytes || offset % kBufferBytes == 0) {
      NEARCUT_RETURN_IF_ERROR(flush_buffer());
      buffer_offset = offset;
    }
    if (offset < kBufferBytes || piece.size() == kBufferBytes) {
      return staged.file.write_at(offset, piece);
    }
    if (buffer.empty()) {
      buffer = Block(kBufferBytes);
    }
    std::memcpy(buffer.data() + buffered_bytes, piece.data(), piece.size());
    buffered_bytes += piece.size();
    return {};
  }

  [[nodiscard]] Status flush_buffer() {
    return staged.file.write_at(buffer_offset,
                                buffer.get_bytes().first(std::exchange(buffered_bytes, 0)));
  }
};

StagedShard::StagedShard(std::unique_ptr<State> state) : state_(std::move(state)) {}
StagedShard::StagedShard(StagedShard&&) noexcept = default;
StagedShard& StagedShard::operator=(StagedShard&&) noexcept = default;
StagedShard::~StagedShard() = default;

Result<StagedShard> StagedShard::create(const ShardKey& key, Disk& disk, std::uint64_t max_bytes) {
  NEARCUT_ASSIGN_OR_RETURN(StagedFile staged, StagedFile::create(disk));
  auto state = std::make_unique<State>(State{key, std::move(staged)});
  if (max_bytes > kBufferBytes) {
    state->is_preallocated = true;
    NEARCUT_RETURN_IF_ERROR(
        state->staged.file.preallocate_blocks(std::min(max_bytes, kMaxPreallocatedBytes)));
  }
  return StagedShard(std::move(state));
}

const ShardKey& StagedShard::get_key() const { return state_->key; }

Status StagedShard::write_at(std::uint64_t offset, ByteSpan bytes) {
  return state_->write_at(offset, bytes);
}

ShardOutput StagedShard::get_output() { return std::bind_front(&State::write_at, state_.get()); }

Result<ShardDescriptor> StagedShard::seal() {
  if (!state_->sealed_descriptor) {
    NEARCUT_RETURN_IF_ERROR(state_->flush_buffer());
    state_->buffer = Block();
    if (state_->is_preallocated) {
      NEARCUT_RETURN_IF_ERROR(state_->staged.file.truncate_to(state_->size));
    }
    const auto read_at = [this](std::uint64_t offset, MutableByteSpan destination) {
      // The device has failed, not the shard, so the writer can repeat it or use another node.
      return state_->staged.file.read_at(offset, destination).map_error([](Error error) {
        error.code = error.code == ErrorCode::io_error ? ErrorCode::unavailable : error.code;
        return error;
      });
    };
    NEARCUT_ASSIGN_OR_RETURN(ShardDescriptor descriptor, verify_shard({state_->size, read_at}));
    NEARCUT_RETURN_IF_ERROR(check_shard_key(descriptor.key, state_->key));
    state_->sealed_descriptor = std::move(descriptor);
  }
  return *state_->sealed_descriptor;
}

StagedFile StagedShard::take_file() { return std::move(state_->staged); }

}  // namespace nearcut
