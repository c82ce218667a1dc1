#pragma once

#include <memory>

#include "node/services.h"

namespace nearcut {

/// Serves health, metrics, and the status of the node and the cluster. `services` is the node's
/// list, which will own this service too.
[[nodiscard]] std::unique_ptr<Service> create_status_service(NodeContext& context,
                                                             const ServiceList& services);

}  // namespace nearcut
