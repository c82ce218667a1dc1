#include "client/ingest/attempt_runner.h"

#include "base/text.h"
#include "catalog/records/ingest_parts.h"

namespace nearcut {
namespace {

/// Returns the ids of the segments in one part of the last extent. If possible, parts consist of
/// whole segment times, so that they read different files.
IndexRange get_part_segment_ids(const Dataset& dataset, std::int64_t part_index,
                                std::int64_t part_count) {
  const IndexRange segment_times = get_segment_times(dataset, dataset.extents.back());
  const std::int64_t tile_count = get_tile_count(dataset);
  const std::int64_t unit = segment_times.size() >= part_count ? tile_count : 1;
  const std::int64_t unit_count = segment_times.size() * tile_count / unit;
  const auto get_first_id = [&](std::int64_t index) {
    return segment_times.begin * tile_count + unit_count * index / part_count * unit;
  };
  return {get_first_id(part_index), get_first_id(part_index + 1)};
}

Result<PendingSegments> find_pending_segments(IngestSession& session, IndexRange segment_ids) {
  const Dataset& dataset = session.get_dataset();
  PendingSegments pending{segment_ids};
  std::set<SegmentPosition> durable_positions;
  for (std::int64_t id = segment_ids.begin, listed_time = -1; id < segment_ids.end; ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    if (std::exchange(listed_time, position.time) != position.time) {
      NEARCUT_ASSIGN_OR_RETURN(durable_positions,
                               session.list_durable_segments({position.time, position.time + 1}));
    }
    pending.is_pending.push_back(!durable_positions.contains(position));
    if (pending.is_pending.back()) {
      Region region = get_segment_region(dataset, position);
      region.time = intersect_ranges(region.time, dataset.extents.back().time);
      pending.time = {pending.time.empty() ? region.time.begin : pending.time.begin,
                      region.time.end};
      pending.cell_count += region.get_cell_count();
    }
  }
  return pending;
}

/// Explains why a commit lacks shards although every part has finished.
tl::unexpected<Error> make_missing_shards_error(std::int64_t shard_count,
                                                std::string_view part_states) {
  std::vector<std::string> outdated_parts;
  for (std::size_t index = 0; index < part_states.size(); ++index) {
    if (part_states[index] == kPartOutdated) {
      outdated_parts.push_back(fmt::format("{}/{}", index + 1, part_states.size()));
    }
  }
  if (outdated_parts.empty()) {
    return make_error(
        ErrorCode::unavailable,
        "{} shards were lost before the commit; repeat the command{} to send them again",
        shard_count, part_states.size() > 1 ? " for each part" : "");
  }
  return make_error(ErrorCode::failed_precondition,
                    "this part is stored, but no version is committed: other parts had different "
                    "sources or options, have expired or were aborted, or preceded a change of the "
                    "dataset; repeat the command with --part {}",
                    join_names(outdated_parts));
}

bool is_part_empty(const IngestSession& session, const IngestOptions& options,
                   std::int64_t part_index) {
  return get_part_segment_ids(session.get_dataset(), part_index, options.part_count).empty();
}

/// Returns the states of all parts. A part without segments may run after the commit, so it is
/// not recorded, and the other parts treat it as finished.
Result<std::string> report_part(IngestSession& session, const IngestOptions& options,
                                bool is_finished) {
  if (options.part_count == 1) {
    return std::string{is_finished ? kPartFinished : kPartUnfinished};
  }
  if (is_part_empty(session, options, options.part_index)) {
    return std::string(options.part_count, kPartUnfinished);
  }
  Result<std::string> states =
      session.report_part(options.part_index, options.part_count, is_finished);
  for (std::int64_t index = 0; states && index < std::ssize(*states); ++index) {
    if (is_part_empty(session, options, index)) {
      (*states)[index] = kPartFinished;
    }
  }
  return states;
}

}  // namespace

Status run_attempt(IngestSession& session, const IngestOptions& options, const AttemptInput& input,
                   IngestSummary& summary) {
  NEARCUT_RETURN_IF_ERROR(report_part(session, options, /*is_finished=*/false));
  const IndexRange segment_ids =
      get_part_segment_ids(session.get_dataset(), options.part_index, options.part_count);
  NEARCUT_ASSIGN_OR_RETURN(const PendingSegments pending,
                           find_pending_segments(session, segment_ids));
  summary.uploaded_segment_count = std::ranges::count(pending.is_pending, true);
  summary.reused_segment_count = segment_ids.size() - summary.uploaded_segment_count;
  NEARCUT_RETURN_IF_ERROR(input.upload_segments(pending));
  NEARCUT_RETURN_IF_ERROR(input.check_sources_unchanged());
  NEARCUT_ASSIGN_OR_RETURN(const std::string part_states,
                           report_part(session, options, /*is_finished=*/true));
  NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session.commit([&](std::int64_t) {
    options.report_progress(1, "committing");
  }));
  if (outcome.committed_version == 0 && part_states.find(kPartUnfinished) == std::string::npos) {
    return make_missing_shards_error(outcome.missing_shard_count, part_states);
  }
  summary.version = outcome.committed_version;
  summary.missing_shard_count = outcome.missing_shard_count;
  return {};
}

}  // namespace nearcut
