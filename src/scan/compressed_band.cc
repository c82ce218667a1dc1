#include "scan/compressed_band.h"

#include <algorithm>
#include <cstring>

#include "grid/time_segments.h"
#include "storage/codec/chunk_codec.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

using strips::kStripWidth;
using strips::Word;

const DatasetVariable& get_variable(const ScanRequest& scan, std::size_t scan_index) {
  return scan.dataset->variables[scan.variable_indices[scan_index]];
}

/// A region that wraps around the axis may start and end within a chunk on either side of its end.
std::size_t count_max_strips(const ScanRequest& scan, std::int64_t width) {
  const std::int64_t turn_count = width / scan.dataset->grid.lon->size() + 2;
  return width / kStripWidth + width / scan.dataset->layout.chunk_shape.lon + 4 * turn_count;
}

std::size_t count_chunk_words(const ScanRequest& scan) {
  const BlockShape& shape = scan.dataset->layout.chunk_shape;
  return shape.lat * divide_rounding_up(shape.lon, kStripWidth);
}

strips::Window get_window(const ChunkVisit& visit) {
  return {shift_range(visit.cells.lat, -visit.chunk_region.lat.begin),
          shift_range(visit.cells.lon, -visit.chunk_region.lon.begin)};
}

/// Returns true if the frames have the shape of the chunk and hold its requested cells.
bool has_requested_cells(const ChunkFrames* frames, std::size_t element_bytes,
                         const ChunkVisit& visit) {
  const IndexRange columns = get_window(visit).columns;
  return frames != nullptr && frames->element_bytes == element_bytes &&
         std::cmp_equal(frames->row_count, visit.chunk_region.lat.size()) &&
         std::cmp_equal(frames->column_count, visit.chunk_region.lon.size()) &&
         intersect_ranges(frames->get_columns(), columns) == columns;
}

}  // namespace

void CompressedBand::Arrays::allocate(const ScanRequest& scan,
                                      std::span<const std::size_t> scan_indices,
                                      std::int64_t max_width, Arena& arena) {
  const BlockShape& shape = scan.dataset->layout.chunk_shape;
  const std::size_t word_count = count_chunk_words(scan);
  cells = arena.allocate_array<std::uint16_t>(word_count * kStripWidth + kCodecPaddingBytes).data();
  for (Word*& words : selections) {
    words = arena.allocate_array<Word>(strips::get_bitmap_bytes(word_count) / sizeof(Word)).data();
  }
  selected_rows = arena.allocate_array<std::uint64_t>(shape.lat * (shape.lon / 64 + 1)).data();
  bands.clear();
  for (const std::size_t index : scan_indices) {
    bands.emplace_back(get_variable(scan, index).stored_type, shape.lat,
                       count_max_strips(scan, max_width), max_width, arena);
  }
}

bool CompressedBand::supports_scan(const ScanRequest& scan,
                                   std::span<const std::size_t> scan_indices) {
  const Dataset& dataset = *scan.dataset;
  const BlockShape& shape = dataset.layout.chunk_shape;
  const auto has_stored_type = [&](std::size_t variable_index) {
    return std::ranges::all_of(dataset.extents, [&](const TimeExtent& extent) {
      return find_stored_type(dataset, extent, variable_index) ==
             dataset.variables[variable_index].stored_type;
    });
  };
  const auto is_selection = [&](const ValueConstraint& constraint) {
    return constraint.is_only_use &&
           get_element_bytes(get_variable(scan, constraint.variable_index).stored_type) == 1;
  };
  const auto has_16_bits = [&](std::size_t scan_index) {
    return get_element_bytes(get_variable(scan, scan_index).stored_type) == 2;
  };
  return shape.time == 1 && shape.lat <= strips::kMaxBandRowCount &&
         std::cmp_greater_equal(shape.lon, kStripWidth) &&
         std::ranges::all_of(scan.variable_indices, has_stored_type) &&
         std::ranges::all_of(scan.constraints, is_selection) &&
         std::ranges::all_of(scan_indices, has_16_bits);
}

CompressedBand::CompressedBand(const ScanRequest& scan, std::span<const std::size_t> scan_indices,
                               std::int64_t lat_offset, std::int64_t max_width)
    : scan_(scan), scan_indices_(scan_indices), lat_offset_(lat_offset), max_width_(max_width) {
  for (const ValueConstraint& constraint : scan.constraints) {
    selectors_.emplace_back(get_variable(scan, constraint.variable_index), constraint);
  }
  Arena arena;
  arrays_.allocate(scan, scan_indices, max_width, arena);
  memory_ = Block(arena.get_used_bytes());
}

std::size_t CompressedBand::get_memory_bytes(const ScanRequest& scan,
                                             std::span<const std::size_t> scan_indices,
                                             std::int64_t max_width) {
  Arena arena;
  Arrays().allocate(scan, scan_indices, max_width, arena);
  return get_block_capacity(arena.get_used_bytes()) + strips::kBandStackBytes;
}

