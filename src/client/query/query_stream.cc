#include "client/query/query_stream.h"

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/hash.h"
#include "base/text.h"
#include "client/query/reconnect_policy.h"
#include "client/stall_detector.h"
#include "result/compression_offer.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;
using Cause = RequestFailure::Cause;

/// From this try on, a queued query stays at its gateway.
constexpr std::size_t kMaxMoveCount = 4;
constexpr std::chrono::milliseconds kProbeDelay{60};
/// Each stall doubles the timeout, so a query leaves at most two gateways before their timeout.
constexpr auto kMaxMonitoredTimeout = 2 * ReconnectPolicy::kMinStallTimeout;

/// One request to one gateway.
class QueryTry final : private ResultConsumer {
 public:
  QueryTry(QueryRequest& request, ResultConsumer& consumer, bool may_move, bool is_resumption)
      : body_(format_query_request(request)),
        was_accepted_before_(request.cursor.has_value() || is_resumption),
        may_move_(may_move),
        consumer_(consumer),
        decoder_(request.cursor, *this) {}

  Result<ResultManifest> send_request(const Connection& connection, HttpRequest http_request,
                                      StallDetector& detector) {
    http_request.method = "POST";
    http_request.body = as_byte_span(body_);
    if (http_request.stall_timeout <= kMaxMonitoredTimeout) {
      http_request.poll_interval = StallDetector::kPollInterval;
      http_request.is_cancelled = [&, is_interrupted = http_request.is_cancelled] {
        is_stalled_ = !has_progress_ && detector.detect_stall();
        return is_stalled_ || is_interrupted();
      };
    }
    http_request.on_body = [&](ByteSpan bytes) {
      outcome_.has_reached_gateway = true;
      Status status = decoder_.decode_bytes(bytes);
      outcome_.streaming_duration = get_elapsed_time();
      detector.record_response();
      is_corrupt_ = !status && !has_consumer_failed_ && !is_moving();
      return status;
    };
    const Result<HttpResponse> response = connection.send_to_node(http_request);
    outcome_.duration = get_elapsed_time();
    if (decoder_.get_manifest()) {
      return *decoder_.get_manifest();
    }
    if (decoder_.get_failure()) {
      return classify_server_failure(*decoder_.get_failure());
    }
    if (is_stalled_) {
      return classify_transfer_error(
          {ErrorCode::unavailable, "no response from " + http_request.url}, /*stall_timeout=*/{});
    }
    if (!response) {
      return classify_transfer_error(response.error(), http_request.stall_timeout);
    }
    if (const Status status = check_response(*response); !status) {
      QueryFailure failure = parse_failure(response->body).value_or(QueryFailure{status.error()});
      // An unavailable gateway may stay so, and must count towards the reconnect timeout.
      if (response->headers.contains("retry-after") && !failure.retry_after_seconds &&
          failure.error.code != ErrorCode::unavailable) {
        failure.retry_after_seconds = 0;
      }
      return classify_server_failure(failure);
    }
    return classify_transfer_error({ErrorCode::unavailable, "the result stream has no manifest"},
                                   http_request.stall_timeout);
  }

  /// Returns nothing if the error of send_request() is final.
  [[nodiscard]] std::optional<RequestFailure> get_retryable_failure() const {
    return is_retryable_ ? std::optional(outcome_) : std::nullopt;
  }

  [[nodiscard]] const QueryProgress& get_last_progress() const { return last_progress_; }
  [[nodiscard]] std::uint64_t get_transferred_bytes() const {
    return decoder_.get_transferred_bytes();
  }

 private:
  Status accept_description(const ResultDescription& description) override {
    has_description_ = true;
    return record_consumer_status(consumer_.accept_description(description));
  }

  Status accept_progress(const QueryProgress& progress) override {
    last_progress_ = progress;
    has_progress_ = true;
    // An admitted query can wait for the nodes' memory for as long as in the gateway's queue.
    if (progress.queue_position > 0 || has_description_) {
      outcome_.advancing_duration = get_elapsed_time();
    }
    outcome_.completed_fraction =
        std::max(outcome_.completed_fraction, progress.completed_fraction);
    if (is_moving()) {
      return make_error(ErrorCode::unavailable, "the query left the queue for another gateway");
    }
    return record_consumer_status(consumer_.accept_progress(progress));
  }

  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    return consumer_.get_file_offset(buffer);
  }

  Status accept_buffer(const ResultBufferView& buffer, Block frame) override {
    outcome_.has_delivered_buffers = true;
    return record_consumer_status(consumer_.accept_buffer(buffer, std::move(frame)));
  }

  Status accept_compressed_buffer(const CompressedBufferView& buffer, Block frame) override {
    outcome_.has_delivered_buffers = true;
    return record_consumer_status(consumer_.accept_compressed_buffer(buffer, std::move(frame)));
  }

  [[nodiscard]] bool is_moving() const { return may_move_ && last_progress_.should_move; }

  Status record_consumer_status(Status status) {
    has_consumer_failed_ = !status;
    return status;
  }

  /// A query that was accepted once waits for a temporary refusal to end.
  tl::unexpected<Error> classify_server_failure(const QueryFailure& failure) {
    const bool must_wait = was_accepted_before_ && failure.retry_after_seconds;
    outcome_.cause = must_wait ? Cause::refused : Cause::unavailable;
    // Queries of unreadable segments would otherwise keep each other queued, and thus retrying.
    if (!failure.unreadable_segments.empty()) {
      outcome_.advancing_duration = {};
    }
    is_retryable_ = must_wait || failure.error.code == ErrorCode::unavailable;
    return tl::unexpected<Error>(failure.error);
  }

  tl::unexpected<Error> classify_transfer_error(const Error& error,
                                                std::chrono::milliseconds stall_timeout) {
    if (is_corrupt_) {
      outcome_.cause = Cause::corrupt;
    } else if (outcome_.duration - outcome_.streaming_duration >= stall_timeout) {
      outcome_.cause = Cause::stalled;
    }
    is_retryable_ = is_corrupt_ || (!has_consumer_failed_ && error.code == ErrorCode::unavailable);
    return tl::unexpected<Error>(error);
  }

  [[nodiscard]] std::chrono::milliseconds get_elapsed_time() const {
    return std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - start_time_);
  }

  const std::string body_;
  const bool was_accepted_before_;
  const bool may_move_;
  const Clock::time_point start_time_ = Clock::now();
  ResultConsumer& consumer_;
  ResultStreamDecoder decoder_;
  QueryProgress last_progress_;
  RequestFailure outcome_;
  bool has_description_ = false;
  bool has_consumer_failed_ = false;
  bool is_corrupt_ = false;
  /// A query with a progress frame is large or old, and a move would cost more than it saves.
  bool has_progress_ = false;
  bool is_stalled_ = false;
  bool is_retryable_ = false;
};

