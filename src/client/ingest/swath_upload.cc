#include "client/ingest/swath_upload.h"

#include <deque>

#include "client/ingest/compressed_shard.h"
#include "client/ingest/parallel_loop.h"
#include "storage/codec/chunk_codec.h"
#include "storage/swath_fill.h"

namespace nearcut {
namespace {

constexpr std::size_t kStagingPageBytes = 16 * kKibibyte;

/// The chunks of one page that have pixels, compressed until their shards are written.
struct StagedPage {
  struct Chunk {
    std::uint16_t tile = 0;
    /// Row-major within the page.
    std::int64_t index = 0;

    auto operator<=>(const Chunk&) const = default;
  };

  explicit StagedPage(SpillPool& pool) : frames(pool) {}

  /// Sorted.
  std::vector<Chunk> chunks;
  /// The edges in `frames` of the chunks of the first variable, then of the next.
  std::vector<std::uint64_t> offsets = {0};
  SpillBuffer frames;
};

class SwathUpload {
 public:
  SwathUpload(IngestSession& session, const SwathUploadInput& input, const PendingSegments& pending)
      : dataset_(session.get_dataset()),
        input_(input),
        pending_(pending),
        pool_(input.resources.staging_bytes, kStagingPageBytes, get_spill_directory()),
        sender_(session) {}

  [[nodiscard]] std::uint64_t get_spill_file_bytes() const { return pool_.get_spill_file_bytes(); }

  /// Uploads the pending segments that have the time steps `steps`.
  Status upload_steps(std::int64_t segment_time, IndexRange steps) {
    segment_time_ = segment_time;
    steps_ = steps;
    pages_.clear();
    for (std::int64_t step = steps.begin; step < steps.end; ++step) {
      pages_.emplace_back(pool_);
    }
    NEARCUT_RETURN_IF_ERROR(run_parallel_loop(pages_.size(), input_.resources.reader_count,
                                              std::bind_front(&SwathUpload::stage_page, this)));
    const std::size_t variable_count = dataset_.variables.size();
    return run_parallel_loop(get_tile_count(dataset_) * variable_count,
                             input_.resources.thread_count, [&](std::size_t index) {
                               const auto tile = static_cast<std::int64_t>(index / variable_count);
                               return is_pending(tile) ? upload_shard(tile, index % variable_count)
                                                       : Status();
                             });
  }

 private:
  [[nodiscard]] SegmentPosition get_position(std::int64_t tile) const {
    return get_segment_position(dataset_, segment_time_ * get_tile_count(dataset_) + tile);
  }

  [[nodiscard]] bool is_pending(std::int64_t tile) const {
    return pending_.contains(dataset_, get_position(tile));
  }

  /// The packings keep the indices that they had before the session moved the steps.
  [[nodiscard]] std::int64_t get_source_step(std::size_t page_index) const {
    return steps_.begin - dataset_.omitted_step_count + static_cast<std::int64_t>(page_index);
  }

  [[nodiscard]] ValueBits get_fill_bits(std::size_t page_index, std::size_t variable_index) const {
    return get_swath_fill_bits(dataset_.variables[variable_index], get_source_step(page_index));
  }

  /// Calls `visit(first_cell)` with the index in the page of the start of each row of a chunk.
  template <typename Visitor>
  void visit_chunk_rows(std::int64_t chunk_index, const Visitor& visit) const {
    const Region chunk = page_chunks_.get_chunk_region(page_chunks_.get_position(chunk_index));
    for (std::int64_t row = chunk.lat.begin; row < chunk.lat.end; ++row) {
      visit(row * page_shape_.lon + chunk.lon.begin);
    }
  }

