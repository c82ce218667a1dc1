#include "schedule/work_memory.h"

#include <algorithm>

#include "schedule/subtree.h"
#include "schedule/worker/worker_execution.h"

namespace nearcut {
namespace {

void include_work(const JobDescription& job, const Work& work, std::size_t& max_bytes) {
  max_bytes = std::max(max_bytes, schedule::compute_required_bytes(job, work));
}

void include_cuts(const JobDescription& job, TaskId task, WorkOutput output, WorkMemory& memory) {
  const ChainProfile& profile = job.get_chain_profile();
  for (std::size_t cut = profile.min_cut_index; cut <= profile.max_cut_index; ++cut) {
    Work reader{.task = task, .output = output, .is_on_replica = cut > 0};
    if (cut > 0 && cut < profile.task_stage_count) {
      include_work(job, {task, WorkInput::cut_stream, output, cut}, memory.compute_bytes);
      reader.output = WorkOutput::cut_stream;
      reader.cut_stream_index = cut;
    }
    include_work(job, reader, cut == 0 ? memory.compute_bytes : memory.storage_bytes);
  }
}

}  // namespace

void WorkMemory::include_task(const JobDescription& job, TaskId task) {
  const ChainProfile& profile = job.get_chain_profile();
  const bool may_combine_on_compute = profile.combiner_placement != Placement::storage;
  const bool has_single_task = job.get_task_count(task.segment_id) == 1;
  // Unless the query demands a compute node, a single task gets a combiner only if it fits.
  if (!has_single_task ||
      (profile.can_separate_root() && profile.combiner_placement == Placement::compute)) {
    combine_bytes = std::max(combine_bytes, schedule::get_min_combine_bytes(job, task.segment_id));
  }
  if (has_single_task) {
    include_cuts(job, task, WorkOutput::result, *this);
    if (!may_combine_on_compute || !profile.can_separate_root()) {
      return;
    }
  }
  include_cuts(job, task, WorkOutput::partial, *this);
  const Work root{{task.segment_id, 0}, WorkInput::root_partial};
  if (may_combine_on_compute) {
    include_work(job, root, compute_bytes);
  }
  if (profile.combiner_placement != Placement::compute) {
    include_work(job, root, storage_bytes);
  }
}

Result<WorkMemory> compute_max_work_memory(const PlannedJob& job,
                                           const InterruptionCheck& check_interruption) {
  WorkMemory memory;
  NEARCUT_RETURN_IF_ERROR(visit_representative_tasks(
      job.get_plan(), check_interruption, [&](TaskId task) { memory.include_task(job, task); }));
  return memory;
}

}  // namespace nearcut
