#include "catalog/records/dataset_codec.h"

#include "base/bytes.h"
#include "catalog/records/dataset.pb.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/granule_page_codec.h"
#include "grid/geometry/native_grid.h"
#include "grid/metadata_corrections.h"
#include "grid/name_conventions.h"
#include "grid/step_ids.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

namespace stored = dataset_proto;
using StoredAttributes = google::protobuf::RepeatedPtrField<stored::Attribute>;
using StoredNumbers = google::protobuf::RepeatedField<double>;

/// Version 2 adds the translation of extents. Version 3 adds the meaning of variables, the
/// provenance, and other grids than those of latitudes and longitudes.
constexpr std::uint32_t kFormatVersion = 3;
constexpr std::uint32_t kFirstVersionWithMeaning = 3;
constexpr std::uint32_t kCorrectionVersion = 1;
/// Keeps time indices far from overflow.
constexpr std::int64_t kMaxPageTimeBegin = std::int64_t{1} << 40;

std::vector<double> decode_numbers(const StoredNumbers& numbers) {
  return {numbers.begin(), numbers.end()};
}

void encode_attributes(const Attributes& attributes, StoredAttributes& output) {
  for (const auto& [name, value] : attributes) {
    stored::Attribute& attribute = *output.Add();
    attribute.set_name(name);
    if (const auto* numbers = std::get_if<std::vector<double>>(&value)) {
      attribute.mutable_numbers()->Add(numbers->begin(), numbers->end());
    } else {
      attribute.set_text(std::get<std::string>(value));
    }
  }
}

Attributes decode_attributes(const StoredAttributes& input) {
  Attributes attributes;
  for (const stored::Attribute& attribute : input) {
    if (attribute.has_text()) {
      attributes[attribute.name()] = attribute.text();
    } else {
      attributes[attribute.name()] = decode_numbers(attribute.numbers());
    }
  }
  return attributes;
}

void encode_cells(const Axis& axis, IndexRange range, stored::AxisCells& output) {
  const auto copy_range = [range](const std::vector<double>& source, StoredNumbers& destination) {
    const IndexRange present = intersect_ranges(range, {0, std::ssize(source)});
    if (!present.empty()) {
      destination.Add(source.begin() + present.begin, source.begin() + present.end);
    }
  };
  copy_range(axis.values, *output.mutable_values());
  copy_range(axis.lower_bounds, *output.mutable_lower_bounds());
  copy_range(axis.upper_bounds, *output.mutable_upper_bounds());
}

void append_cells(const stored::AxisCells& input, Axis& axis) {
  std::ranges::copy(input.values(), std::back_inserter(axis.values));
  std::ranges::copy(input.lower_bounds(), std::back_inserter(axis.lower_bounds));
  std::ranges::copy(input.upper_bounds(), std::back_inserter(axis.upper_bounds));
}

void encode_axis(const Axis& axis, std::int64_t cell_count, stored::Axis& output) {
  output.set_name(axis.name);
  output.set_is_dimension(axis.is_dimension);
  encode_cells(axis, {0, cell_count}, *output.mutable_cells());
  output.set_stored_type(std::string(get_data_type_name(axis.stored_type)));
  output.set_overlap_tolerance(axis.overlap_tolerance);
  output.set_is_periodic(axis.is_periodic);
  output.set_has_ambiguous_durations(axis.has_ambiguous_durations);
  encode_attributes(axis.attributes, *output.mutable_attributes());
  for (const AuxiliaryCoordinate& coordinate : axis.auxiliary_coordinates) {
    stored::AuxiliaryCoordinate& encoded = *output.add_auxiliary_coordinates();
    encoded.set_name(coordinate.name);
    encoded.mutable_values()->Add(coordinate.values.begin(), coordinate.values.end());
    encode_attributes(coordinate.attributes, *encoded.mutable_attributes());
  }
}

Result<std::shared_ptr<Axis>> decode_axis(const stored::Axis& input) {
  auto axis = std::make_shared<Axis>();
  axis->name = input.name();
  axis->is_dimension = input.is_dimension();
  append_cells(input.cells(), *axis);
  NEARCUT_ASSIGN_OR_RETURN(axis->stored_type, parse_data_type(input.stored_type()));
  axis->overlap_tolerance = input.overlap_tolerance();
  axis->is_periodic = input.is_periodic();
  axis->has_ambiguous_durations = input.has_ambiguous_durations();
  axis->attributes = decode_attributes(input.attributes());
  for (const stored::AuxiliaryCoordinate& coordinate : input.auxiliary_coordinates()) {
    axis->auxiliary_coordinates.push_back({coordinate.name(), decode_numbers(coordinate.values()),
                                           decode_attributes(coordinate.attributes())});
  }
  return axis;
}

