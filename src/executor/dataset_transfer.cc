#include "executor/dataset_transfer.h"

#include <zstd.h>

#include "catalog/records/dataset_codec.h"

namespace nearcut {

Result<Block> pack_dataset(const Dataset& dataset) {
  std::string bytes = serialize_dataset(dataset);
  // Not a Block, whose unused part could be resident.
  const std::size_t capacity = ZSTD_compressBound(bytes.size());
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(capacity);
  const std::size_t size =
      ZSTD_compress(buffer.get(), capacity, bytes.data(), bytes.size(), /*compressionLevel=*/1);
  if (ZSTD_isError(size) != 0) {
    return make_error(ErrorCode::unavailable, "cannot compress the metadata of dataset '{}': {}",
                      dataset.name, ZSTD_getErrorName(size));
  }
  std::string().swap(bytes);
  return copy_to_block({buffer.get(), size});
}

Result<Dataset> unpack_dataset(Block packed) {
  const std::size_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string bytes(size < ZSTD_CONTENTSIZE_ERROR ? size : 0, '\0');
  if (ZSTD_decompress(bytes.data(), bytes.size(), packed.data(), packed.size()) != size) {
    return make_error(ErrorCode::data_loss, "malformed dataset metadata: packed_bytes={}",
                      packed.size());
  }
  packed = Block();
  return parse_dataset(bytes);
}

}  // namespace nearcut
