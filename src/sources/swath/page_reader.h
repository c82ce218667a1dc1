#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "grid/swath/granule_page.h"
#include "memory/block_pool.h"
#include "sources/swath/granule.h"

namespace nearcut {

/// The first cell of a page within its granule. The samples of a track fill rows of a page's width.
struct PageOrigin {
  std::int64_t row = 0;
  std::int64_t column = 0;
};

[[nodiscard]] std::vector<PageOrigin> list_page_origins(const Granule& granule,
                                                        const SegmentLayout& layout);

/// Returns the packing with which a variable of `granule` is stored.
[[nodiscard]] Packing get_stored_packing(const Granule& granule, std::size_t variable_index);

/// The cells of a granule that are not stored.
struct DroppedCells {
  std::int64_t without_position = 0;
  /// Those that have a position.
  std::int64_t without_time = 0;
};

/// What a PageReader finds in the pages of one granule.
struct PixelObserver {
  /// A product has at most this many sentinels.
  static constexpr std::size_t kMaxSentinelCount = 16;

  DroppedCells dropped;
  /// Those of `dropped.without_time` that only the valid range of the times removes, and up to
  /// kMaxSentinelCount + 1 of their distinct times.
  std::int64_t out_of_range_count = 0;
  std::set<double> out_of_range_times;
  /// May be empty. Receives the pixels that a page has of a scan line, if there are any.
  std::function<void(std::int64_t line_index, std::span<const LocatedPixel>)> visit_pixels;
};

/// Reads the pages of granules, one variable at a time. Its cells are those of a page, row-major.
class PageReader {
 public:
  static constexpr std::uint16_t kNoTile = UINT16_MAX;

  /// `dataset` has the layout and the horizontal axes, and must outlive the reader.
  explicit PageReader(const Dataset& dataset) : dataset_(dataset) {}

  /// Returns the most memory of a reader, without its source chunk.
  [[nodiscard]] static std::size_t get_memory_bytes(const Dataset& dataset);

  /// Reads the positions of a page, and returns it without its `granule`, which must outlive the
  /// following calls. Only the scan lines `lines` have pixels.
  [[nodiscard]] Result<GranulePage> open_page(const Granule& granule, PageOrigin origin,
                                              IndexRange lines, PixelObserver& observer);

  /// For each cell of whole rows of chunks, the row-major index of its pixel's tile, or kNoTile.
  [[nodiscard]] std::span<const std::uint16_t> get_tiles() const { return tiles_; }

  /// Returns the stored values of those cells as `type`, which must hold them. Cells outside the
  /// granule are zero. The result is valid until the next call. Variables must be read in order.
  [[nodiscard]] Result<ByteSpan> read_values(std::size_t variable_index, DataType type);

 private:
  [[nodiscard]] Status read_array(const PixelArray& array, DataType type, Block& values);
  void locate_pixels(IndexRange lines, GranulePage& page, PixelObserver& observer);

  const Dataset& dataset_;
  const Granule* granule_ = nullptr;
  PageOrigin origin_;
  std::vector<std::uint16_t> tiles_;
  /// In the types of the granule, until each is read.
  std::array<Block, kPositionNames.size()> positions_;
  Block values_;
  SourceChunk chunk_;
};

}  // namespace nearcut
