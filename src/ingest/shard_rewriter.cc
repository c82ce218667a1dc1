#include "ingest/shard_rewriter.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "catalog/records/dataset_splice.h"
#include "grid/step_copying.h"
#include "grid/time_segments.h"
#include "scan/segment_reader.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// Holds a dense chunk, and the row padding with which a reader delivers one step.
std::size_t get_buffer_bytes(const ShardDescriptor& shard) {
  const BlockShape& shape = shard.chunk_shape;
  return shape.lat * ((shape.time - 1) * shape.lon + get_row_stride(shape.lon)) *
         get_element_bytes(shard.type);
}

/// Returns the cells of all time steps of `shard` at the position of one chunk.
Region get_chunk_column(const ShardDescriptor& shard, const ChunkPosition& position) {
  Region column = ChunkGrid(shard.region, shard.chunk_shape).get_chunk_region(position);
  column.time = shard.region.time;
  return intersect_regions(column, shard.region);
}

}  // namespace

ShardRewriter::ShardRewriter(ReplicaSources replicas, const IngestAttempt& attempt, Dataset base)
    : replicas_(std::move(replicas)), attempt_(attempt) {
  adopt_variables(base, attempt.dataset->variables);
  base_ = std::make_shared<const Dataset>(std::move(base));
  Dataset upload = *attempt.dataset;
  upload.extents = {attempt.extent};
  upload.free_segment_time = 0;
  upload_ = std::make_shared<const Dataset>(std::move(upload));
  const auto& edges = attempt.record.change().uploaded_step_edges();
  std::int64_t upload_index = attempt.extent.time.begin;
  for (int index = 0; index + 1 < edges.size(); index += 2) {
    const IndexRange steps{edges[index], edges[index + 1]};
    uploaded_ranges_.emplace_back(steps, std::exchange(upload_index, upload_index + steps.size()));
  }
}

std::size_t ShardRewriter::get_memory_bytes(const TimeExtent& extent,
                                            const ShardDescriptor& target) const {
  const ChunkGrid chunks(target.region, target.chunk_shape);
  const Region cells = get_chunk_column(target, chunks.get_position(0));
  return get_writer_memory_bytes(target) + get_block_capacity(get_buffer_bytes(target)) +
         2 * list_sources(extent, target).size() * sizeof(SourceRange) +
         std::max(get_reader_memory_bytes({base_, {target.key.variable_index}}, cells),
                  get_reader_memory_bytes({upload_, {target.key.variable_index}}, cells));
}

ShardRewriter::SourceRange ShardRewriter::find_source(std::size_t variable_index,
                                                      std::int64_t time_index) const {
  const Dataset& dataset = *attempt_.dataset;
  if (is_absent_packing(dataset.variables[variable_index].get_packing(time_index))) {
    return {nullptr, {time_index, time_index + 1}};
  }
  const auto range = std::ranges::partition_point(
      uploaded_ranges_, [&](const auto& entry) { return entry.first.end <= time_index; });
  if (range != uploaded_ranges_.end() && range->first.contains(time_index) &&
      find_stored_type(dataset, attempt_.extent, variable_index)) {
    return {upload_, shift_range({0, 1}, range->second + time_index - range->first.begin)};
  }
  const std::int64_t index =
      find_nearest_step(base_->grid.time->values, get_time_value(dataset, time_index));
  return {base_, shift_range({0, 1}, base_->omitted_step_count + index)};
}

std::vector<ShardRewriter::SourceRange> ShardRewriter::list_sources(
    const TimeExtent& extent, const ShardDescriptor& target) const {
  const IndexRange time = shift_range(target.region.time, -extent.stored_offset);
  std::vector<SourceRange> sources;
  for (std::int64_t time_index = time.begin; time_index < time.end; ++time_index) {
    SourceRange source = find_source(target.key.variable_index, time_index);
    if (!sources.empty() && sources.back().dataset == source.dataset &&
        sources.back().time.end == source.time.begin) {
      ++sources.back().time.end;
    } else {
      sources.push_back(std::move(source));
    }
  }
  return sources;
}

Status ShardRewriter::copy_steps(const SourceRange& source, const Region& cells, std::byte* buffer,
                                 ShardWriter& writer) const {
  const ShardDescriptor& target = writer.get_descriptor();
  ReadContext context;
  std::unique_ptr<RegionReader> reader;
  if (source.dataset) {
    reader =
        create_replica_reader(replicas_, {source.dataset, {target.key.variable_index}}, context);
    NEARCUT_RETURN_IF_ERROR(
        reader->open_region({source.time, cells.level_index, cells.lat, cells.lon}));
  }
  const std::int64_t chunk_depth = target.chunk_shape.time;
  const std::int64_t row_stride = cells.lon.size();
  const std::size_t row_bytes = row_stride * get_element_bytes(target.type);
  const std::size_t padded_row_bytes = get_row_stride(row_stride) * get_element_bytes(target.type);
  const std::int64_t time_stride = cells.lat.size() * row_stride;
  const std::size_t step_bytes = time_stride * get_element_bytes(target.type);
  for (std::int64_t index = cells.time.begin; index < cells.time.end; ++index) {
    Region chunk = cells;
    chunk.time =
        intersect_ranges(get_block_cells(index / chunk_depth, chunk_depth), target.region.time);
    std::byte* const destination = buffer + (index - chunk.time.begin) * step_bytes;
    if (reader) {
      NEARCUT_RETURN_IF_ERROR(reader->read_rows(source.time.begin + index - cells.time.begin,
                                                cells.lat, {&destination, 1}));
      for (std::int64_t row = 1; row < cells.lat.size(); ++row) {
        std::memmove(destination + row * row_bytes, destination + row * padded_row_bytes,
                     row_bytes);
      }
    } else {
      std::memset(destination, 0, step_bytes);
    }
    if (index + 1 == chunk.time.end) {
      NEARCUT_RETURN_IF_ERROR(writer.add_cells(chunk, {buffer, row_stride, time_stride}));
    }
  }
  return {};
}

Status ShardRewriter::write_cells(const TimeExtent& extent, ShardWriter& writer) const {
  const ShardDescriptor& target = writer.get_descriptor();
  const std::vector<SourceRange> sources = list_sources(extent, target);
  const Block buffer(get_buffer_bytes(target));
  const ChunkGrid chunks(target.region, target.chunk_shape);
  const std::int64_t chunks_per_column =
      find_blocks(target.region.time, target.chunk_shape.time).size();
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); index += chunks_per_column) {
    Region cells = get_chunk_column(target, chunks.get_stored_position(index));
    for (const SourceRange& source : sources) {
      cells.time.end = cells.time.begin + source.time.size();
      Status status = copy_steps(source, cells, buffer.data(), writer);
      if (!status && source.dataset == upload_ &&
          status.error().code == ErrorCode::unreadable_segments) {
        status.error().code = ErrorCode::not_found;
      }
      NEARCUT_RETURN_IF_ERROR(status);
      cells.time.begin = cells.time.end;
    }
  }
  return {};
}

}  // namespace nearcut
