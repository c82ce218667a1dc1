#include "scan/segment_reader.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "memory/arena.h"
#include "scan/chunk_slot.h"
#include "scan/chunk_source.h"
#include "scan/extent_reader.h"
#include "scan/layer_choice.h"
#include "scan/read_layout.h"
#include "scan/segment_load.h"
#include "scan/segment_prefetcher.h"
#include "scan/shared_scan.h"
#include "scan/shared_steps.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

static_assert(sizeof(ChunkSlot) <= ReadLayout::kSlotOverheadBytes);

class SegmentReader final : public RegionReader, private ChunkHolder {
 public:
  SegmentReader(ScanRequest scan, std::shared_ptr<ReplicaAccess> replicas,
                ReadStatistics* statistics, ScanMember* member)
      : scan_(std::move(scan)),
        dataset_(*scan_.dataset),
        replicas_(std::move(replicas)),
        statistics_(statistics != nullptr ? *statistics : unobserved_statistics_),
        member_(member) {
    // Only enable_selection() lets a source substitute the values of a variable.
    for (ValueConstraint& constraint : scan_.constraints) {
      constraint.is_only_use = false;
    }
    update_scope_constraints();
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

  void load_regions(const std::vector<Region>& regions) override {
    const Region& first = regions.front();
    const BlockShape& shape = dataset_.layout.segment_shape;
    const SegmentPosition position{first.time.begin / shape.time, first.level_index,
                                   first.lat.begin / shape.lat, first.lon.begin / shape.lon};
    if (SegmentStore* store = replicas_->find_local_store(position)) {
      SegmentLoad load;
      load.add_regions(scan_, position, regions);
      std::ignore = load.load_chunks(*store);
    }
  }

  Status open_region(const Region& region) override {
    NEARCUT_RETURN_IF_ERROR(validate_region(region));
    layout_ = compute_read_layout(scan_, region, layout_.local_region);
    segments_.resize(layout_.max_open_segment_count);
    discard_retained_frames();
    source_->start_region();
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
    return visit_spans(time_index, lat, [&](const Region& span_cells, const TileSpan& span) {
      const std::int64_t row_offset =
          (span_cells.lat.begin - lat.begin) * get_row_stride(layout_.region.lon.size());
      Status status;
      for (std::size_t index = 0; index < scan_.variable_indices.size() && status; ++index) {
        status = read_span(index, span_cells, span, destinations[index], row_offset);
      }
      return status;
    });
  }

  bool can_visit_chunks(std::int64_t /*time_index*/) const override {
    return dataset_.layout.chunk_shape.time == 1;
  }

  Status visit_chunks(std::int64_t time_index, IndexRange lat,
                      const ChunkVisitor& visitor) override {
    return visit_spans(time_index, lat, [&](const Region& span_cells, const TileSpan& span) {
      return visit_span_chunks(span_cells, span, visitor);
    });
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
      for (ValueConstraint& own : scan_.constraints) {
        own.is_only_use = own.is_only_use || (own.variable_index == constraint.variable_index &&
                                              own.inclusive_min == constraint.inclusive_min &&
                                              own.inclusive_max == constraint.inclusive_max);
      }
      update_scope_constraints();
    }
    return selectors_[constraint.variable_index].has_value();
  }

 private:
  /// A result of choose_layers(), and its arguments.
  struct BorrowedScope {
    std::shared_ptr<const SegmentScan> scan;
    ShardLayers layers;
    ChunkScope scope = ChunkScope::complete;
  };

  void update_scope_constraints() {
    scope_constraints_.clear();
    for (const ValueConstraint& constraint : scan_.constraints) {
      const std::size_t index = scan_.variable_indices[constraint.variable_index];
      if (get_element_bytes(dataset_.variables[index].stored_type) == 1) {
        scope_constraints_.emplace_back(index, constraint.inclusive_min, constraint.inclusive_max,
                                        constraint.is_only_use);
      }
    }
  }

