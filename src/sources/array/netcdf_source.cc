#include "sources/array/netcdf_source.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "sources/array/classic_layout.h"
#include "sources/array/hdf5_chunks.h"
#include "sources/array/library_call_guard.h"
#include "sources/array/source_group.h"
#include "sources/netcdf_library.h"

namespace nearcut {
namespace {

/// The size of the chunks in which a contiguous variable is read.
constexpr std::int64_t kContiguousChunkElementCount = 512 * 1024;

/// Bounds the CPU time for reading the metadata of a large file.
constexpr std::uint64_t kMaxMetadataBytes = 55 * kMebibyte;

enum class FileFormat : std::uint8_t { other, classic, hdf5 };

struct FileSignature {
  std::string_view prefix;
  FileFormat format = FileFormat::other;
  /// Completes the message "the file is ..." for FileFormat::other.
  std::string_view description;
};

constexpr auto kFileSignatures = std::to_array<FileSignature>({
    {"CDF\1", FileFormat::classic},
    {"CDF\2", FileFormat::classic},
    {"CDF\5", FileFormat::classic},
    {"\211HDF", FileFormat::hdf5},
    {.prefix = "\37\213", .description = "in gzip format; decompress it first"},
    {.prefix = "BZh", .description = "in bzip2 format; decompress it first"},
    {.prefix = "PK\3\4", .description = "a zip archive; extract it first"},
    {.prefix = "\16\3\23\1", .description = "in HDF4 format; convert it to NetCDF first"},
    {.prefix = "GRIB", .description = "in GRIB format; convert it to NetCDF first"},
    {.prefix = "<", .description = "HTML or XML text, such as the error page of a failed download"},
});

FileSignature read_signature(const File& file) {
  if (std::array<std::byte, 4> bytes{}; file.read_at(0, bytes)) {
    for (const FileSignature& signature : kFileSignatures) {
      if (as_string_view(bytes).starts_with(signature.prefix)) {
        return signature;
      }
    }
  }
  return {.description = file.get_size() == 0U ? "empty" : "not in NetCDF-3 or NetCDF-4 format"};
}

/// HDF5's signature may follow a user block of 512 bytes times a power of two.
bool has_user_block(const File& file) {
  constexpr std::string_view kSignature = "\211HDF\r\n\32\n";
  std::array<std::byte, kSignature.size()> bytes{};
  for (std::uint64_t offset = 512; file.read_at(offset, bytes); offset *= 2) {
    if (as_string_view(bytes) == kSignature) {
      return true;
    }
  }
  return false;
}

struct NetcdfType {
  nc_type id;
  DataType type;
  ExactNumber default_fill_value;
};

constexpr std::array<NetcdfType, 9> kNetcdfTypes = {{
    {NC_BYTE, DataType::int8, NC_FILL_BYTE},
    {NC_UBYTE, DataType::uint8, NC_FILL_UBYTE},
    {NC_SHORT, DataType::int16, NC_FILL_SHORT},
    {NC_USHORT, DataType::uint16, NC_FILL_USHORT},
    {NC_INT, DataType::int32, NC_FILL_INT},
    {NC_UINT, DataType::uint32, NC_FILL_UINT},
    {NC_INT64, DataType::int64, NC_FILL_INT64},
    {NC_FLOAT, DataType::float32, NC_FILL_FLOAT},
    {NC_DOUBLE, DataType::float64, NC_FILL_DOUBLE},
}};

/// Returns a shape whose chunks are contiguous in a row-major array.
ArrayIndices choose_contiguous_chunk_shape(const ArrayIndices& shape) {
  ArrayIndices chunk_shape(shape.size());
  std::int64_t remaining_count = kContiguousChunkElementCount;
  for (std::size_t dimension = shape.size(); dimension-- > 0;) {
    chunk_shape[dimension] = std::clamp<std::int64_t>(shape[dimension], 1, remaining_count);
    remaining_count /= chunk_shape[dimension];
  }
  return chunk_shape;
}

/// Returns the _FillValue of `array`, if its type holds it. nc_inq_var_fill() returns no value for
/// a variable that was written in no-fill mode.
std::optional<ExactNumber> find_stated_fill_value(const SourceArray& array) {
  const auto attribute = array.attributes.find("_FillValue");
  if (attribute == array.attributes.end() || attribute->second.numbers.empty()) {
    return std::nullopt;
  }
  const ExactNumber value = attribute->second.numbers.front();
  const bool is_in_range = visit_data_type(array.type, [&]<typename T>(T) {
    return std::numeric_limits<T>::lowest() <= value && value <= std::numeric_limits<T>::max();
  });
  return is_in_range || is_floating_point(array.type) ? std::optional(value) : std::nullopt;
}

/// Holds the library lock and an open NetCDF file.
class MetadataReader {
 public:
  explicit MetadataReader(std::filesystem::path path) : path_(std::move(path)) {}
  ~MetadataReader() { NEARCUT_CALL_NETCDF(nc_close, file_id_); }

