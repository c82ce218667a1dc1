#include "storage/staged_shard.h"

#include <optional>
#include <utility>

namespace nearcut {
namespace {

constexpr std::uint64_t kMaxPreallocatedBytes = 64 * kMebibyte;

/// The device has failed, not the shard, so the writer can repeat it or use another node.
Status read_staged_file(const StagedFile& staged, std::uint64_t offset,
                        MutableByteSpan destination) {
  return staged.file.read_at(offset, destination).map_error([](Error error) {
    error.code = error.code == ErrorCode::io_error ? ErrorCode::unavailable : error.code;
    return error;
  });
}

}  // namespace

struct StagedShard::State {
  ShardKey key;
  StagedFile staged;
  std::uint64_t size = 0;
  bool is_preallocated = false;
  std::optional<ShardDescriptor> sealed_descriptor;
  std::optional<StagedFile> spool;

  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes) {
    if (sealed_descriptor) {
      return make_error(ErrorCode::failed_precondition, "cannot write to sealed shard [{}]",
                        format_shard_key(key));
    }
    size = std::max(size, offset + bytes.size());
    return staged.file.write_at(offset, bytes);
  }

  [[nodiscard]] Status write_spool(std::uint64_t offset, ByteSpan bytes) {
    if (!spool) {
      NEARCUT_ASSIGN_OR_RETURN(StagedFile file, StagedFile::create(staged.location.disk));
      spool.emplace(std::move(file));
    }
    return spool->file.write_at(offset, bytes);
  }
};

StagedShard::StagedShard(std::unique_ptr<State> state) : state_(std::move(state)) {}
StagedShard::StagedShard(StagedShard&&) noexcept = default;
StagedShard& StagedShard::operator=(StagedShard&&) noexcept = default;
StagedShard::~StagedShard() = default;

Result<StagedShard> StagedShard::create(const ShardKey& key, Disk& disk, std::uint64_t max_bytes) {
  NEARCUT_ASSIGN_OR_RETURN(StagedFile staged, StagedFile::create(disk));
  auto state = std::make_unique<State>(State{key, std::move(staged)});
  if (max_bytes > kDiskPieceBytes) {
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

ShardSpool StagedShard::get_spool() {
  return {std::bind_front(&State::write_spool, state_.get()),
          [state = state_.get()](std::uint64_t offset, MutableByteSpan destination) {
            return read_staged_file(*state->spool, offset, destination);
          }};
}

ShardInput StagedShard::get_input() const {
  return {state_->size, std::bind_front(read_staged_file, std::cref(state_->staged))};
}

Result<ShardDescriptor> StagedShard::seal() {
  if (!state_->sealed_descriptor) {
    state_->spool.reset();
    if (state_->is_preallocated) {
      NEARCUT_RETURN_IF_ERROR(state_->staged.file.truncate_to(state_->size));
    }
    NEARCUT_ASSIGN_OR_RETURN(ShardDescriptor descriptor, verify_shard(get_input()));
    NEARCUT_RETURN_IF_ERROR(check_shard_key(descriptor.key, state_->key));
    state_->sealed_descriptor = std::move(descriptor);
  }
  return *state_->sealed_descriptor;
}

StagedFile StagedShard::take_file() { return std::move(state_->staged); }

}  // namespace nearcut
