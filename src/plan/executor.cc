#include "plan/executor.h"

#include <algorithm>
#include <chrono>
#include <cmath>

#include "filters/time/time_reducer.h"
#include "grid/time_segments.h"
#include "plan/fused_source.h"
#include "plan/fusion.h"
#include "plan/inputs/input_stream.h"
#include "plan/inputs/join_filter.h"
#include "plan/inputs/planned_input.h"
#include "plan/result_encoder.h"
#include "plan/reuse/work_reuse.h"
#include "plan/segment_source.h"
#include "plan/shared_work.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "scan/segment_reader.h"
#include "scan/shared_prefix.h"
#include "stream/cut_stream.h"
#include "stream/materialized_region.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

std::uint64_t get_clock_nanoseconds() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

/// Returns the output region of the merge stage for a result segment.
Region get_merged_region(const QueryPlan& plan, std::int64_t segment_id) {
  return get_segment_pipeline(plan, plan.get_result_region(segment_id)).output_region;
}

/// Returns the tasks whose partials `work` passes to WorkEnvironment::write_edge_partial().
std::vector<TaskId> list_edge_outputs(const QueryPlan& plan, const Work& work) {
  return work.input == WorkInput::root_partial || work.output == WorkOutput::cut_stream
             ? std::vector<TaskId>()
             : list_edge_tasks(plan, work.task.segment_id);
}

/// Returns the task stages that `work` runs, or those after the cut if it writes a cut stream.
Pipeline get_work_pipeline(const QueryPlan& plan, const Work& work) {
  if (work.input == WorkInput::root_partial) {
    return {std::span(plan.stages).subspan(*plan.merge_stage_index, 1),
            get_merged_region(plan, work.task.segment_id), /*input_window=*/Region()};
  }
  Pipeline pipeline = get_task_pipeline(plan, work.task);
  if (work.input == WorkInput::cut_stream || work.output == WorkOutput::cut_stream) {
    pipeline.stages = pipeline.stages.subspan(work.cut_stream_index);
  }
  return pipeline;
}

/// Returns the pipeline whose source regions `work` reads.
Pipeline get_input_pipeline(const QueryPlan& plan, const Work& work, Pipeline work_pipeline) {
  if (work.output == WorkOutput::cut_stream) {
    work_pipeline.stages = std::span(plan.stages).first(plan.get_task_stage_count());
  }
  return work_pipeline;
}

/// Returns what the producer of a cut stream runs for a `region` that the consumer requests.
Pipeline get_producer_pipeline(const QueryPlan& plan, const Work& work, const Region& region) {
  return {std::span(plan.stages).first(work.cut_stream_index), region};
}

/// Returns true if `work` reads through a FusedSource where its environment allows that.
bool is_fused(const QueryPlan& plan, const Work& work) {
  return work.input == WorkInput::segments &&
         is_prefix_fused(plan, work.output == WorkOutput::cut_stream ? work.cut_stream_index
                                                                     : plan.get_task_stage_count());
}

std::size_t get_filter_memory_bytes(const QueryPlan& plan, const Work& work,
                                    const Pipeline& work_pipeline) {
  if (work.output != WorkOutput::cut_stream) {
    return fuse_pipeline(plan, work_pipeline).get_memory_bytes();
  }
  std::size_t memory_bytes = 0;
  visit_merged_source_regions(work_pipeline, [&](const Region& region, double) {
    memory_bytes =
        std::max(memory_bytes,
                 fuse_pipeline(plan, get_producer_pipeline(plan, work, region)).get_memory_bytes());
  });
  return memory_bytes;
}

std::int64_t get_source_buffer_cells(
    const Pipeline& pipeline,
    const std::function<std::int64_t(const Region&)>& get_cells = get_max_buffer_cells) {
  std::int64_t cell_count = kCellsPerValidityWord;
  visit_merged_source_regions(pipeline, [&](const Region& region, double) {
    cell_count = std::max(cell_count, get_cells(region));
  });
  return cell_count;
}

