#pragma once

#include <cstdint>
#include <vector>

#include "stream/pipeline.h"

namespace nearcut {

/// The input of a running stage. Its rows are numbered in stream order, through all time steps.
struct StageInput {
  virtual ~StageInput() = default;

  /// Runs the filter on `buffer`, which starts at the first missing row and has the columns of the
  /// stage's input schema.
  [[nodiscard]] virtual Status process_buffer(const Buffer& buffer) = 0;

  [[nodiscard]] std::int64_t get_row_index(std::int64_t time_index, std::int64_t lat_index) const;
  /// Returns the incomplete time steps, with the missing rows of the first.
  [[nodiscard]] Region get_missing_cells() const;
  [[nodiscard]] IndexRange find_missing_rows(std::int64_t time_index, IndexRange lat) const;

  Region region;
  std::int64_t received_row_count = 0;
  StageStatistics* statistics = nullptr;
};

/// A source that sees the buffers of every stream of its pipeline. During stream_region(), it may
/// also deliver rows to any stage. The pipeline then drops its own copy of those rows.
class ObservingSource : public BufferSource {
 public:
  /// Is called for each stage in order, before the first region.
  virtual void add_stage_input(StageInput& input) = 0;
  [[nodiscard]] virtual bool observes_stream(std::size_t stream_index) const = 0;
  virtual void observe_buffer(std::size_t stream_index, const Buffer& buffer) = 0;
  /// Returns the first error of the source's calls of StageInput::process_buffer().
  [[nodiscard]] virtual Status get_delivery_status() const = 0;
};

}  // namespace nearcut
