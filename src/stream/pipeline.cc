#include "stream/pipeline.h"

#include <algorithm>
#include <chrono>
#include <deque>

#include "stream/column_window.h"
#include "stream/nesting_filter.h"
#include "stream/observing_source.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Calls `visitor(stream_index, region)` for `region` and each upstream region that it needs.
template <typename Visitor>
void visit_regions(const Pipeline& pipeline, std::size_t stream_index, const Region& region,
                   const Visitor& visitor) {
  visitor(stream_index, region);
  if (stream_index == 0) {
    return;
  }
  for (const Region& input_region : get_stage_input_regions(pipeline, stream_index - 1, region)) {
    if (!input_region.empty()) {
      visit_regions(pipeline, stream_index - 1, input_region, visitor);
    }
  }
}

struct MeasuredFilter {
  std::unique_ptr<Filter> filter;
  /// The maximum over the filter's units of work.
  std::size_t scratch_bytes = Arena::kAlignment;
  /// See NestingFilter. Measured only for a visitor.
  std::size_t nested_bytes = 0;
};

std::vector<MeasuredFilter> create_filters(const Pipeline& pipeline,
                                           const Pipeline::MeasurementVisitor& visitor = {}) {
  std::vector<MeasuredFilter> filters;
  for (const Stage& stage : pipeline.stages) {
    const bool is_merging = pipeline.input_window && &stage == &pipeline.stages.back();
    filters.push_back({is_merging ? stage.plan->create_merging_filter(*pipeline.input_window)
                                  : stage.plan->create_filter()});
  }
  visit_merged_regions(pipeline, [&](std::size_t stream_index, const Region& region, double) {
    Arena arena;
    std::size_t nested_bytes = 0;
    if (stream_index > 0) {
      MeasuredFilter& producer = filters[stream_index - 1];
      producer.filter->allocate_scratch(region, arena);
      producer.scratch_bytes = std::max(producer.scratch_bytes, arena.get_used_bytes());
      if (visitor && pipeline.stages[stream_index - 1].traits.joins_columns) {
        const auto* filter = dynamic_cast<const NestingFilter*>(producer.filter.get());
        nested_bytes = filter != nullptr ? filter->get_nested_memory_bytes(region) : 0;
        producer.nested_bytes = std::max(producer.nested_bytes, nested_bytes);
      }
    }
    if (visitor) {
      visitor(stream_index, region, arena.get_used_bytes() + nested_bytes);
    }
    return true;
  });
  return filters;
}

/// The filters and scratch memory of one run of a pipeline.
class Driver {
 public:
  Driver(const Pipeline& pipeline, BufferSource* source, BufferSink* sink,
         Pipeline::YieldFunction yield_cpu = {})
      : pipeline_(pipeline), source_(source), sink_(sink), yield_cpu_(std::move(yield_cpu)) {
    for (MeasuredFilter& measured : create_filters(pipeline)) {
      stages_.emplace_back(*this, stages_.size(), std::move(measured));
      if (pipeline.connect_filter) {
        pipeline.connect_filter(*stages_.back().filter);
      }
      if (observer_ != nullptr) {
        observer_->add_stage_input(stages_.back());
      }
    }
  }

  Filter& get_filter(std::size_t stage_index) { return *stages_[stage_index].filter; }

  Status init_stage(std::size_t stage_index, const Region& region) {
    Arena arena(stages_[stage_index].scratch.get_bytes());
    return time_call(stage_index, [&] {
      get_filter(stage_index).allocate_scratch(region, arena);
      return get_filter(stage_index).init(region);
    });
  }

  /// Initializes the stage for `region` and streams all its input through it.
  Status feed_stage(std::size_t stage_index, const Region& region) {
    NEARCUT_RETURN_IF_ERROR(init_stage(stage_index, region));
    RunningStage& stage = stages_[stage_index];
    const std::vector<Region> inputs = get_stage_input_regions(pipeline_, stage_index, region);
    for (stage.region_index = 0; stage.region_index < inputs.size(); ++stage.region_index) {
      const Region& input_region = inputs[stage.region_index];
      if (input_region.empty()) {
        continue;
      }
      if (!stage.filter->begin_region(stage.region_index)) {
        NEARCUT_RETURN_IF_ERROR(skip_region(stage_index, input_region));
        continue;
      }
      stage.region = input_region;
      stage.received_row_count = 0;
      NEARCUT_RETURN_IF_ERROR(stage_index == 0 ? source_->stream_region(input_region, stage)
                                               : run_stage(stage_index - 1, input_region));
      if (const std::int64_t cell_count = stage.received_row_count * input_region.lon.size();
          cell_count != input_region.get_cell_count()) {
        return make_error(ErrorCode::internal, "filter '{}' received {} cells; expected {}",
                          pipeline_.stages[stage_index].name, cell_count,
                          input_region.get_cell_count());
      }
    }
    return time_call(stage_index, [&] { return stage.filter->end_input(get_output(stage_index)); });
  }

