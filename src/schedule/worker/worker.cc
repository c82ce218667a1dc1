#include "schedule/worker/worker.h"

namespace nearcut::schedule {
namespace {

constexpr double kSaturationSampleWeight = 0.3;
constexpr double kMinSaturatedFraction = 0.6;
constexpr double kNegligibleUsage = 1e-3;

bool is_valid_command(const JobDescription& job, const wire::Command& command) {
  const auto is_segment = [&](std::int64_t id) { return id >= 0 && id < job.get_segment_count(); };
  if (command.has_open_segment()) {
    return is_segment(command.open_segment().segment_id());
  }
  if (!command.has_start_execution()) {
    return true;
  }
  const wire::StartExecution& start = command.start_execution();
  const Subtree subtree = decode_subtree(start.subtree());
  const bool is_cut = start.input() == static_cast<unsigned>(WorkInput::cut_stream) ||
                      start.output() == static_cast<unsigned>(WorkOutput::cut_stream);
  return is_segment(subtree.segment_id) &&
         job.build_merge_tree(subtree.segment_id).is_node(subtree.get_tasks()) &&
         start.input() <= static_cast<unsigned>(WorkInput::root_partial) &&
         start.output() <= static_cast<unsigned>(WorkOutput::result) &&
         (!is_cut ||
          (start.cut_index() > 0 && start.cut_index() < job.get_chain_profile().task_stage_count));
}

std::shared_ptr<const JobIdentity> make_job_identity(const wire::OpenSession& request) {
  return std::make_shared<const JobIdentity>(
      JobIdentity{request.job_id(), request.user(), request.is_small(), request.specification(),
                  request.group_id(), request.reuse_id()});
}

bool has_current_description(const WorkerJob& job) {
  return job.description && !job.is_description_outdated;
}

}  // namespace

Worker::Worker(SchedulerContext& context)
    : context_(context),
      checkpoints_(context.options.checkpoint_pool_bytes),
      combiner_(context),
      runner_(context, checkpoints_, [this](const WorkerJob& job, const Subtree& subtree) {
        const SharedBlock partial = Combiner::find_partial(job, subtree);
        return partial != nullptr ? partial : checkpoints_.find_partial(job, subtree);
      }) {}

void Worker::handle_commands(const std::string& node_id, CoordinatorId coordinator_id,
                             const wire::Commands& commands,
                             std::shared_ptr<const JobDescription> local_description) {
  if (commands.has_open_session()) {
    open_session(node_id, coordinator_id, commands, std::move(local_description));
  }
  const auto entry = jobs_by_coordinator_.find(coordinator_id);
  const JobPointer job = entry == jobs_by_coordinator_.end() ? nullptr : entry->second;
  const bool is_current = job && job->coordinator_id == coordinator_id;
  const bool is_open =
      is_current && job->is_session_open && job->session_id == commands.session_id();
  if (is_current && commands.ending() == wire::Commands::DISCARD_PARTIALS) {
    erase_job(job);
  } else if (is_current && commands.ending() == wire::Commands::KEEP_ROOTS) {
    complete_job(job);
  } else if (is_open && commands.ending() == wire::Commands::KEEP_PARTIALS) {
    suspend_session(*job);
  } else if (is_open) {
    job->contact_time = context_.now;
    job->completed_fraction = commands.completed_fraction();
    for (const wire::Command& command : commands.commands()) {
      submit_command(job, command);
    }
  } else if (commands.ending() == wire::Commands::NONE) {
    send_session_state(node_id, coordinator_id, commands.session_id(),
                       job && !is_current ? wire::Report::SUPERSEDED : wire::Report::LOST);
  }
}

void Worker::handle_frame(const std::string& node_id, CoordinatorId coordinator_id,
                          const wire::Frame& header, Block frame) {
  const JobPointer job = find_open_job(coordinator_id);
  if (!job) {
    return;
  }
  job->unreported_received_bytes += node_id == context_.options.node_id ? 0 : frame.size();
  if (header.has_partial()) {
    combiner_.receive_partial(job, header.partial(), std::move(frame));
  } else if (job->attached_work_ids.contains(header.execution_id())) {
    runner_.receive_frame(*job, header, std::move(frame));
  } else {
    checkpoints_.receive_partial(*job, header.execution_id(), std::move(frame));
  }
}

void Worker::handle_credit(CoordinatorId coordinator_id, const wire::Credit& credit) {
  if (const JobPointer job = find_open_job(coordinator_id)) {
    runner_.add_credit(*job, credit);
  }
}

void Worker::handle_job_prepared(const std::string& job_id,
                                 Result<std::shared_ptr<const JobDescription>> description) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end() || !entry->second->is_preparing) {
    return;
  }
  const JobPointer job = entry->second;
  if (std::exchange(job->is_preparation_outdated, false)) {
    context_.host.prepare_job(job->identity, job->coordinator_node_id);
    return;
  }
  job->is_preparing = false;
  if (description) {
    job->description = *std::move(description);
    job->is_description_outdated = false;
    for (const wire::Command& command : std::exchange(job->deferred_commands, {})) {
      submit_command(job, command);
    }
  } else if (description.error().code == ErrorCode::unavailable) {
    abort_session(*job);
  } else {
    job->report_job_failure(description.error());
  }
}

