#include <cmath>
#include <nlohmann/json.hpp>

#include "executor/capacity.h"
#include "executor/node_scheduler.h"
#include "gateway/file_response.h"
#include "gateway/routes.h"
#include "job/query_reports.h"
#include "job/request_planner.h"
#include "job/stored_sizes.h"
#include "net/http.h"
#include "plan/query.h"
#include "plan/reuse/work_reuse.h"
#include "result/stream_encoder.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

/// Leaves room for a cursor.
constexpr std::size_t kMaxRequestBytes = kMaxQueryBytes + kMebibyte;
/// Such a request can be parsed within its connection's memory.
constexpr std::size_t kMaxScannedRequestBytes = kKibibyte;
/// Small queries wait for slow clients only while at most this fraction of their slots is in use.
constexpr std::int64_t kClientBoundSlotDivisor = 4;

/// Writes the result stream. The response starts with the first frame, so that an early failure can
/// still be an HTTP error.
class StreamSink final : public ResultSink {
 public:
  StreamSink(HttpExchange& exchange, const Gateway& gateway, const QueryRequest& request)
      : exchange_(exchange),
        gateway_(gateway),
        cursor_(request.cursor),
        partition_index_(request.partition_index) {}

  Status accept_plan(const QueryPlan& plan, std::function<Status()> check_interruption) override {
    exchange_.set_interruption_check(std::move(check_interruption));
    if (is_small_query(plan)) {
      // The job then ends without waiting for its client, and frees its slot and its memory.
      exchange_.set_spool_condition([&admission = gateway_.small_admission] {
        const AdmissionLoad load = admission.get_load();
        return load.running_count > load.capacity.slot_count / kClientBoundSlotDivisor;
      });
    }
    return partition_index_
               ? encoder_.begin_partition(*std::exchange(cursor_, std::nullopt), *partition_index_,
                                          plan.computation_id, plan.result_tiling.get_tile_count())
               : Status();
  }
  Status accept_description(ResultDescription description) override {
    return encoder_.write_description(description, std::exchange(cursor_, std::nullopt));
  }
  Status accept_partitions(const Cursor& cursor) override {
    return encoder_.write_partitions(cursor);
  }
  Status accept_progress(const QueryProgress& progress) override {
    return encoder_.write_progress(progress);
  }
  Status accept_frame(ByteSpan frame) override { return encoder_.write_buffer(frame); }
  [[nodiscard]] std::function<ResultCompression()> make_compression_selector() const override {
    const auto offer =
        parse_compression_offer(exchange_.find_header(kResultCompressionHeader).value_or(""));
    if (!offer) {
      return {};
    }
    return std::bind_front(&ClientLinkService::select_compression, &gateway_.client_links,
                           exchange_.get_user().name, *offer, exchange_.is_client_local());
  }

  [[nodiscard]] bool has_started() const { return has_started_; }

  Status end_stream(const QueryOutcome& outcome) {
    if (!outcome) {
      return encoder_.write_failure(outcome.error());
    }
    exchange_.delay_next_write();
    const Status status = encoder_.write_manifest(*outcome);
    return status ? status : encoder_.write_failure({status.error()});
  }

 private:
  Status write_bytes(std::initializer_list<ByteSpan> parts) {
    if (!std::exchange(has_started_, true)) {
      exchange_.delay_next_write();
      NEARCUT_RETURN_IF_ERROR(exchange_.begin_stream(kResultStreamContentType));
    }
    return exchange_.write_stream(parts);
  }

  HttpExchange& exchange_;
  const Gateway& gateway_;
  std::optional<Cursor> cursor_;
  const std::optional<std::int64_t> partition_index_;
  bool has_started_ = false;
  ResultStreamEncoder encoder_{std::bind_front(&StreamSink::write_bytes, this)};
};

/// `body` is set if it has been read.
Result<QueryRequest> read_query_request(HttpExchange& exchange,
                                        const std::optional<std::string>& body = std::nullopt) {
  NEARCUT_RETURN_IF_ERROR(check_parameter_names(exchange, {"format"}));
  return body ? parse_query_request(*body)
              : exchange.read_json(kMaxRequestBytes).and_then(convert_query_request);
}

Status serve_query(Gateway& gateway, const std::shared_ptr<FileResponder>& files,
                   HttpExchange& exchange) {
  std::optional<std::string> body;
  if (const auto refusal = check_overload(gateway, exchange.get_user());
      refusal && exchange.get_content_length() <= kMaxScannedRequestBytes) {
    NEARCUT_ASSIGN_OR_RETURN(body, exchange.read_text(kMaxScannedRequestBytes));
    // Every cursor has this key, so most refusals need no parsing.
    if (body->find("computation_id") == std::string::npos) {
      ++gateway.overload_refusal_count;
      return send_failure(exchange, *refusal);
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(QueryRequest request, read_query_request(exchange, body));
  exchange.set_stall_timeout(gateway.context.config.client_stall_timeout);
  if (const auto format_name = exchange.find_query_parameter("format")) {
    return files->serve_query(std::move(request), *format_name, exchange);
  }
  StreamSink sink(exchange, gateway, request);
  const QueryOutcome outcome = run_query(gateway, exchange, std::move(request), sink);
  return outcome || sink.has_started() ? sink.end_stream(outcome)
                                       : send_failure(exchange, outcome.error());
}

Status serve_explanation(Gateway& gateway, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(QueryRequest request, read_query_request(exchange));
  HttpJobClient client(exchange);
  NEARCUT_ASSIGN_OR_RETURN(
      auto planner, RequestPlanner::create(gateway.plans, client, std::move(request.query_text)));
  request = {};
  const InterruptionCheck check_client = [&] { return check_client_connection(exchange); };
  const auto create_plan = [&]() -> PlanService::PlanResult {
    if (auto job = planner.try_create_plan({}, check_client); !job || *job) {
      return job;
    }
    return make_plan_pool_error(gateway.context.self.id);
  };
  NEARCUT_ASSIGN_OR_RETURN(const CheckedJob checked, gateway.memory_checker.create_checked_job(
                                                         client, create_plan, check_client));
  const PlanMeasurements measurements{
      gateway.scheduler.get_metrics().link,
      gateway.client_links.find_measured_rate(exchange.get_user().name),
      fetch_stored_ratios(gateway.context.rpc, *checked.job),
      estimate_cached_bytes(checked.job->get_plan(), gateway.plans.find_partial_store())};
  std::string explanation;
  NEARCUT_RETURN_IF_ERROR(run_monitored({check_client}, [&] {
    explanation =
        format_explanation(*checked.job, gateway.context.membership, measurements, checked.demands);
    return Status();
  }));
  return exchange.send_response(kJsonContentType, explanation);
}

}  // namespace

void set_retry_header(HttpExchange& exchange, const QueryFailure& failure) {
  if (failure.retry_after_seconds) {
    exchange.set_header("Retry-After", std::to_string(std::lround(*failure.retry_after_seconds)));
  }
}

Status send_failure(HttpExchange& exchange, const QueryFailure& failure) {
  set_retry_header(exchange, failure);
  return exchange.send_response(kJsonContentType, format_failure(failure),
                                get_http_status(failure.error.code));
}

void add_query_routes(Gateway& gateway) {
  HttpServer& server = gateway.context.http_server;
  server.add_route(
      "POST", "/v1/query", Role::read,
      std::bind_front(serve_query, std::ref(gateway), std::make_shared<FileResponder>(gateway)));
  server.add_route("POST", "/v1/explain", Role::read,
                   std::bind_front(serve_explanation, std::ref(gateway)));
}

}  // namespace nearcut
