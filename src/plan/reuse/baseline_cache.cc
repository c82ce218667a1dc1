#include "plan/reuse/baseline_cache.h"

#include <algorithm>
#include <cmath>

#include "filters/common/columns.h"
#include "filters/time/baseline_plan.h"
#include "plan/sources.h"

namespace nearcut {
namespace {

/// A query of one month then reads two of twelve entries of calendar days.
constexpr std::int64_t kPhasesPerGroup = 32;

/// Returns the sequences of `phases` that lie in one group.
std::vector<IndexRange> list_phase_ranges(const PhaseSet& phases) {
  std::vector<IndexRange> ranges;
  for (std::int64_t phase = 0; phase < kMaxCycleLength; ++phase) {
    if (!phases.test(phase)) {
      continue;
    }
    if (ranges.empty() || ranges.back().end != phase || phase % kPhasesPerGroup == 0) {
      ranges.push_back({phase, phase});
    }
    ++ranges.back().end;
  }
  return ranges;
}

/// One row of each field.
class FieldRows {
 public:
  FieldRows(std::size_t field_count, std::int64_t width)
      : row_stride_(get_row_stride(width)),
        values_(field_count * row_stride_),
        validity_(field_count * get_row_word_count(width)) {
    for (std::size_t index = 0; index < field_count; ++index) {
      const MutableColumn row = get_row(index);
      columns_.push_back({.values = row.values, .validity = row.validity});
    }
  }

  [[nodiscard]] MutableColumn get_row(std::size_t field_index) {
    const std::size_t cell = field_index * row_stride_;
    return {&values_[cell], &validity_[cell / kCellsPerValidityWord]};
  }
  [[nodiscard]] std::span<const Column> get_columns() const { return columns_; }
  void clear_validity() { std::ranges::fill(validity_, 0); }

 private:
  std::int64_t row_stride_;
  std::vector<double> values_;
  std::vector<std::uint64_t> validity_;
  std::vector<Column> columns_;
};

/// The steps of its entries are phases.
class BaselineCache final : public StageCache {
 public:
  BaselineCache(const StreamIdentity& identity, const Stage& stage, TaskId task,
                const Region& output_region)
      : plan_(dynamic_cast<const BaselinePlan&>(*stage.plan)),
        region_(output_region),
        area_(identity, output_region),
        baseline_region_count_(plan_.count_baseline_regions(output_region)),
        needed_ranges_(list_phase_ranges(plan_.find_needed_phases(output_region.time))),
        form_(begin_entry_form("baseline")) {
    identity.write_chain(output_region.level_index, form_);
    form_.add_values("filter", stage.normal_form);
    std::uint64_t chunk_bytes = 0;
    double cell_count = 0;
    std::vector<Region> regions = plan_.get_input_regions(output_region);
    for (const Region& region : std::span(regions).first(baseline_region_count_)) {
      chunk_bytes +=
          get_chunk_bytes(identity.get_plan().sources, identity.get_source_region(region));
      cell_count += static_cast<double>(region.get_cell_count());
    }
    info_ = describe_entry(identity.get_plan(), task, form_, chunk_bytes);
    info_.saved_cpu_time +=
        std::chrono::nanoseconds(std::llround(cell_count * plan_.get_nanoseconds_per_input_cell()));

    const IndexRange steps = plan_.get_baseline_steps();
    NormalForm input;
    identity.write_steps(steps, input);
    input.add_list("phases", plan_.get_phases().subspan(steps.begin, steps.size()));
    form_.add_values("input", as_string_view(compute_form_digest(input)));
  }

  void append_groups(std::vector<PartialGroup>& groups) const override {
    for (const IndexRange phases : needed_ranges_) {
      groups.push_back(get_group(phases).id);
    }
  }

  void find_entries(PartialStore& store, LookupMode mode) override {
    store_ = &store;
    for (const IndexRange phases : needed_ranges_) {
      // No entry is read unless all are expected to be present.
      if (!area_.find_coverage(store, get_group(phases), phases, LookupMode::index_only)
               .missing_regions.empty()) {
        return;
      }
    }
    for (const IndexRange phases : needed_ranges_) {
      FieldCoverage coverage = area_.find_coverage(store, get_group(phases), phases, mode);
      if (!coverage.missing_regions.empty()) {
        parts_.clear();
        return;
      }
      parts_.push_back(std::move(coverage.parts));
    }
    is_hit_ = true;
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    std::vector<Region> regions = plan_.get_input_regions(output_region);
    // The other regions keep their indices.
    std::fill_n(regions.begin(), is_hit_ ? baseline_region_count_ : 0, Region());
    return regions;
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<CachingFilter>(plan_.create_filter(), *this);
  }

 private:
  class CachingFilter final : public ForwardingFilter {
   public:
    CachingFilter(std::unique_ptr<Filter> filter, const BaselineCache& cache)
        : ForwardingFilter(std::move(filter)), cache_(cache) {}

