#pragma once

#include "gateway/gateway.h"

namespace nearcut {

/// Sends `failure` as an HTTP error, with Retry-After if it is temporary.
[[nodiscard]] Status send_failure(HttpExchange& exchange, const QueryFailure& failure);

/// Adds POST /v1/query and POST /v1/explain.
void add_query_routes(Gateway& gateway);

/// Copies the cancelled job ids of other gateways. Blocks for less than 1 s.
void fetch_cancellations(Gateway& gateway);

/// Adds POST /v1/datasets/NAME/compare-steps.
void add_step_comparison_route(Gateway& gateway);

/// Sets Retry-After if `failure` is temporary.
void set_retry_header(HttpExchange& exchange, const QueryFailure& failure);

}  // namespace nearcut