void Worker::handle_merge_finished(WorkId work_id, Result<Block> parent) {
  runner_.has_merge(work_id) ? runner_.finish_merge(work_id, std::move(parent))
                             : combiner_.finish_merge(work_id, std::move(parent));
}

void Worker::handle_disconnect(const std::string& node_id) {
  for (const auto& [job_id, job] : jobs_) {
    if (job->coordinator_node_id == node_id) {
      abort_session(*job);
    }
  }
  runner_.handle_disconnect(node_id);
}

void Worker::handle_ping(const std::string& node_id, Time ping_interval) {
  ping_deadlines_by_node_[node_id] =
      context_.now + 2 * std::max<Time>(ping_interval, context_.options.tuning.heartbeat_timeout);
}

void Worker::handle_tick() {
  has_stalled_disk_ = context_.host.has_stalled_disk();
  saturated_fraction_ +=
      kSaturationSampleWeight * ((context_.host.is_cpu_saturated() ? 1 : 0) - saturated_fraction_);
  sample_link();
  runner_.handle_tick();
  runner_.get_scans().handle_tick();
  for (const auto& [job_id, job] : jobs_) {
    if (job->report.count_tick()) {
      reporting_coordinator_ids_.push_back(job->coordinator_id);
    }
  }
  if (context_.now - expiry_check_time_ < context_.options.tuning.heartbeat_timeout) {
    return;
  }
  expiry_check_time_ = context_.now;
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    const JobPointer job = (entry++)->second;
    const Time idle_time = context_.now - job->contact_time;
    if (checkpoint_writer_.is_snapshot_due(*job)) {
      save_snapshot(*job);
    }
    if (job->is_session_open) {
      if (idle_time > context_.options.tuning.session_timeout) {
        abort_session(*job);
      } else if (combiner_.is_blocking_other_job(*job)) {
        job->add_event().set_is_combine_pool_contended(true);
      }
    } else if (idle_time > context_.options.orphan_timeout ||
               (job->orphan_work_ids.empty() && !checkpoints_.has_partials(*job))) {
      erase_job(job, /*keeps_archive=*/true);
    } else if (idle_time > context_.options.tuning.plan_retention_time) {
      // Queued queries may wait for the plan's memory. The next session prepares the job again.
      runner_.discard_stalled_orphans(*job);
      if (job->running_count == 0) {
        job->description.reset();
      }
    }
  }
  std::erase_if(groups_, [](const auto& entry) { return entry.second.use_count() == 1; });
  std::erase_if(usage_by_user_, [&](const auto& entry) {
    return entry.second.use_count() == 1 &&
           entry.second->slots.get_priority_value(context_.now) < kNegligibleUsage;
  });
}

void Worker::discard_jobs(const std::function<bool(const JobIdentity&)>& is_selected) {
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    if (const JobPointer job = (entry++)->second; is_selected(*job->identity)) {
      erase_job(job);
    }
  }
}

void Worker::retain_jobs(const std::function<bool(const JobIdentity&)>& is_selected) {
  for (const auto& [job_id, job] : jobs_) {
    if (!job->is_session_open && is_selected(*job->identity)) {
      job->contact_time = context_.now;
    }
  }
}

void Worker::flush() {
  combiner_.grant_slots();
  runner_.start_queued_executions();
  lend_idle_memory();
  runner_.send_partials();
  for (const CoordinatorId coordinator_id : reporting_coordinator_ids_) {
    if (const JobPointer job = find_open_job(coordinator_id); job && job->report.is_due()) {
      send_report(*job);
    }
  }
  reporting_coordinator_ids_.clear();
}

