#include "plan/reuse/stream_identity.h"

#include <algorithm>
#include <cstring>

#include "filters/regrid/weighted_mean.h"
#include "filters/swath/pixel_scope.h"
#include "grid/time_segments.h"
#include "plan/computation_id.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

/// Rises with each change of a key or of the layout of an entry, a reducer's state included.
constexpr int kEntryFormatVersion = 1;

void write_packings(const DatasetVariable& variable, IndexRange time, NormalForm& form) {
  const Packing* const end = variable.packings.data() + variable.packings.size();
  for (const Packing* packing = &variable.get_packing(time.begin);
       packing != end && packing->time_begin < time.end; ++packing) {
    const auto& [time_begin, scale, offset, missing_values, valid_min, valid_max] = *packing;
    form.add_values("packing", std::max(time_begin, time.begin) - time.begin, scale, offset,
                    valid_min, valid_max);
    form.add_list("missing_values", missing_values);
  }
}

/// `time` is in dataset indices.
Digest digest_stored_steps(const ScanRequest& scan, const TimeExtent& extent, IndexRange time) {
  const Dataset& dataset = *scan.dataset;
  NormalForm form;
  form.add_values("stored", dataset.uuid, extent.generation, extent.segment_depth,
                  time.begin + extent.stored_offset, time.size());
  for (const std::size_t index : scan.variable_indices) {
    const DatasetVariable& variable = dataset.variables[index];
    const std::optional<DataType> type = find_stored_type(dataset, extent, index);
    form.add_values("variable", index, variable.name, variable.stored_type, variable.is_flag,
                    type.has_value(), type.value_or(variable.stored_type));
    write_packings(variable, time, form);
  }
  return compute_form_digest(form);
}

}  // namespace

std::optional<StreamIdentity> StreamIdentity::identify_stream(const QueryPlan& plan,
                                                              std::size_t stream_index) {
  if (plan.sources.size() != 1 || plan.sources.front().scan.dataset->extents.empty()) {
    return std::nullopt;
  }
  const RegridWeights* weights = nullptr;
  for (const Stage& stage : std::span(plan.stages).first(stream_index)) {
    if (dynamic_cast<const MatchablePlan*>(stage.plan.get()) == nullptr) {
      return std::nullopt;
    }
    if (!stage.traits.is_cellwise) {
      if (weights != nullptr) {
        return std::nullopt;
      }
      weights = find_regrid_weights(*stage.plan);
      if (weights == nullptr) {
        return std::nullopt;
      }
    }
  }
  return StreamIdentity(plan, stream_index, weights);
}

std::optional<StreamIdentity> StreamIdentity::identify_binned_stream(const QueryPlan& plan,
                                                                     std::size_t stream_index) {
  if (plan.sources.size() != 1 || !plan.inputs.empty()) {
    return std::nullopt;
  }
  bool is_binned = false;
  for (const Stage& stage : std::span(plan.stages).first(stream_index)) {
    const bool has_pixels = stage.input_schema->pixel_scope != nullptr;
    if (has_pixels && stage.traits.resamples_cells) {
      is_binned = true;
    } else if (!stage.traits.is_cellwise ||
               (!has_pixels && dynamic_cast<const MatchablePlan*>(stage.plan.get()) == nullptr)) {
      return std::nullopt;
    }
  }
  return is_binned ? std::optional(StreamIdentity(plan, stream_index, nullptr)) : std::nullopt;
}

std::optional<std::size_t> StreamIdentity::find_regrid_stage(const QueryPlan& plan) {
  const std::size_t index =
      std::ranges::find_if(plan.stages,
                           [](const Stage& stage) { return !stage.traits.is_cellwise; }) -
      plan.stages.begin();
  return index < plan.stages.size() && identify_stream(plan, index + 1) ? std::optional(index)
                                                                        : std::nullopt;
}

