#include "job/detached/result_attempt.h"

#include <algorithm>
#include <cmath>

#include "catalog/records/dataset_codec.h"
#include "catalog/records/detached_jobs.h"
#include "job/dataset_refresh.h"
#include "job/plan_description.h"
#include "job/result_dataset.h"
#include "storage/segment_layout.h"

namespace nearcut {
namespace {

/// Smaller shards cost more syncs, and larger ones are written later and by fewer disks.
constexpr double kMinShardBytes = 4 * kMebibyte;
constexpr double kMaxShardBytes = 16 * kMebibyte;
/// With fewer segments, runs would leave some of several hundred nodes with most of the writing.
constexpr std::int64_t kMinRunSegmentCount = 1 << 16;

std::int64_t get_largest_extent(const std::vector<std::int64_t>& edges) {
  std::int64_t extent = 1;
  for (std::size_t index = 1; index < edges.size(); ++index) {
    extent = std::max(extent, edges[index] - edges[index - 1]);
  }
  return extent;
}

/// Makes large segments a few result tiles wide, so that they are complete soon after their first
/// frame, and so that frames need no division if the box begins at a stored tile.
void fit_layout(const Tiling& tiling, ResultUse use, Dataset& dataset) {
  BlockShape shape = dataset.layout.segment_shape;
  const auto get_shard_bytes = [&] {
    return static_cast<double>(std::min(shape.time, get_step_count(dataset)) * shape.lat *
                               shape.lon * sizeof(float));
  };
  if (get_shard_bytes() > kMinShardBytes) {
    shape.lat = std::min(shape.lat, get_largest_extent(tiling.lat_edges));
    shape.lon = std::min(shape.lon, get_largest_extent(tiling.lon_edges));
    while (use == ResultUse::download && shape.time > 1 && get_shard_bytes() > kMaxShardBytes) {
      shape.time /= 2;
    }
    const auto factor = std::max(std::llround(std::sqrt(kMinShardBytes / get_shard_bytes())), 1LL);
    shape.lat *= factor;
    shape.lon *= factor;
    dataset.layout =
        choose_segment_layout(dataset.grid, dataset.variables, shape).value_or(dataset.layout);
  }
  if (const std::int64_t segment_count = get_segment_count(dataset);
      segment_count < kMinRunSegmentCount && get_shard_bytes() > kMinShardBytes / 4) {
    dataset.layout.run_length = 1;
  }
}

Status describe_refresh(VersionResolver& resolver, const QueryPlan& plan,
                        const ActiveJobRecord& job, BeginIngestRequest& request) {
  NEARCUT_ASSIGN_OR_RETURN(const VersionRecord record,
                           resolver.find_version(job.output_name(), job.output_last_version()));
  NEARCUT_ASSIGN_OR_RETURN(const auto stored, resolver.load_version(record));
  NEARCUT_ASSIGN_OR_RETURN(const DatasetChange change,
                           make_refresh_change(*stored, plan, job.refreshed_computation_id()));
  request.set_dataset(change.source ? serialize_dataset(*change.source) : "");
  request.set_is_change(true);
  for (const IndexRange steps : change.removed_steps) {
    request.add_removed_step_edges(steps.begin);
    request.add_removed_step_edges(steps.end);
  }
  return {};
}

Status describe_creation(const QueryPlan& plan, const ActiveJobRecord& job,
                         BeginIngestRequest& request) {
  const ResultUse use =
      is_job_result_name(job.output_name()) ? ResultUse::download : ResultUse::dataset;
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, make_result_dataset(plan, job.output_name(), use));
  // This also refuses the results that an attached query refuses.
  NEARCUT_ASSIGN_OR_RETURN(ResultDescription description, describe_plan_result(plan, job.job_id()));
  if (use == ResultUse::download) {
    dataset.attributes = make_job_result_attributes(std::move(description));
  }
  fit_layout(plan.result_tiling, use, dataset);
  request.set_dataset(serialize_dataset(dataset));
  return {};
}

}  // namespace

Result<BeginIngestRequest> make_attempt_request(VersionResolver& resolver, const QueryPlan& plan,
                                                const ActiveJobRecord& job) {
  BeginIngestRequest request;
  NEARCUT_RETURN_IF_ERROR(job.refreshed_computation_id().empty()
                              ? describe_creation(plan, job, request)
                              : describe_refresh(resolver, plan, job, request));
  request.set_fingerprint(job.job_id());
  request.set_may_discard_data(job.may_replace_output());
  request.set_lifetime_seconds(job.output_lifetime_seconds());
  return request;
}

}  // namespace nearcut