std::int64_t get_input_cells(const QueryPlan& plan, const Work& work,
                             const Pipeline& input_pipeline) {
  return get_source_buffer_cells(input_pipeline, [&](const Region& region) {
    return work.input == WorkInput::segments ? SegmentSource::get_max_band_cells(plan, region)
                                             : get_max_buffer_cells(region);
  });
}

std::int64_t get_max_source_width(const Pipeline& pipeline) {
  return get_source_buffer_cells(pipeline, [](const Region& region) { return region.lon.size(); });
}

/// Returns the cells of the first source's dataset that the node of `work` is expected to store.
Region get_local_region(const QueryPlan& plan, const Work& work) {
  if (!work.is_on_replica) {
    return {};
  }
  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const SegmentPosition position = plan.describe_task(work.task).primary_segment;
  Region run = get_segment_region(dataset, position);
  run.time = find_run_time(dataset, run.time.begin);
  return run;
}

std::size_t get_input_memory_bytes(const QueryPlan& plan, const Work& work,
                                   const Pipeline& input_pipeline) {
  if (work.input == WorkInput::root_partial) {
    return get_block_capacity(plan.get_partial_bytes(work.task.segment_id));
  }
  if (work.input == WorkInput::cut_stream) {
    return BufferStorage::get_memory_bytes(*plan.stages[work.cut_stream_index].input_schema,
                                           get_input_cells(plan, work, input_pipeline)) +
           kCutFrameBytes;
  }
  std::size_t memory_bytes =
      is_fused(plan, work)
          ? CompressedBand::get_memory_bytes(plan.sources.front().scan,
                                             plan.fused_stages.front().input_columns,
                                             get_max_source_width(input_pipeline))
          : BufferStorage::get_memory_bytes(*plan.stages.front().input_schema,
                                            get_input_cells(plan, work, input_pipeline));
  for (const Source& source : plan.sources) {
    const Region local_region =
        &source == plan.sources.data() ? get_local_region(plan, work) : Region();
    std::size_t reader_bytes = 0;
    visit_merged_source_regions(input_pipeline, [&](const Region& region, double) {
      reader_bytes = std::max(
          reader_bytes,
          get_reader_memory_bytes(source.scan, to_dataset_region(source, region), local_region));
    });
    memory_bytes += reader_bytes;
  }
  return memory_bytes;
}

std::size_t get_output_memory_bytes(const QueryPlan& plan, const Work& work) {
  if (work.output == WorkOutput::cut_stream) {
    return 2 * kCutFrameBytes;
  }
  if (work.output == WorkOutput::partial) {
    return get_block_capacity(plan.get_partial_bytes(work.task.segment_id));
  }
  const Region result_region = plan.get_result_region(work.task.segment_id);
  std::size_t memory_bytes = ResultEncoder::get_memory_bytes(plan, result_region);
  if (const auto root = get_root_pipeline(plan, result_region)) {
    memory_bytes += root->get_memory_bytes() + MaterializedRegion::get_memory_bytes(
                                                   *root->stages.front().input_schema,
                                                   get_merged_region(plan, work.task.segment_id),
                                                   get_source_buffer_cells(*root));
  }
  return memory_bytes;
}

std::size_t get_edge_memory_bytes(const QueryPlan& plan, const Work& work,
                                  const Pipeline& work_pipeline) {
  std::size_t memory_bytes = 0;
  std::size_t edge_bytes = 0;
  for (const TaskId task : list_edge_outputs(plan, work)) {
    edge_bytes = get_block_capacity(plan.get_partial_bytes(task.segment_id));
    memory_bytes += edge_bytes;
  }
  if (memory_bytes > 0 && work.output == WorkOutput::partial) {
    memory_bytes += get_block_capacity(
        work_pipeline.stages.back().plan->get_partial_bytes(work_pipeline.output_region));
  }
  // The environment may pack a partial into a further block.
  return memory_bytes + edge_bytes;
}

