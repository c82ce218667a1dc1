#include "schedule/worker/combiner.h"

#include <algorithm>
#include <tuple>

#include "schedule/packed_partial.h"

namespace nearcut::schedule {
namespace {

/// The coordinator waits for a root, and for free slots if the segment has fewer slots than tasks.
Urgency get_held_partial_urgency(WorkerJob& job, const CombinedSegment& segment,
                                 const Subtree& subtree) {
  constexpr std::int64_t kSlotsPerUnreportedEvent = 32;
  const bool has_spare_slots =
      segment.slot_count > segment.task_count ||
      job.report.open_message().events_size() < segment.slot_count / kSlotsPerUnreportedEvent;
  return has_spare_slots && subtree.get_task_count() < segment.task_count ? Urgency::deferrable
                                                                          : Urgency::immediate;
}

}  // namespace

void Combiner::open_segment(const std::shared_ptr<WorkerJob>& job,
                            const wire::SegmentSlots& request) {
  const std::int64_t segment_id = request.segment_id();
  close_segment(*job, segment_id);
  CombinedSegment segment{.epoch = request.segment_epoch(),
                          .task_count = job->description->get_task_count(segment_id),
                          .slot_bytes = get_slot_bytes(*job->description, segment_id),
                          .slot_count = request.slot_count()};
  const std::size_t min_bytes = get_min_slot_count(segment.task_count) * segment.slot_bytes;
  if (min_bytes > pool_.get_limit_bytes()) {
    job->report_job_failure(
        {ErrorCode::resource_exhausted,
         fmt::format("merging the {} partials of result segment {} needs required_bytes={}, but "
                     "node '{}' has combine_pool_bytes={}",
                     segment.task_count, segment_id, min_bytes, context_.options.node_id,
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
  std::erase_if(waiting_segments_, [&](const WaitingSegment& waiting) {
    return waiting.job == &job && waiting.segment_id == segment_id;
  });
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
  if (!is_tree_node(subtree, entry->second.task_count)) {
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
    const auto get_min_bytes = [](const WaitingSegment& waiting) {
      const CombinedSegment& segment = waiting.job->segments.at(waiting.segment_id);
      return get_min_slot_count(segment.task_count) * segment.slot_bytes;
    };
    // A job gets a further segment only while it leaves as much free as it holds.
    const auto exceeds_share = [&](const WaitingSegment& waiting) {
      const std::size_t held_bytes = waiting.job->usage.combine_bytes;
      return held_bytes > 0 && held_bytes + get_min_bytes(waiting) >
                                   pool_.get_available_bytes(waiting.job->is_small());
    };
    const auto next = std::ranges::min_element(waiting_segments_, {}, [&](const auto& waiting) {
      const WorkerJob& job = *waiting.job;
      return std::pair(exceeds_share(waiting),
                       FairRank<std::size_t>{.has_low_priority = !job.is_small(),
                                             .user_usage = job.user_usage->combine_bytes,
                                             .job_usage = job.usage.combine_bytes});
    });
    if (next == waiting_segments_.end() || exceeds_share(*next)) {
      return;
    }
    WorkerJob& job = *next->job;
    const std::size_t available_bytes = pool_.get_available_bytes(job.is_small());
    if (get_min_bytes(*next) > available_bytes) {
      return;
    }
    CombinedSegment& segment = job.segments.at(next->segment_id);
    segment.slot_count = std::max(
        get_min_slot_count(segment.task_count),
        std::min<std::int64_t>(segment.slot_count, available_bytes / 2 / segment.slot_bytes));
    resize_reservation(job, segment.reserved_bytes, segment.slot_count * segment.slot_bytes);
    wire::SegmentSlots& grant = *job.add_event().mutable_segment_opened();
    grant.set_segment_id(next->segment_id);
    grant.set_segment_epoch(segment.epoch);
    grant.set_slot_count(segment.slot_count);
    waiting_segments_.erase(next);
  }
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
  if (subtree.get_task_count() == segment.task_count) {
    resize_reservation(*job, segment.reserved_bytes, segment.slot_bytes);
    return;
  }
  const auto sibling = segment.partials.find(get_sibling(subtree, segment.task_count));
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
  const Subtree parent = get_parent(subtree, segment.task_count);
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
