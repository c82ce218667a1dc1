#include "client/ingest/ingest.h"

#include <nlohmann/json.hpp>

#include "base/processors.h"
#include "base/text.h"
#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/saved_datasets.h"
#include "client/ingest/attempt_runner.h"
#include "client/ingest/fingerprint.h"
#include "client/ingest/overlap_check.h"
#include "client/ingest/segment_upload.h"
#include "client/ingest/source_scan.h"
#include "client/ingest/swath_ingest.h"
#include "grid/axis_kind.h"
#include "grid/step_copying.h"
#include "sources/series/step_selection.h"
#include "storage/quality_layers.h"
#include "storage/segment_layout.h"

namespace nearcut {
namespace {

/// An update of more values replaces them without reading the stored ones first.
constexpr double kMaxComparedValueCount = 2e9;

/// The tasks of a large segment do not fit into the smallest nodes. Only a user with the role
/// `read` may see the memory of the gateway; for others, the nodes count as large.
Result<std::size_t> choose_max_segment_bytes(const Connection& connection) {
  constexpr std::size_t kMinLargeNodeBytes = 256 * kMebibyte;
  constexpr std::size_t kSmallNodeSegmentBytes = 64 * kMebibyte;
  const Result<Json> gateway = connection.request_json("GET", "/v1/node");
  if (!gateway && gateway.error().code == ErrorCode::permission_denied) {
    return kMaxSegmentBytes;
  }
  NEARCUT_RETURN_IF_ERROR(gateway);
  const auto memory_bytes = gateway->at("memory_bytes").get<std::size_t>();
  return memory_bytes < kMinLargeNodeBytes ? kSmallNodeSegmentBytes : kMaxSegmentBytes;
}

/// Returns whether queries interpret the values and the time bounds of both versions alike.
bool have_same_meaning(const Dataset& left, const Dataset& right) {
  const auto get_meaning = [](const DatasetVariable& variable) {
    return std::pair(variable.kind, variable.scale);
  };
  return left.grid.time->has_ambiguous_durations == right.grid.time->has_ambiguous_durations &&
         std::ranges::equal(left.variables, right.variables, {}, get_meaning, get_meaning);
}

class SourceIngest {
 public:
  SourceIngest(const Connection& connection, const IngestOptions& options,
               std::vector<std::filesystem::path> paths)
      : connection_(connection),
        options_(options),
        paths_(std::move(paths)),
        is_change_(is_change_mode(options.mode)) {}

  /// `existing` is the suffix of the dataset that a change continues.
  Result<IngestSummary> run_ingest(std::optional<Dataset> existing, int try_count = 1) {
    NEARCUT_RETURN_IF_ERROR(existing ? prepare_change(*std::move(existing))
                                     : prepare_new_version());
    if (summary_.new_step_count + summary_.replaced_step_count == 0) {
      return finish_empty_change(try_count);
    }
    const auto opened_session = IngestSession::begin(connection_, build_request());
    if (!opened_session) {
      const Error& error = opened_session.error();
      return is_append_conflict(options_, summary_, error) ? restart_ingest(try_count, error)
                                                           : tl::make_unexpected(error);
    }
    const std::unique_ptr<IngestSession>& session = *opened_session;
    series_.dataset.omitted_step_count = session->get_dataset().omitted_step_count;
    const AttemptInput input{std::bind_front(&SourceIngest::upload_part, this, std::ref(*session)),
                             [this] { return check_sources_unchanged(); }};
    NEARCUT_RETURN_IF_ERROR(run_attempt(*session, options_, input, summary_));
    return summary_;
  }

 private:
  Result<IngestSummary> finish_empty_change(int try_count) {
    summary_.version = series_.dataset.version;
    NEARCUT_RETURN_IF_ERROR(check_sources_unchanged());
    NEARCUT_ASSIGN_OR_RETURN(
        const bool is_committed,
        commit_empty_change(connection_, options_.dataset_name, summary_.version));
    if (is_committed) {
      return summary_;
    }
    return restart_ingest(
        try_count, make_changed_dataset_error(options_.dataset_name, summary_.version).value());
  }

  /// Starts again from the latest version, after another write has caused `conflict`.
  Result<IngestSummary> restart_ingest(int try_count, const Error& conflict) {
    if (try_count == kMaxChangeTryCount) {
      return tl::make_unexpected(conflict);
    }
    series_ = {};
    NEARCUT_ASSIGN_OR_RETURN(Dataset existing,
                             fetch_dataset_suffix(connection_, options_.dataset_name));
    return SourceIngest(connection_, options_, std::move(paths_))
        .run_ingest(std::move(existing), try_count + 1);
  }

  IngestRequest build_request() const {
    IngestRequest request{
        .dataset = series_.dataset,
        .is_change = is_change_,
        .may_discard_data = options_.mode == IngestMode::replace,
        .fingerprint = compute_fingerprint(series_),
        .confirm_replacement = options_.confirm_replacement,
        .is_variable_kept = series_.is_variable_kept,
        .has_all_variables =
            !is_change_ && options_.series_options.cf_options.variable_names.empty(),
        .replica_count = options_.replica_count};
    if (summary_.replaced_step_count > 0) {
      request.may_discard_data = true;
      request.confirm_replacement =
          std::bind_front(options_.confirm_update, summary_.replaced_step_count, "time step");
    }
    return request;
  }

