#pragma once

#include <memory>

#include "service/context.h"

namespace nearcut {

/// Serves /v1/users on gateways. A change is answered once the reachable nodes have it.
[[nodiscard]] std::unique_ptr<Service> create_user_service(NodeContext& context);

}  // namespace nearcut