void encode_shape(const BlockShape& shape, stored::BlockShape& output) {
  output.set_time(shape.time);
  output.set_lat(shape.lat);
  output.set_lon(shape.lon);
}

BlockShape decode_shape(const stored::BlockShape& input) {
  return {input.time(), input.lat(), input.lon()};
}

void encode_provenance(const Provenance& provenance, stored::Provenance& output) {
  output.set_query_text(provenance.query_text);
  for (const auto& [key, version] : provenance.pinned_versions) {
    stored::Provenance::PinnedVersion& encoded = *output.add_pinned_versions();
    encoded.set_key(key);
    encoded.set_version(version);
  }
  output.set_computation_id(provenance.computation_id);
  output.mutable_input_names()->Add(provenance.input_names.begin(), provenance.input_names.end());
}

Provenance decode_provenance(const stored::Provenance& input) {
  Provenance provenance{.query_text = input.query_text(),
                        .computation_id = input.computation_id(),
                        .input_names = {input.input_names().begin(), input.input_names().end()}};
  for (const stored::Provenance::PinnedVersion& pinned : input.pinned_versions()) {
    provenance.pinned_versions[pinned.key()] = pinned.version();
  }
  return provenance;
}

std::string encode_header(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  stored::Header header;
  header.set_format_version(kFormatVersion);
  header.set_uuid(dataset.uuid);
  header.set_calendar(std::string(get_calendar_name(grid.calendar)));
  encode_axis(*grid.time, /*cell_count=*/0, *header.mutable_time());
  encode_axis(*grid.level, grid.level->size(), *header.mutable_level());
  encode_axis(*grid.lat, grid.lat->size(), *header.mutable_lat());
  encode_axis(*grid.lon, grid.lon->size(), *header.mutable_lon());
  if (has_geometry(grid)) {
    stored::Geometry& geometry = *header.mutable_geometry();
    geometry.set_tiles(serialize_used_tiles(grid));
    encode_attributes(get_geometry(grid).get_grid_mapping(), *geometry.mutable_grid_mapping());
    geometry.set_row_offset(grid.lat->geometry_offset);
    geometry.set_column_offset(grid.lon->geometry_offset);
  }
  for (const DatasetVariable& variable : dataset.variables) {
    stored::Variable& encoded = *header.add_variables();
    encoded.set_name(variable.name);
    encoded.set_stored_type(std::string(get_data_type_name(variable.stored_type)));
    encoded.set_is_flag(variable.is_flag);
    encoded.set_kind(std::string(get_kind_name(variable.kind)));
    encoded.set_scale(std::string(get_scale_name(variable.scale)));
    encode_attributes(variable.attributes, *encoded.mutable_attributes());
    encoded.set_is_result(variable.is_result);
    if (variable.result_fill_value) {
      encoded.set_result_fill_value(*variable.result_fill_value);
    }
  }
  encode_attributes(dataset.attributes, *header.mutable_attributes());
  encode_shape(dataset.layout.segment_shape, *header.mutable_segment_shape());
  encode_shape(dataset.layout.chunk_shape, *header.mutable_chunk_shape());
  header.set_run_length(dataset.layout.run_length);
  header.set_free_segment_time(dataset.free_segment_time);
  header.set_source_profile(dataset.source_profile);
  header.set_quality_variable_name(dataset.quality_variable_name);
  if (dataset.provenance) {
    encode_provenance(*dataset.provenance, *header.mutable_provenance());
  }
  return header.SerializeAsString();
}

Result<stored::Header> parse_header(const std::string& blob) {
  stored::Header header;
  if (!header.ParseFromString(blob) || header.format_version() < 1 ||
      header.format_version() > kFormatVersion) {
    return make_error(
        ErrorCode::invalid_argument,
        "dataset header is malformed or unsupported: format_version={}, expected 1 to {}",
        header.format_version(), kFormatVersion);
  }
  return header;
}

