#include "sources/array/hdf5_chunks.h"

#include <fcntl.h>
#include <hdf5.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <deque>

#include "sources/array/library_call_guard.h"
#include "sources/netcdf_library.h"

namespace nearcut {
namespace {

/// Also stops HDF5 from printing its errors, which is a setting of each thread.
std::unique_lock<std::recursive_mutex> lock_hdf5_library() {
  auto lock = lock_netcdf_library();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return lock;
}

}  // namespace

/// Owns an HDF5 identifier. HDF5 functions fail when they receive an invalid one.
class Hdf5Handle {
 public:
  explicit Hdf5Handle(hid_t id) : id_(id) {}
  Hdf5Handle(const Hdf5Handle&) = delete;
  Hdf5Handle& operator=(const Hdf5Handle&) = delete;
  ~Hdf5Handle() {
    const auto lock = lock_hdf5_library();
    H5Idec_ref(id_);
  }

  [[nodiscard]] hid_t get_id() const { return id_; }

 private:
  hid_t id_;
};

namespace {

constexpr H5Z_filter_t kBloscFilterId = 32001;
constexpr H5Z_filter_t kZstandardFilterId = 32015;
/// Per file. HDF5 counts stored bytes, and a node of a chunk index takes 7 times as many in memory.
constexpr std::size_t kMetadataCacheBytes = 32 * kKibibyte;
/// An open dataset takes about 30 KiB, and an ingest reads one variable of up to 96 files at a
/// time.
constexpr std::size_t kMaxOpenDatasetCount = 256;

using Hdf5Indices = std::vector<hsize_t>;

/// Adds the filters that `skipped_filter_mask` does not exclude. Returns false if SourceChunk
/// cannot undo one.
bool add_filters(const std::vector<H5Z_filter_t>& filters, std::uint32_t skipped_filter_mask,
                 ChunkEncoding& encoding) {
  for (std::size_t index = 0; index < filters.size(); ++index) {
    if (((skipped_filter_mask >> index) & 1) != 0) {
      continue;
    }
    if (filters[index] == H5Z_FILTER_SHUFFLE && index == 0) {
      encoding.is_shuffled = true;
    } else if (filters[index] == H5Z_FILTER_DEFLATE) {
      encoding.codecs.push_back(SourceCodec::zlib);
    } else if (filters[index] == kZstandardFilterId) {
      encoding.codecs.push_back(SourceCodec::zstd);
    } else if (filters[index] == kBloscFilterId) {
      encoding.codecs.push_back(SourceCodec::blosc);
    } else {
      return false;
    }
  }
  return true;
}

hid_t get_native_type(DataType type) {
  const std::map<DataType, hid_t> native_types = {
      {DataType::int8, H5T_NATIVE_INT8},     {DataType::uint8, H5T_NATIVE_UINT8},
      {DataType::int16, H5T_NATIVE_INT16},   {DataType::uint16, H5T_NATIVE_UINT16},
      {DataType::int32, H5T_NATIVE_INT32},   {DataType::uint32, H5T_NATIVE_UINT32},
      {DataType::int64, H5T_NATIVE_INT64},   {DataType::float32, H5T_NATIVE_FLOAT},
      {DataType::float64, H5T_NATIVE_DOUBLE}};
  return native_types.at(type);
}

/// The library lock guards the members.
class Hdf5Variable : public std::enable_shared_from_this<Hdf5Variable> {
 public:
  Hdf5Variable(std::shared_ptr<const Hdf5Handle> group, std::filesystem::path path,
               const SourceArray& array, ChunkEncoding encoding)
      : group_(std::move(group)),
        path_(std::move(path)),
        name_(array.name),
        shape_(array.shape.begin(), array.shape.end()),
        chunk_shape_(array.chunk_shape.begin(), array.chunk_shape.end()),
        encoding_(std::move(encoding)),
        fill_value_(array.absent_record_value) {}

  Result<bool> has_absent_records() {
    const auto lock = lock_hdf5_library();
    const LibraryCallGuard guard(path_, encoding_.get_decoded_bytes());
    NEARCUT_RETURN_IF_ERROR(open_dataset());
    return written_shape_ != shape_;
  }

  Status read_chunk(const ArrayIndices& position, SourceChunk& chunk) {
    Hdf5Indices origin(position.size());
    std::ranges::transform(position, chunk_shape_, origin.begin(), std::multiplies<hsize_t>());
    auto lock = lock_hdf5_library();
    std::optional<LibraryCallGuard> guard(std::in_place, path_, encoding_.get_decoded_bytes());
    NEARCUT_RETURN_IF_ERROR(open_dataset());
    hsize_t stored_bytes = 0;
    // A chunk that was never written has no stored bytes.
    if (!can_read_stored_bytes_ ||
        H5Dget_chunk_storage_size(dataset_->get_id(), origin.data(), &stored_bytes) < 0 ||
        stored_bytes == 0) {
      return read_hyperslab(
          origin, chunk.fill_elements({encoding_.type, encoding_.element_count}, fill_value_));
    }
    std::uint32_t skipped_filter_mask = 0;
    if (stored_bytes > kMaxSourceChunkBytes ||
        H5Dread_chunk(dataset_->get_id(), H5P_DEFAULT, origin.data(), &skipped_filter_mask,
                      chunk.prepare_stored_bytes(stored_bytes).data()) < 0) {
      return make_read_error();
    }
    ChunkEncoding encoding = encoding_;
    add_filters(filters_, skipped_filter_mask, encoding);
    guard.reset();
    lock.unlock();
    return chunk.decode_stored_bytes(encoding);
  }

