#include "scan/chunk_slot.h"

#include <algorithm>
#include <cstring>

#include "memory/arena.h"
#include "storage/chunk_grid.h"
#include "storage/codec/chunk_codec.h"
#include "storage/codec/strip_selection.h"

namespace nearcut {
namespace {

bool contains_range(IndexRange outer, IndexRange inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}

bool contains_window(const strips::Window& outer, const strips::Window& inner) {
  return contains_range(outer.rows, inner.rows) && contains_range(outer.columns, inner.columns);
}

std::size_t get_bitmap_offset(std::size_t chunk_bytes) {
  return round_up(chunk_bytes + kCodecPaddingBytes, Arena::kAlignment);
}

double load_value(DataType type, const void* bytes) {
  return visit_data_type(type, [&](auto value) {
    std::memcpy(&value, bytes, sizeof(value));
    return static_cast<double>(value);
  });
}

}  // namespace

std::size_t ChunkSlot::get_memory_bytes(const BlockShape& chunk_shape, std::size_t element_bytes) {
  const std::size_t word_count =
      chunk_shape.time * chunk_shape.lat * ((chunk_shape.lon - 1) / strips::kStripWidth + 1);
  return get_bitmap_offset(get_cell_count(chunk_shape) * element_bytes) +
         round_up(strips::get_bitmap_bytes(std::min(word_count, strips::kMaxWordCount)),
                  Arena::kAlignment);
}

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
  const std::size_t element_bytes = get_element_bytes(use.type);
  origin_ = Origin::substituted;
  frames_.panel_count = 0;
  loaded_cells_ = {};
  selection_.words = nullptr;
  validity_.words = nullptr;
  scope_ = chunk.scope;
  type_ = use.type;
  constraints_ = use.constraints;
  region_ = is_cropped ? use.requested_cells : use.chunk_region;
  values_ = {ValueLayout::plain, element_bytes, storage_};
  if (chunk.form != ChunkForm::compressed) {
    const std::size_t expected_bytes = (is_cropped ? region_.get_cell_count() : 1) * element_bytes;
    if (chunk.bytes.size() != expected_bytes) {
      return make_error(ErrorCode::data_loss, "received a chunk of {} bytes, expected {}",
                        chunk.bytes.size(), expected_bytes);
    }
    std::memcpy(storage_.data(), chunk.bytes.data(), expected_bytes);
    values_ = {is_cropped ? ValueLayout::plain : ValueLayout::constant, element_bytes,
               storage_.first(expected_bytes)};
    loaded_cells_ = is_cropped ? use.requested_cells : use.stored_cells;
    return {};
  }
  origin_ = Origin::stored;
  layers_ = chunk.layers != nullptr ? std::optional(*chunk.layers) : std::nullopt;
  if (chunk.frames != nullptr) {
    return load_frames(*chunk.frames, chunk.is_retained, use, is_repeated, statistics);
  }
  const std::optional<ChunkFrames> frames = parse_chunk_frames(chunk.bytes);
  if (frames && frames->element_bytes == element_bytes &&
      frames->row_count * frames->column_count * element_bytes == storage_.size() &&
      std::cmp_equal(frames->column_count, region_.lon.size())) {
    return load_frames(*frames, chunk.is_retained, use, is_repeated, statistics);
  }
  // A Blosc frame, or one with joined rows, is decompressed whole.
  NEARCUT_ASSIGN_OR_RETURN(values_,
                           decode_chunk(chunk.bytes, element_bytes, storage_, use.is_selected));
  statistics.decompressed_bytes += storage_.size();
  loaded_cells_ = use.stored_cells;
  return {};
}