wire::NodeLoad Worker::get_load() const {
  wire::NodeLoad load;
  load.set_scan_job_count(runner_.get_scan_job_count());
  load.set_leading_job_bytes(runner_.get_scans().get_leading_job_bytes());
  load.set_has_free_slot(runner_.has_free_slot());
  load.set_is_cpu_saturated(saturated_fraction_ > kMinSaturatedFraction);
  load.set_has_stalled_disk(has_stalled_disk_);
  if (link_load_) {
    load.set_link_kilobytes_per_second(
        static_cast<std::uint32_t>(link_load_->bytes_per_second / 1e3));
    load.set_link_busy_percent(static_cast<std::uint32_t>(100 * link_load_->busy_fraction));
    load.set_storage_thread_count(context_.options.cpu_permit_count);
  }
  return load;
}

void Worker::add_metrics(SchedulerMetrics& metrics) const {
  runner_.add_metrics(metrics);
  metrics.combine_pool_used_bytes = combiner_.get_used_bytes();
  metrics.checkpoint_pool_used_bytes = checkpoints_.get_used_bytes();
  metrics.participating_job_count = jobs_.size();
}

Worker::JobPointer Worker::find_open_job(CoordinatorId coordinator_id) const {
  const auto entry = jobs_by_coordinator_.find(coordinator_id);
  const bool is_open = entry != jobs_by_coordinator_.end() && entry->second->is_session_open &&
                       entry->second->coordinator_id == coordinator_id;
  return is_open ? entry->second : nullptr;
}

Worker::JobPointer Worker::find_or_add_job(const wire::OpenSession& request) {
  JobPointer& job = jobs_[request.job_id()];
  if (!job) {
    job = std::make_shared<WorkerJob>();
    job->reporting_coordinator_ids = &reporting_coordinator_ids_;
    job->identity = make_job_identity(request);
    std::shared_ptr<ResourceUsage>& usage = usage_by_user_[request.user()];
    job->user_usage = usage = usage ? usage : std::make_shared<ResourceUsage>();
    job->group = std::make_shared<JobGroup>();
    if (!request.group_id().empty()) {
      job->group =
          groups_.try_emplace({request.user(), request.group_id()}, job->group).first->second;
    }
  }
  return job;
}

void Worker::open_session(const std::string& node_id, CoordinatorId coordinator_id,
                          const wire::Commands& commands,
                          std::shared_ptr<const JobDescription> local_description) {
  const wire::OpenSession& request = commands.open_session();
  const JobPointer job = find_or_add_job(request);
  const bool is_new_coordinator = jobs_by_coordinator_.emplace(coordinator_id, job).second;
  if (is_new_coordinator) {
    job->coordinator_ids.push_back(coordinator_id);
  }
  const bool is_latest = is_new_coordinator ? request.is_resumed() || !job->is_resumed
                                            : coordinator_id == job->coordinator_id &&
                                                  commands.session_id() > job->session_id;
  if (!is_latest) {
    return;
  }
  if (is_new_coordinator && job->is_session_open) {
    send_session_state(job->coordinator_node_id, job->coordinator_id, job->session_id,
                       wire::Report::SUPERSEDED);
  }
  close_session(*job, StopMode::keep_partials);
  job->coordinator_id = coordinator_id;
  job->coordinator_node_id = node_id;
  job->ping_deadline = &ping_deadlines_by_node_[node_id];
  job->is_resumed = request.is_resumed();
  job->group->start_time =
      std::min<Time>(job->group->start_time,
                     context_.now - std::chrono::microseconds(request.job_age_microseconds()));
  job->session_id = commands.session_id();
  job->is_session_open = true;
  job->is_batched = request.is_batched();
  job->report = {};
  job->request_flush();
  report_partials(*job);
  for (const auto& [leaf, work_id] : job->orphan_work_ids) {
    encode_subtree(leaf, *job->add_event().mutable_orphan());
  }
  if (request.specification() != job->identity->specification) {
    // The same computation can have another placement, or read merged tail shards.
    job->identity = make_job_identity(request);
    job->is_description_outdated = true;
    job->is_preparation_outdated = job->is_preparing;
  }
  if (local_description) {
    job->description = std::move(local_description);
    job->is_preparing = job->is_preparation_outdated = job->is_description_outdated = false;
  } else if (request.should_prepare() && !has_current_description(*job) &&
             !std::exchange(job->is_preparing, true)) {
    context_.host.prepare_job(job->identity, node_id);
  }
}

