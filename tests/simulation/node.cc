#include "simulation/node.h"

#include <bitset>
#include <cmath>

#include "simulation/simulated_work.h"
#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

/// Inputs within this time share a flush, as do those that a busy event loop has queued.
constexpr Time kFlushDelay = 20us;
constexpr Time kPlanningTime = 500us;
constexpr double kMergeBytesPerSecond = 5e9;
constexpr std::size_t kMaxTaskDayCount = 256;

const JobShape& get_shape(const WorkRequest& request) {
  return static_cast<const SymbolicJob&>(*request.description).get_shape();
}

/// Implements JobShape::follower_cost_fraction for `request`, in a scan of `members`.
double compute_cost_factor(const WorkRequest& request, std::span<const WorkRequest> members) {
  const JobShape& shape = get_shape(request);
  if (!shape.follower_cost_fraction) {
    return 1;
  }
  const ArchiveBox box = shape.box->get_task_box(request.work.task);
  std::bitset<kMaxTaskDayCount> is_led;
  for (const WorkRequest& member : members) {
    const ArchiveBox other = get_shape(member).box->get_task_box(member.work.task);
    if (std::pair(other.lat.size() * other.lon.size(), member.work_id) >
            std::pair(box.lat.size() * box.lon.size(), request.work_id) &&
        intersect_ranges(other.lat, box.lat) == box.lat &&
        intersect_ranges(other.lon, box.lon) == box.lon) {
      const IndexRange days = intersect_ranges(other.days, box.days);
      for (std::int64_t day = days.begin; day < days.end; ++day) {
        is_led.set(day - box.days.begin);
      }
    }
  }
  const double led_fraction =
      static_cast<double>(is_led.count()) / static_cast<double>(box.days.size());
  return std::lerp(1.0, *shape.follower_cost_fraction, led_fraction) *
         static_cast<double>(box.get_selected_bytes()) /
         static_cast<double>(shape.task_input_bytes);
}

}  // namespace

struct Node::Process {
  Process(const SchedulerOptions& options, SchedulerHost& host) : scheduler(options, host) {}

  Scheduler scheduler;
  bool is_flush_scheduled = false;
  std::vector<EventQueue::Action> paused_actions;
  std::map<WorkId, std::shared_ptr<SimulatedWork>> works;
  std::map<CoordinatorId, Client*> clients;
  std::size_t busy_thread_count = 0;
  /// Indexed by JobIdentity::is_small.
  std::array<std::deque<std::pair<Time, EventQueue::Action>>, 2> cpu_queues;
  std::int64_t memory_bytes = 0;
};

Node::Node(World& world, std::size_t index)
    : disk{world.shape.disk_bytes_per_second},
      page_cache(world.shape.page_cache_bytes, world.shape.disk_request_time),
      outgoing_link{world.shape.node_link_bytes_per_second},
      incoming_link{world.shape.node_link_bytes_per_second},
      world_(world),
      index_(index),
      thread_count_(is_compute_node() ? world.shape.compute_thread_count
                                      : world.shape.storage_thread_count) {}

Node::~Node() = default;

void Node::start_process() {
  SchedulerOptions options = world_.shape.options;
  options.node_id = make_node_id(index_);
  options.cpu_permit_count = thread_count_;
  options.work_slot_count = thread_count_ + 2;
  SchedulerHost& host = *this;
  process_ = std::make_unique<Process>(options, host);
  schedule_tick(world_.random.draw_time(0s, options.tick_interval));
}

void Node::kill_process() {
  const std::unique_ptr<Process> killed = std::move(process_);
  ++kill_count_;
  is_paused_ = false;
  for (std::size_t peer_index = 0; peer_index < world_.nodes.size(); ++peer_index) {
    if (!world_.network.is_blocked(index_, peer_index)) {
      world_.network.break_connection(index_, peer_index);
    }
  }
  for (const auto& [coordinator_id, client] : killed->clients) {
    client->handle_gateway_killed(coordinator_id);
  }
}

void Node::resume_process() {
  is_paused_ = false;
  for (const EventQueue::Action& action : std::exchange(process_->paused_actions, {})) {
    action();
  }
}

void Node::post_input(Input input) {
  if (is_paused_) {
    process_->paused_actions.emplace_back([this, input = std::move(input)] { post_input(input); });
    return;
  }
  call_scheduler(input);
  if (!std::exchange(process_->is_flush_scheduled, true)) {
    run_at(std::max(get_time() + kFlushDelay, event_loop_free_time), [this] {
      process_->is_flush_scheduled = false;
      call_scheduler(&Scheduler::flush);
      check_memory();
    });
  }
}

void Node::post_input_after(Time delay, Input input) {
  run_at(get_time() + delay,
         [this, input = std::move(input)]() mutable { post_input(std::move(input)); });
}

