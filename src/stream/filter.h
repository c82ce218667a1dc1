#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "grid/region.h"
#include "memory/arena.h"
#include "stream/buffer.h"
#include "stream/schema.h"

namespace nearcut {

/// The run-time state of one copy of a filter. For each unit of work, which is one region of its
/// output, the driver calls allocate_scratch(), init(), process() for each input buffer, and
/// finalize(). A filter performs no I/O, and allocates nothing that grows with the region.
///
/// The bits of an output cell may not depend on the instruction set.
class Filter {
 public:
  virtual ~Filter() = default;

  /// Takes all memory for `output_region` from `arena`, output columns included. This is also the
  /// memory declaration: the planner calls it with a measuring arena, so it must be quick and must
  /// not access the memory.
  virtual void allocate_scratch(const Region& output_region, Arena& arena) = 0;

  [[nodiscard]] virtual Status init(const Region& /*output_region*/) { return {}; }

  /// Called before each nonempty input region. The driver skips the region if this returns false.
  [[nodiscard]] virtual bool begin_region(std::size_t /*input_region_index*/) { return true; }

  /// Consumes a buffer of element `input_region_index` of FilterPlan::get_input_regions().
  [[nodiscard]] virtual Status process(std::size_t input_region_index, const Buffer& input,
                                       BufferSink& output) = 0;

  /// Follows the last process(), also when the driver takes a partial instead of calling
  /// finalize().
  [[nodiscard]] virtual Status end_input(BufferSink& /*output*/) { return {}; }

  /// When this returns, the filter has written its whole output region, in order.
  [[nodiscard]] virtual Status finalize(BufferSink& /*output*/) { return {}; }

  /// Returns a mergeable reducer's whole state, FilterPlan::get_partial_bytes() long. The driver
  /// reads it after end_input(), or overwrites it between init() and finalize().
  [[nodiscard]] virtual MutableByteSpan get_partial() { return {}; }
};

/// The axes along which the input of a reducer may be divided between tasks.
struct MergeAxes {
  bool time = false;
  bool lat = false;
  bool lon = false;

  [[nodiscard]] bool any() const { return time || lat || lon; }
};

/// A filter with validated parameters and a known input schema. Immutable, and shared by copies.
class FilterPlan {
 public:
  explicit FilterPlan(Schema output_schema) : output_schema_(std::move(output_schema)) {}
  virtual ~FilterPlan() = default;

  [[nodiscard]] const Schema& get_output_schema() const { return output_schema_; }
  /// Lets the planner assign column ids before it shares the plan.
  [[nodiscard]] std::vector<StreamVariable>& get_mutable_output_variables() {
    return output_schema_.variables;
  }

  /// Returns the input regions that `output_region` needs, halos included, in the order in which
  /// they are to be streamed. A region that is listed twice is a second pass.
  [[nodiscard]] virtual std::vector<Region> get_input_regions(const Region& output_region) const {
    return {output_region};
  }

  /// The plan must outlive the filter.
  [[nodiscard]] virtual std::unique_ptr<Filter> create_filter() const = 0;

  /// Returns the filter that runs as a query's merge stage, and receives only the part of its
  /// input that lies in `input_window`.
  [[nodiscard]] virtual std::unique_ptr<Filter> create_merging_filter(
      const Region& /*input_window*/) const {
    return create_filter();
  }

  /// Returns the declared CPU cost, which placement replaces with measurements.
  [[nodiscard]] virtual double get_nanoseconds_per_input_cell() const { return 1; }

  /// Returns the memory that a copy uses outside its arena, such as that of a child process.
  [[nodiscard]] virtual std::size_t get_external_memory_bytes() const { return 0; }

  /// Returns the tables that other plans may share with this one. A node reserves each only once.
  [[nodiscard]] virtual std::vector<ByteSpan> list_shared_tables() const { return {}; }

  /// Returns conditions on input variables that allow the reader to skip chunks.
  [[nodiscard]] virtual std::vector<ValueConstraint> get_value_constraints() const { return {}; }

  /// Returns true if the filter keeps exactly the cells that satisfy get_value_constraints().
  [[nodiscard]] virtual bool is_equivalent_to_constraints() const { return false; }

  /// Returns true if the filter can consume Buffer::compressed_rows.
  [[nodiscard]] virtual bool accepts_compressed_rows() const { return false; }

  /// A filter with a merge axis is a mergeable reducer. Its merging filter writes output only in
  /// finalize(), and the driver may clip or divide its input regions along the merge axes.
  [[nodiscard]] virtual MergeAxes get_merge_axes() const { return {}; }

  [[nodiscard]] virtual std::size_t get_partial_bytes(const Region& /*output_region*/) const {
    return 0;
  }

  /// Adds `right` to `left`, whose tasks precede it. Both are aligned to 64 bytes.
  [[nodiscard]] virtual Status merge_partials(const Region& /*output_region*/,
                                              MutableByteSpan /*left*/, ByteSpan /*right*/) const {
    return make_error(ErrorCode::internal, "merge_partials called on a filter without merge axes");
  }

 private:
  Schema output_schema_;
};

}  // namespace nearcut
