// Uses HDF5 directly, because libnetcdf can neither allocate chunks early nor report their offsets.

#include "output/netcdf_skeleton.h"

#include <hdf5.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <limits>
#include <map>
#include <ranges>

#include "base/file.h"
#include "output/attribute_type.h"
#include "output/coordinate_labels.h"
#include "output/file_conventions.h"
#include "result/direct_write.h"
#include "result/native_coordinates.h"
#include "sources/netcdf_library.h"

namespace nearcut {
namespace {

hid_t get_hdf5_type(DataType type) {
  const std::array types = {H5T_STD_I8LE,  H5T_STD_U8LE,   H5T_STD_I16LE,
                            H5T_STD_U16LE, H5T_STD_I32LE,  H5T_STD_U32LE,
                            H5T_STD_I64LE, H5T_IEEE_F32LE, H5T_IEEE_F64LE};
  static_assert(types.size() == static_cast<std::size_t>(DataType::float64) + 1);
  return types[static_cast<std::size_t>(type)];
}

/// Holds the library's lock and the identifiers of one file. HDF5 functions reject the invalid
/// identifier that a failed call returns, so only the first failure is recorded, for close().
class Hdf5Scope {
 public:
  Hdf5Scope(std::string_view operation, const std::filesystem::path& path)
      : operation_(operation), path_(path) {
    // The library's exit handler crashes on a file that it could not close, as on a full disk.
    H5dont_atexit();
    H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
    errno = 0;
  }

  void check_result(std::int64_t result) {
    if (result < 0 && status_) {
      status_ = errno != 0
                    ? make_errno_error(operation_, path_)
                    : make_error(ErrorCode::io_error, "cannot {} '{}': HDF5 reports an error",
                                 operation_, path_.string());
    }
    errno = 0;
  }

  hid_t adopt_identifier(hid_t identifier) {
    check_result(identifier);
    identifiers_.push_back(identifier);
    return identifier;
  }

  [[nodiscard]] Status get_status() const { return status_; }

  [[nodiscard]] Status close() {
    for (const hid_t identifier : std::views::reverse(identifiers_)) {
      check_result(H5Idec_ref(identifier));
    }
    return status_;
  }

 private:
  std::unique_lock<std::recursive_mutex> lock_ = lock_netcdf_library();
  std::string_view operation_;
  const std::filesystem::path& path_;
  std::vector<hid_t> identifiers_;
  Status status_;
};

hid_t create_access_properties(Hdf5Scope& scope) {
  const hid_t properties = scope.adopt_identifier(H5Pcreate(H5P_FILE_ACCESS));
  scope.check_result(H5Pset_libver_bounds(properties, H5F_LIBVER_V18, H5F_LIBVER_V110));
  // Values that are aligned in memory can then be written directly, without a copy.
  scope.check_result(H5Pset_alignment(properties, kMinDirectWriteBytes, kDirectWriteAlignment));
  scope.check_result(H5Pset_file_locking(properties, false, true));
  return properties;
}

std::uint64_t get_values_offset(Hdf5Scope& scope, hid_t dataset) {
  haddr_t address = HADDR_UNDEF;
  if (H5Pget_layout(scope.adopt_identifier(H5Dget_create_plist(dataset))) == H5D_CHUNKED) {
    const std::array<hsize_t, kResultAxisCount> origin{};
    unsigned filter_mask = 0;
    hsize_t chunk_bytes = 0;
    scope.check_result(
        H5Dget_chunk_info_by_coord(dataset, origin.data(), &filter_mask, &address, &chunk_bytes));
  } else {
    address = H5Dget_offset(dataset);
  }
  scope.check_result(address == HADDR_UNDEF ? -1 : 0);
  return address;
}

class SkeletonBuilder {
 public:
  SkeletonBuilder(Hdf5Scope& scope, const ResultDescription& description,
                  const std::filesystem::path& path, bool is_compressed)
      : scope_(scope), is_compressed_(is_compressed), description_(description) {
    const hid_t properties = create_ordered_properties(H5P_FILE_CREATE);
    scope_.check_result(H5Pset_link_creation_order(properties, kCreationOrderFlags));
    file_ = scope_.adopt_identifier(
        H5Fcreate(path.c_str(), H5F_ACC_EXCL, properties, create_access_properties(scope_)));
    const ResultVariable mapping = extract_grid_mapping(description_);
    write_attributes(file_, description_.attributes, DataType::float64);
    for (const ResultCoordinate& coordinate : description.coordinates) {
      add_coordinate(coordinate);
    }
    for (const ResultVariable& coordinate : description.native_coordinates) {
      add_native_coordinate(coordinate);
    }
    constexpr double kValue = 0;
    write_values(create_variable(mapping, {}, create_ordered_properties(H5P_DATASET_CREATE)),
                 &kValue);
  }

