#include "client/ingest/compressed_shard.h"

#include <cstdlib>

namespace nearcut {

std::filesystem::path get_spill_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory == nullptr ? "/var/tmp" : directory;
}

Status CompressedShard::write_shard(ShardDescriptor descriptor, std::optional<LayerRule> layer_rule,
                                    const std::function<Status(ShardWriter&)>& add_cells) {
  SpillBuffer spool(pool_);
  NEARCUT_ASSIGN_OR_RETURN(
      ShardWriter writer,
      ShardWriter::create(std::move(descriptor), std::bind_front(&SpillBuffer::write_at, &bytes_),
                          {std::bind_front(&SpillBuffer::write_at, &spool),
                           std::bind_front(&SpillBuffer::read_at, &spool)},
                          layer_rule));
  NEARCUT_RETURN_IF_ERROR(add_cells(writer));
  NEARCUT_ASSIGN_OR_RETURN(size_, writer.finish());
  return {};
}

Status ShardSender::send_shard(const SegmentPosition& position, const CompressedShard& shard) {
  // Running uploads end, or fail, long before this.
  constexpr std::chrono::hours kUploadTimeout{24};
  const ShardInput input = shard.get_input();
  NEARCUT_ASSIGN_OR_RETURN(
      const Reservation reservation,
      budget_.reserve_bytes(std::min(input.size, kMaxUploadBytes), kUploadTimeout));
  return session_.upload_shard(position, input);
}

}  // namespace nearcut
