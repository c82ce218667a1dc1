#include "scan/compressed_band.h"

#include <algorithm>
#include <cstring>

#include "grid/time_segments.h"
#include "memory/arena.h"
#include "scan/chunk_sums.h"
#include "scan/strip_sums.h"
#include "storage/codec/chunk_codec.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

using strips::kStripWidth;
using strips::Word;

/// Precedes and follows the copy of a chunk.
constexpr std::size_t kCopyPaddingBytes = kCodecPaddingBytes;

const DatasetVariable& get_variable(const ScanRequest& scan, std::size_t scan_index) {
  return scan.dataset->variables[scan.variable_indices[scan_index]];
}

/// A region that wraps around the axis may start and end within a chunk on either side of its end.
std::size_t count_max_chunks(const ScanRequest& scan, std::int64_t width) {
  const std::int64_t turn_count = width / scan.dataset->grid.lon->size() + 2;
  return width / scan.dataset->layout.chunk_shape.lon + 2 * turn_count;
}

std::size_t get_copy_bytes(const ScanRequest& scan, std::int64_t width) {
  std::size_t byte_count = kCopyPaddingBytes;
  for (std::size_t index = 0; index < scan.variable_indices.size(); ++index) {
    byte_count += scan.dataset->layout.chunk_shape.lat * width *
                      get_element_bytes(get_variable(scan, index).stored_type) +
                  count_max_chunks(scan, width) * Arena::kAlignment;
  }
  return byte_count + kCopyPaddingBytes;
}

strips::Window get_window(const Region& chunk_region, const Region& cells) {
  return {shift_range(cells.lat, -chunk_region.lat.begin),
          shift_range(cells.lon, -chunk_region.lon.begin)};
}

/// Returns nothing unless the frames have the shape of the chunk and hold its requested cells.
std::optional<ChunkFrames> parse_frames(const EncodedChunk& chunk, std::size_t element_bytes,
                                        const Region& chunk_region, const Region& cells) {
  std::optional<ChunkFrames> frames = parse_chunk_frames(chunk.bytes);
  const IndexRange columns = get_window(chunk_region, cells).columns;
  if (frames && (frames->element_bytes != element_bytes ||
                 std::cmp_not_equal(frames->row_count, chunk_region.lat.size()) ||
                 std::cmp_not_equal(frames->column_count, chunk_region.lon.size()) ||
                 intersect_ranges(frames->get_columns(), columns) != columns)) {
    frames.reset();
  }
  return frames;
}

tl::unexpected<Error> make_chunk_error(const Region& chunk_region) {
  return make_error(ErrorCode::data_loss, "malformed chunk at time_index={} lat={} lon={}",
                    chunk_region.time.begin, chunk_region.lat.begin, chunk_region.lon.begin);
}

}  // namespace

struct CompressedBand::Scratch {
  Scratch(const BlockShape& shape, Arena arena) {
    const std::size_t cell_count = strips::get_chunk_sum_scratch_count(shape.lat, shape.lon);
    cells = arena.allocate_array<std::uint16_t>(cell_count + kCodecPaddingBytes).data();
    for (Word*& words : selections) {
      words = arena
                  .allocate_array<Word>(strips::get_bitmap_bytes(cell_count / kStripWidth) /
                                        sizeof(Word))
                  .data();
    }
    rows = arena.allocate_array<std::uint64_t>(shape.lat * (shape.lon / 64 + 1)).data();
    byte_count = arena.get_used_bytes();
  }

  std::uint16_t* cells;
  Word* selections[2];
  /// A bitmap of one chunk, row by row.
  std::uint64_t* rows;
  std::size_t byte_count;
};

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
  return shape.time == 1 && shape.lat <= kMaxCompressedRowCount &&
         std::cmp_greater_equal(shape.lon, kStripWidth) &&
         std::ranges::all_of(scan.variable_indices, has_stored_type) &&
         std::ranges::all_of(scan.constraints, is_selection) &&
         std::ranges::all_of(scan_indices, has_16_bits);
}

CompressedBand::CompressedBand(const ScanRequest& scan, std::span<const std::size_t> scan_indices,
                               std::int64_t lat_offset, std::int64_t max_width)
    : scan_(scan),
      scan_indices_(scan_indices),
      lat_offset_(lat_offset),
      memory_(Scratch(scan.dataset->layout.chunk_shape, Arena()).byte_count +
              get_copy_bytes(scan, max_width)),
      targets_(std::make_unique_for_overwrite<strips::StripTargets>()) {
  for (const ValueConstraint& constraint : scan.constraints) {
    selectors_.emplace_back(get_variable(scan, constraint.variable_index), constraint);
  }
  positions_.reserve(count_max_chunks(scan, max_width));
  chunks_.reserve(positions_.capacity() * scan.variable_indices.size());
}

CompressedBand::~CompressedBand() = default;

std::size_t CompressedBand::get_memory_bytes(const ScanRequest& scan, std::int64_t max_width) {
  return get_block_capacity(Scratch(scan.dataset->layout.chunk_shape, Arena()).byte_count +
                            get_copy_bytes(scan, max_width)) +
         count_max_chunks(scan, max_width) *
             (sizeof(Position) + scan.variable_indices.size() * sizeof(EncodedChunk)) +
         sizeof(strips::StripTargets) + strips::kChunkSumStackBytes;
}

CompressedBand::Scratch CompressedBand::get_scratch() const {
  return {scan_.dataset->layout.chunk_shape, Arena(memory_.get_bytes())};
}

