#include "schedule/work_memory.h"

#include <algorithm>
#include <vector>

#include "base/mix_bits.h"
#include "schedule/worker/worker_attempt.h"

namespace nearcut {
namespace {

/// Returns one index from each of at most `max_sample_count` equal parts of [0, `count`). A fixed
/// stride could meet the same column of tiles every time.
std::vector<std::int64_t> sample_indices(std::int64_t count, std::int64_t max_sample_count) {
  const std::int64_t stride = divide_rounding_up(count, max_sample_count);
  std::vector<std::int64_t> indices;
  for (std::int64_t begin = 0; begin < count; begin += stride) {
    indices.push_back(begin + static_cast<std::int64_t>(mix_bits(count, begin) %
                                                        std::min(stride, count - begin)));
  }
  return indices;
}

void include_work(const JobDescription& job, const Work& work, std::size_t& max_bytes) {
  max_bytes = std::max(max_bytes, schedule::compute_required_bytes(job, work));
}

void include_task(const JobDescription& job, TaskId task, WorkOutput output, WorkMemory& memory) {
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

WorkMemory compute_max_work_memory(const JobDescription& job, std::int64_t max_task_count) {
  const ChainProfile& profile = job.get_chain_profile();
  const std::vector<std::int64_t> segment_ids =
      sample_indices(job.get_segment_count(), max_task_count);
  const std::int64_t tasks_per_segment =
      divide_rounding_up(max_task_count, std::ssize(segment_ids));
  const bool may_combine_on_compute = profile.combiner_placement != Placement::storage;
  WorkMemory memory;
  for (const std::int64_t segment_id : segment_ids) {
    const std::int64_t task_count = job.get_task_count(segment_id);
    if (task_count == 1) {
      include_task(job, {segment_id, 0}, WorkOutput::result, memory);
      if (!may_combine_on_compute || !profile.can_separate_root()) {
        continue;
      }
    }
    for (const std::int64_t task_index : sample_indices(task_count, tasks_per_segment)) {
      include_task(job, {segment_id, task_index}, WorkOutput::partial, memory);
    }
    const Work root{{segment_id, 0}, WorkInput::root_partial};
    if (may_combine_on_compute) {
      include_work(job, root, memory.compute_bytes);
    }
    if (profile.combiner_placement != Placement::compute) {
      include_work(job, root, memory.storage_bytes);
    }
  }
  return memory;
}

}  // namespace nearcut
