#include "plan/reuse/field_cache.h"

#include <algorithm>
#include <list>

#include "filters/common/output_buffer.h"
#include "plan/sources.h"

namespace nearcut {
namespace {

/// The uncompressed chunks of an entry are at least this much larger than it. For one 16-bit
/// variable and its flags, that is a regrid by a factor of 6.5.
constexpr std::uint64_t kMinSizeRatio = 16;
/// Computing the cells that entries lack must read at most this share of the chunks.
constexpr double kMaxPartialReadShare = 0.75;
/// Bounds the share of the store's memory that one long task holds.
constexpr std::size_t kMaxHeldBytes = 16 * kMebibyte;
/// A task with more regions, such as a climatology, keeps only regions of kMinRecordedStepCount.
constexpr std::size_t kMaxRegionCountOfShortEntries = 4;
constexpr std::int64_t kMinRecordedStepCount = 8;
constexpr std::int64_t kOutputCellCount = 4096;
/// Covers the buffers of narrow regions, which may have more rows than the work has declared.
constexpr std::size_t kNarrowRegionBytes = kMebibyte;

/// The needed steps of one StoredSteps.
struct CachedSteps {
  FieldGroup group;
  IndexRange time;
  FieldCoverage coverage;
};

class FieldCache final : public StageCache {
 public:
  FieldCache(const StreamIdentity& stream, const Schema& output_schema, TaskId task,
             const std::vector<Region>& regions)
      : identity(stream),
        schema(output_schema),
        area(stream, regions.front()),
        min_recorded_step_count(
            regions.size() > kMaxRegionCountOfShortEntries ? kMinRecordedStepCount : 1) {
    NormalForm chain = begin_entry_form("field");
    identity.write_chain(regions.front().level_index, chain);
    // A lookup examines every entry of a group, and a node may have thousands of tiles.
    const SegmentPosition segment = identity.get_plan().describe_task(task).primary_segment;
    chain.add_values("tile", segment.lat, segment.lon);
    info_ = describe_entry(identity.get_plan(), task, chain, /*chunk_bytes=*/0);
    for (const Region& region : regions) {
      add_steps(chain, region.time);
    }
  }

  void append_groups(std::vector<PartialGroup>& groups) const override {
    for (const CachedSteps& steps : steps_) {
      groups.push_back(steps.group.id);
    }
  }

  void find_entries(PartialStore& partial_store, LookupMode mode) override {
    store = &partial_store;
    std::size_t held_bytes = 0;
    for (CachedSteps& steps : steps_) {
      if (held_bytes < kMaxHeldBytes) {
        steps.coverage = area.find_coverage(*store, steps.group, steps.time, mode);
      }
      if (!prepare_coverage(steps, mode)) {
        discard_narrow_parts(steps);
      }
      for (const FieldPart& part : steps.coverage.parts) {
        held_bytes += part.bytes ? part.bytes->size() : 0;
      }
      has_parts |= !steps.coverage.parts.empty();
    }
  }

  /// The regions are sorted by their first steps.
  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions;
    for (auto steps = find_steps(output_region.time.begin);
         steps != steps_.end() && steps->time.begin < output_region.time.end; ++steps) {
      for (const Region& missing : steps->coverage.missing_regions) {
        const Region region = intersect_regions(missing, output_region);
        if (region.empty()) {
          continue;
        }
        if (!regions.empty() && area.is_whole_area(region) &&
            regions.back() == area.get_region({regions.back().time.begin, region.time.begin})) {
          regions.back().time.end = region.time.end;
        } else {
          regions.push_back(region);
        }
      }
    }
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override;

  /// Returns the first that end after `step`.
  [[nodiscard]] std::vector<CachedSteps>::const_iterator find_steps(std::int64_t step) const {
    return std::ranges::upper_bound(steps_, step, {},
                                    [](const CachedSteps& steps) { return steps.time.end; });
  }

