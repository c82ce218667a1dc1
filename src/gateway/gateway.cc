#include "gateway/gateway.h"

namespace nearcut {

QueryOutcome run_query(Gateway& gateway, HttpExchange& exchange, QueryRequest request,
                       ResultSink& sink) {
  // A request with a cursor continues an accepted query.
  if (const auto refusal = request.cursor
                               ? std::nullopt
                               : gateway.small_admission.check_overload(exchange.get_user())) {
    ++gateway.overload_refusal_count;
    const auto retry_seconds = refusal->retry_after.count();
    return tl::make_unexpected(QueryFailure{
        .error = {ErrorCode::resource_exhausted,
                  fmt::format("the query was refused before planning: {}; retry in {} s",
                              refusal->refusal_reason, retry_seconds)},
        .retry_after_seconds = retry_seconds});
  }
  HttpJobClient client(exchange);
  return run_job(gateway, client, std::move(request), sink);
}

}  // namespace nearcut
