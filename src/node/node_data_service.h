#pragma once

#include <memory>

#include "ingest/writable_data_service.h"

namespace nearcut {

[[nodiscard]] Result<std::unique_ptr<WritableDataService>> create_data_service(
    NodeContext& context);

}  // namespace nearcut
