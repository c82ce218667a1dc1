#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

namespace nearcut {

/// In a listing of uploaded segments, the storage nodes that are not asked, as in ",a,b,". The
/// response adds those that did not answer.
inline constexpr std::string_view kSkippedNodesHeader = "nearcut-skipped-nodes";

/// Precedes each shard in the body of POST /v1/ingests/{generation}/shards.
struct UploadHeader {
  std::uint64_t segment_id = 0;
  std::uint64_t variable_index = 0;
  std::uint64_t shard_bytes = 0;
};

static_assert(std::endian::native == std::endian::little && sizeof(UploadHeader) == 24);

}  // namespace nearcut
