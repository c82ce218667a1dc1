#pragma once

#include <cstddef>

#include "schedule/messages.pb.h"
#include "schedule/scheduler.h"

namespace nearcut::schedule {

struct StageRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

/// Returns the stages that the measured work ran; none if it failed.
[[nodiscard]] StageRange get_measured_stages(const ChainProfile& profile,
                                             const wire::Measurement& measurement);

void add_to_statistics(const ChainProfile& profile, const wire::Measurement& measurement,
                       const std::string& node_id, bool is_compute_node, JobStatistics& statistics);

}  // namespace nearcut::schedule
