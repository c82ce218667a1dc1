#include "schedule/coordinator/result_receiver.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Beyond one frame per job, a user holds at most this much, and a fraction of what is unclaimed.
constexpr std::size_t kMaxUserBytes = 32 * kMebibyte;
constexpr std::size_t kLargeShareDivisor = 2;
constexpr std::size_t kSmallShareDivisor = 8;
/// The frames per result segment that an initial credit covers even if they are tiny.
constexpr std::size_t kInitialFrameCount = 4;

}  // namespace

ResultReceiver::ResultReceiver(SchedulerContext& context, const JobRequest& request,
                               SessionTable& sessions, ResultPool& pool)
    : context_(context),
      request_(request),
      sessions_(sessions),
      pool_(pool),
      user_job_count_(pool.job_counts_by_user[request.identity.user]) {
  ++user_job_count_;
}

ResultReceiver::~ResultReceiver() {
  while (!streams_.empty()) {
    close_stream(streams_.begin()->first);
  }
  release_bytes(reserved_bytes_);
  if (--user_job_count_ == 0) {
    pool_.job_counts_by_user.erase(request_.identity.user);
  }
}

std::uint64_t ResultReceiver::open_stream(ExecutionId execution_id, Session& sender) {
  const JobDescription& job = *request_.description;
  const double segment_bytes =
      job.get_chain_profile().result_bytes / static_cast<double>(job.get_segment_count());
  auto byte_count = static_cast<std::size_t>(std::min<double>(
      1.25 * segment_bytes + kInitialFrameCount * kMinFrameCreditBytes, kStreamWindowBytes));
  // Credit that may stay unused must leave room for frames that exist.
  if (!request_.identity.is_small ||
      pool_.memory.get_used_bytes() + byte_count > pool_.memory.get_limit_bytes() / 2) {
    byte_count = 0;
  }
  reserve_bytes(byte_count);
  initial_bytes_ += byte_count;
  streams_[execution_id] = {&sender, byte_count, byte_count};
  return byte_count;
}

void ResultReceiver::close_stream(ExecutionId execution_id) {
  if (const auto node = streams_.extract(execution_id)) {
    const std::size_t unused_bytes = node.mapped().granted_bytes - node.mapped().received_bytes;
    release_bytes(unused_bytes);
    initial_bytes_ -= node.mapped().initial_bytes;
    requests_.erase(requests_.lower_bound({execution_id, 0}),
                    requests_.lower_bound({execution_id + 1, 0}));
  }
}

void ResultReceiver::add_request(ExecutionId execution_id, std::uint64_t total_bytes) {
  const auto stream = streams_.find(execution_id);
  if (stream != streams_.end() && total_bytes > stream->second.granted_bytes) {
    requests_.emplace(execution_id, total_bytes);
  }
}

bool ResultReceiver::receive_frame(ExecutionId execution_id, Block frame, bool is_duplicate) {
  const std::size_t byte_count = get_credit_bytes(*request_.description, frame);
  const auto stream = streams_.find(execution_id);
  if (stream == streams_.end() ||
      stream->second.received_bytes + byte_count > stream->second.granted_bytes) {
    return false;
  }
  stream->second.received_bytes += byte_count;
  if (is_duplicate) {
    release_bytes(byte_count);
  } else {
    delivered_frame_bytes_.push_back(byte_count);
    context_.host.deliver_result_frame(request_.coordinator_id, std::move(frame));
  }
  return true;
}

void ResultReceiver::release_frame() {
  release_bytes(delivered_frame_bytes_.front());
  delivered_frame_bytes_.pop_front();
  ++released_count_;
}

void ResultReceiver::grant_credit() {
  while (!requests_.empty()) {
    const auto [execution_id, total_bytes] = *requests_.begin();
    Stream& stream = streams_.at(execution_id);
    if (!can_grant(total_bytes - stream.granted_bytes)) {
      return;
    }
    reserve_bytes(total_bytes - stream.granted_bytes);
    stream.granted_bytes = total_bytes;
    grant_time_ = context_.now;
    requests_.erase(requests_.begin());
    wire::Credit& credit = *sessions_.add_command(*stream.sender).mutable_credit();
    credit.set_execution_id(execution_id);
    credit.set_total_bytes(total_bytes);
    credit.set_allocated_compression(select_compression().release());
  }
}

std::unique_ptr<wire::Compression> ResultReceiver::select_compression() const {
  if (!request_.select_compression) {
    return nullptr;
  }
  auto [codec, effort] = request_.select_compression();
  // The frames also cross the link between storage and compute nodes.
  if (context_.link.get_estimate().is_saturated) {
    effort = CompressionEffort::high;
  }
  auto message = std::make_unique<wire::Compression>();
  message->set_codec(static_cast<unsigned>(codec));
  message->set_effort(static_cast<unsigned>(effort));
  return message;
}

bool ResultReceiver::can_grant(std::size_t byte_count) const {
  const std::size_t available_bytes = pool_.memory.get_available_bytes(request_.identity.is_small);
  const std::size_t limit_bytes = pool_.memory.get_large_limit_bytes();
  const std::size_t claimed_bytes =
      context_.options.max_large_job_count * kMaxFrameBytes + pool_.extra_bytes - get_extra_bytes();
  const std::size_t user_bytes =
      request_.identity.is_small
          ? available_bytes / kSmallShareDivisor
          : (limit_bytes - std::min(limit_bytes, claimed_bytes)) / kLargeShareDivisor;
  const std::size_t share_bytes = std::min(kMaxUserBytes, user_bytes) / user_job_count_;
  const std::size_t requested_bytes = reserved_bytes_ - std::min(reserved_bytes_, initial_bytes_);
  return byte_count <= available_bytes &&
         requested_bytes + byte_count <= kMaxFrameBytes + share_bytes;
}

std::size_t ResultReceiver::get_extra_bytes() const {
  return request_.identity.is_small ? 0
                                    : reserved_bytes_ - std::min(reserved_bytes_, kMaxFrameBytes);
}

void ResultReceiver::reserve_bytes(std::size_t byte_count) {
  pool_.memory.reserve_bytes(byte_count, request_.identity.is_small);
  pool_.extra_bytes -= get_extra_bytes();
  reserved_bytes_ += byte_count;
  pool_.extra_bytes += get_extra_bytes();
}

void ResultReceiver::release_bytes(std::size_t byte_count) {
  pool_.memory.release_bytes(byte_count, request_.identity.is_small);
  pool_.extra_bytes -= get_extra_bytes();
  reserved_bytes_ -= byte_count;
  pool_.extra_bytes += get_extra_bytes();
}

}  // namespace nearcut::schedule
