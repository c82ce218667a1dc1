#include "schedule/coordinator/coordinator.h"

#include <algorithm>
#include <array>

#include "schedule/coordinator/statistics.h"

namespace nearcut::schedule {
namespace {

constexpr int kMaxExclusionDoublings = 7;
constexpr int kMaxRelayedPingCount = 8;
/// A gateway that suspects this fraction of its peers is probably cut off. Among hundreds of busy
/// nodes, a few are always late (journal/design/false-suspicion.md).
constexpr double kMinIsolatedFraction = 1.0 / 4;
/// The other replicas take the work of a smaller fraction, which costs less than a reconnection.
constexpr double kMinProbedFraction = 1.0 / 16;

bool is_retriable(ErrorCode code) {
  return code == ErrorCode::unavailable || code == ErrorCode::data_loss ||
         code == ErrorCode::unreadable_segments || code == ErrorCode::not_found ||
         code == ErrorCode::io_error || code == ErrorCode::cancelled;
}

}  // namespace

Coordinator::Coordinator(SchedulerContext& context, JobRequest request, ResultPool& result_pool,
                         LinkQueue& link_queue)
    : job_(context, std::move(request), result_pool, link_queue), segments_(job_) {
  const ChainProfile& profile = job_.description.get_chain_profile();
  job_.statistics.stages.resize(profile.stage_nanoseconds.size());
  job_.statistics.task_counts_by_cut.resize(profile.task_stage_count + 1);
  // Repeating a small query costs less than asking every node for its partials.
  if (job_.request.is_resumed && !job_.request.identity.is_small) {
    phase_ = Phase::discovering;
    for (const auto* node_ids : {&job_.request.storage_node_ids, &job_.request.compute_node_ids}) {
      for (const std::string& node_id : *node_ids) {
        if (Session& session = job_.sessions.get_session(node_id);
            job_.sessions.is_usable(session)) {
          job_.sessions.open_session(session);
        } else {
          session.was_opened = true;
        }
      }
    }
  } else if (job_.model.get_preferred_cut() > 0) {
    job_.sessions.prepare_storage_nodes();
  }
}

void Coordinator::handle_report(const std::string& node_id, const wire::Report& report) {
  Session* session = job_.sessions.find_session(node_id);
  if (session == nullptr || session->session_id == 0 ||
      session->session_id != report.session_id()) {
    return;
  }
  has_input_ = true;
  if (report.session_state() == wire::Report::SUPERSEDED && phase_ != Phase::delivered) {
    finish_job(
        {make_error(ErrorCode::unavailable, "job '{}' was resumed through another connection",
                    job_.request.identity.job_id)});
    return;
  }
  if (report.session_state() != wire::Report::OPEN) {
    session->excluded_until = job_.node.now + job_.node.options.tick_interval;
    drop_session(*session, "it ended the session");
    return;
  }
  session->is_confirmed = session->was_confirmed = true;
  job_.statistics.network_bytes += report.received_bytes();
  for (const wire::Event& event : report.events()) {
    if (session->session_id == report.session_id()) {
      handle_event(*session, event);
    }
  }
  get_dispatcher().handle_demand(*session);
}

void Coordinator::handle_result_frame(const std::string& node_id, const wire::Frame& header,
                                      Block frame) {
  job_.statistics.network_bytes += node_id == job_.node.options.node_id ? 0 : frame.size();
  Execution* execution = job_.executions.find_execution(header.execution_id());
  if (phase_ != Phase::running || execution == nullptr) {
    return;
  }
  has_input_ = true;
  if (segments_.would_splice_results(*execution, header)) {
    finish_job({make_error(ErrorCode::filter_failed,
                           "a filter of the query is not deterministic: two executions of result "
                           "segment {} gave different values",
                           job_.description.get_tile_index(execution->subtree.segment_id))});
  } else if (!segments_.handle_result_frame(*execution, header, std::move(frame))) {
    drop_session(*execution->route.node, "a result frame was lost");
  }
}

void Coordinator::handle_result_frame_released() {
  has_input_ = true;
  job_.results.release_frame();
}

void Coordinator::handle_disconnect(const std::string& node_id) {
  if (Session* session = job_.sessions.find_session(node_id)) {
    drop_session(*session, "the connection was lost");
  }
}

void Coordinator::handle_tick() {
  if (phase_ == Phase::failed) {
    return;
  }
  has_input_ = true;
  for (auto& [node_id, session] : job_.sessions.get_sessions()) {
    if (session.peer->suspected_since) {
      drop_session(session, "it does not answer");
    }
  }
  if (job_.sessions.is_batched() && job_.node.scan_job_count > 1) {
    // A partition skips the segments of the others, which are not complete.
    const std::int64_t skipped_count =
        job_.request.is_missing_in_other_partition ? segments_.get_skipped_segment_count() : 0;
    job_.sessions.set_completed_fraction(
        (static_cast<double>(job_.statistics.completed_segment_count - skipped_count) +
         segments_.get_partial_progress()) /
        static_cast<double>(job_.description.get_segment_count()));
  }
  job_.sessions.handle_tick();
  job_.pending_measurements.remove_expired_tasks(job_.node.now);
  job_.link.set_client_limited(job_.results.is_client_limited());
  if (phase_ == Phase::checking_readability) {
    readability_check_->get_dispatcher().handle_tick();
  } else if (phase_ == Phase::running && check_isolation()) {
    finish_job({make_error(ErrorCode::unavailable,
                           "gateway '{}' cannot reach several other nodes: suspected_node_count={}",
                           job_.node.options.node_id, job_.node.peers.get_suspected_count())});
  } else if (phase_ == Phase::running) {
    segments_.handle_tick();
    replace_lagging_combiner();
    probe_suspected_nodes();
  }
}

void Coordinator::handle_link_contention() {
  if (phase_ == Phase::running) {
    get_dispatcher().recall_queued_tasks(/*min_link_bytes=*/1);
  }
}

void Coordinator::handle_link_available() {
  has_input_ = true;
  get_dispatcher().mark_all_dispatchable();
}

void Coordinator::advance_job() {
  if (!std::exchange(has_input_, false)) {
    return;
  }
  if (phase_ == Phase::discovering &&
      std::ranges::all_of(job_.sessions.get_sessions(), [](const auto& entry) {
        return entry.second.session_id == 0 || entry.second.is_confirmed;
      })) {
    phase_ = Phase::running;
  }
  if (phase_ == Phase::running) {
    const auto is_complete = [&] {
      return job_.statistics.completed_segment_count == job_.description.get_segment_count();
    };
    if (!is_complete()) {
      segments_.advance_segments();
    }
    if (is_complete() && !job_.pending_measurements.has_tasks()) {
      finish_job({});
    }
  } else if (phase_ == Phase::checking_readability) {
    if (std::optional<JobOutcome> outcome = readability_check_->advance_check()) {
      finish_job(*std::move(outcome));
    }
  }
}

void Coordinator::close_sessions(StopMode mode) {
  for (auto& [node_id, session] : job_.sessions.get_sessions()) {
    job_.sessions.close_session(session, mode);
  }
}

JobStatistics Coordinator::get_statistics() const {
  JobStatistics statistics = job_.statistics;
  const double completed_count = static_cast<double>(statistics.completed_segment_count -
                                                     segments_.get_skipped_segment_count()) +
                                 segments_.get_partial_progress();
  statistics.completed_input_bytes = static_cast<std::uint64_t>(
      job_.description.get_chain_profile().input_bytes *
      (completed_count / static_cast<double>(job_.description.get_segment_count())));
  return statistics;
}

void Coordinator::handle_event(Session& session, const wire::Event& event) {
  switch (event.kind_case()) {
    case wire::Event::kStartedExecutionId:
      if (Execution* execution = job_.executions.find_execution(event.started_execution_id());
          execution != nullptr && execution->route.node == &session) {
        job_.executions.mark_started(*execution);
      }
      break;
    case wire::Event::kPrefetchedExecutionId:
      if (Execution* execution = job_.executions.find_execution(event.prefetched_execution_id())) {
        execution->is_prefetched = true;
      }
      break;
    case wire::Event::kCreditRequest:
      job_.results.add_request(event.credit_request().execution_id(),
                               event.credit_request().total_bytes());
      break;
    case wire::Event::kExecutionFinished:
      handle_execution_finished(session, event.execution_finished());
      break;
    case wire::Event::kExecutionFailed:
      handle_execution_failed(session, event.execution_failed());
      break;
    case wire::Event::kMeasurement:
      add_to_statistics(job_.description.get_chain_profile(), event.measurement(), session.node_id,
                        session.is_compute_node, job_.statistics);
      job_.pending_measurements.add_measurement(
          event.measurement(),
          job_.executions.find_execution(event.measurement().execution_id()) == nullptr
              ? std::optional(job_.node.now + job_.node.options.tuning.heartbeat_timeout)
              : std::nullopt);
      // Work that skipped input says nothing about its node or the cost of its filters.
      if (event.measurement().cached_bytes() == 0) {
        speeds_.add_measurement(session, event.measurement());
        job_.model.add_measurement(event.measurement(), session.is_compute_node);
      }
      job_.executions.charge_sent_bytes(event.measurement(), session);
      break;
    case wire::Event::kSegmentOpened:
      segments_.handle_segment_opened(event.segment_opened());
      break;
    case wire::Event::kHeldPartial:
      segments_.handle_held_partial(event.held_partial());
      break;
    case wire::Event::kSavedPartial:
      if (!readability_check_) {
        segments_.handle_retained_partial(
            {decode_subtree(event.saved_partial()), &session, /*is_saved=*/true});
      }
      break;
    case wire::Event::kCachedRoot:
      if (!readability_check_) {
        segments_.handle_cached_root(decode_subtree(event.cached_root()), session);
      }
      break;
    case wire::Event::kOrphan:
      segments_.handle_retained_partial({decode_subtree(event.orphan()), &session});
      break;
    case wire::Event::kScanOffer:
      if (const wire::ScanOffer& offer = event.scan_offer(); phase_ == Phase::running) {
        segments_.handle_scan_offer(
            {&session, decode_scan_key(offer.key(), job_.description.get_chain_profile()),
             offer.placement_rank(), job_.node.now});
      }
      break;
    case wire::Event::kWithdrawnScan:
      segments_.handle_withdrawn_scan(
          session, decode_scan_key(event.withdrawn_scan(), job_.description.get_chain_profile()));
      break;
    case wire::Event::kIsCombinePoolContended:
      if (phase_ == Phase::running || phase_ == Phase::delivered) {
        segments_.evict_waiting_roots();
      }
      break;
    case wire::Event::kJobFailed:
      if (phase_ != Phase::delivered) {
        finish_job({tl::make_unexpected(decode_error(event.job_failed()))});
      }
      break;
    case wire::Event::KIND_NOT_SET:
      break;
  }
}

void Coordinator::handle_execution_finished(const Session& session,
                                            const wire::ExecutionFinished& event) {
  Execution* execution = job_.executions.find_execution(event.execution_id());
  if (execution == nullptr) {
    return;
  }
  if (execution->kind == ExecutionKind::probe) {
    readability_check_->finish_probe(*execution, event);
    return;
  }
  if (execution->route.node == &session) {
    execution->frame_count = event.frame_count();
  } else {
    execution->is_source_finished = true;
  }
  segments_.handle_execution_progress(*execution);
}

void Coordinator::handle_execution_failed(Session& session, const wire::ExecutionFailed& event) {
  const Execution* execution = job_.executions.find_execution(event.execution_id());
  if (execution == nullptr) {
    return;
  }
  if (event.has_error()) {
    const Error error = decode_error(event.error());
    is_retriable(error.code) ? fail_execution(*execution, &session, error)
                             : finish_job({tl::make_unexpected(error)});
  } else if (Session* unreachable = job_.sessions.find_session(event.unreachable_node_id())) {
    fail_execution(*execution, unreachable,
                   {ErrorCode::unavailable, fmt::format("node '{}' cannot reach node '{}'",
                                                        session.node_id, unreachable->node_id)});
    handle_link_failure(session, *unreachable);
  } else {
    fail_execution(*execution, nullptr, {});
  }
}

void Coordinator::fail_execution(const Execution& execution, const Session* failed_node,
                                 const Error& cause) {
  if (execution.kind == ExecutionKind::probe) {
    readability_check_->fail_probe(execution, failed_node);
  } else if (!segments_.fail_execution(execution, failed_node)) {
    phase_ = Phase::checking_readability;
    // The check may find all input readable, and the next coordinator then needs the partials.
    close_sessions(StopMode::keep_partials);
    for (const auto& [node_id, session] : job_.sessions.get_sessions()) {
      segments_.handle_node_lost(session);
    }
    readability_check_.emplace(job_, segments_.close_segments(), segments_.get_next_segment_id(),
                               cause);
  }
}

void Coordinator::handle_link_failure(Session& reporter, Session& unreachable) {
  if (unreachable.session_id == 0) {
    return;
  }
  // A faulty node is an end of every broken link, so it soon has the most failures.
  Session& suspect =
      ++reporter.link_failure_count > ++unreachable.link_failure_count ? reporter : unreachable;
  if (excluded_session_ != nullptr) {
    excluded_session_->excluded_until = {};
  }
  excluded_session_ = &suspect;
  suspect.excluded_until =
      job_.node.now + job_.node.options.tuning.link_exclusion_time *
                          (1 << std::min(suspect.link_failure_count - 1, kMaxExclusionDoublings));
  drop_session(suspect, "its link to another node failed");
}

void Coordinator::drop_session(Session& session, std::string_view reason) {
  if (session.session_id == 0) {
    return;
  }
  has_input_ = true;
  if (session.execution_count > 0 && !job_.request.identity.is_small) {
    job_.node.host.log_event(fmt::format("job_id={}: node '{}' loses {} executions, because {}",
                                         job_.request.identity.group_id, session.node_id,
                                         session.execution_count, reason));
  }
  job_.sessions.close_session(session, StopMode::keep_partials);
  segments_.handle_node_lost(session);
  const Error cause{ErrorCode::unavailable,
                    fmt::format("node '{}' is unreachable", session.node_id)};
  for (const ExecutionId execution_id : job_.executions.list_executions(session)) {
    if (const Execution* execution = job_.executions.find_execution(execution_id)) {
      fail_execution(*execution, &session, cause);
    }
  }
}

void Coordinator::replace_lagging_combiner() {
  if (Session* combiner = segments_.select_lagging_combiner()) {
    // A queued task has lost nothing, and as a retry it could not join a shared scan.
    for (const ExecutionId execution_id : job_.executions.list_executions(*combiner)) {
      const Execution* execution = job_.executions.find_execution(execution_id);
      if (execution != nullptr && execution->kind == ExecutionKind::task &&
          !execution->is_started && !combiner->is_compute_node && !job_.request.identity.is_small) {
        fail_execution(*execution, /*failed_node=*/nullptr, {});
      }
    }
    // The node lists its partials in the new session, and other combiners restore them.
    drop_session(*combiner, "it combines partials too slowly");
    job_.sessions.open_session(*combiner);
  }
}

bool Coordinator::check_isolation() {
  const Time now = job_.node.now;
  const SchedulerOptions& options = job_.node.options;
  // Packet loss can silence several nodes briefly. That must not end a job that cannot move.
  const Time timeout = job_.request.can_reconnect ? options.tuning.heartbeat_timeout
                                                  : std::max<Time>(options.tuning.heartbeat_timeout,
                                                                   options.unreadable_timeout / 2);
  // Indexed by Session::is_compute_node.
  std::array<std::size_t, 2> reachable_counts{};
  std::size_t unreachable_count = 0;
  std::size_t lost_count = 0;
  for (const auto& [node_id, session] : job_.sessions.get_sessions()) {
    if (now - session.peer->suspected_since.value_or(now) < timeout) {
      ++reachable_counts[session.is_compute_node];
    } else {
      ++unreachable_count;
      lost_count += session.was_confirmed ? 1 : 0;
    }
  }
  if (job_.request.compute_node_ids.size() < 2 || unreachable_count == 0) {
    return false;
  }
  // Two lost nodes may be a combiner and its checkpoint node. If both have really failed, the next
  // coordinator never had a session with them, and continues.
  if (lost_count >= 2 && job_.node.peers.get_suspected_fraction() >= kMinIsolatedFraction) {
    return true;
  }
  if (reachable_counts[0] > 0) {
    return false;
  }
  // If another gateway answers, the storage nodes have failed, and this node has not.
  const std::size_t session_count = job_.sessions.get_sessions().size();
  for (const std::string& node_id : job_.request.compute_node_ids) {
    std::ignore = job_.sessions.get_session(node_id);
  }
  return session_count == job_.sessions.get_sessions().size() && reachable_counts[1] == 1;
}

void Coordinator::probe_suspected_nodes() {
  const Time now = job_.node.now;
  const Time interval = job_.node.options.tuning.heartbeat_timeout;
  if (job_.request.identity.is_small || !job_.request.can_reconnect ||
      now - probe_time_ < interval ||
      job_.node.peers.get_suspected_fraction() < kMinProbedFraction) {
    return;
  }
  for (const auto& [node_id, session] : job_.sessions.get_sessions()) {
    const Peer& peer = *session.peer;
    if (session.is_compute_node || !session.was_confirmed || !peer.suspected_since ||
        now - *peer.suspected_since > kMaxRelayedPingCount * interval) {
      continue;
    }
    // A node that has woken from a pause answers the direct pings within the interval too.
    if (now - peer.relayed_answer_time.value_or(now) > interval) {
      finish_job({make_error(ErrorCode::unavailable,
                             "gateway '{}' cannot reach node '{}', but other nodes can",
                             job_.node.options.node_id, node_id)});
      return;
    }
    probe_time_ = now;
    send_relayed_ping(node_id);
  }
}

void Coordinator::send_relayed_ping(const std::string& target_node_id) {
  const std::string& own_node_id = job_.node.options.node_id;
  const Session* relay = job_.sessions.find_usable(job_.request.compute_node_ids, relay_index_++,
                                                   job_.sessions.find_session(own_node_id));
  if (relay == nullptr) {
    return;
  }
  wire::Envelope envelope;
  wire::RelayedPing& ping = *envelope.mutable_relayed_ping();
  ping.set_target_node_id(target_node_id);
  for (const std::string& node_id : {own_node_id, relay->node_id, target_node_id}) {
    ping.add_route_node_ids(node_id);
  }
  job_.node.send_envelope(relay->node_id, std::move(envelope));
}

Dispatcher& Coordinator::get_dispatcher() {
  return readability_check_ ? readability_check_->get_dispatcher() : segments_.get_dispatcher();
}

void Coordinator::finish_job(JobOutcome outcome) {
  phase_ = outcome.status ? Phase::delivered : Phase::failed;
  if (!outcome.status && outcome.status.error().code == ErrorCode::unreadable_segments) {
    // The job can be resumed once the nodes are back, so no later ending discards its work.
    close_sessions(StopMode::keep_partials);
    for (auto& [node_id, session] : job_.sessions.get_sessions()) {
      session.was_opened = false;
    }
  } else if (!outcome.status) {
    close_sessions(outcome.status.error().code == ErrorCode::unavailable
                       ? StopMode::keep_partials
                       : StopMode::discard_partials);
  }
  outcome.statistics = get_statistics();
  job_.node.host.finish_job(job_.request.coordinator_id, std::move(outcome));
}

}  // namespace nearcut::schedule
