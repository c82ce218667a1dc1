#include "sources/series/source_series.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/text.h"
#include "grid/axis_kind.h"
#include "grid/metadata_corrections.h"
#include "grid/step_copying.h"
#include "sources/cf/time_bounds.h"
#include "sources/lint/source_linter.h"
#include "sources/native/series_geometry.h"
#include "sources/series/compatibility.h"
#include "sources/series/duplicate_steps.h"
#include "sources/series/series_profile.h"
#include "sources/series/variable_meaning.h"

namespace nearcut {
namespace {

std::vector<std::string> list_variable_names(const Dataset& dataset) {
  std::vector<std::string> names;
  for (const DatasetVariable& variable : dataset.variables) {
    names.push_back(variable.name);
  }
  return names;
}

/// Returns the index of the step of `times` that `time_value` denotes, if any.
std::optional<std::int64_t> find_equal_step(const std::vector<double>& times, double time_value) {
  if (times.empty()) {
    return std::nullopt;
  }
  const std::int64_t index = find_nearest_step(times, time_value);
  return std::abs(times[index] - time_value) <=
                 compute_step_tolerance(get_step_spacing(times, index))
             ? std::optional(index)
             : std::nullopt;
}

class SeriesBuilder {
 public:
  SeriesBuilder(const SeriesOptions& options, SeriesProfile profile,
                std::optional<ExistingDataset> existing_dataset)
      : is_append_(existing_dataset.has_value()),
        has_variable_selection_(!options.cf_options.variable_names.empty()),
        collects_questions_(options.collects_questions),
        series_{.options = options.cf_options},
        profile_(std::move(profile)),
        linter_(profile_.get_profile(), existing_dataset ? &existing_dataset->suffix : nullptr),
        geometry_(profile_.get_profile(), existing_dataset ? &existing_dataset->suffix : nullptr) {
    series_.options.profile = profile_.get_profile();
    if (existing_dataset) {
      series_.dataset = std::move(existing_dataset->suffix);
      load_all_steps_ = std::move(existing_dataset->load_all_steps);
      series_.stored_variable_count = series_.dataset.variables.size();
      packings_.resize(series_.stored_variable_count);
    }
    profile_.apply_to_stored_variables(series_.dataset);
    if (!has_variable_selection_) {
      series_.options.variable_names = list_variable_names(series_.dataset);
    }
  }

  Status add_file(const std::filesystem::path& path) {
    NEARCUT_ASSIGN_OR_RETURN(SourceStamp stamp, read_source_stamp(path));
    const SourceFile& source = series_.files.emplace_back(SourceFile{path, std::move(stamp)});
    const auto add_path = std::bind_front(add_source_path, std::cref(source));
    NEARCUT_ASSIGN_OR_RETURN(ArraySource arrays, open_array_source(path).map_error(add_path));
    Result<CfFile> file = decode_cf_file(arrays, path.filename().string(), series_.options);
    if (!file) {
      return skip_file_of_new_variables(add_path(file.error()));
    }
    const std::string reference = is_append_ ? fmt::format("dataset '{}'", series_.dataset.name)
                                             : fmt::format("'{}'", earliest_path_);
    const bool is_first_source = !series_.dataset.grid.time;
    if (const Status status = merge_metadata(*file); !status) {
      return is_first_source ? status.map_error(add_path)
                             : make_error(status.error().code, "'{}' conflicts with {}: {}",
                                          source.path, reference, status.error().message);
    }
    NEARCUT_RETURN_IF_ERROR(linter_.check_file(source.path, arrays, *file).map_error(add_path));
    if (!collects_questions_) {
      NEARCUT_RETURN_IF_ERROR(check_no_open_questions(linter_.get_questions()));
    }
    profile_.record_file(*file);
    has_reduced_time_ &= file->has_reduced_time;
    if (!has_variable_selection_) {
      series_.unloaded_names.insert(file->unselected_names.begin(), file->unselected_names.end());
    }
    for (const std::string& warning : file->warnings) {
      if (warning_paths_.size() < kMaxWarningCount) {
        warning_paths_.emplace(warning, source.path);
      }
    }
    for (const CfVariable& variable : file->variables) {
      NEARCUT_RETURN_IF_ERROR(add_steps(*file, variable));
    }
    return {};
  }