void CompressedBand::clear_chunks() {
  positions_.clear();
  chunks_.clear();
  used_bytes_ = get_scratch().byte_count + kCopyPaddingBytes;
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

Status CompressedBand::add_chunk(const ChunkVisit& visit) {
  if (is_excluded(visit)) {
    return {};
  }
  positions_.push_back({visit.chunk_region, visit.cells, visit.column_offset});
  for (EncodedChunk chunk : visit.variables) {
    if (chunk.form != ChunkForm::compressed && !chunk.bytes.empty()) {
      if (used_bytes_ + chunk.bytes.size() + kCopyPaddingBytes > memory_.size()) {
        return make_chunk_error(visit.chunk_region);
      }
      std::memcpy(memory_.data() + used_bytes_, chunk.bytes.data(), chunk.bytes.size());
      chunk.bytes = memory_.get_bytes().subspan(used_bytes_, chunk.bytes.size());
      used_bytes_ += round_up(chunk.bytes.size(), Arena::kAlignment);
    }
    chunks_.push_back(chunk);
  }
  return {};
}

bool CompressedBand::select_variable(CellSelector& selector, const Position& position,
                                     const EncodedChunk& chunk, Word* words) {
  const strips::Window window = get_window(position.chunk_region, position.cells);
  const Scratch scratch = get_scratch();
  ByteSpan values = chunk.bytes;
  if (chunk.form == ChunkForm::compressed) {
    const auto frames = parse_frames(chunk, 1, position.chunk_region, position.cells);
    if (frames && has_only_levels(*frames)) {
      return select_frame_levels(*frames, window,
                                 selector.get_selected_bytes(position.cells.time.begin), words);
    }
    auto* const bytes = reinterpret_cast<std::byte*>(scratch.cells);
    if (!frames || !decode_frames(*frames, window, bytes, window.columns.size())) {
      return false;
    }
    values = {bytes, static_cast<std::size_t>(position.cells.get_cell_count())};
  }
  const std::int64_t row_word_count = position.chunk_region.lon.size() / 64 + 1;
  selector.select_cells({ValueLayout::plain, 1, values}, position.cells, position.cells,
                        {scratch.rows, row_word_count, window.columns.begin});
  for (std::size_t strip = window.get_first_strip(); strip < window.get_end_strip(); ++strip) {
    Word* const strip_words = words + strip * position.chunk_region.lat.size() + window.rows.begin;
    for (std::int64_t row = 0; row < window.rows.size(); ++row) {
      strip_words[row] = static_cast<Word>(scratch.rows[row * row_word_count + strip / 2] >>
                                           strip % 2 * kStripWidth);
    }
  }
  return true;
}

bool CompressedBand::select_cells(const Position& position, std::span<const EncodedChunk> chunks,
                                  bool is_exact, const Word*& selection) {
  for (std::size_t index = 0; index < selectors_.size(); ++index) {
    const EncodedChunk& chunk = chunks[scan_.constraints[index].variable_index];
    // A constant one satisfies its constraint, since add_chunk() has kept it.
    if (chunk.form == ChunkForm::constant || (is_exact && chunk.scope == ChunkScope::selection)) {
      continue;
    }
    const auto [first, added] = std::to_array(get_scratch().selections);
    if (!select_variable(selectors_[index], position, chunk,
                         selection == nullptr ? first : added)) {
      return false;
    }
    if (selection != nullptr) {
      const Region& region = position.chunk_region;
      const std::size_t word_count =
          strips::get_chunk_sum_scratch_count(region.lat.size(), region.lon.size()) / kStripWidth;
      std::transform(first, first + word_count, added, first, std::bit_and());
    }
    selection = first;
  }
  return true;
}

Status CompressedBand::accumulate_rows(std::size_t variable_index,
                                       std::span<const TargetRow> targets) {
  if (positions_.empty()) {
    return {};
  }
  const std::size_t scan_index = scan_indices_[variable_index];
  const DatasetVariable& variable = get_variable(scan_, scan_index);
  const Region& first_chunk = positions_.front().chunk_region;
  const Packing& packing = variable.get_packing(first_chunk.time.begin);
  targets_->assign_targets(targets, first_chunk.lat.begin - lat_offset_,
                           variable.stored_type == DataType::int16);
  std::uint16_t* const scratch = get_scratch().cells;
  const std::size_t variable_count = scan_.variable_indices.size();
  for (std::size_t index = 0; index < positions_.size(); ++index) {
    const Position& position = positions_[index];
    const auto chunks = std::span(chunks_).subspan(index * variable_count, variable_count);
    const EncodedChunk& chunk = chunks[scan_index];
    const bool is_compressed = chunk.form == ChunkForm::compressed;
    const std::optional<ChunkFrames> frames =
        is_compressed ? parse_frames(chunk, 2, position.chunk_region, position.cells)
                      : std::nullopt;
    const strips::Window window = get_window(position.chunk_region, position.cells);
    const Word* selection = nullptr;
    if (frames.has_value() != is_compressed ||
        !select_cells(position, chunks, chunk.scope == ChunkScope::kept_exactly, selection) ||
        !strips::sum_chunk({chunk, frames ? &*frames : nullptr, packing,
                            static_cast<std::size_t>(first_chunk.lat.size()), window,
                            position.column_offset - window.columns.begin, selection, scratch},
                           *targets_)) {
      return make_chunk_error(position.chunk_region);
    }
  }
  return {};
}

}  // namespace nearcut
