#pragma once

// A run of a pipeline requests the input regions of each stage once for each of its output regions.
// Their number is a product over the stages, of which few regions are distinct. The traversals here
// merge equal regions after each stage, in bounded memory, and obey the thread's PlanningMonitor.

#include <cstddef>
#include <functional>
#include <vector>

#include "stream/pipeline.h"

namespace nearcut {

/// Returns FilterPlan::get_input_regions(), clipped to the pipeline's input window.
[[nodiscard]] std::vector<Region> get_stage_input_regions(const Pipeline& pipeline,
                                                          std::size_t stage_index,
                                                          const Region& output_region);

/// Returns false to end the traversal. A region may be visited more than once; its values of
/// `request_count` add up to the number of times that a run requests it.
using MergedRegionVisitor =
    std::function<bool(std::size_t stream_index, const Region&, double request_count)>;

/// Visits the regions of all streams. Unless several stages have several input regions, the order
/// is that of a run.
void visit_merged_regions(const Pipeline& pipeline, const MergedRegionVisitor& visitor);

/// Like visit_merged_regions(), for all regions of stream 0.
void visit_merged_source_regions(
    const Pipeline& pipeline,
    const std::function<void(const Region&, double request_count)>& visitor);

/// Returns the number of regions that a run requests from its source, or any number above
/// `max_count` if there are more.
[[nodiscard]] double count_source_regions(const Pipeline& pipeline, double max_count);

}  // namespace nearcut