/// Times a source, yields the CPU before each of its buffers is processed, and frees it after the
/// last region that `pipeline` requests.
class MonitoredSource : public BufferSource, private BufferSink {
 public:
  MonitoredSource(std::unique_ptr<BufferSource> source, const Pipeline& pipeline,
                  WorkEnvironment& environment, WorkStatistics& statistics)
      : source_(std::move(source)),
        remaining_region_count_(count_source_regions(pipeline, /*max_count=*/HUGE_VAL)),
        environment_(environment),
        statistics_(statistics) {}

  Status stream_region(const Region& region, BufferSink& sink) override {
    sink_ = &sink;
    start_nanoseconds_ = get_clock_nanoseconds();
    return finish_region(source_->stream_region(region, *this));
  }

  Status skip_region(const Region& region) override {
    return finish_region(source_->skip_region(region));
  }

 private:
  Status finish_region(Status status) {
    if (--remaining_region_count_ == 0) {
      source_.reset();
    }
    return status;
  }

  Status write_buffer(const Buffer& buffer) override {
    statistics_.input_nanoseconds += get_clock_nanoseconds() - start_nanoseconds_;
    NEARCUT_RETURN_IF_ERROR(environment_.yield_cpu());
    Status status = sink_->write_buffer(buffer);
    start_nanoseconds_ = get_clock_nanoseconds();
    return status;
  }

  std::unique_ptr<BufferSource> source_;
  std::size_t remaining_region_count_ = 0;
  WorkEnvironment& environment_;
  WorkStatistics& statistics_;
  BufferSink* sink_ = nullptr;
  std::uint64_t start_nanoseconds_ = 0;
};

class TimedSink : public BufferSink {
 public:
  TimedSink(BufferSink& sink, WorkStatistics& statistics) : sink_(sink), statistics_(statistics) {}

  Status write_buffer(const Buffer& buffer) override {
    const std::uint64_t start_nanoseconds = get_clock_nanoseconds();
    Status status = sink_.write_buffer(buffer);
    statistics_.output_nanoseconds += get_clock_nanoseconds() - start_nanoseconds;
    return status;
  }

 private:
  BufferSink& sink_;
  WorkStatistics& statistics_;
};

/// Drops the periods of edge partials, which are incomplete.
class PeriodSelector : public BufferSink {
 public:
  PeriodSelector(BufferSink& sink, IndexRange periods) : sink_(sink), periods_(periods) {}

  Status write_buffer(const Buffer& buffer) override {
    return periods_.contains(buffer.time_index) ? sink_.write_buffer(buffer) : Status();
  }

 private:
  BufferSink& sink_;
  IndexRange periods_;
};

void connect_inputs(const QueryPlan& plan, WorkEnvironment& environment, Pipeline& pipeline) {
  if (!plan.inputs.empty()) {
    pipeline.connect_filter = std::bind_front(connect_join_filter, std::ref(environment));
  }
}

class WorkRunner {
 public:
  WorkRunner(const QueryPlan& plan, const Work& work, WorkEnvironment& environment,
             ScanMember* member)
      : plan_(plan),
        work_(work),
        environment_(environment),
        member_(member),
        is_fused_(is_fused(plan, work) && environment.has_compressed_chunks()),
        pipeline_(get_work_pipeline(plan, work)),
        edge_tasks_(list_edge_outputs(plan, work)) {
    statistics_.stages.resize(plan.stages.size());
    prepare_pipeline(pipeline_);
  }

