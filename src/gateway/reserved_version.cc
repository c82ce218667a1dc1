#include "gateway/reserved_version.h"

#include <algorithm>
#include <numeric>

#include "executor/capacity.h"

namespace nearcut {
namespace {

/// A coordinate and its two bounds: in the dataset, and in its blobs or three copies of a handler.
constexpr std::size_t kLoadBytesPerAxisCell = 4 * (3 * sizeof(double));
/// Covers attributes, packings and extents, whose sizes a VersionRecord does not state.
constexpr std::size_t kLoadOverheadBytes = 4 * kMebibyte;

std::size_t estimate_load_bytes(const VersionRecord& record, std::int64_t time_index) {
  const std::int64_t cell_count =
      std::accumulate(record.shape().begin(), record.shape().end(), -time_index);
  return kLoadOverheadBytes + kLoadBytesPerAxisCell * cell_count;
}

}  // namespace

Result<std::shared_ptr<const Dataset>> load_reserved_version(
    VersionResolver& resolver, const VersionRecord& record, HttpExchange& exchange,
    const HandlerMemoryEstimator& estimate_handler_bytes, std::int64_t time_index) {
  const std::size_t pool_bytes = exchange.get_memory_limit_bytes();
  // With the whole pool, the dataset is the resolver's latest cache entry, which is overhead.
  const auto compute_required_bytes = [&](const std::shared_ptr<const Dataset>& dataset) {
    if (!dataset) {
      return std::min(estimate_load_bytes(record, time_index), pool_bytes);
    }
    const std::size_t handler_bytes = estimate_handler_bytes(*dataset);
    return std::max(handler_bytes,
                    std::min(handler_bytes + estimate_metadata_memory_bytes(*dataset), pool_bytes));
  };
  std::size_t reserved_bytes = 0;
  while (true) {
    std::shared_ptr<const Dataset> dataset = resolver.find_cached_version(record, time_index);
    if (!dataset && reserved_bytes >= compute_required_bytes(nullptr)) {
      NEARCUT_ASSIGN_OR_RETURN(dataset, resolver.load_version(record, time_index));
    }
    const std::size_t required_bytes = compute_required_bytes(dataset);
    if (std::min(required_bytes, pool_bytes) > reserved_bytes) {
      dataset.reset();
    }
    NEARCUT_RETURN_IF_ERROR(exchange.reserve_memory(required_bytes));
    if (dataset) {
      return dataset;
    }
    reserved_bytes = required_bytes;
  }
}

}  // namespace nearcut
