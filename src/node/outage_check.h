#pragma once

#include <memory>

#include "service/context.h"

namespace nearcut {

/// Adds to the cluster's status the problems that follow from its unreachable nodes.
[[nodiscard]] std::unique_ptr<Service> create_outage_check(NodeContext& context);

}  // namespace nearcut
