#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "memory/block_pool.h"
#include "stream/filter.h"
#include "stream/filter_traits.h"

namespace nearcut {

enum class Placement : std::uint8_t { automatic, storage, compute };

/// One filter of a chain. Stream i enters stage i; stream 0 holds stored values.
struct Stage {
  std::string name;
  Placement placement = Placement::automatic;
  /// 0 is automatic.
  std::int64_t copy_count = 0;
  std::shared_ptr<const Schema> input_schema;
  /// For each input variable, its index among the columns of the preceding stage or the source.
  std::vector<std::size_t> input_columns;
  std::shared_ptr<const FilterPlan> plan;
  FilterTraits traits;
  /// The input columns that the filter's parameters name.
  std::vector<ColumnId> referenced_ids;
  /// Equal normal forms of the first n stages mean that they compute the same function of the
  /// stored cells, however the queries spell them. They hold no box, dataset or version.
  std::string normal_form;
  /// What the stage's bytes also depend on, besides its input cells: values that follow from the
  /// box or the dataset's time axis, such as step weights.
  std::string selection_form;
};

struct StageStatistics {
  std::uint64_t input_bytes = 0;
  /// Elapsed time inside the filter, without its sink.
  std::uint64_t busy_nanoseconds = 0;
};

class BufferSource {
 public:
  virtual ~BufferSource() = default;
  /// Writes the buffers of `region` to `sink`, in order.
  [[nodiscard]] virtual Status stream_region(const Region& region, BufferSink& sink) = 0;
  /// Takes the place of stream_region() for a region that a filter turned out not to need.
  [[nodiscard]] virtual Status skip_region(const Region& /*region*/) { return {}; }
};

/// Runs consecutive stages on one thread for one region of their output, handing buffers from each
/// filter to the next by pointer. The source delivers the columns of the first stage's input
/// schema.
struct Pipeline {
  /// Not empty.
  std::span<const Stage> stages;
  Region output_region;
  /// Clips the input of the last stage, which then runs as the merge stage. Partials need it.
  std::optional<Region> input_window;
  /// Empty, or one element per stage, to which runs add.
  std::span<StageStatistics> statistics;
  /// If set, receives the state of the last stage, a mergeable reducer, before run() finalizes it.
  std::function<void(ByteSpan partial)> observe_partial;
  /// If set, receives each filter of a run before its first unit of work.
  std::function<void(Filter&)> connect_filter;

  /// Calls `visitor` for each region that a run requests from its source, in order. Planning uses
  /// stream/region_traversal.h instead.
  void visit_source_regions(const std::function<void(const Region&)>& visitor) const;

  /// Visits the distinct regions of all streams, each with the scratch memory of its filter.
  using MeasurementVisitor =
      std::function<void(std::size_t stream_index, const Region&, std::size_t scratch_bytes)>;
  void measure_regions(const MeasurementVisitor& visitor) const;

  /// Returns the memory that the filters hold during a run.
  [[nodiscard]] std::size_t get_memory_bytes() const;

  /// Is called for each buffer that a stage writes. Its error ends the run. May be empty.
  using YieldFunction = std::function<Status()>;

  [[nodiscard]] Status run(BufferSource& source, BufferSink& sink,
                           const YieldFunction& yield_cpu = {}) const;

  /// Runs without finalizing the last stage, a mergeable reducer, and returns its state.
  [[nodiscard]] Result<Block> compute_partial(BufferSource& source,
                                              const YieldFunction& yield_cpu = {}) const;

  /// Finalizes the last stage, a mergeable reducer, from the state `partial`.
  [[nodiscard]] Status finalize_partial(std::shared_ptr<const Block> partial,
                                        BufferSink& sink) const;
};

}  // namespace nearcut
