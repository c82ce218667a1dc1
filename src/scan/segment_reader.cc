#include "scan/segment_reader.h"

#include <algorithm>
#include <list>
#include <optional>
#include <vector>

#include "base/blocking_scope.h"
#include "grid/version_identity.h"
#include "scan/chunk_slot.h"
#include "scan/extent_reader.h"
#include "scan/local_segment.h"
#include "scan/read_layout.h"
#include "scan/read_protocol.h"
#include "scan/segment_prefetcher.h"
#include "scan/shared_scan.h"
#include "storage/codec/chunk_codec.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// The unread items of the last reply for one tile.
struct RemoteCursor {
  /// The region of the request.
  Region region;
  std::int64_t next_item_index = 0;
  ReadReply reply;
};

static_assert(sizeof(ChunkSlot) <= ReadLayout::kSlotOverheadBytes);
static_assert(sizeof(RemoteCursor) <= ReadLayout::kTileOverheadBytes);

struct OpenSegment {
  SegmentScan scan;
  /// Absent if the segment is read remotely.
  std::optional<LocalSegment> local;
  Region prefetch_region;
};

class SegmentReader final : public RegionReader, private ChunkHolder {
 public:
  SegmentReader(ScanRequest scan, std::shared_ptr<ReplicaAccess> replicas,
                ReadStatistics* statistics, ScanMember* member)
      : scan_(std::move(scan)),
        dataset_(*scan_.dataset),
        replicas_(std::move(replicas)),
        statistics_(statistics != nullptr ? *statistics : unobserved_statistics_),
        member_(member) {
    if (member_ != nullptr) {
      member_->add_holder(*this);
    }
  }

  ~SegmentReader() override {
    if (member_ != nullptr) {
      member_->remove_holder(*this);
    }
  }

  void set_local_region(const Region& region) override { layout_.local_region = region; }

  Status open_region(const Region& region) override {
    NEARCUT_RETURN_IF_ERROR(validate_region(region));
    layout_ = compute_read_layout(scan_, region, layout_.local_region);
    cursors_ = std::vector<RemoteCursor>();
    evict_segments(layout_.max_open_segment_count);
    // Slots of the same size are kept with their contents, so that consecutive small regions within
    // the same chunks decompress them once.
    if (slot_storage_.size() != layout_.slot_storage_bytes) {
      allocate_slots();
    }
    prefetcher_.start_region();
    return {};
  }

  void prepare_rows(std::int64_t time_index, std::int64_t lat_index, Block& row_memory) override {
    if (member_ != nullptr) {
      member_->advance_position(get_scan_position(time_index, lat_index),
                                layout_.slot_storage_bytes, &row_memory);
    }
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    if (!layout_.region.time.contains(time_index) ||
        intersect_ranges(lat, layout_.region.lat) != lat) {
      return make_error(ErrorCode::internal,
                        "rows time_index={} lat={}:{} are outside the open region", time_index,
                        lat.begin, lat.end);
    }
    prefetcher_.advance_to(time_index);
    const std::int64_t chunk_height = dataset_.layout.chunk_shape.lat;
    for (std::int64_t row = lat.begin; row < lat.end;) {
      const IndexRange rows{row, std::min(lat.end, round_up(row + 1, chunk_height))};
      const std::int64_t row_offset = (row - lat.begin) * get_row_stride(layout_.region.lon.size());
      if (member_ != nullptr) {
        member_->advance_position(get_scan_position(time_index, row), layout_.slot_storage_bytes);
        member_->add_selected_bytes(rows.size() * layout_.row_bytes);
      }
      for (const TileSpan& span : layout_.spans) {
        for (std::size_t shard_index = 0; shard_index < scan_.variable_indices.size();
             ++shard_index) {
          NEARCUT_RETURN_IF_ERROR(read_span(shard_index, time_index, rows, span,
                                            destinations[shard_index], row_offset));
        }
      }
      row = rows.end;
    }
    return {};
  }