  [[nodiscard]] std::vector<StagedPage::Chunk> list_chunks(
      std::span<const std::uint16_t> tiles) const {
    std::vector<StagedPage::Chunk> chunks;
    for (std::int64_t index = 0; index < std::ssize(tiles) / get_cell_count(chunk_shape_);
         ++index) {
      std::set<std::uint16_t> chunk_tiles;
      std::uint16_t last_tile = PageReader::kNoTile;
      visit_chunk_rows(index, [&](std::int64_t first_cell) {
        for (const std::uint16_t tile : tiles.subspan(first_cell, chunk_shape_.lon)) {
          if (std::exchange(last_tile, tile) != tile) {
            chunk_tiles.insert(tile);
          }
        }
      });
      for (const std::uint16_t tile : chunk_tiles) {
        if (tile != PageReader::kNoTile && is_pending(tile)) {
          chunks.push_back({tile, index});
        }
      }
    }
    std::ranges::sort(chunks);
    return chunks;
  }

  Status stage_variable(std::size_t page_index, std::size_t variable_index, PageReader& reader) {
    const DataType type = dataset_.variables[variable_index].stored_type;
    NEARCUT_ASSIGN_OR_RETURN(const ByteSpan values, reader.read_values(variable_index, type));
    const std::uint16_t* const tiles = reader.get_tiles().data();
    const ValueBits fill_bits = get_fill_bits(page_index, variable_index);
    const Block cells =
        allocate_padded_block(get_cell_count(chunk_shape_) * get_element_bytes(type));
    const Block frame = allocate_padded_block(get_max_frame_bytes(cells.size()));
    StagedPage& page = pages_[page_index];
    for (const StagedPage::Chunk& chunk : page.chunks) {
      visit_element_size(get_element_bytes(type), [&]<typename T>(T) {
        T* destination = reinterpret_cast<T*>(cells.data());
        visit_chunk_rows(chunk.index, [&](std::int64_t first_cell) {
          const T* const row = reinterpret_cast<const T*>(values.data()) + first_cell;
          destination = std::transform(
              row, row + chunk_shape_.lon, tiles + first_cell, destination,
              [tile = chunk.tile, fill = static_cast<T>(fill_bits)](
                  T value, std::uint16_t cell_tile) { return cell_tile == tile ? value : fill; });
        });
      });
      const std::size_t frame_bytes =
          encode_chunk(cells.get_bytes(), type, chunk_shape_.lon, frame.data());
      NEARCUT_RETURN_IF_ERROR(
          page.frames.write_at(page.offsets.back(), {frame.data(), frame_bytes}));
      page.offsets.push_back(page.offsets.back() + frame_bytes);
    }
    return {};
  }

  Status stage_page(std::size_t page_index) {
    const GranulePage& expected = *dataset_.granule_pages[get_source_step(page_index)];
    const std::size_t source_index = input_.source_indices[get_source_step(page_index)];
    const SourceFile& file = input_.series.sources[source_index].file;
    const auto add_path = std::bind_front(add_source_path, std::cref(file));
    NEARCUT_ASSIGN_OR_RETURN(const Granule granule, open_granule(input_.series, source_index));
    PageReader reader(dataset_);
    PixelObserver observer;
    NEARCUT_ASSIGN_OR_RETURN(const GranulePage page,
                             reader
                                 .open_page(granule, {expected.first_row, expected.first_column},
                                            expected.granule.stored_lines, observer)
                                 .map_error(add_path));
    if (page.count_pixels() != expected.count_pixels() || page.time != expected.time) {
      return make_modified_source_error(file.path);
    }
    pages_[page_index].chunks = list_chunks(reader.get_tiles());
    for (std::size_t index = 0; index < dataset_.variables.size(); ++index) {
      NEARCUT_RETURN_IF_ERROR(stage_variable(page_index, index, reader).map_error(add_path));
    }
    // An interrupted ingest must not leave shards of other values than its digests state.
    return check_granule_unchanged(input_.series.sources[source_index]);
  }

