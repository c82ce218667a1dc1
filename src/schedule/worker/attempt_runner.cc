#include "schedule/worker/attempt_runner.h"

#include "schedule/worker/stall_eviction.h"

namespace nearcut::schedule {
namespace {

using Owner = WorkerAttempt::Owner;
using Phase = WorkerAttempt::Phase;

/// Further partials would be those of short tasks, which the next checkpoint soon covers.
constexpr std::size_t kRetainedPartialsPerSlot = 4;

}  // namespace

void AttemptRunner::start_attempt(const std::shared_ptr<WorkerJob>& job,
                                  const wire::StartAttempt& command) {
  if (job->attached_work_ids.contains(command.attempt_id()) || adopt_orphan(*job, command)) {
    return;
  }
  const WorkId work_id = ++context_.last_work_id;
  WorkerAttempt& attempt =
      attempts_.try_emplace(work_id, context_, job, work_id, command).first->second;
  if (attempt.get_required_bytes() > pool_.get_limit_bytes()) {
    job->report_job_failure(
        {ErrorCode::resource_exhausted,
         fmt::format("a task of result segment {} needs required_bytes={}, but node '{}' has "
                     "work_pool_bytes={}",
                     command.subtree().segment_id(), attempt.get_required_bytes(),
                     context_.options.node_id, pool_.get_limit_bytes())});
    attempts_.erase(work_id);
    return;
  }
  job->attached_work_ids[command.attempt_id()] = work_id;
  slots_.count_attempt(attempt, 1);
  queue_.add_attempt(attempt);
}

void AttemptRunner::release_attempt(WorkerJob& job, AttemptId attempt_id,
                                    CheckpointStore& checkpoints) {
  WorkerAttempt* attempt = find_attached(job, attempt_id);
  if (attempt == nullptr) {
    return;
  }
  if (Block partial = attempt->take_partial();
      !partial.empty() && checkpoints.count_own_partials(job) <
                              kRetainedPartialsPerSlot * context_.options.work_slot_count) {
    const std::size_t byte_count = get_credit_bytes(*job.description, partial);
    if (checkpoints.save_partial(job, attempt->get_subtree(), std::move(partial), byte_count)) {
      encode_subtree(attempt->get_subtree(),
                     *job.add_event(Urgency::deferrable).mutable_saved_partial());
    }
  }
  abandon_attempt(*attempt);
}

void AttemptRunner::detach_attempt(const WorkerJob& job, AttemptId attempt_id) {
  if (WorkerAttempt* attempt = find_attached(job, attempt_id)) {
    orphan_attempt(*attempt);
  }
}

void AttemptRunner::add_credit(const WorkerJob& job, const wire::Credit& credit) {
  if (WorkerAttempt* attempt = find_attached(job, credit.attempt_id())) {
    attempt->add_credit(credit);
    advance_attempt(*attempt);
  }
}

void AttemptRunner::receive_frame(const WorkerJob& job, const wire::Frame& header, Block frame) {
  if (WorkerAttempt* attempt = find_attached(job, header.attempt_id())) {
    attempt->receive_frame(header.frame_index(), std::move(frame));
  }
}

void AttemptRunner::discard_orphans(const WorkerJob& job, const Subtree& leaf) {
  while (job.orphan_work_ids.contains(leaf)) {
    abandon_attempt(attempts_.at(job.orphan_work_ids.find(leaf)->second));
  }
}

void AttemptRunner::discard_stalled_orphans(const WorkerJob& job) {
  for (auto entry = job.orphan_work_ids.begin(); entry != job.orphan_work_ids.end();) {
    WorkerAttempt& attempt = attempts_.at((entry++)->second);
    if (attempt.get_phase() == Phase::running &&
        attempt.get_stall_time() > context_.options.tuning.orphan_stall_timeout) {
      abandon_attempt(attempt);
    }
  }
}

void AttemptRunner::handle_output_frame(WorkId work_id, Block frame) {
  WorkerAttempt& attempt = attempts_.at(work_id);
  attempt.write_frame(std::move(frame));
  advance_attempt(attempt);
}

void AttemptRunner::handle_input_consumed(WorkId work_id) { attempts_.at(work_id).consume_frame(); }

void AttemptRunner::handle_work_finished(WorkId work_id, const WorkOutcome& outcome) {
  WorkerAttempt& attempt = attempts_.at(work_id);
  if (attempt.finish_work(outcome)) {
    advance_attempt(attempt);
  } else {
    abandon_attempt(attempt);
  }
}

void AttemptRunner::handle_payload_sent(SendToken token) {
  WorkerAttempt& attempt = attempts_.at(token.work_id);
  attempt.finish_send(token.memory_bytes);
  advance_attempt(attempt);
}

void AttemptRunner::handle_disconnect(const std::string& node_id) {
  fail_unreachable_attempts(
      [&](const WorkerAttempt& attempt) { return attempt.get_peer_node_id() == node_id; });
}

void AttemptRunner::handle_tick() {
  slots_.handle_tick();
  if (context_.peers.get_suspected_count() > 0) {
    // The coordinator detects a failed node sooner. What remains is a failed link.
    const Time deadline = context_.now - context_.options.tuning.heartbeat_timeout;
    fail_unreachable_attempts([&](const WorkerAttempt& attempt) {
      return attempt.get_peer()->suspected_since.value_or(context_.now) < deadline;
    });
  }
  if (attempts_.contains(memory_blocked_work_id_)) {
    evict_stalled_attempt();
  }
}

void AttemptRunner::start_queued_attempts() {
  memory_blocked_work_id_ = 0;
  queue_.get_scans().send_due_offers();
  while (WorkerAttempt* attempt = queue_.select_attempt()) {
    // A transfer is brief, so it may use the memory that is reserved for small queries.
    const std::vector<WorkerAttempt*> members = queue_.select_scan_members(
        *attempt,
        pool_.get_available_bytes(attempt->get_job().is_small() || attempt->is_transfer()));
    if (members.empty()) {
      memory_blocked_work_id_ = attempt->get_work_id();
      return;
    }
    members.size() > 1 ? run_shared_scan(members) : run_attempt(*attempt);
  }
}

bool AttemptRunner::has_free_slot() const {
  return slots_.has_free_slot(/*is_small=*/false) && memory_blocked_work_id_ == 0 &&
         !slots_.has_enough_scans() && !queue_.has_startable_work();
}

void AttemptRunner::add_metrics(SchedulerMetrics& metrics) const {
  metrics.work_pool_used_bytes = pool_.get_used_bytes();
  metrics.queued_work_count = queue_.get_queued_count();
  metrics.running_work_count = slots_.get_running_count();
}

WorkerAttempt* AttemptRunner::find_attached(const WorkerJob& job, AttemptId attempt_id) {
  const auto entry = job.attached_work_ids.find(attempt_id);
  return entry == job.attached_work_ids.end() ? nullptr : &attempts_.at(entry->second);
}

bool AttemptRunner::adopt_orphan(WorkerJob& job, const wire::StartAttempt& command) {
  const auto entry = job.orphan_work_ids.find(decode_subtree(command.subtree()));
  if (entry == job.orphan_work_ids.end()) {
    return false;
  }
  WorkerAttempt& attempt = attempts_.at(entry->second);
  if (!attempt.can_adopt(command, pool_.get_available_bytes(/*is_small=*/true))) {
    abandon_attempt(attempt);
    return false;
  }
  job.orphan_work_ids.erase(entry);
  job.attached_work_ids[command.attempt_id()] = attempt.get_work_id();
  attempt.adopt_command(command);
  advance_attempt(attempt);
  return true;
}

void AttemptRunner::run_shared_scan(const std::vector<WorkerAttempt*>& members) {
  queue_.start_members(members);
  std::vector<WorkRequest> requests;
  requests.reserve(members.size());
  for (WorkerAttempt* member : members) {
    requests.push_back(member->start_work(members.front()->get_work_id(), members.size()));
  }
  context_.host.start_shared_scan(std::move(requests));
  for (WorkerAttempt* member : members) {
    advance_attempt(*member);
  }
}

void AttemptRunner::run_attempt(WorkerAttempt& attempt) {
  const Block* partial = nullptr;
  if (attempt.is_transfer() || attempt.get_work().input == WorkInput::root_partial) {
    partial = find_partial_(attempt.get_job(), attempt.get_subtree());
    if (partial == nullptr) {
      evict_attempt(attempt);
      return;
    }
  }
  queue_.start_members({&attempt});
  if (attempt.is_transfer()) {
    attempt.start_transfer(*partial);
  } else {
    context_.host.start_work(attempt.start_work(attempt.get_work_id(), 1));
    if (partial != nullptr) {
      context_.host.push_input_frame(attempt.get_work_id(), copy_to_block(partial->get_bytes()));
    }
  }
  advance_attempt(attempt);
}

void AttemptRunner::evict_stalled_attempt() {
  const WorkerJob& blocked_job = attempts_.at(memory_blocked_work_id_).get_job();
  WorkerAttempt* youngest = select_stalled_attempt(attempts_, blocked_job, context_.options);
  if (youngest == nullptr) {
    return;
  }
  if (youngest->get_owner() == Owner::coordinator &&
      youngest->get_work().output == WorkOutput::result) {
    // The job's queued work would stall likewise.
    const WorkerJob& job = youngest->get_job();
    while (!job.queued_attempts.empty()) {
      evict_attempt(*job.queued_attempts.front());
    }
  }
  evict_attempt(*youngest);
}

void AttemptRunner::evict_attempt(WorkerAttempt& attempt) {
  if (attempt.get_owner() == Owner::coordinator) {
    attempt.get_job().report_attempt_failure(attempt.get_attempt_id());
  }
  abandon_attempt(attempt);
}

void AttemptRunner::fail_unreachable_attempts(
    const std::function<bool(const WorkerAttempt&)>& is_unreachable) {
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    WorkerAttempt& attempt = (entry++)->second;
    if (attempt.get_peer() == nullptr || !is_unreachable(attempt)) {
      continue;
    }
    WorkerJob& job = attempt.get_job();
    job.report_attempt_failure(attempt.get_attempt_id())
        .set_unreachable_node_id(attempt.get_peer_node_id());
    if (attempt.can_become_orphan()) {
      encode_subtree(attempt.get_subtree(), *job.add_event().mutable_orphan());
    }
    orphan_attempt(attempt);
  }
}