void Worker::close_session(WorkerJob& job, StopMode mode) {
  job.is_session_open = false;
  job.contact_time = context_.now;
  job.deferred_commands.clear();
  runner_.get_scans().remove_job(job);
  runner_.cancel_archived_transfers(job);
  while (!job.attached_work_ids.empty()) {
    runner_.detach_execution(job, job.attached_work_ids.begin()->first);
  }
  checkpoints_.release_executions(job);
  combiner_.close_segments(job, mode == StopMode::keep_partials ? &checkpoints_ : nullptr);
}

void Worker::suspend_session(WorkerJob& job) {
  job.is_session_open = false;
  save_snapshot(job);
  close_session(job, StopMode::keep_partials);
}

void Worker::save_snapshot(const WorkerJob& job) {
  if (job.is_small()) {
    return;
  }
  PartialSnapshot partials;
  PartialSnapshot closed_roots;
  for (const auto& [segment_id, segment] : job.segments) {
    partials.insert(segment.partials.begin(), segment.partials.end());
  }
  checkpoints_.list_partials(job, partials, closed_roots);
  runner_.list_orphan_partials(job, partials);
  // The client of a running job receives most closed segments.
  for (const auto& [root, partial] : closed_roots) {
    partials.emplace(root, job.is_session_open ? nullptr : partial);
  }
  checkpoint_writer_.save_snapshot(job, partials);
}

void Worker::report_partials(WorkerJob& job) {
  PartialSnapshot partials;
  checkpoints_.list_partials(job, partials, /*closed_roots=*/partials);
  for (const Subtree& subtree : checkpoint_writer_.open_job(job)) {
    partials.emplace(subtree, nullptr);
  }
  for (const auto& [subtree, partial] : partials) {
    encode_subtree(subtree, *job.add_event().mutable_saved_partial());
  }
  if (!has_stalled_disk_) {
    for (const Subtree& root : checkpoint_writer_.open_cached_roots(job)) {
      encode_subtree(root, *job.add_event().mutable_cached_root());
    }
  }
}

void Worker::abort_session(WorkerJob& job) {
  if (job.is_session_open) {
    suspend_session(job);
    send_session_state(job.coordinator_node_id, job.coordinator_id, job.session_id,
                       wire::Report::LOST);
  }
}

void Worker::close_segment(WorkerJob& job, std::int64_t segment_id) {
  if (const auto entry = job.segments.find(segment_id); entry != job.segments.end()) {
    const Subtree root{segment_id, 0, entry->second.tree.get_task_count()};
    if (SharedBlock partial = Combiner::find_partial(job, root)) {
      checkpoints_.save_closed_root(job, root, std::move(partial), entry->second.slot_bytes);
    }
  }
  combiner_.close_segment(job, segment_id);
}

void Worker::discard_open_work(WorkerJob& job) {
  close_session(job, StopMode::discard_partials);
  while (!job.orphan_work_ids.empty()) {
    runner_.discard_orphans(job, Subtree(job.orphan_work_ids.begin()->first));
  }
  checkpoints_.discard_partials(job);
}

void Worker::complete_job(const JobPointer& job) {
  while (!job->segments.empty()) {
    close_segment(*job, job->segments.begin()->first);
  }
  discard_open_work(*job);
  PartialSnapshot roots;
  checkpoints_.list_partials(*job, roots, /*closed_roots=*/roots);
  checkpoint_writer_.complete_job(*job, roots);
  // A new request may reuse the id of a complete job.
  job->is_resumed = false;
  if (!checkpoints_.has_partials(*job)) {
    erase_job(job);
  } else if (job->running_count == 0) {
    job->description.reset();
  }
}

void Worker::erase_job(const JobPointer& job, bool keeps_archive) {
  checkpoint_writer_.erase_job(*job, keeps_archive);
  discard_open_work(*job);
  checkpoints_.discard_job(*job);
  for (const CoordinatorId coordinator_id : job->coordinator_ids) {
    jobs_by_coordinator_.erase(coordinator_id);
  }
  jobs_.erase(job->identity->job_id);
}

void Worker::submit_command(const JobPointer& job, const wire::Command& command) {
  if (has_current_description(*job) && job->deferred_commands.empty()) {
    const auto run = [&] { run_command(job, command); };
    if (!command.has_start_execution() && !command.has_open_segment()) {
      run();
      return;
    }
    if (job->description->run_with_plan(std::cref(run))) {
      return;
    }
  }
  job->deferred_commands.push_back(command);
  if (!std::exchange(job->is_preparing, true)) {
    context_.host.prepare_job(job->identity, job->coordinator_node_id);
  }
}

