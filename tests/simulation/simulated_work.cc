#include "simulation/simulated_work.h"

#include <cmath>

#include "simulation/world.h"
#include "stream/result_buffer.h"

namespace nearcut::simulation {
namespace {

constexpr Time kReadTimeout = 300ms;

}  // namespace

SimulatedWork::SimulatedWork(World& world, Node& node, const WorkRequest& request,
                             double cost_factor)
    : world_(world),
      node_(node),
      request_(request),
      work_(request_.work),
      job_(static_cast<const SymbolicJob&>(*request.description)),
      hash_(job_.get_task_hash(work_.task)) {
  const JobShape& shape = job_.get_shape();
  end_stage_index_ = shape.stages.size();
  step_count_ = world.shape.steps_per_task;
  if (work_.input == WorkInput::cut_stream) {
    begin_stage_index_ = work_.cut_stream_index;
    input_frame_count_ = get_cut_frame_count();
  } else if (work_.input == WorkInput::root_partial) {
    begin_stage_index_ = end_stage_index_;
    input_frame_count_ = step_count_ = 1;
  }
  if (request.is_probe) {
    output_frame_count_ = 0;
  } else if (work_.output == WorkOutput::cut_stream) {
    end_stage_index_ = work_.cut_stream_index;
    output_frame_count_ = get_cut_frame_count();
  } else if (work_.output == WorkOutput::result) {
    output_frame_count_ = shape.result_frame_count;
  }
  step_count_ = std::max({step_count_, input_frame_count_, output_frame_count_});
  cpu_nanoseconds_ = static_cast<double>(world.shape.work_startup_time.count());
  for (std::size_t index = begin_stage_index_; index < end_stage_index_; ++index) {
    cpu_nanoseconds_ +=
        cost_factor * shape.stages[index].nanoseconds * static_cast<double>(shape.task_input_bytes);
  }
  node_.add_memory(static_cast<std::int64_t>(shape.work_memory_bytes));
}

void SimulatedWork::wake_work() {
  if (std::exchange(is_blocked_, false)) {
    node_.run_at(world_.events.get_time(), [self = shared_from_this()] { self->continue_work(); });
  }
}

void SimulatedWork::cancel_work() {
  is_cancelled_ = true;
  wake_work();
}

void SimulatedWork::push_input_frame(const Symbol& frame) {
  input_frames_.push_back(frame);
  node_.add_memory(static_cast<std::int64_t>(get_payload_memory_bytes(frame.byte_count)));
  wake_work();
}

void SimulatedWork::grant_permit() {
  if (std::exchange(has_permit_, true)) {
    world_.report_violation("work was resumed although it had a permit");
  }
  wake_work();
}

std::int64_t SimulatedWork::get_cut_frame_count() const {
  return static_cast<std::int64_t>(
      std::ceil(job_.get_stream_bytes(work_.task, work_.cut_stream_index) / kMaxFrameBytes));
}

Node* SimulatedWork::select_replica() const {
  if (job_.get_shape().corrupt_input_ids.contains(job_.get_input_id(work_.task))) {
    return nullptr;
  }
  Node* selected = nullptr;
  for (const std::size_t index : job_.get_replicas(work_.task)) {
    Node* replica = world_.nodes[index].get();
    if (replica == &node_) {
      return replica;
    }
    if (replica->is_responsive() && !world_.network.is_blocked(index, node_.get_index()) &&
        (selected == nullptr || replica->disk.free_time < selected->disk.free_time)) {
      selected = replica;
    }
  }
  return selected;
}

Symbol SimulatedWork::make_output_frame() const {
  Symbol frame{mix_hash(hash_, written_frame_count_), work_.task.segment_id, written_frame_count_,
               job_.get_shape().result_frame_bytes};
  if (work_.output == WorkOutput::partial) {
    frame.hash = hash_;
    frame.byte_count = job_.get_shape().partial_bytes;
  } else if (work_.output == WorkOutput::cut_stream) {
    frame.byte_count =
        static_cast<std::size_t>(job_.get_stream_bytes(work_.task, work_.cut_stream_index)) /
        output_frame_count_;
  }
  return frame;
}

WorkStatistics SimulatedWork::get_statistics() const {
  const JobShape& shape = job_.get_shape();
  WorkStatistics statistics{.output_bytes = output_frame_count_ * make_output_frame().byte_count};
  statistics.stages.resize(job_.get_chain_profile().stage_nanoseconds.size());
  for (std::size_t index = begin_stage_index_; index < end_stage_index_; ++index) {
    statistics.stages[index] = {
        static_cast<std::uint64_t>(job_.get_stream_bytes(work_.task, index)),
        static_cast<std::uint64_t>(shape.stages[index].nanoseconds * node_.cpu_slowdown *
                                   static_cast<double>(shape.task_input_bytes))};
  }
  return statistics;
}

bool SimulatedWork::waits_for_local_disk() const {
  return world_.events.get_time() < local_read_end_time_;
}

void SimulatedWork::continue_work() {
  if (is_cancelled_) {
    finish_work(make_error(ErrorCode::cancelled, "the work was cancelled"));
  } else if (!write_due_frames()) {
    is_blocked_ = true;
  } else if (computed_step_count_ == step_count_) {
    finish_work(get_statistics());
  } else if (work_.input == WorkInput::segments) {
    read_segments();
  } else if (read_due_frames()) {
    compute_step();
  } else {
    is_blocked_ = true;
  }
}

bool SimulatedWork::write_due_frames() {
  while (written_frame_count_ < computed_step_count_ * output_frame_count_ / step_count_) {
    if (!std::exchange(has_permit_, false) && world_.shape.defect != Defect::backpressure_ignored) {
      return false;
    }
    node_.post_input([this](Scheduler& scheduler) {
      scheduler.handle_output_frame(request_.work_id, encode_symbol(make_output_frame()));
    });
    ++written_frame_count_;
  }
  return true;
}

bool SimulatedWork::read_due_frames() {
  while (read_frame_count_ <
         divide_rounding_up((computed_step_count_ + 1) * input_frame_count_, step_count_)) {
    if (input_frames_.empty()) {
      return false;
    }
    const Symbol frame = input_frames_.front();
    input_frames_.pop_front();
    node_.add_memory(-static_cast<std::int64_t>(get_payload_memory_bytes(frame.byte_count)));
    if (work_.input == WorkInput::root_partial) {
      hash_ = frame.hash;
    } else if (frame.hash != mix_hash(hash_, read_frame_count_)) {
      world_.report_violation(fmt::format("cut stream: frame {} arrived in place of frame {}",
                                          frame.frame_index, read_frame_count_));
    }
    ++read_frame_count_;
    node_.post_input(
        [this](Scheduler& scheduler) { scheduler.handle_input_consumed(request_.work_id); });
  }
  return true;
}

void SimulatedWork::read_segments() {
  const Time now = world_.events.get_time();
  Node* replica = select_replica();
  if (replica == nullptr) {
    outcome_.unreadable_segment_ids = {job_.get_input_id(work_.task)};
    node_.run_at(now + kReadTimeout, [this] {
      finish_work(request_.is_probe
                      ? Result<WorkStatistics>()
                      : make_error(ErrorCode::unreadable_segments, "no replica is readable"));
    });
    return;
  }
  const double byte_count = job_.get_stream_bytes(work_.task, 0) / static_cast<double>(step_count_);
  const std::optional<ArchiveBox>& box = job_.get_shape().box;
  Time end_time =
      box ? replica->page_cache.read_blocks(
                box->list_blocks(work_.task, computed_step_count_, step_count_), replica->disk, now)
          : replica->disk.reserve_bytes(byte_count, now);
  if (request_.identity->is_small) {
    // The disk serves small queries between the chunks of large ones.
    end_time = now + from_seconds(byte_count / replica->disk.bytes_per_second);
  }
  outcome_.read_bytes += static_cast<std::uint64_t>(byte_count);
  local_read_end_time_ = replica == &node_ ? end_time : now;
  if (replica != &node_) {
    outcome_.remote_read_bytes += static_cast<std::uint64_t>(byte_count);
    end_time = world_.shape.latency +
               std::max(end_time, world_.network.reserve_transfer(replica->get_index(),
                                                                  node_.get_index(), byte_count));
  }
  node_.run_at(end_time, [this] { compute_step(); });
}

void SimulatedWork::compute_step() {
  node_.run_on_cpu(Time(static_cast<Time::rep>(cpu_nanoseconds_) / step_count_),
                   request_.identity->is_small, [this] {
                     ++computed_step_count_;
                     continue_work();
                   });
}

void SimulatedWork::finish_work(Result<WorkStatistics> statistics) {
  std::size_t memory_bytes = job_.get_shape().work_memory_bytes;
  for (const Symbol& frame : input_frames_) {
    memory_bytes += get_payload_memory_bytes(frame.byte_count);
  }
  node_.add_memory(-static_cast<std::int64_t>(memory_bytes));
  outcome_.statistics = std::move(statistics);
  outcome_.cpu_nanoseconds = static_cast<std::uint64_t>(cpu_nanoseconds_ * node_.cpu_slowdown);
  const auto self = shared_from_this();
  node_.erase_work(request_.work_id);
  node_.post_input([this](Scheduler& scheduler) {
    if (outcome_.statistics && !request_.is_probe && work_.input != WorkInput::root_partial &&
        work_.output != WorkOutput::cut_stream) {
      for (const TaskId task : job_.list_edge_tasks(work_.task.segment_id)) {
        outcome_.edge_partials.push_back(
            {task, std::make_shared<Block>(encode_symbol({job_.get_task_hash(task), task.segment_id,
                                                          0, job_.get_shape().partial_bytes}))});
      }
    }
    scheduler.handle_work_finished(request_.work_id, std::move(outcome_));
  });
}

}  // namespace nearcut::simulation
