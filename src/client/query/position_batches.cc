#include "client/query/position_batches.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/base64.h"
#include "base/text.h"
#include "grid/calendar.h"
#include "result/chunk_sizes.h"
#include "result/statistics.h"

namespace nearcut {
namespace {

/// The limits of one request, and a size of its positions that leaves room for the rest.
constexpr std::int64_t kMaxPointCount = 100000;
constexpr std::size_t kMaxQueryBytes = 4 * kMebibyte;
constexpr std::int64_t kMaxPositionBytes = 3200 * kKibibyte;
constexpr std::uint64_t kMaxResultBytes = 8 * kGibibyte;
constexpr std::size_t kConcurrentBatchCount = 3;
constexpr std::int64_t kPointsPerBuffer = 65536;

/// A member of the filter with one element per position: dates, or the words of a packed array.
struct PositionArray {
  std::string key;
  std::string type_name = "float64";
  std::vector<std::uint64_t> words;
  std::vector<std::string> dates;

  [[nodiscard]] std::int64_t size() const { return std::ssize(words) + std::ssize(dates); }

  [[nodiscard]] double get_sort_key(std::int64_t point) const {
    if (!dates.empty()) {
      return parse_time_period(Calendar::all_leap, dates[point])
          .value_or(TimePeriod())
          .inclusive_min;
    }
    const double value = type_name == "float64"
                             ? std::bit_cast<double>(words[point])
                             : static_cast<double>(std::bit_cast<std::int64_t>(words[point]));
    return std::isnan(value) ? 0 : value;
  }

  [[nodiscard]] Json select_points(std::span<const std::int64_t> points) const {
    const auto select = [&](const auto& values) {
      std::decay_t<decltype(values)> selected;
      selected.reserve(points.size());
      for (const std::int64_t point : points) {
        selected.push_back(values[point]);
      }
      return selected;
    };
    if (!dates.empty()) {
      return select(dates);
    }
    const std::vector<std::uint64_t> selected = select(words);
    return {{"dtype", type_name},
            {"base64", encode_base64(as_string_view(std::as_bytes(std::span(selected))))}};
  }
};

/// Returns an empty array for a malformed `member`.
PositionArray read_position_array(const std::string& key, const Json& member) {
  PositionArray array{key};
  if (member.is_object()) {
    JsonObjectReader reader(member, key);
    array.type_name = reader.get_required<std::string>("dtype");
    const std::string bytes =
        decode_base64(reader.get_required<std::string>("base64")).value_or("");
    if (reader.check_members() && bytes.size() % sizeof(std::uint64_t) == 0) {
      array.words.resize(bytes.size() / sizeof(std::uint64_t));
      std::ranges::copy(as_byte_span(bytes),
                        std::as_writable_bytes(std::span(array.words)).begin());
    }
  } else if (member.is_array() && key == "time" && std::ranges::all_of(member, &Json::is_string)) {
    member.get_to(array.dates);
  } else if (member.is_array() && key != "time" && std::ranges::all_of(member, &Json::is_number)) {
    for (const Json& number : member) {
      array.words.push_back(std::bit_cast<std::uint64_t>(number.get<double>()));
    }
  }
  return array;
}

bool has_positions(const Json& filter) {
  const std::string name = to_lower_case(
      trim_whitespace(JsonObjectReader(filter, "filter").get_required<std::string>("name")));
  return name == "track" || name == "points";
}

/// The values of one batch, in row-major order.
struct BatchResult final : ResultConsumer {
  Status accept_description(const ResultDescription& received) override {
    if (received.get_result_bytes() > max_bytes) {
      return make_error(ErrorCode::invalid_argument,
                        "the result of more than {} positions is held in memory, and may have at "
                        "most {}; divide the positions or the period",
                        kMaxPointCount, format_byte_size(kMaxResultBytes));
    }
    description = received;
    values.resize(description.variables.size());
    for (std::size_t index = 0; index < values.size(); ++index) {
      values[index].resize(description.get_cell_count() *
                           get_element_bytes(description.variables[index].type));
    }
    return {};
  }

  Status accept_progress(const QueryProgress&) override { return {}; }

  Status accept_buffer(const ResultBufferView& buffer, Block) override {
    const auto& axes = description.axes;
    const Region& region = buffer.header.region;
    const std::size_t row_bytes = buffer.values.size() / (region.time.size() * region.lat.size());
    const std::byte* row = buffer.values.data();
    for (std::int64_t step = region.time.begin; step < region.time.end; ++step, row += row_bytes) {
      const std::int64_t cell =
          (step * axes[kLevelAxis].size() + region.level_index) * axes[kLonAxis].size() +
          region.lon.begin;
      std::memcpy(&values[buffer.header.variable_index][cell * row_bytes / region.lon.size()], row,
                  row_bytes);
    }
    return {};
  }

