#include "catalog/records/dataset_splice.h"

#include <algorithm>
#include <span>

#include "base/bytes.h"
#include "base/hash.h"
#include "grid/metadata_corrections.h"
#include "grid/step_copying.h"
#include "grid/step_ids.h"
#include "grid/time_segments.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

constexpr std::string_view kRewrittenSuffix = "-compacted";
/// Bounds the files that a query opens for one variable of an incomplete segment.
constexpr std::size_t kMaxTailCount = 64;

bool have_same_types(const std::vector<DatasetVariable>& left,
                     const std::vector<DatasetVariable>& right) {
  return std::ranges::equal(left, right, {}, &DatasetVariable::stored_type,
                            &DatasetVariable::stored_type);
}

/// The time indices that a step of the result has in the base and in the source.
struct Step {
  std::optional<std::int64_t> base_index;
  std::optional<std::int64_t> source_index;

  [[nodiscard]] bool is_uploaded() const { return source_index.has_value(); }
};

struct Segment {
  /// The segment that it continues, if any.
  std::optional<TimeSegment> base;
  std::vector<Step> steps;
  std::optional<std::int64_t> position;
};

class Splicer {
 public:
  Splicer(const Dataset& base, const DatasetChange& change, const std::string& generation)
      : base_(base),
        source_(change.source ? *change.source : base),
        source_steps_(change.source ? source_.extents.back().time : IndexRange{}),
        removed_steps_(change.removed_steps),
        generation_(generation) {}

  SplicedDataset splice_steps() {
    const std::int64_t first_changed_index = find_first_changed_index();
    // Each version of a saved result has its own provenance, so none is a prefix of another.
    result_.is_append =
        first_changed_index == base_count_ && base_.grid.time->is_dimension && !base_.provenance;
    result_.first_time_index =
        find_time_segment(base_, std::max<std::int64_t>(first_changed_index - 1, 0)).time.begin;
    distribute_steps();
    divide_segments();
    result_.upload_time = shift_range({0, source_steps_.size()}, choose_upload_begin());
    build_dataset();
    correct_first_bounds();
    add_version_stamp();
    return std::move(result_);
  }

 private:
  [[nodiscard]] std::int64_t find_first_changed_index() const {
    const std::int64_t first_removed_index =
        removed_steps_.empty() ? base_count_ : removed_steps_.front().begin;
    if (source_steps_.empty()) {
      return first_removed_index;
    }
    const std::vector<double>& times = base_.grid.time->values;
    const auto later =
        std::ranges::lower_bound(times, get_time_value(source_, source_steps_.begin));
    return std::min(base_.omitted_step_count + (later - times.begin()), first_removed_index);
  }

  [[nodiscard]] bool is_removed(std::int64_t index) const {
    const auto range = std::ranges::upper_bound(removed_steps_, index, {}, &IndexRange::end);
    return range != removed_steps_.end() && range->contains(index);
  }

  /// Takes the next steps of the source, at most `max_count`, that precede `time_value`.
  std::vector<Step> take_source_steps(double time_value,
                                      std::int64_t max_count = kMaxSegmentExtent) {
    std::vector<Step> steps;
    while (!pending_steps_.empty() && std::ssize(steps) < max_count &&
           get_time_value(source_, pending_steps_.begin) < time_value) {
      steps.push_back({.source_index = pending_steps_.begin++});
    }
    return steps;
  }

  void add_to_last_segment(const std::vector<Step>& steps) {
    std::ranges::copy(steps, std::back_inserter(segments_.back().steps));
  }

  void add_base_step(std::int64_t index) {
    const double time_value = get_time_value(base_, index);
    add_to_last_segment(take_source_steps(time_value));
    Step step{.base_index = index};
    if (!pending_steps_.empty() && get_time_value(source_, pending_steps_.begin) == time_value) {
      step.source_index = pending_steps_.begin++;
    }
    result_.discards_data |= step.is_uploaded() || is_removed(index);
    if (!is_removed(index)) {
      segments_.back().steps.push_back(step);
    }
  }

