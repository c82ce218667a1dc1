#pragma once

#include <memory>

#include "replica/data_service.h"

namespace nearcut {

[[nodiscard]] Result<std::unique_ptr<DataService>> create_data_service(NodeContext& context);

}  // namespace nearcut
