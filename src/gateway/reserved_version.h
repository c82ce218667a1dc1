#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "net/http_exchange.h"
#include "replica/version_resolver.h"

namespace nearcut {

/// Returns the memory that a handler needs in addition to the dataset.
using HandlerMemoryEstimator = std::function<std::size_t(const Dataset&)>;

/// Calls VersionResolver::load_version() within the reservation of `exchange`, which afterwards
/// covers the dataset and `estimate_handler_bytes`. It holds no dataset while it waits for memory.
[[nodiscard]] Result<std::shared_ptr<const Dataset>> load_reserved_version(
    VersionResolver& resolver, const VersionRecord& record, HttpExchange& exchange,
    const HandlerMemoryEstimator& estimate_handler_bytes, std::int64_t time_index = 0);

}  // namespace nearcut
