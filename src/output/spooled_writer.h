#pragma once

#include <functional>
#include <span>
#include <vector>

#include "memory/block_pool.h"
#include "output/array_file.h"
#include "output/result_writer.h"

namespace nearcut {

/// A scratch file that holds each variable of a result in chunks, so that a buffer takes few
/// writes.
class ResultSpool {
 public:
  [[nodiscard]] static Result<ResultSpool> open(const ResultDescription& description,
                                                const std::filesystem::path& path, WriterMode mode);

  [[nodiscard]] Status write_buffer(const ResultBufferView& buffer) const;
  [[nodiscard]] Status sync() const { return file_.sync(); }

  /// Returns the values of `cells`, which are row-major indices, with NaN for missing ones.
  template <typename Number = double>
  [[nodiscard]] Result<std::vector<Number>> read_values(std::size_t variable_index,
                                                        IndexRange cells) const;

  /// Cells outside the array hold 0.
  [[nodiscard]] Result<Block> read_chunk(std::size_t variable_index,
                                         std::int64_t chunk_index) const;

  [[nodiscard]] const ResultDescription& get_description() const { return description_; }

 private:
  ResultSpool(ResultDescription description, ArrayFile file, File input_file)
      : description_(std::move(description)),
        file_(std::move(file)),
        input_file_(std::move(input_file)) {}

  ResultDescription description_;
  ArrayFile file_;
  /// The same file with read-ahead, which ArrayFile disables.
  File input_file_;
};

/// Writes a complete result to `path`, which does not exist. Syncs the contents of a directory.
using SpoolConverter =
    std::function<Status(const ResultSpool& spool, const std::filesystem::path& path)>;

/// Opens a writer of a sequential or compressed format: it collects buffers in a spool, and
/// converts that at the end.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_spooled_writer(
    const ResultDescription& description, const std::filesystem::path& path, WriterMode mode,
    SpoolConverter convert_spool);

}  // namespace nearcut
