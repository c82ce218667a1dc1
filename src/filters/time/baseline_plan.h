#pragma once

#include <bitset>

#include "filters/time/periods.h"
#include "stream/buffer_storage.h"
#include "stream/filter.h"

// A filter that first condenses a baseline into fields, one per phase of the year. These interfaces
// let the fields be kept and restored, in place of reading the baseline again.

namespace nearcut {

using PhaseSet = std::bitset<kMaxCycleLength>;

/// Rows count from the first of the output region. `cells` has one row of float64 values.
class BaselineFilter : public Filter {
 public:
  /// Follows the baseline's input. Sets the valid cells and their bits, which start clear.
  virtual void export_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                                   MutableColumn cells) const = 0;
  /// The inverse. Follows init(), and then no region of the baseline arrives.
  virtual void import_baseline_row(std::int64_t phase, std::int64_t row, std::size_t field_index,
                                   MutableColumn cells) = 0;
};

/// The fields of a cell depend only on the stage's normal form, and on the values and the phases of
/// that cell's baseline steps. The filters are BaselineFilters.
class BaselinePlan : public FilterPlan {
 public:
  using FilterPlan::FilterPlan;

  [[nodiscard]] virtual IndexRange get_baseline_steps() const = 0;
  /// Returns one for each time step of the input.
  [[nodiscard]] virtual std::span<const std::int32_t> get_phases() const = 0;
  [[nodiscard]] virtual std::size_t get_field_count() const = 0;
  /// Returns how many of get_input_regions() are the baseline's. They come first.
  [[nodiscard]] virtual std::size_t count_baseline_regions(const Region& output_region) const = 0;
  /// Returns the phases whose fields the output steps need.
  [[nodiscard]] virtual PhaseSet find_needed_phases(IndexRange output_steps) const = 0;
  /// Returns the phases whose fields the filter computes for the output steps.
  [[nodiscard]] virtual PhaseSet find_computed_phases(IndexRange output_steps) const {
    return find_needed_phases(output_steps);
  }

 protected:
  [[nodiscard]] PhaseSet collect_phases(IndexRange steps) const {
    PhaseSet phases;
    for (const std::int32_t phase : get_phases().subspan(steps.begin, steps.size())) {
      phases.set(phase);
    }
    return phases;
  }
};

}  // namespace nearcut
