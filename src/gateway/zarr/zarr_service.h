#pragma once

#include <memory>

#include "gateway/gateway.h"
#include "replica/data_service.h"

namespace nearcut {

/// Serves every dataset as a read-only Zarr v2 store under /zarr (docs/reference/other-tools.md).
[[nodiscard]] std::unique_ptr<Service> create_zarr_service(Gateway& gateway, DataService& data);

}  // namespace nearcut
