#include "sources/swath/granule_series.h"

#include <bit>
#include <map>

#include "base/hash.h"
#include "base/mix_bits.h"
#include "base/text.h"
#include "grid/step_copying.h"
#include "sources/lint/source_linter.h"
#include "sources/series/compatibility.h"
#include "sources/series/series_profile.h"
#include "sources/swath/cell_sample.h"
#include "sources/swath/outer_lines.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxWarningCount = 10;

Result<ArraySource> open_arrays(const GranuleSource& source) {
  return source.generate_arrays ? source.generate_arrays() : open_array_source(source.file.path);
}

std::string get_file_name(const GranuleSource& source) {
  return std::filesystem::path(source.file.path).filename();
}

bool is_gregorian(Calendar calendar) {
  return calendar == Calendar::standard || calendar == Calendar::proleptic_gregorian;
}

class GranuleSeriesBuilder {
 public:
  GranuleSeriesBuilder(const SeriesOptions& options, SeriesProfile profile, const Dataset* existing)
      : existing_(existing),
        collects_questions_(options.collects_questions),
        has_variable_selection_(!options.cf_options.variable_names.empty()),
        profile_(std::move(profile)),
        linter_(profile_.get_profile(), existing, /*is_swath=*/true) {
    series_.options = options.cf_options;
    series_.options.profile = profile_.get_profile();
    if (existing != nullptr) {
      start_from_existing();
    }
  }

  Status add_granule(const GranuleSource& source) {
    NEARCUT_ASSIGN_OR_RETURN(ArraySource arrays, open_arrays(source));
    NEARCUT_ASSIGN_OR_RETURN(const Granule granule,
                             decode_granule(arrays, get_file_name(source), series_.options));
    const CfFile& file = granule.file;
    if (series_.dataset.variables.empty()) {
      start_from_granule(granule);
    }
    if (const Status status = merge_metadata(granule); !status) {
      return make_error(status.error().code, "it conflicts with {}: {}",
                        existing_ != nullptr ? fmt::format("dataset '{}'", existing_->name)
                                             : "the granules before it",
                        status.error().message);
    }
    if (granule.row_count * granule.column_count > 0) {
      NEARCUT_RETURN_IF_ERROR(linter_.check_file(source.file.path, arrays, file));
    }
    profile_.record_file(file);
    std::vector<std::string> warnings = file.warnings;
    if (!has_variable_selection_ && !file.unselected_names.empty()) {
      warnings.push_back(fmt::format("these variables are not loaded, because {} lacks them: {}",
                                     existing_ != nullptr ? "the dataset" : "the first granule",
                                     join_names(file.unselected_names)));
    }
    for (std::size_t index = 0; index < warnings.size() && warning_paths_.size() < kMaxWarningCount;
         ++index) {
      warning_paths_.emplace(warnings[index], source.file.path);
    }
    series_.shapes.push_back({granule.row_count, granule.column_count});
    return {};
  }

  [[nodiscard]] Status check_questions() const {
    return collects_questions_ ? Status() : check_no_open_questions(linter_.get_questions());
  }

