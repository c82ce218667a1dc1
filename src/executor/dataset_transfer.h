#pragma once

#include "base/result.h"
#include "grid/dataset.h"
#include "memory/block_pool.h"

namespace nearcut {

/// Encodes the metadata that a coordinator sends to its workers. They are compressed, because the
/// first query of a version sends the coordinates to every node through one link.
[[nodiscard]] Result<Block> pack_dataset(const Dataset& dataset);

/// Returns ErrorCode::data_loss if `packed` is malformed. Frees it before parsing.
[[nodiscard]] Result<Dataset> unpack_dataset(Block packed);

}  // namespace nearcut
