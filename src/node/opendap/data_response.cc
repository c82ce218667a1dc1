#include "node/opendap/data_response.h"

#include <endian.h>
#include <fcntl.h>

#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "formats/result/buffer_view.h"
#include "node/opendap/documents.h"
#include "node/query/file_response.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kMaxResponseBytes = kGibibyte;
constexpr std::size_t kValuesPerWrite = 4096;
/// An array starts with two copies of its element count.
constexpr std::size_t kArrayPrefixBytes = 2 * sizeof(std::int32_t);
constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;

/// XDR pads every integer to 4 bytes.
std::size_t get_xdr_bytes(DataType type) { return get_dap_type(type) == DataType::float64 ? 8 : 4; }

template <typename T>
auto encode_xdr(T value) {
  if constexpr (std::is_same_v<T, float>) {
    return htobe32(std::bit_cast<std::uint32_t>(value));
  } else if constexpr (sizeof(T) == 8 || std::is_same_v<T, std::uint32_t>) {
    return htobe64(std::bit_cast<std::uint64_t>(static_cast<double>(value)));
  } else {
    return htobe32(static_cast<std::uint32_t>(value));
  }
}

template <typename T>
Status write_xdr_values(const File& file, std::uint64_t offset, ByteSpan values) {
  std::array<decltype(encode_xdr(T{})), kValuesPerWrite> words;
  while (!values.empty()) {
    const std::size_t count = std::min(words.size(), values.size() / sizeof(T));
    for (std::size_t index = 0; index < count; ++index) {
      T value;
      std::memcpy(&value, &values[index * sizeof(T)], sizeof(T));
      if constexpr (std::is_same_v<T, std::int64_t>) {
        const bool is_exact = (-kMaxExactInteger <= value && value <= kMaxExactInteger) ||
                              value == std::numeric_limits<T>::min();
        if (!is_exact) {
          return make_error(ErrorCode::invalid_argument,
                            "DAP2 has no int64, and value={} is too large for float64", value);
        }
      }
      words[index] = encode_xdr(value);
    }
    const ByteSpan encoded = std::as_bytes(std::span(words).first(count));
    NEARCUT_RETURN_IF_ERROR(file.write_at(offset, encoded));
    offset += encoded.size();
    values = values.subspan(count * sizeof(T));
  }
  return {};
}

/// A coordinate has an optional axis dimension and an optional bounds dimension.
Status write_coordinate(const File& file, std::uint64_t offset, const DapArray& array) {
  const bool is_bounds = array.coordinate->is_bounds;
  const DapSlice rows = array.slices.size() > (is_bounds ? 1 : 0) ? array.slices[0] : DapSlice{};
  const DapSlice columns = is_bounds ? array.slices.back() : DapSlice{};
  return visit_data_type(array.variable->type, [&]<typename T>(T) {
    std::vector<T> values;
    for (std::int64_t row = 0; row < rows.count; ++row) {
      for (std::int64_t column = 0; column < columns.count; ++column) {
        const auto index = rows.get_index(row) * (is_bounds ? 2 : 1) + columns.get_index(column);
        values.push_back(static_cast<T>(array.coordinate->values[index]));
      }
    }
    return write_xdr_values<T>(file, offset, std::as_bytes(std::span(values)));
  });
}

std::string format_hyperslab_query(const Dataset& dataset, const DapArray& array) {
  const Grid& grid = dataset.grid;
  Json query = {{"dataset", dataset.name},
                {"version", dataset.version},
                {"variables", Json::array({array.variable->name})}};
  Json stride_filter = {{"name", "stride"}};
  auto slice = array.slices.begin();
  for (const auto& axis : {grid.time, grid.level, grid.lat, grid.lon}) {
    if (!axis->is_dimension) {
      continue;
    }
    for (const std::int64_t index : {slice->first, slice->get_index(slice->count - 1)}) {
      const double value = axis->values[index];
      query["box"][axis->name].push_back(
          axis == grid.time ? Json(format_time_value(grid.calendar, value)) : Json(value));
    }
    if (slice->stride > 1) {
      stride_filter[axis->name] = slice->stride;
    }
    ++slice;
  }
  if (stride_filter.size() > 1) {
    query["filters"].push_back(stride_filter);
  }
  return format_json(query);
}

std::uint64_t get_array_bytes(const DapArray& array) {
  return (array.slices.empty() ? 0 : kArrayPrefixBytes) +
         array.get_element_count() * get_xdr_bytes(array.variable->type);
}

Status add_array(const Dataset& dataset, const DapArray& array, std::uint64_t offset,
                 DapResponse& response) {
  if (!array.slices.empty()) {
    const auto count = encode_xdr(static_cast<std::int32_t>(array.get_element_count()));
    const std::array prefix{count, count};
    NEARCUT_RETURN_IF_ERROR(response.file.write_at(offset, std::as_bytes(std::span(prefix))));
    offset += kArrayPrefixBytes;
  }
  if (array.coordinate != nullptr) {
    return write_coordinate(response.file, offset, array);
  }
  response.reads.push_back(
      {format_hyperslab_query(dataset, array), dataset.uuid, array.get_element_count(), offset});
  return {};
}

/// Writes each result frame to its position in the response.
class ArraySink final : public ResultSink {
 public:
  ArraySink(const File& file, const DapRead& read, const HttpExchange& exchange)
      : file_(file), read_(read), exchange_(exchange) {}