  Status scan_sources(const std::optional<Dataset>& existing) {
    NEARCUT_ASSIGN_OR_RETURN(series_,
                             existing ? scan_added_sources(connection_, options_, paths_, *existing)
                                      : scan_new_sources(options_, paths_));
    plan_ = plan_ingest_resources(options_.memory_bytes, count_usable_processors(),
                                  series_.max_chunk_bytes);
    plan_.reader_count = std::min<std::size_t>(
        plan_.reader_count, options_.max_reader_count.value_or(plan_.reader_count));
    summary_.file_count = paths_.size();
    summary_.new_step_count = std::ranges::count(series_.is_step_stored, false);
    for (const DatasetVariable& variable : series_.dataset.variables) {
      summary_.variable_names.push_back(variable.name);
    }
    return {};
  }

  Status prepare_new_version() {
    NEARCUT_RETURN_IF_ERROR(scan_sources(std::nullopt));
    Dataset& dataset = series_.dataset;
    NEARCUT_ASSIGN_OR_RETURN(const std::size_t max_segment_bytes,
                             choose_max_segment_bytes(connection_));
    NEARCUT_ASSIGN_OR_RETURN(dataset.layout,
                             choose_segment_layout(dataset.grid, dataset.variables,
                                                   options_.segment_shape, max_segment_bytes));
    NEARCUT_ASSIGN_OR_RETURN(dataset.quality_variable_name,
                             choose_quality_variable(dataset, options_.quality_variable));
    return {};
  }