  Result<WorkStatistics> run() {
    find_reusable_work();
    switch (work_.output) {
      case WorkOutput::cut_stream:
        NEARCUT_RETURN_IF_ERROR(write_cut_stream());
        break;
      case WorkOutput::partial:
        NEARCUT_RETURN_IF_ERROR(write_partial());
        break;
      case WorkOutput::result:
        NEARCUT_RETURN_IF_ERROR(write_result());
        break;
    }
    if (reuse_) {
      reuse_->add_statistics(statistics_.stages);
      statistics_.cached_bytes = reuse_->get_cached_bytes();
    }
    if (is_fused_) {
      derive_fused_statistics(plan_, statistics_.stages);
    }
    return std::move(statistics_);
  }

 private:
  void find_reusable_work() {
    PartialStore* const store = environment_.find_partial_store();
    if (store == nullptr || !can_reuse_work(plan_, work_)) {
      return;
    }
    const Pipeline task = get_task_pipeline(plan_, work_.task);
    reuse_.emplace(plan_, work_, (is_fused_ ? fuse_pipeline(plan_, task) : task).stages, *store,
                   LookupMode::load_entries);
    if (work_.output != WorkOutput::cut_stream) {
      pipeline_ = reuse_->rewrite_pipeline(std::move(pipeline_));
    }
  }

  /// Attaches the statistics and the inputs, and drops the stages that the source replaces.
  void prepare_pipeline(Pipeline& pipeline) {
    connect_inputs(plan_, environment_, pipeline);
    pipeline.statistics =
        std::span(statistics_.stages)
            .subspan(pipeline.stages.data() - plan_.stages.data(), pipeline.stages.size());
    if (is_fused_) {
      pipeline = fuse_pipeline(plan_, std::move(pipeline));
    }
  }

  /// Other members of the scan then run this work's filters, so those must not block. A merge stage
  /// writes nothing before its input has ended.
  [[nodiscard]] bool can_share_prefix() const {
    const auto runs_in_other_process = [](const Stage& stage) { return stage.traits.is_external; };
    return member_ != nullptr && plan_.merge_stage_index && plan_.sources.size() == 1 &&
           work_.output != WorkOutput::cut_stream && !runs_inputs_in_tasks(plan_) &&
           std::ranges::none_of(pipeline_.stages, runs_in_other_process);
  }

  /// Returns the result of `consume(BufferSource&)`, which runs the work's stages.
  template <typename Consumer>
  auto run_with_source(const Consumer& consume) {
    const Pipeline input_pipeline =
        reuse_ ? reuse_->get_task_pipeline() : get_input_pipeline(plan_, work_, pipeline_);
    if (is_fused_) {
      if (member_ != nullptr) {
        member_->set_needs_frames();
      }
      return run_with_segments(
          std::make_unique<FusedSource>(plan_, get_local_region(plan_, work_),
                                        get_max_source_width(input_pipeline), environment_),
          input_pipeline, consume);
    }
    const std::int64_t cell_count = get_input_cells(plan_, work_, input_pipeline);
    if (work_.input == WorkInput::cut_stream) {
      MonitoredSource source(std::make_unique<CutStreamReader>(
                                 *plan_.stages[work_.cut_stream_index].input_schema, cell_count,
                                 [this] { return environment_.read_frame(); }),
                             input_pipeline, environment_, statistics_);
      return consume(source);
    }
    auto segments = std::make_unique<SegmentSource>(plan_, get_local_region(plan_, work_),
                                                    cell_count, environment_);
    segments->group_swath_regions(input_pipeline);
    // A cut stream has the values of each of its columns.
    if (work_.output == WorkOutput::cut_stream) {
      segments->disable_selections();
    }
    return run_with_segments(std::move(segments), input_pipeline, consume);
  }

  template <typename Segments, typename Consumer>
  std::invoke_result_t<Consumer, BufferSource&> run_with_segments(
      std::unique_ptr<Segments> owned_segments, const Pipeline& input_pipeline,
      const Consumer& consume) {
    Segments& segments = *owned_segments;
    MonitoredSource source(std::move(owned_segments), input_pipeline, environment_, statistics_);
    if (!can_share_prefix()) {
      return consume(source);
    }
    const Source& input = plan_.sources.front();
    SharedPrefix prefix(*member_, source, input.scan,
                        std::bind_front(to_dataset_region, std::cref(input)), pipeline_.stages);
    segments.set_shared_prefix(prefix);
    return consume(prefix);
  }

