#include "job/dataset_refresh.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "catalog/records/dataset_validation.h"
#include "grid/axis_kind.h"
#include "grid/step_copying.h"
#include "grid/step_ids.h"
#include "job/result_dataset.h"
#include "job/result_step_ids.h"

namespace nearcut {
namespace {

constexpr std::string_view kSelectionFilterName = "select_steps";
/// A dataset that has grown is replaced once its segments could be this much deeper.
constexpr std::int64_t kMaxDepthRatio = 4;

struct StepDifference {
  /// Indices of the new axis.
  std::vector<std::int64_t> outdated_indices;
  /// Indices of the stored axis.
  std::vector<IndexRange> removed_steps;
};

StepDifference compare_steps(const Dataset& stored, const Axis& time,
                             const std::vector<std::uint64_t>& step_ids) {
  const std::vector<double>& stored_times = stored.grid.time->values;
  StepDifference difference;
  for (std::int64_t index = 0; index < time.size(); ++index) {
    const std::int64_t stored_index = find_nearest_step(stored_times, time.values[index]);
    if (stored_times[stored_index] != time.values[index] ||
        get_stored_step_id(stored, stored_index) != step_ids[index]) {
      difference.outdated_indices.push_back(index);
    }
  }
  for (std::int64_t index = 0; index < std::ssize(stored_times); ++index) {
    if (!std::ranges::binary_search(time.values, stored_times[index])) {
      append_index(index, difference.removed_steps);
    }
  }
  return difference;
}

}  // namespace

Result<std::optional<std::vector<std::int64_t>>> list_outdated_steps(const Dataset& stored,
                                                                     const QueryPlan& plan) {
  NEARCUT_ASSIGN_OR_RETURN(const Dataset fresh,
                           make_result_dataset(plan, stored.name, ResultUse::dataset));
  const Axis& time = *fresh.grid.time;
  auto [indices, removed_steps] = compare_steps(stored, time, fresh.step_ids);
  if (indices.empty() && removed_steps.empty()) {
    return indices;
  }
  // A job needs a result, also if it only removes steps.
  if (indices.empty()) {
    indices.push_back(std::min(removed_steps.front().begin, time.size() - 1));
  }
  // A change keeps the auxiliary coordinates of an axis such as `calendar_day`.
  const bool can_change_axis =
      has_kind(time, AxisKind::time) || time.values == stored.grid.time->values;
  if (!can_change_axis || 2 * std::ssize(indices) >= time.size() ||
      fresh.layout.segment_shape.time >= kMaxDepthRatio * stored.layout.segment_shape.time) {
    return std::nullopt;
  }
  return indices;
}

Result<std::string> restrict_query(const std::string& query_text,
                                   const std::vector<std::int64_t>& indices) {
  NEARCUT_ASSIGN_OR_RETURN(Json query, parse_json(query_text, "the stored query"));
  query["filters"].push_back({{"name", kSelectionFilterName}, {"indices", indices}});
  return format_json(query);
}

Result<DatasetChange> make_refresh_change(const Dataset& stored, const QueryPlan& plan,
                                          const std::string& computation_id) {
  const auto make_mismatch_error = [&] {
    return make_error(ErrorCode::failed_precondition,
                      "the steps that the refresh selects do not bring version {} of dataset '{}' "
                      "up to date; repeat the refresh",
                      stored.version, stored.name);
  };
  if (!stored.provenance || plan.stages.back().name != kSelectionFilterName) {
    return make_mismatch_error();
  }
  const Axis& time = *plan.stages.back().input_schema->grid.time;
  const std::vector<std::uint64_t> step_ids = compute_result_step_ids(plan, plan.stages.size() - 1);
  StepDifference difference = compare_steps(stored, time, step_ids);
  const std::vector<double>& uploaded_times = plan.result_schema.grid.time->values;
  if (!std::ranges::all_of(difference.outdated_indices, [&](std::int64_t index) {
        return std::ranges::binary_search(uploaded_times, time.values[index]);
      })) {
    return make_mismatch_error();
  }
  NEARCUT_ASSIGN_OR_RETURN(Dataset source,
                           make_result_dataset(plan, stored.name, ResultUse::download));
  NEARCUT_RETURN_IF_ERROR(
      set_provenance(plan, stored.provenance->query_text, computation_id, source));
  source.uuid = stored.uuid;
  source.version = stored.version;
  source.layout = stored.layout;
  for (const double time_value : uploaded_times) {
    source.step_ids.push_back(step_ids[find_nearest_step(time.values, time_value)]);
  }
  DatasetChange change{std::move(source), std::move(difference.removed_steps)};
  NEARCUT_RETURN_IF_ERROR(validate_change(stored, change));
  return change;
}

}  // namespace nearcut
