#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "memory/block_pool.h"
#include "plan/query_plan.h"
#include "stream/region_reader.h"

namespace nearcut {

class PartialStore;

enum class WorkInput : std::uint8_t {
  /// Stored values, from WorkEnvironment::create_reader(). On a compute node this is the cut
  /// before `decode`: compressed chunks cross the link.
  segments,
  /// The frames that the same task wrote with WorkOutput::cut_stream.
  cut_stream,
  /// One frame: the root of the result segment's merge tree. The output is WorkOutput::result.
  root_partial,
};

enum class WorkOutput : std::uint8_t {
  /// Frames of at most kMaxFrameBytes.
  cut_stream,
  /// One frame of QueryPlan::get_partial_bytes().
  partial,
  /// Result frames (stream/result_buffer.h). With a merge stage, the input must be the root partial
  /// or the task must be the only one of its result segment.
  result,
};

/// The portion of a task, or the completion of a result segment, that one thread runs.
struct Work {
  TaskId task;
  WorkInput input = WorkInput::segments;
  WorkOutput output = WorkOutput::result;
  /// The stream that is cut, in [1, QueryPlan::get_task_stage_count()), if either end is a cut.
  std::size_t cut_stream_index = 0;
  /// True if the node is expected to store the task's primary segment. Affects only memory use.
  bool is_on_replica = false;
};

/// Connects running work to its node. Every method may block; an error ends the work.
class WorkEnvironment {
 public:
  virtual ~WorkEnvironment() = default;
  [[nodiscard]] virtual Result<std::unique_ptr<RegionReader>> create_reader(
      const ScanRequest& scan) = 0;
  /// Returns true if those readers deliver compressed chunks, which the fused path needs.
  [[nodiscard]] virtual bool has_compressed_chunks() const { return false; }
  /// Returns null if the work is to use and write no entries. Must not block.
  [[nodiscard]] virtual PartialStore* find_partial_store() { return nullptr; }
  /// Returns the next input frame. The work reads exactly the frames that its producer wrote.
  [[nodiscard]] virtual Result<Block> read_frame() = 0;
  /// Returns the input of WorkInput::root_partial. By default, that is the next input frame.
  [[nodiscard]] virtual Result<std::shared_ptr<const Block>> read_root_partial() {
    NEARCUT_ASSIGN_OR_RETURN(Block frame, read_frame());
    return std::make_shared<const Block>(std::move(frame));
  }
  [[nodiscard]] virtual Status write_frame(Block frame) = 0;
  /// Receives the partial of one of list_edge_tasks(), before the work's first frame. Must not
  /// block. The partial counts as the work's memory until the work ends.
  virtual void write_edge_partial(TaskId /*task*/, Block /*partial*/) {}
  /// The point of preemption and cancellation, called for each buffer of every stream.
  [[nodiscard]] virtual Status yield_cpu() = 0;
};

struct WorkStatistics {
  /// One element per stage of the plan.
  std::vector<StageStatistics> stages;
  /// Elapsed time obtaining input buffers, and encoding and writing output frames.
  std::uint64_t input_nanoseconds = 0;
  std::uint64_t output_nanoseconds = 0;
  std::uint64_t output_bytes = 0;
  /// The uncompressed input that entries of the partial store have replaced.
  std::uint64_t cached_bytes = 0;
};

/// Returns the memory that run_work() holds at most: arenas, readers, and the frames being read or
/// filled. Frames that were passed to write_frame() are the environment's.
[[nodiscard]] std::size_t get_work_memory_bytes(const QueryPlan& plan, const Work& work);

/// Runs `work` on the calling thread. Partials and result frames are the same for every cut.
[[nodiscard]] Result<WorkStatistics> run_work(const QueryPlan& plan, const Work& work,
                                              WorkEnvironment& environment);

/// Turns `left` into the parent of the sibling nodes `left` and `right` of a merge tree.
[[nodiscard]] Status merge_partials(const QueryPlan& plan, std::int64_t segment_id,
                                    MutableByteSpan left, ByteSpan right);

}  // namespace nearcut
