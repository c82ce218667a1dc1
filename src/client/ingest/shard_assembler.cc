#include "client/ingest/shard_assembler.h"

#include <cstring>

#include "sources/series/chunk_task.h"

namespace nearcut {
namespace {

/// Keeps a slab in the processor's cache until it is compressed.
constexpr std::int64_t kMaxSlabCellCount = 256 * 1024;
constexpr std::size_t kBatchPieceCount = 128;

/// Returns the row-major index in `region` of a cell in dataset indices.
std::int64_t get_cell_index(const Region& region, std::int64_t time, std::int64_t lat,
                            std::int64_t lon) {
  return ((time - region.time.begin) * region.lat.size() + lat - region.lat.begin) *
             region.lon.size() +
         lon - region.lon.begin;
}

MutableByteSpan reserve_block_bytes(Block& block, std::size_t byte_count) {
  if (block.size() < byte_count) {
    block = Block(byte_count);
  }
  return block.get_bytes().first(byte_count);
}

/// Returns slabs whose chunks follow each other in the order of ChunkGrid::get_stored_position().
std::vector<Region> list_stored_slabs(const Region& region, const BlockShape& chunk_shape) {
  Region first_step = region;
  first_step.time.end = region.time.begin + 1;
  const ChunkGrid columns(first_step, chunk_shape);
  std::vector<Region> slabs;
  for (std::int64_t index = 0; index < columns.get_chunk_count(); ++index) {
    Region column =
        intersect_regions(columns.get_chunk_region(columns.get_stored_position(index)), region);
    column.time = region.time;
    std::ranges::copy(split_into_slabs(column, chunk_shape, kMaxSlabCellCount),
                      std::back_inserter(slabs));
  }
  return slabs;
}

}  // namespace

Result<bool> ShardAssembler::add_cells(const Region& region, ByteSpan values) {
  const std::lock_guard lock(mutex_);
  NEARCUT_RETURN_IF_ERROR(values_.write_at(cell_count_ * element_bytes_, values));
  pieces_.push_back({region, cell_count_});
  if (pieces_.size() == kBatchPieceCount) {
    NEARCUT_RETURN_IF_ERROR(spill_pieces());
  }
  cell_count_ += region.get_cell_count();
  return cell_count_ == region_.get_cell_count();
}

Status ShardAssembler::spill_pieces() {
  const ByteSpan bytes = std::as_bytes(std::span(pieces_));
  NEARCUT_RETURN_IF_ERROR(spilled_pieces_.write_at(batch_bounds_.size() * bytes.size(), bytes));
  Region& bounds = batch_bounds_.emplace_back(pieces_.front().region);
  for (const Piece& piece : pieces_) {
    for (const auto axis : {&Region::time, &Region::lat, &Region::lon}) {
      IndexRange& range = bounds.*axis;
      range = {std::min(range.begin, (piece.region.*axis).begin),
               std::max(range.end, (piece.region.*axis).end)};
    }
  }
  pieces_.clear();
  return {};
}

Status ShardAssembler::move_cells(ShardWriter& writer, const ShardCellReader* quality) {
  Block slab_values;
  Block slab_quality;
  for (const Region& slab : list_stored_slabs(region_, writer.get_descriptor().chunk_shape)) {
    reserve_block_bytes(slab_values, slab.get_cell_count() * element_bytes_);
    NEARCUT_RETURN_IF_ERROR(copy_slab(slab, slab_values.data()));
    if (quality != nullptr) {
      NEARCUT_RETURN_IF_ERROR(quality->read_cells(
          slab, reserve_block_bytes(slab_quality, slab.get_cell_count()).data()));
    }
    NEARCUT_RETURN_IF_ERROR(writer.add_cells(slab, make_dense_view(slab_values.data(), slab),
                                             make_dense_view(slab_quality.data(), slab)));
  }
  values_.clear();
  spilled_pieces_.clear();
  return {};
}

Status ShardAssembler::copy_slab(const Region& slab, std::byte* slab_values) {
  const auto copy_pieces = [&](std::span<const Piece> pieces) -> Status {
    for (const Piece& piece : pieces) {
      if (!intersect_regions(piece.region, slab).empty()) {
        NEARCUT_RETURN_IF_ERROR(copy_piece(piece, slab, slab_values));
      }
    }
    return {};
  };
  std::vector<Piece> batch;
  for (std::size_t index = 0; index < batch_bounds_.size(); ++index) {
    if (!intersect_regions(batch_bounds_[index], slab).empty()) {
      batch.resize(kBatchPieceCount);
      const MutableByteSpan bytes = std::as_writable_bytes(std::span(batch));
      NEARCUT_RETURN_IF_ERROR(spilled_pieces_.read_at(index * bytes.size(), bytes));
      NEARCUT_RETURN_IF_ERROR(copy_pieces(batch));
    }
  }
  return copy_pieces(pieces_);
}

Status ShardAssembler::copy_piece(const Piece& piece, const Region& slab, std::byte* slab_values) {
  const auto [time, level_index, lat, lon] = intersect_regions(piece.region, slab);
  for (std::int64_t step = time.begin; step < time.end; ++step) {
    NEARCUT_RETURN_IF_ERROR(
        copy_rows((piece.first_index + get_cell_index(piece.region, step, lat.begin, lon.begin)) *
                      element_bytes_,
                  lon.size() * element_bytes_, piece.region.lon.size() * element_bytes_, lat.size(),
                  slab_values + get_cell_index(slab, step, lat.begin, lon.begin) * element_bytes_,
                  slab.lon.size() * element_bytes_));
  }
  return {};
}

Status ShardAssembler::copy_rows(std::uint64_t offset, std::size_t row_bytes,
                                 std::size_t row_stride_bytes, std::int64_t row_count,
                                 std::byte* destination, std::size_t destination_stride_bytes) {
  ByteSpan source;
  for (; row_count > 0; --row_count) {
    if (source.size() < row_bytes) {
      source = values_.find_page_bytes(offset);
    }
    if (source.size() < row_bytes) {
      // The row crosses a page, or it is spilled, and then one read call takes all remaining rows.
      const MutableByteSpan buffer = reserve_block_bytes(
          read_buffer_, (source.empty() ? row_count - 1 : 0) * row_stride_bytes + row_bytes);
      NEARCUT_RETURN_IF_ERROR(values_.read_at(offset, buffer));
      source = buffer;
    }
    std::memcpy(destination, source.data(), row_bytes);
    source = source.subspan(std::min(source.size(), row_stride_bytes));
    offset += row_stride_bytes;
    destination += destination_stride_bytes;
  }
  return {};
}

}  // namespace nearcut