  bool read_validity(std::int64_t time_index, IndexRange lat, std::size_t shard_index,
                     std::uint64_t* validity) override {
    const DatasetVariable& variable = dataset_.variables[scan_.variable_indices[shard_index]];
    const Packing& packing = variable.get_packing(time_index);
    const std::int64_t row_word_count =
        get_row_stride(layout_.region.lon.size()) / kCellsPerValidityWord;
    for (const TileSpan& span : layout_.spans) {
      const Region span_cells{
          {time_index, time_index + 1}, layout_.region.level_index, lat, span.lon};
      const std::span slots =
          get_slots(shard_index, lat.begin / dataset_.layout.chunk_shape.lat, span);
      for (std::int64_t index = 0; index < std::ssize(slots); ++index) {
        const Region cells = get_chunk_cells(span_cells, span.chunks.begin + index);
        const std::int64_t first_bit = span.cell_offset + (cells.lon.begin - span.lon.begin);
        if (!slots[index].copy_validity(variable.stored_type, packing, cells,
                                        {validity, row_word_count, first_bit})) {
          return false;
        }
      }
    }
    return true;
  }

  bool enable_selection(const ValueConstraint& constraint) override {
    const DatasetVariable& variable =
        dataset_.variables[scan_.variable_indices[constraint.variable_index]];
    if (get_element_bytes(variable.stored_type) == 1) {
      selectors_[constraint.variable_index].emplace(variable, constraint);
    }
    return selectors_[constraint.variable_index].has_value();
  }

 private:
  [[nodiscard]] ScanPosition get_scan_position(std::int64_t time_index,
                                               std::int64_t lat_index) const {
    // Where a chunk serves several time steps, readers hold all rows of chunks at once.
    const BlockShape& shape = dataset_.layout.chunk_shape;
    return {time_index / shape.time, shape.time > 1 ? 0 : lat_index / shape.lat};
  }

  /// Returns the index in `scan_` of another reader's variable, if both read the same shards.
  [[nodiscard]] std::optional<std::size_t> find_shard_index(const Dataset& dataset,
                                                            std::size_t variable_index) const {
    const auto match = std::ranges::find(scan_.variable_indices, variable_index);
    const auto get_identity = [](const Dataset& version) {
      return std::tuple(get_version_identity(version), version.layout.segment_shape,
                        std::string_view(version.extents.front().generation));
    };
    if (match == scan_.variable_indices.end() || slots_.empty() ||
        (&dataset != &dataset_ && get_identity(dataset) != get_identity(dataset_))) {
      return std::nullopt;
    }
    return match - scan_.variable_indices.begin();
  }

  [[nodiscard]] const ChunkSlot* find_chunk(const Dataset& dataset, std::size_t variable_index,
                                            const Region& cells) const override {
    if (const auto shard_index = find_shard_index(dataset, variable_index)) {
      const std::size_t slot_count = slots_.size() / scan_.variable_indices.size();
      for (const ChunkSlot& slot :
           std::span(slots_).subspan(*shard_index * slot_count, slot_count)) {
        if (slot.can_share_cells(cells)) {
          return &slot;
        }
      }
    }
    return nullptr;
  }

  [[nodiscard]] std::optional<Region> find_needed_cells(const Dataset& dataset,
                                                        std::size_t variable_index,
                                                        const Region& cells) const override {
    std::optional<Region> needed_cells;
    Region tile = layout_.region;
    for (const TileSpan& span : layout_.spans) {
      tile.lon = span.lon;
      if (const Region overlap = intersect_regions(tile, cells);
          !overlap.empty() && tile.level_index == cells.level_index) {
        needed_cells = extend_bounds(needed_cells, overlap);
      }
    }
    return needed_cells && find_shard_index(dataset, variable_index) ? needed_cells : std::nullopt;
  }

  void discard_borrowed_chunks() override {
    for (ChunkSlot& slot : slots_) {
      slot.discard_borrowed_chunk();
    }
  }

  [[nodiscard]] bool has_partners() const { return member_ != nullptr && member_->has_partners(); }

  /// `span_cells` are those that the current call of read_rows() takes from the chunk's tile.
  [[nodiscard]] ChunkUse describe_use(const OpenSegment& segment, const ChunkRow& row,
                                      std::int64_t index, const Region& span_cells) const {
    const ShardDescriptor& shard = segment.scan.shards[row.shard_index];
    const BlockShape& shape = shard.chunk_shape;
    const Region chunk{get_block_cells(row.first.time, shape.time), span_cells.level_index,
                       get_block_cells(row.first.lat, shape.lat),
                       get_block_cells(row.first.lon + index, shape.lon)};
    const Region stored = intersect_regions(chunk, shard.region);
    const Region requested = intersect_regions(
        stored, {layout_.region.time, span_cells.level_index, layout_.region.lat, span_cells.lon});
    return {get_element_bytes(shard.type),
            chunk,
            stored,
            requested,
            requested,
            shape.time == 1 && contains_region(span_cells, requested),
            selectors_[row.shard_index].has_value()};
  }

