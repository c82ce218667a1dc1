#include "client/ingest/source_scan.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/ingest/ingest_session.h"
#include "sources/profile/profile_toml.h"
#include "sources/series/source_paths.h"

namespace nearcut {
namespace {

using Paths = std::vector<std::filesystem::path>;

Result<SourceSeries> scan_with_progress(const IngestOptions& options, const Paths& paths,
                                        const SeriesOptions& series_options,
                                        std::optional<ExistingDataset> existing) {
  return scan_source_series(paths, series_options, std::move(existing), [&](std::size_t count) {
    options.report_progress(static_cast<double>(count) / static_cast<double>(paths.size()),
                            fmt::format("checking file {} of {}", count, paths.size()));
  });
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

Result<std::string> format_series_profile(const SourceSeries& series) {
  return format_dataset_profile(series.dataset, series.open_questions);
}

}  // namespace

Result<Paths> find_ingest_paths(const IngestOptions& options) {
  std::vector<std::string> warnings;
  Result<Paths> paths = find_source_paths(options.path_arguments, warnings);
  std::ranges::for_each(warnings, options.report_warning);
  return paths;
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

Result<std::string> inspect_new_sources(const IngestOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(const Paths paths, find_ingest_paths(options));
  return scan_new_sources(options, paths).and_then(format_series_profile);
}

Result<std::string> inspect_added_sources(const Connection& connection,
                                          const IngestOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(const Dataset suffix,
                           fetch_dataset_suffix(connection, options.dataset_name));
  NEARCUT_ASSIGN_OR_RETURN(const Paths paths, find_ingest_paths(options));
  return scan_added_sources(connection, options, paths, suffix).and_then(format_series_profile);
}

}  // namespace nearcut