  Result<std::vector<SourceGroup>> read_all_groups() {
    if (path_.string().find('\\') != std::string::npos) {
      return make_error(ErrorCode::invalid_argument,
                        "libnetcdf reads a backslash in a path as a slash; rename the file, or "
                        "ingest a link to it");
    }
    NEARCUT_RETURN_IF_ERROR(open_values());
    // libnetcdf would take some relative paths for URLs.
    NEARCUT_RETURN_IF_ERROR(
        check_status(NEARCUT_CALL_NETCDF(nc_open, ("." / path_).c_str(), NC_NOWRITE, &file_id_)));
    std::vector<SourceGroup> groups;
    NEARCUT_RETURN_IF_ERROR(read_groups(file_id_, "", groups));
    return groups;
  }

 private:
  using Name = std::array<char, NC_MAX_NAME + 1>;

  Status check_status(int status) const {
    if (status != NC_NOERR) {
      NEARCUT_RETURN_IF_ERROR(check_descriptor_limit());
    }
    if (status == NC_EHDFERR) {
      return make_error(ErrorCode::data_loss,
                        "HDF5 cannot read the metadata: the file is truncated or corrupt");
    }
    return check_netcdf_status(status, "read the metadata of", path_.filename());
  }

  Status open_values() {
    NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path_, O_RDONLY | O_NONBLOCK));
    FileSignature signature = read_signature(file);
    if (signature.format == FileFormat::other && has_user_block(file)) {
      signature.format = FileFormat::hdf5;
    }
    if (signature.format == FileFormat::other) {
      return make_error(ErrorCode::invalid_argument, "the file is {}", signature.description);
    }
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file.get_size());
    guard_.emplace(path_, std::min(file_bytes, kMaxMetadataBytes));
    if (signature.format == FileFormat::hdf5) {
      NEARCUT_ASSIGN_OR_RETURN(hdf5_group_, open_hdf5_file(path_));
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(classic_layouts_, read_classic_layout(file));
    classic_file_ = std::make_shared<const File>(std::move(file));
    return {};
  }

  /// Adds the group `group_id`, which `hdf5_group_` must refer to, and all groups below it.
  Status read_groups(int group_id, const std::string& path, std::vector<SourceGroup>& groups) {
    group_id_ = group_id;
    ArraySource contents;
    NEARCUT_ASSIGN_OR_RETURN(contents.attributes, read_attributes(NC_GLOBAL));
    int variable_count = 0;
    NEARCUT_RETURN_IF_ERROR(
        check_status(NEARCUT_CALL_NETCDF(nc_inq_nvars, group_id, &variable_count)));
    for (int variable_id = 0; variable_id < variable_count; ++variable_id) {
      NEARCUT_ASSIGN_OR_RETURN(contents.arrays.emplace_back(), read_variable(variable_id));
    }
    groups.push_back({path, std::move(contents)});
    NEARCUT_RETURN_IF_ERROR(check_group_count(groups.size()));

    int subgroup_count = 0;
    NEARCUT_RETURN_IF_ERROR(
        check_status(NEARCUT_CALL_NETCDF(nc_inq_grps, group_id, &subgroup_count, nullptr)));
    std::vector<int> subgroup_ids(subgroup_count);
    NEARCUT_RETURN_IF_ERROR(
        check_status(NEARCUT_CALL_NETCDF(nc_inq_grps, group_id, nullptr, subgroup_ids.data())));
    const std::shared_ptr<const Hdf5Handle> parent = hdf5_group_;
    for (const int subgroup_id : subgroup_ids) {
      Name name{};
      NEARCUT_RETURN_IF_ERROR(
          check_status(NEARCUT_CALL_NETCDF(nc_inq_grpname, subgroup_id, name.data())));
      hdf5_group_ = open_hdf5_group(*parent, name.data());
      NEARCUT_RETURN_IF_ERROR(read_groups(subgroup_id, path + name.data() + "/", groups));
    }
    return {};
  }

