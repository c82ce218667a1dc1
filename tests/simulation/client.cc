#include "simulation/client.h"

#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

constexpr Time kHeartbeatInterval = 250ms;
constexpr Time kHeartbeatTimeout = 1s;
constexpr Time kReconnectDelay = 20ms;

}  // namespace

Client::Client(World& world, std::size_t job_index, JobShape shape, ClientBehavior behavior)
    : world_(world),
      job_index_(job_index),
      job_(std::make_shared<SymbolicJob>(job_index, std::move(shape),
                                         world.shape.storage_node_count)),
      behavior_(behavior),
      cursor_(job_->get_segment_count()) {
  for (std::int64_t segment_id = 0; segment_id < std::ssize(cursor_); ++segment_id) {
    if (!behavior.tiles.contains(segment_id % behavior.tile_count)) {
      cursor_[segment_id] = job_->get_shape().result_frame_count;
    }
  }
  ++world_.active_client_count;
  world_.events.schedule_at(behavior.start_time, [this] { open_connection(); });
}

void Client::queue_frame(CoordinatorId coordinator_id, const Symbol& frame) {
  if (!is_connected(coordinator_id)) {
    return;
  }
  if (connection_->outcome) {
    world_.report_violation(
        fmt::format("delivery: job {} got a frame after its outcome", job_index_));
  }
  connection_->gateway->add_memory(
      static_cast<std::int64_t>(get_payload_memory_bytes(frame.byte_count)));
  connection_->frames.push_back(frame);
  read_next_item();
}

void Client::queue_outcome(CoordinatorId coordinator_id, JobOutcome outcome) {
  if (!is_connected(coordinator_id)) {
    return;
  }
  if (connection_->outcome) {
    world_.report_violation(fmt::format("delivery: job {} got two outcomes", job_index_));
  }
  connection_->outcome = std::move(outcome);
  read_next_item();
}

void Client::handle_gateway_killed(CoordinatorId coordinator_id) {
  if (is_connected(coordinator_id)) {
    connection_.reset();
    world_.events.schedule_after(kReconnectDelay, [this] { open_connection(); });
  }
}

void Client::stall_reading(Time duration) { stall_end_time_ = world_.events.get_time() + duration; }

void Client::reconnect_job() {
  if (connection_) {
    // Until the gateway notices, the job has two coordinators.
    close_connection(StopMode::keep_partials, world_.random.draw_choice<Time>({1ms, 2s}));
    world_.events.schedule_after(kReconnectDelay, [this] { open_connection(); });
  }
}

void Client::cancel_job() {
  if (connection_) {
    end_job();
  }
}

void Client::run_while_connected(Time time, EventQueue::Action action) {
  world_.events.schedule_at(time,
                            [this, id = connection_->coordinator_id, action = std::move(action)] {
                              if (is_connected(id)) {
                                action();
                              }
                            });
}

JobRequest Client::make_request() {
  JobRequest request{.coordinator_id = connection_->coordinator_id,
                     .identity = {fmt::format("job-{}", job_index_), job_->get_shape().user,
                                  job_->get_shape().is_small, std::to_string(job_index_),
                                  job_->get_shape().group_id},
                     .description = job_,
                     .stored_ratios = job_->list_stored_ratios(),
                     .is_resumed = connection_count_ > 1 || behavior_.tile_count > 1};
  for (const std::unique_ptr<Node>& node : world_.nodes) {
    (node->is_compute_node() ? request.compute_node_ids : request.storage_node_ids)
        .push_back(make_node_id(node->get_index()));
  }
  if (request.is_resumed) {
    request.find_first_missing_frame = [this, cursor = cursor_](std::int64_t segment_id) {
      const bool is_complete = cursor[segment_id] == job_->get_shape().result_frame_count;
      return is_complete ? std::nullopt : std::optional(cursor[segment_id]);
    };
  }
  return request;
}

void Client::open_connection() {
  const std::size_t gateway_index =
      (job_index_ + connection_count_++) % world_.shape.compute_node_count;
  Node& gateway = *world_.nodes[world_.shape.storage_node_count + gateway_index];
  if (!gateway.is_running()) {
    world_.events.schedule_after(kReconnectDelay, [this] { open_connection(); });
    return;
  }
  connection_ = Connection{.gateway = &gateway,
                           .coordinator_id = ++world_.last_coordinator_id,
                           .heartbeat_time = world_.events.get_time()};
  gateway.add_client(connection_->coordinator_id, *this);
  gateway.post_input(
      [request = make_request()](Scheduler& scheduler) { scheduler.start_job(request); });
  check_heartbeat();
}

