#include "storage/shard_conversion.h"

#include "base/hash.h"
#include "storage/shard_chunks.h"
#include "storage/shard_writer.h"

namespace nearcut {
namespace {

using ChunkHandler = std::function<Status(const Region& cells, const CellView& values)>;

/// Passes each chunk to `handle_chunk`, and returns the CRC-32C of all cells.
Result<std::uint32_t> read_all_chunks(const ShardCellReader& reader,
                                      const ChunkHandler& handle_chunk) {
  const ShardDescriptor& descriptor = reader.get_metadata().descriptor;
  const ChunkGrid& grid = reader.get_metadata().grid;
  const Block values(descriptor.get_chunk_bytes());
  std::uint32_t checksum = 0;
  for (std::int64_t index = 0; index < grid.get_chunk_count(); ++index) {
    const Region cells = intersect_regions(grid.get_chunk_region(grid.get_stored_position(index)),
                                           descriptor.region);
    NEARCUT_RETURN_IF_ERROR(reader.read_cells(cells, values.data()));
    checksum = compute_crc32c(
        values.get_bytes().first(cells.get_cell_count() * get_element_bytes(descriptor.type)),
        checksum);
    NEARCUT_RETURN_IF_ERROR(handle_chunk(cells, make_dense_view(values.data(), cells)));
  }
  return checksum;
}

/// Returns the checksum of the cells.
Result<std::uint32_t> write_shard(ShardInput source, const std::optional<LayerRule>& rule,
                                  ShardInput quality, StagedShard& target) {
  NEARCUT_ASSIGN_OR_RETURN(const auto reader, ShardCellReader::open(std::move(source)));
  const ShardDescriptor& descriptor = reader.get_metadata().descriptor;
  std::optional<ShardCellReader> quality_reader;
  if (rule) {
    NEARCUT_ASSIGN_OR_RETURN(quality_reader, ShardCellReader::open(std::move(quality)));
  }
  const Block qualities(get_cell_count(descriptor.chunk_shape));
  NEARCUT_ASSIGN_OR_RETURN(
      auto writer, ShardWriter::create(descriptor, target.get_output(), target.get_spool(), rule));
  const auto add_chunk = [&](const Region& cells, const CellView& values) -> Status {
    if (quality_reader) {
      NEARCUT_RETURN_IF_ERROR(quality_reader->read_cells(cells, qualities.data()));
    }
    return writer.add_cells(cells, values, make_dense_view(qualities.data(), cells));
  };
  NEARCUT_ASSIGN_OR_RETURN(const std::uint32_t checksum, read_all_chunks(reader, add_chunk));
  NEARCUT_RETURN_IF_ERROR(writer.finish());
  return checksum;
}

}  // namespace

Status convert_shard(ShardInput source, const std::optional<LayerRule>& rule, ShardInput quality,
                     StagedShard& target) {
  NEARCUT_ASSIGN_OR_RETURN(const std::uint32_t expected,
                           write_shard(std::move(source), rule, std::move(quality), target));
  NEARCUT_RETURN_IF_ERROR(target.seal());
  NEARCUT_ASSIGN_OR_RETURN(const auto reader, ShardCellReader::open(target.get_input()));
  NEARCUT_ASSIGN_OR_RETURN(const std::uint32_t actual,
                           read_all_chunks(reader, [](auto&, auto&) { return Status(); }));
  if (actual != expected) {
    return make_error(ErrorCode::internal,
                      "the cells of the converted shard [{}] have crc32c={:08x}, expected {:08x}",
                      format_shard_key(target.get_key()), actual, expected);
  }
  return {};
}

std::size_t get_conversion_memory_bytes(const ShardDescriptor& descriptor) {
  return get_writer_memory_bytes(descriptor) + 2 * ShardCellReader::get_memory_bytes(descriptor) +
         2 * get_block_capacity(descriptor.get_chunk_bytes());
}

}  // namespace nearcut
