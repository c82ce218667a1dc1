#include "client/ingest/step_removal.h"

#include "catalog/records/data_transactions.h"
#include "client/ingest/ingest_session.h"
#include "grid/box.h"

namespace nearcut {

Result<StepRemoval> remove_time_steps(const Connection& connection, const std::string& dataset_name,
                                      const std::array<std::string, 2>& time,
                                      const std::function<Status(std::int64_t)>& confirm_removal) {
  Dataset suffix;
  IndexRange steps;
  for (int try_count = 0; steps.empty(); ++try_count) {
    if (try_count == kMaxChangeTryCount) {
      return make_changed_dataset_error(dataset_name, suffix.version);
    }
    NEARCUT_ASSIGN_OR_RETURN(suffix, fetch_dataset_suffix(connection, dataset_name));
    NEARCUT_ASSIGN_OR_RETURN(const Dataset dataset,
                             fetch_dataset(connection, dataset_name, suffix.version));
    NEARCUT_ASSIGN_OR_RETURN(steps, select_time_steps(dataset.grid, time));
    if (steps.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(const bool is_committed,
                               commit_empty_change(connection, dataset_name, dataset.version));
      if (is_committed) {
        return StepRemoval{dataset.version};
      }
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto session,
                           IngestSession::begin(connection, {.dataset = suffix,
                                                             .is_change = true,
                                                             .may_discard_data = true,
                                                             .confirm_replacement = std::bind_front(
                                                                 confirm_removal, steps.size()),
                                                             .removed_steps = steps}));
  NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session->commit([](std::int64_t) {}));
  if (outcome.committed_version == 0) {
    return make_error(
        ErrorCode::data_loss,
        "no step of dataset '{}' was removed, because the commit has missing_shard_count={}",
        dataset_name, outcome.missing_shard_count);
  }
  return StepRemoval{outcome.committed_version, steps.size()};
}

}  // namespace nearcut
