#include "replica/shard_verification.h"

#include "base/thread.h"

namespace nearcut {

Result<ShardDescriptor> verify_stored_file(const ShardFile& file, ReadMeter& meter,
                                           const std::stop_token& stop_token) {
  NEARCUT_RETURN_IF_ERROR(file.get_file().evict_cached_pages());
  const ShardInput input = file.get_input();
  const auto read_at = [&](std::uint64_t offset, MutableByteSpan destination) {
    sleep_unless_stopped(stop_token,
                         meter.schedule_read(destination.size(), ReadMeter::Clock::now()));
    return input.read_at(offset, destination);
  };
  return verify_shard({file.get_size(), read_at});
}

Result<ShardDescriptor> verify_local_file(SegmentStore& store, const ShardKey& key,
                                          ReadMeter& meter, const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  NEARCUT_ASSIGN_OR_RETURN(const auto file, store.open_shard(key));
  return verify_stored_file(*file, meter, stop_token);
}

Status verify_local_shard(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                          const std::stop_token& stop_token) {
  NEARCUT_ASSIGN_OR_RETURN(const ShardDescriptor actual,
                           verify_local_file(store, shard.key, meter, stop_token));
  return check_shard_identity(actual, shard);
}

Status verify_duplicates(SegmentStore& store, const ShardDescriptor& shard, ReadMeter& meter,
                         const std::stop_token& stop_token) {
  const DiskClientScope disk_client({IoClass::background});
  return store.delete_corrupt_duplicates(shard.key, [&](const ShardFile& file) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const auto actual, verify_stored_file(file, meter, stop_token));
    return check_shard_identity(actual, shard);
  });
}

}  // namespace nearcut