  void add_native_coordinate(const ResultVariable& coordinate) {
    const std::vector<std::int64_t> shape = get_native_shape(coordinate, description_);
    if (coordinate.dimensions.back() == kCornerDimension) {
      add_plain_dimension(kCornerDimension, shape.back());
    }
    std::vector<hsize_t> band(shape.begin(), shape.end());
    band.front() = std::min(shape.front(), kNativeBandRowCount);
    const hid_t properties = create_ordered_properties(H5P_DATASET_CREATE);
    if (is_compressed_) {
      scope_.check_result(H5Pset_chunk(properties, static_cast<int>(band.size()), band.data()));
      scope_.check_result(H5Pset_shuffle(properties));
      scope_.check_result(H5Pset_deflate(properties, kOutputCompressionLevel));
    }
    const hid_t dataset = create_variable(coordinate, {shape.begin(), shape.end()}, properties);
    const hid_t file_space = scope_.adopt_identifier(H5Dget_space(dataset));
    std::vector<hsize_t> origin(shape.size());
    for (std::int64_t row = 0; row < shape.front(); row += kNativeBandRowCount) {
      const IndexRange rows{row, std::min(row + kNativeBandRowCount, shape.front())};
      origin.front() = row;
      band.front() = rows.size();
      scope_.check_result(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, origin.data(), nullptr,
                                              band.data(), nullptr));
      scope_.check_result(
          H5Dwrite(dataset, H5T_NATIVE_DOUBLE, create_space(band), file_space, H5P_DEFAULT,
                   read_native_coordinate(coordinate, description_, rows, {0, shape[1]}).data()));
    }
  }

  /// A dimension's coordinate must precede the other variables of that dimension.
  void add_coordinate(const ResultCoordinate& coordinate) {
    const std::vector<std::int64_t> shape = description_.get_coordinate_shape(coordinate);
    if (coordinate.is_bounds) {
      add_plain_dimension(kBoundsDimension, 2);
    }
    if (const std::optional<LabelledCoordinate> labelled = find_labels(coordinate)) {
      add_labels(*labelled);
      return;
    }
    const hid_t properties = create_ordered_properties(H5P_DATASET_CREATE);
    if (is_record_coordinate(coordinate.variable)) {
      constexpr std::int64_t kMaxChunkSize = 1 << 16;
      const hsize_t chunk_size = std::min(shape.front(), kMaxChunkSize);
      scope_.check_result(H5Pset_chunk(properties, 1, &chunk_size));
    }
    write_values(create_variable(coordinate.variable, {shape.begin(), shape.end()}, properties),
                 coordinate.values.data());
  }

  hid_t add_data_variable(std::size_t variable_index) {
    const ResultVariable& variable = description_.variables[variable_index];
    std::vector<hsize_t> shape;
    std::vector<hsize_t> chunk_shape;
    for (const ResultAxis& axis : description_.axes) {
      if (axis.is_dimension) {
        add_plain_dimension(axis.name, axis.size());
        shape.push_back(axis.size());
        chunk_shape.push_back(axis.chunk_size);
      }
    }
    const hid_t properties = create_ordered_properties(H5P_DATASET_CREATE);
    if (is_compressed_) {
      scope_.check_result(H5Pset_shuffle(properties));
      scope_.check_result(H5Pset_deflate(properties, kOutputCompressionLevel));
    } else {
      scope_.check_result(H5Pset_alloc_time(properties, H5D_ALLOC_TIME_EARLY));
    }
    scope_.check_result(H5Pset_fill_time(properties, H5D_FILL_TIME_NEVER));
    if (chunk_shape != shape || is_compressed_) {
      // In the 1.10 format, unfiltered chunks that are allocated early form one array, which the
      // specification calls the implicit index.
      scope_.check_result(H5Fset_libver_bounds(file_, H5F_LIBVER_V110, H5F_LIBVER_V110));
      scope_.check_result(
          H5Pset_chunk(properties, static_cast<int>(shape.size()), chunk_shape.data()));
    }
    const hid_t dataset = create_variable(variable, shape, properties);
    write_fill_value(dataset, variable);
    return dataset;
  }