  /// An append reads all variables of the dataset, so `names` may only repeat them.
  [[nodiscard]] Status check_selection(const std::vector<std::string>& names) const {
    const std::vector<std::string>& stored = series_.options.variable_names;
    const auto is_position = [](const auto& name) {
      return std::ranges::count(kPositionNames, name) > 0;
    };
    if (existing_ == nullptr || names.empty() ||
        (std::ranges::all_of(
             names,
             [&](const auto& name) { return is_position(name) || find_name(stored, name); }) &&
         std::ranges::all_of(
             stored, [&](const auto& name) { return find_name(names, name).has_value(); }))) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "the granules of swath '{}' all have the variables {}; omit --variables",
                      existing_->name, join_names(stored));
  }

  Result<GranuleSeries> finish_series(std::vector<GranuleSource> sources) {
    NEARCUT_RETURN_IF_ERROR(profile_.check_names());
    for (std::size_t index = 0; index < series_.dataset.variables.size(); ++index) {
      DatasetVariable& variable = series_.dataset.variables[index];
      if (existing_ == nullptr && index >= kPositionNames.size()) {
        profile_.apply_to_new_variable(Packing(variable.packings.front()),
                                       linter_.find_value_range(variable.name), variable);
      }
    }
    series_.dataset.source_profile = profile_.format_for_storage();
    series_.open_questions = linter_.get_questions();
    for (const auto& [warning, path] : warning_paths_) {
      series_.warnings.push_back(fmt::format("'{}': {}", path, warning));
    }
    series_.sources = std::move(sources);
    return std::move(series_);
  }

 private:
  void list_variable_names() {
    series_.options.variable_names.clear();
    for (const DatasetVariable& variable :
         std::span(series_.dataset.variables).subspan(kPositionNames.size())) {
      series_.options.variable_names.push_back(variable.name);
    }
  }

  void start_from_existing() {
    Dataset& dataset = series_.dataset;
    dataset = {existing_->name,      existing_->uuid,       existing_->version, existing_->grid,
               existing_->variables, existing_->attributes, existing_->layout};
    dataset.grid.time = std::make_shared<Axis>(truncate_axis(*dataset.grid.time, 0));
    profile_.apply_to_stored_variables(dataset);
    list_variable_names();
  }

  void start_from_granule(const Granule& granule) {
    Dataset& dataset = series_.dataset;
    dataset.grid = {granule.file.calendar, std::make_shared<Axis>(Axis{.name = "time"})};
    dataset.attributes = granule.file.attributes;
    for (const PixelArray& array : granule.arrays) {
      dataset.variables.push_back(array.metadata);
    }
    list_variable_names();
  }

  Status merge_metadata(const Granule& granule) {
    Dataset& dataset = series_.dataset;
    if (const Calendar calendar = granule.file.calendar;
        calendar != dataset.grid.calendar &&
        !(is_gregorian(calendar) && is_gregorian(dataset.grid.calendar))) {
      return make_error(ErrorCode::invalid_argument, "the calendars are '{}' and '{}'",
                        get_calendar_name(calendar), get_calendar_name(dataset.grid.calendar));
    }
    for (std::size_t index = 0; index < granule.arrays.size(); ++index) {
      const PixelArray& array = granule.arrays[index];
      DatasetVariable& merged = dataset.variables[index];
      NEARCUT_RETURN_IF_ERROR(existing_ != nullptr
                                  ? merger_.merge_stored_variable(array.metadata, merged)
                                  : merger_.merge_variable(array.metadata, merged));
      series_.max_chunk_bytes =
          std::max(series_.max_chunk_bytes, count_elements(array.chunk_shape) *
                                                get_element_bytes(array.metadata.stored_type));
    }
    if (existing_ == nullptr) {
      merge_global_attributes(granule.file.attributes, dataset.attributes);
    }
    return {};
  }

  const Dataset* const existing_;
  const bool collects_questions_;
  const bool has_variable_selection_;
  GranuleSeries series_;
  SeriesProfile profile_;
  SourceLinter linter_;
  MetadataMerger merger_;
  /// The first file that caused each warning.
  std::map<std::string, std::string> warning_paths_;
};

/// The checksums of both halves of `bytes` are much faster than SHA-256.
void add_to_digest(ByteSpan bytes, std::uint64_t& digest) {
  const std::size_t half = bytes.size() / 2;
  const std::uint64_t checksums =
      std::uint64_t{compute_crc32c(bytes.first(half))} << 32 | compute_crc32c(bytes.subspan(half));
  digest = mix_bits(mix_bits(1, digest), checksums);
}

/// Sentinels have few distinct values, and outliers are rare.
Status check_time_range(const Granule& granule, const PixelObserver& observer,
                        std::int64_t valid_count) {
  const std::int64_t count = observer.out_of_range_count;
  const bool has_varied_times = 100 * count > valid_count && observer.out_of_range_times.size() >
                                                                 PixelObserver::kMaxSentinelCount;
  if (granule.unconfirmed_time_name.empty() || !(has_varied_times || count > valid_count)) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "'{0}' is outside its valid range for {1} of {2} pixels, so the range may be "
                    "wrong; pass --valid-range {0}=ignore if those times are right, or "
                    "--valid-range {0}=stored to drop those pixels",
                    granule.unconfirmed_time_name, count, count + valid_count);
}

std::int64_t count_pixels(const GranuleSummary& summary) {
  std::int64_t pixel_count = 0;
  for (const GranulePage& page : summary.pages) {
    pixel_count += page.count_pixels();
  }
  return pixel_count;
}

/// Adds the pages of the stored lines of `identity` to `summary`, and completes `identity`.
Status read_pages(const Granule& granule, const SegmentLayout& layout, PageReader& reader,
                  const std::function<Status(const GranulePage&)>& visit_page,
                  GranuleIdentity& identity, GranuleSummary& summary) {
  identity.line_count = 0;
  OuterLines outer_lines;
  PixelObserver observer;
  NEARCUT_RETURN_IF_ERROR(visit_scan_lines(
      granule, layout, identity.stored_lines, reader, observer,
      [&](const LineSummary& line) {
        if (identity.line_count++ == 0) {
          identity.edge_lines.front() = line.pixels;
        }
        identity.edge_lines.back() = line.pixels;
        outer_lines.add_line(line);
      },
      [&](GranulePage page) { return visit_page(summary.pages.emplace_back(std::move(page))); }));
  summary.dropped = observer.dropped;
  identity.edge_checksums = {outer_lines.compute_checksums(0), outer_lines.compute_checksums(1)};
  identity.page_count = std::ssize(summary.pages);
  for (GranulePage& page : summary.pages) {
    page.granule = identity;
  }
  return identity.stored_lines == kAllScanLines
             ? check_time_range(granule, observer, count_pixels(summary))
             : Status();
}

