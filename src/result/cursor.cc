#include "result/cursor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "result/json_document.h"

namespace nearcut {
namespace {

constexpr int kCursorVersion = 1;
/// Earlier clients would take its ranks for segment ids.
constexpr int kPartitionedCursorVersion = 2;

std::int64_t get_rank(const Cursor& cursor, std::int64_t segment_id) {
  const auto& layout = cursor.partitions;
  return layout && segment_id >= 0 && segment_id < layout->get_segment_count()
             ? layout->get_rank(segment_id)
             : segment_id;
}

/// Requires `index` to be in none of `ranges`.
void insert_index(std::vector<IndexRange>& ranges, std::int64_t index) {
  const auto range = std::ranges::lower_bound(ranges, index, {}, &IndexRange::end);
  if (range == ranges.end() || range->begin > index + 1) {
    ranges.insert(range, {index, index + 1});
  } else if (range->begin == index + 1) {
    range->begin = index;
  } else if (const auto next = range + 1; next != ranges.end() && next->begin == index + 1) {
    range->end = next->end;
    ranges.erase(next);
  } else {
    range->end = index + 1;
  }
}

/// Returns whether `value` is an integer from 0 to `inclusive_max`.
bool is_count(const Json& value, std::uint64_t inclusive_max = INT64_MAX) {
  // A negative value converts to one above INT64_MAX.
  return value.is_number_integer() && value.get<std::uint64_t>() <= inclusive_max;
}

bool contains_only_counts(const Json& container) {
  return std::all_of(container.begin(), container.end(),
                     [](const Json& value) { return is_count(value); });
}

bool is_table_of_counts(const Json& table, std::size_t column_count) {
  return table.is_array() && std::all_of(table.begin(), table.end(), [&](const Json& row) {
           return row.is_array() && row.size() == column_count && contains_only_counts(row);
         });
}

Status check_cursor_numbers(const Json& document) {
  const Json& partial_segments = document.at("partial_segments");
  const auto has_valid_hash = [](const Json& row) { return is_count(row[2], UINT32_MAX); };
  for (const auto& [is_valid, requirement] :
       {std::pair(is_count(document.at("result_bytes")), "'result_bytes' must be a count"),
        std::pair(contains_only_counts(document.at("pinned_versions")),
                  "'pinned_versions' must map names to versions"),
        std::pair(is_table_of_counts(document.at("complete_segments"), 2),
                  "'complete_segments' must be a list of [begin, end]"),
        std::pair(
            is_table_of_counts(partial_segments, 3) &&
                std::all_of(partial_segments.begin(), partial_segments.end(), has_valid_hash),
            "'partial_segments' must be a list of [segment_id, buffer_count, 32-bit hash]")}) {
    if (!is_valid) {
      return make_error(ErrorCode::invalid_argument,
                        "the cursor's {}; each number is an integer from 0 to {}", requirement,
                        INT64_MAX);
    }
  }
  return {};
}

Result<PartitionLayout> parse_partition_layout(const Json& object) {
  const Json& time_tile_count = object.at("time_tile_count");
  if (is_count(time_tile_count) && contains_only_counts(object.at("tile_edges"))) {
    PartitionLayout layout{time_tile_count, object.at("tile_edges"),
                           object.at("is_time_innermost")};
    const std::vector<std::int64_t>& edges = layout.tile_edges;
    if (layout.time_tile_count > 0 && edges.size() >= 2 && edges.size() <= kMaxPartitionCount + 1 &&
        edges.front() == 0 &&
        std::ranges::adjacent_find(edges, std::greater_equal()) == edges.end() &&
        edges.back() <= INT64_MAX / layout.time_tile_count) {
      return layout;
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "the cursor's 'partitions' must have a positive 'time_tile_count' and 2 to {} "
                    "'tile_edges' that ascend from 0",
                    kMaxPartitionCount + 1);
}

Result<Cursor> convert_json_to_cursor(const Json& document) {
  const Json& version = document.at("version");
  if (version != kCursorVersion && version != kPartitionedCursorVersion) {
    return make_error(ErrorCode::invalid_argument, "the cursor has version={}; expected {} or {}",
                      format_json(version), kCursorVersion, kPartitionedCursorVersion);
  }
  NEARCUT_RETURN_IF_ERROR(check_cursor_numbers(document));
  Cursor cursor;
  if (version == kPartitionedCursorVersion) {
    NEARCUT_ASSIGN_OR_RETURN(cursor.partitions, parse_partition_layout(document.at("partitions")));
  }
  document.at("computation_id").get_to(cursor.computation_id);
  document.at("pinned_versions").get_to(cursor.pinned_versions);
  document.at("result_bytes").get_to(cursor.result_bytes);
  std::int64_t previous_end = -1;
  for (const Json& element : document.at("complete_segments")) {
    const IndexRange range{element.at(0), element.at(1)};
    if (range.empty() || range.begin <= previous_end) {
      return make_error(ErrorCode::invalid_argument,
                        "the cursor's segment range [{}, {}) is empty or out of order", range.begin,
                        range.end);
    }
    cursor.complete_segments.push_back(range);
    previous_end = range.end;
  }
  for (const Json& element : document.at("partial_segments")) {
    const std::int64_t segment_id = element.at(0);
    const SegmentPrefix prefix{element.at(1), element.at(2)};
    if (segment_id < 0 || prefix.buffer_count <= 0 || cursor.is_segment_complete(segment_id) ||
        !cursor.partial_segments.emplace(segment_id, prefix).second) {
      return make_error(ErrorCode::invalid_argument,
                        "the cursor's partial segment is invalid: segment_id={}, buffer_count={}",
                        segment_id, prefix.buffer_count);
    }
  }
  return cursor;
}

}  // namespace

void SegmentPrefix::add_buffer(std::uint32_t checksum) {
  hash = compute_crc32c(std::as_bytes(std::span(&checksum, 1)), hash);
  ++buffer_count;
}

bool Cursor::is_segment_complete(std::int64_t segment_id) const {
  const std::int64_t rank = get_rank(*this, segment_id);
  const auto range = std::ranges::upper_bound(complete_segments, rank, {}, &IndexRange::end);
  return range != complete_segments.end() && range->contains(rank);
}

std::int64_t Cursor::get_complete_segment_count(IndexRange ranks) const {
  std::int64_t segment_count = 0;
  for (auto range = std::ranges::upper_bound(complete_segments, ranks.begin, {}, &IndexRange::end);
       range != complete_segments.end() && range->begin < ranks.end; ++range) {
    segment_count += intersect_ranges(*range, ranks).size();
  }
  return segment_count;
}

std::int64_t Cursor::count_missing_segments(std::int64_t partition_index) const {
  const IndexRange ranks = partitions->get_ranks(partition_index);
  return ranks.size() - get_complete_segment_count(ranks);
}

void Cursor::set_partitions(PartitionLayout layout) {
  std::vector<IndexRange> ranks;
  for (std::int64_t rank = 0; !complete_segments.empty() && rank < layout.get_segment_count();
       ++rank) {
    if (is_segment_complete(layout.get_segment_id(rank))) {
      insert_index(ranks, rank);
    }
  }
  complete_segments = std::move(ranks);
  partitions = std::move(layout);
}

Status Cursor::add_buffer(const ResultBufferHeader& header, std::uint32_t checksum,
                          std::size_t value_bytes) {
  const auto entry = partial_segments.find(header.segment_id);
  SegmentPrefix prefix = entry == partial_segments.end() ? SegmentPrefix{} : entry->second;
  if (is_segment_complete(header.segment_id) || header.sequence_number != prefix.buffer_count ||
      header.sequence_number >= header.buffer_count) {
    return make_error(ErrorCode::data_loss,
                      "result buffer is repeated or out of order: segment_id={}, "
                      "sequence_number={}, buffer_count={}",
                      header.segment_id, header.sequence_number, header.buffer_count);
  }
  prefix.add_buffer(checksum);
  result_bytes += value_bytes;
  if (prefix.buffer_count == header.buffer_count) {
    partial_segments.erase(header.segment_id);
    insert_index(complete_segments, get_rank(*this, header.segment_id));
  } else {
    partial_segments[header.segment_id] = prefix;
  }
  return {};
}

Json convert_cursor_to_json(const Cursor& cursor) {
  Json complete_segments = Json::array();
  for (const IndexRange& range : cursor.complete_segments) {
    complete_segments.push_back({range.begin, range.end});
  }
  Json partial_segments = Json::array();
  for (const auto& [segment_id, prefix] : cursor.partial_segments) {
    partial_segments.push_back({segment_id, prefix.buffer_count, prefix.hash});
  }
  Json document = {{"version", cursor.partitions ? kPartitionedCursorVersion : kCursorVersion},
                   {"computation_id", cursor.computation_id},
                   {"pinned_versions", cursor.pinned_versions},
                   {"complete_segments", std::move(complete_segments)},
                   {"partial_segments", std::move(partial_segments)},
                   {"result_bytes", cursor.result_bytes}};
  if (const auto& layout = cursor.partitions) {
    document["partitions"] = {{"time_tile_count", layout->time_tile_count},
                              {"tile_edges", layout->tile_edges},
                              {"is_time_innermost", layout->is_time_innermost}};
  }
  return document;
}

Result<Cursor> parse_cursor(const Json& document) {
  return convert_json_document(document, "the cursor", ErrorCode::invalid_argument,
                               convert_json_to_cursor);
}

}  // namespace nearcut
