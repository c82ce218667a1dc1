#include "ingest/shard_rewriter.h"

#include <algorithm>
#include <cstring>

#include "catalog/records/dataset_splice.h"
#include "grid/step_copying.h"
#include "grid/swath/granule_page.h"
#include "grid/time_segments.h"
#include "scan/segment_reader.h"
#include "storage/swath_fill.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// Holds a dense chunk, and the row padding with which a reader delivers one step.
std::size_t get_buffer_bytes(const BlockShape& shape, DataType type) {
  return shape.lat * ((shape.time - 1) * shape.lon + get_row_stride(shape.lon)) *
         get_element_bytes(type);
}

/// Returns the cells of all time steps of `shard` at the position of one chunk.
Region get_chunk_column(const ShardDescriptor& shard, const ChunkPosition& position) {
  Region column = ChunkGrid(shard.region, shard.chunk_shape).get_chunk_region(position);
  column.time = shard.region.time;
  return intersect_regions(column, shard.region);
}

bool may_have_pixels(const GranulePage& page, const Region& cells) {
  return std::ranges::any_of(page.footprints, [&](const Footprint& footprint) {
    return !intersect_ranges(footprint.rows, cells.lat).empty() &&
           !intersect_ranges(footprint.columns, cells.lon).empty();
  });
}

}  // namespace

/// Reads the chunks of one variable, column by column and in order of time.
class ShardRewriter::ColumnReader {
 public:
  ColumnReader(const ShardRewriter& rewriter, const TimeExtent& extent,
               const ShardDescriptor& target, std::size_t variable_index)
      : rewriter_(rewriter),
        variable_index_(variable_index),
        type_(rewriter.base_->variables[variable_index].stored_type),
        first_time_index_(target.region.time.begin),
        has_small_replies_(rewriter.needs_small_replies(extent, target)),
        sources_(rewriter.list_sources(extent, target, variable_index)),
        buffer_(get_buffer_bytes(target.chunk_shape, type_)) {}

  /// The result is valid until the next call.
  Result<CellView> read_chunk(const Region& cells) {
    begin_chunk(cells);
    const CellView view = make_dense_view(buffer_.data(), cells);
    const std::size_t step_bytes = view.time_stride * get_element_bytes(type_);
    for (std::int64_t step = 0; step < cells.time.size(); ++step) {
      Status status = read_step(cells, buffer_.data() + step * step_bytes, step_bytes);
      if (!status && std::prev(next_source_)->dataset == rewriter_.upload_ &&
          status.error().code == ErrorCode::unreadable_segments) {
        status.error().code = ErrorCode::not_found;
      }
      NEARCUT_RETURN_IF_ERROR(status);
    }
    return view;
  }

  /// Takes the place of read_chunk() for a chunk of one time step.
  void skip_chunk(const Region& cells) {
    begin_chunk(cells);
    take_step();
  }

 private:
  void begin_chunk(const Region& cells) {
    if (cells.time.begin == first_time_index_) {
      next_source_ = sources_.begin();
      unread_time_ = {};
    }
  }

  /// Returns the index of the next step in its source.
  std::int64_t take_step() {
    if (unread_time_.empty()) {
      unread_time_ = next_source_++->time;
      reader_.reset();
    }
    return unread_time_.begin++;
  }

  Status read_step(const Region& cells, std::byte* destination, std::size_t step_bytes) {
    const std::int64_t time_index = take_step();
    const std::shared_ptr<const Dataset>& source = std::prev(next_source_)->dataset;
    if (!source) {
      std::memset(destination, 0, step_bytes);
      return {};
    }
    if (!reader_) {
      reader_ = create_replica_reader(rewriter_.replicas_, {source, {variable_index_}}, context_);
      const Region region{{time_index, unread_time_.end}, cells.level_index, cells.lat, cells.lon};
      reader_->set_local_region(has_small_replies_ ? region : Region());
      NEARCUT_RETURN_IF_ERROR(reader_->open_region(region));
    }
    NEARCUT_RETURN_IF_ERROR(reader_->read_rows(time_index, cells.lat, {&destination, 1}));
    const std::size_t row_bytes = cells.lon.size() * get_element_bytes(type_);
    const std::size_t padded_bytes = get_row_stride(cells.lon.size()) * get_element_bytes(type_);
    for (std::int64_t row = 1; row < cells.lat.size(); ++row) {
      std::memmove(destination + row * row_bytes, destination + row * padded_bytes, row_bytes);
    }
    return {};
  }