void Worker::run_command(const JobPointer& job, const wire::Command& command) {
  if (!is_valid_command(*job->description, command)) {
    job->report_job_failure({ErrorCode::internal,
                             fmt::format("node '{}' received a command outside its plan of the job",
                                         context_.options.node_id)});
    return;
  }
  switch (command.kind_case()) {
    case wire::Command::kStartExecution:
      start_execution(job, command.start_execution());
      break;
    case wire::Command::kReleaseExecutionId:
      runner_.release_execution(*job, command.release_execution_id());
      checkpoints_.release_execution(*job, command.release_execution_id());
      break;
    case wire::Command::kDetachExecutionId:
      runner_.detach_execution(*job, command.detach_execution_id());
      break;
    case wire::Command::kCredit:
      runner_.add_credit(*job, command.credit());
      break;
    case wire::Command::kOpenSegment:
      combiner_.open_segment(job, command.open_segment());
      break;
    case wire::Command::kCloseSegmentId:
      close_segment(*job, command.close_segment_id());
      break;
    case wire::Command::kDiscardPartial:
      runner_.discard_orphans(*job, decode_subtree(command.discard_partial()));
      checkpoints_.discard_partial(*job, decode_subtree(command.discard_partial()));
      checkpoint_writer_.discard_partial(*job, decode_subtree(command.discard_partial()));
      break;
    case wire::Command::kDeclinedScan:
      runner_.get_scans().decline_offer(
          decode_scan_key(command.declined_scan(), job->get_profile()), *job);
      break;
    case wire::Command::KIND_NOT_SET:
      break;
  }
}

void Worker::start_execution(const JobPointer& job, const wire::StartExecution& command) {
  const Subtree subtree = decode_subtree(command.subtree());
  if (command.input() == static_cast<unsigned>(WorkInput::root_partial)) {
    if (const SharedBlock root = Combiner::find_partial(*job, subtree)) {
      checkpoint_writer_.cache_root(*job, subtree, root);
    }
  }
  if (command.action() == wire::StartExecution::SAVE_PARTIAL) {
    checkpoints_.start_execution(*job, command.execution_id(), subtree);
  } else if (command.action() == wire::StartExecution::SEND_PARTIAL &&
             checkpoint_writer_.has_partial(*job, subtree) &&
             !Combiner::find_partial(*job, subtree) && !checkpoints_.find_partial(*job, subtree)) {
    runner_.start_archived_transfer(job, command);
  } else {
    runner_.start_execution(job, command);
  }
}

void Worker::send_session_state(const std::string& node_id, CoordinatorId coordinator_id,
                                std::uint64_t session_id, wire::Report::SessionState state) {
  wire::Envelope envelope;
  envelope.set_coordinator_id(coordinator_id);
  envelope.mutable_report()->set_session_id(session_id);
  envelope.mutable_report()->set_session_state(state);
  context_.send_envelope(node_id, std::move(envelope));
}

void Worker::lend_idle_memory() {
  SchedulerMetrics metrics;
  add_metrics(metrics);
  const std::size_t pool_bytes =
      context_.options.work_pool_bytes + context_.options.combine_pool_bytes;
  const std::size_t used_bytes = metrics.work_pool_used_bytes + metrics.combine_pool_used_bytes;
  const std::size_t taken_bytes =
      context_.host.lend_memory(pool_bytes - std::min(pool_bytes, used_bytes));
  checkpoints_.set_limit_bytes(context_.options.checkpoint_pool_bytes - taken_bytes);
}

void Worker::sample_link() {
  const Time interval = context_.now - std::exchange(link_sample_time_, context_.now);
  if (const std::optional<LinkSample> sample = context_.host.sample_link()) {
    link_load_ = link_load_.value_or(LinkLoad());
    link_load_->add_sample(*sample, std::max<Time>(interval, context_.options.tick_interval));
  }
}

void Worker::send_report(WorkerJob& job) {
  wire::Envelope envelope;
  envelope.set_coordinator_id(job.coordinator_id);
  wire::Report& report = *envelope.mutable_report();
  job.report.move_message_to(report);
  report.set_session_id(job.session_id);
  report.set_received_bytes(std::exchange(job.unreported_received_bytes, 0));
  *report.mutable_load() = get_load();
  context_.send_envelope(job.coordinator_node_id, std::move(envelope));
}

}  // namespace nearcut::schedule