Result<Dataset> decode_header(stored::Header header) {
  Dataset dataset;
  dataset.uuid = header.uuid();
  NEARCUT_ASSIGN_OR_RETURN(dataset.grid.calendar, parse_calendar(header.calendar()));
  NEARCUT_ASSIGN_OR_RETURN(dataset.grid.time, decode_axis(header.time()));
  NEARCUT_ASSIGN_OR_RETURN(dataset.grid.level, decode_axis(header.level()));
  NEARCUT_ASSIGN_OR_RETURN(const std::shared_ptr<Axis> lat, decode_axis(header.lat()));
  NEARCUT_ASSIGN_OR_RETURN(const std::shared_ptr<Axis> lon, decode_axis(header.lon()));
  if (header.has_geometry()) {
    stored::Geometry& geometry = *header.mutable_geometry();
    NEARCUT_ASSIGN_OR_RETURN(lat->geometry,
                             HorizontalGeometry::parse(std::move(*geometry.mutable_tiles()),
                                                       decode_attributes(geometry.grid_mapping())));
    lon->geometry = lat->geometry;
    lat->geometry_offset = geometry.row_offset();
    lon->geometry_offset = geometry.column_offset();
  }
  dataset.grid.lat = lat;
  dataset.grid.lon = lon;
  for (const stored::Variable& encoded : header.variables()) {
    DatasetVariable& variable = dataset.variables.emplace_back();
    variable.name = encoded.name();
    NEARCUT_ASSIGN_OR_RETURN(variable.stored_type, parse_data_type(encoded.stored_type()));
    variable.is_flag = encoded.is_flag();
    variable.attributes = decode_attributes(encoded.attributes());
    variable.is_result = encoded.is_result();
    if (encoded.has_result_fill_value()) {
      variable.result_fill_value = encoded.result_fill_value();
    }
    if (header.format_version() >= kFirstVersionWithMeaning) {
      NEARCUT_ASSIGN_OR_RETURN(variable.kind, parse_variable_kind(encoded.kind()));
      NEARCUT_ASSIGN_OR_RETURN(variable.scale, parse_variable_scale(encoded.scale()));
    }
  }
  dataset.attributes = decode_attributes(header.attributes());
  dataset.layout.segment_shape = decode_shape(header.segment_shape());
  dataset.layout.chunk_shape = decode_shape(header.chunk_shape());
  dataset.layout.run_length = header.run_length();
  dataset.free_segment_time = header.free_segment_time();
  dataset.source_profile = header.source_profile();
  dataset.quality_variable_name = header.quality_variable_name();
  if (header.has_provenance()) {
    dataset.provenance = decode_provenance(header.provenance());
  }
  return dataset;
}

void encode_packing(const Packing& packing, std::size_t variable_index, stored::Packing& output) {
  output.set_variable_index(variable_index);
  output.set_time_begin(packing.time_begin);
  output.set_scale(packing.scale);
  output.set_offset(packing.offset);
  output.mutable_missing_values()->Add(packing.missing_values.begin(),
                                       packing.missing_values.end());
  output.set_valid_min(packing.valid_min);
  output.set_valid_max(packing.valid_max);
}

void encode_extent(const TimeExtent& extent, stored::ExtentStart& output) {
  output.set_time_begin(extent.time.begin);
  output.set_generation(extent.generation);
  output.set_stored_offset(extent.stored_offset);
  output.set_segment_depth(extent.segment_depth);
  for (const std::optional<DataType>& type : extent.stored_types) {
    output.add_stored_types(type ? std::string(get_data_type_name(*type)) : "");
  }
}

Status append_extent(const stored::ExtentStart& input, Dataset& dataset) {
  TimeExtent& extent =
      dataset.extents.emplace_back(TimeExtent{{input.time_begin(), input.time_begin()},
                                              input.generation(),
                                              input.stored_offset(),
                                              input.segment_depth()});
  for (const std::string& name : input.stored_types()) {
    extent.stored_types.emplace_back();
    if (!name.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(extent.stored_types.back(), parse_data_type(name));
    }
  }
  return {};
}

