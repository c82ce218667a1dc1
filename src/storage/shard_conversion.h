#pragma once

#include <cstddef>
#include <optional>

#include "storage/staged_shard.h"

namespace nearcut {

/// Writes the cells of `source`, a shard of any format, to `target` in the current one. With a
/// `rule`, `quality` is the shard that it names. Seals `target`, decodes it, and returns
/// ErrorCode::internal unless it has the same cells.
[[nodiscard]] Status convert_shard(ShardInput source, const std::optional<LayerRule>& rule,
                                   ShardInput quality, StagedShard& target);

[[nodiscard]] std::size_t get_conversion_memory_bytes(const ShardDescriptor& descriptor);

}  // namespace nearcut
