#include "client/ingest/swath_ingest.h"

#include <mutex>

#include "base/processors.h"
#include "catalog/records/data_transactions.h"
#include "client/ingest/parallel_loop.h"
#include "client/ingest/source_scan.h"
#include "client/ingest/swath_upload.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

GranuleConflictRule get_conflict_rule(IngestMode mode) {
  if (mode == IngestMode::append_new_steps) {
    return GranuleConflictRule::keep_stored;
  }
  return mode == IngestMode::update ? GranuleConflictRule::replace : GranuleConflictRule::refuse;
}

class SwathIngest {
 public:
  SwathIngest(const Connection& connection, const IngestOptions& options)
      : connection_(connection), options_(options) {}

  /// Sets `may_restart` if the error is that another write has changed the dataset.
  Result<IngestSummary> run_ingest(const std::vector<GranuleSource>& sources, bool& may_restart) {
    NEARCUT_RETURN_IF_ERROR(plan_change(sources));
    if (change_.source_indices.empty()) {
      return finish_empty_change(may_restart);
    }
    const auto session = IngestSession::begin(connection_, build_request());
    if (!session) {
      may_restart = is_append_conflict(options_, summary_, session.error());
      return tl::make_unexpected(session.error());
    }
    const auto upload_segments = [&](const PendingSegments& pending) {
      return upload_swath_segments(**session, {series_, change_.source_indices, resources_},
                                   pending, options_, summary_);
    };
    NEARCUT_RETURN_IF_ERROR(
        run_attempt(**session, options_,
                    {upload_segments, [this] { return check_sources_unchanged(); }}, summary_));
    return summary_;
  }

 private:
  Result<Dataset> fetch_existing_dataset() const {
    NEARCUT_ASSIGN_OR_RETURN(Dataset suffix,
                             fetch_dataset_suffix(connection_, options_.dataset_name));
    if (!is_swath(suffix.grid)) {
      return make_error(ErrorCode::invalid_argument, "dataset '{}' is a grid, not a swath",
                        suffix.name);
    }
    if (const BlockShape shape = get_segment_degrees(suffix);
        options_.segment_shape.value_or(shape) != shape) {
      return make_error(ErrorCode::invalid_argument,
                        "an append cannot change the segment shape {},{},{} of dataset '{}'",
                        shape.time, shape.lat, shape.lon, suffix.name);
    }
    return suffix.omitted_step_count == 0 ? Result<Dataset>(std::move(suffix))
                                          : fetch_dataset(connection_, suffix.name, suffix.version);
  }

  Status plan_change(const std::vector<GranuleSource>& sources) {
    if (options_.quality_variable.value_or("none") != "none") {
      return make_error(ErrorCode::invalid_argument,
                        "a swath has no quality layers; omit --quality-variable");
    }
    std::optional<Dataset> existing;
    if (is_change_mode(options_.mode)) {
      NEARCUT_ASSIGN_OR_RETURN(existing, fetch_existing_dataset());
    }
    const Dataset* const stored = existing ? &*existing : nullptr;
    NEARCUT_ASSIGN_OR_RETURN(series_, scan_granules(options_, sources, stored));
    if (!existing) {
      NEARCUT_RETURN_IF_ERROR(
          choose_swath_layout(series_.shapes, options_.segment_shape, series_.dataset));
    }
    resources_ = plan_swath_resources(options_.memory_bytes, count_usable_processors(),
                                      series_.max_chunk_bytes,
                                      PageReader::get_memory_bytes(series_.dataset));
    resources_.reader_count = std::min<std::size_t>(
        resources_.reader_count, options_.max_reader_count.value_or(resources_.reader_count));
    NEARCUT_ASSIGN_OR_RETURN(std::vector<GranuleSummary> summaries, summarize_granules());
    const GranuleChangeOptions change_options{
        get_conflict_rule(options_.mode), options_.coincidence_rule,
        [this](std::size_t count, const auto& run_iteration) {
          return run_parallel_loop(count, resources_.reader_count, run_iteration);
        }};
    NEARCUT_ASSIGN_OR_RETURN(change_,
                             plan_granule_change(series_, summaries, stored, change_options));
    if (!existing) {
      change_.dataset.layout.run_length = choose_swath_run_length(change_.dataset);
    }
    describe_change();
    return {};
  }