void Node::run_at(Time time, EventQueue::Action action) {
  if (!is_running()) {
    return;
  }
  world_.events.schedule_at(time, [this, kill_count = kill_count_, action = std::move(action)] {
    if (kill_count == kill_count_) {
      is_paused_ ? process_->paused_actions.push_back(action) : action();
    }
  });
}

void Node::run_on_cpu(Time duration, bool is_small, EventQueue::Action action) {
  process_->cpu_queues[is_small].emplace_back(from_seconds(to_seconds(duration) * cpu_slowdown),
                                              std::move(action));
  start_cpu_slices();
}

void Node::add_memory(std::int64_t byte_count) { process_->memory_bytes += byte_count; }

void Node::add_client(CoordinatorId coordinator_id, Client& client) {
  process_->clients[coordinator_id] = &client;
}

void Node::erase_work(WorkId work_id) { process_->works.erase(work_id); }

bool Node::is_compute_node() const { return index_ >= world_.shape.storage_node_count; }

bool Node::is_idle() const {
  if (!is_running()) {
    return true;
  }
  const SchedulerMetrics metrics = process_->scheduler.get_metrics();
  return process_->memory_bytes == 0 && metrics.work_pool_used_bytes == 0 &&
         metrics.combine_pool_used_bytes == 0 && metrics.checkpoint_pool_used_bytes == 0 &&
         metrics.result_pool_used_bytes == 0 && metrics.coordinated_job_count == 0 &&
         metrics.participating_job_count == 0 && metrics.queued_work_count == 0 &&
         metrics.running_work_count == 0;
}

std::chrono::nanoseconds Node::get_time() { return world_.events.get_time(); }

std::size_t Node::get_disk_waiter_count() {
  return std::ranges::count_if(
      process_->works, [](const auto& entry) { return entry.second->waits_for_local_disk(); });
}

bool Node::has_stalled_disk() {
  // A slower disk needs longer than the timeout for one request.
  constexpr double kMinBytesPerSecond = 2e6;
  if (disk.bytes_per_second >= kMinBytesPerSecond || disk.free_time <= get_time()) {
    disk_progress_time_ = get_time();
  }
  return get_time() - disk_progress_time_ > 500ms;
}

std::optional<LinkSample> Node::sample_link() {
  return is_compute_node() ? std::nullopt : std::optional(world_.network.sample_link(index_));
}

bool Node::is_cpu_saturated() { return process_->busy_thread_count == thread_count_; }

void Node::send_message(const std::string& node_id, std::string message) {
  world_.network.send_packet({index_, parse_node_id(node_id), std::move(message)});
}

void Node::send_payload(const std::string& node_id, std::string message,
                        std::shared_ptr<const Block> payload, SendToken token) {
  const Symbol symbol = decode_symbol(*payload);
  const auto memory_bytes = static_cast<std::int64_t>(get_payload_memory_bytes(symbol.byte_count));
  add_memory(memory_bytes);
  const auto release_payload = [=, this, kill_count = kill_count_] {
    if (kill_count == kill_count_) {
      add_memory(-memory_bytes);
      post_input([=](Scheduler& scheduler) { scheduler.handle_payload_sent(token); });
    }
  };
  world_.network.send_packet(
      {index_, parse_node_id(node_id), std::move(message), symbol, release_payload});
}

void Node::prepare_job(std::shared_ptr<const JobIdentity> identity,
                       const std::string& coordinator_node_id) {
  post_input_after(kPlanningTime, [=, this](Scheduler& scheduler) {
    if (world_.nodes[parse_node_id(coordinator_node_id)]->is_responsive()) {
      scheduler.handle_job_prepared(identity->job_id,
                                    world_.clients[std::stoul(identity->specification)]->get_job());
    } else {
      scheduler.handle_job_prepared(
          identity->job_id, make_error(ErrorCode::unavailable, "the coordinator does not answer"));
    }
  });
}

void Node::start_work(WorkRequest request) {
  const double cost_factor = compute_cost_factor(request, /*members=*/{});
  start_scaled_work(std::move(request), cost_factor);
}

void Node::start_scaled_work(WorkRequest request, double cost_factor) {
  // No block may outlive the scheduler's call outside the scheduler.
  const auto root_partial = std::move(request.root_partial);
  const auto work = std::make_shared<SimulatedWork>(world_, *this, request, cost_factor);
  process_->works[request.work_id] = work;
  work->wake_work();
  if (root_partial) {
    work->push_input_frame(decode_symbol(*root_partial));
  }
}

void Node::start_shared_scan(std::vector<WorkRequest> requests) {
  // The members share their reads through the page cache.
  for (const WorkRequest& request : requests) {
    start_scaled_work(request, compute_cost_factor(request, requests));
  }
}