  Status prepare_change(Dataset existing) {
    if (is_swath(existing.grid)) {
      return make_changed_dataset_error(existing.name, existing.version);
    }
    if (existing.provenance) {
      return make_saved_change_error(existing.name);
    }
    // The extent of a time reduction becomes the first step of a series.
    auto time = std::make_shared<Axis>(*existing.grid.time);
    time->is_dimension |= !time->lower_bounds.empty();
    existing.grid.time = std::move(time);
    if (!is_dimension_of_kind(*existing.grid.time, AxisKind::time)) {
      return make_error(ErrorCode::invalid_argument, "dataset '{}' has no time axis to append to",
                        existing.name);
    }
    if (const std::string name =
            existing.quality_variable_name.empty() ? "none" : existing.quality_variable_name;
        options_.quality_variable.value_or(name) != name) {
      return make_error(ErrorCode::invalid_argument,
                        "an append cannot change the quality variable '{}' of dataset '{}'", name,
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
    NEARCUT_RETURN_IF_ERROR(scan_sources(existing));
    is_step_selected_ = series_.is_step_stored;
    is_step_selected_.flip();
    NEARCUT_RETURN_IF_ERROR(check_append_order());
    NEARCUT_RETURN_IF_ERROR(check_existing_steps(existing));
    if (summary_.new_step_count + summary_.replaced_step_count == 0 &&
        (series_.dataset.source_profile != existing.source_profile ||
         !have_same_meaning(existing, series_.dataset))) {
      options_.report_warning("no time step changes, so the source profile is not stored");
    }
    select_series_steps(series_, is_step_selected_);
    return {};
  }

  std::string format_step_time(std::int64_t time_index) const {
    return format_time_value(series_.dataset.grid.calendar,
                             get_time_value(series_.dataset, time_index));
  }

  Status check_append_order() const {
    const std::vector<bool>& is_stored = series_.is_step_stored;
    const std::int64_t first_new_index = std::ranges::find(is_stored, false) - is_stored.begin();
    const std::int64_t stored_end =
        is_stored.rend() - std::find(is_stored.rbegin(), is_stored.rend(), true);
    if (options_.mode != IngestMode::append || first_new_index >= stored_end) {
      return {};
    }
    return make_error(
        ErrorCode::invalid_argument,
        "'{}' conflicts with dataset '{}': time step {} is new, but precedes the dataset's last "
        "time step {}; to insert it, add --skip-existing, or pass --update instead of --append",
        series_.files[find_step_file(series_, first_new_index)].path, options_.dataset_name,
        format_step_time(first_new_index), format_step_time(stored_end - 1));
  }

  /// Counts the steps that both the sources and the dataset have, and compares their values.
  Status check_existing_steps(const Dataset& existing) {
    std::vector<IndexRange> overlaps;
    for (std::int64_t index = 0; index < std::ssize(series_.is_step_stored); ++index) {
      if (series_.is_step_stored[index] && find_step_file(series_, index) != kNoSourceFile) {
        append_index(index, overlaps);
        ++summary_.existing_step_count;
      }
    }
    for (const IndexRange overlap : overlaps) {
      if (options_.mode == IngestMode::append) {
        NEARCUT_RETURN_IF_ERROR(require_equal_steps(overlap));
      } else if (options_.mode == IngestMode::update) {
        NEARCUT_RETURN_IF_ERROR(select_changed_steps(overlap));
      }
    }
    // Only a version can hold another meaning, and every version writes a step.
    if (options_.mode == IngestMode::update && !overlaps.empty() &&
        std::ranges::count(is_step_selected_, true) == 0 &&
        !have_same_meaning(existing, series_.dataset)) {
      is_step_selected_[overlaps.back().end - 1] = true;
    }
    summary_.replaced_step_count =
        std::ranges::count(is_step_selected_, true) - summary_.new_step_count;
    summary_.existing_step_count -= summary_.replaced_step_count;
    return {};
  }

  Result<std::vector<StepDifference>> compare_steps(IndexRange overlap) const {
    options_.report_progress(0, fmt::format("comparing {} existing time steps", overlap.size()));
    return compare_overlapping_steps(connection_, series_, overlap, plan_);
  }

  Status require_equal_steps(IndexRange overlap) const {
    NEARCUT_ASSIGN_OR_RETURN(const auto differences, compare_steps(overlap));
    for (const auto& [time_index, variable_index] : differences) {
      const std::int32_t file_index = series_.file_indices[variable_index][time_index];
      if (file_index != kNoSourceFile) {
        return make_error(ErrorCode::invalid_argument,
                          "'{}' conflicts with dataset '{}', which already has time step {} with "
                          "other values of '{}'; pass --skip-existing to keep those and append "
                          "only new steps, or --update to replace them",
                          series_.files[file_index].path, options_.dataset_name,
                          format_step_time(time_index),
                          series_.dataset.variables[variable_index].name);
      }
    }
    return {};
  }

  /// The comparison only avoids needless writes, so steps that cannot be compared are replaced.
  Status select_changed_steps(IndexRange overlap) {
    const Grid& grid = series_.dataset.grid;
    const double value_count =
        static_cast<double>(summary_.existing_step_count * std::ssize(series_.dataset.variables)) *
        static_cast<double>(grid.level->size() * grid.lat->size() * grid.lon->size());
    if (value_count <= kMaxComparedValueCount) {
      const auto differences = compare_steps(overlap);
      if (differences) {
        for (const StepDifference& difference : *differences) {
          is_step_selected_[difference.time_index] = true;
        }
        return {};
      }
      if (const ErrorCode code = differences.error().code;
          code != ErrorCode::permission_denied && code != ErrorCode::unreadable_segments) {
        return tl::make_unexpected(differences.error());
      }
    }
    std::fill_n(is_step_selected_.begin() + overlap.begin, overlap.size(), true);
    return {};
  }

  Status check_sources_unchanged() const {
    for (const SourceFile& file : series_.files) {
      NEARCUT_RETURN_IF_ERROR(check_source_unchanged(file));
    }
    return {};
  }

  Status upload_part(IngestSession& session, const PendingSegments& pending) {
    const Dataset& dataset = session.get_dataset();
    std::uint64_t total_bytes = 0;
    for (const DatasetVariable& variable : dataset.variables) {
      total_bytes += pending.cell_count * get_element_bytes(variable.stored_type);
    }
    const auto is_segment_pending = [&](const SegmentPosition& position) {
      return pending.contains(dataset, position);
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

  const Connection& connection_;
  const IngestOptions& options_;
  std::vector<std::filesystem::path> paths_;
  const bool is_change_;
  SourceSeries series_;
  /// For each step of the scanned series, whether a change uploads it.
  std::vector<bool> is_step_selected_;
  IngestResourcePlan plan_;
  IngestSummary summary_;
};

}  // namespace

Result<IngestSummary> ingest_sources(const Connection& connection, const IngestOptions& options) {
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(options.dataset_name));
  if (options.memory_bytes < kMinIngestMemoryBytes) {
    return make_error(ErrorCode::invalid_argument, "--memory is {}, but ingest needs at least {}",
                      format_byte_size(options.memory_bytes),
                      format_byte_size(kMinIngestMemoryBytes));
  }
  // Reports an unreachable cluster or a missing permission before the scan, which may be long.
  // A replacement must work even if the metadata of the existing dataset is lost.
  std::optional<Dataset> existing;
  if (options.mode != IngestMode::replace) {
    Result<Dataset> suffix = fetch_dataset_suffix(connection, options.dataset_name);
    if (is_change_mode(options.mode)) {
      NEARCUT_ASSIGN_OR_RETURN(existing, std::move(suffix));
    } else if (!suffix && suffix.error().code != ErrorCode::not_found) {
      return tl::make_unexpected(suffix.error());
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(std::vector<std::filesystem::path> paths, find_ingest_paths(options));
  NEARCUT_ASSIGN_OR_RETURN(const SourceLayout layout,
                           choose_source_layout(options, paths, existing ? &*existing : nullptr));
  if (layout == SourceLayout::swath) {
    NEARCUT_ASSIGN_OR_RETURN(const std::vector<GranuleSource> sources, list_granule_files(paths));
    return ingest_granules(connection, options, sources);
  }
  return SourceIngest(connection, options, std::move(paths)).run_ingest(std::move(existing));
}

}  // namespace nearcut
