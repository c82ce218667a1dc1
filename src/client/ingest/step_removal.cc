#include "client/ingest/step_removal.h"

#include "client/ingest/ingest_session.h"
#include "grid/box.h"

namespace nearcut {

Result<StepRemoval> remove_time_steps(const Connection& connection, const std::string& dataset_name,
                                      const std::array<std::string, 2>& time,
                                      const std::function<Status(std::int64_t)>& confirm_removal) {
  NEARCUT_ASSIGN_OR_RETURN(const Dataset suffix, fetch_dataset_suffix(connection, dataset_name));
  NEARCUT_ASSIGN_OR_RETURN(const Dataset dataset,
                           fetch_dataset(connection, dataset_name, suffix.version));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange steps, select_time_steps(dataset.grid, time));
  if (steps.empty()) {
    return StepRemoval{dataset.version};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto session,
                           IngestSession::begin(connection, {.dataset = suffix,
                                                             .is_change = true,
                                                             .may_discard_data = true,
                                                             .confirm_replacement = std::bind_front(
                                                                 confirm_removal, steps.size()),
                                                             .removed_steps = steps}));
  NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session->commit([](std::int64_t) {}));
  return StepRemoval{outcome.committed_version, steps.size()};
}

}  // namespace nearcut
