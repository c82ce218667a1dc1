#pragma once

#include <functional>

#include "output/output_chunks.h"
#include "output/spooled_writer.h"

namespace nearcut {

/// The level of DEFLATE in compressed outputs (journal/design/result-compression.md).
inline constexpr int kOutputCompressionLevel = 1;

/// A chunk of a data variable after a byte shuffle and zlib, which both NetCDF and Zarr define.
struct CompressedChunk {
  std::size_t variable_index = 0;
  ResultIndices position{};
  Block bytes;
};

using CompressedChunkSink = std::function<Status(const CompressedChunk&)>;
/// Passes every chunk of a result to its argument, on the calling thread and in a fixed order.
using CompressedChunkSource = std::function<Status(const CompressedChunkSink&)>;

/// Implements CompressedChunkSource for a complete `spool`.
[[nodiscard]] Status compress_spooled_chunks(const ResultSpool& spool,
                                             std::int64_t max_thread_count,
                                             const CompressedChunkSink& sink);

}  // namespace nearcut
