#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/result.h"

namespace nearcut {

using ReadFunction = std::function<Status(std::uint64_t offset, MutableByteSpan destination)>;

/// Random access to the bytes of a shard.
struct ShardInput {
  std::uint64_t size = 0;
  ReadFunction read_at;
};

/// Receives each byte of a shard once, in any order.
using ShardOutput = std::function<Status(std::uint64_t offset, ByteSpan bytes)>;

/// Temporary storage, in which a ShardWriter keeps frames until it knows their offsets.
struct ShardSpool {
  ShardOutput write_at;
  ReadFunction read_at;
};

}  // namespace nearcut
