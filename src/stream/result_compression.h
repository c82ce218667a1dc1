#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace nearcut {

/// The entropy coder of a compressed result buffer (docs/internals/result-stream.md).
enum class ResultCodec : std::uint8_t { zstd, deflate };

enum class CompressionEffort : std::uint8_t {
  none,
  /// Predicts each value from the previous one.
  low,
  /// Also tries a prediction from the row above.
  high,
};

/// How the producer of result frames compresses them. It may change between any two frames.
struct alignas(2) ResultCompression {
  ResultCodec codec = ResultCodec::zstd;
  CompressionEffort effort = CompressionEffort::none;
};

/// Returns what compressing a frame needs beside that frame and one more of its size: the state of
/// either codec, and a bitmap.
[[nodiscard]] constexpr std::size_t get_compressor_memory_bytes(std::size_t cell_count) {
  return 256 * kKibibyte + cell_count / 8;
}

}  // namespace nearcut
