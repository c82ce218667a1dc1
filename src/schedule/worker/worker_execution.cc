#include "schedule/worker/worker_execution.h"

#include "base/hash.h"
#include "result/compressed_buffer.h"

namespace nearcut::schedule {
namespace {

/// The result does not depend on the compression of `frame`.
std::uint32_t extend_checksum(std::uint32_t preceding_checksum, ByteSpan frame) {
  const std::uint32_t checksum = is_compressed_frame(frame)
                                     ? parse_compressed_buffer(frame).value().header.checksum
                                     : compute_crc32c(frame);
  return compute_crc32c(std::as_bytes(std::span(&checksum, 1)), preceding_checksum);
}

std::size_t get_output_bytes(const JobDescription& job, const Work& work) {
  return work.output == WorkOutput::partial
             ? job.get_partial_memory_bytes(work.task.segment_id) + 2 * kMinFrameCreditBytes
             : kStreamWindowBytes;
}

ResultCompression decode_compression(const wire::Compression& message) {
  return {static_cast<ResultCodec>(message.codec()),
          static_cast<CompressionEffort>(message.effort())};
}

}  // namespace

std::size_t compute_required_bytes(const JobDescription& job, const Work& work) {
  const std::size_t input_bytes = work.input == WorkInput::cut_stream ? kStreamWindowBytes : 0;
  return input_bytes + job.get_work_memory_bytes(work) + get_output_bytes(job, work);
}

WorkerExecution::WorkerExecution(SchedulerContext& context, SiblingMerger& merger,
                                 std::shared_ptr<WorkerJob> job, WorkId work_id,
                                 const wire::StartExecution& command)
    : context_(context),
      merger_(merger),
      job_(std::move(job)),
      work_id_(work_id),
      command_(command) {
  work_ = {get_subtree().get_first_task(), static_cast<WorkInput>(command.input()),
           static_cast<WorkOutput>(command.output())};
  if (work_.input == WorkInput::cut_stream || work_.output == WorkOutput::cut_stream) {
    work_.cut_stream_index = command.cut_index();
  }
  if (is_probe() && job_->description->get_partial_memory_bytes(work_.task.segment_id) == 0) {
    work_.output = WorkOutput::result;
  }
  if (command.has_compression()) {
    compression_ =
        std::make_shared<std::atomic<ResultCompression>>(decode_compression(command.compression()));
  }
  work_.is_on_replica =
      work_.input == WorkInput::segments && command.cut_index() > 0 && !is_probe();
  required_bytes_ = is_transfer() ? get_output_bytes(*job_->description, work_)
                                  : compute_required_bytes(*job_->description, work_);
  if (job_->is_batched && retains_partial()) {
    mergeable_bytes_ = job_->description->get_partial_memory_bytes(work_.task.segment_id);
    merge_tree_ = job_->description->build_merge_tree(work_.task.segment_id);
  }
  const ChainProfile& profile = job_->description->get_chain_profile();
  if (profile.can_share_scans && !job_->is_small() &&
      command.action() == wire::StartExecution::RUN_WORK && work_.input == WorkInput::segments &&
      command.cut_index() == profile.task_stage_count) {
    scan_key_ = job_->description->get_scan_key(work_.task);
    scan_steps_ = job_->description->get_scan_steps(work_.task);
  }
}

Time WorkerExecution::get_stall_time() const {
  // Frames that wait for the link would be sent anyway, and then dropped.
  const bool waits_for_link = owner_ == Owner::coordinator && transport_bytes_ > 0;
  return outbox_.empty() || waits_for_link ? Time{} : context_.now - progress_time_;
}

const std::string& WorkerExecution::get_peer_node_id() const {
  const bool is_receiving = work_.input == WorkInput::cut_stream && phase_ == Phase::running;
  return is_receiving ? command_.source_node_id() : command_.destination_node_id();
}

std::pair<ExecutionUsage, ExecutionUsage> WorkerExecution::update_usage() {
  const bool is_running = phase_ == Phase::running;
  const bool is_attached = owner_ == Owner::coordinator;
  const ExecutionUsage usage{
      .memory_bytes = is_running ? required_bytes_ : outbox_bytes_ + transport_bytes_,
      .backlog_bytes = is_attached && work_.output == WorkOutput::result ? outbox_bytes_ : 0,
      .has_slot = is_running && !is_blocked_,
      .is_running = is_running,
      .is_producing = is_attached && work_.output == WorkOutput::cut_stream &&
                      (is_running ? !is_blocked_ : transport_bytes_ > 0)};
  busy_time_ += usage_.has_slot ? context_.now - usage_time_ : Time{};
  usage_time_ = context_.now;
  return {std::exchange(usage_, usage), usage};
}

bool WorkerExecution::is_ended() const {
  return owner_ == Owner::none && phase_ != Phase::running && transport_bytes_ == 0;
}

WorkRequest WorkerExecution::start_work(WorkId scan_id, std::size_t member_count) {
  scan_id_ = scan_id;
  member_count_ = member_count;
  phase_ = Phase::running;
  report_started();
  if (work_.input == WorkInput::cut_stream) {
    watch_peer();
  }
  return {work_id_,   job_->identity, job_->description,       work_,
          is_probe(), compression_,   command_.is_link_bound()};
}

void WorkerExecution::start_transfer(SharedBlock partial) {
  phase_ = Phase::finished;
  send_frame(std::move(partial));
}

bool WorkerExecution::finish_work(const WorkOutcome& outcome) {
  if (work_.input == WorkInput::cut_stream) {
    peer_.reset();
  }
  phase_ = Phase::finished;
  if (job_->is_session_open) {
    report_measurement(outcome);
  } else {
    unreported_outcome_ = outcome;
    unreported_outcome_->edge_partials.clear();
  }
  if (owner_ == Owner::coordinator && outcome.statistics) {
    report_finished(outcome.unreadable_segment_ids);
  } else if (owner_ == Owner::coordinator) {
    encode_error(outcome.statistics.error(),
                 *job_->report_execution_failure(get_execution_id()).mutable_error());
  }
  return outcome.statistics.has_value();
}

bool WorkerExecution::can_become_orphan() const {
  return command_.action() == wire::StartExecution::RUN_WORK && phase_ != Phase::queued &&
         work_.input == WorkInput::segments &&
         (retains_partial() || (work_.output == WorkOutput::result && sent_count_ == 0));
}

bool WorkerExecution::can_adopt(const wire::StartExecution& command,
                                std::size_t available_bytes) const {
  const bool sends_partial = phase_ == Phase::finished && retains_partial();
  return command.action() == command_.action() && command.input() == command_.input() &&
         command.output() == command_.output() &&
         command.first_frame_index() == command_.first_frame_index() &&
         command.has_compression() == command_.has_compression() &&
         command.compression().codec() == command_.compression().codec() &&
         (!sends_partial || std::max(outbox_bytes_, mergeable_bytes_) <= available_bytes);
}

void WorkerExecution::adopt_command(const wire::StartExecution& command) {
  command_ = command;
  owner_ = Owner::coordinator;
  sent_count_ = 0;
  progress_time_ = context_.now;
  job_->add_event().set_started_execution_id(get_execution_id());
  std::uint64_t total_bytes = 0;
  for (const SharedBlock& frame : outbox_) {
    request_credit(total_bytes += get_credit_bytes(*job_->description, *frame));
  }
  if (unreported_outcome_) {
    report_measurement(*unreported_outcome_);
    unreported_outcome_.reset();
  }
  if (phase_ == Phase::finished) {
    report_finished();
  }
}

void WorkerExecution::set_owner(Owner owner) {
  if (owner == Owner::none) {
    if (phase_ == Phase::running && owner_ != Owner::none) {
      context_.host.cancel_work(work_id_);
    }
    outbox_.clear();
    outbox_bytes_ = 0;
  }
  owner_ = owner;
  peer_.reset();
}

void WorkerExecution::receive_frame(std::int64_t frame_index, Block frame) {
  // After a gap, the producer fails the execution when it learns of the broken connection.
  if (phase_ == Phase::running && work_.input == WorkInput::cut_stream &&
      frame_index == received_count_) {
    ++received_count_;
    unread_frame_bytes_.push_back(get_credit_bytes(*job_->description, frame));
    context_.host.push_input_frame(work_id_, std::move(frame));
  }
}

void WorkerExecution::consume_frame() {
  if (unread_frame_bytes_.empty() || owner_ != Owner::coordinator) {
    return;
  }
  consumed_bytes_ += unread_frame_bytes_.front();
  unread_frame_bytes_.pop_front();
  if (consumed_bytes_ + kStreamWindowBytes >= granted_bytes_ + kMaxFrameBytes) {
    granted_bytes_ = consumed_bytes_ + kStreamWindowBytes;
    wire::Envelope envelope;
    envelope.set_coordinator_id(job_->coordinator_id);
    envelope.mutable_credit()->set_execution_id(get_execution_id());
    envelope.mutable_credit()->set_total_bytes(granted_bytes_);
    context_.send_envelope(command_.source_node_id(), std::move(envelope));
  }
}

void WorkerExecution::write_frame(Block frame) {
  is_blocked_ = !retains_partial();
  if (work_.output == WorkOutput::result &&
      job_->description->get_chain_profile().has_external_filter) {
    frame_checksums_.resize(written_count_ + 1);
    frame_checksums_.push_back(extend_checksum(frame_checksums_.back(), frame.get_bytes()));
  }
  if (written_count_++ < command_.first_frame_index() || owner_ == Owner::none) {
    return;
  }
  if (outbox_.empty()) {
    progress_time_ = context_.now;
  }
  outbox_bytes_ += get_credit_bytes(*job_->description, frame);
  outbox_.push_back(share_block(std::move(frame)));
  request_credit(sent_bytes_ + outbox_bytes_);
}

void WorkerExecution::add_credit(const wire::Credit& credit) {
  command_.set_credit_bytes(std::max<std::uint64_t>(command_.credit_bytes(), credit.total_bytes()));
  if (compression_) {
    *compression_ = decode_compression(credit.compression());
  }
}

void WorkerExecution::finish_send(std::size_t memory_bytes) {
  transport_bytes_ -= memory_bytes;
  progress_time_ = context_.now;
}

void WorkerExecution::send_frames() {
  while (owner_ == Owner::coordinator && !outbox_.empty()) {
    if (retains_partial()) {
      // The transport may outlast the outbox, so it counts the partial again. That takes the place
      // of the finished work's memory.
      if (phase_ == Phase::finished && sent_count_ == 0) {
        send_frame(outbox_.front());
      }
      return;
    }
    const std::size_t frame_bytes = get_credit_bytes(*job_->description, *outbox_.front());
    if (sent_bytes_ + frame_bytes > command_.credit_bytes()) {
      break;
    }
    outbox_bytes_ -= frame_bytes;
    send_frame(std::move(outbox_.front()));
    outbox_.pop_front();
  }
  if (is_blocked_ && phase_ == Phase::running && owner_ != Owner::none &&
      outbox_bytes_ + transport_bytes_ + kMaxFrameBytes <= kStreamWindowBytes) {
    is_blocked_ = false;
    context_.host.resume_work(work_id_);
  }
}

SharedBlock WorkerExecution::take_partial() {
  const bool has_partial = retains_partial() && phase_ == Phase::finished && !outbox_.empty();
  return has_partial ? std::move(outbox_.front()) : nullptr;
}

bool WorkerExecution::retains_partial() const {
  // A computed partial stays until the combiner has it, so that another combiner can get it.
  return work_.output == WorkOutput::partial && !is_transfer();
}

void WorkerExecution::request_credit(std::uint64_t total_bytes) {
  if (owner_ == Owner::coordinator && work_.output == WorkOutput::result &&
      total_bytes > command_.credit_bytes()) {
    wire::Credit& request = *job_->add_event().mutable_credit_request();
    request.set_execution_id(get_execution_id());
    request.set_total_bytes(total_bytes);
  }
}

void WorkerExecution::report_started() {
  if (work_.output == WorkOutput::cut_stream) {
    return;
  }
  // The coordinator answers by starting the source, or by refilling the queue.
  const bool is_awaited =
      work_.input == WorkInput::cut_stream || job_->queued_executions.size() < kMaxQueuedCount / 2;
  job_->add_event(is_awaited ? Urgency::immediate : Urgency::deferrable)
      .set_started_execution_id(get_execution_id());
}

Urgency WorkerExecution::get_outcome_urgency() const {
  // The node's last work reports at once, so that the statistics are complete when the job ends.
  const bool has_other_work = !job_->queued_executions.empty() || job_->running_count > 1;
  return has_other_work && work_.output != WorkOutput::result ? Urgency::deferrable
                                                              : Urgency::immediate;
}

void WorkerExecution::report_finished(const std::vector<std::int64_t>& unreadable_segment_ids) {
  wire::ExecutionFinished& event =
      *job_->add_event(get_outcome_urgency()).mutable_execution_finished();
  event.set_execution_id(get_execution_id());
  event.set_frame_count(written_count_);
  event.mutable_unreadable_segment_ids()->Add(unreadable_segment_ids.begin(),
                                              unreadable_segment_ids.end());
}

void WorkerExecution::report_measurement(const WorkOutcome& outcome) {
  wire::Measurement& measurement = *job_->add_event(get_outcome_urgency()).mutable_measurement();
  measurement.set_read_bytes(outcome.read_bytes);
  measurement.set_decompressed_bytes(outcome.decompressed_bytes);
  measurement.set_shared_bytes(outcome.shared_bytes);
  measurement.set_remote_read_bytes(outcome.remote_read_bytes);
  if (!outcome.statistics || command_.action() != wire::StartExecution::RUN_WORK) {
    return;
  }
  measurement.set_segment_id(work_.task.segment_id);
  measurement.set_task_index(work_.task.task_index);
  measurement.set_input(command_.input());
  measurement.set_output(command_.output());
  measurement.set_cut_index(command_.cut_index());
  measurement.set_task_input_bytes(command_.task_input_bytes());
  for (const StageStatistics& statistics : outcome.statistics->stages) {
    wire::StageMeasurement& stage = *measurement.add_stages();
    stage.set_input_bytes(statistics.input_bytes);
    stage.set_busy_nanoseconds(statistics.busy_nanoseconds);
  }
  measurement.set_cached_bytes(outcome.statistics->cached_bytes);
  measurement.set_cpu_nanoseconds(outcome.cpu_nanoseconds);
  measurement.set_input_nanoseconds(outcome.statistics->input_nanoseconds);
  measurement.set_output_nanoseconds(outcome.statistics->output_nanoseconds);
  measurement.set_output_bytes(outcome.statistics->output_bytes);
  measurement.set_saved_output_bytes(outcome.saved_output_bytes);
  measurement.set_execution_id(get_execution_id());
}

void WorkerExecution::send_frame(SharedBlock frame) {
  wire::Envelope envelope;
  envelope.set_coordinator_id(job_->coordinator_id);
  const bool is_result = work_.output == WorkOutput::result;
  wire::Frame& header =
      is_result ? *envelope.mutable_result_frame() : *envelope.mutable_worker_frame();
  header.set_execution_id(get_execution_id());
  header.set_frame_index(command_.first_frame_index() + sent_count_++);
  if (!frame_checksums_.empty()) {
    header.set_preceding_checksum(frame_checksums_.at(header.frame_index()));
    header.set_checksum(frame_checksums_.at(header.frame_index() + 1));
  }
  if (command_.segment_epoch() != 0) {
    header.mutable_partial()->set_segment_epoch(command_.segment_epoch());
    *header.mutable_partial()->mutable_subtree() = command_.subtree();
  }
  if (!is_result) {
    watch_peer();
  }
  const std::size_t frame_bytes =
      std::max(get_credit_bytes(*job_->description, *frame), mergeable_bytes_);
  sent_bytes_ += frame_bytes;
  transport_bytes_ += frame_bytes;
  progress_time_ = context_.now;
  const std::string& node_id = command_.destination_node_id();
  const SendToken token{work_id_, frame_bytes, job_->is_small()};
  if (mergeable_bytes_ > 0) {
    merger_.add_partial(job_, *merge_tree_, node_id, std::move(envelope), std::move(frame), token);
  } else {
    context_.send_payload(node_id, std::move(envelope), std::move(frame), token);
  }
}

void WorkerExecution::watch_peer() {
  if (!peer_) {
    // A batched release arrives so late that every task would otherwise cause pings.
    const Time delay = job_->is_batched ? 2 * context_.options.tuning.heartbeat_timeout : Time{};
    peer_ = context_.peers.watch_peer(get_peer_node_id(), context_.now + delay);
  }
}

}  // namespace nearcut::schedule