  Status finalize_stage(std::size_t stage_index) {
    return time_call(stage_index,
                     [&] { return get_filter(stage_index).finalize(get_output(stage_index)); });
  }

  Status run_stage(std::size_t stage_index, const Region& region) {
    NEARCUT_RETURN_IF_ERROR(feed_stage(stage_index, region));
    return finalize_stage(stage_index);
  }

 private:
  using Clock = std::chrono::steady_clock;

  /// Receives the input buffers of one stage.
  struct RunningStage final : BufferSink, StageInput {
    RunningStage(Driver& owner, std::size_t index, MeasuredFilter measured)
        : driver(owner),
          stage_index(index),
          scratch(measured.scratch_bytes),
          filter(std::move(measured.filter)) {
      statistics =
          owner.pipeline_.statistics.empty() ? nullptr : &owner.pipeline_.statistics[index];
    }

    Status write_buffer(const Buffer& buffer) override {
      return driver.receive_buffer(*this, buffer);
    }

    Status process_buffer(const Buffer& buffer) override {
      // The caller is the work of another query, which yields for itself.
      driver.is_called_by_observer_ = true;
      Status status = driver.process_buffer(*this, buffer);
      driver.is_called_by_observer_ = false;
      return status;
    }

    Driver& driver;
    std::size_t stage_index;
    Block scratch;
    std::unique_ptr<Filter> filter;
    std::vector<Column> columns;
    std::size_t region_index = 0;
  };

  /// Receives the last stage's output, and keeps the sink's time out of that stage's statistics.
  struct OutputSink : BufferSink {
    explicit OutputSink(Driver& owner) : driver(owner) {}

    Status write_buffer(const Buffer& buffer) override {
      if (driver.sink_ == nullptr) {
        return make_error(ErrorCode::internal,
                          "a mergeable reducer wrote output before finalize()");
      }
      NEARCUT_RETURN_IF_ERROR(driver.yield_cpu());
      return driver.time_call(kNoStage, [&] { return driver.sink_->write_buffer(buffer); });
    }

    Driver& driver;
  };

  static constexpr std::size_t kNoStage = SIZE_MAX;

  Status skip_region(std::size_t stream_index, const Region& region) {
    Status status;
    visit_regions(pipeline_, stream_index, region, [&](std::size_t index, const Region& upstream) {
      if (index == 0 && status) {
        status = source_->skip_region(upstream);
      }
    });
    return status;
  }

  BufferSink& get_output(std::size_t stage_index) {
    if (stage_index + 1 < stages_.size()) {
      return stages_[stage_index + 1];
    }
    return output_sink_;
  }

  Status yield_cpu() {
    return yield_cpu_ && !is_called_by_observer_ ? time_call(kNoStage, yield_cpu_) : Status();
  }

  Status receive_buffer(RunningStage& stage, Buffer buffer) {
    if (stage.stage_index == 0) {
      stage.columns.assign(buffer.columns.begin(), buffer.columns.end());
    } else {
      NEARCUT_RETURN_IF_ERROR(yield_cpu());
      stage.columns.clear();
      for (const std::size_t column_index : pipeline_.stages[stage.stage_index].input_columns) {
        stage.columns.push_back(buffer.columns[column_index]);
      }
    }
    buffer.columns = stage.columns;
    if (observer_ == nullptr) {
      return process_buffer(stage, buffer);
    }
    NEARCUT_RETURN_IF_ERROR(observer_->get_delivery_status());
    const IndexRange rows = stage.find_missing_rows(buffer.time_index, buffer.lat);
    if (rows.empty()) {
      return {};
    }
    skip_column_cells(stage.columns, (rows.begin - buffer.lat.begin) * buffer.get_row_stride());
    buffer.lat = rows;
    NEARCUT_RETURN_IF_ERROR(process_buffer(stage, buffer));
    if (observer_->observes_stream(stage.stage_index)) {
      const std::size_t caller_index = switch_timed_stage(kNoStage);
      observer_->observe_buffer(stage.stage_index, buffer);
      switch_timed_stage(caller_index);
    }
    return {};
  }