  Result<SourceSeries> finish_series() {
    if (series_.skipped_file_error) {
      return steps_.empty() ? tl::make_unexpected(*series_.skipped_file_error)
                            : Result<SourceSeries>(release_series());
    }
    if (series_.files.empty()) {
      return make_error(ErrorCode::invalid_argument, "found no NetCDF file and no Zarr store");
    }
    NEARCUT_RETURN_IF_ERROR(profile_.check_names());
    const std::vector<std::string> names = list_variable_names(series_.dataset);
    for (const std::string& name : series_.options.variable_names) {
      if (!find_name(names, name)) {
        // This error lists the valid names.
        CfOptions options = series_.options;
        options.variable_names = {name};
        const Result<CfFile> file = open_cf_file(series_.files.front().path, options);
        NEARCUT_RETURN_IF_ERROR(
            file.map_error(std::bind_front(add_source_path, series_.files.front())));
      }
    }
    if (series_.dataset.omitted_step_count > 0 &&
        (series_.dataset.grid.time->size() < kMinSuffixStepCount ||
         steps_.begin()->first <= series_.dataset.grid.time->values.front() ||
         !are_steps_complete())) {
      NEARCUT_RETURN_IF_ERROR(load_omitted_steps());
    }
    NEARCUT_RETURN_IF_ERROR(build_time_axis());
    for (std::size_t index = series_.stored_variable_count; index < packings_.size(); ++index) {
      DatasetVariable& variable = series_.dataset.variables[index];
      profile_.apply_to_new_variable(packings_[index].begin()->second,
                                     linter_.find_value_range(variable.name), variable);
    }
    series_.dataset.source_profile = profile_.format_for_storage();
    series_.open_questions = linter_.get_questions();
    for (const auto& [warning, path] : warning_paths_) {
      series_.warnings.push_back(fmt::format("'{}': {}", path, warning));
    }
    return release_series();
  }

 private:
  static constexpr std::size_t kMaxWarningCount = 10;
  /// Fewer steps do not show the spacing that decides whether a time is that of a stored step.
  static constexpr std::int64_t kMinSuffixStepCount = 3;

  struct Step {
    std::optional<std::pair<double, double>> bounds;
    /// One element per variable.
    std::vector<std::int32_t> file_indices;
    bool is_stored = false;
    /// True if the bounds may be the first and last samples of a longer period.
    bool may_have_sample_bounds = false;
    /// See CfAxis.
    std::optional<double> literal_time;
    std::optional<std::pair<double, double>> unconverted_bounds;

    [[nodiscard]] std::int32_t get_file_index() const { return std::ranges::max(file_indices); }
  };

  SourceSeries release_series() {
    series_.options.implied_variable_names.insert(series_.unloaded_names.begin(),
                                                  series_.unloaded_names.end());
    return std::move(series_);
  }

  /// Returns `error`, with which the last file was refused, unless that file has only variables
  /// that the existing dataset lacks.
  Status skip_file_of_new_variables(Error error) {
    if (!is_append_ || has_variable_selection_) {
      return tl::make_unexpected(std::move(error));
    }
    CfOptions options = series_.options;
    options.variable_names.clear();
    const Result<CfFile> file = open_cf_file(series_.files.back().path, options);
    const auto is_selected = [&](const CfVariable& variable) {
      return find_name(series_.options.variable_names, variable.metadata.name).has_value();
    };
    if (!file || std::ranges::any_of(file->variables, is_selected)) {
      return tl::make_unexpected(std::move(error));
    }
    for (const CfVariable& variable : file->variables) {
      series_.unloaded_names.insert(variable.metadata.name);
    }
    series_.skipped_file_error = series_.skipped_file_error.value_or(std::move(error));
    return {};
  }

  bool are_steps_complete() const {
    return std::ranges::all_of(steps_, [this](const auto& entry) {
      const std::vector<std::int32_t>& indices = entry.second.file_indices;
      return indices.size() == packings_.size() && std::ranges::count(indices, kNoSourceFile) == 0;
    });
  }

