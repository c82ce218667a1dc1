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
/// leave what they compute there. The output has the same bits. See docs/reference/reuse.md.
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
  /// Returns the groups in which it has looked for entries.
  [[nodiscard]] const std::vector<PartialGroup>& get_groups() const { return groups_; }

  /// Returns the uncompressed bytes of the task's input cells that entries replace.
  [[nodiscard]] std::uint64_t get_cached_bytes() const;

  /// Adds the statistics of the rewritten pipelines to those of the plan's stages.
  void add_statistics(std::span<StageStatistics> statistics) const;

 private:
  void insert_stage(std::size_t index, std::shared_ptr<const FilterPlan> plan);

  const QueryPlan& plan_;
  TaskId task_;
  /// The index in the plan of the first of `stages_`.
  std::size_t first_index_;
  /// The index in `stages_` of the one that the plan lacks.
  std::optional<std::size_t> inserted_index_;
  std::vector<Stage> stages_;
  std::vector<StageStatistics> statistics_;
  Pipeline task_pipeline_;
  std::vector<PartialGroup> groups_;
};

/// Lets a store see the entries that the other replicas of one run have, in one round trip.
class EntryLocator {
 public:
  /// `store` may be null. By default, it skips tasks whose input costs less than the round trip.
  explicit EntryLocator(PartialStore* store, std::uint64_t min_input_bytes = kMebibyte)
      : store_(store), min_input_bytes_(min_input_bytes) {}

  void add_work(const QueryPlan& plan, const Work& work);
  /// May block.
  void locate_entries();

 private:
  PartialStore* store_;
  std::uint64_t min_input_bytes_;
  std::vector<PartialGroup> groups_;
  std::shared_ptr<const Dataset> dataset_;
  SegmentPosition segment_;
};

/// Runs an EntryLocator for a single unit of work.
void locate_work_entries(const QueryPlan& plan, const Work& work, PartialStore* store);

/// Returns the regions of stream 0 that `work` is expected to read. Never blocks. `store` may be
/// null.
[[nodiscard]] std::vector<Region> list_uncached_regions(const QueryPlan& plan, const Work& work,
                                                        PartialStore* store);

/// Returns the share of the input of `work` that entries are expected to replace. Never blocks.
[[nodiscard]] double get_cached_fraction(const QueryPlan& plan, const Work& work,
                                         PartialStore& store);

/// Estimates the statistic `cached_bytes` from a sample of the tasks. Blocks for their replicas.
/// `store` may be null.
[[nodiscard]] std::uint64_t estimate_cached_bytes(const QueryPlan& plan, PartialStore* store);

}  // namespace nearcut
