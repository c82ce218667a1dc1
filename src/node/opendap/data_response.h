#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/file.h"
#include "node/opendap/constraint.h"
#include "node/query/gateway.h"

namespace nearcut {

/// A query whose result is one array of a data response.
struct DapRead {
  std::string query_text;
  std::string dataset_uuid;
  std::uint64_t element_count = 0;
  /// The position of the array's first value in the response.
  std::uint64_t file_offset = 0;
};

/// The body of a DAP2 data response, in a file without a name. Result frames arrive in any order,
/// and DAP2 cannot report an error after its first byte, so the body is complete before it is sent.
struct DapResponse {
  Reservation disk_reservation;
  File file;
  /// The arrays that `file` still lacks.
  std::vector<DapRead> reads;
};

/// Creates the response for `arrays` of `dataset` in `directory`, less the data variables' values.
[[nodiscard]] Result<DapResponse> prepare_dap_response(const Dataset& dataset,
                                                       const std::vector<DapArray>& arrays,
                                                       const std::filesystem::path& directory,
                                                       MemoryBudget& disk_budget);

/// Runs the reads of `response` in turn, as jobs of the user of `exchange`.
[[nodiscard]] tl::expected<void, QueryFailure> run_dap_reads(Gateway& gateway,
                                                             const DapResponse& response,
                                                             const HttpExchange& exchange);

}  // namespace nearcut