  Status load_omitted_steps() {
    NEARCUT_ASSIGN_OR_RETURN(Dataset whole, load_all_steps_());
    series_.dataset.grid.time = whole.grid.time;
    for (std::size_t index = 0; index < whole.variables.size(); ++index) {
      series_.dataset.variables[index].packings = std::move(whole.variables[index].packings);
    }
    return {};
  }

  std::size_t find_variable_index(const std::string& name) const {
    const auto& variables = series_.dataset.variables;
    return std::ranges::find(variables, name, &DatasetVariable::name) - variables.begin();
  }

  std::string describe_step(double time_value) const {
    const Grid& grid = series_.dataset.grid;
    if (!has_kind(*grid.time, AxisKind::time)) {
      return fmt::format("{} {}", grid.time->name, time_value);
    }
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
    NEARCUT_ASSIGN_OR_RETURN(auto question, geometry_.attach_geometry(dataset.grid, file));
    linter_.add_question(std::move(question), series_.files.back().path);
    NEARCUT_RETURN_IF_ERROR(merger_.merge_levels(file.axes.level.axis));
    for (const CfVariable& variable : file.variables) {
      NEARCUT_RETURN_IF_ERROR(merge_variable(variable.metadata));
    }
    if (is_append_) {
      return {};
    }
    merge_global_attributes(file.attributes, dataset.attributes);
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
      return index < series_.stored_variable_count
                 ? merger_.merge_stored_variable(variable, variables[index])
                 : merger_.merge_variable(variable, variables[index]);
    }
    variables.emplace_back(variable).packings.clear();
    packings_.emplace_back();
    return {};
  }

  Step& find_or_add_step(double time_value, double tolerance) {
    const auto entry = steps_.lower_bound(time_value - tolerance);
    const bool exists = entry != steps_.end() && entry->first <= time_value + tolerance;
    return exists ? entry->second : steps_[time_value];
  }

  Status add_steps(const CfFile& file, const CfVariable& variable) {
    const CfAxis& source_time = file.axes.time;
    const Axis& time = source_time.axis;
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
      Step& step = find_or_add_step(time.values[index],
                                    compute_step_tolerance(get_step_spacing(time.values, index)));
      step.file_indices.resize(packings_.size(), kNoSourceFile);
      if (const std::int32_t other_index =
              std::exchange(step.file_indices[variable_index], file_index);
          other_index != kNoSourceFile) {
        return make_error(
            ErrorCode::invalid_argument, "duplicate {} of variable '{}' in '{}' and '{}'{}",
            describe_step(time.values[index]), variable.metadata.name,
            series_.files[other_index].path, series_.files.back().path,
            time.size() == 1 ? "; to take the times from the file names, pass --time-pattern" : "");
      }
      if (!time.lower_bounds.empty()) {
        step.bounds = {time.lower_bounds[index], time.upper_bounds[index]};
        step.may_have_sample_bounds = source_time.has_stated_bounds &&
                                      file.attributes.contains("CDO") &&
                                      !series_.options.profile.step_period;
      }
      if (!source_time.unconverted_bounds.empty()) {
        step.unconverted_bounds = source_time.unconverted_bounds[index];
      }
      if (!source_time.literal_times.empty()) {
        step.literal_time = source_time.literal_times[index];
      }
    }
    return {};
  }

  /// Gives each step that `stored_time` has its time and bounds, and adds the other stored steps.
  Status add_stored_steps(const Axis& stored_time) {
    for (auto& [time_value, step] : std::exchange(steps_, {})) {
      std::optional<std::int64_t> index = find_equal_step(stored_time.values, time_value);
      if (!index && step.literal_time) {
        // Earlier releases stored some times with their rounding errors.
        index = find_equal_step(stored_time.values, *step.literal_time);
      }
      const auto [entry, is_new] =
          steps_.emplace(index ? stored_time.values[*index] : time_value, step);
      if (!is_new) {
        return make_error(ErrorCode::invalid_argument, "duplicate {} in '{}' and '{}'",
                          describe_step(entry->first), describe_origin(entry->second),
                          describe_origin(step));
      }
    }
    for (std::int64_t index = 0; index < stored_time.size(); ++index) {
      Step& step = steps_[stored_time.values[index]];
      step.is_stored = true;
      step.may_have_sample_bounds = stored_time.has_ambiguous_durations;
      if (!stored_time.lower_bounds.empty()) {
        step.bounds = {stored_time.lower_bounds[index], stored_time.upper_bounds[index]};
      }
    }
    return {};
  }

