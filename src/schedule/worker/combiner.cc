#include "schedule/worker/combiner.h"

#include <algorithm>
#include <tuple>

#include "plan/packed_partial.h"

namespace nearcut::schedule {
namespace {

/// The coordinator waits for a root, and for free slots if the segment has fewer slots than tasks.
Urgency get_held_partial_urgency(WorkerJob& job, const CombinedSegment& segment,
                                 const Subtree& subtree) {
  constexpr std::int64_t kSlotsPerUnreportedEvent = 32;
  const bool has_spare_slots =
      segment.slot_count > segment.tree.get_task_count() ||
      job.report.open_message().events_size() < segment.slot_count / kSlotsPerUnreportedEvent;
  return has_spare_slots && subtree.get_task_count() < segment.tree.get_task_count()
             ? Urgency::deferrable
             : Urgency::immediate;
}

}  // namespace

void Combiner::open_segment(const std::shared_ptr<WorkerJob>& job,
                            const wire::SegmentSlots& request) {
  const std::int64_t segment_id = request.segment_id();
  close_segment(*job, segment_id);
  CombinedSegment segment{.epoch = request.segment_epoch(),
                          .tree = job->description->build_merge_tree(segment_id),
                          .slot_bytes = get_slot_bytes(*job->description, segment_id),
                          .slot_count = request.slot_count()};
  const std::size_t min_bytes = get_min_combine_bytes(*job->description, segment_id);
  if (min_bytes > pool_.get_limit_bytes()) {
    job->report_job_failure(
        {ErrorCode::resource_exhausted,
         fmt::format("merging the {} partials of result segment {} needs required_bytes={}, but "
                     "node '{}' has combine_pool_bytes={}",
                     segment.tree.get_task_count(), segment_id, min_bytes, context_.options.node_id,
                     pool_.get_limit_bytes())});
    return;
  }
  job->segments[segment_id] = std::move(segment);
  waiting_segments_.push_back({job.get(), segment_id});
  may_grant_ = true;
}

void Combiner::close_segment(WorkerJob& job, std::int64_t segment_id) {
  const auto node = job.segments.extract(segment_id);
  if (!node) {
    return;
  }
  resize_reservation(job, node.mapped().reserved_bytes, 0);
  for (auto& [work_id, merge] : merges_) {
    if (merge.job.get() == &job && merge.parent.segment_id == segment_id) {
      resize_reservation(job, merge.reserved_bytes, 2 * node.mapped().slot_bytes);
      context_.host.cancel_work(work_id);
    }
  }
  const auto is_closed = [&](const WaitingSegment& waiting) {
    return waiting.job == &job && waiting.segment_id == segment_id;
  };
  std::erase_if(waiting_segments_, is_closed);
  std::erase_if(backfilled_segments_, is_closed);
}

void Combiner::close_segments(WorkerJob& job, CheckpointStore* store) {
  while (!job.segments.empty()) {
    auto& [segment_id, segment] = *job.segments.begin();
    for (auto& [subtree, partial] : segment.partials) {
      if (store != nullptr && partial) {
        store->save_partial(job, subtree, std::move(partial), segment.slot_bytes);
      }
    }
    close_segment(job, segment_id);
  }
}

void Combiner::receive_partial(const std::shared_ptr<WorkerJob>& job,
                               const wire::HeldPartial& header, Block partial) {
  const Subtree subtree = decode_subtree(header.subtree());
  const auto entry = job->segments.find(subtree.segment_id);
  if (entry == job->segments.end() || entry->second.epoch != header.segment_epoch()) {
    return;
  }
  if (!entry->second.tree.is_node(subtree.get_tasks())) {
    return;
  }
  if (is_packed_partial(partial.get_bytes())) {
    Result<Block> unpacked = unpack_partial(partial.get_bytes(), entry->second.slot_bytes);
    if (!unpacked) {
      job->report_job_failure(unpacked.error());
      return;
    }
    partial = *std::move(unpacked);
  }
  accept_partial(job, entry->second, subtree, std::move(partial));
}

void Combiner::finish_merge(WorkId work_id, Result<Block> parent) {
  const auto node = merges_.extract(work_id);
  Merge& merge = node.mapped();
  if (merge.reserved_bytes > 0) {
    resize_reservation(*merge.job, merge.reserved_bytes, 0);
  } else if (!parent) {
    merge.job->report_job_failure(parent.error());
  } else {
    CombinedSegment& segment = merge.job->segments.at(merge.parent.segment_id);
    insert_partial(merge.job, segment, merge.parent, *std::move(parent));
    for (auto& [subtree, partial] : std::exchange(segment.deferred_partials, {})) {
      accept_partial(merge.job, segment, subtree, std::move(partial));
    }
  }
}

void Combiner::grant_slots() {
  while (std::exchange(may_grant_, false)) {
    const auto first = select_waiting_segment([](const WaitingSegment&) { return true; });
    if (first == waiting_segments_.end()) {
      return;
    }
    if (const std::size_t available_bytes = pool_.get_available_bytes(first->job->is_small());
        first->get_min_bytes() <= available_bytes) {
      reserve_slots(first, available_bytes);
      continue;
    }
    const std::size_t backfill_bytes = get_backfill_bytes(*first);
    const auto get_usable_bytes = [&](const WaitingSegment& waiting) {
      return std::min(backfill_bytes, pool_.get_available_bytes(waiting.job->is_small()));
    };
    const auto next = select_waiting_segment([&](const WaitingSegment& waiting) {
      return waiting.job != first->job && waiting.get_min_bytes() <= get_usable_bytes(waiting);
    });
    if (next != waiting_segments_.end()) {
      backfilled_segments_.push_back(*next);
      reserve_slots(next, get_usable_bytes(*next));
    }
  }
}

std::size_t Combiner::WaitingSegment::get_min_bytes() const {
  const CombinedSegment& segment = job->segments.at(segment_id);
  return get_min_slot_count(segment.tree) * segment.slot_bytes;
}

std::vector<Combiner::WaitingSegment>::iterator Combiner::select_waiting_segment(
    const std::function<bool(const WaitingSegment&)>& is_eligible) {
  const auto is_excluded = [&](const WaitingSegment& waiting) {
    // A job gets a further segment only while it leaves as much free as it holds.
    const std::size_t held_bytes = waiting.job->usage.combine_bytes;
    return !is_eligible(waiting) ||
           (held_bytes > 0 && held_bytes + waiting.get_min_bytes() >
                                  pool_.get_available_bytes(waiting.job->is_small()));
  };
  const auto next = std::ranges::min_element(waiting_segments_, {}, [&](const auto& waiting) {
    const WorkerJob& job = *waiting.job;
    return std::pair(is_excluded(waiting),
                     FairRank<std::size_t>{.has_low_priority = !job.is_small(),
                                           .user_usage = job.user_usage->combine_bytes,
                                           .job_usage = job.usage.combine_bytes});
  });
  return next == waiting_segments_.end() || is_excluded(*next) ? waiting_segments_.end() : next;
}

std::size_t Combiner::get_backfill_bytes(const WaitingSegment& first) const {
  std::size_t committed_bytes = first.get_min_bytes();
  for (const auto& [job, segment_id] : backfilled_segments_) {
    committed_bytes += job->segments.at(segment_id).reserved_bytes;
  }
  const std::size_t limit_bytes =
      first.job->is_small() ? pool_.get_limit_bytes() : pool_.get_large_limit_bytes();
  return limit_bytes - std::min(limit_bytes, committed_bytes);
}

void Combiner::reserve_slots(std::vector<WaitingSegment>::iterator waiting,
                             std::size_t available_bytes) {
  WorkerJob& job = *waiting->job;
  CombinedSegment& segment = job.segments.at(waiting->segment_id);
  segment.slot_count = std::max(
      get_min_slot_count(segment.tree),
      std::min<std::int64_t>(segment.slot_count, available_bytes / 2 / segment.slot_bytes));
  resize_reservation(job, segment.reserved_bytes, segment.slot_count * segment.slot_bytes);
  wire::SegmentSlots& grant = *job.add_event().mutable_segment_opened();
  grant.set_segment_id(waiting->segment_id);
  grant.set_segment_epoch(segment.epoch);
  grant.set_slot_count(segment.slot_count);
  waiting_segments_.erase(waiting);
}

bool Combiner::is_blocking_other_job(const WorkerJob& job) const {
  return job.usage.combine_bytes > 0 &&
         std::ranges::any_of(waiting_segments_, [](const WaitingSegment& waiting) {
           return waiting.job->usage.combine_bytes == 0;
         });
}

SharedBlock Combiner::find_partial(const WorkerJob& job, const Subtree& subtree) {
  const auto segment = job.segments.find(subtree.segment_id);
  if (segment == job.segments.end()) {
    return nullptr;
  }
  const auto entry = segment->second.partials.find(subtree);
  return entry == segment->second.partials.end() ? nullptr : entry->second;
}

void Combiner::accept_partial(const std::shared_ptr<WorkerJob>& job, CombinedSegment& segment,
                              const Subtree& subtree, Block partial) {
  if (find_covering_entry(segment.partials, subtree) != segment.partials.end()) {
    return;
  }
  if (std::all_of(segment.partials.lower_bound({subtree.segment_id, subtree.begin, 0}),
                  segment.partials.lower_bound({subtree.segment_id, subtree.end, 0}),
                  [](const auto& descendant) { return descendant.second != nullptr; })) {
    insert_partial(job, segment, subtree, std::move(partial));
  } else {
    segment.deferred_partials[subtree] = std::move(partial);
  }
}

void Combiner::insert_partial(const std::shared_ptr<WorkerJob>& job, CombinedSegment& segment,
                              const Subtree& subtree, Block partial) {
  wire::HeldPartial& event =
      *job->add_event(get_held_partial_urgency(*job, segment, subtree)).mutable_held_partial();
  event.set_segment_epoch(segment.epoch);
  encode_subtree(subtree, *event.mutable_subtree());

  SharedBlock& inserted = replace_descendants(segment.partials, subtree);
  inserted = share_block(std::move(partial));
  if (subtree.get_task_count() == segment.tree.get_task_count()) {
    resize_reservation(*job, segment.reserved_bytes, segment.slot_bytes);
    return;
  }
  const auto sibling = segment.partials.find(get_sibling(subtree, segment.tree));
  if (sibling == segment.partials.end() || !sibling->second) {
    return;
  }
  MergeRequest request{++context_.last_work_id,
                       job->identity,
                       job->description,
                       subtree.segment_id,
                       unshare_block(std::move(inserted)),
                       unshare_block(std::move(sibling->second))};
  if (sibling->first.begin < subtree.begin) {
    std::swap(request.left, request.right);
  }
  const Subtree parent = get_parent(subtree, segment.tree);
  replace_descendants(segment.partials, parent);
  merges_[request.work_id] = {job, parent};
  context_.host.start_merge(std::move(request));
}

void Combiner::resize_reservation(WorkerJob& job, std::size_t& reserved_bytes,
                                  std::size_t byte_count) {
  pool_.release_bytes(reserved_bytes, job.is_small());
  pool_.reserve_bytes(byte_count, job.is_small());
  job.usage.combine_bytes += byte_count - reserved_bytes;
  job.user_usage->combine_bytes += byte_count - reserved_bytes;
  reserved_bytes = byte_count;
  may_grant_ = true;
}

}  // namespace nearcut::schedule
