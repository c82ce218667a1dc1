#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/query/query_stream.h"

namespace nearcut {

/// A query whose filter `track` or `points` has more positions than one request may have. Its
/// batches are ranges in time or latitude, so that together they read the data about once.
class PositionBatches {
 public:
  /// Returns nothing if the query needs no batches, or is malformed.
  [[nodiscard]] static std::optional<PositionBatches> divide_query(const std::string& query_text);

  /// Like stream_query(), but without a cursor. Holds the whole result in memory, and passes it to
  /// `consumer` in the given order of the positions.
  [[nodiscard]] Result<Json> stream_result(const Connection& connection,
                                           const QueryRequest& request, ResultConsumer& consumer,
                                           const std::function<bool()>& is_interrupted) const;

 private:
  struct Batch {
    /// The indices of its positions in the query.
    std::vector<std::int64_t> points;
    /// The members of the filter that have one element per position, as a JSON object.
    std::string positions_text;
  };

  /// The query without the members of Batch::positions_text.
  std::string query_text_;
  std::size_t filter_index_ = 0;
  std::int64_t point_count_ = 0;
  std::vector<Batch> batches_;
};

}  // namespace nearcut
