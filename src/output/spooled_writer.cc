#include "output/spooled_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <limits>

#include "output/output_chunks.h"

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
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);  // An interrupted conversion has left it.
    NEARCUT_RETURN_IF_ERROR(convert_spool_(spool_, path_));
    NEARCUT_ASSIGN_OR_RETURN(output_file_, File::open(path_, O_RDONLY));
    return {};
  }

  Status sync() override { return output_file_ ? output_file_->sync() : spool_.sync(); }

 private:
  ResultSpool spool_;
  std::filesystem::path path_;
  SpoolConverter convert_spool_;
  std::optional<File> output_file_;
};

/// Returns the offset of a variable's chunks, or the spool's size for the count of variables.
std::uint64_t get_variable_offset(const ResultDescription& description,
                                  std::size_t variable_index) {
  std::uint64_t offset = 0;
  for (const ResultVariable& variable : std::span(description.variables).first(variable_index)) {
    offset += get_element_bytes(variable.type);
  }
  for (const ResultAxis& axis : description.axes) {
    offset *= round_up(axis.size(), axis.chunk_size);
  }
  return offset;
}

/// Maps the row-major `cells` to ranges of elements of the concatenated chunks.
std::vector<IndexRange> locate_cells(const OutputChunks& chunks, IndexRange cells) {
  const ResultIndices& shape = chunks.chunk_shape;
  std::vector<IndexRange> ranges;
  while (!cells.empty()) {
    ResultIndices position{};
    std::int64_t index_in_chunk = 0;
    std::int64_t chunk_cell_count = 1;
    std::int64_t remainder = cells.begin;
    for (std::size_t axis = kResultAxisCount; axis-- > 0;) {
      const std::int64_t index = remainder % chunks.array_shape[axis];
      remainder /= chunks.array_shape[axis];
      position[axis] = index / shape[axis];
      index_in_chunk += index % shape[axis] * chunk_cell_count;
      chunk_cell_count *= shape[axis];
    }
    const std::int64_t begin = chunks.get_chunk_index(position) * chunk_cell_count + index_in_chunk;
    const std::int64_t column = cells.begin % chunks.array_shape[kLonAxis];
    const std::int64_t count = std::min({cells.size(), chunks.array_shape[kLonAxis] - column,
                                         shape[kLonAxis] - column % shape[kLonAxis]});
    if (ranges.empty() || ranges.back().end != begin) {
      ranges.push_back({begin, begin});
    }
    ranges.back().end += count;
    cells.begin += count;
  }
  return ranges;
}

}  // namespace

Result<ResultSpool> ResultSpool::open(const ResultDescription& description,
                                      const std::filesystem::path& path, WriterMode mode) {
  if (mode == WriterMode::resume) {
    NEARCUT_RETURN_IF_ERROR(File::open(path, O_RDONLY));
  }
  const std::uint64_t file_bytes = get_variable_offset(description, description.variables.size());
  // The spool is read back, so its writes go through the page cache whatever its size.
  NEARCUT_ASSIGN_OR_RETURN(ArrayFile file, ArrayFile::open(path, file_bytes, /*result_bytes=*/0));
  NEARCUT_ASSIGN_OR_RETURN(File input_file, File::open(path, O_RDONLY));
  return ResultSpool(description, std::move(file), std::move(input_file));
}

Status ResultSpool::write_buffer(const ResultBufferView& buffer) const {
  const OutputChunks chunks = get_output_chunks(description_, buffer.header.variable_index);
  const std::uint64_t offset = get_variable_offset(description_, buffer.header.variable_index);
  return visit_output_chunks(
      chunks, buffer, [&](const ResultIndices& position, std::span<const FileExtent> extents) {
        return file_.write_extents(
            offset + chunks.get_chunk_index(position) * chunks.get_chunk_bytes(), extents);
      });
}

Result<Block> ResultSpool::read_chunk(std::size_t variable_index, std::int64_t chunk_index) const {
  Block chunk(get_output_chunks(description_, variable_index).get_chunk_bytes());
  NEARCUT_RETURN_IF_ERROR(input_file_.read_at(
      get_variable_offset(description_, variable_index) + chunk_index * chunk.size(),
      chunk.get_bytes()));
  return chunk;
}

template <typename Number>
Result<std::vector<Number>> ResultSpool::read_values(std::size_t variable_index,
                                                     IndexRange cells) const {
  const ResultVariable& variable = description_.variables[variable_index];
  std::vector<Number> values(cells.size());
  NEARCUT_RETURN_IF_ERROR(visit_data_type(variable.type, [&]<typename T>(T) -> Status {
    std::vector<T> stored_values(cells.size());
    const std::uint64_t offset = get_variable_offset(description_, variable_index);
    std::span<T> destination = stored_values;
    for (const IndexRange range :
         locate_cells(get_output_chunks(description_, variable_index), cells)) {
      NEARCUT_RETURN_IF_ERROR(
          input_file_.read_at(offset + range.begin * sizeof(T),
                              std::as_writable_bytes(destination.first(range.size()))));
      destination = destination.subspan(range.size());
    }
    std::ranges::transform(stored_values, values.begin(), [&](T value) {
      return value == variable.fill_value ? std::numeric_limits<Number>::quiet_NaN()
                                          : static_cast<Number>(value);
    });
    return {};
  }));
  return values;
}

template Result<std::vector<double>> ResultSpool::read_values(std::size_t, IndexRange) const;
template Result<std::vector<long double>> ResultSpool::read_values(std::size_t, IndexRange) const;

Result<std::unique_ptr<ResultWriter>> open_spooled_writer(const ResultDescription& description,
                                                          const std::filesystem::path& path,
                                                          WriterMode mode,
                                                          SpoolConverter convert_spool) {
  NEARCUT_ASSIGN_OR_RETURN(ResultSpool spool,
                           ResultSpool::open(description, path.string() + ".chunks", mode));
  return std::make_unique<SpooledWriter>(std::move(spool), path, std::move(convert_spool));
}

}  // namespace nearcut
