#include "schedule/coordinator/statistics.h"

namespace nearcut::schedule {

StageRange get_measured_stages(const ChainProfile& profile, const wire::Measurement& measurement) {
  StageRange range{0, profile.stage_nanoseconds.size()};
  if (static_cast<std::size_t>(measurement.stages_size()) != range.end ||
      measurement.cut_index() > profile.task_stage_count) {
    return {};
  }
  if (static_cast<WorkInput>(measurement.input()) == WorkInput::cut_stream) {
    range.begin = measurement.cut_index();
  } else if (static_cast<WorkInput>(measurement.input()) == WorkInput::root_partial) {
    range.begin = profile.task_stage_count - 1;
  }
  if (static_cast<WorkOutput>(measurement.output()) == WorkOutput::cut_stream) {
    range.end = measurement.cut_index();
  }
  return range;
}

void add_to_statistics(const ChainProfile& profile, const wire::Measurement& measurement,
                       const std::string& node_id, bool is_compute_node,
                       JobStatistics& statistics) {
  statistics.read_bytes += measurement.read_bytes();
  statistics.decompressed_bytes += measurement.decompressed_bytes();
  statistics.shared_bytes += measurement.shared_bytes();
  statistics.cached_bytes += measurement.cached_bytes();
  statistics.network_bytes += measurement.remote_read_bytes();
  const StageRange range = get_measured_stages(profile, measurement);
  if (range.begin >= range.end) {
    return;
  }
  const bool is_root = static_cast<WorkInput>(measurement.input()) == WorkInput::root_partial;
  for (std::size_t index = range.begin; index < range.end; ++index) {
    const wire::StageMeasurement& measured = measurement.stages(static_cast<int>(index));
    JobStageStatistics& stage = statistics.stages[index];
    stage.input_bytes += measured.input_bytes();
    stage.busy_nanoseconds += measured.busy_nanoseconds();
    // A root only finalizes the merge stage, whose placement is that of the tasks.
    if (!is_root || index > range.begin) {
      ++(is_compute_node ? stage.compute_work_count : stage.storage_work_count);
    }
  }
  statistics.stages[range.begin].input_blocked_nanoseconds += measurement.input_nanoseconds();
  statistics.stages[range.end - 1].output_blocked_nanoseconds += measurement.output_nanoseconds();
  if (!is_root && static_cast<WorkOutput>(measurement.output()) != WorkOutput::cut_stream) {
    ++statistics.task_counts_by_cut[measurement.cut_index()];
    if (is_compute_node) {
      JobCopyStatistics& copy = statistics.copies_by_node_id[node_id];
      ++copy.task_count;
      copy.cpu_nanoseconds += measurement.cpu_nanoseconds();
    }
  }
}

}  // namespace nearcut::schedule
