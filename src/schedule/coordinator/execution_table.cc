#include "schedule/coordinator/execution_table.h"

#include <algorithm>

namespace nearcut::schedule {
namespace {

/// Tasks stay unsent only while their node has this many of its queued tasks, and half of them.
constexpr std::size_t kMinDeliveredTaskCount = 2;

wire::StartExecution::Action get_action(ExecutionKind kind) {
  switch (kind) {
    case ExecutionKind::probe:
      return wire::StartExecution::PROBE_INPUT;
    case ExecutionKind::checkpoint:
      return wire::StartExecution::SAVE_PARTIAL;
    case ExecutionKind::restoration:
      return wire::StartExecution::SEND_PARTIAL;
    case ExecutionKind::task:
    case ExecutionKind::finalization:
      break;
  }
  return wire::StartExecution::RUN_WORK;
}

WorkInput get_input(const Execution& execution) {
  if (execution.kind == ExecutionKind::finalization) {
    return WorkInput::root_partial;
  }
  const bool is_cut = execution.kind == ExecutionKind::task && execution.route.source != nullptr;
  return is_cut ? WorkInput::cut_stream : WorkInput::segments;
}

std::uint64_t count_link_bytes(const wire::Measurement& measurement, bool is_compute_node) {
  if (!is_compute_node) {
    return measurement.output_bytes() - measurement.saved_output_bytes();
  }
  const auto cut_index = static_cast<int>(measurement.cut_index());
  const bool has_cut_stream = cut_index > 0 && cut_index < measurement.stages_size();
  return measurement.remote_read_bytes() +
         (has_cut_stream ? measurement.stages(cut_index).input_bytes() : 0);
}

/// `command` has the fields that both nodes share.
std::unique_ptr<wire::StartExecution> make_source_command(const Execution& execution,
                                                          const wire::StartExecution& command) {
  auto source_command = std::make_unique<wire::StartExecution>(command);
  source_command->set_destination_node_id(execution.route.node->node_id);
  if (execution.kind == ExecutionKind::checkpoint) {
    source_command->set_action(wire::StartExecution::SEND_PARTIAL);
    source_command->set_output(static_cast<unsigned>(WorkOutput::partial));
  } else {
    source_command->set_output(static_cast<unsigned>(WorkOutput::cut_stream));
    source_command->set_credit_bytes(kStreamWindowBytes);
  }
  return source_command;
}

}  // namespace

ExecutionId ExecutionTable::start_execution(Execution execution,
                                            const PartialDestination& destination,
                                            std::int64_t first_frame_index) {
  const Route& route = execution.route;
  execution.execution_id = ++last_execution_id_;
  execution.dispatch_time = execution.start_time = context_.now;
  execution.writes_result =
      execution.kind == ExecutionKind::finalization ||
      (execution.kind == ExecutionKind::task && destination.combiner == nullptr);

  // count_queued() decides when the command of a task is sent.
  const Urgency urgency =
      execution.kind == ExecutionKind::task ? Urgency::deferrable : Urgency::immediate;
  wire::StartExecution& command =
      *sessions_.add_command(*route.node, urgency).mutable_start_execution();
  command.set_execution_id(execution.execution_id);
  encode_subtree(execution.subtree, *command.mutable_subtree());
  command.set_cut_index(route.cut_index);
  command.set_placement_rank(route.placement_rank);
  command.set_task_input_bytes(execution.input_bytes);
  command.set_is_link_bound(link_.is_link_bound(execution.link_bytes, execution.input_bytes));
  if (route.source != nullptr) {
    sessions_.open_session(*route.source);
    ++route.source->execution_count;
    execution.source_command = make_source_command(execution, command);
    command.set_source_node_id(route.source->node_id);
  }
  command.set_action(get_action(execution.kind));
  command.set_input(static_cast<unsigned>(get_input(execution)));
  command.set_output(
      static_cast<unsigned>(execution.writes_result ? WorkOutput::result : WorkOutput::partial));
  if (execution.writes_result) {
    command.set_destination_node_id(context_.options.node_id);
    command.set_credit_bytes(results_.open_stream(execution.execution_id, *route.node));
    command.set_first_frame_index(first_frame_index);
    command.set_allocated_compression(results_.select_compression().release());
  } else if (destination.combiner != nullptr) {
    command.set_destination_node_id(destination.combiner->node_id);
    command.set_segment_epoch(destination.segment_epoch);
  }

  ++route.node->execution_count;
  count_queued(execution, 1);
  link_.add_execution(execution.link_bytes);
  executions_.emplace(last_execution_id_, std::move(execution));
  return last_execution_id_;
}

void ExecutionTable::mark_started(Execution& execution) {
  count_queued(execution, -1);
  execution.is_started = true;
  execution.start_time = context_.now;
  if (execution.source_command) {
    sessions_.add_command(*execution.route.source)
        .set_allocated_start_execution(execution.source_command.release());
  }
}

void ExecutionTable::charge_sent_bytes(const wire::Measurement& measurement,
                                       const Session& sender) {
  const Execution* execution = find_execution(measurement.execution_id());
  if (execution == nullptr || execution->route.node != &sender || execution->link_bytes == 0) {
    return;
  }
  link_.correct_charge(execution->link_bytes, static_cast<std::int64_t>(count_link_bytes(
                                                  measurement, sender.is_compute_node)));
}

void ExecutionTable::release_execution(ExecutionId execution_id, Urgency urgency) {
  const Execution* execution = find_execution(execution_id);
  if (execution == nullptr) {
    return;
  }
  for (Session* session : {execution->route.node, execution->route.source}) {
    if (session != nullptr && session->session_id != 0) {
      sessions_.add_command(*session, urgency).set_release_execution_id(execution_id);
    }
  }
  erase_execution(*execution);
}

Session* ExecutionTable::detach_execution(ExecutionId execution_id) {
  const Execution& execution = executions_.at(execution_id);
  Session* node = execution.route.node;
  if (execution.route.source != nullptr || node->session_id == 0) {
    release_execution(execution_id);
    return nullptr;
  }
  sessions_.add_command(*node).set_detach_execution_id(execution_id);
  erase_execution(execution);
  return node;
}

Execution* ExecutionTable::find_execution(ExecutionId execution_id) {
  const auto entry = executions_.find(execution_id);
  return entry == executions_.end() ? nullptr : &entry->second;
}

std::vector<ExecutionId> ExecutionTable::list_executions(const Session& session) const {
  std::vector<ExecutionId> execution_ids;
  for (const auto& [execution_id, execution] : executions_) {
    if (execution.route.node == &session || execution.route.source == &session) {
      execution_ids.push_back(execution_id);
    }
  }
  std::ranges::sort(execution_ids);
  return execution_ids;
}

void ExecutionTable::count_queued(const Execution& execution, int change) {
  if (!execution.is_started &&
      (execution.kind == ExecutionKind::task || execution.kind == ExecutionKind::probe)) {
    Session& node = *execution.route.node;
    queued_count_ += change;
    node.queued_count += change;
    node.queued_input_bytes += change * execution.input_bytes;
    node.unsent_task_count += change > 0 ? 1 : 0;
    if (node.unsent_task_count > 0 &&
        node.queued_count <
            node.unsent_task_count + std::max(kMinDeliveredTaskCount, node.queued_count / 2)) {
      sessions_.request_flush(node);
    }
  }
}

void ExecutionTable::erase_execution(const Execution& execution) {
  count_queued(execution, -1);
  link_.remove_execution(execution.link_bytes, execution.is_started);
  --execution.route.node->execution_count;
  if (execution.route.source != nullptr) {
    --execution.route.source->execution_count;
  }
  const ExecutionId execution_id = execution.execution_id;
  results_.close_stream(execution_id);
  executions_.erase(execution_id);
}

}  // namespace nearcut::schedule
