#include "formats/series/source_series.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "formats/series/compatibility.h"
#include "formats/series/source_paths.h"

namespace nearcut {
namespace {

bool have_equal_parameters(const Packing& left, const Packing& right) {
  return std::tie(left.scale, left.offset, left.missing_values, left.valid_min, left.valid_max) ==
         std::tie(right.scale, right.offset, right.missing_values, right.valid_min,
                  right.valid_max);
}

std::vector<std::string> list_variable_names(const Dataset& dataset) {
  std::vector<std::string> names;
  for (const DatasetVariable& variable : dataset.variables) {
    names.push_back(variable.name);
  }
  return names;
}

class SeriesBuilder {
 public:
  SeriesBuilder(const CfOptions& options, std::optional<ExistingDataset> existing_dataset)
      : is_append_(existing_dataset.has_value()), series_{.options = options} {
    if (existing_dataset) {
      series_.dataset = std::move(existing_dataset->suffix);
      load_all_steps_ = std::move(existing_dataset->load_all_steps);
      packings_.resize(series_.dataset.variables.size());
    }
    if (options.variable_names.empty()) {
      series_.options.variable_names = list_variable_names(series_.dataset);
    }
  }

  Status add_file(const std::filesystem::path& path) {
    NEARCUT_ASSIGN_OR_RETURN(std::string signature, compute_source_signature(path));
    const SourceFile& source = series_.files.emplace_back(SourceFile{path, std::move(signature)});
    Result<CfFile> file = open_cf_file(path, series_.options);
    if (!file) {
      return tl::make_unexpected(add_source_path(source, file.error()));
    }
    const std::string reference = is_append_ ? fmt::format("dataset '{}'", series_.dataset.name)
                                             : fmt::format("'{}'", earliest_path_);
    if (const Status status = merge_metadata(*file); !status) {
      return make_error(status.error().code, "'{}' conflicts with {}: {}", source.path, reference,
                        status.error().message);
    }
    for (const std::string& warning : file->warnings) {
      if (warning_paths_.size() < kMaxWarningCount) {
        warning_paths_.emplace(warning, source.path);
      }
    }
    for (const CfVariable& variable : file->variables) {
      NEARCUT_RETURN_IF_ERROR(add_steps(file->axes.time.axis, variable));
    }
    return {};
  }

  Result<SourceSeries> finish_series() {
    if (series_.files.empty()) {
      return make_error(ErrorCode::invalid_argument, "found no NetCDF file and no Zarr store");
    }
    const std::vector<std::string> names = list_variable_names(series_.dataset);
    for (const std::string& name : series_.options.variable_names) {
      if (!find_name(names, name)) {
        // This error lists the valid names.
        const Result<CfFile> file = open_cf_file(series_.files.front().path, {{name}});
        NEARCUT_RETURN_IF_ERROR(
            file.map_error(std::bind_front(add_source_path, series_.files.front())));
      }
    }
    if (series_.dataset.omitted_step_count > 0 &&
        steps_.begin()->first < series_.dataset.grid.time->values.front()) {
      NEARCUT_ASSIGN_OR_RETURN(series_.dataset, load_all_steps_());
    }
    NEARCUT_RETURN_IF_ERROR(build_time_axis());
    for (const auto& [warning, path] : warning_paths_) {
      series_.warnings.push_back(fmt::format("'{}': {}", path, warning));
    }
    return std::move(series_);
  }

 private:
  static constexpr std::size_t kMaxWarningCount = 10;

  struct Step {
    std::optional<std::pair<double, double>> bounds;
    /// One element per variable.
    std::vector<std::int32_t> file_indices;
  };

  std::size_t find_variable_index(const std::string& name) const {
    const auto& variables = series_.dataset.variables;
    return std::ranges::find(variables, name, &DatasetVariable::name) - variables.begin();
  }

  std::string describe_step(double time_value) const {
    const Grid& grid = series_.dataset.grid;
    return grid.time->is_dimension ? "time step " + format_time_value(grid.calendar, time_value)
                                   : "values without a time";
  }

