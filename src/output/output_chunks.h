#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>

#include "output/array_file.h"
#include "result/buffer_view.h"

namespace nearcut {

/// One number for each axis of a result.
using ResultIndices = std::array<std::int64_t, kResultAxisCount>;

/// The division of a result variable into uncompressed, row-major chunks of equal shape.
struct OutputChunks {
  ResultIndices array_shape{};
  ResultIndices chunk_shape{};
  std::size_t element_bytes = 0;

  [[nodiscard]] std::uint64_t get_chunk_bytes() const;
  /// Returns the row-major index of the chunk at `position`.
  [[nodiscard]] std::int64_t get_chunk_index(const ResultIndices& position) const;
  /// The inverse of get_chunk_index().
  [[nodiscard]] ResultIndices get_chunk_position(std::int64_t chunk_index) const;
  [[nodiscard]] std::int64_t get_chunk_count() const;
  /// Returns the position of the chunk that holds the first cell of `region`, and the cell's offset
  /// in it.
  [[nodiscard]] std::pair<ResultIndices, std::uint64_t> locate_first_cell(
      const Region& region) const;
};

[[nodiscard]] OutputChunks get_output_chunks(const ResultDescription& description,
                                             std::size_t variable_index);

/// Receives the position of a chunk and extents relative to its start.
using OutputChunkVisitor = std::function<Status(const ResultIndices&, std::span<const FileExtent>)>;

/// Calls `visitor` for each chunk that `buffer` overlaps, until it returns an error.
[[nodiscard]] Status visit_output_chunks(const OutputChunks& chunks, const ResultBufferView& buffer,
                                         const OutputChunkVisitor& visitor);

}  // namespace nearcut
