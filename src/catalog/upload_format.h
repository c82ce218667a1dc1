#pragma once

#include <bit>
#include <cstdint>

namespace nearcut {

/// Precedes each shard in the body of POST /v1/ingests/{generation}/shards.
struct UploadHeader {
  std::uint64_t segment_id = 0;
  std::uint64_t variable_index = 0;
  std::uint64_t shard_bytes = 0;
};

static_assert(std::endian::native == std::endian::little && sizeof(UploadHeader) == 24);

}  // namespace nearcut