Result<GranuleSummary> read_summary(const Granule& granule, const SegmentLayout& layout,
                                    GranuleIdentity identity, PageReader& reader) {
  GranuleSummary summary;
  for (std::size_t index = 0; index < granule.arrays.size(); ++index) {
    const Packing& packing = summary.packings.emplace_back(get_stored_packing(granule, index));
    std::vector<double> numbers = packing.missing_values;
    numbers.insert(numbers.end(),
                   {packing.scale, packing.offset, packing.valid_min, packing.valid_max});
    add_to_digest(std::as_bytes(std::span(numbers)), identity.digest);
  }
  const auto add_to_identity = [&](const GranulePage& page) -> Status {
    // The missing values and the valid range of the positions decide which cells are pixels.
    identity.digest = mix_bits(identity.digest, page.count_pixels());
    for (std::size_t index = 0; index < granule.arrays.size(); ++index) {
      NEARCUT_ASSIGN_OR_RETURN(
          const ByteSpan values,
          reader.read_values(index, granule.arrays[index].metadata.stored_type));
      add_to_digest(values, identity.digest);
    }
    identity.time.include_interval(page.time);
    for (const ObservedCell& cell : page.granule.sample) {
      add_cell_to_sample(cell, identity.sample);
    }
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(read_pages(granule, layout, reader, add_to_identity, identity, summary));
  return summary;
}

}  // namespace

Result<std::vector<GranuleSource>> list_granule_files(
    const std::vector<std::filesystem::path>& paths) {
  std::vector<GranuleSource> sources;
  for (const std::filesystem::path& path : paths) {
    NEARCUT_ASSIGN_OR_RETURN(SourceStamp stamp, read_source_stamp(path));
    sources.push_back({{path, std::move(stamp)}});
  }
  return sources;
}

Status check_granule_unchanged(const GranuleSource& source) {
  return source.generate_arrays ? Status() : check_source_unchanged(source.file);
}

Result<GranuleSeries> scan_granule_series(std::vector<GranuleSource> sources,
                                          const SeriesOptions& options, const Dataset* existing,
                                          const std::function<void(std::size_t)>& report_progress) {
  if (sources.empty()) {
    return make_error(ErrorCode::invalid_argument, "found no NetCDF file and no Zarr store");
  }
  SourceProfile changes =
      match_standard_name_keys(options.cf_options.profile, sources.front().file.path);
  changes.layout = SourceLayout::swath;
  NEARCUT_ASSIGN_OR_RETURN(
      SeriesProfile profile,
      SeriesProfile::create(changes, options.replaces_stored_profile, existing));
  GranuleSeriesBuilder builder(options, std::move(profile), existing);
  NEARCUT_RETURN_IF_ERROR(builder.check_selection(options.cf_options.variable_names));
  for (std::size_t index = 0; index < sources.size(); ++index) {
    NEARCUT_RETURN_IF_ERROR(builder.add_granule(sources[index])
                                .map_error(std::bind_front(add_source_path, sources[index].file)));
    NEARCUT_RETURN_IF_ERROR(builder.check_questions());
    report_progress(index + 1);
  }
  return builder.finish_series(std::move(sources));
}

Result<Granule> open_granule(const GranuleSeries& series, std::size_t source_index) {
  const GranuleSource& source = series.sources[source_index];
  Result<Granule> granule = open_arrays(source).and_then([&](ArraySource arrays) {
    return decode_granule(arrays, get_file_name(source), series.options);
  });
  NEARCUT_RETURN_IF_ERROR(check_granule_unchanged(source));
  return std::move(granule).map_error(std::bind_front(add_source_path, source.file));
}

Result<GranuleSummary> summarize_granule(const GranuleSeries& series, std::size_t source_index,
                                         PageReader& reader) {
  NEARCUT_ASSIGN_OR_RETURN(const Granule granule, open_granule(series, source_index));
  const GranuleSource& source = series.sources[source_index];
  const SegmentLayout& layout = series.dataset.layout;
  GranuleIdentity identity{
      .name = get_file_name(source),
      .platform = granule.platform,
      .column_count = granule.is_track() ? layout.segment_shape.lon : granule.column_count,
      .instrument = granule.instrument};
  return read_summary(granule, layout, std::move(identity), reader)
      .map_error(std::bind_front(add_source_path, source.file));
}

Status restrict_summary(const GranuleSeries& series, std::size_t source_index,
                        GranuleIdentity identity, GranuleSummary& summary) {
  NEARCUT_ASSIGN_OR_RETURN(const Granule granule, open_granule(series, source_index));
  const std::int64_t pixel_count = count_pixels(summary);
  summary.pages.clear();
  PageReader reader(series.dataset);
  NEARCUT_RETURN_IF_ERROR(
      read_pages(
          granule, series.dataset.layout, reader, [](const auto&) { return Status(); }, identity,
          summary)
          .map_error(std::bind_front(add_source_path, series.sources[source_index].file)));
  summary.repeated_pixel_count = pixel_count - count_pixels(summary);
  return {};
}

}  // namespace nearcut
