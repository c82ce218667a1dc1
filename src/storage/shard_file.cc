#include "storage/shard_file.h"

namespace nearcut {

Result<std::shared_ptr<const ShardFile>> ShardFile::open(DiskFile file, ReadMeter& read_meter) {
  std::shared_ptr<ShardFile> shard(new ShardFile(std::move(file), read_meter));
  NEARCUT_ASSIGN_OR_RETURN(shard->metadata_, read_shard_metadata(shard->get_input()));
  return shard;
}

Status ShardFile::read_at(std::uint64_t offset, MutableByteSpan destination,
                          bool* has_missed_cache) const {
  NEARCUT_RETURN_IF_ERROR(read_meter_->throttle_read(destination.size()));
  return file_.read_at(offset, destination, has_missed_cache);
}

void ShardFile::prefetch_bytes(IndexRange bytes) const {
  file_.prefetch_bytes(bytes.begin, bytes.size());
}

ShardInput ShardFile::get_input() const {
  return {get_size(), [this](std::uint64_t offset, MutableByteSpan destination) {
            return read_at(offset, destination);
          }};
}

}  // namespace nearcut
