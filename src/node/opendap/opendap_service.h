#pragma once

#include <memory>

#include "node/data/data_service.h"
#include "node/query/gateway.h"

namespace nearcut {

/// Serves every dataset read-only over DAP2, as docs/http-api.md describes.
[[nodiscard]] std::unique_ptr<Service> create_opendap_service(Gateway& gateway, DataService& data);

}  // namespace nearcut
