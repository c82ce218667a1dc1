#include "client/ingest/step_removal.h"

#include "client/ingest/ingest_session.h"
#include "grid/box.h"
#include "grid/coordinates.h"

namespace nearcut {

Result<StepRemoval> remove_time_steps(const Connection& connection, const std::string& dataset_name,
                                      const std::array<std::string, 2>& time,
                                      const std::function<Status(std::int64_t)>& confirm_removal) {
  NEARCUT_ASSIGN_OR_RETURN(const Dataset suffix, fetch_dataset_suffix(connection, dataset_name));
  NEARCUT_ASSIGN_OR_RETURN(const Dataset dataset,
                           fetch_dataset(connection, dataset_name, suffix.version));
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period, parse_time_bounds(dataset.grid.calendar, time));
  if (period.inclusive_min >= period.exclusive_max) {
    return make_error(ErrorCode::invalid_argument,
                      "--time: the first date '{}' follows the last date '{}'", time[0], time[1]);
  }
  const Result<Selection> selection = select_box(dataset.grid, {.time = time});
  if (!selection && selection.error().message.starts_with("empty selection")) {
    return StepRemoval{dataset.version};
  }
  NEARCUT_RETURN_IF_ERROR(selection);
  const IndexRange steps = selection->time;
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