void CompressedBand::clear_chunks() {
  Arena arena(memory_.get_bytes());
  arrays_.allocate(scan_, scan_indices_, max_width_, arena);
}

bool CompressedBand::is_excluded(const ChunkVisit& visit) {
  for (std::size_t index = 0; index < selectors_.size(); ++index) {
    const EncodedChunk& chunk = visit.variables[scan_.constraints[index].variable_index];
    if (chunk.form == ChunkForm::constant && !chunk.bytes.empty() &&
        !selectors_[index].get_selected_bytes(
            visit.cells.time.begin)[static_cast<std::uint8_t>(chunk.bytes.front())]) {
      return true;
    }
  }
  return false;
}

bool CompressedBand::select_variable(CellSelector& selector, const ChunkVisit& visit,
                                     const EncodedChunk& chunk, Word* words) {
  const strips::Window window = get_window(visit);
  // The selector reads beyond the values.
  const MutableByteSpan values(reinterpret_cast<std::byte*>(arrays_.cells),
                               visit.cells.get_cell_count());
  if (chunk.form == ChunkForm::cropped) {
    std::memcpy(values.data(), chunk.bytes.data(), values.size());
  } else if (const ChunkFrames* frames = chunk.frames; !has_requested_cells(frames, 1, visit)) {
    return false;
  } else if (has_only_levels(*frames)) {
    return select_frame_levels(*frames, window, selector.get_selected_bytes(visit.cells.time.begin),
                               words);
  } else if (!decode_frames(*frames, window, values.data(), window.columns.size())) {
    return false;
  }
  const std::int64_t row_word_count = visit.chunk_region.lon.size() / 64 + 1;
  selector.select_cells({ValueLayout::plain, 1, values}, visit.cells, visit.cells,
                        {arrays_.selected_rows, row_word_count, window.columns.begin});
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    Word* const strip_words = words + strip * visit.chunk_region.lat.size() + window.rows.begin;
    for (std::int64_t row = 0; row < window.rows.size(); ++row) {
      strip_words[row] = static_cast<Word>(
          arrays_.selected_rows[row * row_word_count + strip / 2] >> strip % 2 * kStripWidth);
    }
  }
  return true;
}

bool CompressedBand::select_cells(const ChunkVisit& visit, bool is_exact, const Word*& selection) {
  const auto [first, added] = arrays_.selections;
  for (std::size_t index = 0; index < selectors_.size(); ++index) {
    const EncodedChunk& chunk = visit.variables[scan_.constraints[index].variable_index];
    if (chunk.form == ChunkForm::constant && chunk.bytes.empty() && !is_exact) {
      return false;
    }
    // A constant one satisfies its constraint unless is_excluded().
    if (chunk.form == ChunkForm::constant || (is_exact && chunk.scope == ChunkScope::selection)) {
      continue;
    }
    if (!select_variable(selectors_[index], visit, chunk, selection == nullptr ? first : added)) {
      return false;
    }
    if (selection != nullptr) {
      std::transform(first, first + count_chunk_words(scan_), added, first, std::bit_and());
    }
    selection = first;
  }
  return true;
}

Status CompressedBand::add_chunk(const ChunkVisit& visit) {
  if (is_excluded(visit)) {
    return {};
  }
  const auto is_exact = [&](std::size_t index) {
    return visit.variables[index].scope == ChunkScope::kept_exactly;
  };
  const Word* selection = nullptr;
  bool is_valid = select_cells(visit, std::ranges::all_of(scan_indices_, is_exact), selection);
  const strips::Window window = get_window(visit);
  first_index_ = visit.chunk_region.lat.begin - lat_offset_;
  for (std::size_t column = 0; column < scan_indices_.size() && is_valid; ++column) {
    const EncodedChunk& chunk = visit.variables[scan_indices_[column]];
    const Packing& packing =
        get_variable(scan_, scan_indices_[column]).get_packing(visit.cells.time.begin);
    is_valid =
        (chunk.form != ChunkForm::compressed || has_requested_cells(chunk.frames, 2, visit)) &&
        arrays_.bands[column].add_chunk({chunk, packing, window,
                                         visit.column_offset - window.columns.begin, selection,
                                         arrays_.cells});
  }
  return is_valid
             ? Status()
             : make_error(ErrorCode::data_loss, "malformed chunk at time_index={} lat={} lon={}",
                          visit.cells.time.begin, visit.cells.lat.begin, visit.cells.lon.begin);
}

void CompressedBand::accumulate_rows(std::size_t variable_index, std::span<const Tap> taps,
                                     const RowSums& sums, bool is_continued) {
  const std::int64_t first_row = taps.empty() ? 0 : taps.front().source_index - first_index_;
  arrays_.bands[variable_index].accumulate_rows(first_row, taps, sums, is_continued);
}

bool CompressedBand::mask_rows(std::size_t variable_index, IndexRange lat, std::int32_t stored_zero,
                               MaskedRows& rows) {
  return arrays_.bands[variable_index].mask_rows(lat.begin - first_index_, lat.size(), stored_zero,
                                                 rows);
}

}  // namespace nearcut
