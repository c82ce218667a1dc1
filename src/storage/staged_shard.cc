#include "storage/staged_shard.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <optional>
#include <utility>

#include "base/file.h"
#include "base/hash.h"
#include "stream/block_pool.h"

namespace nearcut {

struct StagedShard::State {
  ShardKey key;
  std::size_t disk_index = 0;
  /// Empty once the file has its final name.
  std::string path;
  /// Open until the shard is sealed.
  std::optional<File> file;
  ShardDescriptor sealed_descriptor;
  Block buffer;
  std::uint64_t buffer_offset = 0;
  std::size_t buffered_bytes = 0;

  ~State() {
    if (!path.empty()) {
      ::unlink(path.c_str());
    }
  }

  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes) {
    if (!file) {
      return make_error(ErrorCode::failed_precondition, "cannot write to sealed shard [{}]",
                        format_shard_key(key));
    }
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
      return file->write_at(offset, piece);
    }
    if (buffer.empty()) {
      buffer = Block(kBufferBytes);
    }
    std::memcpy(buffer.data() + buffered_bytes, piece.data(), piece.size());
    buffered_bytes += piece.size();
    return {};
  }

  [[nodiscard]] Status flush_buffer() {
    return file->write_at(buffer_offset,
                          buffer.get_bytes().first(std::exchange(buffered_bytes, 0)));
  }
};

StagedShard::StagedShard(std::unique_ptr<State> state) : state_(std::move(state)) {}
StagedShard::StagedShard(StagedShard&&) noexcept = default;
StagedShard& StagedShard::operator=(StagedShard&&) noexcept = default;
StagedShard::~StagedShard() = default;

Result<StagedShard> StagedShard::create(const ShardKey& key, const std::string& staging_directory,
                                        std::size_t disk_index) {
  std::string path = fmt::format("{}/{}", staging_directory, generate_random_hex(12));
  auto state = std::make_unique<State>();
  NEARCUT_ASSIGN_OR_RETURN(state->file, File::open(path, O_RDWR | O_CREAT | O_EXCL));
  state->key = key;
  state->disk_index = disk_index;
  state->path = std::move(path);
  return StagedShard(std::move(state));
}

const ShardKey& StagedShard::get_key() const { return state_->key; }

std::size_t StagedShard::get_disk_index() const { return state_->disk_index; }

Status StagedShard::write_at(std::uint64_t offset, ByteSpan bytes) {
  return state_->write_at(offset, bytes);
}

ShardOutput StagedShard::get_output() { return std::bind_front(&State::write_at, state_.get()); }

Result<ShardDescriptor> StagedShard::seal() {
  if (state_->file) {
    NEARCUT_RETURN_IF_ERROR(state_->flush_buffer());
    state_->buffer = Block();
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t size, state_->file->get_size());
    NEARCUT_ASSIGN_OR_RETURN(state_->sealed_descriptor,
                             verify_shard({size, std::bind_front(&File::read_at, &*state_->file)}));
    NEARCUT_RETURN_IF_ERROR(check_shard_key(state_->sealed_descriptor.key, state_->key));
    state_->file.reset();
  }
  return state_->sealed_descriptor;
}

const std::string& StagedShard::get_path() const { return state_->path; }

Status StagedShard::rename_file(const std::string& final_path) {
  if (std::rename(state_->path.c_str(), final_path.c_str()) != 0) {
    return make_errno_error("rename a staged shard to", final_path);
  }
  state_->path.clear();
  return {};
}

}  // namespace nearcut