  [[nodiscard]] bool has_region(const Region& region) const {
    std::int64_t step = region.time.begin;
    for (auto steps = find_steps(step); steps != steps_.end() && steps->time.contains(step);) {
      step = steps++->time.end;
    }
    return step >= region.time.end && area.is_whole_area(region);
  }

  [[nodiscard]] std::size_t get_entry_bytes(const Region& region) const {
    return FieldShape{region.time.size(), region.lat.size(), region.lon.size(),
                      std::ssize(schema.variables)}
        .get_max_bytes();
  }

  [[nodiscard]] std::uint64_t get_read_bytes(const Region& region) const {
    return get_chunk_bytes(identity.get_plan().sources, identity.get_source_region(region));
  }

  [[nodiscard]] EntryInfo describe_region(const Region& region) const {
    EntryInfo info = info_;
    estimate_savings(get_read_bytes(region), info);
    return info;
  }

  const StreamIdentity identity;
  const Schema& schema;
  const FieldArea area;
  const std::int64_t min_recorded_step_count;
  PartialStore* store = nullptr;
  bool has_parts = false;

 private:
  /// `time` begins at or after that of the previous call.
  void add_steps(const NormalForm& chain, IndexRange time) {
    if (!steps_.empty()) {
      time.begin = std::max(time.begin, steps_.back().time.end);
    }
    for (const auto& [stored_time, digest] : identity.list_stored_steps(time)) {
      const IndexRange needed = intersect_ranges(stored_time, time);
      if (steps_.empty() || steps_.back().group.origin != stored_time.begin) {
        NormalForm form = chain;
        form.add_values("steps", as_string_view(digest));
        steps_.push_back({{compute_form_digest(form), stored_time.begin}, needed});
      }
      steps_.back().time.end = needed.end;
      steps_.back().coverage.missing_regions = {area.get_region(steps_.back().time)};
    }
  }

  [[nodiscard]] bool reserve_memory(std::size_t byte_count) {
    auto reservation = store->try_reserve_memory(byte_count);
    if (!reservation) {
      return false;
    }
    reservations_.push_back(*std::move(reservation));
    return true;
  }

  /// Returns false if the cells that the parts lack cost too much, or have no memory.
  [[nodiscard]] bool prepare_coverage(CachedSteps& steps, LookupMode mode) {
    const bool is_loaded = mode == LookupMode::load_entries;
    const std::size_t output_bytes =
        2 * kOutputCellCount * sizeof(double) * schema.variables.size();
    if (is_loaded && reservations_.empty() && !steps.coverage.parts.empty() &&
        !reserve_memory(output_bytes)) {
      steps.coverage.parts.clear();
      return false;
    }
    sort_missing_regions(steps.coverage);
    std::uint64_t read_bytes = 0;
    std::size_t narrow_bytes = 0;
    for (const Region& region : steps.coverage.missing_regions) {
      read_bytes += get_read_bytes(region);
      narrow_bytes +=
          area.is_whole_area(region) ? 0 : 2 * get_block_capacity(get_entry_bytes(region));
    }
    if (narrow_bytes == 0) {
      return true;
    }
    const auto whole_bytes = static_cast<double>(get_read_bytes(area.get_region(steps.time)));
    return static_cast<double>(read_bytes) <= kMaxPartialReadShare * whole_bytes &&
           (!is_loaded ||
            reserve_memory(narrow_bytes + (reservations_.size() == 1 ? kNarrowRegionBytes : 0)));
  }

  void discard_narrow_parts(CachedSteps& steps) const {
    FieldCoverage& coverage = steps.coverage;
    std::erase_if(coverage.parts,
                  [&](const FieldPart& part) { return !area.is_whole_area(part.region); });
    coverage.missing_regions = {area.get_region(steps.time)};
    for (const FieldPart& part : coverage.parts) {
      coverage.missing_regions = subtract_region(coverage.missing_regions, part.region);
    }
    sort_missing_regions(coverage);
  }

