#pragma once

#include "gateway/client_link_service.h"
#include "job/job_runner.h"
#include "net/http_exchange.h"

namespace nearcut {

/// The parts of a compute node that its HTTP requests share. Thread-safe.
struct Gateway : JobServices {
  using JobServices::JobServices;

  ClientLinkService client_links{context};
  /// The queries that were refused before planning.
  std::atomic<std::uint64_t> overload_refusal_count = 0;
};

/// Lets a job use the user, the connection and the reservation of an HTTP request.
class HttpJobClient final : public JobClient {
 public:
  explicit HttpJobClient(HttpExchange& exchange) : exchange_(exchange) {}

  [[nodiscard]] const User& get_user() const override { return exchange_.get_user(); }
  [[nodiscard]] bool is_connected() const override { return exchange_.is_client_connected(); }
  Status reserve_memory(std::size_t byte_count,
                        const std::function<Status()>& check_interruption) override {
    return exchange_.reserve_memory(byte_count, check_interruption);
  }
  Status release_memory() override { return exchange_.release_memory(); }
  Result<Spool> spool_bytes(ByteSpan bytes) override { return exchange_.spool_bytes(bytes); }

 private:
  HttpExchange& exchange_;
};

/// Returns a refusal for a new query of any class while the queue of small queries is full, because
/// planning it would take processor time from that queue.
[[nodiscard]] std::optional<QueryFailure> check_overload(const Gateway& gateway, const User& user);

/// Calls run_job() for the sender of `exchange`, unless check_overload() refuses the query.
[[nodiscard]] QueryOutcome run_query(Gateway& gateway, HttpExchange& exchange, QueryRequest request,
                                     ResultSink& sink);

}  // namespace nearcut
