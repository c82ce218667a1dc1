#pragma once

// The input order of a filter that replaces the levels of each cell by one value. A region has one
// level, so the filter holds a state for a batch of time steps, and reads that batch level by
// level.

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "filters/common/output_buffer.h"
#include "stream/filter.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument unless the stream has the dimension level.
[[nodiscard]] Status check_level_axis(const Grid& grid, std::string_view filter_name);

/// The state of a block of rows, which holds the rows of each step of a batch in turn.
class LevelState {
 public:
  virtual ~LevelState() = default;

  /// Has the contract of Filter::allocate_scratch().
  virtual void allocate_rows(std::int64_t row_count, std::int64_t width, Arena& arena) = 0;
  virtual void reset_rows(IndexRange rows) = 0;

  /// `position` indexes LevelSweep::level_indices. Returns false if no later level can change the
  /// result of `rows`.
  virtual bool add_level(std::size_t position, IndexRange rows, const Buffer& input) = 0;

  /// Writes `rows` to the first rows of `output`.
  virtual void write_rows(IndexRange rows, const OutputBuffer& output) const = 0;
};

struct LevelSweep {
  /// The input levels in the order of reading. Not empty.
  std::vector<std::int64_t> level_indices;
  std::function<std::unique_ptr<LevelState>()> create_state;
  /// The input variables that the state reads.
  std::size_t variable_count = 1;
};

/// `output_schema` has the time axis and the boundaries of the input.
[[nodiscard]] std::unique_ptr<FilterPlan> create_level_sweep_plan(Schema output_schema,
                                                                  LevelSweep sweep);

}  // namespace nearcut
