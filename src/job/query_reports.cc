#include "job/query_reports.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "executor/capacity.h"
#include "grid/axis_kind.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxSampleCount = 1024;

double convert_to_seconds(std::uint64_t nanoseconds) {
  return static_cast<double>(nanoseconds) / 1e9;
}

/// Returns null for a stage that has not run.
Json get_actual_placement(const JobStageStatistics& stage) {
  if (stage.storage_work_count > 0) {
    return stage.compute_work_count > 0 ? "both" : "storage";
  }
  return stage.compute_work_count > 0 ? Json("compute") : Json();
}

Json describe_stage_statistics(const QueryPlan& plan, const JobStatistics& statistics) {
  Json stages = Json::array();
  for (std::size_t index = 0; index < statistics.stages.size(); ++index) {
    const JobStageStatistics& stage = statistics.stages[index];
    stages.push_back(
        {{"name", plan.stages[index].name},
         {"placement", get_actual_placement(stage)},
         {"storage_work_count", stage.storage_work_count},
         {"compute_work_count", stage.compute_work_count},
         {"input_bytes", stage.input_bytes},
         {"estimated_input_bytes", plan.stream_bytes[index]},
         {"busy_seconds", convert_to_seconds(stage.busy_nanoseconds)},
         {"input_blocked_seconds", convert_to_seconds(stage.input_blocked_nanoseconds)},
         {"output_blocked_seconds", convert_to_seconds(stage.output_blocked_nanoseconds)}});
  }
  return stages;
}

Json describe_copy_statistics(const JobStatistics& statistics) {
  Json copies = Json::array();
  for (const auto& [node_id, copy] : statistics.copies_by_node_id) {
    copies.push_back({{"node", node_id},
                      {"task_count", copy.task_count},
                      {"cpu_seconds", convert_to_seconds(copy.cpu_nanoseconds)}});
  }
  return copies;
}

/// Exact up to kMaxSampleCount result segments.
std::int64_t estimate_task_count(const PlannedJob& job) {
  const std::int64_t segment_count = job.get_segment_count();
  const std::int64_t sample_count = std::min(segment_count, kMaxSampleCount);
  std::int64_t task_count = 0;
  for (std::int64_t index = 0; index < sample_count; ++index) {
    const std::int64_t segment_id = index * segment_count / sample_count;
    // An edge task runs only if its partial is lost. A sample may have only one kind of segment.
    const bool is_paired = job.get_plan().has_edge_partials && sample_count < segment_count;
    for (const std::int64_t id : {segment_id, (segment_id + (is_paired ? 1 : 0)) % segment_count}) {
      task_count += job.get_task_count(id) - std::ssize(job.list_edge_tasks(id));
    }
  }
  return task_count * segment_count / (2 * sample_count);
}

/// Counts only the storage nodes that hold the input of a sample of the tasks.
ClusterCapacity estimate_cluster_capacity(const PlannedJob& job, std::int64_t task_count,
                                          const Membership& membership) {
  std::set<NodeId> holder_ids;
  std::mt19937_64 random;
  const auto draw_index = [&](std::int64_t count) {
    return std::uniform_int_distribution<std::int64_t>(0, count - 1)(random);
  };
  std::set<TaskId> tasks;
  // For a track, counting the tasks of a segment lists all its input regions.
  std::map<std::int64_t, std::int64_t> task_counts;
  for (std::int64_t index = 0; index < kMaxSampleCount; ++index) {
    const std::int64_t segment_id = draw_index(job.get_segment_count());
    std::int64_t& count = task_counts[segment_id];
    count = count > 0 ? count : job.get_task_count(segment_id);
    tasks.insert({segment_id, draw_index(count)});
  }
  for (const TaskId task : tasks) {
    const TaskLocation location = job.locate_task(task);
    holder_ids.insert(location.replica_node_ids.begin(), location.replica_node_ids.end());
  }
  std::int64_t storage_thread_count = 0;
  std::int64_t compute_thread_count = 0;
  const auto members = membership.get_members();
  for (const Member& member : *members) {
    storage_thread_count += holder_ids.contains(member.id) ? member.worker_threads : 0;
    compute_thread_count += member.role == NodeRole::compute ? member.worker_threads : 0;
  }
  const auto limit_to_tasks = [&](std::int64_t count) {
    return static_cast<std::size_t>(std::clamp<std::int64_t>(count, 1, task_count));
  };
  return {limit_to_tasks(std::ssize(holder_ids)), limit_to_tasks(storage_thread_count),
          limit_to_tasks(compute_thread_count)};
}

Json describe_planned_stages(const QueryPlan& plan, const PlacementPrediction& prediction) {
  Json stages = Json::array();
  for (std::size_t index = 0; index < plan.stages.size(); ++index) {
    const bool is_on_storage = prediction.stage_placements[index] == Placement::storage;
    stages.push_back({{"name", plan.stages[index].name},
                      {"placement", is_on_storage ? "storage" : "compute"},
                      {"is_automatic", plan.stages[index].placement == Placement::automatic},
                      {"is_merge_stage", plan.merge_stage_index == index},
                      {"input_bytes", plan.stream_bytes[index]},
                      {"output_bytes", plan.stream_bytes[index + 1]}});
  }
  return stages;
}

Json describe_planned_inputs(const QueryPlan& plan) {
  Json inputs = Json::array();
  for (const auto& input : plan.inputs) {
    Json entry = {{"name", input->name},
                  {"mode", get_input_mode_name(input->mode)},
                  {"dimensions", format_dimension_names(input->schema.grid)}};
    if (const QueryPlan* query = input->plan.get()) {
      const Dataset& dataset = *query->sources.front().scan.dataset;
      entry.update({{"dataset", dataset.name},
                    {"dataset_version", dataset.version},
                    {"selected_bytes", sum_with_inputs(*query, &QueryPlan::selected_bytes)},
                    {"result_bytes", query->stream_bytes.back()}});
    }
    inputs.push_back(std::move(entry));
  }
  return inputs;
}