void AttemptRunner::unlink_attempt(const WorkerAttempt& attempt) {
  WorkerJob& job = attempt.get_job();
  if (attempt.get_owner() == Owner::coordinator) {
    job.attached_work_ids.erase(attempt.get_attempt_id());
  } else if (attempt.get_owner() == Owner::orphan) {
    std::erase_if(job.orphan_work_ids,
                  [&](const auto& entry) { return entry.second == attempt.get_work_id(); });
  }
  if (attempt.get_phase() == Phase::queued) {
    queue_.remove_attempt(attempt);
  }
}

void AttemptRunner::orphan_attempt(WorkerAttempt& attempt) {
  if (!attempt.can_become_orphan()) {
    abandon_attempt(attempt);
    return;
  }
  unlink_attempt(attempt);
  attempt.get_job().orphan_work_ids.emplace(attempt.get_subtree(), attempt.get_work_id());
  attempt.set_owner(Owner::orphan);
  advance_attempt(attempt);
}

void AttemptRunner::abandon_attempt(WorkerAttempt& attempt) {
  unlink_attempt(attempt);
  attempt.set_owner(Owner::none);
  advance_attempt(attempt);
}

void AttemptRunner::advance_attempt(WorkerAttempt& attempt) {
  attempt.send_frames();
  WorkerJob& job = attempt.get_job();
  const auto [previous, current] = attempt.update_usage();
  pool_.release_bytes(previous.memory_bytes, job.is_small());
  pool_.reserve_bytes(current.memory_bytes, job.is_small());
  job.producer_count += int{current.is_producing} - int{previous.is_producing};
  job.backlog_bytes += current.backlog_bytes - previous.backlog_bytes;
  slots_.update_usage(attempt, previous, current);
  if (attempt.is_ended()) {
    slots_.count_attempt(attempt, -1);
    attempts_.erase(attempt.get_work_id());
  }
}

}  // namespace nearcut::schedule