  /// Assigns every step to a segment, which may become too long.
  void distribute_steps() {
    for (const TimeSegment& segment :
         list_time_segments(base_, {result_.first_time_index, base_count_})) {
      std::vector<Step> inserted = take_source_steps(get_time_value(base_, segment.time.begin));
      if (std::ssize(inserted) >= depth_) {
        segments_.push_back({.steps = std::exchange(inserted, {})});
      } else if (!segments_.empty()) {
        add_to_last_segment(std::exchange(inserted, {}));
      }
      segments_.push_back({segment, std::move(inserted), segment.position});
      for (std::int64_t index = segment.time.begin; index < segment.time.end; ++index) {
        add_base_step(index);
      }
    }
    constexpr double kEndOfTime = std::numeric_limits<double>::infinity();
    add_to_last_segment(take_source_steps(kEndOfTime, depth_ - std::ssize(segments_.back().steps)));
    Segment& appended = segments_.emplace_back(Segment{.steps = take_source_steps(kEndOfTime)});
    // Positions ascend with time within a run, so the rest of the last segment's run is free.
    const std::int64_t last =
        last_position_ + divide_rounding_up(std::ssize(appended.steps), depth_);
    if (last_position_ + 1 == free_position_ ||
        last / run_length_ == last_position_ / run_length_) {
      appended.position = last_position_ + 1;
      free_position_ = std::max(free_position_, last + 1);
    }
  }

  /// A segment grows rather than splits as long as it can, because halves would double the number
  /// of files and tasks.
  [[nodiscard]] std::int64_t get_max_depth() const {
    const TimeExtent grown{{0, 2 * depth_}, generation_, 0, 2 * depth_};
    return validate_shard_descriptor(describe_shard(base_, 0, {}, grown)) ? 2 * depth_ : depth_;
  }

  /// Drops empty segments, divides long ones, and assigns the remaining positions.
  void divide_segments() {
    const std::int64_t max_depth = get_max_depth();
    for (const Segment& whole : std::exchange(segments_, {})) {
      std::optional<std::int64_t> position = whole.position;
      for (auto first = whole.steps.begin(); first != whole.steps.end();) {
        if (!position) {
          position = round_up(free_position_, run_length_);
          has_new_run_ = true;
        }
        const bool continues_base = whole.base && first == whole.steps.begin();
        const bool does_rest_fit = whole.steps.end() - first <= (whole.base ? max_depth : depth_);
        const auto last = does_rest_fit ? whole.steps.end() : first + depth_;
        segments_.push_back({continues_base ? whole.base : std::nullopt, {first, last}, position});
        free_position_ = std::max(free_position_, *position + 1);
        position = continues_base ? std::nullopt : std::optional(*position + 1);
        first = last;
      }
    }
  }

  /// Returns the number of leading steps of `segment` that whole shards of the base hold.
  [[nodiscard]] std::int64_t count_kept_steps(const Segment& segment) const {
    if (!segment.base) {
      return 0;
    }
    const IndexRange time = segment.base->time;
    const bool is_truncated = time.end == base_count_ && base_.extents.back().time.end > time.end;
    if (is_truncated || std::ssize(segment.steps) < time.size()) {
      return 0;
    }
    return std::ranges::none_of(std::span(segment.steps).first(time.size()), &Step::is_uploaded)
               ? time.size()
               : 0;
  }

  /// Returns the start of `upload_time` that puts the uploaded step `offset` of `segment` there.
  [[nodiscard]] std::int64_t align_upload(const Segment& segment, std::int64_t offset) const {
    return *segment.position * depth_ + std::min(offset, depth_ - 1) -
           (*segment.steps[offset].source_index - source_steps_.begin);
  }