 private:
  tl::unexpected<Error> make_read_error() const {
    for (const H5Z_filter_t filter : filters_) {
      if (!can_read_stored_bytes_ && H5Zfilter_avail(filter) <= 0) {
        return make_error(ErrorCode::invalid_argument,
                          "variable '{}' needs the HDF5 plugin for filter {}; set HDF5_PLUGIN_PATH",
                          name_, filter);
      }
    }
    return make_error(ErrorCode::data_loss,
                      "HDF5 cannot read variable '{}': the file is truncated or corrupt", name_);
  }

  Status open_dataset() {
    if (dataset_) {
      return {};
    }
    // NetCDF-4 renames a variable that has the name of a dimension without being its coordinate.
    const std::string alias = "_nc4_non_coord_" + name_;
    const bool has_alias = H5Lexists(group_->get_id(), alias.c_str(), H5P_DEFAULT) > 0;
    auto dataset = std::make_unique<Hdf5Handle>(
        H5Dopen2(group_->get_id(), (has_alias ? alias : name_).c_str(), H5P_DEFAULT));
    const Hdf5Handle space(H5Dget_space(dataset->get_id()));
    const Hdf5Handle type(H5Dget_type(dataset->get_id()));
    const Hdf5Handle properties(H5Dget_create_plist(dataset->get_id()));
    if (H5Sget_simple_extent_ndims(space.get_id()) != std::ssize(shape_) ||
        H5Tget_size(type.get_id()) != get_element_bytes(encoding_.type)) {
      return make_read_error();
    }
    if (H5Pget_layout(properties.get_id()) == H5D_VIRTUAL) {
      NEARCUT_RETURN_IF_ERROR(check_virtual_sources(properties, space));
    }
    written_shape_.resize(shape_.size());
    H5Sget_simple_extent_dims(space.get_id(), written_shape_.data(), nullptr);
    encoding_.is_big_endian = H5Tget_order(type.get_id()) == H5T_ORDER_BE;
    filters_.clear();
    for (int index = 0; index < H5Pget_nfilters(properties.get_id()); ++index) {
      filters_.push_back(H5Pget_filter2(properties.get_id(), index, nullptr, nullptr, nullptr, 0,
                                        nullptr, nullptr));
    }
    ChunkEncoding encoding;
    can_read_stored_bytes_ =
        H5Pget_layout(properties.get_id()) == H5D_CHUNKED &&
        H5Tget_precision(type.get_id()) == 8 * get_element_bytes(encoding_.type) &&
        written_shape_ == shape_ && add_filters(filters_, 0, encoding);
    dataset_ = std::move(dataset);
    register_open_dataset();
    return {};
  }

  /// HDF5 reads the cells of an absent source, and those without one, as the fill value or as 0.
  Status check_virtual_sources(const Hdf5Handle& properties, const Hdf5Handle& space) const {
    std::size_t source_count = 0;
    H5Pget_virtual_count(properties.get_id(), &source_count);
    hssize_t mapped_count = 0;
    for (std::size_t index = 0; index < source_count; ++index) {
      std::array<char, PATH_MAX> file_name{};
      std::array<char, PATH_MAX> dataset_name{};
      H5Pget_virtual_filename(properties.get_id(), index, file_name.data(), file_name.size());
      H5Pget_virtual_dsetname(properties.get_id(), index, dataset_name.data(), dataset_name.size());
      if (!has_virtual_source(file_name.data(), dataset_name.data())) {
        return make_error(ErrorCode::data_loss,
                          "variable '{}' is a virtual dataset, whose source '{}' in '{}' is absent",
                          name_, dataset_name.data(), file_name.data());
      }
      const Hdf5Handle mapped_space(H5Pget_virtual_vspace(properties.get_id(), index));
      mapped_count += H5Sget_select_npoints(mapped_space.get_id());
    }
    double fill_value = 0;
    H5Pget_fill_value(properties.get_id(), H5T_NATIVE_DOUBLE, &fill_value);
    if (fill_value == 0 && mapped_count < H5Sget_simple_extent_npoints(space.get_id())) {
      return make_error(ErrorCode::invalid_argument,
                        "variable '{}' is a virtual dataset without a fill value, and some cells "
                        "have no source; ingest its source files instead",
                        name_);
    }
    return {};
  }