  std::uint64_t max_bytes = 0;
  ResultDescription description;
  std::vector<std::vector<std::byte>> values;
  Json statistics;
  /// Why no position of the batch matches, if that is so.
  Status match_status;
};

Status check_batch(const ResultDescription& batch, std::int64_t point_count,
                   const ResultDescription& first_batch) {
  if (batch.axes[kLonAxis].name != "point" || batch.axes[kLonAxis].size() != point_count) {
    return make_error(ErrorCode::invalid_argument,
                      "with more than {} positions, the result must keep the dimension 'point'",
                      kMaxPointCount);
  }
  if (batch.origin.pinned_versions != first_batch.origin.pinned_versions ||
      batch.origin.dataset_uuid != first_batch.origin.dataset_uuid) {
    return make_error(ErrorCode::failed_precondition,
                      "a dataset or a filter changed between two batches of the positions; run "
                      "the query again");
  }
  return {};
}

/// The results of all batches, in the given order of the positions.
class JoinedResult {
 public:
  JoinedResult(ResultDescription first_batch, std::int64_t point_count, const std::string& query)
      : description_(std::move(first_batch)), point_count_(point_count) {
    description_.attributes["nearcut_query"] = description_.origin.query_text = query;
    description_.axes[kTimeAxis].edges = {0, description_.axes[kTimeAxis].size()};
    std::vector<std::int64_t>& edges = description_.axes[kLonAxis].edges = {0};
    while (edges.back() < point_count_) {
      edges.push_back(std::min(edges.back() + kPointsPerBuffer, point_count_));
    }
    choose_chunk_sizes(description_.axes);
    for (ResultCoordinate& coordinate : description_.coordinates) {
      if (coordinate.axis_index == kLonAxis) {
        coordinate.values.resize(point_count_);
      }
    }
    for (const ResultVariable& variable : description_.variables) {
      values_.emplace_back(description_.get_cell_count() * get_element_bytes(variable.type));
    }
  }

  [[nodiscard]] const ResultDescription& get_description() const { return description_; }

  void add_batch(const BatchResult& batch, std::span<const std::int64_t> points) {
    for (std::size_t index = 0; index < description_.coordinates.size(); ++index) {
      ResultCoordinate& coordinate = description_.coordinates[index];
      const bool is_index = coordinate.variable.name == "point";
      for (std::size_t x = 0; x < points.size() && coordinate.axis_index == kLonAxis; ++x) {
        coordinate.values[points[x]] = is_index ? static_cast<double>(points[x])
                                                : batch.description.coordinates[index].values[x];
      }
    }
    for (std::size_t index = 0; index < values_.size(); ++index) {
      const std::size_t element_bytes = get_element_bytes(description_.variables[index].type);
      const std::byte* source = batch.values[index].data();
      for (std::int64_t row = 0; row < description_.get_cell_count() / point_count_; ++row) {
        for (const std::int64_t point : points) {
          std::memcpy(&values_[index][(row * point_count_ + point) * element_bytes], source,
                      element_bytes);
          source += element_bytes;
        }
      }
    }
  }

  Status write_buffers(ResultConsumer& consumer) const {
    for (std::int64_t segment_id = 0; segment_id < description_.get_segment_count(); ++segment_id) {
      const Region region = description_.get_segment_region(segment_id);
      const std::int64_t buffer_count = region.time.size() * std::ssize(values_);
      for (std::int64_t index = 0; index < buffer_count; ++index) {
        const auto [step, variable] = std::div(index, std::ssize(values_));
        const std::int64_t row = step * description_.axes[kLevelAxis].size() + region.level_index;
        const std::size_t element_bytes = get_element_bytes(description_.variables[variable].type);
        Block values =
            copy_to_block(std::span(values_[variable])
                              .subspan((row * point_count_ + region.lon.begin) * element_bytes,
                                       region.lon.size() * element_bytes));
        ResultBufferView buffer{{segment_id, index, buffer_count, variable, region},
                                values.get_bytes()};
        buffer.header.region.time = {step, step + 1};
        NEARCUT_RETURN_IF_ERROR(consumer.accept_buffer(buffer, std::move(values)));
      }
    }
    return {};
  }