  /// Returns the start of `upload_time` with which `segment` can use the uploaded shards, if any.
  [[nodiscard]] std::optional<std::int64_t> find_usable_upload(const Segment& segment) const {
    const std::int64_t kept_count = count_kept_steps(segment);
    const auto new_steps = std::span(segment.steps).subspan(kept_count);
    const auto is_wholly_uploaded = [&](const Step& step) {
      return step.is_uploaded() &&
             (!step.base_index || source_.extents.back().stored_types.empty());
    };
    const bool is_tail = kept_count > 0 && segment.base->time.end == base_count_ &&
                         std::ssize(segment.steps) < depth_ &&
                         base_.extents.back().segment_depth == 0 &&
                         find_extents(base_, segment.base->time).size() < kMaxTailCount;
    const bool is_whole = kept_count == 0 && std::ssize(segment.steps) <= depth_;
    if (new_steps.empty() || (!is_tail && !is_whole) ||
        !std::ranges::all_of(new_steps, is_wholly_uploaded)) {
      return std::nullopt;
    }
    // The uploaded shard must hold no steps of other segments.
    if ((is_tail && new_steps.front().source_index != source_steps_.begin) ||
        (std::ssize(segment.steps) < depth_ &&
         new_steps.back().source_index != source_steps_.end - 1)) {
      return std::nullopt;
    }
    return align_upload(segment, kept_count);
  }

  [[nodiscard]] std::int64_t choose_upload_begin() const {
    for (const Segment& segment : segments_) {
      if (const auto begin = find_usable_upload(segment); begin && *begin >= 0) {
        return *begin;
      }
    }
    // The first step goes to the nodes that rewrite its segment.
    for (const Segment& segment : segments_) {
      const auto step = std::ranges::find_if(segment.steps, &Step::is_uploaded);
      if (step != segment.steps.end()) {
        return align_upload(segment, step - segment.steps.begin());
      }
    }
    return 0;
  }

  void add_extent(TimeExtent extent) {
    std::vector<TimeExtent>& extents = result_.dataset.extents;
    if (!extents.empty() && extents.back().generation == extent.generation &&
        extents.back().stored_offset == extent.stored_offset) {
      extents.back().time.end = extent.time.end;
    } else {
      extents.push_back(std::move(extent));
    }
  }

  /// Adds the extents of the base's steps `time`, which move to `new_begin`.
  void keep_extents(IndexRange time, std::int64_t new_begin) {
    for (TimeExtent extent : find_extents(base_, time)) {
      extent.time = shift_range(intersect_ranges(extent.time, time), new_begin - time.begin);
      extent.stored_offset -= new_begin - time.begin;
      add_extent(std::move(extent));
    }
  }

  /// All shards of a generation have one segment shape, so that it is one Zarr array.
  void add_rewritten_extent(IndexRange time, std::int64_t position) {
    TimeExtent extent{.time = time};
    if (time.size() > depth_) {
      extent.segment_depth = round_up(time.size(), base_.layout.chunk_shape.time);
    }
    extent.stored_offset = position * get_stored_shape(base_, extent).time - time.begin;
    const std::pair mapping(extent.stored_offset, extent.segment_depth);
    rewritten_generation_count_ += std::exchange(rewritten_mapping_, mapping) != mapping ? 1 : 0;
    extent.generation = fmt::format("{}{}", generation_, kRewrittenSuffix);
    if (rewritten_generation_count_ > 1) {
      extent.generation += fmt::format("-{}", rewritten_generation_count_);
    }
    add_extent(std::move(extent));
  }

  void add_segment_extents(const Segment& segment, IndexRange time) {
    const std::int64_t kept_count = count_kept_steps(segment);
    if (kept_count < time.size() && find_usable_upload(segment) != result_.upload_time.begin) {
      add_rewritten_extent(time, *segment.position);
      return;
    }
    if (kept_count > 0) {
      keep_extents(segment.base->time, time.begin);
    }
    if (kept_count < time.size()) {
      add_extent({.time = {time.begin + kept_count, time.end},
                  .generation = generation_,
                  .stored_offset = *segment.position * depth_ - time.begin,
                  .stored_types = source_.extents.back().stored_types});
    }
  }