 private:
  static constexpr unsigned kCreationOrderFlags = H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED;

  hid_t create_ordered_properties(hid_t property_class) {
    const hid_t properties = scope_.adopt_identifier(H5Pcreate(property_class));
    scope_.check_result(H5Pset_attr_creation_order(properties, kCreationOrderFlags));
    scope_.check_result(H5Pset_obj_track_times(properties, false));
    return properties;
  }

  /// NCO concatenates and averages only along an unlimited dimension. For libnetcdf, that is one
  /// whose coordinate is unlimited, so the data variables keep their fixed layout.
  static bool is_record_coordinate(const ResultVariable& variable) {
    return variable.name == "time" && variable.dimensions == std::vector{variable.name};
  }

  void add_labels(const LabelledCoordinate& coordinate) {
    const hid_t type = scope_.adopt_identifier(H5Tcopy(H5T_C_S1));
    scope_.check_result(H5Tset_size(type, H5T_VARIABLE));
    scope_.check_result(H5Tset_cset(type, H5T_CSET_UTF8));
    std::vector<const char*> texts(coordinate.labels.size());
    std::ranges::transform(coordinate.labels, texts.begin(),
                           [](const std::string& label) { return label.c_str(); });
    const hid_t dataset = create_variable(coordinate.variable, {texts.size()},
                                          create_ordered_properties(H5P_DATASET_CREATE), type);
    scope_.check_result(H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, texts.data()));
  }

  void write_values(hid_t dataset, const double* values) {
    scope_.check_result(
        H5Dwrite(dataset, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, values));
  }

  hid_t create_space(const std::vector<hsize_t>& shape, bool is_unlimited = false) {
    constexpr hsize_t kUnlimited = H5S_UNLIMITED;
    return scope_.adopt_identifier(
        shape.empty() ? H5Screate(H5S_SCALAR)
                      : H5Screate_simple(static_cast<int>(shape.size()), shape.data(),
                                         is_unlimited ? &kUnlimited : nullptr));
  }

  hid_t create_variable(const ResultVariable& variable, const std::vector<hsize_t>& shape,
                        hid_t properties, std::optional<hid_t> text_type = std::nullopt) {
    const hid_t dataset = scope_.adopt_identifier(H5Dcreate2(
        file_, variable.name.c_str(), text_type.value_or(get_hdf5_type(variable.type)),
        create_space(shape, is_record_coordinate(variable)), H5P_DEFAULT, properties, H5P_DEFAULT));
    if (variable.dimensions == std::vector{variable.name}) {
      define_dimension(dataset, variable.name, variable.name);
    } else {
      for (unsigned index = 0; index < variable.dimensions.size(); ++index) {
        scope_.check_result(
            H5DSattach_scale(dataset, dimensions_[variable.dimensions[index]], index));
      }
    }
    write_attributes(dataset, variable.attributes, variable.type);
    return dataset;
  }

  void define_dimension(hid_t dataset, const std::string& name, const std::string& scale_name) {
    const auto dimension_id = static_cast<int>(dimensions_.size());
    scope_.check_result(H5DSset_scale(dataset, scale_name.c_str()));
    write_attribute(dataset, "_Netcdf4Dimid", H5T_STD_I32LE, {}, H5T_NATIVE_INT, &dimension_id);
    dimensions_[name] = dataset;
  }

  /// Adds a dimension without a coordinate, unless it exists.
  void add_plain_dimension(std::string_view dimension_name, hsize_t size) {
    const std::string name(dimension_name);
    if (!dimensions_.contains(name)) {
      // The NetCDF-4 format prescribes this scale name.
      define_dimension(
          create_variable({.name = name, .type = DataType::float32}, {size},
                          create_ordered_properties(H5P_DATASET_CREATE)),
          name, fmt::format("This is a netCDF dimension but not a netCDF variable.{:10}", size));
    }
  }