void StreamIdentity::write_chain(std::int64_t level_index, NormalForm& form) const {
  const Source& source = plan_->sources.front();
  form.add_values("level", source.level_offset + level_index);
  for (const auto& [variable_index, min, max, is_only_use] : source.scan.constraints) {
    form.add_values("constraint", variable_index, min, max);
  }
  for (const Stage& stage : std::span(plan_->stages).first(stream_index_)) {
    form.add_values("stage", stage.normal_form);
    for (const StreamVariable& variable : stage.plan->get_output_schema().variables) {
      form.add_values("column", variable.column_type);
    }
  }
}

template <typename Visitor>
void StreamIdentity::visit_cells(HorizontalAxis axis, IndexRange cells,
                                 const Visitor& visitor) const {
  const Source& source = plan_->sources.front();
  const std::int64_t offset = axis == HorizontalAxis::lat ? source.lat_offset : source.lon_offset;
  if (weights_ == nullptr) {
    for (std::int64_t index = cells.begin; index < cells.end; ++index) {
      visitor(std::array{Tap{index}}, offset);
    }
    return;
  }
  (axis == HorizontalAxis::lat ? weights_->mapping.lat : weights_->mapping.lon)
      .visit_targets(cells, [&](std::span<const Tap> taps, std::int64_t shift) {
        visitor(taps, offset + shift);
      });
}

template <typename Visitor>
void StreamIdentity::visit_cell_numbers(HorizontalAxis axis, IndexRange cells,
                                        const Visitor& visitor) const {
  const bool is_lat = axis == HorizontalAxis::lat;
  const Grid& grid = plan_->sources.front().scan.dataset->grid;
  const std::int64_t axis_size = (is_lat ? grid.lat : grid.lon)->size();
  std::vector<double> numbers;
  std::int64_t index = cells.begin;
  const auto append_factor = [&](const std::vector<double>& factors) {
    numbers.push_back(factors.empty() ? -1 : factors[wrap_index(index, std::ssize(factors))]);
  };
  visit_cells(axis, cells, [&](std::span<const Tap> taps, std::int64_t shift) {
    const std::int64_t first = taps.empty() ? 0 : taps.front().source_index;
    numbers = {static_cast<double>(taps.size()),
               static_cast<double>(taps.empty() ? 0 : wrap_index(first + shift, axis_size))};
    for (const Tap& tap : taps) {
      numbers.insert(numbers.end(), {static_cast<double>(tap.source_index - first), tap.weight});
    }
    if (weights_ != nullptr) {
      const auto& [mapping, row_factors, column_factors, row_coverages, column_coverages,
                   block_size, block_column_weight] = *weights_;
      append_factor(is_lat ? row_factors : column_factors);
      append_factor(is_lat ? row_coverages : column_coverages);
      numbers.insert(numbers.end(), {static_cast<double>(block_size), block_column_weight});
    }
    visitor(std::span<const double>(numbers));
    ++index;
  });
}

void StreamIdentity::write_area(const Region& region, NormalForm& form) const {
  for (const auto& [axis, cells] :
       {std::pair(HorizontalAxis::lat, region.lat), std::pair(HorizontalAxis::lon, region.lon)}) {
    std::vector<double> all_numbers;
    visit_cell_numbers(axis, cells, [&](std::span<const double> numbers) {
      all_numbers.insert(all_numbers.end(), numbers.begin(), numbers.end());
    });
    form.add_list("cells", all_numbers);
  }
}

void StreamIdentity::write_steps(IndexRange time, NormalForm& form) const {
  for (const StoredSteps& steps : list_stored_steps(time)) {
    const IndexRange part = shift_range(intersect_ranges(steps.time, time), -steps.time.begin);
    form.add_values("steps", as_string_view(steps.digest), part.begin, part.end);
  }
}

