#pragma once

// The form in which partials travel between nodes. It omits each 64-bit word that repeats the
// previous one, such as the state of land cells, and narrows small counts. This costs far less than
// sending those bytes (journal/design/large-results.md).

#include <cstddef>

#include "base/result.h"
#include "memory/block_pool.h"

namespace nearcut {

/// Returns `partial` unchanged unless packing saves enough. Meanwhile holds a smaller block too.
[[nodiscard]] Block pack_partial(Block partial);

[[nodiscard]] bool is_packed_partial(ByteSpan bytes);

/// Requires is_packed_partial(). Returns ErrorCode::data_loss if `packed` is malformed, or the
/// output would exceed `max_bytes`.
[[nodiscard]] Result<Block> unpack_partial(ByteSpan packed, std::size_t max_bytes);

}  // namespace nearcut
