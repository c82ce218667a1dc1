#include "client/query/partition_streams.h"

#include <thread>

namespace nearcut {
namespace {

using Cause = RequestFailure::Cause;
using Ending = PartitionTable::Ending;

/// After this many, the gateway of the job's slot may be cut off from the others.
constexpr int kMaxFailureCountPerSlot = 3;
constexpr std::chrono::seconds kCompletionTimeout{1};

}  // namespace

PartitionStreams::PartitionStreams(StreamContext& context, ConnectionLog& log,
                                   std::size_t first_gateway_index)
    : context_(context),
      log_(log),
      table_(*context.request.cursor, context.description->get_result_bytes(),
             context.request.connection_count.value_or(1), context.endpoints.size(),
             first_gateway_index),
      partitions_(context.request.cursor->partitions->get_partition_count(),
                  {ReconnectPolicy(context.endpoints.size())}) {}

void PartitionStreams::handle_slot_acquired(std::size_t gateway_index) {
  slot_gateway_index_ = gateway_index;
  open_connections();
}

void PartitionStreams::handle_slot_lost() {
  slot_gateway_index_.reset();
  if (!outcome_) {
    release_time_ = Clock::time_point::max();
  }
}

void PartitionStreams::handle_tick() {
  table_.handle_tick(Clock::now());
  open_connections();
}

void PartitionStreams::close_connections() {
  is_closed_ = true;
  threads_.stop();
}

void PartitionStreams::open_connections() {
  while (slot_gateway_index_ && !is_closed_) {
    const auto assignment = table_.start_connection(Clock::now());
    if (!assignment) {
      return;
    }
    max_connection_count_ = std::max(max_connection_count_, table_.get_connection_count());
    threads_.post([this, assignment = *assignment] { receive_partition(assignment); });
  }
}

void PartitionStreams::receive_partition(PartitionTable::Assignment assignment) {
  const std::int64_t index = assignment.partition_index;
  std::unique_lock lock(context_.mutex);
  bool is_slow = false;
  QueryTry query_try(
      context_, {.gateway_index = assignment.gateway_index,
                 .stall_timeout = partitions_[index].policy.get_stall_timeout(),
                 .partition_index = index,
                 .was_accepted = true,
                 .is_cancelled =
                     [&] {
                       const std::unique_lock poll_lock(context_.mutex, std::try_to_lock);
                       is_slow = poll_lock && table_.should_move(index);
                       return is_slow || is_closed_;
                     },
                 .on_progress =
                     [&](const QueryProgress& progress) {
                       table_.record_fraction(index, progress.completed_fraction);
                       return Status();
                     },
                 .on_buffer = std::bind_front(&PartitionTable::record_buffer, &table_, index)});
  lock.unlock();
  const Result<ResultManifest> manifest = query_try.send_request();
  lock.lock();
  log_.add_response(query_try);
  const std::optional<RequestFailure> failure = query_try.get_retryable_failure();
  if (is_closed_ && (manifest || failure || manifest.error().code == ErrorCode::cancelled)) {
    return;
  }
  if (failure) {
    const std::chrono::milliseconds delay = record_failure(assignment, *failure, manifest.error());
    lock.unlock();
    std::this_thread::sleep_for(delay);
    lock.lock();
  } else if (!manifest && is_slow && manifest.error().code == ErrorCode::cancelled) {
    log_.add_reconnection("slow", context_.endpoints[assignment.gateway_index]);
  } else if (!manifest) {
    fail_job(manifest.error());
  }
  const bool is_refused = failure && failure->cause == Cause::refused;
  table_.end_connection(index,
                        manifest     ? Ending::completed
                        : is_refused ? Ending::refused
                                     : Ending::failed,
                        Clock::now());
  open_connections();
  if (table_.is_complete()) {
    report_completion(lock);
  }
}

std::chrono::milliseconds PartitionStreams::record_failure(PartitionTable::Assignment assignment,
                                                           RequestFailure failure,
                                                           const Error& error) {
  PartitionState& partition = partitions_[assignment.partition_index];
  if (failure.cause == Cause::refused && table_.get_connection_count() > 1) {
    // The partition only waits for its turn, so its earlier failures must not add up to a timeout.
    partition = {ReconnectPolicy(context_.endpoints.size())};
    return {};
  }
  log_.add_reconnection(get_cause_name(failure.cause), error.message);
  if (failure.cause == Cause::stalled) {
    context_.connection.get_failed_gateways().record_failure(
        context_.endpoints[assignment.gateway_index]);
  }
  partition.failure_count = failure.has_delivered_buffers ? 0 : partition.failure_count + 1;
  if (slot_gateway_index_ && failure.cause != Cause::refused &&
      partition.failure_count >= kMaxFailureCountPerSlot) {
    partition.failure_count = 0;
    release_time_ = Clock::now();
  }
  failure.has_reached_gateway = true;
  const std::optional<std::chrono::milliseconds> delay = partition.policy.record_failure(failure);
  if (!delay) {
    fail_job({error.code, fmt::format("no gateway completed partition {} of the query: {}",
                                      assignment.partition_index, error.message)});
  }
  return delay.value_or(std::chrono::milliseconds());
}

void PartitionStreams::report_completion(std::unique_lock<std::mutex>& lock) {
  if (!is_result_complete(*context_.request.cursor, *context_.description)) {
    fail_job({ErrorCode::data_loss, fmt::format("the partitions delivered {} of {} bytes",
                                                context_.request.cursor->result_bytes,
                                                context_.description->get_result_bytes())});
    return;
  }
  outcome_ = Status();
  release_time_ =
      Clock::now() + (slot_gateway_index_ ? kCompletionTimeout : std::chrono::seconds());
  const std::string url =
      fmt::format("{}/v1/jobs/{}/completion", context_.endpoints[slot_gateway_index_.value_or(0)],
                  context_.request.job_id);
  lock.unlock();
  // Only the job's record depends on the answer.
  std::ignore = context_.connection.send_to_node({.method = "POST",
                                                  .url = url,
                                                  .connect_timeout = kCompletionTimeout,
                                                  .stall_timeout = kCompletionTimeout});
}

void PartitionStreams::fail_job(Error error) {
  is_closed_ = true;
  if (outcome_.value_or(Status())) {
    outcome_ = tl::make_unexpected(std::move(error));
    release_time_ = Clock::now();
  }
}

}  // namespace nearcut
