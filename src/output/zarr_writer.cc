#include "output/zarr_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "output/coordinate_labels.h"
#include "output/file_conventions.h"
#include "output/output_chunks.h"
#include "output/zarr_metadata.h"
#include "result/native_coordinates.h"

namespace nearcut {
namespace {

using Shape = std::vector<std::int64_t>;

std::string get_chunk_key(const ResultVariable& variable, const Shape& position) {
  std::string key = fmt::format("{}/{}", variable.name, position.empty() ? 0 : position.front());
  for (std::size_t index = 1; index < position.size(); ++index) {
    key += fmt::format(".{}", position[index]);
  }
  return key;
}

class ZarrWriter final : public ResultWriter {
 public:
  ZarrWriter(ResultDescription description, std::filesystem::path root)
      : description_(std::move(description)), root_(std::move(root)) {}

  Status create_store(bool is_compressed) {
    const ResultVariable mapping = extract_grid_mapping(description_);
    Json metadata = describe_zarr_group(description_.attributes);
    NEARCUT_RETURN_IF_ERROR(create_directory(""));
    for (const ResultCoordinate& coordinate : description_.coordinates) {
      NEARCUT_RETURN_IF_ERROR(add_coordinate(coordinate, metadata));
    }
    for (const ResultVariable& coordinate : description_.native_coordinates) {
      NEARCUT_RETURN_IF_ERROR(add_native_coordinate(coordinate, metadata));
    }
    NEARCUT_RETURN_IF_ERROR(add_array(mapping, {}, {}, nullptr, metadata));
    NEARCUT_RETURN_IF_ERROR(write_values(mapping, {}, {0}));
    if (const std::string sidecar = format_gdal_sidecar(description_, mapping); !sidecar.empty()) {
      NEARCUT_RETURN_IF_ERROR(write_key(kGdalSidecarKey, as_byte_span(sidecar)));
    }
    for (std::size_t index = 0; index < description_.variables.size(); ++index) {
      NEARCUT_RETURN_IF_ERROR(add_data_variable(index, metadata));
      if (is_compressed) {
        const ResultVariable& variable = description_.variables[index];
        Json& array = metadata[variable.name + "/.zarray"];
        array["compressor"] = {{"id", "zlib"}, {"level", kOutputCompressionLevel}};
        array["filters"][0] = {{"id", "shuffle"},
                               {"elementsize", get_element_bytes(variable.type)}};
      }
    }
    for (const auto& [key, document] : metadata.items()) {
      NEARCUT_RETURN_IF_ERROR(write_key(key, as_byte_span(format_json(document, 2))));
    }
    const Json consolidated = consolidate_zarr_metadata(std::move(metadata));
    return write_key(kConsolidatedMetadataKey, as_byte_span(format_json(consolidated, 2)));
  }

  Status write_chunk(const CompressedChunk& chunk) {
    return write_key(get_chunk_key(description_.variables[chunk.variable_index],
                                   select_dimensions(chunk.position)),
                     chunk.bytes.get_bytes());
  }

  Status write_buffer(const ResultBufferView& buffer) override {
    const ResultVariable& variable = description_.variables[buffer.header.variable_index];
    const OutputChunks chunks = get_output_chunks(description_, buffer.header.variable_index);
    return visit_output_chunks(
        chunks, buffer,
        [&](const ResultIndices& position, std::span<const FileExtent> extents) -> Status {
          const std::string key = get_chunk_key(variable, select_dimensions(position));
          const std::lock_guard lock(
              chunk_mutexes_[std::hash<std::string>()(key) % chunk_mutexes_.size()]);
          NEARCUT_ASSIGN_OR_RETURN(const ArrayFile file,
                                   ArrayFile::open(root_ / key, chunks.get_chunk_bytes(),
                                                   description_.get_result_bytes()));
          NEARCUT_RETURN_IF_ERROR(file.write_extents(0, extents));
          NEARCUT_RETURN_IF_ERROR(file.flush());
          mark_unsynced(key);
          mark_unsynced(variable.name);
          return {};
        });
  }

  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    return get_output_chunks(description_, buffer.header.variable_index)
        .locate_first_cell(buffer.header.region)
        .second;
  }

  Status sync() override {
    std::set<std::string> keys;
    {
      const std::lock_guard lock(mutex_);
      keys.swap(unsynced_keys_);
    }
    // Starting all write-back first lets one journal commit serve all files.
    for (const std::string& key : keys) {
      NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
      ::sync_file_range(file.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
    for (const std::string& key : keys) {
      NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_RDONLY));
      NEARCUT_RETURN_IF_ERROR(file.sync());
    }
    return {};
  }

 private:
  Shape select_dimensions(const ResultIndices& indices) const {
    Shape selected;
    for (std::size_t axis = 0; axis < kResultAxisCount; ++axis) {
      if (description_.axes[axis].is_dimension) {
        selected.push_back(indices[axis]);
      }
    }
    return selected;
  }

