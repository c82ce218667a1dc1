#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "storage/codec/cell_selection.h"
#include "storage/codec/chunk_frames.h"
#include "storage/codec/chunk_values.h"
#include "storage/read_statistics.h"
#include "storage/segment_scan.h"

namespace nearcut {

/// A reader's constraints on variables of one byte, with indices into Dataset::variables. They
/// decide what a ChunkScope other than `complete` means.
using ScopeConstraints = std::vector<std::tuple<std::size_t, double, double, bool>>;

/// How a chunk will be read, which decides when and how much of it is decompressed.
struct ChunkUse {
  DataType type = DataType::uint8;
  /// The cells of the whole chunk, those that its shard holds, and those that the reader requested.
  Region chunk_region;
  Region stored_cells;
  Region requested_cells;
  /// Also covers the cells that other members of a shared scan will borrow.
  Region needed_cells;
  /// One call of ChunkSlot::copy_cells() takes all of `needed_cells`.
  bool is_copied_once = false;
  /// The reader calls ChunkSlot::select_cells() instead.
  bool is_selected = false;
  /// The reader calls ChunkSlot::find_encoded_chunk() instead.
  bool is_visited = false;
  /// Must outlive the slot's contents. Null if the chunk is never lent.
  const ScopeConstraints* constraints = nullptr;
};

/// Holds one chunk of one variable, as a frame or decompressed.
class ChunkSlot {
 public:
  /// `storage` has the size of a chunk, and starts aligned memory of get_memory_bytes().
  explicit ChunkSlot(MutableByteSpan storage) : storage_(storage) {}

  [[nodiscard]] static std::size_t get_memory_bytes(const BlockShape& chunk_shape,
                                                    std::size_t element_bytes);

  [[nodiscard]] bool has_cells(const Region& cells) const;
  /// Constant and cropped chunks are valid only for their reader's constraints and region.
  [[nodiscard]] bool can_share_cells(const Region& cells) const {
    return origin_ == Origin::stored && has_cells(cells);
  }
  [[nodiscard]] bool is_compressed() const { return !frame_.empty(); }

  [[nodiscard]] ChunkScope get_scope() const { return scope_; }
  /// Returns the scope of the values that copy_cells() writes.
  [[nodiscard]] ChunkScope get_decoded_scope() const {
    return scope_ == ChunkScope::kept_exactly ? ChunkScope::kept_superset : scope_;
  }

  /// Returns the chunk if it is constant or still compressed, and counts `cells` of the latter as
  /// decompressed.
  [[nodiscard]] std::optional<EncodedChunk> find_encoded_chunk(const Region& cells,
                                                               ReadStatistics& statistics) const;

  /// May refer to `chunk.bytes` until release_frame().
  [[nodiscard]] Status load_chunk(const EncodedChunk& chunk, const ChunkUse& use,
                                  ReadStatistics& statistics);

  /// Drops the cells if load_chunk() has not copied their frame. Their validity stays available.
  void release_frame();

  /// Returns true if the form and scope of the chunk allow another reader's `use`.
  [[nodiscard]] bool can_lend_chunk(const ChunkUse& use) const;
  /// Returns true if a borrower with `use` would get only the frame, and no decoded cells.
  [[nodiscard]] bool lends_only_frame(const ChunkUse& use) const {
    return is_compressed() && !(use.is_selected && selection_.words != nullptr);
  }

  /// Takes the chunk from `lender`, which must not change before discard_borrowed_chunk(). Requires
  /// `lender.can_lend_chunk(use)`. Returns false if the frame is malformed.
  [[nodiscard]] bool borrow_chunk(const ChunkSlot& lender, const ChunkUse& use,
                                  ReadStatistics& statistics);
  void discard_borrowed_chunk();

  /// Like nearcut::copy_cells().
  [[nodiscard]] Status copy_cells(const Region& cells, std::byte* destination,
                                  std::int64_t row_stride, ReadStatistics& statistics);

  /// Writes the validity under `packing` of the `cells` of the last copy_cells(), as select_cells()
  /// writes bits. Returns false if only a test of each value can determine it.
  [[nodiscard]] bool copy_validity(DataType type, const Packing& packing, const Region& cells,
                                   BitmapRows destination) const;

  /// Like CellSelector::select_cells().
  [[nodiscard]] Status select_cells(CellSelector& selector, const Region& cells,
                                    BitmapRows destination, ReadStatistics& statistics);

 private:
  enum class Origin : std::uint8_t { substituted, stored, borrowed, unowned_frame };

  /// The last result of strips::select_levels(), unless `words` is null.
  struct Selection {
    strips::Window window;
    ByteSet selected_bytes;
    const strips::Word* words = nullptr;
  };

  /// The cells of the last decoded window that differ from the background, unless `words` is null.
  struct Validity {
    strips::Window window;
    FramesSummary summary;
    const strips::Word* words = nullptr;
  };

  /// Returns this slot's memory for the words of either a Selection or a Validity.
  [[nodiscard]] strips::Word* get_bitmap() const;
  void store_frame(ByteSpan frame);
  void copy_bits(const strips::Word* words, const Region& cells, BitmapRows destination) const;
  [[nodiscard]] strips::Window get_window(const Region& cells) const;
  [[nodiscard]] std::uint64_t get_decoded_bytes(const strips::Window& window) const;
  [[nodiscard]] Status decode_cells(const ChunkFrames& frames, const Region& cells,
                                    std::byte* destination, std::int64_t row_stride,
                                    ReadStatistics& statistics);

  MutableByteSpan storage_;
  Origin origin_ = Origin::substituted;
  ChunkScope scope_ = ChunkScope::complete;
  DataType type_ = DataType::uint8;
  const ScopeConstraints* constraints_ = nullptr;
  /// If not empty, it replaces the bytes of `values_`.
  ByteSpan frame_;
  ChunkValues values_;
  /// The cells that `values_` spans, and those among them that are available.
  Region region_;
  Region loaded_cells_;
  Selection selection_;
  Validity validity_;
};

}  // namespace nearcut
