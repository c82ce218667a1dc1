#include "schedule/coordinator/segment_table.h"

#include <algorithm>
#include <limits>

namespace nearcut::schedule {
namespace {

/// A segment asks for this multiple of the dispatcher's capacity: waiting, dispatched and unmerged.
constexpr std::int64_t kSlotsPerWaitingTask = 8;
/// Tiny results that wait for a slow client would otherwise be bounded only by the workers' memory.
constexpr std::int64_t kOpenSegmentsPerWaitingTask = 4;
constexpr std::int64_t kMinOpenSegmentLimit = 1024;
constexpr Time kMinMoveDelay = std::chrono::milliseconds(500);
constexpr Time kMinRootEvictionDelay = std::chrono::seconds(2);
constexpr int kMaxFinalizationFailureCount = 8;
constexpr std::size_t kMaxCheckpointsPerSegment = 32;

std::vector<std::int64_t> list_tasks_inside(const std::set<std::int64_t>& task_indices,
                                            const Subtree& subtree) {
  return {task_indices.lower_bound(subtree.begin), task_indices.lower_bound(subtree.end)};
}

}  // namespace

void SegmentTable::handle_segment_opened(const wire::SegmentSlots& grant) {
  Segment* segment = find_segment(grant.segment_id(), grant.segment_epoch());
  if (segment != nullptr && segment->slot_count == 0) {
    expected_task_count_ -= segment->get_expected_task_count();
    segment->slot_count = grant.slot_count();
    segment->open_time = job_.node.now;
    filling_segment_ids_.insert(segment->id);
  }
}

void SegmentTable::handle_held_partial(const wire::HeldPartial& event) {
  const Subtree subtree = decode_subtree(event.subtree());
  Segment* segment = find_segment(subtree.segment_id, event.segment_epoch());
  if (segment == nullptr || !segment->tree.is_node(subtree.get_tasks()) ||
      find_covering_entry(segment->held_partials, subtree) != segment->held_partials.end()) {
    return;
  }
  if (segment->restorations.contains(subtree)) {
    if (subtree == segment->get_root() && cached_segment_ids_.erase(segment->id) > 0) {
      job_.statistics.cached_bytes += count_missing_input_bytes(*segment);
    } else if (!segment->is_edge) {
      ++job_.statistics.restored_partial_count;
    }
  }
  replace_descendants(segment->held_partials, subtree) = job_.node.now;
  for (const std::int64_t task_index : list_tasks_inside(segment->unfinished_tasks, subtree)) {
    segment->unfinished_tasks.erase(task_index);
    segment->hedged_tasks.erase(task_index);
    segment->send_times_by_task.erase(task_index);
    checkpoint_policy_.count_task();
    dispatcher_.await_measurements({segment->id, task_index});
    dispatcher_.finish_task({segment->id, task_index});
  }
  set_move_times(*segment);
  release_restorations(*segment, subtree);
  if (subtree == segment->get_root()) {
    segment->progress_time = job_.node.now;
    segment->compute_duration =
        std::max(segment->compute_duration, job_.node.now - segment->open_time);
    merged_segment_ids_.insert(segment->id);
    unfinalized_segment_ids_.insert(segment->id);
  }
}

void SegmentTable::handle_retained_partial(const RetainedPartial& partial) {
  const Subtree& subtree = partial.subtree;
  const auto entry = segments_.find(subtree.segment_id);
  if (entry == segments_.end() || !entry->second.tree.is_node(subtree.get_tasks())) {
    opened_.has_segment(subtree.segment_id) ? directory_.discard_partial(partial)
                                            : directory_.add_partial(partial);
    return;
  }
  Segment& segment = entry->second;
  if (partial.is_saved) {
    directory_.add_partial(partial);
    if (segment.slot_count > 0 && !list_tasks_inside(segment.unfinished_tasks, subtree).empty() &&
        find_covering_entry(segment.restorations, subtree) == segment.restorations.end()) {
      start_restoration(segment, partial);
    }
  } else if (subtree.begin >= segment.next_task_index) {
    directory_.add_partial(partial);
  } else if (!dispatcher_.has_task(subtree.get_first_task()) ||
             !dispatcher_.adopt_orphan(subtree.get_first_task(), *partial.node)) {
    directory_.discard_partial(partial);
  }
}

void SegmentTable::handle_cached_root(const Subtree& root, Session& node) {
  if (segments_.contains(root.segment_id) || !opened_.has_segment(root.segment_id)) {
    cached_segment_ids_.insert(root.segment_id);
    handle_retained_partial({root, &node, /*is_saved=*/true});
  }
}

void SegmentTable::handle_scan_offer(const ScanOffer& offer) {
  const auto lacks_tasks = [&](std::int64_t segment_id) {
    const auto entry = segments_.find(segment_id);
    return entry == segments_.end()
               ? !opened_.has_segment(segment_id) && opened_.can_add_early_segment() &&
                     list_producers(segment_id).empty()
               : !entry->second.is_delivered && !entry->second.is_edge &&
                     entry->second.next_task_index < entry->second.get_task_count();
  };
  // Several result segments can read one input segment, so both steps may apply.
  const bool has_joined = !is_paused_ && dispatcher_.join_scan(offer);
  const bool will_join = !is_paused_ && offers_.add_offer(offer, std::cref(lacks_tasks));
  if (!has_joined && !will_join) {
    encode_scan_key(offer.key, *job_.sessions.add_command(*offer.node).mutable_declined_scan());
  }
}

bool SegmentTable::would_splice_results(const Execution& execution,
                                        const wire::Frame& header) const {
  const Segment& segment = segments_.at(execution.subtree.segment_id);
  return header.frame_index() == segment.next_frame_index && segment.checksum &&
         header.preceding_checksum() != *segment.checksum;
}

bool SegmentTable::handle_result_frame(Execution& execution, const wire::Frame& header,
                                       Block frame) {
  const std::int64_t frame_index = header.frame_index();
  Segment& segment = segments_.at(execution.subtree.segment_id);
  const bool is_duplicate = frame_index < segment.next_frame_index;
  const std::size_t frame_bytes = frame.size();
  if (frame_index > segment.next_frame_index ||
      !job_.results.receive_frame(execution.execution_id, std::move(frame), is_duplicate)) {
    return false;
  }
  execution.has_output = true;
  if (!is_duplicate) {
    ++segment.next_frame_index;
    segment.checksum = header.checksum();
    segment.progress_time = job_.node.now;
    job_.statistics.result_bytes += frame_bytes;
  }
  handle_execution_progress(execution);
  return true;
}

void SegmentTable::handle_execution_progress(const Execution& execution) {
  if (!execution.frame_count) {
    return;
  }
  Segment& segment = segments_.at(execution.subtree.segment_id);
  if (execution.kind == ExecutionKind::checkpoint) {
    const RetainedPartial checkpoint{execution.subtree, execution.route.node, /*is_saved=*/true};
    directory_.add_partial(checkpoint);
    directory_.discard_subtree(checkpoint.subtree, checkpoint);
    ++job_.statistics.checkpoint_count;
    job_.executions.release_execution(segment.checkpoints.extract(checkpoint.subtree).mapped(),
                                      Urgency::deferrable);
  } else if (execution.writes_result && segment.next_frame_index >= *execution.frame_count &&
             (execution.route.source == nullptr || execution.is_source_finished)) {
    if (execution.kind == ExecutionKind::finalization) {
      merged_segment_ids_.erase(segment.id);
      job_.executions.release_execution(std::exchange(segment.finalization_id, 0));
    } else {
      dispatcher_.finish_task({segment.id, 0});
    }
    segment.is_delivered = true;
    ++job_.statistics.completed_segment_count;
    delivered_segments_.emplace_back(job_.results.get_delivered_count(), segment.id);
    release_edge_segments(segment.id);
  } else if (execution.kind == ExecutionKind::task &&
             segment.unfinished_tasks.contains(execution.subtree.begin)) {
    segment.send_times_by_task.try_emplace(execution.subtree.begin, job_.node.now);
  }
}

bool SegmentTable::fail_execution(const Execution& execution, const Session* failed_node) {
  is_paused_ |= failed_node == nullptr && execution.writes_result;
  if (execution.kind == ExecutionKind::task) {
    return dispatcher_.fail_execution(execution, failed_node);
  }
  const ExecutionKind kind = execution.kind;
  const RetainedPartial partial{execution.subtree, execution.route.node, /*is_saved=*/true};
  Segment& segment = segments_.at(partial.subtree.segment_id);
  job_.executions.release_execution(execution.execution_id);
  if (kind == ExecutionKind::checkpoint) {
    segment.checkpoints.erase(partial.subtree);
  } else if (kind == ExecutionKind::restoration) {
    segment.restorations.erase(partial.subtree);
    directory_.remove_partial(partial);
    for (const auto task_index : list_tasks_inside(segment.unfinished_tasks, partial.subtree)) {
      activate_task(segment, task_index);
    }
  } else {
    segment.finalization_failure_count += failed_node != nullptr ? 1 : 0;
    unfinalized_segment_ids_.insert(segment.id);
  }
  return segment.finalization_failure_count < kMaxFinalizationFailureCount;
}

void SegmentTable::handle_node_lost(const Session& node) {
  directory_.remove_node(node);
  offers_.remove_node(node);
  for (auto& [segment_id, segment] : segments_) {
    if (segment.destination.combiner == &node) {
      reset_segment(segment);
      if (!segment.is_delivered) {
        unassigned_segment_ids_.insert(segment_id);
      }
    }
  }
}

void SegmentTable::evict_waiting_roots() {
  const bool is_client_slow =
      is_paused_ ? !job_.results.is_drained() : job_.results.is_client_limited();
  // The checkpoint store may drop a root, so it first waits for as long as it took to compute.
  const auto is_evictable = [&](const Segment& segment) {
    return is_client_slow && merged_segment_ids_.contains(segment.id) &&
           job_.node.now - segment.progress_time >
               std::max(kMinRootEvictionDelay, segment.compute_duration);
  };
  for (auto& [segment_id, segment] : segments_) {
    Session* combiner = segment.destination.combiner;
    if (combiner == nullptr) {
      continue;
    }
    if (segment.is_delivered) {
      release_combiner(segment);
    } else if (is_evictable(segment)) {
      release_combiner(segment);
      directory_.add_partial({segment.get_root(), combiner, /*is_saved=*/true});
      unassigned_segment_ids_.insert(segment_id);
      max_active_segment_count_ = std::max<std::size_t>(count_active_segments(), 1);
      is_paused_ = true;
    }
  }
}

void SegmentTable::handle_tick() {
  dispatcher_.handle_tick();
  abandon_overdue_roots();
  if (!checkpoint_policy_.begin_round(job_.node.now, job_.node.scan_job_count)) {
    return;
  }
  for (auto& [segment_id, segment] : segments_) {
    // The producers keep the partials of an edge segment until it is closed.
    if (!segment.held_partials.empty() && !segment.is_delivered && !segment.is_edge) {
      start_checkpoints(segment);
    }
  }
}

Session* SegmentTable::select_lagging_combiner() {
  const bool examines_all = replacement_.begin_check();
  for (const auto& [segment_id, segment] : segments_) {
    Session* combiner = segment.destination.combiner;
    if (combiner == nullptr || segment.is_delivered ||
        !(examines_all || combiner->peer->should_avoid()) ||
        !replacement_.check_lag(*combiner, measure_combiner_lag(segment))) {
      continue;
    }
    const Session* successor = job_.router.select_combiner(segment_id);
    return replacement_.reserve_replacement(successor) ? combiner : nullptr;
  }
  return nullptr;
}

CombinerLag SegmentTable::measure_combiner_lag(const Segment& segment) const {
  const Time now = job_.node.now;
  CombinerLag lag{.merge = measure_merge_lag(segment.held_partials, segment.tree, now)};
  if (segment.slot_count == 0) {
    lag.other = now - segment.open_time;
  } else if (const Execution* root = job_.executions.find_execution(segment.finalization_id);
             root != nullptr && !root->has_output && !job_.results.has_requests()) {
    lag.other = now - root->dispatch_time;
  }
  for (const auto& [task_index, send_time] : segment.send_times_by_task) {
    lag.other = std::max(lag.other, now - send_time);
  }
  return lag;
}

void SegmentTable::advance_segments() {
  while (!delivered_segments_.empty() &&
         delivered_segments_.front().first <= job_.results.get_released_count()) {
    close_segment(segments_.at(delivered_segments_.front().second));
    delivered_segments_.pop_front();
    if (max_active_segment_count_ && job_.results.is_drained()) {
      ++*max_active_segment_count_;
    }
  }
  is_paused_ &= !job_.results.is_drained();
  if (!is_paused_) {
    start_waiting_segments();
  } else if (std::ranges::none_of(segments_, [this](const auto& entry) {
               return entry.second.slot_count > 0 && !entry.second.is_delivered &&
                      !merged_segment_ids_.contains(entry.first);
             })) {
    return;
  }
  do {
    create_tasks();
  } while (dispatcher_.dispatch_tasks());
}

void SegmentTable::start_waiting_segments() {
  for (const std::int64_t segment_id : std::exchange(unfinalized_segment_ids_, {})) {
    start_finalization(segments_.at(segment_id));
  }
  for (std::size_t count = unassigned_segment_ids_.size();
       count > 0 && count_active_segments() < max_active_segment_count_.value_or(SIZE_MAX);
       --count) {
    request_slots(
        segments_.at(unassigned_segment_ids_.extract(unassigned_segment_ids_.begin()).value()));
  }
}

std::vector<std::int64_t> SegmentTable::close_segments() {
  std::vector<std::int64_t> undelivered_ids;
  while (!segments_.empty()) {
    Segment& segment = segments_.begin()->second;
    if (!segment.is_delivered) {
      undelivered_ids.push_back(segment.id);
    }
    close_segment(segment);
  }
  // Clears the marks that the dispatcher keeps in the sessions.
  dispatcher_.dispatch_tasks();
  return undelivered_ids;
}

double SegmentTable::get_partial_progress() const {
  double progress = 0;
  for (const auto& [segment_id, segment] : segments_) {
    for (const auto& [subtree, unused] : segment.held_partials) {
      progress += segment.is_delivered ? 0
                                       : static_cast<double>(subtree.get_task_count()) /
                                             static_cast<double>(segment.get_task_count());
    }
  }
  return progress;
}

bool SegmentTable::request_link(TaskId task, const Route& route, std::uint64_t input_bytes) {
  const bool writes_result = segments_.at(task.segment_id).destination.combiner == nullptr;
  return !(is_paused_ && writes_result) &&
         job_.link.request_start(estimate_link_bytes(task, route, input_bytes));
}

ExecutionId SegmentTable::start_task(TaskId task, const Route& route, std::uint64_t input_bytes) {
  const Segment& segment = segments_.at(task.segment_id);
  return job_.executions.start_execution(
      {.subtree = make_leaf(task),
       .route = route,
       .input_bytes = input_bytes,
       .link_bytes = estimate_link_bytes(task, route, input_bytes)},
      segment.destination, segment.next_frame_index);
}

bool SegmentTable::reserve_hedge(TaskId task) {
  Segment& segment = segments_.at(task.segment_id);
  if (segment.get_free_slot_count() > 0) {
    segment.hedged_tasks.insert(task.task_index);
  }
  return segment.destination.combiner == nullptr || segment.hedged_tasks.contains(task.task_index);
}

SegmentTable::Segment* SegmentTable::find_segment(std::int64_t segment_id,
                                                  std::uint64_t segment_epoch) {
  const auto entry = segments_.find(segment_id);
  const bool is_current = entry != segments_.end() && segment_epoch != 0 &&
                          entry->second.destination.segment_epoch == segment_epoch;
  return is_current ? &entry->second : nullptr;
}

std::int64_t SegmentTable::estimate_link_bytes(TaskId task, const Route& route,
                                               std::uint64_t input_bytes) const {
  const Session* combiner = segments_.at(task.segment_id).destination.combiner;
  if (!route.node->is_compute_node && combiner != nullptr && !combiner->is_compute_node) {
    return 0;
  }
  return static_cast<std::int64_t>(job_.model.get_task_link_bytes(task, route.cut_index) *
                                   static_cast<double>(input_bytes));
}

std::size_t SegmentTable::count_active_segments() const {
  return segments_.size() - delivered_segments_.size() - unassigned_segment_ids_.size() -
         awaited_producers_.size();
}

bool SegmentTable::can_open_segment() const {
  // Roots that wait for a slow client hold combiner memory, so their number is bounded too.
  return !is_paused_ && opened_.get_next_id() < job_.description.get_segment_count() &&
         std::ssize(segments_) - std::ssize(awaited_producers_) <
             std::max(kMinOpenSegmentLimit,
                      kOpenSegmentsPerWaitingTask * dispatcher_.get_capacity()) &&
         unassigned_segment_ids_.empty() &&
         count_active_segments() < max_active_segment_count_.value_or(SIZE_MAX) &&
         dispatcher_.get_free_capacity() > expected_task_count_ &&
         std::ssize(merged_segment_ids_) < dispatcher_.get_capacity() / 2;
}

std::optional<std::int64_t> SegmentTable::select_next_segment() const {
  if (!can_open_segment()) {
    return std::nullopt;
  }
  const std::optional<std::int64_t> offered_id = offers_.select_segment(
      [this](std::int64_t segment_id) { return !opened_.has_segment(segment_id); });
  if (offered_id && opened_.can_add_early_segment()) {
    return offered_id;
  }
  return dispatcher_.get_unoffered_capacity() > expected_task_count_
             ? std::optional(opened_.get_next_id())
             : std::nullopt;
}

void SegmentTable::answer_offers(std::int64_t segment_id) {
  for (const ScanOffer& offer : offers_.take_offers(segment_id)) {
    handle_scan_offer(offer);
  }
}

void SegmentTable::open_segment(std::int64_t segment_id) {
  opened_.add_segment(segment_id);
  const std::optional<std::int64_t> first_frame_index = job_.find_first_missing_frame(segment_id);
  if (!first_frame_index) {
    ++skipped_segment_count_;
    cached_segment_ids_.erase(segment_id);
    ++job_.statistics.completed_segment_count;
    directory_.discard_subtree({segment_id, 0, std::numeric_limits<std::int64_t>::max()});
    answer_offers(segment_id);
    return;
  }
  Segment& segment = segments_[segment_id] = {.id = segment_id,
                                              .tree = job_.description.build_merge_tree(segment_id),
                                              .next_frame_index = *first_frame_index};
  if (segment.get_task_count() > 1) {
    std::vector<std::int64_t> producer_ids = list_producers(segment_id);
    segment.is_edge = !producer_ids.empty();
    std::erase_if(producer_ids, [this](std::int64_t id) { return is_segment_delivered(id); });
    if (!producer_ids.empty()) {
      awaited_producers_[segment_id] = std::move(producer_ids);
      return;
    }
  }
  // A single task needs a combiner only to run the stages after the merge behind the link.
  const bool has_remote_root =
      job_.description.get_chain_profile().can_separate_root() &&
      job_.model.combines_on_compute() &&
      get_min_combine_bytes(job_.description, segment_id) <= job_.request.min_combine_pool_bytes;
  if (segment.get_task_count() > 1 || has_remote_root) {
    request_slots(segment);
  } else {
    segment.unfinished_tasks.insert(segment.next_task_index++);
    activate_task(segment, 0);
    answer_offers(segment_id);
  }
}

std::vector<std::int64_t> SegmentTable::list_producers(std::int64_t segment_id) const {
  const JobDescription& job = job_.description;
  std::vector<std::int64_t> producer_ids;
  for (const std::int64_t id : {segment_id - 1, segment_id + 1}) {
    if (job.get_chain_profile().has_edge_partials && id >= 0 && id < job.get_segment_count() &&
        std::ranges::count(job.list_edge_tasks(id), segment_id, &TaskId::segment_id) > 0) {
      producer_ids.push_back(id);
    }
  }
  return producer_ids;
}

bool SegmentTable::is_segment_delivered(std::int64_t segment_id) const {
  const auto entry = segments_.find(segment_id);
  return entry != segments_.end()
             ? entry->second.is_delivered
             : opened_.has_segment(segment_id) || !job_.find_first_missing_frame(segment_id);
}

void SegmentTable::release_edge_segments(std::int64_t producer_id) {
  for (const TaskId task : job_.description.list_edge_tasks(producer_id)) {
    if (const auto entry = awaited_producers_.find(task.segment_id);
        entry != awaited_producers_.end()) {
      std::erase(entry->second, producer_id);
      if (entry->second.empty()) {
        awaited_producers_.erase(entry);
        unassigned_segment_ids_.insert(task.segment_id);
      }
    } else if (!is_paused_ && !opened_.has_segment(task.segment_id) &&
               opened_.can_add_early_segment()) {
      // The producer has joined another job's scan, far ahead of the other segments.
      open_segment(task.segment_id);
    }
  }
}

Session* SegmentTable::select_combiner(const Segment& segment) {
  for (const std::int64_t task_index : {std::int64_t{0}, segment.get_task_count() - 1}) {
    const auto partial =
        segment.is_edge || cached_segment_ids_.contains(segment.id)
            ? directory_.find_largest(make_leaf({segment.id, task_index}), segment.tree)
            : std::nullopt;
    if (Session* node = partial ? partial->node : nullptr;
        node != nullptr && job_.sessions.is_usable(*node) && !node->peer->should_avoid() &&
        !node->has_stalled_merge && node->is_compute_node == job_.model.combines_on_compute()) {
      return node;
    }
  }
  return job_.router.select_combiner(segment.id);
}

void SegmentTable::set_move_times(Segment& segment) {
  const Time now = job_.node.now;
  segment.first_partial_time = segment.first_partial_time.value_or(now);
  if (segment.next_task_index < segment.get_task_count() ||
      2 * std::ssize(segment.unfinished_tasks) > segment.get_task_count() ||
      std::exchange(segment.has_move_times, true)) {
    return;
  }
  const Time delay = std::max<Time>(now - *segment.first_partial_time, kMinMoveDelay);
  for (const std::int64_t task_index : segment.unfinished_tasks) {
    dispatcher_.set_move_time({segment.id, task_index}, now + delay);
  }
}

void SegmentTable::request_slots(Segment& segment) {
  Session* combiner = select_combiner(segment);
  if (combiner == nullptr) {
    unassigned_segment_ids_.insert(segment.id);
    return;
  }
  segment.destination = {combiner, ++last_segment_epoch_};
  ++combiner->combined_segment_count;
  expected_task_count_ += segment.get_expected_task_count();
  wire::SegmentSlots& request = *job_.sessions.add_command(*combiner).mutable_open_segment();
  request.set_segment_id(segment.id);
  request.set_segment_epoch(last_segment_epoch_);
  request.set_slot_count(
      std::min(segment.get_task_count() + 1, kSlotsPerWaitingTask * dispatcher_.get_capacity()));
}

void SegmentTable::create_tasks() {
  for (auto id = filling_segment_ids_.begin();
       id != filling_segment_ids_.end() && dispatcher_.get_free_capacity() > 0;) {
    Segment& segment = segments_.at(*id);
    create_segment_tasks(segment);
    if (segment.next_task_index < segment.get_task_count()) {
      ++id;
    } else {
      id = filling_segment_ids_.erase(id);
      answer_offers(segment.id);
    }
  }
  while (const std::optional<std::int64_t> segment_id = select_next_segment()) {
    open_segment(*segment_id);
  }
  dispatcher_.set_has_all_tasks(opened_.get_next_id() == job_.description.get_segment_count() &&
                                filling_segment_ids_.empty() && expected_task_count_ == 0);
}

void SegmentTable::create_segment_tasks(Segment& segment) {
  // One slot stays free for a hedged execution.
  const std::int64_t spare_slot_count = segment.hedged_tasks.empty() ? 1 : 0;
  while (segment.next_task_index < segment.get_task_count() &&
         dispatcher_.get_free_capacity() > 0) {
    const auto held = find_covering_entry(segment.held_partials,
                                          make_leaf({segment.id, segment.next_task_index}));
    if (held != segment.held_partials.end()) {
      segment.next_task_index = held->first.end;
    } else if (segment.get_free_slot_count() > spare_slot_count) {
      segment.unfinished_tasks.insert(segment.next_task_index);
      activate_task(segment, segment.next_task_index++);
    } else {
      return;
    }
  }
}

void SegmentTable::activate_task(Segment& segment, std::int64_t task_index) {
  const TaskId task{segment.id, task_index};
  if (find_covering_entry(segment.restorations, make_leaf(task)) != segment.restorations.end()) {
    return;
  }
  const auto partial = directory_.find_largest(make_leaf(task), segment.tree);
  if (partial && partial->is_saved && segment.slot_count > 0) {
    start_restoration(segment, *partial);
    return;
  }
  dispatcher_.add_task(task);
  if (partial && !partial->is_saved) {
    directory_.remove_partial(*partial);
    dispatcher_.adopt_orphan(task, *partial->node);
  }
}

void SegmentTable::start_restoration(Segment& segment, const RetainedPartial& partial) {
  for (const auto task_index : list_tasks_inside(segment.unfinished_tasks, partial.subtree)) {
    dispatcher_.finish_task({segment.id, task_index});
  }
  release_restorations(segment, partial.subtree);
  segment.restorations[partial.subtree] = job_.executions.start_execution(
      {.kind = ExecutionKind::restoration, .subtree = partial.subtree, .route = {partial.node}},
      segment.destination);
}

std::uint64_t SegmentTable::count_missing_input_bytes(const Segment& segment) const {
  std::uint64_t byte_count = 0;
  for (TaskId task{segment.id, 0}; task.task_index < segment.get_task_count(); ++task.task_index) {
    if (find_covering_entry(segment.held_partials, make_leaf(task)) ==
        segment.held_partials.end()) {
      byte_count += job_.description.locate_task(task).input_bytes;
    }
  }
  return byte_count;
}

void SegmentTable::abandon_overdue_roots() {
  if (cached_segment_ids_.empty()) {
    return;
  }
  for (const auto& [segment_id, segment] : segments_) {
    const auto restoration = segment.restorations.find(segment.get_root());
    if (restoration == segment.restorations.end() || !cached_segment_ids_.contains(segment_id)) {
      continue;
    }
    const Execution& execution = *job_.executions.find_execution(restoration->second);
    if (job_.node.now - execution.dispatch_time > job_.node.options.tuning.task_overdue_timeout) {
      std::ignore = fail_execution(execution, /*failed_node=*/nullptr);
    }
  }
}

void SegmentTable::release_restorations(Segment& segment, const Subtree& subtree) {
  auto entry = segment.restorations.lower_bound({segment.id, subtree.begin, 0});
  while (entry != segment.restorations.end() && subtree.contains(entry->first)) {
    job_.executions.release_execution(entry->second, Urgency::deferrable);
    entry = segment.restorations.erase(entry);
  }
}

void SegmentTable::start_finalization(Segment& segment) {
  Session* combiner = segment.destination.combiner;
  const auto link_bytes = static_cast<std::int64_t>(
      combiner->is_compute_node
          ? 0
          : job_.model.get_sent_fraction() * job_.description.get_chain_profile().result_bytes /
                static_cast<double>(job_.description.get_segment_count()));
  if (!job_.link.request_start(link_bytes)) {
    unfinalized_segment_ids_.insert(segment.id);
    return;
  }
  segment.finalization_id = job_.executions.start_execution({.kind = ExecutionKind::finalization,
                                                             .subtree = segment.get_root(),
                                                             .route = {combiner},
                                                             .link_bytes = link_bytes},
                                                            {}, segment.next_frame_index);
}

void SegmentTable::start_checkpoints(Segment& segment) {
  Session* combiner = segment.destination.combiner;
  const auto has_checkpoint = [&](const Subtree& subtree) {
    return segment.checkpoints.contains(subtree) || directory_.has_checkpoint(subtree, *combiner);
  };
  const std::vector<Subtree> subtrees =
      checkpoint_policy_.select_subtrees(segment.held_partials, segment.get_task_count(),
                                         segment.open_time, std::cref(has_checkpoint));
  if (subtrees.empty()) {
    return;
  }
  // A node that has not confirmed the last round may be unreachable from the combiner. All that is
  // merged until the failure detector reports this would be lost with the combiner's exclusion.
  Session* node =
      job_.router.select_checkpoint_node(*combiner, segment.id, [&](Session& candidate) {
        return std::ranges::none_of(segment.checkpoints, [&](const auto& entry) {
          return job_.executions.find_execution(entry.second)->route.node == &candidate;
        });
      });
  for (const Subtree& subtree : subtrees) {
    if (node == nullptr || segment.checkpoints.size() >= kMaxCheckpointsPerSegment) {
      return;
    }
    segment.checkpoints[subtree] = job_.executions.start_execution(
        {.kind = ExecutionKind::checkpoint, .subtree = subtree, .route = {node, combiner}});
  }
}

void SegmentTable::reset_segment(Segment& segment) {
  for (const std::int64_t task_index : segment.unfinished_tasks) {
    for (Session* node : dispatcher_.detach_task({segment.id, task_index})) {
      directory_.add_partial({make_leaf({segment.id, task_index}), node});
    }
  }
  release_restorations(segment, segment.get_root());
  for (const auto& [subtree, execution_id] : segment.checkpoints) {
    job_.executions.release_execution(execution_id);
  }
  job_.executions.release_execution(segment.finalization_id);
  merged_segment_ids_.erase(segment.id);
  unfinalized_segment_ids_.erase(segment.id);
  if (segment.destination.combiner != nullptr) {
    --segment.destination.combiner->combined_segment_count;
    expected_task_count_ -= segment.slot_count == 0 ? segment.get_expected_task_count() : 0;
  }
  filling_segment_ids_.erase(segment.id);
  segment = {segment.id,
             std::move(segment.tree),
             segment.is_edge,
             segment.next_frame_index,
             segment.checksum,
             segment.is_delivered,
             segment.finalization_failure_count,
             segment.compute_duration};
}

void SegmentTable::release_combiner(Segment& segment) {
  Session* combiner = segment.destination.combiner;
  reset_segment(segment);
  if (combiner != nullptr) {
    job_.sessions.add_command(*combiner).set_close_segment_id(segment.id);
  }
}

void SegmentTable::close_segment(Segment& segment) {
  const Subtree root = segment.get_root();
  release_combiner(segment);
  directory_.discard_subtree(root);
  awaited_producers_.erase(root.segment_id);
  cached_segment_ids_.erase(root.segment_id);
  segments_.erase(root.segment_id);
}

}  // namespace nearcut::schedule