  Status run_task_stages(BufferSink& sink) {
    if (work_.input == WorkInput::root_partial) {
      NEARCUT_ASSIGN_OR_RETURN(auto partial, environment_.read_root_partial());
      return pipeline_.finalize_partial(std::move(partial), sink);
    }
    if (!edge_tasks_.empty()) {
      pipeline_.observe_partial = [this](ByteSpan partial) { write_edge_partials(partial); };
    }
    PeriodSelector selector(sink, get_merged_region(plan_, work_.task.segment_id).time);
    return run_with_source(
        [&](BufferSource& source) { return pipeline_.run(source, selector, yield_cpu_); });
  }

  /// `partial` is that of the whole pipeline.
  Block extract_partial(ByteSpan partial, std::int64_t segment_id) const {
    return find_time_reduction(plan_)->extract_partial(pipeline_.output_region, partial,
                                                       plan_.get_result_region(segment_id).time);
  }

  void write_edge_partials(ByteSpan partial) {
    for (const TaskId task : edge_tasks_) {
      environment_.write_edge_partial(task, extract_partial(partial, task.segment_id));
    }
  }

  Status run_producer_stages(BufferSource& source, BufferSink& sink) {
    Status status;
    pipeline_.visit_source_regions([&](const Region& region) {
      if (status) {
        Pipeline producer = get_producer_pipeline(plan_, work_, region);
        prepare_pipeline(producer);
        if (reuse_) {
          producer = reuse_->rewrite_pipeline(std::move(producer));
        }
        status = producer.run(source, sink, yield_cpu_);
      }
    });
    return status;
  }

  Status write_cut_stream() {
    CutStreamWriter writer(plan_.stages[work_.cut_stream_index].input_columns, write_frame_);
    TimedSink sink(writer, statistics_);
    NEARCUT_RETURN_IF_ERROR(
        run_with_source([&](BufferSource& source) { return run_producer_stages(source, sink); }));
    return writer.finish();
  }

  Status write_partial() {
    const auto compute_partial = [this](BufferSource& source) {
      return pipeline_.compute_partial(source, yield_cpu_);
    };
    NEARCUT_ASSIGN_OR_RETURN(Block partial, run_with_source(compute_partial));
    if (!edge_tasks_.empty()) {
      write_edge_partials(partial.get_bytes());
      partial = extract_partial(partial.get_bytes(), work_.task.segment_id);
    }
    return write_frame_(std::move(partial));
  }

  Status write_result() {
    ResultEncoder encoder(plan_, work_.task.segment_id, write_frame_);
    TimedSink sink(encoder, statistics_);
    auto root = get_root_pipeline(plan_, plan_.get_result_region(work_.task.segment_id));
    NEARCUT_RETURN_IF_ERROR(root ? run_through_root_stages(*root, sink) : run_task_stages(sink));
    return encoder.finish();
  }

  /// The stages after the merge stage may read its output in any order, so it is held in memory.
  Status run_through_root_stages(Pipeline& root, BufferSink& sink) {
    const Stage& first_stage = root.stages.front();
    auto merged = std::make_unique<MaterializedRegion>(
        *first_stage.input_schema, first_stage.input_columns,
        get_merged_region(plan_, work_.task.segment_id), get_source_buffer_cells(root));
    NEARCUT_RETURN_IF_ERROR(run_task_stages(*merged));
    prepare_pipeline(root);
    MonitoredSource monitored_source(std::move(merged), root, environment_, statistics_);
    return root.run(monitored_source, sink, yield_cpu_);
  }

