#include "schedule/coordinator/session_table.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

wire::Commands::Ending encode_stop_mode(StopMode mode) {
  switch (mode) {
    case StopMode::keep_partials:
      return wire::Commands::KEEP_PARTIALS;
    case StopMode::keep_roots:
      return wire::Commands::KEEP_ROOTS;
    case StopMode::discard_partials:
      break;
  }
  return wire::Commands::DISCARD_PARTIALS;
}

/// Nodes that rank a job by different values of its progress serve different jobs first.
bool has_outdated_progress(const Session& session, double completed_fraction) {
  constexpr double kMinRemainingRatio = 0.85;
  return session.queued_count > 0 &&
         1 - completed_fraction < kMinRemainingRatio * (1 - session.sent_completed_fraction);
}

}  // namespace

Session& SessionTable::get_session(const std::string& node_id) {
  const auto [entry, is_new] = sessions_.try_emplace(node_id);
  Session& session = entry->second;
  if (is_new) {
    session.node_id = node_id;
    session.is_compute_node = std::ranges::binary_search(request_.compute_node_ids, node_id);
    session.peer = context_.peers.watch_peer(node_id, context_.now);
  }
  return session;
}

Session* SessionTable::find_session(const std::string& node_id) {
  const auto entry = sessions_.find(node_id);
  return entry == sessions_.end() ? nullptr : &entry->second;
}

Session* SessionTable::find_usable(const std::vector<std::string>& node_ids,
                                   std::size_t first_index, const Session* avoided) {
  for (std::size_t offset = 0; offset < node_ids.size(); ++offset) {
    Session& session = get_session(node_ids[(first_index + offset) % node_ids.size()]);
    if (&session != avoided && is_usable(session)) {
      return &session;
    }
  }
  return nullptr;
}

Session* SessionTable::find_responsive(const std::vector<std::string>& node_ids,
                                       std::size_t first_index, const Session* avoided) {
  for (std::size_t offset = 0; offset < node_ids.size(); ++offset) {
    Session* session = find_usable(node_ids, first_index + offset, avoided);
    if (session == nullptr || !session->peer->should_avoid()) {
      return session;
    }
  }
  return find_usable(node_ids, first_index, avoided);
}

void SessionTable::open_session(Session& session) {
  if (session.session_id != 0) {
    return;
  }
  session.session_id = ++last_session_id_;
  session.was_opened = true;
  context_.peers.record_request(session.node_id, context_.now);
  request_flush(session);
  wire::OpenSession& message = *session.commands.open_message().mutable_open_session();
  message.set_job_id(request_.identity.job_id);
  message.set_user(request_.identity.user);
  message.set_is_small(request_.identity.is_small);
  message.set_specification(request_.identity.specification);
  message.set_group_id(request_.identity.group_id);
  message.set_reuse_id(request_.identity.reuse_id);
  message.set_job_age_microseconds((context_.now - start_time_) / std::chrono::microseconds(1));
  message.set_is_resumed(request_.is_resumed);
  message.set_is_batched(is_batched());
}

void SessionTable::prepare_storage_nodes() {
  constexpr std::int64_t kMinTasksPerNode = 4;
  const JobDescription& job = *request_.description;
  if (request_.identity.is_small || job.get_segment_count() * job.get_task_count(/*segment_id=*/0) <
                                        kMinTasksPerNode * std::ssize(request_.storage_node_ids)) {
    return;
  }
  for (const std::string& node_id : request_.storage_node_ids) {
    if (Session& session = get_session(node_id); is_usable(session)) {
      open_session(session);
      session.commands.open_message().mutable_open_session()->set_should_prepare(true);
    }
  }
}

wire::Command& SessionTable::add_command(Session& session, Urgency urgency) {
  open_session(session);
  if (urgency == Urgency::immediate || !is_batched()) {
    request_flush(session);
  }
  return *session.commands.open_message().add_commands();
}

void SessionTable::close_session(Session& session, StopMode mode) {
  if (mode == StopMode::keep_partials ? session.session_id != 0 : session.was_opened) {
    session.commands = {};
    session.commands.open_message().set_ending(encode_stop_mode(mode));
    send_commands(session);
  }
  session.session_id = 0;
  session.is_confirmed = false;
  session.was_opened &= mode == StopMode::keep_partials;
}

void SessionTable::handle_tick() {
  for (auto& [node_id, session] : sessions_) {
    if (session.session_id == 0) {
      if (session.was_opened && is_usable(session)) {
        open_session(session);
      }
    } else if (context_.now - session.send_time >
                   context_.options.tuning.session_keep_alive_interval ||
               has_outdated_progress(session, completed_fraction_)) {
      request_flush(session);
    } else if (session.commands.count_tick()) {
      unflushed_sessions_.push_back(&session);
    }
  }
}

void SessionTable::flush() {
  for (Session* session : unflushed_sessions_) {
    if (session->commands.is_due()) {
      send_commands(*session);
    }
  }
  unflushed_sessions_.clear();
}

bool SessionTable::is_batched() const {
  return !request_.identity.is_small &&
         request_.storage_node_ids.size() >= context_.options.min_batching_node_count;
}

void SessionTable::request_flush(Session& session) {
  if (session.commands.mark_due()) {
    unflushed_sessions_.push_back(&session);
  }
}

void SessionTable::send_commands(Session& session) {
  wire::Envelope envelope;
  envelope.set_coordinator_id(request_.coordinator_id);
  session.commands.move_message_to(*envelope.mutable_commands());
  envelope.mutable_commands()->set_session_id(session.session_id);
  envelope.mutable_commands()->set_completed_fraction(static_cast<float>(completed_fraction_));
  session.send_time = context_.now;
  session.sent_completed_fraction = completed_fraction_;
  session.unsent_task_count = 0;
  context_.send_envelope(session.node_id, std::move(envelope));
}

}  // namespace nearcut::schedule
