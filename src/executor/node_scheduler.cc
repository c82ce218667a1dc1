#include "executor/node_scheduler.h"

#include "base/log.h"
#include "disk/disk_set.h"
#include "executor/capacity.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"
#include "memory/block_statistics.h"
#include "replica/peer_status_table.h"

namespace nearcut {
namespace {

/// Work beyond the CPU permits, which waits for input while other work computes.
constexpr std::size_t kWorkSlotsPerDisk = 2;

SchedulerOptions make_scheduler_options(const NodeContext& context) {
  const QueryPools pools = compute_query_pools(context.self);
  const std::size_t disk_count = context.config.data_directories.size();
  return {
      .node_id = context.self.id,
      .cpu_permit_count = static_cast<std::size_t>(context.config.worker_threads),
      .work_slot_count = context.config.worker_threads + kWorkSlotsPerDisk * disk_count,
      .disk_count = disk_count,
      .work_pool_bytes = pools.work_bytes,
      .combine_pool_bytes = pools.combine_bytes,
      .checkpoint_pool_bytes = pools.checkpoint_bytes,
      .result_pool_bytes = pools.result_bytes,
      .max_large_job_count = static_cast<std::size_t>(compute_max_large_job_count(context.config)),
      .unreadable_timeout = context.config.unreadable_timeout};
}

/// A storage node coordinates no jobs, and its sample_link() needs the network thread.
bool has_scheduler_thread(const NodeContext& context) {
  return context.self.role == NodeRole::compute && context.config.worker_threads > 1;
}

}  // namespace

NodeScheduler::NodeScheduler(NodeContext& context, DataService& data, PlanService& plans)
    : context_(context),
      data_(data),
      plans_(plans),
      peer_statuses_(data.get_peer_statuses()),
      scheduler_(context.loop, make_scheduler_options(context), *this,
                 has_scheduler_thread(context)),
      executor_(context.config, scheduler_, data),
      prefetcher_(scheduler_, data),
      checkpoints_(scheduler_, data.get_local_partial_store()),
      tick_timer_(context.loop) {
  context.transport.set_handler(kSchedulerMessage, [this](IncomingMessage message) {
    scheduler_.post_input([message = std::move(message)](Scheduler& scheduler) mutable {
      scheduler.handle_message(message.sender, message.header, std::move(message.payload));
    });
  });
  context.transport.set_handler(kDiscardJob, std::bind_front(&NodeScheduler::handle_discard, this));
  context.rpc.set_handler(kGetNodeProfile, [this](IncomingMessage request, Rpc::Responder respond) {
    scheduler_.post_input(
        [this, request = std::move(request), respond = std::move(respond)](Scheduler&) {
          respond(executor_.get_activity_monitor().serve_profile(request));
        });
  });
  context.transport.add_connection_lost_handler([this](const NodeId& node_id) {
    scheduler_.post_input(
        [node_id](Scheduler& scheduler) { scheduler.handle_disconnect(node_id); });
  });
}

void NodeScheduler::start_ticks() {
  tick_timer_.run_every(SchedulerOptions().tick_interval, [this] { handle_tick(); });
}

void NodeScheduler::stop_work() {
  tick_timer_.cancel();
  scheduler_.stop_own_thread();
  scheduler_.apply_input([this](Scheduler&) { executor_.cancel_all_work(); });
  executor_.join_threads();
  prefetcher_.stop_prefetches();
  checkpoints_.stop_loads();
}

void NodeScheduler::start_job(JobRequest request, std::shared_ptr<JobChannel> channel) {
  storage_connections_.record_query();
  scheduler_.post_input([this, request = std::move(request),
                         channel = std::move(channel)](Scheduler& scheduler) mutable {
    channels_[request.coordinator_id] = std::move(channel);
    if (!request.identity.is_small) {
      large_coordinator_ids_.insert(request.coordinator_id);
    }
    scheduler.start_job(std::move(request));
  });
}

void NodeScheduler::release_result_frame(CoordinatorId coordinator_id) {
  scheduler_.post_input([coordinator_id](Scheduler& scheduler) {
    scheduler.handle_result_frame_released(coordinator_id);
  });
}

JobStatistics NodeScheduler::get_job_statistics(CoordinatorId coordinator_id) {
  std::optional<JobStatistics> statistics;
  scheduler_.apply_input(
      [&](Scheduler& scheduler) { statistics = scheduler.get_job_statistics(coordinator_id); });
  return std::move(statistics).value_or(JobStatistics{});
}

void NodeScheduler::stop_job(CoordinatorId coordinator_id, StopMode mode) {
  scheduler_.post_input([this, coordinator_id, mode](Scheduler& scheduler) {
    channels_.extract(coordinator_id).mapped()->discard_events();
    large_coordinator_ids_.erase(coordinator_id);
    scheduler.stop_job(coordinator_id, mode);
  });
}

void NodeScheduler::broadcast_discard(const JobKey& key) {
  context_.loop.post([this, header = encode_job_selector(key)] {
    const auto members = context_.membership.get_members();
    for (const Member& member : *members) {
      context_.transport.send(member.id, {kDiscardJob, header});
    }
  });
}

void NodeScheduler::handle_discard(const IncomingMessage& message) {
  scheduler_.post_input([this, selector = parse_header<query_wire::JobSelector>(message),
                         is_selected = decode_job_selector(message)](Scheduler& scheduler) {
    scheduler.discard_jobs(is_selected);
    if (selector) {
      checkpoints_.remove_job({selector->user_name(), selector->job_id()});
    }
  });
}

SchedulerMetrics NodeScheduler::get_metrics() const {
  const std::scoped_lock lock(metrics_mutex_);
  return metrics_;
}

void NodeScheduler::handle_tick() {
  executor_.get_cpu_scheduler().end_time_slice();
  storage_connections_.handle_tick();
  // The failure detector takes a missed tick for a stall of this node, not of its peers.
  if (is_tick_pending_.exchange(true)) {
    return;
  }
  scheduler_.post_input([this, peer_ids = context_.transport.take_transferring_peers(),
                         cpu_time = get_thread_cpu_time()](Scheduler& scheduler) {
    for (const NodeId& node_id : peer_ids) {
      scheduler.handle_transfer_progress(node_id);
    }
    scheduler.handle_tick();
    peer_statuses_.exchange_with_detector(std::bind_front(&Scheduler::observe_peer, &scheduler));
    update_metrics(scheduler.get_metrics(), cpu_time);
    scheduler_.select_thread(/*uses_own_thread=*/!large_coordinator_ids_.empty());
    is_tick_pending_ = false;
  });
}

void NodeScheduler::update_metrics(const SchedulerMetrics& metrics,
                                   std::chrono::nanoseconds network_cpu_time) {
  executor_.sample_activity(/*has_queued_work=*/metrics.queued_work_count > 0,
                            /*is_prefetching=*/prefetcher_.is_waiting_for_disk(),
                            scheduler_.update_cpu_time(network_cpu_time));
  const bool is_busy = executor_.has_active_large_work() || prefetcher_.is_waiting_for_disk();
  query_work_ = is_busy ? context_.background_pacer.begin_query_work() : nullptr;
  const std::scoped_lock lock(metrics_mutex_);
  metrics_ = metrics;
  const std::size_t block_bytes = take_peak_block_bytes();
  if (metrics_.participating_job_count + metrics_.coordinated_job_count > 0) {
    peak_block_bytes_ = std::max(peak_block_bytes_.load(), block_bytes);
  }
}

std::chrono::nanoseconds NodeScheduler::get_time() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

bool NodeScheduler::is_cpu_saturated() { return executor_.get_cpu_scheduler().is_saturated(); }

std::size_t NodeScheduler::get_disk_waiter_count() {
  return executor_.get_cpu_scheduler().get_disk_waiter_count();
}

bool NodeScheduler::has_stalled_disk() {
  // Either way, the other replicas should run this node's tasks.
  return context_.self.role == NodeRole::storage &&
         (context_.disks.has_stalled_reads() || data_.is_refilling());
}

std::optional<LinkSample> NodeScheduler::sample_link() {
  if (context_.self.role != NodeRole::storage) {
    return std::nullopt;
  }
  LinkSample link;
  for (const auto& [node_id, sample] : context_.transport.sample_connections()) {
    const auto member = context_.membership.find_member(node_id);
    if (member && member->role == NodeRole::compute) {
      link.sent_bytes += static_cast<double>(sample.acknowledged_bytes);
      // A paused or unreachable receiver says nothing about the link's rate.
      link.is_busy |= (sample.has_unsent_bytes || sample.has_bytes_in_flight) &&
                      sample.acknowledged_bytes > 0 && !sample.is_receiver_limited;
    }
  }
  return link;
}

std::size_t NodeScheduler::lend_memory(std::size_t idle_bytes) {
  NodeMemory& memory = context_.memory;
  // The rest covers what new work allocates before the caches have shrunk.
  memory.cache.set_limit_bytes(idle_bytes / 4 * 3);
  const auto get_reserved_bytes = [](const MemoryBudget& budget) {
    return budget.get_limit_bytes() - budget.get_available_bytes();
  };
  return get_reserved_bytes(memory.pinned_cache) + get_reserved_bytes(memory.cache_index);
}

void NodeScheduler::send_message(const std::string& node_id, std::string message) {
  context_.transport.send(node_id, {kSchedulerMessage, std::move(message)});
}

void NodeScheduler::send_payload(const std::string& node_id, std::string message,
                                 std::shared_ptr<const Block> payload, SendToken token) {
  const auto on_sent = [this, token,
                        query_work = token.is_small ? nullptr
                                                    : context_.background_pacer.begin_query_work()](
                           const Status&) {
    scheduler_.post_input([token](Scheduler& scheduler) { scheduler.handle_payload_sent(token); });
  };
  context_.transport.send(node_id,
                          {kSchedulerMessage, std::move(message), std::move(payload),
                           token.is_small ? Lane::interactive : Lane::bulk},
                          on_sent);
}

void NodeScheduler::prepare_job(std::shared_ptr<const JobIdentity> identity,
                                const std::string& coordinator_node_id) {
  if (auto job = plans_.find_rebuilt_plan(*identity); job && !job->is_temporary) {
    scheduler_.post_input([job_id = identity->job_id, job = std::move(job)](Scheduler& scheduler) {
      scheduler.handle_job_prepared(job_id, job);
    });
    return;
  }
  const auto on_planned = [this, job_id = identity->job_id, requester = std::weak_ptr(identity)](
                              const PlanService::RebuildResult& job) {
    // A short query can end before a node that got none of its tasks has derived the plan.
    if (!job && !requester.expired()) {
      log_warning("job_id={}: cannot derive the plan: {}", job_id, job.error().message);
    }
    const auto input = [job_id, job](Scheduler& scheduler) {
      scheduler.handle_job_prepared(job_id, job);
    };
    // Any other plan is dropped when this function returns.
    if (job && dynamic_cast<const PreparedJob*>(job->get()) != nullptr) {
      scheduler_.post_input(input);
    } else {
      scheduler_.apply_input(input);
    }
  };
  plans_.rebuild_plan(identity, coordinator_node_id, on_planned);
}

void NodeScheduler::cancel_work(WorkId work_id) {
  if (RunningWork* work = executor_.find_work(work_id)) {
    work->cancel_work();
  }
}

void NodeScheduler::push_input_frame(WorkId work_id, Block frame) {
  if (RunningWork* work = executor_.find_work(work_id)) {
    work->push_input_frame(std::move(frame));
  }
}

void NodeScheduler::resume_work(WorkId work_id) {
  if (RunningWork* work = executor_.find_work(work_id)) {
    work->permit_output_frame();
  }
}

void NodeScheduler::deliver_result_frame(CoordinatorId coordinator_id, Block frame) {
  channels_.at(coordinator_id)->push_event(std::move(frame));
}

void NodeScheduler::log_event(const std::string& message) { log_info("{}", message); }

void NodeScheduler::finish_job(CoordinatorId coordinator_id, JobOutcome outcome) {
  if (!outcome.status && outcome.status.error().code == ErrorCode::unavailable) {
    log_info("a client must reconnect: {}", outcome.status.error().message);
  }
  channels_.at(coordinator_id)->push_event(std::move(outcome));
}

}  // namespace nearcut
