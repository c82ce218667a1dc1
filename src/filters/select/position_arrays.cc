#include "filters/select/position_arrays.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/bytes.h"

namespace nearcut {
namespace {

template <typename T>
Result<std::vector<T>> unpack_array(const Json& object, std::string_view key,
                                    const std::string& type_name) {
  JsonObjectReader reader(object, fmt::format("packed array '{}'", key));
  std::ignore = reader.get_required<std::string>("dtype");
  std::ignore = reader.get_choice("dtype", {type_name});
  const Result<std::string> bytes = decode_base64(reader.get_required<std::string>("base64"));
  if (!bytes) {
    reader.record_error(bytes.error().message);
  } else if (bytes->size() % sizeof(T) != 0) {
    reader.record_error(fmt::format("'base64' holds {} bytes; expected a multiple of {}",
                                    bytes->size(), sizeof(T)));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  std::vector<T> values(bytes->size() / sizeof(T));
  std::ranges::copy(as_byte_span(*bytes), std::as_writable_bytes(std::span(values)).begin());
  return values;
}

/// Returns nullopt if the member is not a packed array.
template <typename T>
std::optional<std::vector<T>> read_packed_array(JsonObjectReader& parameters, std::string_view key,
                                                const std::string& type_name) {
  const Json* member = parameters.find_member(key);
  if (member == nullptr || !member->is_object()) {
    return std::nullopt;
  }
  Result<std::vector<T>> values = unpack_array<T>(*member, key, type_name);
  if (!values) {
    parameters.record_error(values.error().message);
  }
  return std::move(values).value_or(std::vector<T>());
}

double convert_date_text(std::string_view date, Calendar calendar, JsonObjectReader& parameters) {
  const Result<TimePeriod> period = parse_time_period(calendar, date);
  if (!period) {
    parameters.record_error(period.error().message);
  }
  return period ? period->inclusive_min : 0;
}

/// A datetime64 stands for its Gregorian year, month and day in every calendar, like its text.
double convert_datetime64(std::int64_t microseconds, Calendar calendar,
                          JsonObjectReader& parameters) {
  static const double gregorian_start = to_time_value(Calendar::standard, {1582, 10, 15});
  const double seconds = static_cast<double>(microseconds) / 1e6;
  if (seconds >= gregorian_start &&
      (calendar == Calendar::standard || calendar == Calendar::proleptic_gregorian)) {
    return seconds;
  }
  return convert_date_text(format_time_value(Calendar::proleptic_gregorian, seconds), calendar,
                           parameters);
}

}  // namespace

Status check_position(double lat, double lon) {
  if (!(std::abs(lat) <= 90 && std::abs(lon) <= 720)) {
    return make_error(ErrorCode::invalid_argument,
                      "the position lat={}, lon={} is invalid: expected lat from -90 to 90 and lon "
                      "from -720 to 720",
                      lat, lon);
  }
  return {};
}

std::vector<double> read_coordinate_array(JsonObjectReader& parameters, std::string_view key) {
  if (auto values = read_packed_array<double>(parameters, key, "float64")) {
    return *std::move(values);
  }
  return parameters.get_required<std::vector<double>>(key);
}

std::vector<double> read_time_array(JsonObjectReader& parameters, std::string_view key,
                                    Calendar calendar) {
  std::vector<double> time_values;
  if (const auto values = read_packed_array<std::int64_t>(parameters, key, "datetime64[us]")) {
    for (const std::int64_t microseconds : *values) {
      time_values.push_back(convert_datetime64(microseconds, calendar, parameters));
    }
  } else {
    for (const std::string& date : parameters.get_required<std::vector<std::string>>(key)) {
      time_values.push_back(convert_date_text(date, calendar, parameters));
    }
  }
  return time_values;
}

}  // namespace nearcut
