#include "schedule/prediction.h"

#include <algorithm>

#include "schedule/coordinator/placement_model.h"

namespace nearcut {
namespace {

constexpr double kAssumedDiskBytesPerSecond = 1e9;
constexpr double kAssumedLinkBytesPerSecond = 1.25e9;

/// Fewer tasks do not justify a round trip, and more learn their sizes at little cost.
constexpr std::int64_t kMinMeasuredTaskCount = 4;
constexpr std::int64_t kMaxMeasuredTaskCount = 256;

bool depends_on_compression(const JobDescription& description, double chunk_bytes) {
  const StoredRatios stored_ratios;
  const LinkEstimate link;
  const schedule::PlacementModel model(description, stored_ratios, link);
  return model.choose_cuts(/*stored_ratio=*/0).preferred_cut !=
         model.choose_cuts(chunk_bytes / description.get_chain_profile().input_bytes).preferred_cut;
}

ResourceTime estimate_link_time(std::string resource, double byte_count,
                                std::optional<double> measured_bytes_per_second) {
  return {std::move(resource),
          byte_count / measured_bytes_per_second.value_or(kAssumedLinkBytesPerSecond),
          measured_bytes_per_second};
}

}  // namespace

PlacementPrediction predict_placement(const JobDescription& description,
                                      const ClusterCapacity& capacity,
                                      const StoredRatios& stored_ratios) {
  const ChainProfile& profile = description.get_chain_profile();
  const schedule::PlacementModel model(description, stored_ratios, capacity.link);
  const std::size_t cut_index = model.get_preferred_cut();
  const double link_bytes = model.get_link_bytes(cut_index) * profile.input_bytes;
  PlacementPrediction prediction{
      .link_bytes = static_cast<std::uint64_t>(std::min(link_bytes + 0.5, 0x1p63))};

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
      {"disk", model.get_link_bytes(0) * profile.input_bytes / kAssumedDiskBytesPerSecond /
                   get_count(capacity.storage_node_count)},
      {"storage_cpu", storage_seconds / get_count(capacity.storage_thread_count)},
      estimate_link_time("link", link_bytes, capacity.link.bytes_per_second),
      {"compute_cpu", compute_seconds / get_count(capacity.compute_thread_count)},
      estimate_link_time("client_link", profile.result_bytes,
                         capacity.client_link_bytes_per_second)};
  std::ranges::stable_sort(prediction.resource_times, std::greater(), &ResourceTime::seconds);
  return prediction;
}

std::vector<TaskId> list_tasks_to_measure(const JobDescription& description, double chunk_bytes) {
  if (description.get_segment_count() > kMaxMeasuredTaskCount ||
      !depends_on_compression(description, chunk_bytes)) {
    return {};
  }
  std::vector<TaskId> tasks;
  for (std::int64_t segment_id = 0; segment_id < description.get_segment_count(); ++segment_id) {
    const std::int64_t task_count = description.get_task_count(segment_id);
    if (std::ssize(tasks) + task_count > kMaxMeasuredTaskCount) {
      return {};
    }
    for (std::int64_t task_index = 0; task_index < task_count; ++task_index) {
      tasks.push_back({segment_id, task_index});
    }
  }
  return std::ssize(tasks) < kMinMeasuredTaskCount ? std::vector<TaskId>() : tasks;
}

}  // namespace nearcut
