#include "schedule/coordinator/attempt_table.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Tasks stay unsent only while their node has this many of its queued tasks, and half of them.
constexpr std::size_t kMinDeliveredTaskCount = 2;

wire::StartAttempt::Action get_action(AttemptKind kind) {
  switch (kind) {
    case AttemptKind::probe:
      return wire::StartAttempt::PROBE_INPUT;
    case AttemptKind::checkpoint:
      return wire::StartAttempt::SAVE_PARTIAL;
    case AttemptKind::restoration:
      return wire::StartAttempt::SEND_PARTIAL;
    case AttemptKind::task:
    case AttemptKind::finalization:
      break;
  }
  return wire::StartAttempt::RUN_WORK;
}

WorkInput get_input(const Attempt& attempt) {
  if (attempt.kind == AttemptKind::finalization) {
    return WorkInput::root_partial;
  }
  const bool is_cut = attempt.kind == AttemptKind::task && attempt.route.source != nullptr;
  return is_cut ? WorkInput::cut_stream : WorkInput::segments;
}

/// `command` has the fields that both nodes share.
std::unique_ptr<wire::StartAttempt> make_source_command(const Attempt& attempt,
                                                        const wire::StartAttempt& command) {
  auto source_command = std::make_unique<wire::StartAttempt>(command);
  source_command->set_destination_node_id(attempt.route.node->node_id);
  if (attempt.kind == AttemptKind::checkpoint) {
    source_command->set_action(wire::StartAttempt::SEND_PARTIAL);
    source_command->set_output(static_cast<unsigned>(WorkOutput::partial));
  } else {
    source_command->set_output(static_cast<unsigned>(WorkOutput::cut_stream));
    source_command->set_credit_bytes(kStreamWindowBytes);
  }
  return source_command;
}

}  // namespace

AttemptId AttemptTable::start_attempt(Attempt attempt, const PartialDestination& destination,
                                      std::int64_t first_frame_index) {
  const Route& route = attempt.route;
  attempt.attempt_id = ++last_attempt_id_;
  attempt.dispatch_time = attempt.start_time = context_.now;
  attempt.writes_result = attempt.kind == AttemptKind::finalization ||
                          (attempt.kind == AttemptKind::task && destination.combiner == nullptr);

  // count_queued() decides when the command of a task is sent.
  const Urgency urgency =
      attempt.kind == AttemptKind::task ? Urgency::deferrable : Urgency::immediate;
  wire::StartAttempt& command =
      *sessions_.add_command(*route.node, urgency).mutable_start_attempt();
  command.set_attempt_id(attempt.attempt_id);
  encode_subtree(attempt.subtree, *command.mutable_subtree());
  command.set_cut_index(route.cut_index);
  command.set_placement_rank(route.placement_rank);
  command.set_task_input_bytes(attempt.input_bytes);
  if (route.source != nullptr) {
    sessions_.open_session(*route.source);
    ++route.source->attempt_count;
    attempt.source_command = make_source_command(attempt, command);
    command.set_source_node_id(route.source->node_id);
  }
  command.set_action(get_action(attempt.kind));
  command.set_input(static_cast<unsigned>(get_input(attempt)));
  command.set_output(
      static_cast<unsigned>(attempt.writes_result ? WorkOutput::result : WorkOutput::partial));
  if (attempt.writes_result) {
    command.set_destination_node_id(context_.options.node_id);
    command.set_credit_bytes(results_.open_stream(attempt.attempt_id, *route.node));
    command.set_first_frame_index(first_frame_index);
    command.set_allocated_compression(results_.select_compression().release());
  } else if (destination.combiner != nullptr) {
    command.set_destination_node_id(destination.combiner->node_id);
    command.set_segment_epoch(destination.segment_epoch);
  }

  ++route.node->attempt_count;
  count_queued(attempt, 1);
  link_.add_attempt(attempt.link_bytes);
  attempts_.emplace(last_attempt_id_, std::move(attempt));
  return last_attempt_id_;
}

void AttemptTable::mark_started(Attempt& attempt) {
  count_queued(attempt, -1);
  attempt.is_started = true;
  attempt.start_time = context_.now;
  if (attempt.source_command) {
    sessions_.add_command(*attempt.route.source)
        .set_allocated_start_attempt(attempt.source_command.release());
  }
}

void AttemptTable::charge_result_frames(const wire::Measurement& measurement,
                                        const Session& sender) {
  const Attempt* attempt = find_attempt(measurement.attempt_id());
  if (attempt != nullptr && attempt->route.node == &sender && !sender.is_compute_node) {
    link_.correct_charge(
        attempt->link_bytes,
        static_cast<std::int64_t>(measurement.output_bytes() - measurement.saved_output_bytes()));
  }
}

void AttemptTable::release_attempt(AttemptId attempt_id, Urgency urgency) {
  const Attempt* attempt = find_attempt(attempt_id);
  if (attempt == nullptr) {
    return;
  }
  for (Session* session : {attempt->route.node, attempt->route.source}) {
    if (session != nullptr && session->session_id != 0) {
      sessions_.add_command(*session, urgency).set_release_attempt_id(attempt_id);
    }
  }
  erase_attempt(*attempt);
}

Session* AttemptTable::detach_attempt(AttemptId attempt_id) {
  const Attempt& attempt = attempts_.at(attempt_id);
  Session* node = attempt.route.node;
  if (attempt.route.source != nullptr || node->session_id == 0) {
    release_attempt(attempt_id);
    return nullptr;
  }
  sessions_.add_command(*node).set_detach_attempt_id(attempt_id);
  erase_attempt(attempt);
  return node;
}

Attempt* AttemptTable::find_attempt(AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  return entry == attempts_.end() ? nullptr : &entry->second;
}

std::vector<AttemptId> AttemptTable::list_attempts(const Session& session) const {
  std::vector<AttemptId> attempt_ids;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (attempt.route.node == &session || attempt.route.source == &session) {
      attempt_ids.push_back(attempt_id);
    }
  }
  std::ranges::sort(attempt_ids);
  return attempt_ids;
}

void AttemptTable::count_queued(const Attempt& attempt, int change) {
  if (!attempt.is_started &&
      (attempt.kind == AttemptKind::task || attempt.kind == AttemptKind::probe)) {
    Session& node = *attempt.route.node;
    queued_count_ += change;
    node.queued_count += change;
    node.queued_input_bytes += change * attempt.input_bytes;
    node.unsent_task_count += change > 0 ? 1 : 0;
    if (node.unsent_task_count > 0 &&
        node.queued_count <
            node.unsent_task_count + std::max(kMinDeliveredTaskCount, node.queued_count / 2)) {
      sessions_.request_flush(node);
    }
  }
}

void AttemptTable::erase_attempt(const Attempt& attempt) {
  count_queued(attempt, -1);
  link_.remove_attempt(attempt.link_bytes, attempt.is_started);
  --attempt.route.node->attempt_count;
  if (attempt.route.source != nullptr) {
    --attempt.route.source->attempt_count;
  }
  const AttemptId attempt_id = attempt.attempt_id;
  results_.close_stream(attempt_id);
  attempts_.erase(attempt_id);
}

}  // namespace nearcut::schedule
