#include "ingest/shard_rewriter.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "catalog/dataset_splice.h"
#include "grid/step_copying.h"
#include "grid/time_segments.h"
#include "storage/segment_reader.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

std::size_t get_buffer_bytes(const ShardDescriptor& shard) {
  const BlockShape& shape = shard.chunk_shape;
  return shape.time * shape.lat * get_row_stride(shape.lon) * get_element_bytes(shard.type);
}

Status read_region(RegionReader& reader, const Region& region, std::byte* destination,
                   std::size_t step_bytes) {
  NEARCUT_RETURN_IF_ERROR(reader.open_region(region));
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    NEARCUT_RETURN_IF_ERROR(reader.read_rows(time_index, region.lat, {&destination, 1}));
    destination += step_bytes;
  }
  return {};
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

std::size_t ShardRewriter::get_memory_bytes(const ShardDescriptor& target) const {
  const ChunkGrid chunks(target.region, target.chunk_shape);
  const Region cells =
      intersect_regions(chunks.get_chunk_region(chunks.get_position(0)), target.region);
  return get_writer_memory_bytes(target) + get_block_capacity(get_buffer_bytes(target)) +
         get_reader_memory_bytes({base_, {target.key.variable_index}}, cells) +
         get_reader_memory_bytes({upload_, {target.key.variable_index}}, cells);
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

std::vector<ShardRewriter::SourceRange> ShardRewriter::list_sources(std::size_t variable_index,
                                                                    IndexRange time) const {
  std::vector<SourceRange> sources;
  for (std::int64_t time_index = time.begin; time_index < time.end; ++time_index) {
    SourceRange source = find_source(variable_index, time_index);
    if (!sources.empty() && sources.back().dataset == source.dataset &&
        sources.back().time.end == source.time.begin) {
      ++sources.back().time.end;
    } else {
      sources.push_back(std::move(source));
    }
  }
  return sources;
}

Status ShardRewriter::write_cells(const TimeExtent& extent, ShardWriter& writer) const {
  const ShardDescriptor& target = writer.get_descriptor();
  const std::size_t variable_index = target.key.variable_index;
  ReadContext context;
  std::map<std::shared_ptr<const Dataset>, std::unique_ptr<RegionReader>> readers;
  for (const auto& dataset : {base_, upload_}) {
    readers[dataset] = create_replica_reader(replicas_, {dataset, {variable_index}}, context);
  }
  const Block buffer(get_buffer_bytes(target));
  const ChunkGrid chunks(target.region, target.chunk_shape);
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
    const Region cells =
        intersect_regions(chunks.get_chunk_region(chunks.get_position(index)), target.region);
    const std::int64_t row_stride = get_row_stride(cells.lon.size());
    const std::int64_t time_stride = cells.lat.size() * row_stride;
    const std::size_t step_bytes = time_stride * get_element_bytes(target.type);
    std::byte* destination = buffer.data();
    for (const auto& [dataset, time] :
         list_sources(variable_index, shift_range(cells.time, -extent.stored_offset))) {
      if (dataset) {
        Status status =
            read_region(*readers[dataset], {time, cells.level_index, cells.lat, cells.lon},
                        destination, step_bytes);
        if (!status && dataset == upload_ &&
            status.error().code == ErrorCode::unreadable_segments) {
          status.error().code = ErrorCode::not_found;
        }
        NEARCUT_RETURN_IF_ERROR(status);
      } else {
        std::memset(destination, 0, time.size() * step_bytes);
      }
      destination += time.size() * step_bytes;
    }
    NEARCUT_RETURN_IF_ERROR(writer.add_cells(cells, {buffer.data(), row_stride, time_stride}));
  }
  return {};
}

}  // namespace nearcut
