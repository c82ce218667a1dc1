#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace nearcut {

inline constexpr std::size_t kMinIngestMemoryBytes = 256 * kMebibyte;

/// How an ingest divides its memory.
struct IngestResourcePlan {
  std::size_t thread_count = 1;
  /// The threads that also read source chunks.
  std::size_t reader_count = 1;
  /// For the cells of incomplete shards, and for compressed shards until they are sent.
  std::size_t staging_bytes = 0;
};

/// Requires `memory_bytes` >= kMinIngestMemoryBytes. The readers' source chunks are additional, and
/// take at most `memory_bytes` too, unless there is a single reader.
[[nodiscard]] IngestResourcePlan plan_ingest_resources(std::size_t memory_bytes,
                                                       std::size_t processor_count,
                                                       std::size_t max_chunk_bytes);

/// The same for a swath, whose readers each hold `page_bytes` too.
[[nodiscard]] IngestResourcePlan plan_swath_resources(std::size_t memory_bytes,
                                                      std::size_t processor_count,
                                                      std::size_t max_chunk_bytes,
                                                      std::size_t page_bytes);

}  // namespace nearcut