  /// An attribute of a user-defined type stays empty.
  Result<SourceAttribute> read_attribute(int variable_id, const char* name) const {
    nc_type type = NC_NAT;
    std::size_t length = 0;
    NEARCUT_RETURN_IF_ERROR(check_status(
        NEARCUT_CALL_NETCDF(nc_inq_att, group_id_, variable_id, name, &type, &length)));
    SourceAttribute attribute{.is_floating_point = type == NC_FLOAT || type == NC_DOUBLE};
    if (type == NC_CHAR) {
      std::string characters(length, '\0');
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_att_text, group_id_, variable_id, name, characters.data())));
      attribute.text = characters.substr(0, characters.find('\0'));
    } else if (type == NC_STRING) {
      std::vector<char*> strings(length);
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_att_string, group_id_, variable_id, name, strings.data())));
      for (const char* string : strings) {
        attribute.text.append(attribute.text.empty() ? "" : " ")
            .append(string == nullptr ? "" : string);
      }
      NEARCUT_CALL_NETCDF(nc_free_string, length, strings.data());
    } else if (type == NC_INT64) {
      std::vector<long long> numbers(length);
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_att_longlong, group_id_, variable_id, name, numbers.data())));
      attribute.numbers.assign(numbers.begin(), numbers.end());
      attribute.element_bytes = sizeof(std::int64_t);
    } else if (type <= NC_MAX_ATOMIC_TYPE) {
      std::vector<double> numbers(length);
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_att_double, group_id_, variable_id, name, numbers.data())));
      attribute.numbers.assign(numbers.begin(), numbers.end());
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_inq_type, group_id_, type, nullptr, &attribute.element_bytes)));
    }
    return attribute;
  }

  Result<SourceAttributes> read_attributes(int variable_id) const {
    int attribute_count = 0;
    NEARCUT_RETURN_IF_ERROR(check_status(
        NEARCUT_CALL_NETCDF(nc_inq_varnatts, group_id_, variable_id, &attribute_count)));
    SourceAttributes attributes;
    for (int index = 0; index < attribute_count; ++index) {
      Name name{};
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_inq_attname, group_id_, variable_id, index, name.data())));
      NEARCUT_ASSIGN_OR_RETURN(attributes[name.data()], read_attribute(variable_id, name.data()));
    }
    return attributes;
  }

  Status read_shape(int variable_id, int rank, SourceArray& array) const {
    std::vector<int> dimension_ids(rank);
    NEARCUT_RETURN_IF_ERROR(check_status(
        NEARCUT_CALL_NETCDF(nc_inq_vardimid, group_id_, variable_id, dimension_ids.data())));
    for (const int dimension_id : dimension_ids) {
      // For an unlimited dimension, nc_inq_dim() visits every variable.
      const auto [entry, is_new] = dimensions_.try_emplace(dimension_id);
      auto& [name, size] = entry->second;
      if (is_new) {
        NEARCUT_RETURN_IF_ERROR(check_status(
            NEARCUT_CALL_NETCDF(nc_inq_dim, group_id_, dimension_id, name.data(), &size)));
      }
      array.dimensions.emplace_back(name.data());
      array.shape.push_back(static_cast<std::int64_t>(std::min<std::size_t>(size, INT64_MAX)));
    }
    int storage = NC_CONTIGUOUS;
    std::vector<std::size_t> chunk_sizes(rank);
    NEARCUT_RETURN_IF_ERROR(check_status(NEARCUT_CALL_NETCDF(
        nc_inq_var_chunking, group_id_, variable_id, &storage, chunk_sizes.data())));
    array.chunk_shape = storage == NC_CHUNKED ? ArrayIndices(chunk_sizes.begin(), chunk_sizes.end())
                                              : choose_contiguous_chunk_shape(array.shape);
    return {};
  }

  Result<SourceChunkReader> make_chunk_reader(int variable_id, SourceArray& array) const {
    if (classic_file_) {
      const ClassicVariableLayout& layout = classic_layouts_.at(variable_id);
      if (layout.record_stride != 0) {
        array.chunk_shape.front() = 1;
      }
      return make_classic_chunk_reader(classic_file_, layout, array);
    }
    return make_hdf5_chunk_reader(hdf5_group_, path_, array);
  }

  /// Returns the values of a one-dimensional array of texts, or none for another array.
  Result<std::vector<std::string>> read_labels(int variable_id, nc_type type_id,
                                               const ArrayIndices& shape) const {
    std::vector<std::string> labels;
    if (shape.empty() || count_elements(shape) == 0 ||
        std::ranges::max(shape) > kMaxLabelDimensionSize) {
      return labels;
    }
    if (type_id == NC_STRING && shape.size() == 1) {
      std::vector<char*> strings(shape.front());
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_var_string, group_id_, variable_id, strings.data())));
      for (const char* string : strings) {
        labels.emplace_back(string == nullptr ? "" : string);
      }
      NEARCUT_CALL_NETCDF(nc_free_string, strings.size(), strings.data());
    } else if (type_id == NC_CHAR && shape.size() == 2) {
      std::string characters(count_elements(shape), '\0');
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_get_var_text, group_id_, variable_id, characters.data())));
      for (std::size_t offset = 0; offset < characters.size(); offset += shape.back()) {
        const std::string_view row = std::string_view(characters).substr(offset, shape.back());
        labels.emplace_back(trim_whitespace(row.substr(0, row.find('\0'))));
      }
    }
    return labels;
  }

  /// Writers other than libnetcdf state a fill value only as a property of the HDF5 dataset.
  Status read_fill_property(int variable_id, SourceArray& array) const {
    return visit_data_type(array.type, [&]<typename T>(T value) -> Status {
      int has_no_fill = 0;
      NEARCUT_RETURN_IF_ERROR(check_status(
          NEARCUT_CALL_NETCDF(nc_inq_var_fill, group_id_, variable_id, &has_no_fill, &value)));
      if (has_no_fill == 0 && value != 0 && value != array.absent_record_value) {
        array.absent_record_value = value;
        array.default_fill_value = value;
        array.is_default_fill_value_implied = true;
      }
      return {};
    });
  }

  Result<SourceArray> read_variable(int variable_id) const {
    Name name{};
    nc_type type_id = NC_NAT;
    int rank = 0;
    NEARCUT_RETURN_IF_ERROR(check_status(NEARCUT_CALL_NETCDF(
        nc_inq_var, group_id_, variable_id, name.data(), &type_id, &rank, nullptr, nullptr)));
    SourceArray array{.name = name.data()};
    NEARCUT_RETURN_IF_ERROR(read_shape(variable_id, rank, array));
    NEARCUT_ASSIGN_OR_RETURN(array.attributes, read_attributes(variable_id));
    const auto* type = std::ranges::find(kNetcdfTypes, type_id, &NetcdfType::id);
    if (type == kNetcdfTypes.end()) {
      NEARCUT_RETURN_IF_ERROR(
          check_status(NEARCUT_CALL_NETCDF(nc_inq_type, group_id_, type_id, name.data(), nullptr)));
      array.chunk_reader =
          make_error(ErrorCode::invalid_argument, "variable '{}' has the unsupported type '{}'",
                     array.name, name.data());
      // Unreadable labels are an error only if a selected variable needs them.
      if (const auto labels = read_labels(variable_id, type_id, array.shape);
          labels && !labels->empty()) {
        array.attributes[kLabelsAttribute] = {.text =
                                                  fmt::format("[{}]", fmt::join(*labels, ", "))};
      }
      return array;
    }
    array.type = type->type;
    array.absent_record_value = find_stated_fill_value(array).value_or(type->default_fill_value);
    // Byte types have no value to spare.
    if (get_element_bytes(array.type) > 1 && !array.attributes.contains("_FillValue")) {
      array.default_fill_value = type->default_fill_value;
    }
    if (hdf5_group_ && !array.attributes.contains("_FillValue")) {
      NEARCUT_RETURN_IF_ERROR(read_fill_property(variable_id, array));
    }
    array.chunk_reader = make_chunk_reader(variable_id, array);
    return array;
  }

  const std::unique_lock<std::recursive_mutex> lock_ = lock_netcdf_library();
  const std::filesystem::path path_;
  std::optional<LibraryCallGuard> guard_;
  int file_id_ = -1;
  int group_id_ = -1;
  /// The name and size for each dimension id, which is unique in a file.
  mutable std::map<int, std::pair<Name, std::size_t>> dimensions_;
  std::shared_ptr<const Hdf5Handle> hdf5_group_;
  std::shared_ptr<const File> classic_file_;
  std::vector<ClassicVariableLayout> classic_layouts_;
};

}  // namespace

ExactNumber get_netcdf_default_fill_value(DataType type) {
  return std::ranges::find(kNetcdfTypes, type, &NetcdfType::type)->default_fill_value;
}

bool has_netcdf_signature(const std::filesystem::path& path) {
  const Result<File> file = File::open(path, O_RDONLY | O_NONBLOCK);
  return file && read_signature(*file).format != FileFormat::other;
}

Result<ArraySource> open_netcdf_source(const std::filesystem::path& path) {
  NEARCUT_RETURN_IF_ERROR(load_netcdf_library());
  NEARCUT_ASSIGN_OR_RETURN(std::vector<SourceGroup> groups, MetadataReader(path).read_all_groups());
  return merge_source_groups(std::move(groups));
}

}  // namespace nearcut
