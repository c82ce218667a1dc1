// A reducer: the longest run of consecutive time steps above `threshold`. A missing value ends a
// run.

#include <algorithm>
#include <array>
#include <cmath>
#include <nearcut/filter.hpp>

namespace {

using nearcut::plugin::Block;

/// The state of one cell over a range of time steps. All members count steps.
struct Runs {
  double step_count;
  double valid_count;
  double leading_run;
  double trailing_run;
  double longest_run;
};

Runs load_runs(const double* const* planes, std::int64_t cell) {
  return {planes[0][cell], planes[1][cell], planes[2][cell], planes[3][cell], planes[4][cell]};
}

void append_runs(double* const* planes, std::int64_t cell, const Runs& later) {
  const Runs earlier = load_runs(planes, cell);
  const double joined_run = earlier.trailing_run + later.leading_run;
  planes[0][cell] = earlier.step_count + later.step_count;
  planes[1][cell] = earlier.valid_count + later.valid_count;
  planes[2][cell] = earlier.leading_run == earlier.step_count ? joined_run : earlier.leading_run;
  planes[3][cell] = later.trailing_run == later.step_count ? joined_run : later.trailing_run;
  planes[4][cell] = std::max({earlier.longest_run, joined_run, later.longest_run});
}

template <typename Visitor>
void visit_cells(const Block& block, const Visitor& visitor) {
  for (std::int64_t row = 0; row < block.row_count; ++row) {
    for (std::int64_t x = 0; x < block.column_count; ++x) {
      visitor(row * block.input_stride + x, row * block.output_stride + x);
    }
  }
}

struct WarmSpell : nearcut::plugin::FilterDefaults {
  static constexpr const char* kName = "warm_spell";
  static constexpr const char* kDescription = "The longest run of time steps above a threshold";
  static constexpr std::uint32_t kStateCount = sizeof(Runs) / sizeof(double);
  static constexpr std::array kParameters = {nearcut_parameter{"threshold", NAN}};
  static constexpr std::array kOutputs = {nearcut_output{"spell", "longest warm spell", "1"}};

  static void process(const Block& block) {
    visit_cells(block, [&](std::int64_t input_cell, std::int64_t output_cell) {
      const double value = block.inputs[0][input_cell];
      const double run = value > block.parameters[0] ? 1 : 0;
      append_runs(block.outputs, output_cell, {1, std::isnan(value) ? 0.0 : 1.0, run, run, run});
    });
  }

  static void merge(const Block& block) {
    visit_cells(block, [&](std::int64_t input_cell, std::int64_t output_cell) {
      append_runs(block.outputs, output_cell, load_runs(block.inputs, input_cell));
    });
  }

  static void finalize(const Block& block) {
    visit_cells(block, [&](std::int64_t input_cell, std::int64_t output_cell) {
      const Runs runs = load_runs(block.inputs, input_cell);
      block.outputs[0][output_cell] = runs.valid_count > 0 ? runs.longest_run : NAN;
    });
  }
};

}  // namespace

NEARCUT_EXPORT_FILTER(WarmSpell)
