#include "client/query/query_try.h"

#include <algorithm>

#include "client/stall_detector.h"

namespace nearcut {
namespace {

using Cause = RequestFailure::Cause;

constexpr std::chrono::milliseconds kProbeDelay{60};
/// Each stall doubles the timeout, so a query leaves at most two gateways before their timeout.
constexpr auto kMaxMonitoredTimeout = 2 * ReconnectPolicy::kMinStallTimeout;

std::string format_request(QueryRequest request, std::optional<std::int64_t> partition_index) {
  request.partition_index = partition_index;
  if (partition_index) {
    request.connection_count.reset();
  }
  return format_query_request(request);
}

}  // namespace

QueryTry::QueryTry(StreamContext& context, Options options)
    : context_(context),
      options_(std::move(options)),
      body_(format_request(context.request, options_.partition_index)),
      decoder_(context.request.cursor, *this, &context.mutex) {
  if (options_.partition_index) {
    decoder_.expect_partition(*options_.partition_index, context.description);
  }
}

Result<ResultManifest> QueryTry::send_request() {
  StallDetector detector(context_.connection, context_.endpoints, options_.gateway_index,
                         kProbeDelay);
  HttpRequest http_request{.method = "POST",
                           .url = context_.endpoints[options_.gateway_index] + "/v1/query",
                           .headers = context_.headers,
                           .body = as_byte_span(body_),
                           .connect_timeout = options_.stall_timeout,
                           .stall_timeout = options_.stall_timeout,
                           .is_cancelled = options_.is_cancelled};
  // No user waits for the first frame of a partition, so it needs no probes.
  if (options_.stall_timeout <= kMaxMonitoredTimeout && !options_.partition_index) {
    http_request.poll_interval = StallDetector::kPollInterval;
    http_request.is_cancelled = [&] {
      is_stalled_ = !has_progress_ && detector.detect_stall();
      return is_stalled_ || options_.is_cancelled();
    };
  }
  http_request.on_body = [&](ByteSpan bytes) {
    Status status = decode_bytes(bytes);
    detector.record_response();
    return status;
  };
  const Result<HttpResponse> response = context_.connection.send_to_node(http_request);
  outcome_.duration = get_elapsed_time();
  if (decoder_.get_manifest()) {
    statistics_text_ = decoder_.get_manifest()->statistics_text;
    return *decoder_.get_manifest();
  }
  if (decoder_.get_failure()) {
    return classify_server_failure(*decoder_.get_failure());
  }
  if (is_stalled_) {
    return classify_transfer_error({ErrorCode::unavailable, "no response from " + http_request.url},
                                   /*stall_timeout=*/{});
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

Status QueryTry::decode_bytes(ByteSpan bytes) {
  const Clock::time_point start_time = Clock::now();
  outcome_.has_reached_gateway = true;
  Status status = decoder_.decode_bytes(bytes);
  decoding_duration_ += Clock::now() - start_time;
  outcome_.streaming_duration = get_elapsed_time();
  is_corrupt_ = !status && !has_consumer_failed_ && !is_moving();
  return status;
}

Status QueryTry::accept_description(const ResultDescription& description) {
  context_.description = decoder_.get_description();
  return record_consumer_status(context_.consumer.accept_description(description));
}

Status QueryTry::accept_progress(const QueryProgress& progress) {
  should_move_ = progress.should_move;
  if (!progress.statistics_text.empty()) {
    statistics_text_ = progress.statistics_text;
  }
  has_progress_ = true;
  // An admitted query can wait for the nodes' memory for as long as in the gateway's queue.
  if (progress.queue_position > 0 || decoder_.get_description()) {
    outcome_.advancing_duration = get_elapsed_time();
  }
  outcome_.completed_fraction = std::max(outcome_.completed_fraction, progress.completed_fraction);
  if (is_moving()) {
    return make_error(ErrorCode::unavailable, "the query left the queue for another gateway");
  }
  return record_consumer_status(options_.on_progress(progress));
}

Status QueryTry::accept_buffer(const ResultBufferView& buffer, Block frame) {
  record_buffer(buffer.values.size(), frame.size());
  return record_consumer_status(context_.consumer.accept_buffer(buffer, std::move(frame)));
}

Status QueryTry::accept_compressed_buffer(const CompressedBufferView& buffer, Block frame) {
  record_buffer(buffer.header.get_value_bytes(), frame.size());
  return record_consumer_status(
      context_.consumer.accept_compressed_buffer(buffer, std::move(frame)));
}

void QueryTry::record_buffer(std::uint64_t value_bytes, std::uint64_t frame_bytes) {
  outcome_.has_delivered_buffers = true;
  options_.on_buffer(value_bytes, frame_bytes, std::exchange(decoding_duration_, {}));
}

Status QueryTry::record_consumer_status(Status status) {
  has_consumer_failed_ = !status;
  return status;
}

/// A query that was accepted once waits for a temporary refusal to end.
tl::unexpected<Error> QueryTry::classify_server_failure(const QueryFailure& failure) {
  const bool must_wait = options_.was_accepted && failure.retry_after_seconds;
  outcome_.cause = must_wait ? Cause::refused : Cause::unavailable;
  // Queries of unreadable segments would otherwise keep each other queued, and thus retrying.
  if (!failure.unreadable_segments.empty()) {
    outcome_.advancing_duration = {};
  }
  is_retryable_ = must_wait || failure.error.code == ErrorCode::unavailable;
  return tl::unexpected<Error>(failure.error);
}

tl::unexpected<Error> QueryTry::classify_transfer_error(const Error& error,
                                                        std::chrono::milliseconds stall_timeout) {
  if (is_corrupt_) {
    outcome_.cause = Cause::corrupt;
  } else if (outcome_.duration - outcome_.streaming_duration >= stall_timeout) {
    outcome_.cause = Cause::stalled;
  }
  is_retryable_ = is_corrupt_ || (!has_consumer_failed_ && error.code == ErrorCode::unavailable);
  return tl::unexpected<Error>(error);
}

}  // namespace nearcut