    Status init(const Region& output_region) override {
      if (output_region != cache_.region_ || (cache_.is_hit_ && cache_.parts_.empty())) {
        return make_error(ErrorCode::internal, "the baseline of steps {} to {} was not looked up",
                          output_region.time.begin, output_region.time.end);
      }
      NEARCUT_RETURN_IF_ERROR(ForwardingFilter::init(output_region));
      if (cache_.is_hit_) {
        cache_.import_fields(dynamic_cast<BaselineFilter&>(get_filter()));
      }
      return {};
    }

    bool begin_region(std::size_t input_region_index) override {
      if (!cache_.is_hit_ && input_region_index == cache_.baseline_region_count_) {
        cache_.store_fields(dynamic_cast<BaselineFilter&>(get_filter()));
      }
      return ForwardingFilter::begin_region(input_region_index);
    }

   private:
    const BaselineCache& cache_;
  };

  [[nodiscard]] FieldGroup get_group(IndexRange phases) const {
    NormalForm form = form_;
    form.add_values("phases", phases.begin / kPhasesPerGroup);
    return {compute_form_digest(form)};
  }

  /// Calls `visitor` with the region of each row of each of `phases`.
  template <typename Visitor>
  void visit_rows(IndexRange phases, const Visitor& visitor) const {
    for (std::int64_t phase = phases.begin; phase < phases.end; ++phase) {
      Region row = area_.get_region({phase, phase + 1});
      for (std::int64_t index = region_.lat.begin; index < region_.lat.end; ++index) {
        row.lat = {index, index + 1};
        visitor(row);
      }
    }
  }

  /// Releases the entries.
  void import_fields(BaselineFilter& filter) const {
    FieldRows rows(plan_.get_field_count(), region_.lon.size());
    const auto parts = std::exchange(parts_, {});
    for (std::size_t range_index = 0; range_index < parts.size(); ++range_index) {
      visit_rows(needed_ranges_[range_index], [&](const Region& row) {
        rows.clear_validity();
        for (std::size_t index = 0; index < plan_.get_field_count(); ++index) {
          for (const FieldPart& part : parts[range_index]) {
            if (part.region.time.contains(row.time.begin)) {
              copy_part_rows(FieldView(part.bytes->get_bytes()), part, index, row,
                             rows.get_row(index));
            }
          }
          filter.import_baseline_row(row.time.begin, row.lat.begin - region_.lat.begin, index,
                                     rows.get_row(index));
        }
      });
    }
  }

  void store_fields(const BaselineFilter& filter) const {
    const auto field_count = static_cast<std::int64_t>(plan_.get_field_count());
    const PhaseSet computed = plan_.find_computed_phases(region_.time);
    FieldRows rows(field_count, region_.lon.size());
    for (const IndexRange phases : list_phase_ranges(computed)) {
      EntryInfo info = info_;
      // A later query may need only this group.
      info.locality_id += phases.begin / kPhasesPerGroup;
      info.saved_read_bytes = info.saved_read_bytes * phases.size() / computed.count();
      info.saved_cpu_time = info.saved_cpu_time * phases.size() / computed.count();
      const Region region = area_.get_region(phases);
      const std::size_t max_bytes =
          FieldShape{phases.size(), region.lat.size(), region.lon.size(), field_count}
              .get_max_bytes();
      const auto reservation = store_->would_admit_entry(info, max_bytes * 2 / 3)
                                   ? store_->try_reserve_memory(get_block_capacity(max_bytes))
                                   : std::nullopt;
      if (!reservation) {
        continue;
      }
      FieldWriter writer = area_.create_writer(region, field_count);
      visit_rows(phases, [&](const Region& row) {
        rows.clear_validity();
        for (std::int64_t index = 0; index < field_count; ++index) {
          filter.export_baseline_row(row.time.begin, row.lat.begin - region_.lat.begin, index,
                                     rows.get_row(index));
        }
        writer.append_rows(rows.get_columns(), /*row_count=*/1);
      });
      store_->write_entry(area_.make_key(get_group(phases), region), writer.take_block(),
                          std::move(info));
    }
  }

  const BaselinePlan& plan_;
  Region region_;
  FieldArea area_;
  std::size_t baseline_region_count_;
  std::vector<IndexRange> needed_ranges_;
  NormalForm form_;
  EntryInfo info_;
  PartialStore* store_ = nullptr;
  bool is_hit_ = false;
  /// For each of `needed_ranges_`.
  mutable std::vector<std::vector<FieldPart>> parts_;
};

}  // namespace

std::optional<std::size_t> find_baseline_stage(const QueryPlan& plan) {
  const auto has_baseline = [](const Stage& stage) {
    return dynamic_cast<const BaselinePlan*>(stage.plan.get()) != nullptr;
  };
  const std::size_t index = std::ranges::find_if(plan.stages, has_baseline) - plan.stages.begin();
  return index < plan.stages.size() && StreamIdentity::identify_stream(plan, index)
             ? std::optional(index)
             : std::nullopt;
}

std::unique_ptr<StageCache> create_baseline_cache(const QueryPlan& plan, TaskId task,
                                                  std::size_t stage_index,
                                                  const Region& output_region) {
  return std::make_unique<BaselineCache>(*StreamIdentity::identify_stream(plan, stage_index),
                                         plan.stages[stage_index], task, output_region);
}

}  // namespace nearcut
