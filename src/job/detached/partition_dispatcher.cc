#include "job/detached/partition_dispatcher.h"

#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/mix_bits.h"
#include "job/detached/partition_service.h"

namespace nearcut {
namespace {

/// One partition starts while the other ends.
constexpr std::int64_t kPartitionsPerGateway = 2;
constexpr std::chrono::seconds kPollTimeout{5};
constexpr std::chrono::milliseconds kBusyGatewayRetryDelay{500};
constexpr std::chrono::seconds kFailedGatewayRetryDelay{10};
constexpr std::size_t kRunIdBytes = 12;

int get_severity(const QueryFailure& failure) {
  return !is_transient_error(failure.error) ? 2 : failure.unreadable_segments.empty() ? 0 : 1;
}

}  // namespace

bool is_transient_error(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::unavailable, ErrorCode::unreadable_segments,
                                 ErrorCode::data_loss, ErrorCode::io_error, ErrorCode::cancelled};
  return std::ranges::count(kCodes, error.code) > 0;
}

PartitionDispatcher::PartitionDispatcher(DetachedContext& context, RunPartitionRequest request,
                                         const std::string& query_text, const Cursor& cursor)
    : context_(context),
      request_(std::move(request)),
      query_text_(std::make_shared<const Block>(copy_to_block(as_byte_span(query_text)))),
      layout_(*cursor.partitions) {
  request_.set_cursor_text(format_json(convert_cursor_to_json(cursor)));
  for (std::int64_t index = 0; index < layout_.get_partition_count(); ++index) {
    const std::int64_t missing_count = cursor.count_missing_segments(index);
    completed_fractions_.push_back(1 - static_cast<double>(missing_count) /
                                           static_cast<double>(layout_.get_ranks(index).size()));
    if (missing_count > 0) {
      waiting_indices_.push_back(index);
    }
  }
}

Status PartitionDispatcher::dispatch_partitions() {
  std::unique_lock lock(mutex_);
  while (const std::optional<Assignment> assignment = assign_partition()) {
    lock.unlock();
    send_request(*assignment, /*is_start=*/true);
    lock.lock();
  }
  const bool is_idle = running_count_ == 0 && waiting_indices_.empty();
  if (failure_ && (is_idle || !is_transient_error(failure_->error))) {
    // Completing the slot would discard the checkpoints of the failed partitions.
    return tl::make_unexpected(failure_->error);
  }
  if (is_idle && !std::exchange(is_stopped_, true)) {
    // The lock keeps this from completing the slot of a later try.
    context_.services.jobs.complete_job({request_.user(), request_.job_id()});
  }
  return {};
}

void PartitionDispatcher::stop_partitions() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
}

double PartitionDispatcher::get_completed_fraction() const {
  const std::lock_guard lock(mutex_);
  double segment_count = 0;
  for (std::int64_t index = 0; index < layout_.get_partition_count(); ++index) {
    segment_count +=
        completed_fractions_[index] * static_cast<double>(layout_.get_ranks(index).size());
  }
  return segment_count / static_cast<double>(layout_.get_segment_count());
}

std::optional<QueryFailure> PartitionDispatcher::get_failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

std::optional<PartitionDispatcher::Assignment> PartitionDispatcher::assign_partition() {
  if (is_stopped_ || waiting_indices_.empty() || running_count_ >= kMaxConnectionCount) {
    return std::nullopt;
  }
  const NodeId& own_id = context_.node.self.id;
  const std::uint64_t job_hash = compute_crc32c(as_byte_span(request_.job_id()));
  // The owner comes first, since the job's slot there is always free. The hash spreads the jobs.
  std::optional<std::tuple<std::int64_t, bool, std::uint64_t, NodeId>> best;
  const auto members = context_.node.membership.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute && (member.is_live || member.id == own_id)) {
      const GatewayState& gateway = gateways_[member.id];
      const std::tuple rank(gateway.running_count, member.id != own_id,
                            mix_bits(job_hash << 32, compute_crc32c(as_byte_span(member.id))),
                            member.id);
      if (gateway.running_count < kPartitionsPerGateway && gateway.retry_time <= Clock::now() &&
          (!best || rank < *best)) {
        best = rank;
      }
    }
  }
  if (!best) {
    return std::nullopt;
  }
  Assignment assignment{waiting_indices_.front(), std::get<NodeId>(*best),
                        generate_random_hex(kRunIdBytes)};
  waiting_indices_.pop_front();
  ++gateways_[assignment.gateway_id].running_count;
  ++running_count_;
  return assignment;
}

void PartitionDispatcher::send_request(const Assignment& assignment, bool is_start) {
  RunPartitionRequest request = is_start ? request_ : RunPartitionRequest();
  request.set_run_id(assignment.run_id);
  request.set_partition_index(assignment.partition_index);
  context_.node.rpc.call(
      assignment.gateway_id,
      {kRunPartition, request.SerializeAsString(), is_start ? Payload(query_text_) : Payload(),
       Lane::interactive},
      kPollTimeout,
      std::bind_front(&PartitionDispatcher::handle_response, shared_from_this(), assignment));
}

void PartitionDispatcher::handle_response(const Assignment& assignment,
                                          const Result<IncomingMessage>& message) {
  const auto response = message.and_then(parse_header<RunPartitionResponse>);
  std::unique_lock lock(mutex_);
  if (is_stopped_) {
    return;
  }
  double& fraction = completed_fractions_[assignment.partition_index];
  if (response && response->is_running()) {
    fraction = std::max(fraction, response->completed_fraction());
    lock.unlock();
    send_request(assignment, /*is_start=*/false);
    return;
  }
  GatewayState& gateway = gateways_[assignment.gateway_id];
  --gateway.running_count;
  --running_count_;
  if (response && response->failure_text().empty()) {
    fraction = 1;
  } else {
    const QueryFailure failure =
        response ? parse_failure(response->failure_text()).value_or(QueryFailure{})
                 : QueryFailure{{ErrorCode::unavailable, response.error().message}};
    if (failure.retry_after_seconds) {
      gateway.retry_time = Clock::now() + kBusyGatewayRetryDelay;
      waiting_indices_.push_front(assignment.partition_index);
    } else {
      if (failure.error.code == ErrorCode::unavailable &&
          assignment.gateway_id != context_.node.self.id) {
        gateway.retry_time = Clock::now() + kFailedGatewayRetryDelay;
      }
      if (!failure_ || get_severity(failure) > get_severity(*failure_)) {
        failure_ = failure;
      }
      // Each further partition would search the whole job for unreadable segments again.
      if (!failure.unreadable_segments.empty()) {
        waiting_indices_.clear();
      }
    }
  }
  lock.unlock();
  std::ignore = dispatch_partitions();
}

}  // namespace nearcut
