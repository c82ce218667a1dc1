#pragma once

#include "base/json.h"

namespace nearcut {

/// Prints the response of GET /v1/jobs/{job_id}/profile to standard output.
void print_job_profile(const Json& profile);

}  // namespace nearcut
