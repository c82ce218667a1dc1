#include "storage/shard_file.h"

namespace nearcut {

Result<std::shared_ptr<const ShardFile>> ShardFile::open(DiskFile file, ReadMeter& read_meter) {
  std::shared_ptr<ShardFile> shard(new ShardFile(std::move(file), read_meter));
  NEARCUT_RETURN_IF_ERROR(shard->file_.load_ranges(
      {get_leading_pages({0, static_cast<std::int64_t>(shard->get_size())}, kShardPrefixBytes)}));
  NEARCUT_ASSIGN_OR_RETURN(
      shard->metadata_,
      read_shard_metadata({shard->get_size(), std::bind_front(&ShardFile::read_at, shard.get())}));
  return shard;
}

Status ShardFile::read_at(std::uint64_t offset, MutableByteSpan destination) const {
  NEARCUT_RETURN_IF_ERROR(read_meter_->throttle_read(destination.size()));
  return file_.read_at(offset, destination);
}

ShardInput ShardFile::get_input() const {
  return {get_size(), [this](std::uint64_t offset, MutableByteSpan destination) -> Status {
            NEARCUT_RETURN_IF_ERROR(
                file_.load_ranges(file_.plan_read_ahead(offset, destination.size())));
            return read_at(offset, destination);
          }};
}

}  // namespace nearcut