  Status merge_metadata(CfFile& file) {
    Dataset& dataset = series_.dataset;
    const bool is_first_source = !dataset.grid.time;
    if (is_first_source) {
      dataset.attributes = file.attributes;
    } else {
      NEARCUT_RETURN_IF_ERROR(align_to_grid(file, dataset.grid));
    }
    for (const CfVariable& variable : file.variables) {
      NEARCUT_RETURN_IF_ERROR(is_append_ ? check_appended_variable(variable.metadata)
                                         : merge_variable(variable.metadata));
    }
    if (is_append_) {
      return {};
    }
    std::erase_if(dataset.attributes,
                  [&](const auto& entry) { return file.attributes[entry.first] != entry.second; });
    const auto& [time, level, lat, lon] = file.axes;
    if (is_first_source || time.axis.values.front() < dataset.grid.time->values.front()) {
      dataset.grid = {file.calendar, std::make_shared<Axis>(time.axis),
                      std::make_shared<Axis>(level.axis), std::make_shared<Axis>(lat.axis),
                      std::make_shared<Axis>(lon.axis)};
      earliest_path_ = series_.files.back().path;
    }
    return {};
  }

  Status merge_variable(const DatasetVariable& variable) {
    std::vector<DatasetVariable>& variables = series_.dataset.variables;
    const std::size_t index = find_variable_index(variable.name);
    if (index < variables.size()) {
      return merge_variable_metadata(variable, variables[index]);
    }
    variables.emplace_back(variable).packings.clear();
    packings_.emplace_back();
    return {};
  }

  Status check_appended_variable(const DatasetVariable& variable) const {
    const std::size_t index = find_variable_index(variable.name);
    if (index == series_.dataset.variables.size()) {
      return make_error(ErrorCode::invalid_argument, "an append cannot add variable '{}' to: {}",
                        variable.name, join_names(list_variable_names(series_.dataset)));
    }
    const DatasetVariable& stored = series_.dataset.variables[index];
    DatasetVariable merged{stored.name, stored.stored_type, stored.is_flag, stored.attributes};
    NEARCUT_RETURN_IF_ERROR(merge_variable_metadata(variable, merged));
    const Packing& packing = variable.packings.front();
    const bool is_packed = packing.scale != 1 || packing.offset != 0;
    if (merged.stored_type != stored.stored_type || (stored.is_flag && is_packed)) {
      return make_error(ErrorCode::invalid_argument,
                        "variable '{}' is {}{}, which the dataset's {}{} cannot hold; ingest all "
                        "files together instead",
                        variable.name, is_packed ? "packed " : "",
                        get_data_type_name(variable.stored_type), stored.is_flag ? "unpacked " : "",
                        get_data_type_name(stored.stored_type));
    }
    return {};
  }

  Status add_steps(const Axis& time, const CfVariable& variable) {
    const auto file_index = static_cast<std::int32_t>(series_.files.size() - 1);
    const std::size_t variable_index = find_variable_index(variable.metadata.name);
    auto& packings = packings_[variable_index];
    if (packings.empty() ||
        !have_equal_parameters(packings.rbegin()->second, variable.metadata.packings.front())) {
      packings.emplace(file_index, variable.metadata.packings.front());
    }
    series_.max_chunk_bytes =
        std::max(series_.max_chunk_bytes, count_elements(variable.chunk_shape) *
                                              get_element_bytes(variable.metadata.stored_type));
    for (std::int64_t index = 0; index < time.size(); ++index) {
      Step& step = steps_[time.values[index]];
      step.file_indices.resize(packings_.size(), kNoSourceFile);
      if (const std::int32_t other_index =
              std::exchange(step.file_indices[variable_index], file_index);
          other_index != kNoSourceFile) {
        return make_error(ErrorCode::invalid_argument,
                          "duplicate {} of variable '{}' in '{}' and '{}'",
                          describe_step(time.values[index]), variable.metadata.name,
                          series_.files[other_index].path, series_.files.back().path);
      }
      if (!time.lower_bounds.empty()) {
        step.bounds = {time.lower_bounds[index], time.upper_bounds[index]};
      }
    }
    return {};
  }

  Status build_time_axis() {
    Axis time = *series_.dataset.grid.time;
    std::optional<double> last_duration;
    if (!is_append_) {
      time = {.name = time.name, .is_dimension = time.is_dimension};
      const auto step = std::ranges::find_if(
          steps_, [](const auto& entry) { return entry.second.bounds.has_value(); });
      if (step != steps_.end()) {
        last_duration = step->second.bounds->second - step->second.bounds->first;
      }
    } else if (!time.lower_bounds.empty()) {
      last_duration = time.upper_bounds.back() - time.lower_bounds.back();
    }
    series_.file_indices.assign(packings_.size(), std::vector(time.values.size(), kNoSourceFile));
    for (auto& [time_value, step] : steps_) {
      const std::int64_t time_index =
          std::ranges::lower_bound(time.values, time_value) - time.values.begin();
      const bool is_new = time_index == time.size();
      step.file_indices.resize(packings_.size(), kNoSourceFile);
      NEARCUT_RETURN_IF_ERROR(
          check_step(time_value, step, is_new || time.values[time_index] == time_value));
      if (is_new) {
        append_time_step(time_value, step, last_duration, time);
        append_packings(step, series_.dataset.omitted_step_count + time_index);
      }
      for (std::size_t index = 0; index < packings_.size(); ++index) {
        series_.file_indices[index].resize(time.values.size());
        series_.file_indices[index][time_index] = step.file_indices[index];
      }
    }
    series_.dataset.grid.time = std::make_shared<Axis>(std::move(time));
    return {};
  }