std::string encode_page(const Dataset& dataset, IndexRange time) {
  stored::TimePage page;
  page.set_correction_version(kCorrectionVersion);
  page.set_time_begin(time.begin);
  encode_cells(*dataset.grid.time, shift_range(time, -dataset.omitted_step_count),
               *page.mutable_cells());
  const IndexRange extended_time{std::max<std::int64_t>(time.begin - 1, 0), time.end};
  for (std::size_t index = 0; index < dataset.variables.size(); ++index) {
    for (const Packing& packing : find_packings(dataset.variables[index].packings, extended_time)) {
      encode_packing(packing, index,
                     time.contains(packing.time_begin) ? *page.add_packings()
                                                       : *page.add_preceding_packings());
    }
  }
  for (const TimeExtent& extent : find_extents(dataset, extended_time)) {
    encode_extent(extent, time.contains(extent.time.begin) ? *page.add_extents()
                                                           : *page.mutable_preceding_extent());
  }
  for (auto stamp = std::ranges::upper_bound(dataset.version_stamps, time.begin, {},
                                             &VersionStamp::step_count);
       stamp != dataset.version_stamps.end() && stamp->step_count <= time.end; ++stamp) {
    stored::VersionStamp& encoded = *page.add_version_stamps();
    encoded.set_step_count(stamp->step_count);
    encoded.set_generation_hash(stamp->generation_hash);
  }
  for (std::int64_t step = time.begin; step < std::min(time.end, get_step_count(dataset)); ++step) {
    if (const std::uint64_t step_id = get_stored_step_id(dataset, step); step_id != 0) {
      page.mutable_step_ids()->Resize(static_cast<int>(step - time.begin), 0);
      page.add_step_ids(step_id);
    }
    if (step - dataset.omitted_step_count < std::ssize(dataset.granule_pages)) {
      encode_granule_page(get_granule_page(dataset, step), *page.add_granule_pages());
    }
  }
  if (time.end >= get_step_count(dataset) && !dataset.extents.empty()) {
    page.set_truncated_step_count(
        std::max<std::int64_t>(dataset.extents.back().time.end - get_step_count(dataset), 0));
  }
  return page.SerializeAsString();
}

Result<stored::TimePage> parse_page(const std::string& blob) {
  stored::TimePage page;
  if (!page.ParseFromString(blob) || page.time_begin() < 0 ||
      page.time_begin() > kMaxPageTimeBegin) {
    return make_error(ErrorCode::invalid_argument, "malformed time page of {} bytes", blob.size());
  }
  return page;
}

void correct_last_packing(DatasetVariable& variable) {
  Packing& packing = variable.packings.back();
  add_floating_point_fill_value(variable.stored_type, packing);
  if (has_sentinel_flags(variable.attributes, packing)) {
    mark_sentinel_flags_missing(variable.attributes, packing);
  }
}

Status append_page(stored::TimePage page, Dataset& dataset, Axis& time) {
  if (time.values.empty() && page.has_preceding_extent()) {
    dataset.omitted_step_count = page.time_begin();
    NEARCUT_RETURN_IF_ERROR(append_extent(page.preceding_extent(), dataset));
  } else {
    page.clear_preceding_packings();
  }
  for (int index = 0; index < std::min(page.step_ids_size(), page.cells().values_size()); ++index) {
    set_stored_step_id(dataset.omitted_step_count + time.size() + index, page.step_ids(index),
                       dataset);
  }
  append_cells(page.cells(), time);
  for (const stored::GranulePage& granule_page : page.granule_pages()) {
    dataset.granule_pages.push_back(
        std::make_shared<const GranulePage>(decode_granule_page(granule_page)));
  }
  for (const stored::ExtentStart& extent : page.extents()) {
    NEARCUT_RETURN_IF_ERROR(append_extent(extent, dataset));
  }
  for (const stored::VersionStamp& stamp : page.version_stamps()) {
    dataset.version_stamps.push_back({stamp.step_count(), stamp.generation_hash()});
  }
  for (const auto* packings : {&page.preceding_packings(), &page.packings()}) {
    for (const stored::Packing& packing : *packings) {
      if (packing.variable_index() >= dataset.variables.size()) {
        return make_error(ErrorCode::invalid_argument, "packing of unknown variable_index={}",
                          packing.variable_index());
      }
      dataset.variables[packing.variable_index()].packings.push_back(
          {packing.time_begin(), packing.scale(), packing.offset(),
           decode_numbers(packing.missing_values()), packing.valid_min(), packing.valid_max()});
      if (page.correction_version() < kCorrectionVersion) {
        correct_last_packing(dataset.variables[packing.variable_index()]);
      }
    }
  }
  return {};
}

}  // namespace

