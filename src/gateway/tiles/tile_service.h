#pragma once

#include <memory>

#include "gateway/gateway.h"
#include "replica/data_service.h"

namespace nearcut {

/// Serves Web Mercator tiles of every dataset under /tiles (docs/reference/other-tools.md).
[[nodiscard]] std::unique_ptr<Service> create_tile_service(Gateway& gateway, DataService& data);

}  // namespace nearcut
