#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "scan/encoded_chunk.h"
#include "storage/codec/cell_selection.h"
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
    return (origin_ == Origin::stored || origin_ == Origin::retained_frames) && has_cells(cells);
  }
  [[nodiscard]] bool is_compressed() const { return frames_.panel_count > 0; }

  [[nodiscard]] ChunkScope get_scope() const { return scope_; }
  /// Returns what defines the layers of a compressed chunk, if its source has stated that.
  [[nodiscard]] const std::optional<ShardLayers>& get_layers() const { return layers_; }
  /// Returns the scope of the values that copy_cells() writes.
  [[nodiscard]] ChunkScope get_decoded_scope() const {
    return scope_ == ChunkScope::kept_exactly ? ChunkScope::kept_superset : scope_;
  }

  /// Returns the chunk if it is constant or still compressed, and counts `cells` of the latter as
  /// decompressed.
  [[nodiscard]] std::optional<EncodedChunk> find_encoded_chunk(const Region& cells,
                                                               ReadStatistics& statistics) const;

  /// May refer to the frames of `chunk` until release_frame() or, if they are retained, until
  /// discard_retained_frames().
  [[nodiscard]] Status load_chunk(const EncodedChunk& chunk, const ChunkUse& use,
                                  ReadStatistics& statistics);

  /// Drops the cells if load_chunk() has not copied their frame. Their validity stays available.
  void release_frame();
  /// Drops the cells if they lie in retained frames.
  void discard_retained_frames();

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
  /// Like borrow_chunk(), for a visit. `scope` is that of `lender` or, if that is complete and has
  /// layers, the result of choose_layers() for the borrower.
  void borrow_frames(const ChunkSlot& lender, ChunkScope scope);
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
  enum class Origin : std::uint8_t {
    substituted,
    stored,
    borrowed,
    unowned_frame,
    retained_frames
  };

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
  [[nodiscard]] Status load_frames(const ChunkFrames& frames, bool is_retained, const ChunkUse& use,
                                   bool is_repeated, ReadStatistics& statistics);
  /// Copies `frames_` into `storage_`.
  void store_frames();
  void borrow_contents(const ChunkSlot& lender);
  [[nodiscard]] tl::unexpected<Error> make_frame_error() const;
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
  /// If it has panels, it replaces the bytes of `values_`.
  ChunkFrames frames_;
  std::optional<ShardLayers> layers_;
  ChunkValues values_;
  /// The cells that `values_` spans, and those among them that are available.
  Region region_;
  Region loaded_cells_;
  Selection selection_;
  Validity validity_;
};

}  // namespace nearcut
