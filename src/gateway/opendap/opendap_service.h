#pragma once

#include <memory>

#include "gateway/gateway.h"
#include "replica/data_service.h"

namespace nearcut {

/// Serves every dataset read-only over DAP2, as docs/reference/http-api.md describes.
[[nodiscard]] std::unique_ptr<Service> create_opendap_service(Gateway& gateway, DataService& data);

}  // namespace nearcut