  Result<std::vector<GranuleSummary>> summarize_granules() const {
    const std::size_t source_count = series_.sources.size();
    std::vector<GranuleSummary> summaries(source_count);
    std::mutex mutex;
    std::size_t finished_count = 0;
    NEARCUT_RETURN_IF_ERROR(
        run_parallel_loop(source_count, resources_.reader_count, [&](std::size_t index) -> Status {
          PageReader reader(series_.dataset);
          NEARCUT_ASSIGN_OR_RETURN(summaries[index], summarize_granule(series_, index, reader));
          const std::lock_guard lock(mutex);
          ++finished_count;
          options_.report_progress(
              static_cast<double>(finished_count) / static_cast<double>(source_count),
              fmt::format("locating the pixels of granule {} of {}", finished_count, source_count));
          return {};
        }));
    const auto empty =
        std::ranges::find_if(summaries, [](const auto& summary) { return summary.pages.empty(); });
    if (empty != summaries.end()) {
      options_.report_warning(fmt::format(
          "{} granules, such as '{}', have no pixel with a position and a time, and are not stored",
          std::count_if(empty, summaries.end(),
                        [](const auto& summary) { return summary.pages.empty(); }),
          series_.sources[empty - summaries.begin()].file.path));
    }
    return summaries;
  }

  void describe_change() {
    summary_.file_count = series_.sources.size();
    summary_.variable_names = series_.options.variable_names;
    summary_.new_step_count = change_.new_granule_count;
    summary_.replaced_step_count = change_.replaced_granule_count;
    summary_.existing_step_count = change_.skipped_granule_count;
    summary_.pixels = {count_swath_pixels(change_.dataset), change_.dropped.without_position,
                       change_.dropped.without_time, change_.repeated_pixel_count};
  }

  Result<IngestSummary> finish_empty_change(bool& may_restart) {
    if (!is_change_mode(options_.mode)) {
      return make_error(ErrorCode::invalid_argument,
                        "no pixel of the sources has both a position and a time");
    }
    summary_.version = series_.dataset.version;
    NEARCUT_RETURN_IF_ERROR(check_sources_unchanged());
    NEARCUT_ASSIGN_OR_RETURN(
        const bool is_committed,
        commit_empty_change(connection_, options_.dataset_name, summary_.version));
    may_restart = !is_committed;
    return is_committed ? Result<IngestSummary>(summary_)
                        : make_changed_dataset_error(options_.dataset_name, summary_.version);
  }

  IngestRequest build_request() {
    const bool is_change = is_change_mode(options_.mode);
    IngestRequest request{.dataset = std::move(change_.dataset),
                          .is_change = is_change,
                          .may_discard_data = options_.mode == IngestMode::replace,
                          .confirm_replacement = options_.confirm_replacement,
                          .replica_count = options_.replica_count,
                          .discarded_steps = change_.removed_steps};
    // The digests of the pages identify their values, so the request needs no fingerprint.
    if (summary_.replaced_step_count > 0) {
      request.may_discard_data = true;
      request.confirm_replacement =
          std::bind_front(options_.confirm_update, summary_.replaced_step_count, "granule");
    }
    return request;
  }

  Status check_sources_unchanged() const {
    for (const GranuleSource& source : series_.sources) {
      NEARCUT_RETURN_IF_ERROR(check_granule_unchanged(source));
    }
    return {};
  }

  const Connection& connection_;
  const IngestOptions& options_;
  GranuleSeries series_;
  GranuleChange change_;
  IngestResourcePlan resources_;
  IngestSummary summary_;
};

}  // namespace

Result<IngestSummary> ingest_granules(const Connection& connection, const IngestOptions& options,
                                      const std::vector<GranuleSource>& sources) {
  for (int try_count = 1;; ++try_count) {
    bool may_restart = false;
    Result<IngestSummary> summary =
        SwathIngest(connection, options).run_ingest(sources, may_restart);
    if (!may_restart || try_count == kMaxChangeTryCount) {
      return summary;
    }
  }
}

}  // namespace nearcut
