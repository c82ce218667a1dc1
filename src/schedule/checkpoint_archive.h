#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "schedule/scheduler.h"
#include "schedule/subtree.h"

namespace nearcut::schedule {

/// The partials of jobs on a node's disks, which outlive its process. Any of them may disappear. No
/// method may block or call the Scheduler before it returns.
class CheckpointArchive {
 public:
  virtual ~CheckpointArchive() = default;

  /// Also restarts their retention time.
  [[nodiscard]] virtual std::vector<Subtree> list_checkpoints(const JobIdentity& job) = 0;
  virtual void write_checkpoint(const JobIdentity& job,
                                const std::vector<std::string>& dataset_uuids,
                                const Subtree& subtree, std::shared_ptr<const Block> partial) = 0;
  virtual void remove_checkpoint(const JobIdentity& job, const Subtree& subtree) = 0;
  /// These two require a JobIdentity::reuse_id. A root saves reading `input_bytes`.
  [[nodiscard]] virtual std::vector<Subtree> list_cached_roots(const JobIdentity& job) = 0;
  virtual void write_cached_root(const JobIdentity& job,
                                 const std::vector<std::string>& dataset_uuids, const Subtree& root,
                                 std::shared_ptr<const Block> partial, double input_bytes) = 0;
  /// Loads a checkpoint or a cached root, and calls Scheduler::handle_checkpoint_loaded() once. The
  /// memory of the partial is reserved.
  virtual void load_checkpoint(WorkId work_id, const JobIdentity& job, const Subtree& subtree) = 0;
};

}  // namespace nearcut::schedule