  const ShardRewriter& rewriter_;
  const std::size_t variable_index_;
  const DataType type_;
  const std::int64_t first_time_index_;
  const bool has_small_replies_;
  const std::vector<SourceRange> sources_;
  const Block buffer_;
  std::vector<SourceRange>::const_iterator next_source_;
  /// The steps of the current source that remain.
  IndexRange unread_time_;
  ReadContext context_;
  std::unique_ptr<RegionReader> reader_;
};

ShardRewriter::ShardRewriter(ReplicaSources replicas, const IngestAttempt& attempt, Dataset base,
                             std::size_t preferred_memory_bytes)
    : replicas_(std::move(replicas)),
      attempt_(attempt),
      preferred_memory_bytes_(preferred_memory_bytes) {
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
  return compute_memory_bytes(extent, target, needs_small_replies(extent, target));
}

bool ShardRewriter::needs_small_replies(const TimeExtent& extent,
                                        const ShardDescriptor& target) const {
  return compute_memory_bytes(extent, target, /*has_small_replies=*/false) >
         preferred_memory_bytes_;
}

std::size_t ShardRewriter::compute_memory_bytes(const TimeExtent& extent,
                                                const ShardDescriptor& target,
                                                bool has_small_replies) const {
  const ChunkGrid chunks(target.region, target.chunk_shape);
  const Region cells = get_chunk_column(target, chunks.get_position(0));
  const Region local_cells = has_small_replies ? cells : Region();
  const auto get_column_bytes = [&](std::size_t index) {
    const DataType type = base_->variables[index].stored_type;
    return get_block_capacity(get_buffer_bytes(target.chunk_shape, type)) +
           2 * list_sources(extent, target, index).size() * sizeof(SourceRange) +
           std::max(get_reader_memory_bytes({base_, {index}}, cells, local_cells),
                    get_reader_memory_bytes({upload_, {index}}, cells, local_cells));
  };
  const auto rule = choose_layer_rule(*attempt_.dataset, target.key.variable_index, extent);
  return get_writer_memory_bytes(target) + get_column_bytes(target.key.variable_index) +
         (rule ? get_column_bytes(rule->quality_variable_index) : 0);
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
    const TimeExtent& extent, const ShardDescriptor& target, std::size_t variable_index) const {
  const IndexRange time = shift_range(target.region.time, -extent.stored_offset);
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
  const Dataset& dataset = *attempt_.dataset;
  ColumnReader values(*this, extent, target, target.key.variable_index);
  std::optional<ColumnReader> qualities;
  if (const std::optional<LayerRule> rule = writer.get_layer_rule()) {
    qualities.emplace(*this, extent, target, rule->quality_variable_index);
  }
  const ChunkGrid chunks(target.region, target.chunk_shape);
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
    const ChunkPosition position = chunks.get_stored_position(index);
    const Region cells = intersect_regions(chunks.get_chunk_region(position), target.region);
    if (const std::int64_t step = cells.time.begin - extent.stored_offset;
        is_swath(dataset) && !may_have_pixels(get_granule_page(dataset, step), cells)) {
      values.skip_chunk(cells);
      NEARCUT_RETURN_IF_ERROR(writer.add_constant_chunk(
          position, get_swath_fill_bits(dataset.variables[target.key.variable_index], step)));
      continue;
    }
    NEARCUT_ASSIGN_OR_RETURN(const CellView chunk, values.read_chunk(cells));
    NEARCUT_ASSIGN_OR_RETURN(const CellView quality,
                             qualities ? qualities->read_chunk(cells) : CellView());
    NEARCUT_RETURN_IF_ERROR(writer.add_cells(cells, chunk, quality));
  }
  return {};
}

}  // namespace nearcut