  Status write_page(std::size_t page_index, std::int64_t tile, ShardWriter& writer) const {
    const ShardDescriptor& shard = writer.get_descriptor();
    const std::size_t variable_index = shard.key.variable_index;
    const StagedPage& page = pages_[page_index];
    const Block frame = allocate_padded_block(get_max_frame_bytes(shard.get_chunk_bytes()));
    const Block storage = allocate_padded_block(shard.get_chunk_bytes());
    const Block cells(shard.get_chunk_bytes());
    Region region = shard.region;
    region.time = shift_range({0, 1}, steps_.begin + static_cast<std::int64_t>(page_index));
    const ChunkGrid chunks(region, chunk_shape_);
    for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
      const ChunkPosition position = chunks.get_position(index);
      const auto staged = std::ranges::equal_range(
          page.chunks, StagedPage::Chunk{static_cast<std::uint16_t>(tile), index});
      if (staged.empty()) {
        NEARCUT_RETURN_IF_ERROR(
            writer.add_constant_chunk(position, get_fill_bits(page_index, variable_index)));
        continue;
      }
      const std::uint64_t* const edges = &page.offsets[variable_index * page.chunks.size() +
                                                       (staged.begin() - page.chunks.begin())];
      const MutableByteSpan bytes = frame.get_bytes().first(edges[1] - edges[0]);
      NEARCUT_RETURN_IF_ERROR(page.frames.read_at(edges[0], bytes));
      NEARCUT_ASSIGN_OR_RETURN(
          const ChunkValues values,
          decode_chunk(bytes, get_element_bytes(shard.type), storage.get_bytes()));
      const Region chunk = chunks.get_chunk_region(position);
      copy_cells(values, chunk, chunk, cells.data(), chunk_shape_.lon);
      NEARCUT_RETURN_IF_ERROR(writer.add_cells(chunk, make_dense_view(cells.data(), chunk)));
    }
    return {};
  }

  Status upload_shard(std::int64_t tile, std::size_t variable_index) {
    const SegmentPosition position = get_position(tile);
    CompressedShard shard(pool_);
    NEARCUT_RETURN_IF_ERROR(shard.write_shard(
        describe_shard(dataset_, variable_index, position, dataset_.extents.back()),
        /*layer_rule=*/std::nullopt, [&](ShardWriter& writer) -> Status {
          for (std::size_t index = 0; index < pages_.size(); ++index) {
            NEARCUT_RETURN_IF_ERROR(write_page(index, tile, writer));
          }
          return {};
        }));
    return sender_.send_shard(position, shard);
  }

  const Dataset& dataset_;
  const SwathUploadInput& input_;
  const PendingSegments& pending_;
  const BlockShape page_shape_ = dataset_.layout.segment_shape;
  const BlockShape chunk_shape_ = dataset_.layout.chunk_shape;
  const ChunkGrid page_chunks_{{{0, 1}, 0, {0, page_shape_.lat}, {0, page_shape_.lon}},
                               chunk_shape_};
  SpillPool pool_;
  ShardSender sender_;
  std::int64_t segment_time_ = 0;
  IndexRange steps_;
  /// One per element of `steps_`.
  std::deque<StagedPage> pages_;
};

}  // namespace

Status upload_swath_segments(IngestSession& session, const SwathUploadInput& input,
                             const PendingSegments& pending, const IngestOptions& options,
                             IngestSummary& summary) {
  const Dataset& dataset = session.get_dataset();
  const std::int64_t depth = dataset.layout.segment_shape.time;
  std::size_t pixel_bytes = 0;
  for (const DatasetVariable& variable : dataset.variables) {
    pixel_bytes += get_element_bytes(variable.stored_type);
  }
  SwathUpload upload(session, input, pending);
  for (IndexRange rest = pending.time; !rest.empty();) {
    options.report_progress(
        1 - static_cast<double>(rest.size()) / static_cast<double>(pending.time.size()),
        fmt::format("stored {}", format_byte_size(summary.uploaded_bytes)));
    const std::int64_t segment_time = rest.begin / depth;
    const IndexRange steps = intersect_ranges(rest, get_block_cells(segment_time, depth));
    NEARCUT_RETURN_IF_ERROR(upload.upload_steps(segment_time, steps));
    for (std::int64_t step = steps.begin; step < steps.end; ++step) {
      summary.uploaded_bytes += get_granule_page(dataset, step).count_pixels() * pixel_bytes;
    }
    rest.begin = steps.end;
  }
  summary.spill_file_bytes = upload.get_spill_file_bytes();
  return {};
}

}  // namespace nearcut