void StreamIdentity::write_bins(const Region& region, NormalForm& form) const {
  const Pipeline pipeline{std::span(plan_->stages).first(stream_index_), region};
  // With the normal forms, these determine the horizontal axes.
  for (const Stage& stage : pipeline.stages) {
    form.add_values("selection", stage.selection_form);
  }
  form.add_values("cells", region.lat.begin, region.lat.end, region.lon.begin, region.lon.end);
  const Interval& box_time = pipeline.stages.front().input_schema->pixel_scope->box.time;
  const Axis& periods = *pipeline.stages.back().plan->get_output_schema().grid.time;
  for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
    form.add_values("period", std::max(periods.lower_bounds[step], box_time.min),
                    std::min(std::nextafter(periods.upper_bounds[step], -HUGE_VAL), box_time.max));
  }
  std::optional<Region> pages;
  pipeline.visit_source_regions(
      [&](const Region& source) { pages = extend_bounds(pages, source); });
  if (pages) {
    write_steps(pages->time, form);
  }
}

std::vector<StoredSteps> StreamIdentity::list_stored_steps(IndexRange time) const {
  const Source& source = plan_->sources.front();
  const Dataset& dataset = *source.scan.dataset;
  std::vector<StoredSteps> list;
  const IndexRange needed = shift_range(time, source.time_offset);
  for (std::int64_t step = needed.begin; step < needed.end;) {
    const TimeExtent& extent = *std::ranges::upper_bound(
        dataset.extents, step, {}, [](const TimeExtent& entry) { return entry.time.end; });
    const IndexRange steps = intersect_ranges(extent.time, find_time_segment(dataset, step).time);
    list.push_back(
        {shift_range(steps, -source.time_offset), digest_stored_steps(source.scan, extent, steps)});
    step = steps.end;
  }
  return list;
}

std::vector<Digest> StreamIdentity::compute_cell_digests(HorizontalAxis axis,
                                                         IndexRange cells) const {
  std::vector<Digest> digests;
  visit_cell_numbers(axis, cells, [&](std::span<const double> numbers) {
    digests.push_back(compute_digest(std::as_bytes(numbers)));
  });
  return digests;
}

std::vector<IndexRange> StreamIdentity::list_stored_ranges(HorizontalAxis axis,
                                                           IndexRange cells) const {
  std::vector<IndexRange> ranges;
  visit_cells(axis, cells, [&](std::span<const Tap> taps, std::int64_t shift) {
    ranges.push_back(taps.empty() ? IndexRange()
                                  : IndexRange{taps.front().source_index + shift,
                                               taps.back().source_index + shift + 1});
  });
  return ranges;
}

Region StreamIdentity::get_source_region(const Region& region) const {
  return weights_ != nullptr ? weights_->mapping.get_source_region(region) : region;
}

NormalForm begin_entry_form(std::string_view kind) {
  NormalForm form;
  form.add_values("entry", kind, kEntryFormatVersion, kKernelVersion);
  return form;
}

Digest compute_form_digest(const NormalForm& form) {
  return compute_digest(as_byte_span(form.get_text()));
}

EntryInfo describe_entry(const QueryPlan& plan, TaskId task, NormalForm form,
                         std::uint64_t chunk_bytes) {
  EntryInfo info;
  for (const auto& dataset : plan.datasets) {
    info.dataset_uuids.push_back(dataset->uuid);
  }
  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const SegmentPosition position = plan.describe_task(task).primary_segment;
  form.add_values("run", dataset.uuid, position.time / dataset.layout.run_length, position.level,
                  position.lat, position.lon);
  std::memcpy(&info.locality_id, compute_form_digest(form).data(), sizeof(info.locality_id));
  estimate_savings(chunk_bytes, info);
  return info;
}

void estimate_savings(std::uint64_t chunk_bytes, EntryInfo& info) {
  // Typical of a mask and a regrid on satellite data.
  constexpr std::uint64_t kCompressionRatio = 4;
  constexpr std::uint64_t kBytesPerNanosecond = 8;
  info.saved_read_bytes = chunk_bytes / kCompressionRatio;
  info.saved_cpu_time = std::chrono::nanoseconds(chunk_bytes / kBytesPerNanosecond);
}

}  // namespace nearcut
