#include "cli/local/local_query.h"

#include "client/query/destination.h"
#include "plan/executor.h"
#include "plan/work_regions.h"
#include "result/output_attributes.h"

namespace nearcut {
namespace {

class LocalExecutor final : private WorkEnvironment {
 public:
  LocalExecutor(const QueryPlan& plan, const LocalDataset& local, ResultWriter& writer)
      : plan_(plan), local_(local), writer_(writer) {}

  Status write_segment(std::int64_t segment_id) {
    const std::int64_t task_count = plan_.get_task_count(segment_id);
    if (task_count == 1) {
      return execute_work({{segment_id, 0}});
    }
    NEARCUT_ASSIGN_OR_RETURN(
        partial_, merge_tasks(segment_id, build_merge_tree(plan_, segment_id), {0, task_count}));
    return execute_work({{segment_id, 0}, WorkInput::root_partial});
  }

 private:
  /// Returns the partial of the node of the merge tree that covers `tasks`.
  Result<Block> merge_tasks(std::int64_t segment_id, const MergeTree& tree, IndexRange tasks) {
    if (tasks.size() == 1) {
      NEARCUT_RETURN_IF_ERROR(
          execute_work({{segment_id, tasks.begin}, WorkInput::segments, WorkOutput::partial}));
      return std::move(partial_);
    }
    const std::int64_t middle = tree.get_left_child(tasks).end;
    NEARCUT_ASSIGN_OR_RETURN(Block left, merge_tasks(segment_id, tree, {tasks.begin, middle}));
    NEARCUT_ASSIGN_OR_RETURN(const Block right, merge_tasks(segment_id, tree, {middle, tasks.end}));
    NEARCUT_RETURN_IF_ERROR(merge_partials(plan_, segment_id, left.get_bytes(), right.get_bytes()));
    return left;
  }

  Status execute_work(const Work& work) {
    output_ = work.output;
    NEARCUT_RETURN_IF_ERROR(run_work(plan_, work, *this));
    return {};
  }

  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override {
    return create_local_reader(local_, scan);
  }

  Result<Block> read_frame() override { return std::move(partial_); }

  Status write_frame(Block frame) override {
    if (output_ == WorkOutput::partial) {
      partial_ = std::move(frame);
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame.get_bytes()));
    return writer_.write_buffer(buffer);
  }

  Status yield_cpu() override { return {}; }

  const QueryPlan& plan_;
  const LocalDataset& local_;
  ResultWriter& writer_;
  WorkOutput output_ = WorkOutput::result;
  Block partial_;
};

Status write_result(const QueryPlan& plan, const LocalDataset& local, OutputFormat format,
                    const std::filesystem::path& path) {
  const Tiling& tiling = plan.result_tiling;
  const ResultOrigin origin{.query_text = plan.query_text,
                            .dataset_name = local.dataset->name,
                            .dataset_version = local.dataset->version};
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description,
                           describe_result(origin, plan.result_schema, tiling.time_edges,
                                           tiling.lat_edges, tiling.lon_edges));
  add_provenance_attributes(local.dataset->attributes, description.attributes);
  NEARCUT_ASSIGN_OR_RETURN(const auto writer,
                           open_result_writer(format, description, path, WriterMode::create));
  LocalExecutor executor(plan, local, *writer);
  for (std::int64_t segment_id = 0; segment_id < tiling.get_tile_count(); ++segment_id) {
    NEARCUT_RETURN_IF_ERROR(executor.write_segment(segment_id));
  }
  NEARCUT_RETURN_IF_ERROR(writer->finish());
  return writer->sync();
}

}  // namespace

Status run_local_query(const QueryPlan& plan, const LocalDataset& local,
                       const std::filesystem::path& output_path) {
  NEARCUT_ASSIGN_OR_RETURN(const Destination destination, open_destination(output_path));
  const auto& [path, format, output] = destination;
  if (output.has_request()) {
    return make_error(
        ErrorCode::failed_precondition,
        "'{}' is the output of an interrupted query; resume it or choose another output",
        path.string());
  }
  // An interrupted run leaves its staged output.
  std::error_code ignored_error;
  std::filesystem::remove_all(output.get_staged_path(), ignored_error);
  NEARCUT_RETURN_IF_ERROR(write_result(plan, local, format, output.get_staged_path()));
  return output.commit_output();
}

}  // namespace nearcut
