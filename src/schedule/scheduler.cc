#include "schedule/scheduler.h"

#include <algorithm>
#include <array>
#include <map>

#include "schedule/coordinator/coordinator.h"
#include "schedule/worker/worker.h"

namespace nearcut {

using schedule::Coordinator;
using std::chrono::milliseconds;
namespace wire = schedule::wire;

/// Routes messages between the host, the node's coordinators and its worker.
class Scheduler::Implementation {
 public:
  Implementation(SchedulerOptions options, SchedulerHost& host)
      : context_(std::move(options), host),
        result_pool_{schedule::MemoryPool(context_.options.result_pool_bytes)},
        link_queue_(context_),
        worker_(context_) {}

  /// Reads the clock for one input.
  Implementation& begin_input() {
    context_.now = context_.host.get_time();
    return *this;
  }

  /// Returns the worker for an input, which its next flush acts on.
  schedule::Worker& get_worker() {
    has_worker_input_ = true;
    return worker_;
  }

  PeerStatus observe_peer(const std::string& node_id, const PeerObservation& observation) {
    return context_.peers.observe_peer(node_id, observation, context_.now);
  }

  void handle_transfer_progress(const std::string& node_id) {
    context_.peers.record_payload(node_id, context_.now);
  }

  Coordinator* find_coordinator(CoordinatorId coordinator_id) {
    const auto entry = coordinators_.find(coordinator_id);
    return entry == coordinators_.end() ? nullptr : &entry->second;
  }

  void start_job(JobRequest request) {
    const CoordinatorId coordinator_id = request.coordinator_id;
    coordinators_.try_emplace(coordinator_id, context_, std::move(request), result_pool_,
                              link_queue_);
  }

  void stop_job(CoordinatorId coordinator_id, StopMode mode) {
    // A failed job has already decided what its workers keep.
    if (Coordinator* coordinator = find_coordinator(coordinator_id);
        coordinator != nullptr && !coordinator->is_failed()) {
      coordinator->close_sessions(mode);
    }
    coordinators_.erase(coordinator_id);
  }

  void handle_envelope(const std::string& node_id, const wire::Envelope& envelope, Block payload) {
    const CoordinatorId coordinator_id = envelope.coordinator_id();
    Coordinator* coordinator = find_coordinator(coordinator_id);
    if (!payload.empty()) {
      handle_transfer_progress(node_id);
    }
    if (envelope.has_ping_interval_milliseconds()) {
      const milliseconds ping_interval(envelope.ping_interval_milliseconds());
      worker_.handle_ping(node_id, ping_interval);
      context_.peers.record_ping(ping_interval, context_.now);
      wire::Envelope reply;
      *reply.mutable_pong() = worker_.get_load();
      link_queue_.read_tags(node_id, envelope);
      link_queue_.write_relayed_tags(node_id, reply);
      context_.send_envelope(node_id, std::move(reply));
    } else if (envelope.has_pong()) {
      context_.peers.record_pong(node_id, context_.now);
      record_load(node_id, envelope.pong());
      link_queue_.read_tags(node_id, envelope);
    } else if (envelope.has_relayed_ping()) {
      handle_relayed_ping(envelope);
    } else if (envelope.has_commands()) {
      get_worker().handle_commands(
          node_id, coordinator_id, envelope.commands(),
          coordinator != nullptr ? coordinator->get_context().request.description : nullptr);
    } else if (envelope.has_worker_frame()) {
      get_worker().handle_frame(node_id, coordinator_id, envelope.worker_frame(),
                                std::move(payload));
    } else if (envelope.has_credit()) {
      get_worker().handle_credit(coordinator_id, envelope.credit());
    } else if (envelope.has_report()) {
      handle_report(node_id, envelope.report(), coordinator);
    } else if (envelope.has_result_frame() && coordinator != nullptr) {
      coordinator->handle_result_frame(node_id, envelope.result_frame(), std::move(payload));
    }
  }

  void handle_disconnect(const std::string& node_id) {
    context_.peers.record_disconnect(node_id, context_.now);
    get_worker().handle_disconnect(node_id);
    for (auto& [coordinator_id, coordinator] : coordinators_) {
      coordinator.handle_disconnect(node_id);
    }
  }

