#include "sources/array/zarr_chunks.h"

#include <fcntl.h>

#include <memory>
#include <mutex>

#include "base/file.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxCachedIndexBytes = kMebibyte;

/// Both members are -1 for an absent chunk.
struct StoredRange {
  std::int64_t offset = 0;
  std::int64_t byte_count = 0;
};

Status read_stored_range(const File& file, StoredRange range, const ChunkEncoding& encoding,
                         SourceChunk& chunk) {
  if (range.offset < 0 || static_cast<std::size_t>(range.byte_count) > kMaxSourceChunkBytes) {
    return make_error(ErrorCode::data_loss,
                      "a chunk is truncated or corrupt: offset={}, byte_count={}", range.offset,
                      range.byte_count);
  }
  NEARCUT_RETURN_IF_ERROR(file.read_at(range.offset, chunk.prepare_stored_bytes(range.byte_count)));
  return chunk.decode_stored_bytes(encoding);
}

bool is_dangling_link(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_symlink(path, error) && !std::filesystem::exists(path, error);
}

class ZarrArrayReader {
 public:
  explicit ZarrArrayReader(ZarrChunkLayout layout) : layout_(std::move(layout)) {}

  Status read_chunk(const ArrayIndices& storage_position, SourceChunk& chunk) {
    const auto [key, index_in_shard] = find_key(storage_position);
    chunk.set_object_path(layout_.array_directory / key);
    const Status status = open_chunk(key, index_in_shard).and_then([&](const StoredChunk& stored) {
      return read_stored_range(stored.file, stored.range, layout_.encoding, chunk);
    });
    if (!status && status.error().code == ErrorCode::not_found) {
      chunk.fill_elements(layout_.encoding, layout_.fill_value);
      return {};
    }
    return status
               ? status
               : make_error(status.error().code, "chunk key '{}': {}", key, status.error().message);
  }

  std::string find_absent_chunk(const ArrayIndices& storage_position) {
    const auto [key, index_in_shard] = find_key(storage_position);
    const Result<StoredChunk> stored = open_chunk(key, index_in_shard);
    // read_chunk() reports every other error.
    return !stored && stored.error().code == ErrorCode::not_found ? key : "";
  }

 private:
  using ShardIndex = std::vector<StoredRange>;

  struct StoredChunk {
    File file;
    StoredRange range;
  };

  /// Returns the key of the object that holds a chunk, and the chunk's index within a shard.
  std::pair<std::string, std::int64_t> find_key(const ArrayIndices& storage_position) const {
    ArrayIndices position(storage_position.size());
    for (std::size_t dimension = 0; dimension < position.size(); ++dimension) {
      position[layout_.dimension_order[dimension]] = storage_position[dimension];
    }
    std::int64_t index_in_shard = 0;
    for (std::size_t index = 0; layout_.sharding && index < position.size(); ++index) {
      const std::size_t dimension = layout_.sharding->dimension_order[index];
      const std::int64_t chunk_count = layout_.sharding->chunks_per_shard[dimension];
      index_in_shard = index_in_shard * chunk_count + position[dimension] % chunk_count;
      position[dimension] /= chunk_count;
    }
    return {format_key(position), index_in_shard};
  }

  std::string format_key(const ArrayIndices& position) const {
    std::string key(layout_.has_key_prefix ? "c" : "");
    for (const std::int64_t index : position) {
      key.append(key.empty() ? 0 : 1, layout_.key_separator).append(std::to_string(index));
    }
    return key.empty() ? "0" : key;
  }

  /// Returns ErrorCode::not_found for an absent chunk.
  Result<StoredChunk> open_chunk(const std::string& key, std::int64_t index_in_shard) {
    const std::filesystem::path path = layout_.array_directory / key;
    Result<File> opened = File::open(path, O_RDONLY);
    if (!opened && is_dangling_link(path)) {
      return make_error(ErrorCode::data_loss, "'{}' is a link to an absent file", key);
    }
    NEARCUT_ASSIGN_OR_RETURN(File file, std::move(opened));
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t file_bytes, file.get_size());
    StoredRange range{0, file_bytes};
    if (layout_.sharding) {
      NEARCUT_ASSIGN_OR_RETURN(range, locate_chunk(key, file, file_bytes, index_in_shard));
    }
    if (range.offset == -1 && range.byte_count == -1) {
      return make_error(ErrorCode::not_found, "the shard has no chunk {}", index_in_shard);
    }
    return StoredChunk{std::move(file), range};
  }

  Result<StoredRange> locate_chunk(const std::string& key, const File& file,
                                   std::int64_t file_bytes, std::int64_t index_in_shard) {
    const std::lock_guard lock(mutex_);
    if (!shard_indexes_.contains(key)) {
      const ChunkEncoding& encoding = layout_.sharding->index_encoding;
      // The only codec of an index is crc32c.
      const auto index_bytes = static_cast<std::int64_t>(
          encoding.get_decoded_bytes() + encoding.codecs.size() * sizeof(std::uint32_t));
      const std::int64_t offset =
          layout_.sharding->is_index_at_start ? 0 : file_bytes - index_bytes;
      SourceChunk stored_index;
      NEARCUT_RETURN_IF_ERROR(
          read_stored_range(file, {offset, index_bytes}, encoding, stored_index));
      if (shard_indexes_.size() * (index_bytes + sizeof(*shard_indexes_.begin())) >
          kMaxCachedIndexBytes) {
        shard_indexes_.clear();
      }
      ShardIndex& index = shard_indexes_[key] = ShardIndex(encoding.element_count / 2);
      stored_index.copy_elements(0, 1, encoding.element_count, DataType::int64, index.data());
    }
    return shard_indexes_[key][index_in_shard];
  }

  const ZarrChunkLayout layout_;
  std::mutex mutex_;
  std::map<std::string, ShardIndex> shard_indexes_;
};

}  // namespace

SourceChunkReader make_zarr_chunk_reader(ZarrChunkLayout layout, SourceArray& array) {
  array.absent_record_value = layout.fill_value;
  const auto reader = std::make_shared<ZarrArrayReader>(std::move(layout));
  array.find_absent_chunk = std::bind_front(&ZarrArrayReader::find_absent_chunk, reader);
  return std::bind_front(&ZarrArrayReader::read_chunk, reader);
}

}  // namespace nearcut
