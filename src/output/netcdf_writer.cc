#include "output/netcdf_writer.h"

#include <fcntl.h>

#include "output/netcdf_skeleton.h"
#include "output/output_chunks.h"

namespace nearcut {
namespace {

class NetcdfWriter final : public ResultWriter {
 public:
  NetcdfWriter(const ResultDescription& description, ArrayFile file,
               std::vector<std::uint64_t> offsets)
      : file_(std::move(file)), offsets_(std::move(offsets)) {
    for (std::size_t index = 0; index < description.variables.size(); ++index) {
      chunks_.push_back(get_output_chunks(description, index));
    }
  }

  Status write_buffer(const ResultBufferView& buffer) override {
    const std::size_t variable_index = buffer.header.variable_index;
    return visit_output_chunks(
        chunks_[variable_index], buffer,
        [&](const ResultIndices& position, std::span<const FileExtent> extents) {
          return file_.write_extents(get_chunk_offset(variable_index, position), extents);
        });
  }

  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    const OutputChunks& chunks = chunks_[buffer.header.variable_index];
    const auto [position, offset] = chunks.locate_first_cell(buffer.header.region);
    return get_chunk_offset(buffer.header.variable_index, position) + offset;
  }

  Status finish() override { return file_.flush(); }
  Status sync() override { return file_.sync(); }

 private:
  [[nodiscard]] std::uint64_t get_chunk_offset(std::size_t variable_index,
                                               const ResultIndices& position) const {
    const OutputChunks& chunks = chunks_[variable_index];
    return offsets_[variable_index] + chunks.get_chunk_index(position) * chunks.get_chunk_bytes();
  }

  ArrayFile file_;
  /// One element per data variable.
  std::vector<std::uint64_t> offsets_;
  std::vector<OutputChunks> chunks_;
};

}  // namespace

Result<std::unique_ptr<ResultWriter>> open_netcdf_writer(const ResultDescription& description,
                                                         const std::filesystem::path& path,
                                                         WriterMode mode) {
  NEARCUT_ASSIGN_OR_RETURN(auto offsets, mode == WriterMode::create
                                             ? create_netcdf_skeleton(description, path)
                                             : read_netcdf_offsets(description, path));
  NEARCUT_ASSIGN_OR_RETURN(const File skeleton, File::open(path, O_RDONLY));
  NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t file_bytes, skeleton.get_size());
  NEARCUT_ASSIGN_OR_RETURN(ArrayFile file,
                           ArrayFile::open(path, file_bytes, description.get_result_bytes()));
  return std::make_unique<NetcdfWriter>(description, std::move(file), std::move(offsets));
}

}  // namespace nearcut