  void handle_tick() {
    for (const std::string& node_id : context_.peers.handle_tick(context_.now)) {
      wire::Envelope envelope;
      envelope.set_ping_interval_milliseconds(context_.peers.get_ping_interval() / milliseconds(1));
      link_queue_.write_own_tags(envelope);
      context_.send_envelope(node_id, std::move(envelope));
    }
    get_worker().handle_tick();
    context_.link.handle_tick(context_.now);
    record_load(context_.options.node_id, worker_.get_load());
    const bool has_contention_begun = link_queue_.handle_tick();
    for (auto& [coordinator_id, coordinator] : coordinators_) {
      if (has_contention_begun) {
        coordinator.handle_link_contention();
      }
      coordinator.handle_tick();
    }
  }

  void flush() {
    do {
      deliver_local_messages();
      if (std::exchange(has_worker_input_, false)) {
        worker_.flush();
      }
      deliver_local_messages();
      flush_coordinators();
    } while (!context_.local_messages.empty() || has_worker_input_);
  }

  SchedulerMetrics get_metrics() const {
    SchedulerMetrics metrics{.result_pool_used_bytes = result_pool_.memory.get_used_bytes(),
                             .coordinated_job_count = coordinators_.size(),
                             .suspected_peer_count = context_.peers.get_suspected_count(),
                             .link = context_.link.get_estimate()};
    worker_.add_metrics(metrics);
    return metrics;
  }

 private:
  void handle_report(const std::string& node_id, const wire::Report& report,
                     Coordinator* coordinator) {
    context_.peers.record_response(node_id, context_.now);
    if (coordinator == nullptr) {
      return;
    }
    if (report.has_load()) {
      record_load(node_id, report.load());
    }
    coordinator->handle_report(node_id, report);
  }

  void handle_relayed_ping(wire::Envelope envelope) {
    auto& route = *envelope.mutable_relayed_ping()->mutable_route_node_ids();
    if (route.empty()) {
      context_.peers.record_relayed_answer(envelope.relayed_ping().target_node_id(), context_.now);
      return;
    }
    const std::string next_node_id = *route.rbegin();
    route.RemoveLast();
    context_.send_envelope(next_node_id, std::move(envelope));
  }

  void record_load(const std::string& node_id, const wire::NodeLoad& load) {
    context_.peers.record_load(node_id, {.has_free_slot = load.has_free_slot(),
                                         .is_cpu_saturated = load.is_cpu_saturated(),
                                         .has_concurrent_scans = load.scan_job_count() > 1,
                                         .leading_job_bytes = load.leading_job_bytes()});
    context_.peers.record_disk_state(node_id, load.has_stalled_disk());
    if (load.storage_thread_count() > 0) {
      context_.scan_job_count = load.scan_job_count();
    }
    if (load.storage_thread_count() > 0 && !coordinators_.empty()) {
      context_.link.record_load(
          node_id, {1e3 * load.link_kilobytes_per_second(), load.link_busy_percent() / 100.0},
          load.storage_thread_count(), context_.now);
    }
  }

  void deliver_local_messages() {
    while (!context_.local_messages.empty()) {
      schedule::LocalMessage message = std::move(context_.local_messages.front());
      context_.local_messages.pop_front();
      handle_envelope(
          context_.options.node_id, message.envelope,
          message.payload ? schedule::unshare_block(std::move(message.payload)) : Block());
      if (message.token) {
        get_worker().get_runner().handle_payload_sent(*message.token);
      }
    }
  }

  void flush_coordinators() {
    std::vector<schedule::JobContext*> requesting_jobs;
    for (auto& [coordinator_id, coordinator] : coordinators_) {
      coordinator.advance_job();
      if (!coordinator.is_failed() && coordinator.get_context().results.has_requests()) {
        requesting_jobs.push_back(&coordinator.get_context());
      }
    }
    while (const std::optional<CoordinatorId> coordinator_id = link_queue_.take_next_job()) {
      Coordinator& coordinator = coordinators_.at(*coordinator_id);
      coordinator.handle_link_available();
      coordinator.advance_job();
    }
    // When the result pool is full, the jobs take turns.
    std::ranges::stable_sort(requesting_jobs, {}, [](const schedule::JobContext* job) {
      return std::pair(!job->request.identity.is_small, job->results.get_grant_time());
    });
    for (schedule::JobContext* job : requesting_jobs) {
      job->results.grant_credit();
    }
    for (auto& [coordinator_id, coordinator] : coordinators_) {
      coordinator.get_context().sessions.flush();
    }
  }

