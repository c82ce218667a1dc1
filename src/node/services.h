#pragma once

#include <memory>
#include <vector>

#include "base/result.h"
#include "service/context.h"

namespace nearcut {

using ServiceList = std::vector<std::unique_ptr<Service>>;

/// Appends the services of a node to `services`, each after those that it uses.
[[nodiscard]] Status create_services(NodeContext& context, ServiceList& services);

}  // namespace nearcut