  /// Returns 0 if the generation of the last extent, which holds `step`, gives its id.
  [[nodiscard]] std::uint64_t choose_step_id(const Step& step) const {
    const bool is_rewritten = is_rewritten_by(result_.dataset.extents.back(), generation_);
    if (!step.is_uploaded()) {
      return (is_rewritten ? get_step_id : get_stored_step_id)(base_, *step.base_index);
    }
    if (source_.provenance) {
      return get_stored_step_id(source_, *step.source_index);
    }
    return is_rewritten ? compute_step_id(generation_) : 0;
  }

  void add_step(const Step& step, Axis& time) {
    const std::int64_t time_index = base_.omitted_step_count + time.size();
    set_stored_step_id(time_index, choose_step_id(step), result_.dataset);
    if (step.is_uploaded()) {
      append_axis_cell(*source_.grid.time, *step.source_index - source_.omitted_step_count, time);
      append_index(time_index, result_.uploaded_steps);
    } else {
      append_axis_cell(*base_.grid.time, *step.base_index - base_.omitted_step_count, time);
    }
    if (!base_.granule_pages.empty()) {
      const Dataset& origin = step.is_uploaded() ? source_ : base_;
      const std::int64_t index = step.is_uploaded() ? *step.source_index : *step.base_index;
      result_.dataset.granule_pages.push_back(
          origin.granule_pages[index - origin.omitted_step_count]);
    }
    for (std::size_t index = 0; index < base_.variables.size(); ++index) {
      std::vector<Packing>& packings = result_.dataset.variables[index].packings;
      if (step.is_uploaded() && find_stored_type(source_, source_.extents.back(), index)) {
        append_packing(source_.variables[index].get_packing(*step.source_index), time_index,
                       packings);
      } else if (step.base_index) {
        append_packing(base_.variables[index].get_packing(*step.base_index), time_index, packings);
      } else {
        append_packing(make_absent_packing(), time_index, packings);
      }
    }
  }

  void build_dataset() {
    Dataset& dataset = result_.dataset;
    dataset = base_;
    truncate_dataset(dataset, result_.first_time_index);
    const auto time = std::make_shared<Axis>(*dataset.grid.time);
    time->is_dimension = source_.grid.time->is_dimension;
    time->has_ambiguous_durations = source_.grid.time->has_ambiguous_durations;
    dataset.grid.time = time;
    for (const Segment& segment : segments_) {
      add_segment_extents(segment,
                          shift_range({0, std::ssize(segment.steps)}, get_step_count(dataset)));
      for (const Step& step : segment.steps) {
        add_step(step, *time);
      }
    }
    const auto is_translated = [](const TimeExtent& extent) {
      return extent != TimeExtent{extent.time, extent.generation};
    };
    // An append leaves the header unchanged if it can.
    if (has_translated_extents(base_) ? has_new_run_ || !result_.is_append
                                      : std::ranges::any_of(dataset.extents, is_translated)) {
      dataset.free_segment_time = free_position_;
    }
  }

  /// Only a second step shows that the first one, from 1 to 31 January, is a month.
  void correct_first_bounds() {
    Grid& grid = result_.dataset.grid;
    if (base_count_ != 1 || base_.provenance || grid.time->upper_bounds.empty()) {
      return;
    }
    Axis corrected = *grid.time;
    correct_time_axis(grid.calendar, corrected);
    if (corrected.upper_bounds != grid.time->upper_bounds) {
      const auto time = std::make_shared<Axis>(*grid.time);
      time->upper_bounds = std::move(corrected.upper_bounds);
      grid.time = time;
      result_.has_corrected_bounds = true;
    }
  }

  void add_version_stamp() {
    const std::int64_t step_count = get_step_count(result_.dataset);
    std::vector<VersionStamp>& stamps = result_.dataset.version_stamps = base_.version_stamps;
    std::erase_if(stamps,
                  [&](const VersionStamp& stamp) { return stamp.step_count >= step_count; });
    stamps.push_back({step_count, compute_crc32c(as_byte_span(generation_))});
  }

