#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "base/result.h"
#include "grid/dataset.h"
#include "storage/codec/cell_selection.h"
#include "storage/codec/chunk_codec.h"

namespace nearcut {

/// Divides the cells of a shard into two layers by the stored bytes of the shard with the same
/// generation and position of another variable. A generation never changes, and the rule does not
/// depend on a packing, so no later version of the dataset can invalidate it.
struct LayerRule {
  /// An index into Dataset::variables.
  std::size_t quality_variable_index = 0;
  QualityRange upper_range;

  bool operator==(const LayerRule&) const = default;
};

[[nodiscard]] ByteSet get_range_bytes(QualityRange range);

[[nodiscard]] inline bool can_have_layers(const BlockShape& chunk_shape,
                                          std::size_t element_bytes) {
  return element_bytes > 1 && chunk_shape.lon >= kMinLayeredRowLength;
}

/// Returns the value of Dataset::quality_variable_name for the option --quality-variable. Without
/// the option it is `quality_level`, if that can define layers.
[[nodiscard]] Result<std::string> choose_quality_variable(const Dataset& dataset,
                                                          const std::optional<std::string>& option);

[[nodiscard]] std::optional<std::size_t> find_quality_variable(const Dataset& dataset);

/// Returns the rule for new shards of a variable in `extent`, or nothing if they get no layers.
[[nodiscard]] std::optional<LayerRule> choose_layer_rule(const Dataset& dataset,
                                                         std::size_t variable_index,
                                                         const TimeExtent& extent);

}  // namespace nearcut
