#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "grid/dataset.h"
#include "storage/shard_writer.h"
#include "storage/synthetic_field.h"

namespace nearcut {

/// Describes a global daily dataset from 2020-01-01 with the variables `sst` (int16, index 0) and
/// `quality_level` (int8, index 1). The caller sets name, uuid, version and extents.
///
/// Returns ErrorCode::invalid_argument if `resolution`, in degrees, does not divide 180, or if a
/// parameter is out of range.
[[nodiscard]] Result<Dataset> describe_synthetic_dataset(
    std::int64_t day_count, double resolution, std::uint64_t seed,
    std::optional<BlockShape> segment_shape = std::nullopt);

/// Adds all cells to the writers of the two shards of one segment, a chunk at a time, and finishes
/// both. Holds less than 1 MiB besides the writers' memory.
[[nodiscard]] Status write_synthetic_segment(const SyntheticField& field, ShardWriter& sst_writer,
                                             ShardWriter& quality_level_writer);

}  // namespace nearcut