void Client::close_connection(StopMode mode, Time delay) {
  for (const Symbol& frame : connection_->frames) {
    connection_->gateway->add_memory(
        -static_cast<std::int64_t>(get_payload_memory_bytes(frame.byte_count)));
  }
  connection_->gateway->post_input_after(
      delay, [mode, id = connection_->coordinator_id](Scheduler& scheduler) {
        scheduler.stop_job(id, mode);
      });
  connection_.reset();
}

void Client::check_heartbeat() {
  const Time now = world_.events.get_time();
  if (connection_->gateway->is_responsive()) {
    connection_->heartbeat_time = now;
  }
  if (now - connection_->heartbeat_time >= kHeartbeatTimeout) {
    reconnect_job();
  } else {
    run_while_connected(now + kHeartbeatInterval, [this] { check_heartbeat(); });
  }
}

void Client::read_next_item() {
  if (connection_->is_reading || (connection_->frames.empty() && !connection_->outcome)) {
    return;
  }
  connection_->is_reading = true;
  const Time now = world_.events.get_time();
  if (connection_->frames.empty()) {
    run_while_connected(now, [this] { receive_outcome(); });
    return;
  }
  const auto byte_count = static_cast<double>(connection_->frames.front().byte_count);
  run_while_connected(std::max({world_.client_link.reserve_bytes(byte_count, now), stall_end_time_,
                                now + from_seconds(byte_count / behavior_.bytes_per_second)}),
                      [this] { receive_first_frame(); });
}

void Client::receive_first_frame() {
  const Symbol frame = connection_->frames.front();
  connection_->frames.pop_front();
  const Defect defect = world_.shape.defect;
  if (defect != Defect::result_frame_dropped || world_.random.draw_boolean(90)) {
    check_frame(frame);
  }
  if (defect == Defect::result_frame_repeated && world_.random.draw_boolean(10)) {
    check_frame(frame);
  }
  connection_->gateway->add_memory(
      -static_cast<std::int64_t>(get_payload_memory_bytes(frame.byte_count)));
  connection_->gateway->post_input([id = connection_->coordinator_id](Scheduler& scheduler) {
    scheduler.handle_result_frame_released(id);
  });
  connection_->is_reading = false;
  read_next_item();
}

void Client::check_frame(const Symbol& frame) {
  const std::int64_t expected_index = cursor_[frame.segment_id]++;
  if (frame.frame_index != expected_index) {
    world_.report_violation(
        fmt::format("delivery: job {} got frame {} of segment {}; expected frame {}", job_index_,
                    frame.frame_index, frame.segment_id, expected_index));
  } else if (frame.hash != mix_hash(job_->compute_root_hash(frame.segment_id), frame.frame_index)) {
    world_.report_violation(fmt::format("value: segment {} of job {} differs from the reference",
                                        frame.segment_id, job_index_));
  }
}

void Client::receive_outcome() {
  const Status status = connection_->outcome->status;
  if (!status && status.error().code == ErrorCode::unavailable) {
    reconnect_job();
    return;
  }
  outcome_ = std::move(connection_->outcome);
  const JobShape& shape = job_->get_shape();
  if (status && std::ranges::count(cursor_, shape.result_frame_count) != shape.segment_count) {
    world_.report_violation(
        fmt::format("delivery: job {} succeeded without all its frames", job_index_));
  } else if (!behavior_.accepts_any_outcome &&
             (status.has_value() != shape.corrupt_input_ids.empty() ||
              !std::ranges::equal(outcome_->unreadable_segment_ids, shape.corrupt_input_ids))) {
    world_.report_violation(
        fmt::format("outcome: job {} has {} corrupt segments, but ended with '{}'", job_index_,
                    shape.corrupt_input_ids.size(), status ? "success" : status.error().message));
  }
  end_job();
}

void Client::end_job() {
  // A gateway keeps the roots of some complete jobs.
  const bool keeps_roots = outcome_ && outcome_->status && job_index_ % 2 == 1;
  close_connection(keeps_roots ? StopMode::keep_roots : StopMode::discard_partials,
                   world_.shape.latency);
  end_time_ = world_.events.get_time();
  --world_.active_client_count;
}

}  // namespace nearcut::simulation