  Status add_array(const ResultVariable& variable, const Shape& shape, const Shape& chunk_shape,
                   const Json& fill_value, Json& metadata) {
    add_zarr_array(variable, shape, chunk_shape, fill_value, metadata);
    return create_directory(variable.name);
  }

  Status add_coordinate(const ResultCoordinate& coordinate, Json& metadata) {
    const Shape shape = description_.get_coordinate_shape(coordinate);
    const std::string key = get_chunk_key(coordinate.variable, Shape(shape.size(), 0));
    if (const std::optional<LabelledCoordinate> labelled = find_labels(coordinate)) {
      const FixedWidthTexts texts = pad_texts(labelled->labels);
      NEARCUT_RETURN_IF_ERROR(add_array(labelled->variable, shape, shape, nullptr, metadata));
      metadata[coordinate.variable.name + "/.zarray"]["dtype"] = fmt::format("<U{}", texts.width);
      return write_key(key, std::as_bytes(std::span(texts.characters)));
    }
    NEARCUT_RETURN_IF_ERROR(add_array(coordinate.variable, shape, shape, nullptr, metadata));
    return write_values(coordinate.variable, Shape(shape.size(), 0), coordinate.values);
  }

  Status add_native_coordinate(const ResultVariable& coordinate, Json& metadata) {
    const Shape shape = get_native_shape(coordinate, description_);
    Shape band = shape;
    band.front() = std::min(shape.front(), kNativeBandRowCount);
    NEARCUT_RETURN_IF_ERROR(add_array(coordinate, shape, band, nullptr, metadata));
    Shape position(shape.size(), 0);
    for (std::int64_t row = 0; row < shape.front(); row += band.front(), ++position.front()) {
      const IndexRange rows{row, std::min(row + band.front(), shape.front())};
      std::vector<double> values =
          read_native_coordinate(coordinate, description_, rows, {0, shape[1]});
      values.resize(values.size() / rows.size() * band.front());
      NEARCUT_RETURN_IF_ERROR(write_values(coordinate, position, values));
    }
    return {};
  }

  Status write_values(const ResultVariable& variable, const Shape& position,
                      const std::vector<double>& values) {
    return visit_data_type(variable.type, [&]<typename T>(T) {
      const std::vector<T> converted(values.begin(), values.end());
      return write_key(get_chunk_key(variable, position), std::as_bytes(std::span(converted)));
    });
  }

  Status add_data_variable(std::size_t variable_index, Json& metadata) {
    const ResultVariable& variable = description_.variables[variable_index];
    const OutputChunks chunks = get_output_chunks(description_, variable_index);
    return add_array(variable, select_dimensions(chunks.array_shape),
                     select_dimensions(chunks.chunk_shape), get_zarr_fill_value(variable),
                     metadata);
  }

  Status create_directory(const std::string& key) {
    if (::mkdir((root_ / key).c_str(), ACCESSPERMS) != 0) {
      return make_errno_error("create", root_ / key);
    }
    mark_unsynced(key);
    return {};
  }

  Status write_key(const std::string& key, ByteSpan bytes) {
    NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(root_ / key, O_WRONLY | O_CREAT | O_EXCL));
    mark_unsynced(key);
    return file.write_at(0, bytes);
  }

  void mark_unsynced(const std::string& key) {
    const std::lock_guard lock(mutex_);
    unsynced_keys_.insert(key);
  }

  ResultDescription description_;
  const std::filesystem::path root_;
  /// Each write opens its own ArrayFile, so these serialize the writes to one chunk.
  std::array<std::mutex, 64> chunk_mutexes_;
  std::mutex mutex_;
  /// The files and directories that changed since the last sync.
  std::set<std::string> unsynced_keys_;
};

}  // namespace

Result<std::unique_ptr<ResultWriter>> open_zarr_writer(const ResultDescription& description,
                                                       const std::filesystem::path& path,
                                                       WriterMode mode) {
  auto writer = std::make_unique<ZarrWriter>(description, path);
  if (mode == WriterMode::create) {
    NEARCUT_RETURN_IF_ERROR(writer->create_store(/*is_compressed=*/false));
  } else {
    NEARCUT_RETURN_IF_ERROR(File::open(path / kConsolidatedMetadataKey, O_RDONLY));
  }
  return writer;
}

Status write_compressed_zarr(const ResultDescription& description,
                             const std::filesystem::path& path,
                             const CompressedChunkSource& produce_chunks) {
  ZarrWriter writer(description, path);
  NEARCUT_RETURN_IF_ERROR(writer.create_store(/*is_compressed=*/true));
  NEARCUT_RETURN_IF_ERROR(produce_chunks(std::bind_front(&ZarrWriter::write_chunk, &writer)));
  return writer.sync();
}

}  // namespace nearcut
