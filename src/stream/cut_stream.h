#pragma once

#include <functional>
#include <span>

#include "stream/buffer_storage.h"
#include "stream/pipeline.h"

namespace nearcut {

/// The size of every frame of a cut stream but the last.
inline constexpr std::size_t kCutFrameBytes = 256 * kKibibyte;

using FrameWriter = std::function<Status(Block)>;
using FrameReader = std::function<Result<Block>()>;

/// Serializes buffers into frames, with values still packed and without row padding.
class CutStreamWriter : public BufferSink {
 public:
  /// Writes the columns `column_indices` of each buffer.
  CutStreamWriter(std::span<const std::size_t> column_indices, FrameWriter write_frame)
      : column_indices_(column_indices), write_frame_(std::move(write_frame)) {}

  Status write_buffer(const Buffer& buffer) override;

  /// Writes the last frame.
  [[nodiscard]] Status finish();

 private:
  Status write_bytes(const void* data, std::size_t byte_count);

  std::span<const std::size_t> column_indices_;
  FrameWriter write_frame_;
  Block frame_;
  std::size_t frame_offset_ = 0;
};

/// Restores the buffers that a CutStreamWriter received.
class CutStreamReader : public BufferSource {
 public:
  /// `buffer_cell_count` is the largest get_max_buffer_cells() of the regions.
  CutStreamReader(const Schema& schema, std::int64_t buffer_cell_count, FrameReader read_frame)
      : storage_(schema, buffer_cell_count), read_frame_(std::move(read_frame)) {}

  /// Returns ErrorCode::data_loss if the frames do not hold `region`.
  Status stream_region(const Region& region, BufferSink& sink) override;
  /// Discards the buffers, which the producer sends regardless.
  Status skip_region(const Region& region) override;

 private:
  Status read_columns(const Buffer& buffer);
  Status read_bytes(void* data, std::size_t byte_count);

  BufferStorage storage_;
  FrameReader read_frame_;
  Block frame_;
  std::size_t frame_offset_ = 0;
};

}  // namespace nearcut