  /// Refuses a new step that adjoins a stored one only if the calendar of its bounds is ignored.
  Status check_stored_bounds_calendar() const {
    const auto has_other_calendar = [](const Step& stored, const Step& added, double distance) {
      if (!stored.is_stored || !stored.bounds || added.is_stored || !added.bounds ||
          !added.unconverted_bounds) {
        return false;
      }
      const auto adjoins_stored_step = [period = *stored.bounds](std::pair<double, double> bounds) {
        return std::abs(bounds.first - period.second) <= 1 ||
               std::abs(bounds.second - period.first) <= 1;
      };
      // Absent steps between the two may last as long as the shift.
      return distance < 1.5 * (added.bounds->second - added.bounds->first) &&
             adjoins_stored_step(*added.unconverted_bounds) && !adjoins_stored_step(*added.bounds);
    };
    const auto entry = std::ranges::adjacent_find(steps_, [&](const auto& left, const auto& right) {
      const double distance = right.first - left.first;
      return has_other_calendar(left.second, right.second, distance) ||
             has_other_calendar(right.second, left.second, distance);
    });
    if (entry == steps_.end()) {
      return {};
    }
    return make_error(
        ErrorCode::invalid_argument,
        "dataset '{}' ignores the calendar of the sources' time bounds, so its bounds "
        "are shifted at {}; ingest all files with --replace to correct them, or pass "
        "--attribute BOUNDS_VARIABLE:calendar= to shift the new steps likewise",
        series_.dataset.name, describe_step(entry->first));
  }

  /// Returns nothing if the axis has no bounds.
  std::optional<double> find_first_duration() const {
    const auto step = std::ranges::find_if(
        steps_, [](const auto& entry) { return entry.second.bounds.has_value(); });
    if (step == steps_.end() || (is_append_ && series_.dataset.grid.time->lower_bounds.empty())) {
      return std::nullopt;
    }
    return step->second.bounds->second - step->second.bounds->first;
  }

  Status build_time_axis() {
    Dataset& dataset = series_.dataset;
    Axis time{.name = dataset.grid.time->name, .is_dimension = dataset.grid.time->is_dimension};
    if (is_append_) {
      time = truncate_axis(*dataset.grid.time, 0);
      NEARCUT_RETURN_IF_ERROR(add_stored_steps(*dataset.grid.time));
      NEARCUT_RETURN_IF_ERROR(check_stored_bounds_calendar());
    }
    for (std::size_t index = 0; index < packings_.size(); ++index) {
      NEARCUT_RETURN_IF_ERROR(assign_files(index));
    }
    if (!has_kind(time, AxisKind::time)) {
      series_.is_step_stored.resize(steps_.size());
      return {};
    }
    NEARCUT_RETURN_IF_ERROR(check_steps_are_distinct());
    time.is_dimension &= is_append_ || !has_reduced_time_ || steps_.size() > 1;
    std::optional<double> last_duration = find_first_duration();
    for (const auto& [time_value, step] : steps_) {
      append_time_step(time_value, step, last_duration, time);
      series_.is_step_stored.push_back(step.is_stored);
    }
    Axis corrected = time;
    correct_time_axis(dataset.grid.calendar, corrected);
    Axis merged = truncate_axis(corrected, 0);
    merged.has_ambiguous_durations = has_ambiguous_durations(corrected);
    for (std::int64_t index = 0; index < time.size(); ++index) {
      append_axis_cell(series_.is_step_stored[index] ? time : corrected, index, merged);
    }
    dataset.grid.time = std::make_shared<Axis>(std::move(merged));
    dataset.omitted_step_count = 0;
    dataset.free_segment_time = 0;
    dataset.extents.clear();
    return {};
  }