Status ChunkSlot::load_frames(const ChunkFrames& frames, bool is_retained, const ChunkUse& use,
                              bool is_repeated, ReadStatistics& statistics) {
  Region cells = use.stored_cells;
  cells.lon = intersect_ranges(cells.lon, shift_range(frames.get_columns(), region_.lon.begin));
  if (!contains_range(cells.lon, use.requested_cells.lon)) {
    return make_frame_error();
  }
  const Region needed_cells = intersect_regions(use.needed_cells, cells);
  if ((use.is_visited || (use.is_selected ? has_only_levels(frames) : use.is_copied_once)) &&
      count_joined_bytes(frames) <= storage_.size()) {
    frames_ = frames;
    if (is_retained) {
      origin_ = Origin::retained_frames;
    } else if (use.is_copied_once && needed_cells == use.stored_cells) {
      // Only a later region in the same chunk would need the frame again.
      origin_ = Origin::unowned_frame;
    } else {
      store_frames();
    }
    selection_.window = get_window(needed_cells);
  } else {
    // A chunk that is loaded twice probably serves many small regions.
    cells = is_repeated ? cells : needed_cells;
    NEARCUT_RETURN_IF_ERROR(
        decode_cells(frames, cells,
                     storage_.data() + get_first_cell_index(region_, cells) * values_.element_bytes,
                     region_.lon.size(), statistics));
  }
  loaded_cells_ = cells;
  return {};
}

std::optional<EncodedChunk> ChunkSlot::find_encoded_chunk(const Region& cells,
                                                          ReadStatistics& statistics) const {
  if (is_compressed()) {
    statistics.decompressed_bytes += get_decoded_bytes(get_window(cells));
    return EncodedChunk{ChunkForm::compressed, {}, scope_, &frames_};
  }
  if (values_.layout == ValueLayout::constant) {
    return EncodedChunk{ChunkForm::constant, values_.bytes, scope_};
  }
  return std::nullopt;
}

void ChunkSlot::release_frame() {
  if (origin_ == Origin::unowned_frame) {
    frames_.panel_count = 0;
    loaded_cells_ = {};
  }
}

void ChunkSlot::discard_retained_frames() {
  if (origin_ == Origin::retained_frames) {
    frames_.panel_count = 0;
    loaded_cells_ = {};
  }
}

bool ChunkSlot::can_lend_chunk(const ChunkUse& use) const {
  return (values_.layout != ValueLayout::bit_planes || use.is_selected) &&
         (!use.is_visited || is_compressed()) &&
         (scope_ == ChunkScope::complete || *constraints_ == *use.constraints);
}

bool ChunkSlot::borrow_chunk(const ChunkSlot& lender, const ChunkUse& use,
                             ReadStatistics& statistics) {
  if (lender.lends_only_frame(use)) {
    // Nothing calls release_frame() before `lender` changes, so the frame is copied or decoded now.
    ChunkUse owning_use = use;
    owning_use.is_copied_once = false;
    return load_chunk({ChunkForm::compressed, {}, lender.scope_, &lender.frames_}, owning_use,
                      statistics)
        .has_value();
  }
  borrow_contents(lender);
  statistics.shared_bytes += use.requested_cells.get_cell_count() * values_.element_bytes;
  return true;
}

void ChunkSlot::borrow_frames(const ChunkSlot& lender, ChunkScope scope) {
  borrow_contents(lender);
  values_.bytes = storage_;
  if (std::exchange(scope_, scope) != scope) {
    for (Panel& panel : frames_.panels) {
      panel.lower = {};
    }
  }
}

void ChunkSlot::borrow_contents(const ChunkSlot& lender) {
  const MutableByteSpan storage = storage_;
  *this = lender;
  storage_ = storage;
  origin_ = Origin::borrowed;
}

void ChunkSlot::discard_borrowed_chunk() {
  if (origin_ == Origin::borrowed) {
    loaded_cells_ = {};
    validity_.words = nullptr;
  }
}

Status ChunkSlot::copy_cells(const Region& cells, std::byte* destination, std::int64_t row_stride,
                             ReadStatistics& statistics) {
  if (is_compressed()) {
    return decode_cells(frames_, cells, destination, row_stride, statistics);
  }
  nearcut::copy_cells(values_, region_, cells, destination, row_stride);
  return {};
}

