#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/file.h"
#include "output/point_columns.h"
#include "result/messages.h"

namespace nearcut {

/// All that a resumption needs.
struct OutputRequest : QueryRequest {
  bool is_output_compressed = false;
  std::optional<std::int64_t> missing_value;
  /// Null unless the output has such columns.
  std::shared_ptr<const PointColumns> point_columns;
};

[[nodiscard]] std::filesystem::path get_partial_directory(const std::filesystem::path& output_path);

/// The directory "OUTPUT.nearcut-partial", which holds an incomplete output and the request that
/// continues it. The object holds a lock on it. Its destructor removes the directory unless that
/// holds a request.
class PartialOutput {
 public:
  /// Creates the directory if necessary. Returns ErrorCode::failed_precondition if another process
  /// holds the lock.
  [[nodiscard]] static Result<PartialOutput> open(const std::filesystem::path& output_path);
  PartialOutput(PartialOutput&&) = default;
  ~PartialOutput();

  /// Returns the path of the output until commit_output().
  [[nodiscard]] std::filesystem::path get_staged_path() const;

  [[nodiscard]] bool has_request() const;
  [[nodiscard]] Result<OutputRequest> read_request() const;

  /// Discards the contents of the directory and stores `request`, whose cursor has no buffers.
  /// With a cursor, the request is durable, so a resumption reads the versions that it pins.
  [[nodiscard]] Status begin_request(const OutputRequest& request) const;

  /// Stores `request` durably. Requires the buffers in its cursor to be durable.
  [[nodiscard]] Status write_checkpoint(const OutputRequest& request) const;

  [[nodiscard]] Status discard_request() const;

  /// Gives the staged output its final name durably, replacing any earlier output.
  [[nodiscard]] Status commit_output() const;

 private:
  PartialOutput(std::filesystem::path output_path, std::filesystem::path directory, File lock_file)
      : output_path_(std::move(output_path)),
        directory_(std::move(directory)),
        lock_file_(std::move(lock_file)) {}

  /// Removes everything but the lock file and the request.
  [[nodiscard]] Status clear_directory() const;
  /// Replaces the Zarr store at the output's path with the staged one.
  [[nodiscard]] Status replace_store() const;
  [[nodiscard]] Status restore_replaced_output() const;

  std::filesystem::path output_path_;
  std::filesystem::path directory_;
  std::optional<File> lock_file_;
};

/// Returns whether the partial output, which another process may be writing, is that of `request`.
[[nodiscard]] bool has_stored_query(const std::filesystem::path& output_path,
                                    const OutputRequest& request);

}  // namespace nearcut