  const Dataset& base_;
  const Dataset& source_;
  const IndexRange source_steps_;
  const std::vector<IndexRange>& removed_steps_;
  const std::string& generation_;
  const std::int64_t base_count_ = get_step_count(base_);
  const std::int64_t depth_ = base_.layout.segment_shape.time;
  const std::int64_t run_length_ = base_.layout.run_length;
  const std::int64_t last_position_ = find_time_segment(base_, base_count_ - 1).position;

  IndexRange pending_steps_ = source_steps_;
  std::int64_t free_position_ = std::max(base_.free_segment_time, last_position_ + 1);
  bool has_new_run_ = false;
  std::optional<std::pair<std::int64_t, std::int64_t>> rewritten_mapping_;
  int rewritten_generation_count_ = 0;
  std::vector<Segment> segments_;
  SplicedDataset result_;
};

}  // namespace

bool can_splice_suffix(const Dataset& suffix, const DatasetChange& change) {
  return change.source && !change.source->provenance && change.removed_steps.empty() &&
         have_same_types(suffix.variables, change.source->variables) &&
         suffix.grid.time->values.back() <
             get_time_value(*change.source, change.source->extents.back().time.begin);
}

SplicedDataset splice_dataset(Dataset base, const DatasetChange& change,
                              const std::string& generation) {
  if (change.source) {
    adopt_variables(base, change.source->variables);
    base.source_profile = change.source->source_profile;
    if (change.source->provenance) {
      base.provenance = change.source->provenance;
      base.attributes = change.source->attributes;
    }
  }
  return Splicer(base, change, generation).splice_steps();
}

bool is_rewritten_by(const TimeExtent& extent, const std::string& generation) {
  return extent.generation.starts_with(fmt::format("{}{}", generation, kRewrittenSuffix));
}

void adopt_variables(Dataset& dataset, const std::vector<DatasetVariable>& variables) {
  if (!have_same_types(dataset.variables, variables)) {
    for (TimeExtent& extent : dataset.extents) {
      std::vector<std::optional<DataType>> types(variables.size());
      for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
        types[index] = find_stored_type(dataset, extent, index);
      }
      extent.stored_types = std::move(types);
      dataset.free_segment_time =
          std::max(dataset.free_segment_time, get_segment_times(dataset, extent).end);
    }
  }
  dataset.variables.resize(variables.size(), {.packings = {make_absent_packing()}});
  for (std::size_t index = 0; index < variables.size(); ++index) {
    DatasetVariable& variable = dataset.variables[index];
    variable.packings = std::exchange(variable, variables[index]).packings;
  }
}

void truncate_dataset(Dataset& dataset, std::int64_t step_count) {
  const std::int64_t shard_end =
      step_count > 0 ? find_time_segment(dataset, step_count - 1).time.end : 0;
  std::erase_if(dataset.extents,
                [&](const TimeExtent& extent) { return extent.time.begin >= step_count; });
  if (!dataset.extents.empty() && shard_end < get_step_count(dataset)) {
    dataset.extents.back().time.end = std::min(dataset.extents.back().time.end, shard_end);
  }
  for (DatasetVariable& variable : dataset.variables) {
    std::erase_if(variable.packings,
                  [&](const Packing& packing) { return packing.time_begin >= step_count; });
  }
  std::erase_if(dataset.version_stamps,
                [&](const VersionStamp& stamp) { return stamp.step_count > step_count; });
  dataset.step_ids.resize(
      std::min(std::ssize(dataset.step_ids), step_count - dataset.omitted_step_count));
  dataset.granule_pages.resize(
      std::min(std::ssize(dataset.granule_pages), step_count - dataset.omitted_step_count));
  dataset.grid.time = std::make_shared<Axis>(
      truncate_axis(*dataset.grid.time, step_count - dataset.omitted_step_count));
}

}  // namespace nearcut
