#include "schedule/coordinator/partial_directory.h"

#include <algorithm>
#include <vector>

namespace nearcut::schedule {

void PartialDirectory::add_partial(const RetainedPartial& partial) {
  remove_partial(partial);
  partials_.emplace(partial.subtree, partial);
}

void PartialDirectory::remove_partial(const RetainedPartial& partial) {
  const auto [begin, end] = partials_.equal_range(partial.subtree);
  const auto entry =
      std::find_if(begin, end, [&](const auto& other) { return other.second == partial; });
  if (entry != end) {
    partials_.erase(entry);
  }
}

void PartialDirectory::remove_node(const Session& node) {
  std::erase_if(partials_, [&](const auto& entry) { return entry.second.node == &node; });
}

void PartialDirectory::discard_partial(const RetainedPartial& partial) {
  encode_subtree(
      partial.subtree,
      *sessions_.add_command(*partial.node, Urgency::deferrable).mutable_discard_partial());
  remove_partial(partial);
}

void PartialDirectory::discard_subtree(const Subtree& subtree, const RetainedPartial& kept) {
  std::vector<RetainedPartial> discarded;
  std::for_each(
      partials_.lower_bound({subtree.segment_id, subtree.begin, 0}),
      partials_.lower_bound({subtree.segment_id, subtree.end, 0}), [&](const auto& entry) {
        const bool is_kept = entry.first == kept.subtree && entry.second.node == kept.node;
        if (subtree.contains(entry.first) && !is_kept) {
          discarded.push_back(entry.second);
        }
      });
  for (const RetainedPartial& partial : discarded) {
    discard_partial(partial);
  }
}

std::optional<RetainedPartial> PartialDirectory::find_largest(const Subtree& leaf,
                                                              const MergeTree& tree) const {
  std::optional<RetainedPartial> largest;
  for (Subtree subtree = leaf; !partials_.empty(); subtree = get_parent(subtree, tree)) {
    if (const auto entry = partials_.find(subtree); entry != partials_.end()) {
      largest = entry->second;
    }
    if (subtree.get_task_count() == tree.get_task_count()) {
      break;
    }
  }
  return largest;
}

bool PartialDirectory::has_checkpoint(const Subtree& subtree, const Session& combiner) const {
  const auto [begin, end] = partials_.equal_range(subtree);
  return std::any_of(begin, end, [&](const auto& entry) {
    return entry.second.is_saved && entry.second.node != &combiner;
  });
}

}  // namespace nearcut::schedule
