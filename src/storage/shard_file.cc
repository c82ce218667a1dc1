#include "storage/shard_file.h"

#include "storage/shard_parity.h"

namespace nearcut {
namespace {

Status read_metered(const DiskFile& file, ReadMeter& read_meter, std::uint64_t offset,
                    MutableByteSpan destination) {
  NEARCUT_RETURN_IF_ERROR(read_meter.throttle_read(destination.size()));
  return file.read_at(offset, destination);
}

ShardInput make_restoring_input(const DiskFile& file, ReadMeter& read_meter) {
  return {file.get_size(),
          std::bind_front(read_restored_bytes, make_sector_input(file, read_meter))};
}

}  // namespace

ShardInput make_sector_input(const DiskFile& file, ReadMeter& read_meter) {
  std::ignore = file.evict_cached_pages();
  return {file.get_size(), [&file, &read_meter, loaded = IndexRange()](
                               std::uint64_t offset, MutableByteSpan destination) mutable {
            // The other sectors of the stripe will probably follow.
            constexpr std::int64_t kStripeBytes = ParityLayout::kStripeSectorCount * kSectorBytes;
            const auto begin = static_cast<std::int64_t>(offset);
            if (destination.size() == kSectorBytes && !loaded.contains(begin)) {
              loaded = intersect_ranges(get_block_cells(begin / kStripeBytes, kStripeBytes),
                                        {0, static_cast<std::int64_t>(file.get_size())});
              std::ignore = file.load_ranges({loaded});
            }
            return read_metered(file, read_meter, offset, destination);
          }};
}

Result<std::shared_ptr<const ShardFile>> ShardFile::open(DiskFile file, ReadMeter& read_meter,
                                                         std::int64_t prefix_bytes) {
  NEARCUT_RETURN_IF_ERROR(file.load_ranges({get_file_prefix(file.get_size(), prefix_bytes)}));
  Result<ShardMetadata> metadata = read_shard_metadata(
      {file.get_size(), std::bind_front(read_metered, std::cref(file), std::ref(read_meter))});
  std::optional<Error> header_error;
  if (!metadata) {
    header_error = metadata.error();
    if (is_restorable(*header_error) && ParityLayout::for_file(file.get_size())) {
      metadata = read_shard_metadata(make_restoring_input(file, read_meter));
    }
    if (!metadata) {
      return tl::make_unexpected(*std::move(header_error));
    }
  }
  return std::shared_ptr<const ShardFile>(
      new ShardFile(std::move(file), read_meter, *std::move(metadata), std::move(header_error)));
}

Status ShardFile::read_at(std::uint64_t offset, MutableByteSpan destination) const {
  return read_metered(file_, *read_meter_, offset, destination);
}

ShardInput ShardFile::get_restoring_input() const {
  return make_restoring_input(file_, *read_meter_);
}

ShardInput ShardFile::get_input() const {
  return {get_size(), [this](std::uint64_t offset, MutableByteSpan destination) -> Status {
            NEARCUT_RETURN_IF_ERROR(
                file_.load_ranges(file_.plan_read_ahead(offset, destination.size())));
            return read_at(offset, destination);
          }};
}

}  // namespace nearcut
