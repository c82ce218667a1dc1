#include "gateway/opendap/array_spool.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <limits>

#include "gateway/opendap/xdr.h"
#include "result/buffer_view.h"

namespace nearcut {
namespace {

/// The stored and the encoded values each have a buffer of at most this size.
constexpr std::size_t kSendBufferBytes = 32 * kKibibyte;
constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;

Status check_int64_values(ByteSpan values, std::optional<std::int64_t> fill_value) {
  for (std::size_t offset = 0; offset < values.size(); offset += sizeof(std::int64_t)) {
    std::int64_t value = 0;
    std::memcpy(&value, &values[offset], sizeof(value));
    if ((value < -kMaxExactInteger || value > kMaxExactInteger) && value != fill_value) {
      return make_error(ErrorCode::invalid_argument,
                        "DAP2 has no int64, and value={} is too large for float64", value);
    }
  }
  return {};
}

/// Returns the number of consecutive cells of `region` that are consecutive in `segment`.
std::int64_t get_run_length(const Region& segment, const Region& region) {
  if (region.lon != segment.lon) {
    return region.lon.size();
  }
  return region.lat == segment.lat ? region.get_cell_count()
                                   : region.lat.size() * region.lon.size();
}

IndexRange find_segment_range(const ResultAxis& axis, std::int64_t index) {
  const auto end = std::ranges::upper_bound(axis.edges, index);
  return {*std::prev(end), *end};
}

/// Calls `visit` with each row of each result segment, in the row-major order of the result.
Status visit_segment_rows(
    const ResultDescription& description,
    const std::function<Status(const Region& segment, const Region& row)>& visit) {
  const auto& [time_axis, level_axis, lat_axis, lon_axis] = description.axes;
  const std::int64_t row_count = description.get_cell_count() / lon_axis.size();
  for (std::int64_t row_index = 0; row_index < row_count; ++row_index) {
    const std::int64_t lat_index = row_index % lat_axis.size();
    const std::int64_t level_index = row_index / lat_axis.size() % level_axis.size();
    const std::int64_t time_index = row_index / lat_axis.size() / level_axis.size();
    Region row{{time_index, time_index + 1}, level_index, {lat_index, lat_index + 1}};
    Region segment{find_segment_range(time_axis, time_index), level_index,
                   find_segment_range(lat_axis, lat_index)};
    for (const std::int64_t lon_end : std::span(lon_axis.edges).subspan(1)) {
      row.lon = segment.lon = {row.lon.end, lon_end};
      NEARCUT_RETURN_IF_ERROR(visit(segment, row));
    }
  }
  return {};
}

}  // namespace

ArraySpool::ArraySpool(const File& file, std::uint64_t file_offset, ResultDescription description)
    : file_(file),
      file_offset_(file_offset),
      description_{.axes = std::move(description.axes),
                   .variables = std::move(description.variables)},
      type_(description_.variables.front().type) {}

Status ArraySpool::write_frame(ByteSpan frame) {
  NEARCUT_ASSIGN_OR_RETURN(const auto buffer, parse_result_buffer(frame));
  NEARCUT_RETURN_IF_ERROR(check_result_buffer(buffer, description_));
  if (type_ == DataType::int64) {
    NEARCUT_RETURN_IF_ERROR(
        check_int64_values(buffer.values, description_.variables.front().fill_value));
  }
  const Region& region = buffer.header.region;
  const Region segment = description_.get_segment_region(buffer.header.segment_id);
  const std::int64_t run_length = get_run_length(segment, region);
  const std::size_t element_bytes = get_element_bytes(type_);
  for (std::int64_t cell_index = 0; cell_index < region.get_cell_count();
       cell_index += run_length) {
    const std::int64_t row_index = cell_index / region.lon.size();
    Region remainder = region;
    remainder.time.begin += row_index / region.lat.size();
    remainder.lat.begin += row_index % region.lat.size();
    NEARCUT_RETURN_IF_ERROR(file_.write_at(
        get_file_offset(segment, remainder),
        buffer.values.subspan(cell_index * element_bytes, run_length * element_bytes)));
  }
  written_cell_count_ += region.get_cell_count();
  return {};
}

Status ArraySpool::send_values(const BodySink& sink) const {
  return visit_data_type(type_, [&]<typename T>(T) {
    if constexpr (std::is_integral_v<T>) {
      switch (get_served_type(description_.variables.front())) {
        case DataType::float32:
          return send_typed_values<T, float>(sink);
        case DataType::float64:
          return send_typed_values<T, double>(sink);
        default:
          break;
      }
    }
    return send_typed_values<T, T>(sink);
  });
}

template <typename T, typename Served>
Status ArraySpool::send_typed_values(const BodySink& sink) const {
  const auto encode_value = [fill_value = description_.variables.front().fill_value](T value) {
    const bool is_missing = !std::is_same_v<T, Served> && value == fill_value;
    return encode_xdr(is_missing ? std::numeric_limits<Served>::quiet_NaN()
                                 : static_cast<Served>(value));
  };
  std::vector<XdrWord<Served>> words(kSendBufferBytes / sizeof(XdrWord<Served>));
  std::vector<T> values(words.size());
  std::size_t value_count = 0;
  const auto flush_values = [&] {
    const auto pending_values = std::span(values).first(std::exchange(value_count, 0));
    std::ranges::transform(pending_values, words.begin(), encode_value);
    return sink(std::as_bytes(std::span(words).first(pending_values.size())));
  };
  const auto append_row = [&](const Region& segment, const Region& row) -> Status {
    std::uint64_t offset = get_file_offset(segment, row);
    for (std::size_t remaining_count = row.lon.size(); remaining_count > 0;) {
      const std::size_t count = std::min(remaining_count, values.size() - value_count);
      NEARCUT_RETURN_IF_ERROR(file_.read_at(
          offset, std::as_writable_bytes(std::span(values).subspan(value_count, count))));
      offset += count * sizeof(T);
      remaining_count -= count;
      value_count += count;
      if (value_count == values.size()) {
        NEARCUT_RETURN_IF_ERROR(flush_values());
      }
    }
    return {};
  };
  return visit_segment_rows(description_, append_row).and_then(flush_values);
}

std::uint64_t ArraySpool::get_file_offset(const Region& segment, const Region& region) const {
  const std::int64_t row_length = description_.axes[kLonAxis].size();
  const std::int64_t field_size = description_.axes[kLatAxis].size() * row_length;
  const std::int64_t segment_start =
      segment.time.begin * description_.axes[kLevelAxis].size() * field_size +
      segment.time.size() * (segment.level_index * field_size + segment.lat.begin * row_length +
                             segment.lat.size() * segment.lon.begin);
  const std::int64_t row_index = (region.time.begin - segment.time.begin) * segment.lat.size() +
                                 region.lat.begin - segment.lat.begin;
  const std::int64_t cell_index =
      segment_start + row_index * segment.lon.size() + region.lon.begin - segment.lon.begin;
  return file_offset_ + cell_index * get_element_bytes(type_);
}

}  // namespace nearcut