  /// Calls `visit(span_cells, span)` for the parts of the rows in each chunk row and tile.
  template <typename Visitor>
  Status visit_spans(std::int64_t time_index, IndexRange lat, const Visitor& visit) {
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
      if (member_ != nullptr) {
        member_->advance_position(get_scan_position(time_index, row), layout_.slot_storage_bytes);
        member_->add_selected_bytes(rows.size() * layout_.row_bytes);
      }
      if (std::exchange(retained_time_index_, time_index) != time_index) {
        discard_retained_frames();
      }
      for (const TileSpan& span : layout_.spans) {
        NEARCUT_RETURN_IF_ERROR(
            visit(Region{{time_index, time_index + 1}, layout_.region.level_index, rows, span.lon},
                  span));
      }
      row = rows.end;
    }
    return {};
  }

  [[nodiscard]] ScanPosition get_scan_position(std::int64_t time_index,
                                               std::int64_t lat_index) const {
    // Where a chunk serves several time steps, readers hold all rows of chunks at once.
    const BlockShape& shape = dataset_.layout.chunk_shape;
    return {time_index / shape.time, shape.time > 1 ? 0 : lat_index / shape.lat};
  }

  /// Returns the index in `scan_` of another reader's variable, if both read the same shards at
  /// `time`.
  [[nodiscard]] std::optional<std::size_t> find_shard_index(const ScanRequest& scan,
                                                            std::size_t variable_index,
                                                            IndexRange time) const {
    const auto match = std::ranges::find(scan_.variable_indices, variable_index);
    if (match == scan_.variable_indices.end() || slots_.empty() ||
        !have_equal_steps(scan_, scan, time)) {
      return std::nullopt;
    }
    return match - scan_.variable_indices.begin();
  }

  [[nodiscard]] const ChunkSlot* find_chunk(const ScanRequest& scan, std::size_t variable_index,
                                            const Region& cells) const override {
    if (const auto shard_index = find_shard_index(scan, variable_index, cells.time)) {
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

  [[nodiscard]] std::optional<Region> find_needed_cells(const ScanRequest& scan,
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
    return needed_cells && find_shard_index(scan, variable_index, needed_cells->time)
               ? needed_cells
               : std::nullopt;
  }

  void discard_borrowed_chunks() override {
    for (ChunkSlot& slot : slots_) {
      slot.discard_borrowed_chunk();
    }
  }

  void discard_retained_frames() {
    for (ChunkSlot& slot : slots_) {
      slot.discard_retained_frames();
    }
  }

  [[nodiscard]] bool has_partners() const { return member_ != nullptr && member_->has_partners(); }

  /// `span_cells` are those that the current call of read_rows() takes from the chunk's tile.
  [[nodiscard]] ChunkUse describe_use(const SegmentPart& part, const ChunkRow& row,
                                      std::int64_t index, const Region& span_cells,
                                      bool is_visited) const {
    const ShardDescriptor& shard = part.scan->shards[row.shard_index];
    const BlockShape& shape = shard.chunk_shape;
    const Region chunk{get_block_cells(row.first.time, shape.time), span_cells.level_index,
                       get_block_cells(row.first.lat, shape.lat),
                       get_block_cells(row.first.lon + index, shape.lon)};
    const Region stored = intersect_regions(chunk, shard.region);
    const Region requested = intersect_regions(stored, part.cells);
    return {shard.type,
            chunk,
            stored,
            requested,
            requested,
            !is_visited && shape.time == 1 && contains_region(span_cells, requested),
            !is_visited && selectors_[row.shard_index].has_value(),
            is_visited,
            &scope_constraints_};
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

  /// Extends `use` to the cells that other members will borrow.
  void add_shared_cells(std::size_t variable_index, ChunkUse& use) const {
    if (const auto cells = member_->find_shared_cells(scan_, variable_index, use.stored_cells)) {
      use.needed_cells = extend_bounds(cells, use.needed_cells);
      use.is_copied_once = false;
    }
  }

  /// Returns the scope in which this reader needs the frames of `lender`.
  ChunkScope choose_scope(const ChunkSlot& lender, const SegmentPart& part,
                          std::size_t shard_index) {
    const std::optional<ShardLayers>& layers = lender.get_layers();
    if (lender.get_scope() != ChunkScope::complete || !layers) {
      return lender.get_scope();
    }
    BorrowedScope& last = borrowed_scopes_[shard_index];
    if (last.scan != part.scan || last.layers != *layers) {
      last = {part.scan, *layers, choose_layers(*part.scan, shard_index, *layers).scope};
    }
    return last.scope;
  }

  /// Returns true if another member had the chunk for `slot`.
  bool borrow_chunk(ChunkSlot& slot, const SegmentPart& part, std::size_t shard_index,
                    ChunkUse use) {
    const std::size_t variable_index = scan_.variable_indices[shard_index];
    const ChunkSlot* lender = member_->find_lender(scan_, variable_index, use);
    if (lender == nullptr) {
      return false;
    }
    if (use.is_visited) {
      slot.borrow_frames(*lender, choose_scope(*lender, part, shard_index));
      return true;
    }
    if (!lender->lends_only_frame(use)) {
      return slot.borrow_chunk(*lender, use, statistics_);
    }
    // This member decodes the frame for all later ones.
    add_shared_cells(variable_index, use);
    const std::chrono::nanoseconds start_time = member_->get_cpu_time();
    const bool is_borrowed = slot.borrow_chunk(*lender, use, statistics_);
    member_->record_load(member_->get_cpu_time() - start_time, /*chunk_bytes=*/0);
    return is_borrowed;
  }

  /// Fills the slots `indices` of a variable in `span`, up to the first that
  /// can be borrowed. Calls `use_slot(index)` for each that it reads, while its frame is still in
  /// the read buffer.
  template <typename Function>
  Status fill_slots(std::size_t shard_index, const Region& span_cells, const TileSpan& span,
                    IndexRange indices, bool is_visited, const Function& use_slot) {
    const std::int64_t first_index = indices.begin;
    const SegmentPart part = open_part(span_cells, span);
    const ShardDescriptor& shard = part.scan->shards[shard_index];
    ChunkRow row{shard_index,
                 {span_cells.time.begin / shard.chunk_shape.time,
                  span_cells.lat.begin / shard.chunk_shape.lat, span.chunks.begin + first_index},
                 indices.size()};
    ChunkSlot* const first_slot = &get_slots(shard_index, row.first.lat, span)[first_index];
    for (std::int64_t index = 0; index < row.chunk_count && has_partners(); ++index) {
      if (borrow_chunk(first_slot[index], part, shard_index,
                       describe_use(part, row, index, span_cells, is_visited))) {
        row.chunk_count = index;
      }
    }
    if (row.chunk_count == 0) {
      return {};
    }
    const auto load_slot = [&](std::int64_t index, const EncodedChunk& chunk) {
      ChunkUse use = describe_use(part, row, index, span_cells, is_visited);
      if (chunk.form == ChunkForm::compressed && has_partners()) {
        add_shared_cells(shard.key.variable_index, use);
      }
      Status status = first_slot[index].load_chunk(chunk, use, statistics_).and_then([&] {
        return use_slot(first_index + index);
      });
      first_slot[index].release_frame();
      return status;
    };
    return measure_load(row.chunk_count * shard.get_chunk_bytes(),
                        [&] { return source_->read_chunks(part, row, std::cref(load_slot)); });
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

  /// Copies `span_cells`, which lie in one chunk row, of one variable. Their first row starts at
  /// element `row_offset` of `destination`.
  Status read_span(std::size_t shard_index, const Region& span_cells, const TileSpan& span,
                   std::byte* destination, std::int64_t row_offset) {
    const std::size_t element_bytes =
        get_element_bytes(dataset_.variables[scan_.variable_indices[shard_index]].stored_type);
    const std::int64_t chunk_row = span_cells.lat.begin / dataset_.layout.chunk_shape.lat;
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
        NEARCUT_RETURN_IF_ERROR(fill_slots(shard_index, span_cells, span,
                                           {index, std::ssize(slots)}, /*is_visited=*/false,
                                           copy_slot));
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

  /// Returns true if the variable only selects cells, and the chunk of the only other one already
  /// states which.
  [[nodiscard]] bool is_selection_implied(std::size_t shard_index, const ChunkSlot& first_slot) {
    return shard_index == 1 && selectors_.size() == 2 && selectors_[1] &&
           scan_.constraints.size() == 1 && first_slot.is_compressed() &&
           first_slot.get_scope() == ChunkScope::kept_exactly;
  }

  /// Fills the slots of one variable in `span` for visit_span_chunks().
  Status keep_chunks(std::size_t shard_index, const Region& span_cells, const TileSpan& span) {
    const std::int64_t chunk_row = span_cells.lat.begin / dataset_.layout.chunk_shape.lat;
    const std::span slots = get_slots(shard_index, chunk_row, span);
    const std::span first_slots = get_slots(0, chunk_row, span);
    // A member that decodes needs even an implied selection, and would read the frame again for it.
    const bool is_shared =
        has_partners() &&
        member_->find_shared_cells(scan_, scan_.variable_indices[shard_index], span_cells);
    const auto is_omitted = [&](std::int64_t index) {
      return !is_shared && is_selection_implied(shard_index, first_slots[index]);
    };
    for (std::int64_t index = 0; index < std::ssize(slots); ++index) {
      if (is_omitted(index) ||
          slots[index].has_cells(get_chunk_cells(span_cells, span.chunks.begin + index))) {
        continue;
      }
      std::int64_t end_index = index + 1;
      while (end_index < std::ssize(slots) && !is_omitted(end_index)) {
        ++end_index;
      }
      NEARCUT_RETURN_IF_ERROR(fill_slots(shard_index, span_cells, span, {index, end_index},
                                         /*is_visited=*/true,
                                         [](std::int64_t) { return Status(); }));
    }
    return {};
  }

  Status visit_span_chunks(const Region& span_cells, const TileSpan& span,
                           const ChunkVisitor& visitor) {
    const BlockShape& shape = dataset_.layout.chunk_shape;
    const std::int64_t chunk_row = span_cells.lat.begin / shape.lat;
    // A member that is detached during a read loses the frames that it has borrowed.
    for (bool is_complete = false; !is_complete;) {
      const bool had_partners = has_partners();
      for (std::size_t shard_index = 0; shard_index < selectors_.size(); ++shard_index) {
        NEARCUT_RETURN_IF_ERROR(keep_chunks(shard_index, span_cells, span));
      }
      is_complete = had_partners == has_partners();
    }
    visited_chunks_.resize(selectors_.size());
    for (std::int64_t index = 0; index < span.chunks.size(); ++index) {
      const Region cells = get_chunk_cells(span_cells, span.chunks.begin + index);
      std::size_t cropped_offset = 0;
      for (std::size_t shard_index = 0; shard_index < selectors_.size(); ++shard_index) {
        ChunkSlot& slot = get_slots(shard_index, chunk_row, span)[index];
        if (is_selection_implied(shard_index, get_slots(0, chunk_row, span)[index])) {
          visited_chunks_[shard_index] = {ChunkForm::constant, {}, ChunkScope::selection};
        } else if (const std::optional<EncodedChunk> chunk =
                       slot.find_encoded_chunk(cells, statistics_)) {
          visited_chunks_[shard_index] = *chunk;
          if (member_ != nullptr && slot.is_compressed() && slot.get_layers() &&
              slot.get_scope() == ChunkScope::complete) {
            member_->set_needs_both_layers();
          }
        } else {
          NEARCUT_RETURN_IF_ERROR(crop_chunk(slot, shard_index, cells, cropped_offset));
        }
      }
      NEARCUT_RETURN_IF_ERROR(
          visitor({{cells.time, cells.level_index, get_block_cells(chunk_row, shape.lat),
                    get_block_cells(span.chunks.begin + index, shape.lon)},
                   cells,
                   span.cell_offset + (cells.lon.begin - span.lon.begin),
                   visited_chunks_}));
    }
    return {};
  }

  /// Sets an element of `visited_chunks_` to a copy of `cells` at `offset` of `cropped_cells_`, and
  /// advances `offset`.
  Status crop_chunk(ChunkSlot& slot, std::size_t shard_index, const Region& cells,
                    std::size_t& offset) {
    if (cropped_cells_.empty()) {
      cropped_cells_ = Block(layout_.chunk_bytes);
    }
    const DataType type = dataset_.variables[scan_.variable_indices[shard_index]].stored_type;
    const MutableByteSpan bytes = cropped_cells_.get_bytes().subspan(
        offset, cells.get_cell_count() * get_element_bytes(type));
    offset += round_up(bytes.size(), Arena::kAlignment);
    visited_chunks_[shard_index] = {ChunkForm::cropped, bytes, slot.get_decoded_scope()};
    return slot.copy_cells(cells, bytes.data(), cells.lon.size(), statistics_);
  }

  /// Returns the part of the region in the segment and generation that hold `span_cells`.
  SegmentPart open_part(const Region& span_cells, const TileSpan& span) {
    const BlockShape& shape = dataset_.layout.segment_shape;
    const std::size_t tile_index =
        (span_cells.lat.begin / shape.lat - layout_.tile_rows.begin) * layout_.spans.size() +
        (&span - layout_.spans.data());
    std::shared_ptr<const SegmentScan>& segment = segments_[tile_index % segments_.size()];
    if (!segment || !contains_region(segment->shards.front().region, span_cells)) {
      const SegmentPosition position{span_cells.time.begin / shape.time, span_cells.level_index,
                                     span_cells.lat.begin / shape.lat, span.lon.begin / shape.lon};
      segment = std::make_shared<SegmentScan>(
          describe_segment_scan(scan_, position, find_extents(dataset_, span_cells.time).front()));
    }
    Region cells = intersect_regions(segment->shards.front().region, layout_.region);
    cells.lon = span.lon;
    return {segment, tile_index, cells};
  }

  ScanRequest scan_;
  const Dataset& dataset_;
  const std::shared_ptr<ReplicaAccess> replicas_;
  ReadStatistics unobserved_statistics_;
  ReadStatistics& statistics_;
  ScanMember* const member_;

  /// One per variable; set for those that are delivered as bitmaps.
  std::vector<std::optional<CellSelector>> selectors_{scan_.variable_indices.size()};
  ScopeConstraints scope_constraints_;
  /// One per variable.
  std::vector<BorrowedScope> borrowed_scopes_{scan_.variable_indices.size()};
  /// The time step of the slots that have retained frames.
  std::int64_t retained_time_index_ = 0;
  ReadLayout layout_;
  SegmentPrefetcher prefetcher_{scan_, layout_, *replicas_};
  const ChunkSourceContext source_context_{scan_, layout_, *replicas_, statistics_};
  const std::unique_ptr<ChunkSource> source_ = create_failover_source(
      create_local_source(source_context_), create_remote_source(source_context_));
  Block slot_storage_;
  /// Ordered by variable, slot row and column.
  std::vector<ChunkSlot> slots_;
  /// Indexed by the tile index modulo their number.
  std::vector<std::shared_ptr<const SegmentScan>> segments_;
  /// One per variable, and the memory of those that are cropped.
  std::vector<EncodedChunk> visited_chunks_;
  Block cropped_cells_;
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