void Node::prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests) {
  const Time now = world_.events.get_time();
  const std::int64_t step_count = world_.shape.steps_per_task;
  const double initial_bytes = disk.total_bytes;
  Time end_time = now;
  for (std::int64_t step = 0; step < step_count; ++step) {
    for (const WorkRequest& request : requests) {
      if (const auto& box = get_shape(request).box) {
        const auto blocks = box->list_blocks(request.work.task, step, step_count);
        end_time = std::max(end_time, page_cache.read_blocks(blocks, disk, now));
      }
    }
  }
  const auto loaded_bytes = static_cast<std::size_t>(disk.total_bytes - initial_bytes);
  post_input_after(end_time - now, [key, loaded_bytes](Scheduler& scheduler) {
    scheduler.handle_scan_prefetched(key, loaded_bytes);
  });
}

void Node::cancel_work(WorkId work_id) {
  if (SimulatedWork* work = find_work(work_id)) {
    work->cancel_work();
  }
}

void Node::push_input_frame(WorkId work_id, Block frame) {
  if (SimulatedWork* work = find_work(work_id)) {
    work->push_input_frame(decode_symbol(frame));
  }
}

void Node::resume_work(WorkId work_id) {
  if (SimulatedWork* work = find_work(work_id)) {
    work->grant_permit();
  }
}

void Node::start_merge(MergeRequest request) {
  ++figures.merge_count;
  Symbol left = decode_symbol(request.left);
  Symbol right = decode_symbol(request.right);
  if (world_.shape.defect == Defect::merge_order_swapped) {
    std::swap(left, right);
  } else if (world_.shape.defect == Defect::partial_counted_twice &&
             world_.random.draw_boolean(5)) {
    left.hash = mix_hash(left.hash, right.hash);
  }
  left.hash = mix_hash(left.hash, right.hash);
  const auto memory_bytes =
      static_cast<std::int64_t>(2 * get_payload_memory_bytes(left.byte_count));
  add_memory(memory_bytes);
  run_on_cpu(from_seconds(static_cast<double>(left.byte_count) / kMergeBytesPerSecond),
             /*is_small=*/true, [=, this, work_id = request.work_id] {
               add_memory(-memory_bytes);
               post_input([=](Scheduler& scheduler) {
                 scheduler.handle_merge_finished(work_id, encode_symbol(left));
               });
             });
}

void Node::deliver_result_frame(CoordinatorId coordinator_id, Block frame) {
  process_->clients.at(coordinator_id)->queue_frame(coordinator_id, decode_symbol(frame));
}

void Node::finish_job(CoordinatorId coordinator_id, JobOutcome outcome) {
  process_->clients.at(coordinator_id)->queue_outcome(coordinator_id, std::move(outcome));
}

SimulatedWork* Node::find_work(WorkId work_id) {
  const auto entry = process_->works.find(work_id);
  return entry == process_->works.end() ? nullptr : entry->second.get();
}

void Node::call_scheduler(const Input& input) {
  // Blocks exist only inside schedulers, so the change is this node's.
  const std::size_t initial_bytes = get_live_block_bytes();
  input(process_->scheduler);
  add_memory(static_cast<std::int64_t>((get_live_block_bytes() - initial_bytes) * kMemoryScale));
}

void Node::schedule_tick(Time delay) {
  run_at(get_time() + delay, [this] {
    post_input(&Scheduler::handle_tick);
    schedule_tick(world_.shape.options.tick_interval);
  });
}

void Node::start_cpu_slices() {
  while (process_->busy_thread_count < thread_count_) {
    auto& queue = process_->cpu_queues[!process_->cpu_queues[1].empty()];
    if (queue.empty()) {
      return;
    }
    ++process_->busy_thread_count;
    run_at(get_time() + queue.front().first, [this, action = std::move(queue.front().second)] {
      --process_->busy_thread_count;
      action();
      start_cpu_slices();
    });
    queue.pop_front();
  }
}

void Node::check_memory() {
  const SchedulerMetrics metrics = process_->scheduler.get_metrics();
  const SchedulerOptions& options = world_.shape.options;
  std::size_t reserved_bytes = 0;
  for (const auto& [name, used_bytes, limit_bytes] :
       {std::tuple("work", metrics.work_pool_used_bytes, options.work_pool_bytes),
        std::tuple("combine", metrics.combine_pool_used_bytes, options.combine_pool_bytes),
        std::tuple("checkpoint", metrics.checkpoint_pool_used_bytes, options.checkpoint_pool_bytes),
        std::tuple("result", metrics.result_pool_used_bytes, options.result_pool_bytes)}) {
    reserved_bytes += used_bytes;
    if (used_bytes > limit_bytes) {
      world_.report_violation(
          fmt::format("memory: the {} pool of node {} has used_bytes={}, limit_bytes={}", name,
                      index_, used_bytes, limit_bytes));
    }
  }
  const auto held_bytes = static_cast<std::size_t>(process_->memory_bytes);
  figures.peak_memory_bytes = std::max(figures.peak_memory_bytes, held_bytes);
  if (held_bytes > reserved_bytes) {
    world_.report_violation(fmt::format("memory: node {} has held_bytes={}, reserved_bytes={}",
                                        index_, held_bytes, reserved_bytes));
  }
}

}  // namespace nearcut::simulation
