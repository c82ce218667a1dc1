#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"
#include "grid/dataset.h"

namespace nearcut {

/// The limit of one request to POST /v1/datasets/NAME/compare-steps.
inline constexpr std::int64_t kMaxComparedDigestCount = 2048;

/// Returns the query from whose result the digests of stored steps derive. `selection` must have
/// the members "version", "variables" and "time".
[[nodiscard]] std::string format_digest_query(const std::string& dataset_name,
                                              const Json& selection);

/// Describes how the values of a source or of a query result are compared.
struct ValueDecoding {
  Packing packing;
  /// The fill value of a query result, which `packing` might round.
  std::optional<std::int64_t> fill_value;
  /// True if queries return the variable as integers.
  bool is_integer = false;
};

/// For each variable and step, the sum of the hashes of the valid cells, which does not depend on
/// the shapes or the order of the regions in which they arrive. Thread-safe.
class StepDigests {
 public:
  StepDigests(std::size_t variable_count, IndexRange time, std::int64_t lat_size,
              std::int64_t lon_size)
      : time_(time),
        lat_size_(lat_size),
        lon_size_(lon_size),
        digests_(variable_count * time.size()) {}

  std::atomic<std::uint64_t>& get_digest(std::size_t variable_index, std::int64_t time_index) {
    return digests_[variable_index * time_.size() + time_index - time_.begin];
  }

  void add_cells(std::size_t variable_index, DataType type, const ValueDecoding& decoding,
                 const Region& region, ByteSpan values);

 private:
  const IndexRange time_;
  const std::int64_t lat_size_;
  const std::int64_t lon_size_;
  std::vector<std::atomic<std::uint64_t>> digests_;
};

}  // namespace nearcut