  Status check_step(double time_value, const Step& step, bool is_in_order) const {
    const Dataset& dataset = series_.dataset;
    const std::string& path = series_.files[std::ranges::max(step.file_indices)].path;
    if (const auto missing = std::ranges::find(step.file_indices, kNoSourceFile);
        missing != step.file_indices.end()) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' lacks variable '{}', and no other file has it for {}; {}", path,
                        dataset.variables[missing - step.file_indices.begin()].name,
                        describe_step(time_value),
                        is_append_ ? "an append needs every variable of the dataset"
                                   : "select the common variables with --variables");
    }
    if (!is_in_order) {
      return make_error(
          ErrorCode::invalid_argument,
          "'{}' conflicts with dataset '{}': {} is new, but precedes the dataset's last {}", path,
          dataset.name, describe_step(time_value), describe_step(dataset.grid.time->values.back()));
    }
    return {};
  }

  /// `last_duration` is absent for an axis without bounds. On another axis, a step without bounds
  /// gets the duration of its predecessor, centred on its value.
  static void append_time_step(double time_value, const Step& step,
                               std::optional<double>& last_duration, Axis& time) {
    time.values.push_back(time_value);
    if (last_duration) {
      const auto [lower, upper] = step.bounds.value_or(
          std::pair(time_value - *last_duration / 2, time_value + *last_duration / 2));
      time.lower_bounds.push_back(lower);
      time.upper_bounds.push_back(upper);
      last_duration = upper - lower;
    }
  }

  void append_packings(const Step& step, std::int64_t time_index) {
    for (std::size_t index = 0; index < packings_.size(); ++index) {
      const Packing& packing =
          std::prev(packings_[index].upper_bound(step.file_indices[index]))->second;
      std::vector<Packing>& packings = series_.dataset.variables[index].packings;
      if (packings.empty() || !have_equal_parameters(packings.back(), packing)) {
        packings.emplace_back(packing).time_begin = time_index;
      }
    }
  }

  const bool is_append_;
  std::function<Result<Dataset>()> load_all_steps_;
  /// Until build_time_axis(), its time axis is that of the earliest file or the existing dataset.
  SourceSeries series_;
  /// For each variable, the packing that applies from a file index on.
  std::vector<std::map<std::int32_t, Packing>> packings_;
  std::map<double, Step> steps_;
  std::string earliest_path_;
  /// The first file that caused each warning.
  std::map<std::string, std::string> warning_paths_;
};

}  // namespace

Result<SourceSeries> scan_source_series(const std::vector<std::filesystem::path>& paths,
                                        const CfOptions& options,
                                        std::optional<ExistingDataset> existing_dataset,
                                        const std::function<void(std::size_t)>& report_progress) {
  SeriesBuilder builder(options, std::move(existing_dataset));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    NEARCUT_RETURN_IF_ERROR(builder.add_file(paths[index]));
    if (report_progress) {
      report_progress(index + 1);
    }
  }
  return builder.finish_series();
}

Result<CfFile> open_series_file(const SourceSeries& series, std::int32_t file_index) {
  const SourceFile& source = series.files[file_index];
  Result<CfFile> file = open_cf_file(source.path, series.options);
  NEARCUT_RETURN_IF_ERROR(check_source_unchanged(source));
  const Status status =
      file.and_then([&](CfFile& opened) { return align_to_grid(opened, series.dataset.grid); });
  NEARCUT_RETURN_IF_ERROR(status.map_error(std::bind_front(add_source_path, source)));
  return file;
}

Status check_source_unchanged(const SourceFile& file) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string signature, compute_source_signature(file.path));
  if (signature != file.signature) {
    return make_error(ErrorCode::failed_precondition,
                      "'{}' was modified during the ingest; run the command again", file.path);
  }
  return {};
}

Error add_source_path(const SourceFile& file, Error error) {
  error.message = fmt::format("'{}': {}", file.path, error.message);
  return error;
}

}  // namespace nearcut