std::vector<std::string> split_dataset_into_blobs(const Dataset& dataset) {
  std::vector<std::string> blobs{encode_header(dataset)};
  for (std::int64_t begin = dataset.omitted_step_count; begin < get_step_count(dataset);
       begin += kTimeStepsPerPage) {
    blobs.push_back(encode_page(dataset, {begin, begin + kTimeStepsPerPage}));
  }
  return blobs;
}

Result<std::vector<std::string>> load_suffix_blobs(
    std::int64_t blob_count, std::int64_t time_index,
    const std::function<Result<std::string>(std::int64_t)>& load_blob) {
  std::vector<std::string> blobs;
  NEARCUT_ASSIGN_OR_RETURN(blobs.emplace_back(), load_blob(0));
  std::int64_t next_index = 1;
  if (time_index >= kTimeStepsPerPage) {
    NEARCUT_ASSIGN_OR_RETURN(const Dataset header,
                             parse_header(blobs.front()).and_then(decode_header));
    const std::int64_t depth = header.layout.segment_shape.time;
    const std::int64_t segment_begin = has_translated_extents(header)
                                           ? std::max<std::int64_t>(time_index - 2 * depth, 0)
                                           : time_index - time_index % depth;
    next_index = 1 + segment_begin / kTimeStepsPerPage;
  }
  for (; next_index < blob_count; ++next_index) {
    NEARCUT_ASSIGN_OR_RETURN(blobs.emplace_back(), load_blob(next_index));
  }
  return blobs;
}

Result<Dataset> assemble_dataset_from_blobs(const std::string& name, std::int64_t version,
                                            const std::vector<std::string>& blobs) {
  if (blobs.empty()) {
    return make_error(ErrorCode::invalid_argument, "dataset '{}' has no header", name);
  }
  NEARCUT_ASSIGN_OR_RETURN(stored::Header header, parse_header(blobs.front()));
  const std::uint32_t format_version = header.format_version();
  NEARCUT_ASSIGN_OR_RETURN(Dataset dataset, decode_header(std::move(header)));
  dataset.name = name;
  dataset.version = version;
  auto time = std::make_shared<Axis>(*dataset.grid.time);
  bool needs_correction = false;
  std::int64_t truncated_step_count = 0;
  for (const std::string& blob : std::span(blobs).subspan(1)) {
    NEARCUT_ASSIGN_OR_RETURN(stored::TimePage page, parse_page(blob));
    truncated_step_count = page.truncated_step_count();
    needs_correction |= page.correction_version() < kCorrectionVersion;
    NEARCUT_RETURN_IF_ERROR(append_page(std::move(page), dataset, *time));
  }
  std::int64_t extent_end = dataset.omitted_step_count + time->size() + truncated_step_count;
  for (auto extent = dataset.extents.rbegin(); extent != dataset.extents.rend(); ++extent) {
    extent->time.end = std::exchange(extent_end, extent->time.begin);
  }
  dataset.grid.time = time;
  NEARCUT_RETURN_IF_ERROR(validate_dataset(dataset));
  if (needs_correction) {
    correct_time_axis(dataset.grid.calendar, *time);
  }
  if (format_version < kFirstVersionWithMeaning) {
    std::ranges::for_each(dataset.variables, infer_variable_meaning);
    if (std::ranges::count(dataset.variables, "quality_level", &DatasetVariable::name) > 0) {
      dataset.quality_variable_name = "quality_level";
    }
  }
  return dataset;
}

std::string serialize_dataset(const Dataset& dataset) {
  stored::Dataset encoded;
  encoded.set_name(dataset.name);
  encoded.set_version(dataset.version);
  for (std::string& blob : split_dataset_into_blobs(dataset)) {
    encoded.add_blobs(std::move(blob));
  }
  return encoded.SerializeAsString();
}

Result<Dataset> parse_dataset(std::string_view bytes) {
  stored::Dataset encoded;
  if (!encoded.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::invalid_argument, "malformed dataset description of {} bytes",
                      bytes.size());
  }
  return assemble_dataset_from_blobs(encoded.name(), encoded.version(),
                                     {std::make_move_iterator(encoded.mutable_blobs()->begin()),
                                      std::make_move_iterator(encoded.mutable_blobs()->end())});
}

}  // namespace nearcut