  schedule::SchedulerContext context_;
  schedule::ResultPool result_pool_;
  schedule::LinkQueue link_queue_;
  schedule::Worker worker_;
  std::map<CoordinatorId, Coordinator> coordinators_;
  /// False after pings, and after the inputs of coordinators.
  bool has_worker_input_ = false;
};

Scheduler::Scheduler(SchedulerOptions options, SchedulerHost& host)
    : implementation_(std::make_unique<Implementation>(std::move(options), host)) {}

Scheduler::~Scheduler() = default;

void Scheduler::start_job(JobRequest request) {
  implementation_->begin_input().start_job(std::move(request));
}

void Scheduler::stop_job(CoordinatorId coordinator_id, StopMode mode) {
  implementation_->begin_input().stop_job(coordinator_id, mode);
}

void Scheduler::discard_jobs(const std::function<bool(const JobIdentity&)>& is_selected) {
  implementation_->begin_input().get_worker().discard_jobs(is_selected);
}

void Scheduler::retain_jobs(const std::function<bool(const JobIdentity&)>& is_selected) {
  implementation_->begin_input().get_worker().retain_jobs(is_selected);
}

void Scheduler::handle_result_frame_released(CoordinatorId coordinator_id) {
  if (Coordinator* coordinator = implementation_->find_coordinator(coordinator_id)) {
    coordinator->handle_result_frame_released();
  }
}

void Scheduler::handle_message(const std::string& node_id, std::string_view message,
                               Block payload) {
  // On the heap, a task's events would take about 20 allocations.
  alignas(std::max_align_t) std::array<char, 8 * kKibibyte> memory;
  google::protobuf::Arena arena(memory.data(), memory.size());
  wire::Envelope& envelope = *google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  if (envelope.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    implementation_->begin_input().handle_envelope(node_id, envelope, std::move(payload));
  }
}

void Scheduler::handle_disconnect(const std::string& node_id) {
  implementation_->begin_input().handle_disconnect(node_id);
}

void Scheduler::handle_transfer_progress(const std::string& node_id) {
  implementation_->begin_input().handle_transfer_progress(node_id);
}

void Scheduler::handle_work_cached(WorkId work_id) {
  implementation_->begin_input().get_worker().get_runner().handle_work_cached(work_id);
}

void Scheduler::handle_checkpoint_loaded(WorkId work_id, std::optional<Block> partial) {
  implementation_->begin_input().get_worker().get_runner().handle_checkpoint_loaded(
      work_id, std::move(partial));
}

void Scheduler::handle_payload_sent(SendToken token) {
  implementation_->begin_input().get_worker().get_runner().handle_payload_sent(token);
}

void Scheduler::handle_tick() { implementation_->begin_input().handle_tick(); }

PeerStatus Scheduler::observe_peer(const std::string& node_id, const PeerObservation& observation) {
  return implementation_->begin_input().observe_peer(node_id, observation);
}

void Scheduler::handle_job_prepared(const std::string& job_id,
                                    Result<std::shared_ptr<const JobDescription>> description) {
  implementation_->begin_input().get_worker().handle_job_prepared(job_id, std::move(description));
}

void Scheduler::handle_output_frame(WorkId work_id, Block frame) {
  implementation_->begin_input().get_worker().get_runner().handle_output_frame(work_id,
                                                                               std::move(frame));
}

void Scheduler::handle_input_consumed(WorkId work_id) {
  implementation_->begin_input().get_worker().get_runner().handle_input_consumed(work_id);
}

void Scheduler::handle_work_finished(WorkId work_id, WorkOutcome outcome) {
  implementation_->begin_input().get_worker().get_runner().handle_work_finished(work_id, outcome);
}

void Scheduler::handle_scan_prefetched(const ScanKey& key, std::size_t loaded_bytes) {
  implementation_->begin_input().get_worker().get_runner().handle_scan_prefetched(key,
                                                                                  loaded_bytes);
}

void Scheduler::handle_merge_finished(WorkId work_id, Result<Block> parent) {
  implementation_->begin_input().get_worker().handle_merge_finished(work_id, std::move(parent));
}

void Scheduler::flush() { implementation_->begin_input().flush(); }

std::optional<JobStatistics> Scheduler::get_job_statistics(CoordinatorId coordinator_id) const {
  const Coordinator* coordinator = implementation_->find_coordinator(coordinator_id);
  return coordinator != nullptr ? std::optional(coordinator->get_statistics()) : std::nullopt;
}

SchedulerMetrics Scheduler::get_metrics() const { return implementation_->get_metrics(); }

}  // namespace nearcut