  static void sort_missing_regions(FieldCoverage& coverage) {
    std::ranges::stable_sort(coverage.missing_regions, {},
                             [](const Region& region) { return region.time.begin; });
  }

  EntryInfo info_;
  /// In order of time.
  std::vector<CachedSteps> steps_;
  /// That of the output buffer, and then those of narrow regions.
  std::vector<Reservation> reservations_;
};

/// Passes on the input regions of the whole area, and assembles all other steps from the parts and
/// the narrow input regions. Writes each input region to the store.
class FieldCacheFilter final : public Filter {
 public:
  explicit FieldCacheFilter(const FieldCache& cache)
      : cache_(cache), output_buffer_(cache.schema) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    if (cache_.has_parts) {
      Region buffered = region_;
      const std::int64_t row_count =
          divide_rounding_up(kOutputCellCount, get_row_stride(region_.lon.size()));
      buffered.lat.begin = std::max(region_.lat.begin, region_.lat.end - row_count);
      output_buffer_.allocate_rows(buffered, arena);
    }
  }

  Status init(const Region&) override {
    if (!cache_.has_region(region_)) {
      return make_error(ErrorCode::internal, "steps {} to {} of a regrid were not looked up",
                        region_.time.begin, region_.time.end);
    }
    input_regions_ = cache_.get_input_regions(region_);
    next_step_ = region_.time.begin;
    for (std::size_t index = 0; cache_.has_parts && index < get_variable_count(); ++index) {
      // Missing cells must not expose earlier contents of the memory.
      std::fill_n(static_cast<double*>(output_buffer_.get_column(index).values),
                  output_buffer_.get_row_capacity() * get_row_stride(region_.lon.size()), 0);
    }
    return {};
  }

  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    const Region& region = input_regions_[input_region_index];
    NEARCUT_RETURN_IF_ERROR(write_steps(region.time.begin, output));
    if (input.lat.begin == region.lat.begin &&
        (input.time_index == region.time.begin || input.time_index == recorded_region_.time.end)) {
      begin_entry(region, input.time_index);
    }
    if (writer_) {
      writer_->append_rows(input.columns, input.lat.size());
      finish_complete_entry();
    }
    if (!cache_.area.is_whole_area(region)) {
      return {};
    }
    next_step_ = input.time_index + 1;
    return output.write_buffer(input);
  }

  Status finalize(BufferSink& output) override { return write_steps(region_.time.end, output); }

 private:
  struct NarrowPart {
    FieldPart part;
    FieldWriter writer;
  };

  [[nodiscard]] std::size_t get_variable_count() const { return cache_.schema.variables.size(); }

  void begin_entry(const Region& input_region, std::int64_t step) {
    const CachedSteps& steps = *cache_.find_steps(step);
    recorded_region_ = input_region;
    recorded_region_.time = intersect_ranges(input_region.time, steps.time);
    key_ = cache_.area.make_key(steps.group, recorded_region_);
    info_ = cache_.describe_region(recorded_region_);
    const std::size_t max_bytes = cache_.get_entry_bytes(recorded_region_);
    // Clouds and land leave about half of the cells valid.
    is_admitted_ = recorded_region_.time.size() >= cache_.min_recorded_step_count &&
                   cache_.store->would_admit_entry(info_, max_bytes / 2);
    if (cache_.area.is_whole_area(input_region)) {
      reservation_ = is_admitted_ ? cache_.store->try_reserve_memory(get_block_capacity(max_bytes))
                                  : std::nullopt;
      if (!reservation_) {
        return;
      }
    }
    writer_ = cache_.area.create_writer(recorded_region_, std::ssize(cache_.schema.variables));
  }

  void finish_complete_entry() {
    if (!writer_->is_complete()) {
      return;
    }
    const bool is_narrow = !cache_.area.is_whole_area(recorded_region_);
    if (is_admitted_) {
      cache_.store->write_entry(
          key_, is_narrow ? copy_to_block(writer_->get_bytes()) : writer_->take_block(),
          std::move(info_));
    }
    if (is_narrow) {
      narrow_parts_.push_back({{recorded_region_}, *std::move(writer_)});
    }
    writer_.reset();
    reservation_.reset();
  }