  Status process_buffer(RunningStage& stage, const Buffer& buffer) {
    const std::int64_t cell_count = buffer.lat.size() * buffer.lon.size();
    stage.received_row_count += buffer.lat.size();
    if (stage.statistics != nullptr) {
      for (const Column& column : buffer.columns) {
        stage.statistics->input_bytes += cell_count * get_element_bytes(column.type);
      }
    }
    return time_call(stage.stage_index, [&] {
      return stage.filter->process(stage.region_index, buffer, get_output(stage.stage_index));
    });
  }

  /// Attributes the time of `call`, less that of nested calls, to stage `stage_index`.
  template <typename Call>
  Status time_call(std::size_t stage_index, const Call& call) {
    const std::size_t caller_index = switch_timed_stage(stage_index);
    Status status = call();
    switch_timed_stage(caller_index);
    return status;
  }

  std::size_t switch_timed_stage(std::size_t stage_index) {
    const Clock::time_point now = Clock::now();
    if (timed_stage_index_ < pipeline_.statistics.size()) {
      pipeline_.statistics[timed_stage_index_].busy_nanoseconds +=
          std::chrono::nanoseconds(now - switch_time_).count();
    }
    switch_time_ = now;
    return std::exchange(timed_stage_index_, stage_index);
  }

  const Pipeline& pipeline_;
  BufferSource* source_;
  ObservingSource* observer_ = dynamic_cast<ObservingSource*>(source_);
  BufferSink* sink_;
  const Pipeline::YieldFunction yield_cpu_;
  bool is_called_by_observer_ = false;
  OutputSink output_sink_{*this};
  std::deque<RunningStage> stages_;
  std::size_t timed_stage_index_ = kNoStage;
  Clock::time_point switch_time_;
};

}  // namespace

void Pipeline::visit_source_regions(const std::function<void(const Region&)>& visitor) const {
  visit_regions(*this, stages.size(), output_region,
                [&](std::size_t stream_index, const Region& region) {
                  if (stream_index == 0) {
                    visitor(region);
                  }
                });
}

void Pipeline::measure_regions(const MeasurementVisitor& visitor) const {
  create_filters(*this, visitor);
}

std::size_t Pipeline::get_memory_bytes() const {
  std::size_t memory_bytes = 0;
  for (const MeasuredFilter& measured : create_filters(*this, [](auto&&...) {})) {
    memory_bytes += get_block_capacity(measured.scratch_bytes) + measured.nested_bytes;
  }
  for (const Stage& stage : stages) {
    memory_bytes += stage.plan->get_external_memory_bytes();
  }
  return memory_bytes;
}

Status Pipeline::run(BufferSource& source, BufferSink& sink, const YieldFunction& yield_cpu) const {
  const std::size_t last_index = stages.size() - 1;
  Driver driver(*this, &source, &sink, yield_cpu);
  NEARCUT_RETURN_IF_ERROR(driver.feed_stage(last_index, output_region));
  if (observe_partial) {
    observe_partial(driver.get_filter(last_index).get_partial());
  }
  return driver.finalize_stage(last_index);
}

Result<Block> Pipeline::compute_partial(BufferSource& source,
                                        const YieldFunction& yield_cpu) const {
  Driver driver(*this, &source, nullptr, yield_cpu);
  NEARCUT_RETURN_IF_ERROR(driver.feed_stage(stages.size() - 1, output_region));
  return copy_to_block(driver.get_filter(stages.size() - 1).get_partial());
}

Status Pipeline::finalize_partial(std::shared_ptr<const Block> partial, BufferSink& sink) const {
  const std::size_t last_index = stages.size() - 1;
  Driver driver(*this, nullptr, &sink);
  NEARCUT_RETURN_IF_ERROR(driver.init_stage(last_index, output_region));
  const MutableByteSpan state = driver.get_filter(last_index).get_partial();
  if (state.size() != partial->size()) {
    return make_error(ErrorCode::internal,
                      "filter '{}' received a partial of {} bytes; expected {}", stages.back().name,
                      partial->size(), state.size());
  }
  std::copy_n(partial->data(), partial->size(), state.data());
  partial.reset();
  return driver.finalize_stage(last_index);
}

}  // namespace nearcut