  Status accept_plan(const QueryPlan& plan,
                     std::function<Status()> /*check_interruption*/) override {
    const Dataset& dataset = *plan.datasets.front();
    if (dataset.uuid != read_.dataset_uuid) {
      return make_error(ErrorCode::not_found, "dataset '{}' was replaced", dataset.name);
    }
    return {};
  }

  Status accept_description(ResultDescription description) override {
    description_ = {.axes = std::move(description.axes),
                    .variables = std::move(description.variables)};
    return check_element_count(description_.get_cell_count());
  }

  Status accept_progress(const QueryProgress& /*progress*/) override {
    return check_client_connection(exchange_);
  }

  Status accept_frame(ByteSpan frame) override {
    NEARCUT_ASSIGN_OR_RETURN(const auto buffer, parse_result_buffer(frame));
    NEARCUT_RETURN_IF_ERROR(check_result_buffer(buffer, description_));
    const Region& region = buffer.header.region;
    const DataType type = description_.variables.front().type;
    const std::int64_t run_length = get_run_length(region);
    for (std::int64_t cell = 0; cell < region.get_cell_count(); cell += run_length) {
      const std::uint64_t offset =
          read_.file_offset + get_array_index(region, cell) * get_xdr_bytes(type);
      NEARCUT_RETURN_IF_ERROR(visit_data_type(type, [&]<typename T>(T) {
        return write_xdr_values<T>(file_, offset,
                                   buffer.values.subspan(cell * sizeof(T), run_length * sizeof(T)));
      }));
    }
    written_count_ += region.get_cell_count();
    return {};
  }

  Status check_completeness() const { return check_element_count(written_count_); }

 private:
  Status check_element_count(std::uint64_t count) const {
    if (count != read_.element_count) {
      return make_error(ErrorCode::internal, "the query {} gave {} values; expected {}",
                        read_.query_text, count, read_.element_count);
    }
    return {};
  }

  std::int64_t get_axis_size(std::size_t axis) const { return description_.axes[axis].size(); }

  /// Returns the number of consecutive cells of `region` that are consecutive in the array.
  std::int64_t get_run_length(const Region& region) const {
    if (region.lon.size() < get_axis_size(kLonAxis)) {
      return region.lon.size();
    }
    const bool has_whole_steps =
        region.lat.size() == get_axis_size(kLatAxis) && get_axis_size(kLevelAxis) == 1;
    return has_whole_steps ? region.get_cell_count() : region.lat.size() * region.lon.size();
  }

  /// Requires `cell`, a row-major index in `region`, to start a row.
  std::int64_t get_array_index(const Region& region, std::int64_t cell) const {
    const std::int64_t row = cell / region.lon.size();
    const std::int64_t time_index = region.time.begin + row / region.lat.size();
    const std::int64_t lat_index = region.lat.begin + row % region.lat.size();
    const std::int64_t field_index = time_index * get_axis_size(kLevelAxis) + region.level_index;
    return (field_index * get_axis_size(kLatAxis) + lat_index) * get_axis_size(kLonAxis) +
           region.lon.begin;
  }

  const File& file_;
  const DapRead& read_;
  const HttpExchange& exchange_;
  /// Has no coordinates, so that a queued query holds little memory.
  ResultDescription description_;
  std::uint64_t written_count_ = 0;
};

}  // namespace

Result<DapResponse> prepare_dap_response(const Dataset& dataset,
                                         const std::vector<DapArray>& arrays,
                                         const std::filesystem::path& directory,
                                         MemoryBudget& disk_budget) {
  const std::string header = format_dds(arrays, dataset.name) + "Data:\n";
  std::vector<std::uint64_t> offsets = {header.size()};
  for (const DapArray& array : arrays) {
    offsets.push_back(offsets.back() + get_array_bytes(array));
    if (offsets.back() > kMaxResponseBytes) {
      return make_error(ErrorCode::invalid_argument,
                        "with '{}', the response has {}, above the limit of {}; request smaller "
                        "hyperslabs, or use `nearcut query` or the Python client",
                        array.variable->name, format_byte_size(offsets.back()),
                        format_byte_size(kMaxResponseBytes));
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(Reservation reservation, disk_budget.reserve_bytes(offsets.back()));
  const std::filesystem::path path = directory / ("opendap-" + generate_random_hex(16));
  NEARCUT_ASSIGN_OR_RETURN(File file, File::open(path, O_RDWR | O_CREAT | O_EXCL, kOwnerOnlyMode));
  std::filesystem::remove(path);

  DapResponse response{std::move(reservation), std::move(file)};
  NEARCUT_RETURN_IF_ERROR(response.file.write_at(0, as_byte_span(header)));
  for (std::size_t index = 0; index < arrays.size(); ++index) {
    NEARCUT_RETURN_IF_ERROR(add_array(dataset, arrays[index], offsets[index], response));
  }
  return response;
}

tl::expected<void, QueryFailure> run_dap_reads(Gateway& gateway, const DapResponse& response,
                                               const HttpExchange& exchange) {
  for (const DapRead& read : response.reads) {
    ArraySink sink(response.file, read, exchange);
    NEARCUT_RETURN_IF_ERROR(run_query(gateway, exchange.get_user(), {read.query_text}, sink));
    if (const Status status = sink.check_completeness(); !status) {
      return tl::make_unexpected(QueryFailure{status.error()});
    }
  }
  return {};
}

}  // namespace nearcut
