#pragma once

#include <map>
#include <optional>

#include "schedule/coordinator/session_table.h"

namespace nearcut::schedule {

/// Finished or running work that a node keeps outside a combiner.
struct RetainedPartial {
  Subtree subtree;
  Session* node = nullptr;
  /// False for an orphan.
  bool is_saved = false;

  bool operator==(const RetainedPartial&) const = default;
};

/// Where the checkpoints and orphans of one job are. An entry is a hint: its node may have dropped
/// the partial.
class PartialDirectory {
 public:
  explicit PartialDirectory(SessionTable& sessions) : sessions_(sessions) {}

  void add_partial(const RetainedPartial& partial);
  void remove_partial(const RetainedPartial& partial);
  void remove_node(const Session& node);
  /// Tells the node to free the partial, and removes it.
  void discard_partial(const RetainedPartial& partial);
  /// Discards the partials inside `subtree`, except `kept`.
  void discard_subtree(const Subtree& subtree, const RetainedPartial& kept = {});

  /// Returns the largest partial that contains `leaf`.
  [[nodiscard]] std::optional<RetainedPartial> find_largest(const Subtree& leaf,
                                                            const MergeTree& tree) const;
  /// Returns true if a node other than `combiner` has saved `subtree`.
  [[nodiscard]] bool has_checkpoint(const Subtree& subtree, const Session& combiner) const;

 private:
  SessionTable& sessions_;
  std::multimap<Subtree, RetainedPartial> partials_;
};

}  // namespace nearcut::schedule