  /// `time` has the elements of `steps_`.
  bool has_ambiguous_durations(const Axis& time) const {
    if (time.lower_bounds.empty() || series_.options.profile.step_period == StepPeriod::bounds) {
      return false;
    }
    std::size_t index = 0;
    return (time.has_ambiguous_durations && series_.dataset.omitted_step_count > 0) ||
           std::ranges::any_of(steps_, [&](const auto& entry) {
             ++index;
             return entry.second.may_have_sample_bounds &&
                    has_isolated_bounds(series_.dataset.grid.calendar, time, index - 1);
           });
  }

  /// Sets the file and the packing of one variable for every step. A step may lack the variable if
  /// it is new, or if the existing dataset already lacks it somewhere.
  Status assign_files(std::size_t variable_index) {
    DatasetVariable& variable = series_.dataset.variables[variable_index];
    const auto& file_packings = packings_[variable_index];
    const bool is_optional =
        is_append_ && (variable_index >= series_.stored_variable_count ||
                       std::ranges::any_of(variable.packings, is_absent_packing));
    const bool is_kept = has_variable_selection_ && file_packings.empty() &&
                         !find_name(series_.options.variable_names, variable.name);
    series_.is_variable_kept.push_back(is_kept);
    variable.packings.clear();
    std::vector<std::int32_t>& file_indices = series_.file_indices.emplace_back();
    for (auto& [time_value, step] : steps_) {
      step.file_indices.resize(packings_.size(), kNoSourceFile);
      const std::int32_t file_index = step.file_indices[variable_index];
      if (file_index == kNoSourceFile && step.get_file_index() != kNoSourceFile && !is_optional &&
          !(is_kept && step.is_stored)) {
        return make_absent_variable_error(variable.name, time_value, step);
      }
      append_packing(file_index == kNoSourceFile
                         ? make_absent_packing()
                         : std::prev(file_packings.upper_bound(file_index))->second,
                     std::ssize(file_indices), variable.packings);
      file_indices.push_back(file_index);
    }
    return {};
  }

  Status make_absent_variable_error(const std::string& name, double time_value,
                                    const Step& step) const {
    const bool is_added = is_append_ && !step.is_stored;
    return make_error(ErrorCode::invalid_argument,
                      "'{}' lacks variable '{}', and no other file has it for {}; {}; for a "
                      "renamed variable, pass --rename OLD=NEW",
                      describe_origin(step), name, describe_step(time_value),
                      is_added ? "an append needs every variable of the dataset"
                               : "select the common variables with --variables");
  }

  const std::string& describe_origin(const Step& step) const {
    const std::int32_t file_index = step.get_file_index();
    return file_index == kNoSourceFile ? series_.dataset.name : series_.files[file_index].path;
  }