  /// Calls `load`, whose time a shared scan does not count as that of this member's filters.
  template <typename Function>
  Status measure_load(std::uint64_t chunk_bytes, const Function& load) {
    if (!has_partners()) {
      return load();
    }
    const std::chrono::nanoseconds start_time = member_->get_cpu_time();
    NEARCUT_RETURN_IF_ERROR(load());
    member_->record_load(member_->get_cpu_time() - start_time, chunk_bytes);
    return {};
  }

  /// Fills `first_slot`, and the following slots of `row` up to the first that can be borrowed.
  /// Calls `use_slot(index)` for each that it reads, while its frame is still in the read buffer.
  template <typename Function>
  Status fill_slots(OpenSegment& segment, ChunkRow row, const TileSpan& span,
                    const Region& span_cells, ChunkSlot* first_slot, const Function& use_slot) {
    const ShardDescriptor& shard = segment.scan.shards[row.shard_index];
    for (std::int64_t index = 0; index < row.chunk_count && has_partners(); ++index) {
      const ChunkUse use = describe_use(segment, row, index, span_cells);
      const ChunkSlot* lender =
          member_->borrow_chunk(dataset_, shard.key.variable_index, use.requested_cells);
      if (lender != nullptr && first_slot[index].borrow_chunk(*lender, use, statistics_)) {
        row.chunk_count = index;
      }
    }
    if (row.chunk_count == 0) {
      return {};
    }
    const auto load_slot = [&](std::int64_t index, const EncodedChunk& chunk) {
      ChunkUse use = describe_use(segment, row, index, span_cells);
      if (chunk.form == ChunkForm::compressed && has_partners()) {
        if (const auto shared_cells =
                member_->find_shared_cells(dataset_, shard.key.variable_index, use.stored_cells)) {
          use.needed_cells = extend_bounds(shared_cells, use.needed_cells);
          use.is_copied_once = false;
        }
      }
      Status status = first_slot[index].load_chunk(chunk, use, statistics_).and_then([&] {
        return use_slot(index);
      });
      first_slot[index].release_frame();
      return status;
    };
    return measure_load(row.chunk_count * shard.get_chunk_bytes(),
                        [&] { return read_chunks(segment, row, span, std::cref(load_slot)); });
  }

