#pragma once

#include "filters/registry.h"
#include "filters/sandbox/manifest.h"
#include "filters/sandbox/process_pool.h"
#include "filters/time/periods.h"

namespace nearcut {

/// One use of a filter's code in a query.
struct SandboxedCall {
  FilterManifest manifest;
  Grid input_grid;
  std::vector<std::size_t> input_indices;
  std::vector<DataType> input_types;
  std::shared_ptr<const sandbox::Program> program;
  std::shared_ptr<sandbox::ProcessPool> pool;
};

class SandboxedPlan : public FilterPlan, public SandboxedCall {
 public:
  SandboxedPlan(Schema output_schema, SandboxedCall call)
      : FilterPlan(std::move(output_schema)), SandboxedCall(std::move(call)) {}

  [[nodiscard]] std::size_t get_external_memory_bytes() const override {
    return program->options.get_total_bytes(0);
  }
};

// `schema` has the filter's output variables, and still the grid of its input.

/// Plans a filter without a SeriesAxis.
[[nodiscard]] FilterPlanResult create_block_plan(SandboxedCall call, Schema schema);

/// Plans a filter with a SeriesAxis. With `periods`, each of their groups is a series of its own.
[[nodiscard]] FilterPlanResult create_series_plan(SandboxedCall call, Schema schema,
                                                  std::optional<GroupedTime> periods);

}  // namespace nearcut
