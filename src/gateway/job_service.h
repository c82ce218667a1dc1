#pragma once

#include <memory>

#include "gateway/gateway.h"

namespace nearcut {

class WritableDataService;

/// Serves the routes below /v1/jobs, and runs the detached jobs that this gateway owns.
[[nodiscard]] std::unique_ptr<Service> create_job_service(Gateway& gateway,
                                                          WritableDataService& data);

}  // namespace nearcut
