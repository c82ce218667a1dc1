#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/json.h"
#include "client/connection.h"
#include "output/point_columns.h"
#include "result/messages.h"

namespace nearcut {

struct DownloadProgress {
  /// Counts from 1; 0 means that the query is running.
  std::int64_t queue_position = 0;
  double completed_fraction = 0;
  std::uint64_t received_bytes = 0;
  /// 0 until the result has been described.
  std::uint64_t result_bytes = 0;
};

struct DownloadOptions {
  /// Its extension selects the format.
  std::filesystem::path output_path;
  /// For NetCDF and Zarr. A resumption keeps the choice of its query.
  bool is_output_compressed = false;
  /// Replaces NaN in NetCDF and Zarr, likewise.
  std::optional<std::int64_t> missing_value;
  /// For CSV, likewise. May be null.
  std::shared_ptr<const PointColumns> point_columns;
  /// As in QueryRequest.
  std::int64_t connection_count = kAutomaticConnectionCount;
  /// Is called for every frame, by one thread at a time.
  std::function<void(const DownloadProgress&)> report_progress = [](const DownloadProgress&) {};
  std::function<bool()> is_interrupted = [] { return false; };
};

/// Runs a query, writes its result, and returns its statistics. The output path changes only when
/// the result is complete and durable. After a crash, or an error that a later try may not
/// have, resume_download() continues the work; after any other error it fails. Call
/// mark_output_outdated() first, before anything else of the query can fail.
[[nodiscard]] Result<Json> download_query(const Connection& connection, std::string query_text,
                                          const DownloadOptions& options);

/// Returns ErrorCode::already_exists if the output is complete and there is nothing to continue.
[[nodiscard]] Result<Json> resume_download(const Connection& connection,
                                           const DownloadOptions& options);

}  // namespace nearcut
