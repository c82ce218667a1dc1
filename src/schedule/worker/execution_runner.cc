#include "schedule/worker/execution_runner.h"

#include "schedule/worker/stall_eviction.h"

namespace nearcut::schedule {
namespace {

using Owner = WorkerExecution::Owner;
using Phase = WorkerExecution::Phase;

/// Further partials would be those of short tasks, which the next checkpoint soon covers. A small
/// job has no checkpoints, so only the checkpoint pool limits its partials.
constexpr std::size_t kRetainedPartialsPerSlot = 4;

/// Returns true for work that admission has not compared with this node's pool: a probe, or a
/// task's retry on a kind of node that its placement excludes. Another node may have room for it.
bool is_unchecked_work(const wire::StartExecution& command, const ChainProfile& profile) {
  const bool is_cut_excluded =
      command.cut_index() < profile.min_cut_index || command.cut_index() > profile.max_cut_index;
  return command.action() == wire::StartExecution::PROBE_INPUT ||
         (command.action() == wire::StartExecution::RUN_WORK &&
          static_cast<WorkInput>(command.input()) == WorkInput::segments && is_cut_excluded);
}

}  // namespace

void ExecutionRunner::start_execution(const std::shared_ptr<WorkerJob>& job,
                                      const wire::StartExecution& command) {
  if (job->attached_work_ids.contains(command.execution_id()) || adopt_orphan(*job, command)) {
    return;
  }
  const WorkId work_id = ++context_.last_work_id;
  WorkerExecution& execution =
      executions_.try_emplace(work_id, context_, merger_, job, work_id, command).first->second;
  if (execution.get_required_bytes() > pool_.get_limit_bytes()) {
    const std::string message = fmt::format(
        "a task of result segment {} needs required_bytes={}, but node '{}' has "
        "work_pool_bytes={}",
        command.subtree().segment_id(), execution.get_required_bytes(), context_.options.node_id,
        pool_.get_limit_bytes());
    if (is_unchecked_work(command, job->get_profile())) {
      encode_error({ErrorCode::unavailable, message},
                   *job->report_execution_failure(command.execution_id()).mutable_error());
    } else {
      job->report_job_failure({ErrorCode::resource_exhausted, message});
    }
    executions_.erase(work_id);
    return;
  }
  job->attached_work_ids[command.execution_id()] = work_id;
  slots_.count_execution(execution, 1);
  queue_.add_execution(execution);
  if (execution.get_scan_key() && slots_.has_concurrent_scans() && slots_.has_cold_reads()) {
    context_.host.check_cached_work(
        {work_id, job->identity, job->description, execution.get_work()});
  }
}

void ExecutionRunner::release_execution(WorkerJob& job, ExecutionId execution_id) {
  WorkerExecution* execution = find_attached(job, execution_id);
  if (execution == nullptr) {
    loader_.cancel_transfers(job, execution_id);
    return;
  }
  if (SharedBlock partial = execution->take_partial();
      partial &&
      (job.is_small() || checkpoints_.count_own_partials(job) <
                             kRetainedPartialsPerSlot * context_.options.work_slot_count)) {
    save_partial(job, execution->get_subtree(), std::move(partial));
  }
  abandon_execution(*execution);
}

void ExecutionRunner::detach_execution(const WorkerJob& job, ExecutionId execution_id) {
  if (WorkerExecution* execution = find_attached(job, execution_id)) {
    orphan_execution(*execution);
  }
}

void ExecutionRunner::add_credit(const WorkerJob& job, const wire::Credit& credit) {
  if (WorkerExecution* execution = find_attached(job, credit.execution_id())) {
    execution->add_credit(credit);
    advance_execution(*execution);
  }
}

void ExecutionRunner::receive_frame(const WorkerJob& job, const wire::Frame& header, Block frame) {
  if (WorkerExecution* execution = find_attached(job, header.execution_id())) {
    execution->receive_frame(header.frame_index(), std::move(frame));
  }
}

void ExecutionRunner::discard_orphans(const WorkerJob& job, const Subtree& leaf) {
  while (job.orphan_work_ids.contains(leaf)) {
    abandon_execution(executions_.at(job.orphan_work_ids.find(leaf)->second));
  }
}

void ExecutionRunner::discard_stalled_orphans(const WorkerJob& job) {
  for (auto entry = job.orphan_work_ids.begin(); entry != job.orphan_work_ids.end();) {
    WorkerExecution& execution = executions_.at((entry++)->second);
    if (execution.get_phase() == Phase::running &&
        execution.get_stall_time() > context_.options.tuning.orphan_stall_timeout) {
      abandon_execution(execution);
    }
  }
}

void ExecutionRunner::handle_output_frame(WorkId work_id, Block frame) {
  WorkerExecution& execution = executions_.at(work_id);
  execution.write_frame(std::move(frame));
  advance_execution(execution);
}

void ExecutionRunner::handle_input_consumed(WorkId work_id) {
  executions_.at(work_id).consume_frame();
}

void ExecutionRunner::handle_work_finished(WorkId work_id, const WorkOutcome& outcome) {
  WorkerExecution& execution = executions_.at(work_id);
  if (execution.get_owner() != Owner::none) {
    for (const auto& [task, partial] : outcome.edge_partials) {
      save_partial(execution.get_job(), make_leaf(task), partial);
    }
  }
  if (execution.finish_work(outcome)) {
    advance_execution(execution);
  } else {
    abandon_execution(execution);
  }
}

void ExecutionRunner::handle_scan_prefetched(const ScanKey& key, std::size_t loaded_bytes) {
  queue_.get_scans().finish_prefetch(key, loaded_bytes);
  if (loaded_bytes > 0) {
    slots_.record_cold_read();
  }
}

void ExecutionRunner::handle_work_cached(WorkId work_id) {
  const auto entry = executions_.find(work_id);
  if (entry == executions_.end() || entry->second.get_phase() != Phase::queued) {
    return;
  }
  WorkerExecution& execution = entry->second;
  queue_.remove_execution(execution);
  slots_.count_execution(execution, -1);
  execution.remove_scan_key();
  queue_.add_execution(execution);
}

void ExecutionRunner::handle_checkpoint_loaded(WorkId work_id, std::optional<Block> partial) {
  const std::optional<CheckpointLoader::Transfer> transfer = loader_.finish_load(work_id);
  if (!transfer) {
    return;
  }
  WorkerJob& job = *transfer->job;
  const auto send_partial = [&] {
    WorkerExecution& execution =
        executions_
            .try_emplace(work_id, context_, merger_, transfer->job, work_id, transfer->command)
            .first->second;
    job.attached_work_ids[execution.get_execution_id()] = work_id;
    execution.start_transfer(share_block(*std::move(partial)));
    advance_execution(execution);
  };
  if (!partial || !job.description->run_with_plan(std::cref(send_partial))) {
    job.report_execution_failure(transfer->command.execution_id());
  }
}

void ExecutionRunner::handle_payload_sent(SendToken token) {
  WorkerExecution& execution = executions_.at(token.work_id);
  execution.finish_send(token.memory_bytes);
  advance_execution(execution);
}

void ExecutionRunner::finish_merge(WorkId work_id, Result<Block> parent) {
  for (const SendToken& token : merger_.finish_merge(work_id, std::move(parent))) {
    handle_payload_sent(token);
  }
}

void ExecutionRunner::handle_disconnect(const std::string& node_id) {
  fail_unreachable_executions(
      [&](const WorkerExecution& execution) { return execution.get_peer_node_id() == node_id; });
}

void ExecutionRunner::handle_tick() {
  slots_.handle_tick();
  if (context_.peers.get_suspected_count() > 0) {
    // The coordinator detects a failed node sooner. What remains is a failed link.
    const Time deadline = context_.now - context_.options.tuning.heartbeat_timeout;
    fail_unreachable_executions([&](const WorkerExecution& execution) {
      return execution.get_peer()->suspected_since.value_or(context_.now) < deadline;
    });
  }
  if (executions_.contains(memory_blocked_work_id_)) {
    evict_for_blocked_execution();
  }
}

void ExecutionRunner::start_queued_executions() {
  memory_blocked_work_id_ = 0;
  loader_.start_loads();
  queue_.get_scans().send_due_offers();
  queue_.get_scans().update_prefetches(/*is_enabled=*/slots_.has_cold_reads() &&
                                       slots_.has_concurrent_scans());
  while (WorkerExecution* execution = queue_.select_execution()) {
    const std::vector<WorkerExecution*> members =
        queue_.select_scan_members(*execution, get_available_bytes(*execution));
    if (members.empty()) {
      memory_blocked_work_id_ = execution->get_work_id();
      return;
    }
    members.size() > 1 ? run_shared_scan(members) : run_execution(*execution);
  }
}

void ExecutionRunner::send_partials() {
  merger_.flush([this](const WorkerJob& job, TaskId task) {
    // The task may need the memory of the waiting partials, or wait for the scans of other jobs.
    if (memory_blocked_work_id_ != 0 || slots_.has_concurrent_scans()) {
      return false;
    }
    return std::ranges::any_of(job.attached_work_ids, [&](const auto& entry) {
      const WorkerExecution& execution = executions_.at(entry.second);
      return execution.get_work().task == task && execution.get_phase() != Phase::finished;
    });
  });
}

void ExecutionRunner::list_orphan_partials(const WorkerJob& job, PartialSnapshot& partials) const {
  for (const auto& [leaf, work_id] : job.orphan_work_ids) {
    if (SharedBlock partial = executions_.at(work_id).find_partial()) {
      partials[leaf] = std::move(partial);
    }
  }
}

bool ExecutionRunner::has_free_slot() const {
  return slots_.has_free_slot(/*is_small=*/false) && memory_blocked_work_id_ == 0 &&
         !slots_.has_enough_scans() && !queue_.has_startable_work();
}

void ExecutionRunner::add_metrics(SchedulerMetrics& metrics) const {
  metrics.work_pool_used_bytes = pool_.get_used_bytes();
  metrics.queued_work_count = queue_.get_queued_count();
  metrics.running_work_count = slots_.get_running_count();
}

WorkerExecution* ExecutionRunner::find_attached(const WorkerJob& job, ExecutionId execution_id) {
  const auto entry = job.attached_work_ids.find(execution_id);
  return entry == job.attached_work_ids.end() ? nullptr : &executions_.at(entry->second);
}

bool ExecutionRunner::adopt_orphan(WorkerJob& job, const wire::StartExecution& command) {
  const auto entry = job.orphan_work_ids.find(decode_subtree(command.subtree()));
  if (entry == job.orphan_work_ids.end()) {
    return false;
  }
  WorkerExecution& execution = executions_.at(entry->second);
  if (!execution.can_adopt(command, pool_.get_available_bytes(/*is_small=*/true))) {
    abandon_execution(execution);
    return false;
  }
  job.orphan_work_ids.erase(entry);
  job.attached_work_ids[command.execution_id()] = execution.get_work_id();
  execution.adopt_command(command);
  advance_execution(execution);
  return true;
}

void ExecutionRunner::save_partial(WorkerJob& job, const Subtree& leaf, SharedBlock partial) {
  const std::size_t byte_count = get_credit_bytes(*job.description, *partial);
  if (checkpoints_.save_partial(job, leaf, std::move(partial), byte_count) && job.is_session_open) {
    encode_subtree(leaf, *job.add_event(Urgency::deferrable).mutable_saved_partial());
  }
}

void ExecutionRunner::run_shared_scan(const std::vector<WorkerExecution*>& members) {
  queue_.start_members(members);
  std::vector<WorkRequest> requests;
  requests.reserve(members.size());
  for (WorkerExecution* member : members) {
    requests.push_back(member->start_work(members.front()->get_work_id(), members.size()));
  }
  context_.host.start_shared_scan(std::move(requests));
  for (WorkerExecution* member : members) {
    advance_execution(*member);
  }
}

void ExecutionRunner::run_execution(WorkerExecution& execution) {
  SharedBlock partial;
  if (execution.is_transfer() || execution.get_work().input == WorkInput::root_partial) {
    partial = find_partial_(execution.get_job(), execution.get_subtree());
    if (partial == nullptr) {
      evict_execution(execution);
      return;
    }
  }
  queue_.start_members({&execution});
  if (execution.is_transfer()) {
    execution.start_transfer(std::move(partial));
  } else {
    WorkRequest request = execution.start_work(execution.get_work_id(), 1);
    request.root_partial = std::move(partial);
    context_.host.start_work(std::move(request));
  }
  advance_execution(execution);
}

std::size_t ExecutionRunner::get_available_bytes(const WorkerExecution& execution) const {
  // A transfer is brief, so it may use the memory that is reserved for small queries.
  return pool_.get_available_bytes(execution.get_job().is_small() || execution.is_transfer());
}

void ExecutionRunner::evict_for_blocked_execution() {
  const WorkerExecution& blocked = executions_.at(memory_blocked_work_id_);
  WorkerExecution* youngest =
      select_stalled_execution(executions_, blocked.get_job(), context_.options);
  if (youngest == nullptr) {
    if (WorkerExecution* victim =
            preemption_.select_victim(blocked, get_available_bytes(blocked))) {
      evict_execution(*victim);
    }
    return;
  }
  if (youngest->get_owner() == Owner::coordinator &&
      youngest->get_work().output == WorkOutput::result) {
    // The job's queued work would stall likewise.
    const WorkerJob& job = youngest->get_job();
    while (!job.queued_executions.empty()) {
      evict_execution(*job.queued_executions.front());
    }
  }
  evict_execution(*youngest);
}

void ExecutionRunner::evict_execution(WorkerExecution& execution) {
  if (execution.get_owner() == Owner::coordinator) {
    execution.get_job().report_execution_failure(execution.get_execution_id());
  }
  abandon_execution(execution);
}

void ExecutionRunner::fail_unreachable_executions(
    const std::function<bool(const WorkerExecution&)>& is_unreachable) {
  for (auto entry = executions_.begin(); entry != executions_.end();) {
    WorkerExecution& execution = (entry++)->second;
    if (execution.get_peer() == nullptr || !is_unreachable(execution)) {
      continue;
    }
    WorkerJob& job = execution.get_job();
    job.report_execution_failure(execution.get_execution_id())
        .set_unreachable_node_id(execution.get_peer_node_id());
    if (execution.can_become_orphan()) {
      encode_subtree(execution.get_subtree(), *job.add_event().mutable_orphan());
    }
    orphan_execution(execution);
  }
}

void ExecutionRunner::unlink_execution(const WorkerExecution& execution) {
  WorkerJob& job = execution.get_job();
  if (execution.get_owner() == Owner::coordinator) {
    job.attached_work_ids.erase(execution.get_execution_id());
  } else if (execution.get_owner() == Owner::orphan) {
    std::erase_if(job.orphan_work_ids,
                  [&](const auto& entry) { return entry.second == execution.get_work_id(); });
  }
  if (execution.get_phase() == Phase::queued) {
    queue_.remove_execution(execution);
  }
}

void ExecutionRunner::orphan_execution(WorkerExecution& execution) {
  if (!execution.can_become_orphan()) {
    abandon_execution(execution);
    return;
  }
  unlink_execution(execution);
  execution.get_job().orphan_work_ids.emplace(execution.get_subtree(), execution.get_work_id());
  execution.set_owner(Owner::orphan);
  advance_execution(execution);
}

void ExecutionRunner::abandon_execution(WorkerExecution& execution) {
  unlink_execution(execution);
  execution.set_owner(Owner::none);
  advance_execution(execution);
}

void ExecutionRunner::advance_execution(WorkerExecution& execution) {
  execution.send_frames();
  WorkerJob& job = execution.get_job();
  const auto [previous, current] = execution.update_usage();
  pool_.release_bytes(previous.memory_bytes, job.is_small());
  pool_.reserve_bytes(current.memory_bytes, job.is_small());
  job.producer_count += int{current.is_producing} - int{previous.is_producing};
  job.backlog_bytes += current.backlog_bytes - previous.backlog_bytes;
  slots_.update_usage(execution, previous, current);
  preemption_.update_usage(execution, previous, current);
  if (execution.is_ended()) {
    slots_.count_execution(execution, -1);
    executions_.erase(execution.get_work_id());
  }
}

}  // namespace nearcut::schedule
