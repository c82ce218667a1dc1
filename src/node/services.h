#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "service/context.h"

namespace nearcut {

using ServiceList = std::vector<std::unique_ptr<Service>>;

/// Appends the services of a node to `services`, each after those that it uses.
[[nodiscard]] Status create_services(NodeContext& context, ServiceList& services);

/// Fetches the state that services keep only in memory from other nodes. Call it after the
/// transport has started, and before the HTTP server. Blocks for less than 1 s.
void fetch_peer_state(const ServiceList& services);

}  // namespace nearcut