  /// All input regions that begin before `end_step` are complete.
  Status write_steps(std::int64_t end_step, BufferSink& output) {
    for (; next_step_ < end_step; ++next_step_) {
      std::vector<std::pair<FieldView, const FieldPart*>> entries;
      for (const FieldPart& part : cache_.find_steps(next_step_)->coverage.parts) {
        if (part.region.time.contains(next_step_)) {
          entries.emplace_back(FieldView(part.bytes->get_bytes()), &part);
        }
      }
      for (const auto& [part, writer] : narrow_parts_) {
        if (part.region.time.contains(next_step_)) {
          entries.emplace_back(writer.get_view(), &part);
        }
      }
      const std::int64_t row_count = output_buffer_.get_row_capacity();
      for (std::int64_t row = region_.lat.begin; row < region_.lat.end; row += row_count) {
        Region rows = cache_.area.get_region({next_step_, next_step_ + 1});
        rows.lat = intersect_ranges({row, row + row_count}, region_.lat);
        assemble_rows(entries, rows);
        NEARCUT_RETURN_IF_ERROR(output_buffer_.write_rows(next_step_, rows.lat, output));
      }
      std::erase_if(narrow_parts_, [&](const NarrowPart& narrow) {
        return narrow.part.region.time.end <= next_step_ + 1;
      });
    }
    return {};
  }

  void assemble_rows(std::span<const std::pair<FieldView, const FieldPart*>> entries,
                     const Region& rows) {
    for (std::size_t index = 0; index < get_variable_count(); ++index) {
      const MutableColumn column = output_buffer_.get_column(index);
      std::fill_n(column.validity, rows.lat.size() * get_row_word_count(rows.lon.size()), 0);
      for (const auto& [entry, part] : entries) {
        output_buffer_.copy_packing(index, copy_part_rows(entry, *part, index, rows, column));
      }
    }
  }

  const FieldCache& cache_;
  OutputBuffer output_buffer_;
  Region region_;
  std::vector<Region> input_regions_;
  /// The first step of which no row has been written.
  std::int64_t next_step_ = 0;
  std::list<NarrowPart> narrow_parts_;

  /// These describe the entry to which the current input belongs.
  Region recorded_region_;
  PartialKey key_;
  EntryInfo info_;
  bool is_admitted_ = false;
  std::optional<Reservation> reservation_;
  std::optional<FieldWriter> writer_;
};

std::unique_ptr<Filter> FieldCache::create_filter() const {
  return std::make_unique<FieldCacheFilter>(*this);
}

}  // namespace

std::unique_ptr<StageCache> create_field_cache(const QueryPlan& plan, TaskId task,
                                               std::size_t stage_index,
                                               std::vector<Region> regions) {
  const Schema& schema = plan.stages[stage_index].plan->get_output_schema();
  const auto has_other_area = [&](Region region) {
    region.time = regions.front().time;
    return region != regions.front();
  };
  const auto has_other_type = [](const StreamVariable& variable) {
    return variable.column_type != DataType::float64;
  };
  if (regions.empty() || std::ranges::any_of(regions, has_other_area) ||
      std::ranges::any_of(schema.variables, has_other_type)) {
    return nullptr;
  }
  const StreamIdentity identity = *StreamIdentity::identify_stream(plan, stage_index + 1);
  const Region& region = regions.front();
  if (kMinSizeRatio * region.get_cell_count() * get_cell_bytes(schema) >
      get_chunk_bytes(plan.sources, identity.get_source_region(region))) {
    return nullptr;
  }
  std::ranges::sort(regions, {}, [](const Region& entry) { return entry.time.begin; });
  return std::make_unique<FieldCache>(identity, schema, task, regions);
}

}  // namespace nearcut