  const QueryPlan& plan_;
  const Work& work_;
  WorkEnvironment& environment_;
  ScanMember* const member_;
  const bool is_fused_;
  std::optional<WorkReuse> reuse_;
  Pipeline pipeline_;
  const std::vector<TaskId> edge_tasks_;
  WorkStatistics statistics_;
  const Pipeline::YieldFunction yield_cpu_ = [this] { return environment_.yield_cpu(); };
  const FrameWriter write_frame_ = [this](Block frame) {
    statistics_.output_bytes += frame.size();
    return environment_.write_frame(std::move(frame));
  };
};

}  // namespace

std::size_t get_work_memory_bytes(const QueryPlan& plan, const Work& work) {
  const Pipeline pipeline = get_work_pipeline(plan, work);
  const std::size_t filter_bytes = get_filter_memory_bytes(plan, work, pipeline);
  const std::size_t input_bytes =
      get_input_memory_bytes(plan, work, get_input_pipeline(plan, work, pipeline));
  const std::size_t output_bytes = get_output_memory_bytes(plan, work);
  // A partial, and the frames of a merge stage, are allocated after the source is freed.
  const bool writes_after_input =
      work.output == WorkOutput::partial ||
      (work.output == WorkOutput::result && work.input == WorkInput::segments &&
       plan.merge_stage_index == plan.stages.size() - 1);
  return sizeof(Pipeline) + filter_bytes + get_edge_memory_bytes(plan, work, pipeline) +
         (writes_after_input ? std::max(input_bytes, output_bytes) : input_bytes + output_bytes);
}

Result<WorkStatistics> run_work(const QueryPlan& plan, const Work& work,
                                WorkEnvironment& environment) {
  return run_shared_work(plan, work, environment, /*member=*/nullptr);
}

Result<WorkStatistics> run_shared_work(const QueryPlan& plan, const Work& work,
                                       WorkEnvironment& environment, ScanMember* member) {
  return WorkRunner(plan, work, environment, member).run();
}

Status stream_plan_region(const QueryPlan& plan, const Region& region, BufferSink& sink,
                          WorkEnvironment& environment) {
  Pipeline pipeline{plan.stages, region};
  connect_inputs(plan, environment, pipeline);
  std::unique_ptr<BufferSource> segments;
  if (is_fused(plan, Work()) && environment.has_compressed_chunks()) {
    pipeline = fuse_pipeline(plan, std::move(pipeline));
    segments =
        std::make_unique<FusedSource>(plan, Region(), get_max_source_width(pipeline), environment);
  } else {
    segments = std::make_unique<SegmentSource>(
        plan, Region(), get_input_cells(plan, Work(), pipeline), environment);
  }
  // The time counts as that of the stage that joins the input.
  WorkStatistics unused_statistics;
  MonitoredSource source(std::move(segments), pipeline, environment, unused_statistics);
  return pipeline.run(source, sink, [&] { return environment.yield_cpu(); });
}

std::size_t get_plan_region_memory_bytes(const QueryPlan& plan, const Region& region) {
  const Pipeline pipeline{plan.stages, region};
  return get_filter_memory_bytes(plan, Work(), pipeline) +
         get_input_memory_bytes(plan, Work(), pipeline);
}

Status merge_partials(const QueryPlan& plan, std::int64_t segment_id, MutableByteSpan left,
                      ByteSpan right) {
  const Pipeline pipeline = get_segment_pipeline(plan, plan.get_result_region(segment_id));
  const FilterPlan& reducer = *pipeline.stages.back().plan;
  const std::size_t expected_bytes = reducer.get_partial_bytes(pipeline.output_region);
  if (left.size() != expected_bytes || right.size() != expected_bytes) {
    return make_error(ErrorCode::internal,
                      "partials of segment_id={} have {} and {} bytes; expected {}", segment_id,
                      left.size(), right.size(), expected_bytes);
  }
  return reducer.merge_partials(pipeline.output_region, left, right);
}

}  // namespace nearcut
