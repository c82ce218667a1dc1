#include "client/ingest/source_scan.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/ingest/ingest_session.h"
#include "sources/profile/profile_toml.h"
#include "sources/series/source_paths.h"
#include "sources/swath/swath_detection.h"

namespace nearcut {
namespace {

using Paths = std::vector<std::filesystem::path>;

void report_scanned_count(const IngestOptions& options, std::size_t total_count,
                          std::size_t count) {
  options.report_progress(static_cast<double>(count) / static_cast<double>(total_count),
                          fmt::format("checking file {} of {}", count, total_count));
}

Result<SourceSeries> scan_with_progress(const IngestOptions& options, const Paths& paths,
                                        const SeriesOptions& series_options,
                                        std::optional<ExistingDataset> existing) {
  return scan_source_series(
      paths, series_options, std::move(existing),
      std::bind_front(report_scanned_count, std::cref(options), paths.size()));
}

/// A dataset that was created without --variables gets every variable of its later files.
Result<bool> should_load_new_variables(const Connection& connection, SourceSeries& series) {
  if (series.unloaded_names.empty()) {
    return false;
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json listing,
                           fetch_version_listing(connection, series.dataset.name));
  const Json& versions = listing.at("versions");
  if (!versions.empty() && versions.back().value("has_all_variables", false)) {
    return true;
  }
  series.warnings.push_back(
      fmt::format("these variables are not loaded, because the dataset lacks them; to add them, "
                  "list them with its other variables in --variables: {}",
                  join_names({series.unloaded_names.begin(), series.unloaded_names.end()})));
  return false;
}

}  // namespace

Result<Paths> find_ingest_paths(const IngestOptions& options) {
  std::vector<std::string> warnings;
  Result<Paths> paths = find_source_paths(options.path_arguments, warnings);
  std::ranges::for_each(warnings, options.report_warning);
  return paths;
}

Result<SourceLayout> choose_source_layout(const IngestOptions& options, const Paths& paths,
                                          const Dataset* existing) {
  const CfOptions& cf_options = options.series_options.cf_options;
  const bool has_pixels =
      existing != nullptr ? is_swath(*existing) : are_swath_sources(paths, cf_options);
  const SourceLayout layout = has_pixels ? SourceLayout::swath : SourceLayout::grid;
  if (cf_options.profile.layout.value_or(layout) != layout) {
    return make_error(ErrorCode::invalid_argument,
                      "dataset '{}' has the layout '{}', which an append cannot change",
                      options.dataset_name, kSourceLayoutNames[static_cast<std::size_t>(layout)]);
  }
  return layout;
}

Result<GranuleSeries> scan_granules(const IngestOptions& options,
                                    const std::vector<GranuleSource>& sources,
                                    const Dataset* existing) {
  NEARCUT_ASSIGN_OR_RETURN(
      GranuleSeries series,
      scan_granule_series(
          sources, options.series_options, existing,
          std::bind_front(report_scanned_count, std::cref(options), sources.size())));
  series.dataset.name = options.dataset_name;
  std::ranges::for_each(series.warnings, options.report_warning);
  return series;
}

Result<SourceSeries> scan_new_sources(const IngestOptions& options, const Paths& paths) {
  NEARCUT_ASSIGN_OR_RETURN(
      SourceSeries series,
      scan_with_progress(options, paths, options.series_options, std::nullopt));
  series.dataset.name = options.dataset_name;
  std::ranges::for_each(series.warnings, options.report_warning);
  return series;
}

Result<SourceSeries> scan_added_sources(const Connection& connection, const IngestOptions& options,
                                        const Paths& paths, const Dataset& suffix) {
  const ExistingDataset existing{
      suffix, [&] { return fetch_dataset(connection, options.dataset_name, suffix.version); }};
  SeriesOptions series_options = options.series_options;
  NEARCUT_ASSIGN_OR_RETURN(SourceSeries series,
                           scan_with_progress(options, paths, series_options, existing));
  NEARCUT_ASSIGN_OR_RETURN(const bool should_scan_again,
                           should_load_new_variables(connection, series));
  if (should_scan_again) {
    CfOptions& cf_options = series_options.cf_options;
    cf_options.variable_names = series.options.variable_names;
    cf_options.implied_variable_names = series.options.implied_variable_names;
    std::ranges::copy(series.unloaded_names, std::back_inserter(cf_options.variable_names));
    NEARCUT_ASSIGN_OR_RETURN(series, scan_with_progress(options, paths, series_options, existing));
  }
  if (series.skipped_file_error) {
    return tl::make_unexpected(*series.skipped_file_error);
  }
  std::ranges::for_each(series.warnings, options.report_warning);
  return series;
}

Result<std::string> inspect_sources(const IngestOptions& options) {
  std::optional<Connection> connection;
  std::optional<Dataset> suffix;
  if (is_change_mode(options.mode)) {
    NEARCUT_ASSIGN_OR_RETURN(connection, Connection::open_from_environment());
    NEARCUT_ASSIGN_OR_RETURN(suffix, fetch_dataset_suffix(*connection, options.dataset_name));
  }
  const Dataset* const existing = suffix ? &*suffix : nullptr;
  const auto format_profile = [](const auto& series) {
    return format_dataset_profile(series.dataset, series.open_questions);
  };
  NEARCUT_ASSIGN_OR_RETURN(const Paths paths, find_ingest_paths(options));
  NEARCUT_ASSIGN_OR_RETURN(const SourceLayout layout,
                           choose_source_layout(options, paths, existing));
  if (layout == SourceLayout::swath) {
    NEARCUT_ASSIGN_OR_RETURN(const std::vector<GranuleSource> sources, list_granule_files(paths));
    return scan_granules(options, sources, existing).and_then(format_profile);
  }
  return (suffix ? scan_added_sources(*connection, options, paths, *suffix)
                 : scan_new_sources(options, paths))
      .and_then(format_profile);
}

}  // namespace nearcut