Json describe_planned_result(const QueryPlan& plan) {
  Json result = {{"segment_count", plan.result_tiling.get_tile_count()},
                 {"dimensions", Json::array()}};
  const Grid& grid = plan.result_schema.grid;
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    if (axis->is_dimension) {
      result["dimensions"].push_back({{"name", axis->name}, {"size", axis->size()}});
    }
  }
  for (const StreamVariable& variable : plan.result_schema.variables) {
    result["variables"].push_back(
        {{"name", variable.name}, {"dtype", get_data_type_name(variable.output_type)}});
  }
  return result;
}

}  // namespace

std::uint64_t get_cached_bytes(const QueryPlan& plan, const JobStatistics& statistics) {
  std::uint64_t selected_bytes = 0;
  for (const QueryPlan* part : list_task_plans(plan)) {
    selected_bytes += part->selected_bytes;
  }
  // Tasks also count halos, baselines and repetitions, which `selected_bytes` omits, but no inputs.
  const std::uint64_t input_bytes = std::max(
      plan.selected_bytes,
      statistics.cached_bytes + (statistics.stages.empty() ? 0 : statistics.stages[0].input_bytes));
  if (input_bytes == selected_bytes) {
    return statistics.cached_bytes;
  }
  return std::llround(static_cast<double>(statistics.cached_bytes) /
                      static_cast<double>(input_bytes) * static_cast<double>(selected_bytes));
}

std::string format_job_statistics(const QueryPlan& plan, const JobStatistics& statistics,
                                  const DeliveryStatistics& delivery) {
  return format_json(
      {{"job_id", delivery.job_id},
       {"segment_count", sum_with_inputs(plan, &QueryPlan::input_segment_count)},
       {"result_segment_count", plan.result_tiling.get_tile_count()},
       {"selected_bytes", sum_with_inputs(plan, &QueryPlan::selected_bytes)},
       {"chunk_bytes", sum_with_inputs(plan, &QueryPlan::chunk_bytes)},
       {"read_bytes", statistics.read_bytes},
       {"decompressed_bytes", statistics.decompressed_bytes},
       {"shared_bytes", statistics.shared_bytes},
       {"cached_bytes", get_cached_bytes(plan, statistics) + delivery.cached_input_bytes},
       {"network_bytes", statistics.network_bytes},
       {"result_bytes", delivery.result_bytes},
       {"elapsed_seconds", delivery.elapsed_seconds},
       {"queued_seconds", delivery.queued_seconds},
       {"is_small", is_small_query(plan)},
       {"task_counts_by_cut", statistics.task_counts_by_cut},
       {"copies", describe_copy_statistics(statistics)},
       {"hedged_task_count", statistics.hedged_task_count},
       {"retried_task_count", statistics.retried_task_count},
       {"checkpoint_count", statistics.checkpoint_count},
       {"restored_partial_count", statistics.restored_partial_count},
       {"stages", describe_stage_statistics(plan, statistics)}});
}

std::string format_explanation(const PlannedJob& job, const Membership& membership,
                               const PlanMeasurements& measurements,
                               const std::vector<MemoryDemand>& demands) {
  const QueryPlan& plan = job.get_plan();
  const Dataset& dataset = *plan.sources.front().scan.dataset;
  const std::int64_t task_count = estimate_task_count(job);
  ClusterCapacity capacity = estimate_cluster_capacity(job, task_count, membership);
  capacity.link = measurements.link;
  capacity.client_link_bytes_per_second = measurements.client_link_bytes_per_second;
  const PlacementPrediction prediction =
      predict_placement(job, capacity, measurements.stored_ratios);
  Json explanation = {{"dataset", dataset.name},
                      {"dataset_version", dataset.version},
                      {"computation_id", plan.computation_id},
                      {"segment_count", sum_with_inputs(plan, &QueryPlan::input_segment_count)},
                      {"selected_bytes", sum_with_inputs(plan, &QueryPlan::selected_bytes)},
                      {"chunk_bytes", sum_with_inputs(plan, &QueryPlan::chunk_bytes)},
                      {"cached_bytes", measurements.cached_bytes},
                      {"is_small", is_small_query(plan)},
                      {"task_count", task_count},
                      {"stages", describe_planned_stages(plan, prediction)},
                      {"inputs", describe_planned_inputs(plan)},
                      {"link_bytes", prediction.link_bytes},
                      {"result", describe_planned_result(plan)},
                      {"result_bytes", plan.stream_bytes.back()},
                      {"fits_in_memory", check_memory_demands(demands).has_value()},
                      {"bottleneck", prediction.resource_times.front().resource},
                      {"estimated_seconds", prediction.resource_times.front().seconds}};
  for (const MemoryDemand& demand : demands) {
    explanation["memory"].push_back({{"pool", demand.pool_name},
                                     {"required_bytes", demand.required_bytes},
                                     {"limit_bytes", demand.limit_bytes}});
  }
  for (const ResourceTime& time : prediction.resource_times) {
    const std::optional<double>& rate = time.measured_bytes_per_second;
    explanation["resources"].push_back(
        {{"name", time.resource},
         {"seconds", time.seconds},
         {"measured_bytes_per_second", rate ? Json(*rate) : Json()}});
  }
  return format_json(explanation);
}

}  // namespace nearcut
