#pragma once

#include "schedule/coordinator/execution_table.h"
#include "schedule/coordinator/pending_measurements.h"
#include "schedule/coordinator/router.h"

namespace nearcut::schedule {

/// The parts of a coordinator that its components share.
struct JobContext {
  JobContext(SchedulerContext& scheduler_context, JobRequest job_request, ResultPool& result_pool,
             LinkQueue& link_queue)
      : node(scheduler_context),
        request(std::move(job_request)),
        description(*request.description),
        sessions(node, request),
        results(node, request, sessions, result_pool),
        link(link_queue, request),
        executions(node, sessions, results, link),
        model(description, request.stored_ratios, node.link.get_estimate(),
              request.select_compression &&
                  request.select_compression().effort != CompressionEffort::none,
              &node.filter_cost_factors),
        router(node, request, sessions, model) {}

  /// Returns nothing if the client's cursor holds the whole result segment.
  [[nodiscard]] std::optional<std::int64_t> find_first_missing_frame(
      std::int64_t segment_id) const {
    return request.find_first_missing_frame
               ? request.find_first_missing_frame(description.get_tile_index(segment_id))
               : 0;
  }

  SchedulerContext& node;
  const JobRequest request;
  const JobDescription& description;
  SessionTable sessions;
  ResultReceiver results;
  LinkAccount link;
  ExecutionTable executions;
  PlacementModel model;
  Router router;
  JobStatistics statistics;
  PendingMeasurements pending_measurements;
};

}  // namespace nearcut::schedule