 private:
  ResultDescription description_;
  std::int64_t point_count_;
  std::vector<std::vector<std::byte>> values_;
};

}  // namespace

std::optional<PositionBatches> PositionBatches::divide_query(const std::string& query_text) {
  if (std::ssize(query_text) <= 2 * kMaxPointCount) {
    return std::nullopt;
  }
  Json query = parse_json(query_text, "the query").value_or(Json());
  if (!query.contains("filters") || !query["filters"].is_array()) {
    return std::nullopt;
  }
  Json& filters = query["filters"];
  const auto filter = std::find_if(filters.begin(), filters.end(), has_positions);
  if (filter == filters.end()) {
    return std::nullopt;
  }
  std::vector<PositionArray> arrays;
  std::int64_t position_bytes = 0;
  for (const char* key : {"time", "lat", "lon", "level"}) {
    PositionArray array = read_position_array(key, filter->contains(key) ? (*filter)[key] : Json());
    if (array.size() > 1) {
      filter->erase(key);
      position_bytes += std::ssize(array.words) * 32 / 3;
      // Dates of one period may be longer than the others.
      position_bytes +=
          array.dates.empty()
              ? 0
              : array.size() *
                    (std::ssize(std::ranges::max(array.dates, {}, &std::string::size)) + 3);
      arrays.push_back(std::move(array));
    }
  }
  if (arrays.empty() ||
      (arrays[0].size() <= kMaxPointCount && query_text.size() <= kMaxQueryBytes) ||
      std::ranges::count(arrays, arrays[0].size(), &PositionArray::size) != std::ssize(arrays)) {
    return std::nullopt;
  }
  PositionBatches result;
  result.query_text_ = format_json(query);
  result.filter_index_ = filter - filters.begin();
  const std::int64_t point_count = result.point_count_ = arrays[0].size();
  std::vector<std::pair<double, std::int64_t>> order(point_count);
  for (std::int64_t point = 0; point < point_count; ++point) {
    order[point] = {arrays[0].get_sort_key(point), point};
  }
  std::ranges::sort(order);
  const std::int64_t batch_count =
      std::clamp(divide_rounding_up(position_bytes, kMaxPositionBytes),
                 divide_rounding_up(point_count, kMaxPointCount), point_count);
  for (std::int64_t index = 0; index < batch_count; ++index) {
    Batch& batch = result.batches_.emplace_back();
    for (std::int64_t rank = point_count * index / batch_count;
         rank < point_count * (index + 1) / batch_count; ++rank) {
      batch.points.push_back(order[rank].second);
    }
    Json members;
    for (const PositionArray& array : arrays) {
      members[array.key] = array.select_points(batch.points);
    }
    batch.positions_text = format_json(members);
  }
  return result;
}

Result<Json> PositionBatches::stream_result(const Connection& connection,
                                            const QueryRequest& request, ResultConsumer& consumer,
                                            const std::function<bool()>& is_interrupted) const {
  std::atomic<bool> has_failed = false;
  const auto run_batch = [&](std::size_t index, Json query) -> Result<BatchResult> {
    Json& filter = query["filters"][filter_index_];
    filter.update(Json::parse(batches_[index].positions_text));
    BatchResult result;
    result.max_bytes = kMaxResultBytes / batches_.size();
    const auto run_query = [&] {
      QueryRequest batch_request{
          .query_text = format_json(query),
          .job_id = index == 0 && result.match_status ? request.job_id : generate_job_id(),
          .connection_count = request.connection_count};
      return stream_query(connection, batch_request, result,
                          [&] { return has_failed || is_interrupted(); });
    };
    Result<Json> statistics = run_query();
    if (!statistics && statistics.error().message.starts_with("empty selection")) {
      result.match_status = tl::make_unexpected(statistics.error());
      filter["allow_empty"] = true;
      statistics = run_query();
    }
    NEARCUT_ASSIGN_OR_RETURN(result.statistics, std::move(statistics));
    return result;
  };
  Json query = Json::parse(query_text_);
  std::optional<JoinedResult> joined;
  Json statistics;
  Status match_status;
  std::deque<std::future<Result<BatchResult>>> running;
  for (std::size_t index = 0; index < batches_.size(); ++index, running.pop_front()) {
    // The first batch runs alone, and selects the version for the others.
    while (index + running.size() < batches_.size() &&
           running.size() < (joined ? kConcurrentBatchCount : 1)) {
      running.push_back(std::async(std::launch::async, run_batch, index + running.size(), query));
    }
    const std::span<const std::int64_t> points = batches_[index].points;
    const Result<BatchResult> batch = running.front().get();
    const Status status = batch.and_then([&](const BatchResult& result) {
      return check_batch(result.description, std::ssize(points),
                         joined ? joined->get_description() : result.description);
    });
    has_failed = !status;
    NEARCUT_RETURN_IF_ERROR(status);
    if (!joined) {
      joined.emplace(batch->description, point_count_, query_text_);
      query["version"] = batch->description.origin.dataset_version;
    }
    joined->add_batch(*batch, points);
    add_statistics(statistics, batch->statistics);
    match_status = index == 0 || batch->match_status ? batch->match_status : match_status;
    NEARCUT_RETURN_IF_ERROR(
        consumer.accept_progress({.completed_fraction = static_cast<double>(index + 1) /
                                                        static_cast<double>(batches_.size())}));
  }
  NEARCUT_RETURN_IF_ERROR(match_status);
  NEARCUT_RETURN_IF_ERROR(consumer.accept_description(joined->get_description()));
  NEARCUT_RETURN_IF_ERROR(joined->write_buffers(consumer));
  return statistics;
}

}  // namespace nearcut
