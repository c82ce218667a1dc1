#include "client/query/query_stream.h"

#include <cstdlib>
#include <thread>

#include "base/hash.h"
#include "base/text.h"
#include "client/query/partition_streams.h"
#include "result/compression_offer.h"

namespace nearcut {
namespace {

using Cause = RequestFailure::Cause;

/// From this try on, a queued query stays at its gateway.
constexpr std::size_t kMaxMoveCount = 4;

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

/// Keeps the connection of a job, which delivers its result or holds the slot of its partitions.
class JobStream {
 public:
  JobStream(StreamContext& context, const std::function<bool()>& is_interrupted, bool is_resumption)
      : context_(context), is_interrupted_(is_interrupted), is_resumption_(is_resumption) {}

  Result<Json> receive_result() {
    const std::optional<Cursor>& cursor = context_.request.cursor;
    const std::uint64_t resumed_bytes = cursor ? cursor->result_bytes : 0;
    const Status status = try_gateways();
    if (partitions_) {
      partitions_->close_connections();
    }
    NEARCUT_RETURN_IF_ERROR(Status(status));
    // A consumer's error may have ended a partition after the cursor had become complete.
    NEARCUT_RETURN_IF_ERROR(partitions_ ? partitions_->get_outcome().value_or(Status()) : Status());
    Json statistics = log_.get_statistics();
    statistics["result_bytes"] = cursor->result_bytes;
    statistics["resumed_bytes"] = resumed_bytes;
    statistics["elapsed_seconds"] =
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
    statistics["connection_count"] = partitions_ ? partitions_->get_max_connection_count() : 1;
    statistics["partition_count"] = partitions_ ? cursor->partitions->get_partition_count() : 1;
    return statistics;
  }

 private:
  Status try_gateways() {
    std::unique_lock lock(context_.mutex);
    ReconnectPolicy policy(context_.endpoints.size());
    for (std::size_t try_index = 0; !is_interrupted_(); ++try_index) {
      const QueryTry::Options options = make_options(try_index, policy);
      QueryTry query_try(context_, options);
      lock.unlock();
      const Result<ResultManifest> manifest = query_try.send_request();
      lock.lock();
      log_.add_response(query_try);
      std::optional<RequestFailure> failure = query_try.get_retryable_failure();
      if (partitions_) {
        if (partitions_->get_outcome()) {
          return *partitions_->get_outcome();
        }
        partitions_->handle_slot_lost();
      }
      if (manifest) {
        return {};
      }
      Error error = manifest.error();
      if (std::exchange(is_slot_released_, false)) {
        failure = {.cause = Cause::unavailable};
        error = {ErrorCode::unavailable, "the job's partitions failed repeatedly"};
      }
      if (!failure) {
        return tl::unexpected<Error>(error);
      }
      if (failure->cause == Cause::stalled || failure->cause == Cause::unavailable) {
        context_.connection.get_failed_gateways().record_failure(
            context_.endpoints[options.gateway_index]);
      }
      if (partitions_) {
        failure->completed_fraction = partitions_->get_completed_fraction();
      }
      const std::optional<std::chrono::milliseconds> delay = policy.record_failure(*failure);
      if (!delay) {
        return make_error(error.code, "no gateway completed the query in {} attempts: {}",
                          try_index + 1, error.message);
      }
      log_.add_reconnection(query_try.is_moving() ? "queued" : get_cause_name(failure->cause),
                            error.message);
      lock.unlock();
      std::this_thread::sleep_for(*delay);
      lock.lock();
    }
    return make_error(ErrorCode::cancelled, "the query was interrupted");
  }

  QueryTry::Options make_options(std::size_t try_index, const ReconnectPolicy& policy) {
    const std::size_t gateway_index = try_index % context_.endpoints.size();
    return {.gateway_index = gateway_index,
            .stall_timeout = policy.get_stall_timeout(),
            .may_move = context_.endpoints.size() > 1 && try_index < kMaxMoveCount,
            .was_accepted = context_.request.cursor.has_value() || is_resumption_,
            .is_cancelled =
                [this] {
                  is_slot_released_ = partitions_ && partitions_->should_release_slot();
                  return is_slot_released_ || is_interrupted_();
                },
            .on_progress = std::bind_front(&JobStream::report_progress, this),
            .on_partitions =
                [this, gateway_index] {
                  if (!partitions_) {
                    partitions_.emplace(context_, log_, gateway_index);
                  }
                  partitions_->handle_slot_acquired(gateway_index);
                  return Status();
                }};
  }

  Status report_progress(QueryProgress progress) {
    if (partitions_) {
      partitions_->handle_tick();
      progress.completed_fraction = partitions_->get_completed_fraction();
    }
    return context_.consumer.accept_progress(progress);
  }

  StreamContext& context_;
  const std::function<bool()>& is_interrupted_;
  const bool is_resumption_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  ConnectionLog log_;
  std::optional<PartitionStreams> partitions_;
  bool is_slot_released_ = false;
};

}  // namespace

std::string generate_job_id() { return generate_random_hex(/*byte_count=*/8); }

Result<Json> stream_query(const Connection& connection, QueryRequest& request,
                          ResultConsumer& consumer, const std::function<bool()>& is_interrupted,
                          bool is_resumption) {
  NEARCUT_ASSIGN_OR_RETURN(HttpHeaders headers, make_compression_headers());
  StreamContext context{
      connection,
      connection.get_failed_gateways().order_endpoints(connection.get_config().endpoints),
      std::move(headers), request, consumer};
  return JobStream(context, is_interrupted, is_resumption).receive_result();
}

}  // namespace nearcut