  Status check_steps_are_distinct() const {
    std::vector<StepTime> steps;
    for (const auto& [time_value, step] : steps_) {
      steps.push_back({time_value, step.bounds, step.get_file_index(), step.is_stored});
    }
    const auto describe_pair = [&](std::size_t index) {
      const double first_time = steps[index - 1].value;
      const double second_time = steps[index].value;
      return fmt::format("{} in '{}' and {} in '{}'", describe_step(first_time),
                         describe_origin(steps_.at(first_time)), describe_step(second_time),
                         describe_origin(steps_.at(second_time)));
    };
    const Calendar calendar = series_.dataset.grid.calendar;
    for (std::size_t index = 1; index < steps.size(); ++index) {
      if (const auto period = find_repeated_period(steps[index - 1], steps[index])) {
        return make_error(
            ErrorCode::invalid_argument,
            "duplicate period: {} both cover {} to {}; omit one or, if the bounds are "
            "wrong, remove them as in --attribute time:bounds=",
            describe_pair(index), format_time_value(calendar, period->first),
            format_time_value(calendar, period->second));
      }
    }
    const bool are_instants =
        std::ranges::all_of(series_.dataset.variables, is_instantaneous_variable);
    if (const auto index = find_repeated_step(calendar, steps, are_instants)) {
      return make_error(
          ErrorCode::invalid_argument,
          "duplicate step: {} are much closer than their neighbours; omit one file, or remove the "
          "stored step with `nearcut dataset remove-steps`; if the series becomes more frequent, "
          "pass the files of both and of the next two steps in one command; if the values are "
          "instantaneous, pass --attribute 'VARIABLE:cell_methods=time: point' for each variable",
          describe_pair(*index));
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

  const bool is_append_;
  const bool has_variable_selection_;
  const bool collects_questions_;
  /// True while every file has.
  bool has_reduced_time_ = true;
  std::function<Result<Dataset>()> load_all_steps_;
  /// Until build_time_axis(), its time axis is that of the earliest file or the existing dataset.
  SourceSeries series_;
  SeriesProfile profile_;
  SourceLinter linter_;
  SeriesGeometry geometry_;
  /// For each variable, the packing that applies from a file index on.
  std::vector<std::map<std::int32_t, Packing>> packings_;
  MetadataMerger merger_;
  std::map<double, Step> steps_;
  std::string earliest_path_;
  /// The first file that caused each warning.
  std::map<std::string, std::string> warning_paths_;
};

}  // namespace

Result<SourceSeries> scan_source_series(const std::vector<std::filesystem::path>& paths,
                                        const SeriesOptions& options,
                                        std::optional<ExistingDataset> existing_dataset,
                                        const std::function<void(std::size_t)>& report_progress) {
  const SourceProfile changes =
      match_standard_name_keys(options.cf_options.profile, paths.empty() ? "" : paths.front());
  NEARCUT_ASSIGN_OR_RETURN(
      SeriesProfile profile,
      SeriesProfile::create(changes, options.replaces_stored_profile,
                            existing_dataset ? &existing_dataset->suffix : nullptr));
  SeriesBuilder builder(options, std::move(profile), std::move(existing_dataset));
  for (std::size_t index = 0; index < paths.size(); ++index) {
    NEARCUT_RETURN_IF_ERROR(builder.add_file(paths[index]));
    if (report_progress) {
      report_progress(index + 1);
    }
  }
  return builder.finish_series();
}

void merge_global_attributes(const Attributes& attributes, Attributes& merged) {
  constexpr std::string_view kCitationAttributeNames[] = {"license", "references",
                                                          "product_version"};
  constexpr std::size_t kMaxJoinedLength = 4096;
  std::erase_if(merged, [&](const auto& entry) {
    const auto other = attributes.find(entry.first);
    const bool is_joined = std::ranges::count(kCitationAttributeNames, entry.first) > 0 &&
                           std::holds_alternative<std::string>(entry.second);
    return !is_joined && (other == attributes.end() || other->second != entry.second);
  });
  for (const std::string_view name : kCitationAttributeNames) {
    const auto text = get_attribute<std::string>(attributes, name);
    const auto joined = get_attribute<std::string>(merged, name);
    if (!text.empty() && joined.size() < kMaxJoinedLength &&
        fmt::format("; {}; ", joined).find(fmt::format("; {}; ", text)) == std::string::npos) {
      merged[std::string(name)] = joined.empty() ? text : fmt::format("{}; {}", joined, text);
    }
  }
}

std::int32_t find_step_file(const SourceSeries& series, std::int64_t step_index) {
  std::int32_t file_index = kNoSourceFile;
  for (const std::vector<std::int32_t>& file_indices : series.file_indices) {
    file_index = std::max(file_index, file_indices[step_index]);
  }
  return file_index;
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
  NEARCUT_ASSIGN_OR_RETURN(const SourceStamp stamp, read_source_stamp(file.path));
  if (stamp != file.stamp) {
    return make_modified_source_error(file.path);
  }
  return {};
}

Error add_source_path(const SourceFile& file, Error error) {
  error.message = fmt::format("'{}': {}", file.path, error.message);
  return error;
}

}  // namespace nearcut