bool ChunkSlot::copy_validity(DataType type, const Packing& packing, const Region& cells,
                              BitmapRows destination) const {
  if (type == DataType::int64) {
    return false;  // A conversion to float64 could round the values.
  }
  if (values_.layout == ValueLayout::constant && has_cells(cells)) {
    fill_bit_rows(!packing.is_missing_value(load_value(type, values_.bytes.data())), cells,
                  destination);
    return true;
  }
  const auto [minimum, maximum, background] = validity_.summary;
  if (validity_.words == nullptr || !contains_region(region_, cells) ||
      !contains_window(validity_.window, get_window(cells)) ||
      !(minimum > maximum || packing.is_range_valid(minimum, maximum))) {
    return false;
  }
  if (packing.is_missing_value(background)) {
    copy_bits(validity_.words, cells, destination);
  } else {
    fill_bit_rows(true, cells, destination);
  }
  return true;
}

Status ChunkSlot::select_cells(CellSelector& selector, const Region& cells, BitmapRows destination,
                               ReadStatistics& statistics) {
  if (is_compressed() && selection_.words == nullptr && !has_only_levels(frames_)) {
    // A visit has kept frames that may lie in the storage into which they are decoded.
    const Block bytes = allocate_padded_block(count_joined_bytes(frames_));
    const ChunkFrames frames = join_frames(frames_, bytes.data());
    frames_.panel_count = 0;
    NEARCUT_RETURN_IF_ERROR(decode_cells(
        frames, loaded_cells_, storage_.data() + get_first_cell_index(region_, loaded_cells_),
        region_.lon.size(), statistics));
  }
  if (!is_compressed()) {
    selector.select_cells(values_, region_, cells, destination);
    return {};
  }
  if (!contains_window(selection_.window, get_window(cells))) {
    selection_ = {get_window(loaded_cells_)};
  }
  const ByteSet& selected_bytes = selector.get_selected_bytes(cells.time.begin);
  if (selection_.words == nullptr || selection_.selected_bytes != selected_bytes) {
    if (origin_ == Origin::borrowed) {
      store_frames();  // Readers with the same constraint can then borrow this selection.
    }
    strips::Word* const words = get_bitmap();
    if (!select_frame_levels(frames_, selection_.window, selected_bytes, words)) {
      return make_frame_error();
    }
    selection_ = {selection_.window, selected_bytes, words};
    statistics.decompressed_bytes += get_decoded_bytes(selection_.window);
  }
  copy_bits(selection_.words, cells, destination);
  return {};
}

strips::Word* ChunkSlot::get_bitmap() const {
  return reinterpret_cast<strips::Word*>(storage_.data() + get_bitmap_offset(storage_.size()));
}

void ChunkSlot::store_frames() {
  frames_ = join_frames(frames_, storage_.data());
  origin_ = Origin::stored;
}

tl::unexpected<Error> ChunkSlot::make_frame_error() const {
  return make_error(ErrorCode::data_loss, "malformed frame in a chunk of {} bytes",
                    storage_.size());
}

void ChunkSlot::copy_bits(const strips::Word* words, const Region& cells,
                          BitmapRows destination) const {
  const std::size_t row_count = region_.time.size() * region_.lat.size();
  strips::copy_window_bits({words, row_count}, get_window(cells), destination);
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

Status ChunkSlot::decode_cells(const ChunkFrames& frames, const Region& cells,
                               std::byte* destination, std::int64_t row_stride,
                               ReadStatistics& statistics) {
  const strips::Window window = get_window(cells);
  if (!decode_frames(frames, window, destination, row_stride, get_bitmap())) {
    return make_frame_error();
  }
  if (const std::optional<FramesSummary> summary = summarize_frames(frames, type_)) {
    validity_ = {window, *summary, get_bitmap()};
  }
  statistics.decompressed_bytes += get_decoded_bytes(window);
  return {};
}

}  // namespace nearcut
