#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "base/hedge_budget.h"
#include "schedule/failure_detector.h"
#include "schedule/message_batch.h"
#include "schedule/messages.pb.h"
#include "schedule/scheduler.h"
#include "schedule/subtree.h"
#include "stream/result_buffer.h"

namespace nearcut::schedule {

/// A frame or a partial that nobody changes while it has several holders.
using SharedBlock = std::shared_ptr<Block>;

[[nodiscard]] inline SharedBlock share_block(Block block) {
  return std::make_shared<Block>(std::move(block));
}

/// Copies the bytes only if `block` has another holder.
[[nodiscard]] inline Block unshare_block(SharedBlock&& block) {
  const SharedBlock holder = std::move(block);
  if (holder.use_count() > 1) {
    return copy_to_block(holder->get_bytes());
  }
  // use_count() is a relaxed load. Releasing a copy has acquire semantics, and so orders the reads
  // of a former holder, such as a network thread, before the writes of the new owner.
  SharedBlock(holder).reset();
  return std::move(*holder);
}

/// Identifies one run of a task, or one transfer of a partial, within a coordinator.
using ExecutionId = std::uint64_t;

/// The most tasks of a job that are queued on one node, except for shared scans.
inline constexpr std::size_t kMaxQueuedCount = 16;
/// A lower StartExecution::placement_rank is that of a task's first node.
inline constexpr std::uint32_t kMinMovedRank = 2;

/// Returns the size by which nodes rank a job, which is positive.
[[nodiscard]] inline double compute_remaining_bytes(const ChainProfile& profile,
                                                    double completed_fraction) {
  return std::max(1.0, profile.scan_bytes * (1 - completed_fraction));
}
/// The frames that each end of a stream buffers at most.
inline constexpr std::size_t kStreamWindowBytes = 3 * kMaxFrameBytes;
/// The least credit that a frame uses, which bounds the number of frames in a window.
inline constexpr std::size_t kMinFrameCreditBytes = 16 * kKibibyte;

[[nodiscard]] inline std::size_t get_credit_bytes(const JobDescription& job, const Block& frame) {
  return std::max(job.get_frame_memory_bytes(frame), kMinFrameCreditBytes);
}

/// A message from a node to itself, which bypasses the host.
struct LocalMessage {
  wire::Envelope envelope;
  SharedBlock payload;
  std::optional<SendToken> token;
};

/// What the state machines of one node share.
struct SchedulerContext {
  SchedulerContext(SchedulerOptions node_options, SchedulerHost& node_host)
      : options(std::move(node_options)), host(node_host), peers(options) {}

  void send_envelope(const std::string& node_id, wire::Envelope envelope);
  void send_payload(const std::string& node_id, wire::Envelope envelope, SharedBlock payload,
                    SendToken token);

  const SchedulerOptions options;
  SchedulerHost& host;
  FailureDetector peers;
  /// From the dispatch to the end of the tasks of small jobs, less their declared CPU time.
  LatencyWindow small_task_latencies;
  HedgeBudget small_hedge_budget{options.tuning.small_hedge_fraction,
                                 options.tuning.gateway_hedge_burst_count};
  HedgeBudget large_hedge_budget{options.tuning.large_hedge_fraction,
                                 options.tuning.gateway_hedge_burst_count};
  LinkEstimator link;
  FilterCostFactors filter_cost_factors;
  /// The time of the current input.
  Time now{};
  std::deque<LocalMessage> local_messages;
  WorkId last_work_id = 0;
  /// The latest NodeLoad::scan_job_count of any storage node.
  std::int64_t scan_job_count = 0;
};

void encode_subtree(const Subtree& subtree, wire::Subtree& message);
[[nodiscard]] Subtree decode_subtree(const wire::Subtree& message);
void encode_scan_key(const ScanKey& key, wire::ScanKey& message);
/// `profile` is that of the job whose session carried `message`.
[[nodiscard]] ScanKey decode_scan_key(const wire::ScanKey& message, const ChainProfile& profile);
void encode_error(const Error& error, wire::Error& message);
[[nodiscard]] Error decode_error(const wire::Error& message);

}  // namespace nearcut::schedule
