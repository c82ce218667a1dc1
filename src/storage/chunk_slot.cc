#include "storage/chunk_slot.h"

#include <cstring>

#include "storage/chunk_grid.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {
namespace {

bool contains_range(IndexRange outer, IndexRange inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}

}  // namespace

bool ChunkSlot::has_cells(const Region& cells) const {
  return contains_range(loaded_cells_.lon, cells.lon) &&
         contains_range(loaded_cells_.lat, cells.lat) &&
         contains_range(loaded_cells_.time, cells.time) &&
         loaded_cells_.level_index == cells.level_index;
}

Status ChunkSlot::load_chunk(const EncodedChunk& chunk, const ChunkUse& use,
                             ReadStatistics& statistics) {
  const bool is_cropped = chunk.form == ChunkForm::cropped;
  const bool is_repeated = region_ == use.chunk_region;
  *this = ChunkSlot(storage_);
  region_ = is_cropped ? use.requested_cells : use.chunk_region;
  values_ = {ValueLayout::plain, use.element_bytes, storage_};
  if (chunk.form != ChunkForm::compressed) {
    const std::size_t expected_bytes =
        (is_cropped ? region_.get_cell_count() : 1) * use.element_bytes;
    if (chunk.bytes.size() != expected_bytes) {
      return make_error(ErrorCode::data_loss, "received a chunk of {} bytes, expected {}",
                        chunk.bytes.size(), expected_bytes);
    }
    std::memcpy(storage_.data(), chunk.bytes.data(), expected_bytes);
    values_ = {is_cropped ? ValueLayout::plain : ValueLayout::constant, use.element_bytes,
               storage_.first(expected_bytes)};
    loaded_cells_ = is_cropped ? use.requested_cells : use.stored_cells;
    return {};
  }
  origin_ = Origin::stored;
  Region cells = use.stored_cells;
  const std::optional<strips::FrameHeader> header = strips::read_header(chunk.bytes);
  const std::size_t selection_bytes = get_selection_bytes(chunk.bytes);
  if (!header || header->element_bytes != use.element_bytes ||
      header->get_cell_count() * use.element_bytes != storage_.size() ||
      header->last_column + 1 != region_.lon.size()) {
    // A Blosc frame, or one with joined rows, is decompressed whole.
    NEARCUT_ASSIGN_OR_RETURN(
        values_, decode_chunk(chunk.bytes, use.element_bytes, storage_, use.is_selected));
    statistics.decompressed_bytes += storage_.size();
  } else if ((use.is_selected ? selection_bytes > 0 : use.is_copied_once) &&
             selection_bytes + chunk.bytes.size() <= storage_.size()) {
    std::memcpy(storage_.data() + selection_bytes, chunk.bytes.data(), chunk.bytes.size());
    frame_ = storage_.subspan(selection_bytes, chunk.bytes.size());
    selection_.window = get_window(use.needed_cells);
  } else {
    // A chunk that is loaded twice probably serves many small regions.
    cells = is_repeated ? use.stored_cells : use.needed_cells;
    NEARCUT_RETURN_IF_ERROR(
        decode_cells(chunk.bytes, cells,
                     storage_.data() + get_first_cell_index(region_, cells) * use.element_bytes,
                     region_.lon.size(), statistics));
  }
  loaded_cells_ = cells;
  return {};
}

bool ChunkSlot::borrow_chunk(const ChunkSlot& lender, const ChunkUse& use,
                             ReadStatistics& statistics) {
  if (lender.values_.layout == ValueLayout::bit_planes && !use.is_selected) {
    return false;
  }
  if (lender.is_compressed() && !(use.is_selected && lender.selection_.words != nullptr)) {
    return load_chunk({ChunkForm::compressed, lender.frame_}, use, statistics).has_value();
  }
  const MutableByteSpan storage = storage_;
  *this = lender;
  storage_ = storage;
  origin_ = Origin::borrowed;
  statistics.shared_bytes += use.requested_cells.get_cell_count() * use.element_bytes;
  return true;
}

void ChunkSlot::discard_borrowed_chunk() {
  if (origin_ == Origin::borrowed) {
    loaded_cells_ = {};
  }
}

Status ChunkSlot::copy_cells(const Region& cells, std::byte* destination, std::int64_t row_stride,
                             ReadStatistics& statistics) const {
  if (is_compressed()) {
    return decode_cells(frame_, cells, destination, row_stride, statistics);
  }
  nearcut::copy_cells(values_, region_, cells, destination, row_stride);
  return {};
}

Status ChunkSlot::select_cells(CellSelector& selector, const Region& cells, BitmapRows destination,
                               ReadStatistics& statistics) {
  if (!is_compressed()) {
    selector.select_cells(values_, region_, cells, destination);
    return {};
  }
  const strips::Window window = get_window(cells);
  if (!contains_range(selection_.window.rows, window.rows) ||
      !contains_range(selection_.window.columns, window.columns)) {
    selection_ = {get_window(loaded_cells_)};
  }
  const ByteSet& selected_bytes = selector.get_selected_bytes(cells.time.begin);
  if (selection_.words == nullptr || selection_.selected_bytes != selected_bytes) {
    auto* words = reinterpret_cast<strips::Word*>(storage_.data() + kBitRowsMarginBytes);
    if (!strips::select_levels(frame_, selection_.window, selected_bytes, words)) {
      return make_malformed_frame_error(frame_, storage_.size());
    }
    selection_ = {selection_.window, selected_bytes, words};
    statistics.decompressed_bytes += get_decoded_bytes(selection_.window);
  }
  const std::size_t row_bit_count = selection_.window.get_strip_count() * strips::kStripWidth;
  const std::size_t first_bit = (window.rows.begin - selection_.window.rows.begin) * row_bit_count +
                                window.columns.begin -
                                selection_.window.get_first_strip() * strips::kStripWidth;
  copy_bit_rows({reinterpret_cast<const std::uint8_t*>(selection_.words), first_bit, row_bit_count},
                cells, destination);
  return {};
}

strips::Window ChunkSlot::get_window(const Region& cells) const {
  const auto get_row = [&](std::int64_t time_index, std::int64_t lat_index) {
    return (time_index - region_.time.begin) * region_.lat.size() + lat_index - region_.lat.begin;
  };
  return {{get_row(cells.time.begin, cells.lat.begin), get_row(cells.time.end - 1, cells.lat.end)},
          shift_range(cells.lon, -region_.lon.begin)};
}

std::uint64_t ChunkSlot::get_decoded_bytes(const strips::Window& window) const {
  const std::size_t end_column =
      std::min<std::size_t>(window.get_end_strip() * strips::kStripWidth, region_.lon.size());
  return window.rows.end * (end_column - window.get_first_strip() * strips::kStripWidth) *
         values_.element_bytes;
}

std::size_t ChunkSlot::get_selection_bytes(ByteSpan frame) {
  const std::optional<strips::FrameHeader> header = strips::read_header(frame);
  return header && header->kind == strips::FrameKind::levels
             ? kBitRowsMarginBytes + header->get_word_count() * sizeof(strips::Word)
             : 0;
}

Status ChunkSlot::decode_cells(ByteSpan frame, const Region& cells, std::byte* destination,
                               std::int64_t row_stride, ReadStatistics& statistics) const {
  const strips::Window window = get_window(cells);
  if (!strips::decode_window(frame, window, destination, row_stride)) {
    return make_malformed_frame_error(frame, storage_.size());
  }
  statistics.decompressed_bytes += get_decoded_bytes(window);
  return {};
}

}  // namespace nearcut
