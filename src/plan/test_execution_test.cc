#include "plan/test_execution.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>

#include "plan/executor.h"
#include "plan/work_regions.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

class SyntheticReader : public RegionReader {
 public:
  SyntheticReader(const ScanRequest& scan, TestReuse* reuse)
      : dataset_(*scan.dataset), field_{1, dataset_.grid.lat->size()}, reuse_(reuse) {}

  Status open_region(const Region& region) override {
    lon_ = region.lon;
    return {};
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    for (const TimeExtent& extent : dataset_.extents) {
      if (extent.time.contains(time_index)) {
        time_index += extent.stored_offset + std::strtol(extent.generation.c_str(), nullptr, 10);
        break;
      }
    }
    if (reuse_ != nullptr) {
      reuse_->read_row_count += lat.size();
    }
    std::vector<std::int8_t> unread_quality_levels(get_row_stride(lon_.size()));
    for (std::int64_t row = lat.begin; row < lat.end; ++row) {
      for (std::int64_t x = 0; x < lon_.size();) {
        const std::int64_t first = wrap_index(lon_.begin + x, 2 * field_.lat_count);
        const IndexRange lon{first, std::min(first + lon_.size() - x, 2 * field_.lat_count)};
        const std::int64_t cell = (row - lat.begin) * get_row_stride(lon_.size()) + x;
        generate_synthetic_cells(field_, {{time_index, time_index + 1}, 0, {row, row + 1}, lon},
                                 reinterpret_cast<std::int16_t*>(destinations[0]) + cell,
                                 destinations.size() > 1
                                     ? reinterpret_cast<std::int8_t*>(destinations[1]) + cell
                                     : unread_quality_levels.data());
        x += lon.size();
      }
    }
    return {};
  }

 private:
  const Dataset& dataset_;
  SyntheticField field_;
  TestReuse* reuse_;
  IndexRange lon_;
};

/// Keeps frames outside the block pool, so that the pool's peak is that of the work.
struct LocalEnvironment : WorkEnvironment {
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override {
    return std::make_unique<SyntheticReader>(scan, reuse);
  }
  PartialStore* find_partial_store() override { return reuse != nullptr ? &reuse->store : nullptr; }
  Result<Block> read_frame() override {
    Block frame = copy_to_block(as_byte_span(input.at(0)));
    input.pop_front();
    return frame;
  }
  Status write_frame(Block frame) override {
    output.emplace_back(as_string_view(frame.get_bytes()));
    return yield_cpu();
  }
  void write_edge_partial(TaskId task, Block partial) override {
    edge_partials[task] = as_string_view(partial.get_bytes());
    std::ignore = yield_cpu();
  }
  Status yield_cpu() override {
    peak_bytes = std::max(peak_bytes, get_live_block_bytes());
    return {};
  }

  TestReuse* reuse = nullptr;
  Frames input;
  Frames output;
  std::map<TaskId, std::string> edge_partials;
  std::size_t peak_bytes = 0;
};

LocalEnvironment run_within_declared_memory(const QueryPlan& plan, const Work& work,
                                            TestReuse* reuse, Frames input = {}) {
  LocalEnvironment environment;
  environment.reuse = reuse;
  environment.input = std::move(input);
  const std::size_t other_bytes = get_live_block_bytes();
  const auto statistics = run_work(plan, work, environment);
  EXPECT_TRUE(statistics.has_value()) << statistics.error().message;
  EXPECT_TRUE(environment.input.empty());
  if (reuse != nullptr) {
    reuse->cached_bytes += statistics ? statistics->cached_bytes : 0;
  } else {
    EXPECT_LE(environment.peak_bytes, other_bytes + get_work_memory_bytes(plan, work));
  }
  return environment;
}

LocalEnvironment run_task(const QueryPlan& plan, TaskId task, WorkOutput output,
                          std::size_t cut_index, TestReuse* reuse) {
  if (cut_index == 0) {
    return run_within_declared_memory(plan, {task, WorkInput::segments, output}, reuse);
  }
  return run_within_declared_memory(
      plan, {task, WorkInput::cut_stream, output, cut_index}, reuse,
      run_within_declared_memory(
          plan, {task, WorkInput::segments, WorkOutput::cut_stream, cut_index}, reuse)
          .output);
}

std::string compute_subtree(const QueryPlan& plan, std::int64_t segment_id, IndexRange tasks,
                            std::size_t cut_index, TestReuse* reuse) {
  if (tasks.size() == 1) {
    return run_task(plan, {segment_id, tasks.begin}, WorkOutput::partial, cut_index, reuse)
        .output.at(0);
  }
  const std::int64_t middle = build_merge_tree(plan, segment_id).get_left_child(tasks).end;
  const std::string right_bytes =
      compute_subtree(plan, segment_id, {middle, tasks.end}, cut_index, reuse);
  const Block left = copy_to_block(
      as_byte_span(compute_subtree(plan, segment_id, {tasks.begin, middle}, cut_index, reuse)));
  const Block right = copy_to_block(as_byte_span(right_bytes));
  EXPECT_TRUE(merge_partials(plan, segment_id, left.get_bytes(), right.get_bytes()).has_value());
  return std::string(as_string_view(left.get_bytes()));
}

}  // namespace

PlanCatalog make_catalog(std::int64_t day_count, double resolution,
                         std::optional<BlockShape> shape) {
  Dataset dataset = describe_synthetic_dataset(day_count, resolution, /*seed=*/1, shape).value();
  dataset.name = "sst";
  return {[shared = std::make_shared<const Dataset>(dataset)](const std::string&, auto) {
    return shared;
  }};
}

Frames compute_result_segment(const QueryPlan& plan, std::int64_t segment_id, std::size_t cut_index,
                              TestReuse* reuse) {
  if (!plan.merge_stage_index) {
    return run_task(plan, {segment_id, 0}, WorkOutput::result, cut_index, reuse).output;
  }
  const std::int64_t task_count = plan.get_task_count(segment_id);
  const Frames frames = run_within_declared_memory(
                            plan, {{segment_id, 0}, WorkInput::root_partial}, reuse,
                            {compute_subtree(plan, segment_id, {0, task_count}, cut_index, reuse)})
                            .output;
  if (task_count == 1) {
    const LocalEnvironment direct =
        run_task(plan, {segment_id, 0}, WorkOutput::result, cut_index, reuse);
    EXPECT_TRUE(direct.output == frames) << "segment_id=" << segment_id;
    EXPECT_EQ(direct.edge_partials.size(), list_edge_tasks(plan, segment_id).size());
    for (const auto& [task, partial] : direct.edge_partials) {
      EXPECT_TRUE(partial ==
                  run_task(plan, task, WorkOutput::partial, cut_index, reuse).output.at(0))
          << "segment_id=" << task.segment_id << " task_index=" << task.task_index;
    }
  }
  return frames;
}

}  // namespace nearcut
