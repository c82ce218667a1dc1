#include "formats/output/spooled_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <limits>

#include "formats/output/output_chunks.h"

namespace nearcut {
namespace {

class SpooledWriter final : public ResultWriter {
 public:
  SpooledWriter(ResultSpool spool, std::filesystem::path path, SpoolConverter convert_spool)
      : spool_(std::move(spool)),
        path_(std::move(path)),
        convert_spool_(std::move(convert_spool)) {}

  Status write_buffer(const ResultBufferView& buffer) override {
    return spool_.write_buffer(buffer);
  }

  Status finish() override {
    NEARCUT_ASSIGN_OR_RETURN(output_file_, File::open(path_, O_WRONLY | O_CREAT | O_TRUNC));
    return convert_spool_(spool_, *output_file_);
  }

  Status sync() override { return output_file_ ? output_file_->sync() : spool_.sync(); }

 private:
  ResultSpool spool_;
  std::filesystem::path path_;
  SpoolConverter convert_spool_;
  std::optional<File> output_file_;
};

}  // namespace

Result<ResultSpool> ResultSpool::open(const ResultDescription& description,
                                      const std::filesystem::path& path, WriterMode mode) {
  if (mode == WriterMode::resume) {
    NEARCUT_RETURN_IF_ERROR(File::open(path, O_RDONLY));
  }
  const std::uint64_t result_bytes = description.get_result_bytes();
  NEARCUT_ASSIGN_OR_RETURN(ArrayFile file, ArrayFile::open(path, result_bytes, result_bytes));
  return ResultSpool(description, std::move(file));
}

Status ResultSpool::write_buffer(const ResultBufferView& buffer) const {
  OutputChunks chunks = get_output_chunks(description_, buffer.header.variable_index);
  chunks.chunk_shape = chunks.array_shape;
  return visit_output_chunks(
      chunks, buffer, [&](const ResultIndices& /*position*/, std::span<const FileExtent> extents) {
        return file_.write_extents(get_variable_offset(buffer.header.variable_index), extents);
      });
}

Result<std::vector<double>> ResultSpool::read_values(std::size_t variable_index,
                                                     IndexRange cells) const {
  const ResultVariable& variable = description_.variables[variable_index];
  std::vector<double> values;
  NEARCUT_RETURN_IF_ERROR(visit_data_type(variable.type, [&]<typename T>(T) {
    std::vector<T> stored_values(cells.size());
    Status status =
        file_.get_file().read_at(get_variable_offset(variable_index) + cells.begin * sizeof(T),
                                 std::as_writable_bytes(std::span(stored_values)));
    values.assign(stored_values.begin(), stored_values.end());
    return status;
  }));
  if (variable.fill_value) {
    std::ranges::replace(values, static_cast<double>(*variable.fill_value),
                         std::numeric_limits<double>::quiet_NaN());
  }
  return values;
}

std::uint64_t ResultSpool::get_variable_offset(std::size_t variable_index) const {
  std::uint64_t offset = 0;
  for (const ResultVariable& variable : std::span(description_.variables).first(variable_index)) {
    offset += description_.get_cell_count() * get_element_bytes(variable.type);
  }
  return offset;
}

Result<std::unique_ptr<ResultWriter>> open_spooled_writer(const ResultDescription& description,
                                                          const std::filesystem::path& path,
                                                          WriterMode mode,
                                                          SpoolConverter convert_spool) {
  NEARCUT_ASSIGN_OR_RETURN(ResultSpool spool,
                           ResultSpool::open(description, path.string() + ".spool", mode));
  return std::make_unique<SpooledWriter>(std::move(spool), path, std::move(convert_spool));
}

}  // namespace nearcut
