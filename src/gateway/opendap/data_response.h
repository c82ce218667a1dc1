#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "gateway/gateway.h"
#include "gateway/opendap/array_spool.h"
#include "gateway/opendap/constraint.h"

namespace nearcut {

/// A query whose result is one array of a data response.
struct DapRead {
  std::string query_text;
  std::string dataset_uuid;
  std::uint64_t element_count = 0;
  /// The range of the array's values in the response.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  /// Occupies that range of the file once the query is accepted.
  std::unique_ptr<ArraySpool> spool;
};

/// The body of a DAP2 data response, in a file without a name. Result frames arrive in any order,
/// and DAP2 cannot report an error after its first byte, so all jobs end before it is sent.
struct DapResponse {
  File file;
  std::uint64_t body_bytes = 0;
  std::vector<DapRead> reads;
};

/// Returns the `body_bytes` of prepare_dap_response().
[[nodiscard]] Result<std::uint64_t> compute_dap_body_bytes(const Dataset& dataset,
                                                           const std::vector<DapArray>& arrays,
                                                           const HttpExchange& exchange);

/// Creates the response for `arrays` of `dataset` in `directory`, less the data variables' values.
[[nodiscard]] Result<DapResponse> prepare_dap_response(const Dataset& dataset,
                                                       const std::vector<DapArray>& arrays,
                                                       const std::filesystem::path& directory,
                                                       const HttpExchange& exchange);

/// Runs the reads of `response` in turn, as jobs of the user of `exchange`.
[[nodiscard]] tl::expected<void, QueryFailure> run_dap_reads(Gateway& gateway,
                                                             DapResponse& response,
                                                             HttpExchange& exchange);

/// Requires a successful run_dap_reads().
[[nodiscard]] Status send_dap_body(const DapResponse& response, const BodySink& sink);

}  // namespace nearcut
