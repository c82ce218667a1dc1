#include "gateway/gateway.h"

namespace nearcut {

std::optional<QueryFailure> check_overload(const Gateway& gateway, const User& user) {
  const auto refusal = gateway.small_admission.check_overload(user);
  if (!refusal) {
    return std::nullopt;
  }
  const auto retry_seconds = refusal->retry_after.count();
  return QueryFailure{
      .error = {ErrorCode::resource_exhausted,
                fmt::format("the query was refused before planning: {}; retry in {} s",
                            refusal->refusal_reason, retry_seconds)},
      .retry_after_seconds = retry_seconds};
}

QueryOutcome run_query(Gateway& gateway, HttpExchange& exchange, QueryRequest request,
                       ResultSink& sink) {
  // A request with a cursor continues an accepted query.
  if (auto refusal = request.cursor ? std::nullopt : check_overload(gateway, exchange.get_user())) {
    ++gateway.overload_refusal_count;
    return tl::make_unexpected(*std::move(refusal));
  }
  HttpJobClient client(exchange);
  return run_job(gateway, client, std::move(request), sink);
}

}  // namespace nearcut
