#include "schedule/worker/attempt_runner.h"

#include <algorithm>
#include <tuple>

namespace nearcut::schedule {
namespace {

using Owner = WorkerAttempt::Owner;
using Phase = WorkerAttempt::Phase;

/// A job starts no further result work on a node while this much of its output lacks credit.
constexpr std::size_t kMaxBacklogBytes = 2 * kMaxFrameBytes;
/// Further partials would be those of short tasks, which the next checkpoint soon covers.
constexpr std::size_t kRetainedPartialsPerSlot = 4;
constexpr double kDiskWaitSampleWeight = 0.1;
constexpr double kMinDiskBoundFraction = 0.25;

// journal/shared-scans.md explains these values.
constexpr std::size_t kMaxScanMemberCount = 32;
constexpr double kMaxSimilarUsageRatio = 1.1;
constexpr double kSimilarUsageAllowance = 0.02;

/// Bounds the average slot count of a user or job that a shared scan serves out of turn, when the
/// one with `usage` is next.
double get_max_similar_usage(const ResourceUsage& usage, Time now) {
  return kMaxSimilarUsageRatio * usage.slots.get_average_count(now) + kSimilarUsageAllowance;
}

bool is_backlogged(const WorkerJob& job, const Work& work) {
  return job.backlog_bytes >= kMaxBacklogBytes && work.output == WorkOutput::result;
}

/// Adds `change` to an entry, which exists only while it is not 0.
template <typename Key>
void add_count(std::map<Key, int>& counts, const std::type_identity_t<Key>& key, int change) {
  if (change != 0 && (counts[key] += change) == 0) {
    counts.erase(key);
  }
}

/// Returns how long `attempt` may hold unsent output while another attempt lacks memory.
/// `is_oldest` is true for its job's oldest stalled attempt. journal/dispatch.md has the reasons.
std::optional<Time> get_stall_limit(const WorkerAttempt& attempt, bool is_oldest,
                                    Time silence_timeout) {
  constexpr int kStallTimePerBusyTime = 8;
  if (attempt.get_owner() == Owner::orphan) {
    return 6 * silence_timeout;
  }
  switch (attempt.get_work().output) {
    case WorkOutput::result:
      return std::clamp(kStallTimePerBusyTime * attempt.get_busy_time(), silence_timeout / 2,
                        (is_oldest ? 8 : 2) * silence_timeout);
    case WorkOutput::cut_stream:
      // A cut stream restarts from its first frame, so one of them must always continue.
      return is_oldest ? std::nullopt : std::optional(20 * silence_timeout);
    case WorkOutput::partial:
      break;
  }
  return std::nullopt;
}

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
  add_count(scan_counts_by_job_, job.get(), attempt.get_scan_key() ? 1 : 0);
  enqueue_attempt(attempt);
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
    attempt->add_credit(credit.total_bytes());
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
  is_cpu_saturated_ = context_.host.is_cpu_saturated();
  if (running_count_ > 0) {
    const std::size_t waiter_count =
        std::min(context_.host.get_disk_waiter_count(), running_count_);
    const double fraction = static_cast<double>(waiter_count) / static_cast<double>(running_count_);
    disk_wait_fraction_ += kDiskWaitSampleWeight * (fraction - disk_wait_fraction_);
  }
  if (context_.peers.get_suspected_count() > 0) {
    // The coordinator detects a failed node sooner. What remains is a failed link.
    const Time deadline = context_.now - context_.options.silence_timeout;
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
  while (WorkerAttempt* attempt = select_queued_attempt()) {
    // A transfer is brief, so it may use the memory that is reserved for small queries.
    if (attempt->get_required_bytes() >
        pool_.get_available_bytes(attempt->get_job().is_small() || attempt->is_transfer())) {
      memory_blocked_work_id_ = attempt->get_work_id();
      return;
    }
    const std::vector<WorkerAttempt*> members = select_scan_members(*attempt);
    if (members.empty()) {
      memory_blocked_work_id_ = attempt->get_work_id();
      return;
    }
    members.size() > 1 ? run_shared_scan(members) : run_attempt(*attempt);
  }
}

std::size_t AttemptRunner::get_slot_count(bool is_small) const {
  const SchedulerOptions& options = context_.options;
  if (is_small || disk_wait_fraction_ * static_cast<double>(options.work_slot_count) <=
                      static_cast<double>(options.disk_queue_depth)) {
    return options.work_slot_count;
  }
  return static_cast<std::size_t>(static_cast<double>(options.disk_queue_depth) /
                                  disk_wait_fraction_);
}

bool AttemptRunner::has_enough_scans() const {
  return is_cpu_saturated_ && has_concurrent_scans() &&
         scan_slots_.size() >= context_.options.cpu_permit_count;
}

bool AttemptRunner::is_cut_off(const WorkerJob& job) const {
  return !job.is_small() && job.coordinator_node_id != context_.options.node_id &&
         context_.now > *job.ping_deadline &&
         context_.now - job.contact_time > 2 * context_.options.silence_timeout;
}

bool AttemptRunner::has_free_slot() const {
  return used_slots_[0].size() < get_slot_count(/*is_small=*/false) &&
         memory_blocked_work_id_ == 0 && !has_enough_scans();
}

void AttemptRunner::add_metrics(SchedulerMetrics& metrics) const {
  metrics.work_pool_used_bytes = pool_.get_used_bytes();
  metrics.queued_work_count = queued_count_;
  metrics.running_work_count = running_count_;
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

void AttemptRunner::enqueue_attempt(WorkerAttempt& attempt) {
  ++queued_count_;
  scan_queue_.add_attempt(attempt, context_.now);
  if (attempt.is_transfer()) {
    queued_transfer_ids_.push_back(attempt.get_work_id());
    return;
  }
  std::deque<WorkId>& queue = attempt.get_job().queued_work_ids;
  if (queue.empty()) {
    waiting_jobs_.push_back(&attempt.get_job());
  }
  // Work for which a copy or a combiner already holds memory precedes the job's new tasks.
  const auto get_rank = [&](WorkId work_id) {
    const Work& work = attempts_.at(work_id).get_work();
    return std::pair(work.output != WorkOutput::cut_stream, work.input != WorkInput::root_partial);
  };
  queue.insert(std::ranges::upper_bound(queue, get_rank(attempt.get_work_id()), {}, get_rank),
               attempt.get_work_id());
  attempt.get_job().next_work = attempts_.at(queue.front()).get_work();
}

void AttemptRunner::dequeue_attempt(const WorkerAttempt& attempt) {
  --queued_count_;
  scan_queue_.remove_attempt(attempt);
  WorkerJob& job = attempt.get_job();
  std::deque<WorkId>& queue = attempt.is_transfer() ? queued_transfer_ids_ : job.queued_work_ids;
  queue.erase(std::ranges::find(queue, attempt.get_work_id()));
  if (job.queued_work_ids.empty()) {
    std::erase(waiting_jobs_, &job);
  } else {
    job.next_work = attempts_.at(job.queued_work_ids.front()).get_work();
  }
}

WorkerAttempt* AttemptRunner::select_queued_attempt() {
  if (!queued_transfer_ids_.empty()) {
    return &attempts_.at(queued_transfer_ids_.front());
  }
  const WorkerJob* selected = nullptr;
  std::tuple<bool, double, double> best_priority;
  for (const WorkerJob* job : waiting_jobs_) {
    const Work& work = job->next_work;
    // A root reads no input, so it does not wait for work that a slow disk delays.
    const bool lacks_slot = work.input != WorkInput::root_partial &&
                            used_slots_[job->is_small()].size() >= get_slot_count(job->is_small());
    // Without waits for a disk, further producers would only fill the transport's queues.
    const bool lacks_permit = work.output == WorkOutput::cut_stream &&
                              disk_wait_fraction_ < kMinDiskBoundFraction &&
                              job->producer_count >= context_.options.cpu_permit_count;
    const bool awaits_scan =
        !lacks_slot && has_enough_scans() && work.input == WorkInput::segments &&
        work.output != WorkOutput::cut_stream && scan_counts_by_job_.contains(job);
    if (lacks_slot || lacks_permit || awaits_scan || is_cut_off(*job) ||
        is_backlogged(*job, work)) {
      continue;
    }
    const std::tuple priority(!job->is_small(),
                              job->user_usage->slots.get_priority_value(context_.now),
                              job->usage.slots.get_priority_value(context_.now));
    if (selected == nullptr || priority < best_priority) {
      selected = job;
      best_priority = priority;
    }
  }
  return selected == nullptr ? nullptr
                             : &select_scan_leader(attempts_.at(selected->queued_work_ids.front()));
}

WorkerAttempt& AttemptRunner::select_scan_leader(WorkerAttempt& next) const {
  if (!next.get_scan_key() || !has_concurrent_scans()) {
    return next;
  }
  const WorkerJob& next_job = next.get_job();
  const double max_usage = get_max_similar_usage(next_job.usage, context_.now);
  const auto is_eligible = [&](const WorkerAttempt& attempt) {
    const WorkerJob& job = attempt.get_job();
    return job.user_usage == next_job.user_usage && !is_cut_off(job) &&
           !is_backlogged(job, attempt.get_work()) &&
           job.usage.slots.get_average_count(context_.now) <= max_usage;
  };
  WorkerAttempt* leader = scan_queue_.find_longest_waiting(context_.now, std::cref(is_eligible));
  return leader != nullptr ? *leader : next;
}

std::vector<WorkerAttempt*> AttemptRunner::select_scan_members(WorkerAttempt& first) {
  std::vector<WorkerAttempt*> members = {&first};
  if (!first.get_scan_key()) {
    return members;
  }
  const double max_usage = get_max_similar_usage(*first.get_job().user_usage, context_.now);
  std::size_t available_bytes =
      pool_.get_available_bytes(/*is_small=*/false) - first.get_required_bytes();
  for (WorkerAttempt* entry : scan_queue_.get_group(first)) {
    WorkerAttempt& candidate = *entry;
    // Tasks of one job need different chunks.
    const bool is_new_job = std::ranges::none_of(members, [&](const WorkerAttempt* member) {
      return &member->get_job() == &candidate.get_job();
    });
    if (!is_new_job || members.size() == kMaxScanMemberCount ||
        is_backlogged(candidate.get_job(), candidate.get_work()) ||
        candidate.get_job().user_usage->slots.get_average_count(context_.now) > max_usage) {
      continue;
    }
    if (candidate.get_required_bytes() <= available_bytes) {
      available_bytes -= candidate.get_required_bytes();
      members.push_back(&candidate);
    } else if (2 * used_slots_[0].size() >= context_.options.work_slot_count &&
               context_.host.is_cpu_saturated()) {
      return {};
    }
  }
  return members;
}

void AttemptRunner::run_shared_scan(const std::vector<WorkerAttempt*>& members) {
  std::vector<WorkRequest> requests;
  for (WorkerAttempt* member : members) {
    dequeue_attempt(*member);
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
  dequeue_attempt(attempt);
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
  std::set<const WorkerJob*> stalled_jobs;
  WorkerAttempt* youngest = nullptr;
  for (auto& [work_id, attempt] : attempts_) {
    const bool is_attached = attempt.get_owner() == Owner::coordinator;
    if (attempt.get_stall_time() == Time{} || (is_attached && &attempt.get_job() == &blocked_job)) {
      continue;
    }
    const bool is_oldest = is_attached && stalled_jobs.insert(&attempt.get_job()).second;
    const auto limit = get_stall_limit(attempt, is_oldest, context_.options.silence_timeout);
    if (limit && attempt.get_stall_time() > *limit) {
      youngest = &attempt;
    }
  }
  if (youngest == nullptr) {
    return;
  }
  if (youngest->get_owner() == Owner::coordinator &&
      youngest->get_work().output == WorkOutput::result) {
    // The job's queued work would stall likewise.
    const WorkerJob& job = youngest->get_job();
    while (!job.queued_work_ids.empty()) {
      evict_attempt(attempts_.at(job.queued_work_ids.front()));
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
    dequeue_attempt(attempt);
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
  add_count(used_slots_[job.is_small()], attempt.get_scan_id(),
            int{current.has_slot} - int{previous.has_slot});
  if (attempt.get_scan_key()) {
    add_count(scan_slots_, attempt.get_scan_id(), int{current.has_slot} - int{previous.has_slot});
  }
  if (const int change = int{current.is_running} - int{previous.is_running}; change != 0) {
    running_count_ += change;
    job.running_count += change;
    job.usage.slots.add_slots(change * attempt.get_slot_charge(), context_.now);
    job.user_usage->slots.add_slots(change * attempt.get_slot_charge(), context_.now);
  }
  if (attempt.is_ended()) {
    add_count(scan_counts_by_job_, &job, attempt.get_scan_key() ? -1 : 0);
    attempts_.erase(attempt.get_work_id());
  }
}

}  // namespace nearcut::schedule