  [[nodiscard]] Status validate_region(const Region& region) const {
    const std::int64_t time_count = dataset_.extents.empty() ? 0 : dataset_.extents.back().time.end;
    const Region bounds{
        {0, time_count}, region.level_index, {0, dataset_.grid.lat->size()}, region.lon};
    if (region.empty() ||
        (contains_region(bounds, region) &&
         IndexRange{0, dataset_.grid.level->size()}.contains(region.level_index))) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "region time={}:{} level={} lat={}:{} is outside dataset '{}'",
                      region.time.begin, region.time.end, region.level_index, region.lat.begin,
                      region.lat.end, dataset_.name);
  }

  void allocate_slots() {
    // The old storage is freed first, so that both are never held at once.
    slots_ = std::vector<ChunkSlot>();
    slot_storage_ = Block();
    slot_storage_ = Block(layout_.slot_storage_bytes);
    const std::int64_t slots_per_variable = layout_.slot_row_count * layout_.slot_column_count;
    slots_.reserve(slots_per_variable * scan_.variable_indices.size());
    std::byte* storage = slot_storage_.data();
    for (const std::size_t variable_index : scan_.variable_indices) {
      const std::size_t chunk_bytes =
          get_cell_count(dataset_.layout.chunk_shape) *
          get_element_bytes(dataset_.variables[variable_index].stored_type);
      for (std::int64_t index = 0; index < slots_per_variable; ++index) {
        slots_.emplace_back(MutableByteSpan(storage, chunk_bytes));
        storage += get_slot_bytes(dataset_, variable_index);
      }
    }
  }

  /// Returns the slots of one variable for the chunks of `span` in chunk row `chunk_row`.
  std::span<ChunkSlot> get_slots(std::size_t shard_index, std::int64_t chunk_row,
                                 const TileSpan& span) {
    const std::size_t slot_row = shard_index * layout_.slot_row_count +
                                 (chunk_row - layout_.chunk_rows.begin) % layout_.slot_row_count;
    return std::span(slots_).subspan(slot_row * layout_.slot_column_count + span.chunk_offset,
                                     span.chunks.size());
  }

  [[nodiscard]] Region get_chunk_cells(Region span_cells, std::int64_t chunk_column) const {
    span_cells.lon = intersect_ranges(
        span_cells.lon, get_block_cells(chunk_column, dataset_.layout.chunk_shape.lon));
    return span_cells;
  }

  /// Copies `rows`, which lie in one chunk row, of one variable and tile. The first of them starts
  /// at element `row_offset` of `destination`.
  Status read_span(std::size_t shard_index, std::int64_t time_index, IndexRange rows,
                   const TileSpan& span, std::byte* destination, std::int64_t row_offset) {
    const BlockShape& chunk_shape = dataset_.layout.chunk_shape;
    const Region span_cells{
        {time_index, time_index + 1}, layout_.region.level_index, rows, span.lon};
    const std::size_t element_bytes =
        get_element_bytes(dataset_.variables[scan_.variable_indices[shard_index]].stored_type);
    const std::int64_t chunk_row = rows.begin / chunk_shape.lat;
    const std::int64_t row_stride = get_row_stride(layout_.region.lon.size());
    const std::span slots = get_slots(shard_index, chunk_row, span);
    std::optional<CellSelector>& selector = selectors_[shard_index];
    std::int64_t next_index = 0;
    const auto copy_slot = [&](std::int64_t index) {
      next_index = index + 1;
      const Region cells = get_chunk_cells(span_cells, span.chunks.begin + index);
      const std::int64_t column = span.cell_offset + (cells.lon.begin - span.lon.begin);
      if (selector) {
        return slots[index].select_cells(
            *selector, cells,
            {reinterpret_cast<std::uint64_t*>(destination) + row_offset / kCellsPerValidityWord,
             row_stride / kCellsPerValidityWord, column},
            statistics_);
      }
      return slots[index].copy_cells(cells, destination + (row_offset + column) * element_bytes,
                                     row_stride, statistics_);
    };
    for (std::int64_t index = 0; index < std::ssize(slots); index = next_index) {
      const Region cells = get_chunk_cells(span_cells, span.chunks.begin + index);
      if (!slots[index].has_cells(cells)) {
        const ChunkRow row{shard_index,
                           {time_index / chunk_shape.time, chunk_row, span.chunks.begin + index},
                           std::ssize(slots) - index};
        NEARCUT_RETURN_IF_ERROR(
            fill_slots(open_segment(cells), row, span, span_cells, &slots[index],
                       [&](std::int64_t offset) { return copy_slot(index + offset); }));
      }
      if (next_index == index) {
        const auto copy_cells = [&] { return copy_slot(index); };
        NEARCUT_RETURN_IF_ERROR(slots[index].is_compressed() && !selector
                                    ? measure_load(/*chunk_bytes=*/0, copy_cells)
                                    : copy_cells());
      }
    }
    return {};
  }

  /// Returns the segment, in the generation that holds `cells`.
  OpenSegment& open_segment(const Region& cells) {
    const auto match = std::ranges::find_if(segments_, [&](const OpenSegment& segment) {
      return contains_region(segment.scan.shards.front().region, cells);
    });
    if (match != segments_.end()) {
      segments_.splice(segments_.begin(), segments_, match);
      return *match;
    }
    evict_segments(layout_.max_open_segment_count - 1);
    const BlockShape& shape = dataset_.layout.segment_shape;
    const SegmentPosition position{cells.time.begin / shape.time, cells.level_index,
                                   cells.lat.begin / shape.lat, cells.lon.begin / shape.lon};
    OpenSegment& segment = segments_.emplace_front();
    segment.scan =
        describe_segment_scan(scan_, position, find_extents(dataset_, cells.time).front());
    if (SegmentStore* store = replicas_->find_local_store(position)) {
      if (auto local = LocalSegment::open(
              *store, segment.scan,
              std::bind_front(&ReplicaAccess::report_bad_shard, replicas_.get()))) {
        segment.local = *std::move(local);
      }
    }
    return segment;
  }

  void evict_segments(std::size_t max_count) {
    while (segments_.size() > max_count) {
      segments_.pop_back();
    }
  }

  Status read_chunks(OpenSegment& segment, const ChunkRow& row, const TileSpan& span,
                     const ChunkConsumer& consume) {
    const ShardDescriptor& shard = segment.scan.shards[row.shard_index];
    Region requested = intersect_regions(shard.region, layout_.region);
    requested.lon = span.lon;
    if (segment.local) {
      if (read_buffer_.empty()) {
        read_buffer_ = allocate_padded_block(layout_.read_buffer_bytes);
      }
      if (std::exchange(segment.prefetch_region, requested) != requested) {
        segment.local->set_prefetch_region(requested);
      }
      const Status status =
          segment.local->read_chunks(row, read_buffer_.get_bytes(), statistics_, consume);
      if (status) {
        return {};
      }
      replicas_->report_bad_shard(shard, status.error());
      segment.local.reset();
    }
    return read_remote_chunks(segment.scan, requested, row, span, consume);
  }

  Status read_remote_chunks(const SegmentScan& scan, const Region& requested, const ChunkRow& row,
                            const TileSpan& span, const ChunkConsumer& consume) {
    const std::int64_t tile_row = scan.shards.front().key.position.lat;
    cursors_.resize(layout_.get_tile_count());
    RemoteCursor& cursor = cursors_[(tile_row - layout_.tile_rows.begin) * layout_.spans.size() +
                                    (&span - layout_.spans.data())];
    const std::int64_t first_index =
        ReadItemOrder(scan, requested).get_index({row.shard_index, row.first});
    if (cursor.region != requested || cursor.next_item_index > first_index) {
      cursor = {requested, first_index};
    }
    while (cursor.next_item_index < first_index + row.chunk_count) {
      if (!cursor.reply.has_item()) {
        cursor = {requested, std::max(cursor.next_item_index, first_index)};
        NEARCUT_ASSIGN_OR_RETURN(
            cursor.reply, fetch_reply({scan, requested, cursor.next_item_index,
                                       get_max_reply_bytes(scan_, layout_, tile_row, span)}));
      }
      const std::int64_t index = cursor.next_item_index++ - first_index;
      NEARCUT_ASSIGN_OR_RETURN(const EncodedChunk chunk, cursor.reply.read_item());
      if (index >= 0) {
        NEARCUT_RETURN_IF_ERROR(consume(index, chunk));
      }
    }
    return {};
  }

  Result<ReadReply> fetch_reply(const ReadRequest& request) {
    const std::string request_bytes = encode_read_request(request);
    const BlockingScope blocking;
    NEARCUT_ASSIGN_OR_RETURN(Block reply,
                             replicas_->read_remote(request.scan.shards.front().key.position,
                                                    as_byte_span(request_bytes)));
    statistics_.network_bytes += request_bytes.size() + reply.size();
    return ReadReply::open(std::move(reply), statistics_);
  }

  const ScanRequest scan_;
  const Dataset& dataset_;
  const std::shared_ptr<ReplicaAccess> replicas_;
  ReadStatistics unobserved_statistics_;
  ReadStatistics& statistics_;
  ScanMember* const member_;

  /// One per variable; set for those that are delivered as bitmaps.
  std::vector<std::optional<CellSelector>> selectors_{scan_.variable_indices.size()};
  ReadLayout layout_;
  SegmentPrefetcher prefetcher_{scan_, layout_, *replicas_};
  Block read_buffer_;
  Block slot_storage_;
  /// Ordered by variable, slot row and column.
  std::vector<ChunkSlot> slots_;
  /// Most recently used first.
  std::list<OpenSegment> segments_;
  /// One per tile, once a remote read has occurred.
  std::vector<RemoteCursor> cursors_;
};

}  // namespace

std::unique_ptr<RegionReader> create_segment_reader(ScanRequest scan,
                                                    std::shared_ptr<ReplicaAccess> replicas,
                                                    ReadStatistics* statistics,
                                                    ScanMember* member) {
  if (has_translated_extents(*scan.dataset)) {
    return create_extent_reader(std::move(scan), [=](ScanRequest stored_scan) {
      return create_segment_reader(std::move(stored_scan), replicas, statistics, member);
    });
  }
  return std::make_unique<SegmentReader>(std::move(scan), std::move(replicas), statistics, member);
}

std::size_t get_reader_memory_bytes(const ScanRequest& scan, const Region& region,
                                    const Region& local_region) {
  if (has_translated_extents(*scan.dataset)) {
    const ScanRequest largest = get_largest_extent_scan(scan);
    return get_extent_reader_memory_bytes(largest) +
           get_reader_memory_bytes(largest, region, local_region);
  }
  return compute_reader_memory_bytes(scan, compute_read_layout(scan, region, local_region));
}

}  // namespace nearcut
