#pragma once

#include <memory>
#include <span>
#include <vector>

#include "plan/executor.h"
#include "plan/reuse/field_lookup.h"

namespace nearcut {

/// Returns true if `work` may use and write entries. Registered filters get no reuse, since their
/// results may depend on anything, the boundaries of buffers included.
[[nodiscard]] bool can_reuse_work(const QueryPlan& plan, const Work& work);

/// The stages of one unit of work, changed so that they take what they can from the store and
/// leave what they compute there. The output has the same bits. See docs/reuse.md.
class WorkReuse {
 public:
  /// Requires can_reuse_work(). `stages` are the task stages of `plan`, or their fused form.
  WorkReuse(const QueryPlan& plan, const Work& work, std::span<const Stage> stages,
            PartialStore& store, LookupMode mode);
  WorkReuse(const WorkReuse&) = delete;
  WorkReuse& operator=(const WorkReuse&) = delete;

  /// `pipeline` has the first stages of those given to the constructor, and all that `work` runs.
  [[nodiscard]] Pipeline rewrite_pipeline(Pipeline pipeline);
  [[nodiscard]] const Pipeline& get_task_pipeline() const { return task_pipeline_; }

  /// Returns the uncompressed bytes of the task's input cells that entries replace.
  [[nodiscard]] std::uint64_t get_cached_bytes() const;

  /// Adds the statistics of the rewritten pipelines to those of the plan's stages.
  void add_statistics(std::span<StageStatistics> statistics) const;

 private:
  const QueryPlan& plan_;
  TaskId task_;
  /// The index in the plan of the first of `stages_`.
  std::size_t first_index_;
  /// The index in `stages_` of the one that the plan lacks.
  std::optional<std::size_t> inserted_index_;
  std::vector<Stage> stages_;
  std::vector<StageStatistics> statistics_;
  Pipeline task_pipeline_;
};

/// Lets `store` see the entries that the other replicas have for `work`. May block. `store` may be
/// null.
void locate_work_entries(const QueryPlan& plan, const Work& work, PartialStore* store);

/// Returns the regions of stream 0 that `work` is expected to read. Never blocks. `store` may be
/// null.
[[nodiscard]] std::vector<Region> list_uncached_regions(const QueryPlan& plan, const Work& work,
                                                        PartialStore* store);

/// Returns the share of the input of `work` that entries are expected to replace. Never blocks.
[[nodiscard]] double get_cached_fraction(const QueryPlan& plan, const Work& work,
                                         PartialStore& store);

}  // namespace nearcut
