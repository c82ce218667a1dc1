#include "schedule/worker/sibling_merger.h"

#include <algorithm>
#include <utility>

#include "plan/packed_partial.h"

namespace nearcut::schedule {

std::optional<Subtree> SiblingMerger::Partial::find_sibling() const {
  return subtree.get_task_count() < tree.get_task_count()
             ? std::optional(get_sibling(subtree, tree))
             : std::nullopt;
}

bool SiblingMerger::Partial::is_session_open() const {
  return job->is_session_open && job->coordinator_id == envelope.coordinator_id() &&
         job->session_id == session_id;
}

bool SiblingMerger::Partial::has_same_destination(const Partial& other) const {
  return job == other.job && is_session_open() && other.is_session_open() &&
         envelope.worker_frame().partial().segment_epoch() ==
             other.envelope.worker_frame().partial().segment_epoch();
}

void SiblingMerger::add_partial(std::shared_ptr<WorkerJob> job, MergeTree tree, std::string node_id,
                                wire::Envelope envelope, SharedBlock block, SendToken token) {
  const std::uint64_t session_id = job->session_id;
  const Subtree subtree = decode_subtree(envelope.worker_frame().partial().subtree());
  partials_.push_back({std::move(job), session_id, std::move(tree), subtree, std::move(node_id),
                       std::move(envelope), std::move(block), token,
                       context_.now + context_.options.tuning.task_move_delay});
}

void SiblingMerger::flush(const TaskPredicate& is_task_pending) {
  start_merges();
  for (auto partial = partials_.begin(); partial != partials_.end();) {
    if (partial->merge_work_id != 0 && !partial->is_session_open()) {
      context_.host.cancel_work(partial->merge_work_id);
    }
    if (partial->merge_work_id != 0 || expects_sibling(*partial, is_task_pending)) {
      ++partial;
      continue;
    }
    if (partial->subtree.get_task_count() > 1) {
      partial->block = share_block(pack_partial(unshare_block(std::move(partial->block))));
    }
    encode_subtree(partial->subtree,
                   *partial->envelope.mutable_worker_frame()->mutable_partial()->mutable_subtree());
    context_.send_payload(partial->node_id, std::move(partial->envelope), std::move(partial->block),
                          partial->token);
    partial = partials_.erase(partial);
  }
}

bool SiblingMerger::has_merge(WorkId work_id) const {
  return std::ranges::count(partials_, work_id, &Partial::merge_work_id) > 0;
}

std::vector<SendToken> SiblingMerger::finish_merge(WorkId work_id, Result<Block> parent) {
  const auto partial = std::ranges::find(partials_, work_id, &Partial::merge_work_id);
  std::vector<SendToken> tokens = {partial->right_child_token};
  if (parent) {
    partial->block = share_block(*std::move(parent));
    partial->merge_work_id = 0;
    return tokens;
  }
  // After its session, the executions are orphans that still have their own partials.
  if (partial->is_session_open()) {
    partial->job->report_job_failure(parent.error());
  }
  tokens.push_back(partial->token);
  partials_.erase(partial);
  return tokens;
}

void SiblingMerger::start_merges() {
  for (Partial& left : partials_) {
    const std::optional<Subtree> sibling = left.find_sibling();
    const auto right = std::ranges::find_if(partials_, [&](const Partial& other) {
      return other.subtree == sibling && other.merge_work_id == 0 &&
             other.has_same_destination(left);
    });
    if (left.merge_work_id != 0 || right == partials_.end() ||
        sibling->begin < left.subtree.begin || !unpack_block(left) || !unpack_block(*right)) {
      continue;
    }
    left.subtree.end = sibling->end;
    left.merge_work_id = ++context_.last_work_id;
    left.right_child_token = right->token;
    context_.host.start_merge({left.merge_work_id, left.job->identity, left.job->description,
                               sibling->segment_id, unshare_block(std::move(left.block)),
                               unshare_block(std::move(right->block))});
    partials_.erase(right);
  }
}

bool SiblingMerger::unpack_block(Partial& partial) {
  if (!is_packed_partial(partial.block->get_bytes())) {
    return true;
  }
  Result<Block> block = unpack_partial(partial.block->get_bytes(), partial.token.memory_bytes);
  if (!block) {
    return false;
  }
  partial.block = share_block(*std::move(block));
  return true;
}

bool SiblingMerger::expects_sibling(const Partial& partial,
                                    const TaskPredicate& is_task_pending) const {
  const std::optional<Subtree> sibling = partial.find_sibling();
  if (!sibling || !partial.is_session_open() || context_.now >= partial.send_deadline) {
    return false;
  }
  for (TaskId task = sibling->get_first_task(); task.task_index < sibling->end; ++task.task_index) {
    const auto has_task = [&](const Partial& other) {
      return other.subtree.contains(make_leaf(task)) && other.has_same_destination(partial);
    };
    if (std::ranges::none_of(partials_, has_task) && !is_task_pending(*partial.job, task)) {
      return false;
    }
  }
  return true;
}

}  // namespace nearcut::schedule