  /// Tries the paths in the order of HDF5, which reads the first file that it can open.
  bool has_virtual_source(const std::filesystem::path& file_name, const char* dataset_name) const {
    const std::filesystem::path relative =
        file_name.is_absolute() ? file_name.filename() : file_name;
    const std::filesystem::path directory = path_.parent_path();
    for (const auto& path :
         {file_name == "." ? path_ : directory / file_name, directory / relative, relative}) {
      const Hdf5Handle file(H5Fopen(path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
      if (file.get_id() >= 0) {
        return H5Oexists_by_name(file.get_id(), dataset_name, H5P_DEFAULT) > 0;
      }
    }
    return false;
  }

  /// Closes the oldest dataset of the process beyond kMaxOpenDatasetCount. Its next read reopens
  /// it.
  void register_open_dataset() {
    static std::deque<std::weak_ptr<Hdf5Variable>> open_variables;
    open_variables.push_back(weak_from_this());
    if (open_variables.size() > kMaxOpenDatasetCount) {
      if (const auto oldest = open_variables.front().lock()) {
        oldest->dataset_.reset();
      }
      open_variables.pop_front();
    }
  }

  Status read_hyperslab(const Hdf5Indices& origin, MutableByteSpan destination) const {
    Hdf5Indices counts;
    for (std::size_t dimension = 0; dimension < origin.size(); ++dimension) {
      if (origin[dimension] >= written_shape_[dimension]) {
        return {};
      }
      counts.push_back(
          std::min(chunk_shape_[dimension], written_shape_[dimension] - origin[dimension]));
    }
    const auto select_cells = [&](const Hdf5Handle& space, const Hdf5Indices& start) {
      return counts.empty() || H5Sselect_hyperslab(space.get_id(), H5S_SELECT_SET, start.data(),
                                                   nullptr, counts.data(), nullptr) >= 0;
    };
    const Hdf5Handle file_space(H5Dget_space(dataset_->get_id()));
    const Hdf5Handle memory_space(
        H5Screate_simple(static_cast<int>(counts.size()), chunk_shape_.data(), nullptr));
    if (!select_cells(file_space, origin) ||
        !select_cells(memory_space, Hdf5Indices(counts.size())) ||
        H5Dread(dataset_->get_id(), get_native_type(encoding_.type), memory_space.get_id(),
                file_space.get_id(), H5P_DEFAULT, destination.data()) < 0) {
      return make_read_error();
    }
    return {};
  }

  const std::shared_ptr<const Hdf5Handle> group_;
  const std::filesystem::path path_;
  const std::string name_;
  const Hdf5Indices shape_;
  const Hdf5Indices chunk_shape_;
  ChunkEncoding encoding_;
  const ExactNumber fill_value_;
  std::unique_ptr<Hdf5Handle> dataset_;
  /// Smaller than `shape_` if other variables extend further along an unlimited dimension.
  Hdf5Indices written_shape_;
  std::vector<H5Z_filter_t> filters_;
  bool can_read_stored_bytes_ = false;
};

}  // namespace

Status check_descriptor_limit() {
  const int descriptor = ::open("/", O_PATH | O_CLOEXEC);
  if (descriptor >= 0) {
    ::close(descriptor);
  } else if (errno == EMFILE || errno == ENFILE) {
    return make_error(ErrorCode::resource_exhausted,
                      "too many open files; raise the limit with `ulimit -n 1024`");
  }
  return {};
}

Result<std::shared_ptr<const Hdf5Handle>> open_hdf5_file(const std::filesystem::path& path) {
  const auto lock = lock_hdf5_library();
  const Hdf5Handle properties(H5Pcreate(H5P_FILE_ACCESS));
  // Each chunk is read once, so a chunk cache would only use memory.
  H5Pset_cache(properties.get_id(), 0, 0, 0, 0);
  H5AC_cache_config_t cache{.version = H5AC__CURR_CACHE_CONFIG_VERSION};
  H5Pget_mdc_config(properties.get_id(), &cache);
  cache.set_initial_size = true;
  cache.initial_size = cache.min_size = cache.max_size = kMetadataCacheBytes;
  H5Pset_mdc_config(properties.get_id(), &cache);
  auto file = std::make_shared<const Hdf5Handle>(
      H5Fopen(path.c_str(), H5F_ACC_RDONLY, properties.get_id()));
  if (file->get_id() < 0) {
    NEARCUT_RETURN_IF_ERROR(check_descriptor_limit());
    return make_error(ErrorCode::data_loss,
                      "HDF5 cannot open the file: it is truncated, corrupt or locked by a writer");
  }
  return file;
}

std::shared_ptr<const Hdf5Handle> open_hdf5_group(const Hdf5Handle& parent, const char* name) {
  const auto lock = lock_hdf5_library();
  return std::make_shared<const Hdf5Handle>(H5Gopen2(parent.get_id(), name, H5P_DEFAULT));
}

Result<SourceChunkReader> make_hdf5_chunk_reader(std::shared_ptr<const Hdf5Handle> group,
                                                 const std::filesystem::path& path,
                                                 SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(ChunkEncoding encoding, make_plain_encoding(array));
  const auto variable =
      std::make_shared<Hdf5Variable>(std::move(group), path, array, std::move(encoding));
  array.has_absent_records = std::bind_front(&Hdf5Variable::has_absent_records, variable);
  return std::bind_front(&Hdf5Variable::read_chunk, variable);
}

}  // namespace nearcut