  void write_attribute(hid_t object, const std::string& name, hid_t file_type,
                       const std::vector<hsize_t>& shape, hid_t memory_type, const void* values) {
    const hid_t attribute =
        H5Acreate2(object, name.c_str(), file_type, create_space(shape), H5P_DEFAULT, H5P_DEFAULT);
    scope_.check_result(H5Awrite(attribute, memory_type, values));
    scope_.check_result(H5Aclose(attribute));
  }

  void write_attributes(hid_t object, const Attributes& attributes, DataType variable_type) {
    for (const auto& [name, value] : attributes) {
      if (const auto* text = std::get_if<std::string>(&value)) {
        const hid_t type = scope_.adopt_identifier(H5Tcopy(H5T_C_S1));
        scope_.check_result(H5Tset_size(type, std::max<std::size_t>(text->size(), 1)));
        write_attribute(object, name, type, {}, type, text->c_str());
      } else if (const auto& numbers = std::get<std::vector<double>>(value); !numbers.empty()) {
        write_attribute(object, name,
                        get_hdf5_type(choose_attribute_type(name, numbers, variable_type)),
                        {numbers.size()}, H5T_NATIVE_DOUBLE, numbers.data());
      }
    }
  }

  void write_fill_value(hid_t dataset, const ResultVariable& variable) {
    const hid_t type = get_hdf5_type(variable.type);
    if (variable.fill_value) {
      write_attribute(dataset, "_FillValue", type, {1}, H5T_NATIVE_INT64, &*variable.fill_value);
    } else if (is_floating_point(variable.type)) {
      const double nan = std::numeric_limits<double>::quiet_NaN();
      write_attribute(dataset, "_FillValue", type, {1}, H5T_NATIVE_DOUBLE, &nan);
    }
  }

  Hdf5Scope& scope_;
  const bool is_compressed_;
  ResultDescription description_;
  hid_t file_ = H5I_INVALID_HID;
  std::map<std::string, hid_t> dimensions_;
};

}  // namespace

Result<std::vector<std::uint64_t>> create_netcdf_skeleton(const ResultDescription& description,
                                                          const std::filesystem::path& path) {
  Hdf5Scope scope("create", path);
  SkeletonBuilder builder(scope, description, path, /*is_compressed=*/false);
  std::vector<std::uint64_t> offsets;
  for (std::size_t index = 0; index < description.variables.size(); ++index) {
    offsets.push_back(get_values_offset(scope, builder.add_data_variable(index)));
  }
  NEARCUT_RETURN_IF_ERROR(scope.close());
  return offsets;
}

Result<std::vector<std::uint64_t>> read_netcdf_offsets(const ResultDescription& description,
                                                       const std::filesystem::path& path) {
  Hdf5Scope scope("open", path);
  const hid_t file = scope.adopt_identifier(
      H5Fopen(path.c_str(), H5F_ACC_RDONLY, create_access_properties(scope)));
  std::vector<std::uint64_t> offsets;
  for (const ResultVariable& variable : description.variables) {
    offsets.push_back(get_values_offset(
        scope, scope.adopt_identifier(H5Dopen2(file, variable.name.c_str(), H5P_DEFAULT))));
  }
  NEARCUT_RETURN_IF_ERROR(scope.close());
  return offsets;
}

Status write_compressed_netcdf(const ResultDescription& description,
                               const std::filesystem::path& path,
                               const CompressedChunkSource& produce_chunks) {
  Hdf5Scope scope("write", path);
  SkeletonBuilder builder(scope, description, path, /*is_compressed=*/true);
  std::vector<hid_t> datasets;
  for (std::size_t index = 0; index < description.variables.size(); ++index) {
    datasets.push_back(builder.add_data_variable(index));
  }
  const Status status = produce_chunks([&](const CompressedChunk& chunk) {
    std::vector<hsize_t> origin;
    for (std::size_t index = 0; index < kResultAxisCount; ++index) {
      if (const ResultAxis& axis = description.axes[index]; axis.is_dimension) {
        origin.push_back(chunk.position[index] * axis.chunk_size);
      }
    }
    scope.check_result(H5Dwrite_chunk(datasets[chunk.variable_index], H5P_DEFAULT, /*filters=*/0,
                                      origin.data(), chunk.bytes.size(), chunk.bytes.data()));
    return scope.get_status();
  });
  const Status close_status = scope.close();
  return status ? close_status : status;
}

}  // namespace nearcut
