#include "schedule/prediction.h"

#include <algorithm>

#include "schedule/coordinator/placement_model.h"
#include "schedule/subtree.h"

namespace nearcut {

PlacementPrediction predict_placement(const JobDescription& description,
                                      const ClusterCapacity& capacity) {
  const ChainProfile& profile = description.get_chain_profile();
  const schedule::PlacementModel model(description);
  const std::size_t cut_index = model.get_preferred_cut();
  const double link_bytes = model.get_link_bytes(cut_index) * profile.input_bytes;
  PlacementPrediction prediction{
      .overflow_cut_index = model.can_overflow_to_storage() ? profile.task_stage_count
                                                            : model.get_compute_overflow_cut(),
      .link_bytes = static_cast<std::uint64_t>(std::min(link_bytes + 0.5, 0x1p63))};
  if (const std::int64_t task_count = description.get_task_count(0); task_count > 1) {
    prediction.combine_memory_bytes =
        schedule::get_min_slot_count(task_count) * schedule::get_slot_bytes(description, 0);
  }

  double storage_seconds = 0;
  double compute_seconds = 0;
  for (std::size_t index = 0; index < profile.stage_nanoseconds.size(); ++index) {
    const bool is_compute =
        index < profile.task_stage_count ? index >= cut_index : model.combines_on_compute();
    prediction.stage_placements.push_back(is_compute ? Placement::compute : Placement::storage);
    (is_compute ? compute_seconds : storage_seconds) +=
        1e-9 * (profile.stage_nanoseconds[index] + (index == 0 ? profile.read_nanoseconds : 0));
  }
  const auto get_count = [](std::size_t count) {
    return std::max(1.0, static_cast<double>(count));
  };
  prediction.resource_times = {
      {"disk", profile.cut_bytes.front() / capacity.disk_bytes_per_second_per_node /
                   get_count(capacity.storage_node_count)},
      {"storage_cpu", storage_seconds / get_count(capacity.storage_thread_count)},
      {"link", link_bytes / capacity.link_bytes_per_second},
      {"compute_cpu", compute_seconds / get_count(capacity.compute_thread_count)},
      {"client_link", profile.result_bytes / capacity.client_link_bytes_per_second}};
  std::ranges::stable_sort(prediction.resource_times, std::greater(), &ResourceTime::seconds);
  return prediction;
}

}  // namespace nearcut