Result<HttpHeaders> make_compression_headers() {
  const char* variable = std::getenv("NEARCUT_RESULT_COMPRESSION");
  const std::string mode = to_lower_case(trim_whitespace(variable != nullptr ? variable : ""));
  if (mode == "never") {
    return HttpHeaders();
  }
  if (!mode.empty() && mode != "auto" && mode != "always") {
    return make_error(ErrorCode::invalid_argument,
                      "NEARCUT_RESULT_COMPRESSION='{}' must be auto, always or never", mode);
  }
  return HttpHeaders{
      {std::string(kResultCompressionHeader), mode == "always" ? "zstd; always" : "zstd"}};
}

void add_to_counter(Json& statistics, const char* key, std::uint64_t amount) {
  Json& counter = statistics[key];
  counter = (counter.is_number_unsigned() ? counter.get<std::uint64_t>() : 0) + amount;
}

}  // namespace

std::string generate_job_id() { return generate_random_hex(/*byte_count=*/8); }

Result<Json> stream_query(const Connection& connection, QueryRequest& request,
                          ResultConsumer& consumer, const std::function<bool()>& is_interrupted,
                          bool is_resumption) {
  const FailedGateways& failed_gateways = connection.get_failed_gateways();
  const std::vector<std::string> endpoints =
      failed_gateways.order_endpoints(connection.get_config().endpoints);
  const std::uint64_t resumed_bytes = request.cursor ? request.cursor->result_bytes : 0;
  ReconnectPolicy policy(endpoints.size());
  QueryProgress failed_work;
  std::uint64_t transferred_bytes = 0;
  NEARCUT_ASSIGN_OR_RETURN(const HttpHeaders headers, make_compression_headers());
  for (std::size_t try_index = 0; !is_interrupted(); ++try_index) {
    QueryTry query_try(request, consumer,
                       /*may_move=*/endpoints.size() > 1 && try_index < kMaxMoveCount,
                       is_resumption);
    const std::size_t gateway_index = try_index % endpoints.size();
    StallDetector detector(connection, endpoints, gateway_index, kProbeDelay);
    const Result<ResultManifest> manifest =
        query_try.send_request(connection,
                               {.url = endpoints[gateway_index] + "/v1/query",
                                .headers = headers,
                                .connect_timeout = policy.get_stall_timeout(),
                                .stall_timeout = policy.get_stall_timeout(),
                                .is_cancelled = is_interrupted},
                               detector);
    transferred_bytes += query_try.get_transferred_bytes();
    if (manifest) {
      NEARCUT_ASSIGN_OR_RETURN(Json statistics,
                               parse_json(manifest->statistics_text, "the statistics"));
      add_to_counter(statistics, "read_bytes", failed_work.read_bytes);
      add_to_counter(statistics, "network_bytes", failed_work.network_bytes);
      statistics["result_bytes"] = request.cursor->result_bytes;
      statistics["transferred_bytes"] = transferred_bytes;
      statistics["resumed_bytes"] = resumed_bytes;
      statistics["reconnect_count"] = try_index;
      return statistics;
    }
    const std::optional<RequestFailure> failure = query_try.get_retryable_failure();
    if (!failure) {
      return tl::unexpected<Error>(manifest.error());
    }
    if (failure->cause == Cause::stalled || failure->cause == Cause::unavailable) {
      failed_gateways.record_failure(endpoints[gateway_index]);
    }
    const std::optional<std::chrono::milliseconds> delay = policy.record_failure(*failure);
    if (!delay) {
      return make_error(manifest.error().code, "no gateway completed the query in {} attempts: {}",
                        try_index + 1, manifest.error().message);
    }
    failed_work.read_bytes += query_try.get_last_progress().read_bytes;
    failed_work.network_bytes += query_try.get_last_progress().network_bytes;
    std::this_thread::sleep_for(*delay);
  }
  return make_error(ErrorCode::cancelled, "the query was interrupted");
}

}  // namespace nearcut
