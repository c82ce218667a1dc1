#include "client/ingest/ingest.h"

#include "base/processors.h"
#include "base/text.h"
#include "catalog/dataset_validation.h"
#include "client/ingest/overlap_check.h"
#include "client/ingest/segment_upload.h"
#include "formats/series/source_paths.h"
#include "storage/segment_layout.h"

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

/// The segments of one part that are not durable yet.
struct PendingSegments {
  /// One element per segment id of the part.
  std::vector<bool> is_pending;
  IndexRange time;
  std::int64_t cell_count = 0;
};

Result<PendingSegments> find_pending_segments(IngestSession& session, IndexRange segment_ids) {
  const Dataset& dataset = session.get_dataset();
  PendingSegments pending;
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

class SourceIngest {
 public:
  SourceIngest(const Connection& connection, const IngestOptions& options)
      : connection_(connection),
        options_(options),
        is_append_(options.mode == IngestMode::append ||
                   options.mode == IngestMode::append_new_steps) {}

  Result<IngestSummary> run_ingest() {
    NEARCUT_RETURN_IF_ERROR(validate_dataset_name(options_.dataset_name));
    if (options_.memory_bytes < kMinIngestMemoryBytes) {
      return make_error(ErrorCode::invalid_argument, "--memory is {}, but ingest needs at least {}",
                        format_byte_size(options_.memory_bytes),
                        format_byte_size(kMinIngestMemoryBytes));
    }
    NEARCUT_RETURN_IF_ERROR(is_append_ ? prepare_append() : prepare_new_version());
    if (summary_.new_step_count == 0) {
      summary_.version = series_.dataset.version;
      return summary_;
    }
    NEARCUT_ASSIGN_OR_RETURN(
        const auto session,
        IngestSession::begin(connection_, {.dataset = series_.dataset,
                                           .is_append = is_append_,
                                           .may_discard_data = options_.mode == IngestMode::replace,
                                           .fingerprint = compute_fingerprint(),
                                           .confirm_replacement = options_.confirm_replacement}));
    NEARCUT_RETURN_IF_ERROR(upload_part(*session));
    NEARCUT_RETURN_IF_ERROR(commit_version(*session));
    return summary_;
  }

 private:
  Status scan_sources(std::optional<ExistingDataset> existing_dataset) {
    NEARCUT_ASSIGN_OR_RETURN(const auto paths, find_source_paths(options_.path_arguments));
    const auto report_progress = [&](std::size_t scanned_count) {
      options_.report_progress(
          static_cast<double>(scanned_count) / static_cast<double>(paths.size()),
          fmt::format("checking file {} of {}", scanned_count, paths.size()));
    };
    const std::int64_t stored_step_count =
        existing_dataset ? get_step_count(existing_dataset->suffix) : 0;
    NEARCUT_ASSIGN_OR_RETURN(
        series_, scan_source_series(paths, options_.cf_options, std::move(existing_dataset),
                                    report_progress));
    std::ranges::for_each(series_.warnings, options_.report_warning);
    plan_ = plan_ingest_resources(options_.memory_bytes, count_usable_processors(),
                                  series_.max_chunk_bytes);
    plan_.reader_count = std::min<std::size_t>(
        plan_.reader_count, options_.max_reader_count.value_or(plan_.reader_count));
    summary_.file_count = paths.size();
    summary_.new_step_count = get_step_count(series_.dataset) - stored_step_count;
    for (const DatasetVariable& variable : series_.dataset.variables) {
      summary_.variable_names.push_back(variable.name);
    }
    return replace_standard_names();
  }

  Status replace_standard_names() {
    for (const auto& [variable_name, standard_name] : options_.standard_names) {
      const std::optional<std::size_t> index = find_name(summary_.variable_names, variable_name);
      if (!index) {
        return make_error(ErrorCode::invalid_argument,
                          "--standard-name has the unknown variable '{}'; valid variables: {}",
                          variable_name, join_names(summary_.variable_names));
      }
      Attributes& attributes = series_.dataset.variables[*index].attributes;
      if (standard_name.empty()) {
        attributes.erase("standard_name");
      } else {
        attributes["standard_name"] = standard_name;
      }
    }
    return {};
  }

  Status prepare_new_version() {
    // Reports an unreachable cluster or a missing permission before the scan, which may be long.
    // A replacement must work even if the metadata of the existing dataset is lost.
    if (options_.mode == IngestMode::create) {
      const Result<Dataset> existing = fetch_dataset_suffix(connection_, options_.dataset_name);
      if (!existing && existing.error().code != ErrorCode::not_found) {
        return tl::make_unexpected(existing.error());
      }
    }
    NEARCUT_RETURN_IF_ERROR(scan_sources(std::nullopt));
    Dataset& dataset = series_.dataset;
    dataset.name = options_.dataset_name;
    NEARCUT_ASSIGN_OR_RETURN(dataset.layout, choose_segment_layout(dataset.grid, dataset.variables,
                                                                   options_.segment_shape));
    return {};
  }

  Status prepare_append() {
    NEARCUT_ASSIGN_OR_RETURN(Dataset existing,
                             fetch_dataset_suffix(connection_, options_.dataset_name));
    if (!existing.grid.time->is_dimension) {
      return make_error(ErrorCode::invalid_argument, "dataset '{}' has no time axis to append to",
                        existing.name);
    }
    if (options_.segment_shape) {
      NEARCUT_ASSIGN_OR_RETURN(
          const SegmentLayout layout,
          choose_segment_layout(existing.grid, existing.variables, options_.segment_shape));
      if (const BlockShape& shape = existing.layout.segment_shape;
          layout.segment_shape != shape && options_.segment_shape != shape) {
        return make_error(ErrorCode::invalid_argument,
                          "an append cannot change the segment shape {},{},{} of dataset '{}'",
                          shape.time, shape.lat, shape.lon, existing.name);
      }
    }
    const auto load_all_steps = [this, version = existing.version] {
      return fetch_dataset(connection_, options_.dataset_name, version);
    };
    NEARCUT_RETURN_IF_ERROR(scan_sources(ExistingDataset{std::move(existing), load_all_steps}));
    return check_existing_steps();
  }

  /// Counts the steps that both the sources and the dataset have, and compares their values.
  Status check_existing_steps() {
    const auto first_step = series_.file_indices.front().begin();
    const auto first_new_step = series_.file_indices.front().end() - summary_.new_step_count;
    for (auto step = first_step; step != first_new_step;) {
      const auto begin = std::find_if(step, first_new_step,
                                      [](std::int32_t index) { return index != kNoSourceFile; });
      step = std::find(begin, first_new_step, kNoSourceFile);
      const IndexRange overlap =
          shift_range({begin - first_step, step - first_step}, series_.dataset.omitted_step_count);
      summary_.existing_step_count += overlap.size();
      if (!overlap.empty() && options_.mode == IngestMode::append) {
        options_.report_progress(0,
                                 fmt::format("comparing {} existing time steps", overlap.size()));
        NEARCUT_RETURN_IF_ERROR(check_overlapping_steps(connection_, series_, overlap, plan_));
      }
    }
    return {};
  }

  /// Does not depend on the order or the directories of the files, which may differ between hosts.
  std::string compute_fingerprint() const {
    std::string fingerprint;
    std::vector<bool> is_included(series_.files.size());
    for (const std::vector<std::int32_t>& file_indices : series_.file_indices) {
      for (const std::int32_t index : std::span(file_indices).last(summary_.new_step_count)) {
        if (!is_included[index]) {
          is_included[index] = true;
          fingerprint.append(series_.files[index].signature).push_back('/');
        }
      }
    }
    return fingerprint;
  }

  Status upload_part(IngestSession& session) {
    const Dataset& dataset = session.get_dataset();
    const IndexRange segment_ids =
        get_part_segment_ids(dataset, options_.part_index, options_.part_count);
    NEARCUT_ASSIGN_OR_RETURN(const PendingSegments pending,
                             find_pending_segments(session, segment_ids));
    summary_.uploaded_segment_count = std::ranges::count(pending.is_pending, true);
    summary_.reused_segment_count = segment_ids.size() - summary_.uploaded_segment_count;
    std::uint64_t total_bytes = 0;
    for (const DatasetVariable& variable : dataset.variables) {
      total_bytes += pending.cell_count * get_element_bytes(variable.stored_type);
    }
    const auto is_segment_pending = [&](const SegmentPosition& position) {
      const std::int64_t id = get_segment_id(dataset, position);
      return segment_ids.contains(id) && pending.is_pending[id - segment_ids.begin];
    };
    const auto report_progress = [&](std::uint64_t shard_bytes) {
      summary_.uploaded_bytes += shard_bytes;
      options_.report_progress(
          static_cast<double>(summary_.uploaded_bytes) / static_cast<double>(total_bytes),
          fmt::format("stored {} of {}", format_byte_size(summary_.uploaded_bytes),
                      format_byte_size(total_bytes)));
    };
    NEARCUT_ASSIGN_OR_RETURN(summary_.spill_file_bytes,
                             upload_segments(session, series_, {pending.time, is_segment_pending},
                                             plan_, report_progress));
    return {};
  }

  Status commit_version(IngestSession& session) {
    for (const SourceFile& file : series_.files) {
      NEARCUT_RETURN_IF_ERROR(check_source_unchanged(file));
    }
    NEARCUT_ASSIGN_OR_RETURN(const IngestOutcome outcome, session.commit([this](std::int64_t) {
      options_.report_progress(1, "committing");
    }));
    if (outcome.committed_version == 0 && options_.part_count == 1) {
      return make_error(
          ErrorCode::unavailable,
          "{} shards were lost before the commit; repeat the command to send them again",
          outcome.missing_shard_count);
    }
    summary_.version = outcome.committed_version;
    summary_.missing_shard_count = outcome.missing_shard_count;
    return {};
  }

  const Connection& connection_;
  const IngestOptions& options_;
  const bool is_append_;
  SourceSeries series_;
  IngestResourcePlan plan_;
  IngestSummary summary_;
};

}  // namespace

Result<IngestSummary> ingest_sources(const Connection& connection, const IngestOptions& options) {
  return SourceIngest(connection, options).run_ingest();
}

}  // namespace nearcut
