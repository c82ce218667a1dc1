#pragma once

#include <algorithm>
#include <string>

#include "storage/shard_format.h"

namespace nearcut {

/// Writes into `bytes`, which grows as needed and must not move while the result is in use. For
/// tests and fuzzers.
[[nodiscard]] inline ShardOutput make_memory_output(std::string& bytes) {
  return [&bytes](std::uint64_t offset, ByteSpan source) -> Status {
    bytes.resize(std::max<std::size_t>(bytes.size(), offset));
    bytes.replace(offset, source.size(), as_string_view(source));
    return {};
  };
}

}  // namespace nearcut
