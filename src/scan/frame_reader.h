#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "storage/read_statistics.h"
#include "storage/shard_file.h"

namespace nearcut {

/// Reads and verifies the frames of some layers of one shard. A **series** is the frames of one
/// layer and panel at one position, which follow each other in time and in the file. Readers
/// advance all series together, so each has a buffer that one system call fills for several steps.
class FrameReader {
 public:
  /// The memory per series of the shard, beside the buffers.
  static constexpr std::size_t kSeriesBytes = 24;

  /// Returns false for a chunk whose frames will not be read.
  using ChunkPredicate = std::function<bool(std::int64_t chunk_index)>;

  FrameReader(std::shared_ptr<const ShardFile> file, Layer first_layer)
      : file_(std::move(file)), first_layer_(first_layer) {}

  [[nodiscard]] const std::shared_ptr<const ShardFile>& get_file() const { return file_; }
  [[nodiscard]] const ShardMetadata& get_metadata() const { return file_->get_metadata(); }
  [[nodiscard]] Layer get_first_layer() const { return first_layer_; }

  /// Returns the stored bytes of the frames of one chunk.
  [[nodiscard]] std::size_t get_stored_bytes(std::int64_t chunk_index, IndexRange panels) const;
  /// Returns the size of the series of `region`, or 0 if they are not contiguous.
  [[nodiscard]] std::uint64_t get_series_bytes(const Region& region) const;

  /// Returns the bytes of the needed frames of `region`, or none if the layers are cached.
  [[nodiscard]] ByteRanges list_byte_ranges(const Region& region,
                                            const ChunkPredicate& is_needed) const;

  /// Divides `buffer` among the series of `region` in proportion to their sizes. It must stay valid
  /// until the next call.
  void assign_buffer(const Region& region, MutableByteSpan buffer);

  /// Returns true if the next read needs the disk although an earlier one did not.
  [[nodiscard]] bool detect_eviction(std::int64_t frame_index);

  /// Returns the verified frame, either at `destination` or in the buffer of its series, where it
  /// stays until another frame of that series is read. Restores it from the parity if necessary.
  [[nodiscard]] Result<ByteSpan> read_frame(std::int64_t frame_index, std::byte* destination,
                                            const ChunkPredicate& is_needed,
                                            ReadStatistics& statistics);

  /// Returns the first error that the parity has corrected, once.
  [[nodiscard]] std::optional<Error> take_corrected_error() {
    return std::exchange(corrected_error_, std::nullopt);
  }

 private:
  struct SeriesBuffer {
    /// The bytes of the file that the buffer holds.
    std::uint64_t file_offset = 0;
    std::uint32_t byte_count = 0;
    /// Its part of `buffer_`.
    std::uint32_t buffer_offset = 0;
    std::uint32_t capacity = 0;
    /// The number of the series' frames up to the end of the region.
    std::uint32_t frame_count = 0;

    [[nodiscard]] bool has_frame(FrameLocation frame) const {
      return file_offset <= frame.offset && frame.get_end_offset() <= file_offset + byte_count;
    }
  };
  static_assert(sizeof(SeriesBuffer) == kSeriesBytes);

  /// Calls `visit(frame_indices, first_chunk_index)` for each series of `region`, in file order.
  template <typename Visitor>
  void visit_series(const Region& region, const Visitor& visit) const;
  [[nodiscard]] std::uint64_t get_span_bytes(IndexRange frame_indices) const;
  [[nodiscard]] SeriesBuffer* find_series(std::int64_t frame_index);
  void fill_buffer(SeriesBuffer& series, std::int64_t frame_index, const ChunkPredicate& is_needed,
                   ReadStatistics& statistics);

  std::shared_ptr<const ShardFile> file_;
  Layer first_layer_;
  MutableByteSpan buffer_;
  /// One per series of the shard, or none without a buffer.
  std::vector<SeriesBuffer> series_;
  std::int64_t read_count_ = 0;
  std::int64_t next_check_read_count_ = 0;
  bool was_cached_ = false;
  bool has_corrected_frame_ = false;
  std::optional<Error> corrected_error_;
};

}  // namespace nearcut
