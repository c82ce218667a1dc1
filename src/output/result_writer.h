#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "output/point_columns.h"
#include "result/buffer_view.h"
#include "result/description.h"

namespace nearcut {

enum class OutputFormat : std::uint8_t { netcdf, zarr, csv, png, geotiff };

/// Returns the format for the extension of `path`, in any letter case.
[[nodiscard]] Result<OutputFormat> get_output_format(const std::filesystem::path& path);

/// Writes a result in bounded memory. Buffers may arrive in any order and may be written again. A
/// crash leaves every synced buffer intact.
class ResultWriter {
 public:
  virtual ~ResultWriter() = default;

  /// Requires check_result_buffer() to accept `buffer`. Thread-safe for disjoint buffers.
  [[nodiscard]] virtual Status write_buffer(const ResultBufferView& buffer) = 0;

  /// See ResultConsumer::get_file_offset(). Any result is correct, but a wrong one costs a copy.
  /// Thread-safe.
  [[nodiscard]] virtual std::uint64_t get_file_offset(const ResultBufferView& /*buffer*/) const {
    return 0;
  }

  /// Completes the output, after every buffer has been written.
  [[nodiscard]] virtual Status finish() { return {}; }

  /// Makes the effects of all earlier calls durable, except the output's own directory entry. May
  /// run concurrently with write_buffer().
  [[nodiscard]] virtual Status sync() = 0;
};

enum class WriterMode : std::uint8_t {
  /// Requires that the output does not exist.
  create,
  /// Continues after a writer of the same description that has been synced. Fails with
  /// ErrorCode::not_found if its files are missing.
  resume,
};

/// Opens a writer of `path`, which is a directory for Zarr. The writer may leave scratch files next
/// to it, so `path` belongs in a temporary directory. Returns ErrorCode::invalid_argument if
/// `format` cannot represent the result. finish() uses up to `max_thread_count` threads.
/// `point_columns` must outlive the writer.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_result_writer(
    OutputFormat format, const ResultDescription& description, const std::filesystem::path& path,
    WriterMode mode, std::int64_t max_thread_count = 1,
    const PointColumns* point_columns = nullptr);

/// The same for a compressed output. Requires `format` to be NetCDF or Zarr.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_compressing_writer(
    OutputFormat format, const ResultDescription& description, const std::filesystem::path& path,
    WriterMode mode, std::int64_t max_thread_count);

}  // namespace nearcut
