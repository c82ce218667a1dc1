#include "output/csv_file.h"

#include <fcntl.h>
#include <fmt/compile.h>

#include <cmath>
#include <cstring>
#include <deque>
#include <future>
#include <set>

#include "base/argument_text.h"
#include "grid/time_units.h"
#include "memory/block_pool.h"
#include "output/coordinate_labels.h"
#include "result/native_coordinates.h"

namespace nearcut {
namespace {

/// Batches grow with the thread count, which amortizes starting a thread for each.
constexpr std::int64_t kBatchFieldCountPerThread = 8 * 1024;
/// More threads would format faster than one can write.
constexpr std::int64_t kMaxFormattingThreadCount = 8;
/// Exceeds the length of any number or time with its separator.
constexpr std::size_t kMaxFieldBytes = 56;
/// About 30,000 years. A larger value, such as a sum of times, is written as a number.
constexpr double kMaxTimeSeconds = 1e12;

/// Quotes `text` as RFC 4180 requires. A leading apostrophe stops spreadsheets from evaluating it.
std::string escape_text(std::string_view text) {
  std::string field = text.find_first_of("=+-@ \t\r\n") == 0 ? "'" : "";
  for (const char character : text) {
    field.append(character == '"' ? 2 : 1, character);
  }
  return field.find_first_of("\",;\t\r\n") == std::string::npos ? field : '"' + field + '"';
}

/// Writes the shortest text that reads back as `value`, or nothing for NaN. Returns its end.
char* format_number(long double value, DataType type, char* output) {
  if (std::isnan(value)) {
    return output;
  }
  if (type == DataType::int64 && value == std::trunc(value)) {
    return fmt::format_to(output, FMT_COMPILE("{}"), static_cast<std::int64_t>(value));
  }
  return type == DataType::float32
             ? fmt::format_to(output, FMT_COMPILE("{}"), static_cast<float>(value))
             : fmt::format_to(output, FMT_COMPILE("{}"), static_cast<double>(value));
}

/// The fields of one coordinate in consecutive rows. Each distinct one is formatted once.
class CoordinateColumn {
 public:
  /// `labels` are empty, or the escaped texts that replace the values.
  CoordinateColumn(const ResultCoordinate& coordinate, std::span<const std::string> labels,
                   const ResultDescription& description, IndexRange cells) {
    for (std::size_t axis = coordinate.axis_index + 1; axis < kResultAxisCount; ++axis) {
      rows_per_field_ *= description.axes[axis].size();
    }
    row_index_ = cells.begin % rows_per_field_;
    const std::int64_t axis_size = std::ssize(coordinate.values);
    fields_.resize(
        std::min(axis_size, divide_rounding_up(row_index_ + cells.size(), rows_per_field_)));
    for (std::int64_t index = cells.begin / rows_per_field_; Field & field : fields_) {
      if (!labels.empty()) {
        field.label = labels[index++ % axis_size];
        max_field_bytes_ = std::max(max_field_bytes_, field.label.size() + kMaxFieldBytes);
        continue;
      }
      const double value = coordinate.values[index++ % axis_size];
      char* text = field.text.data();
      field.size =
          coordinate.variable.name == "time"
              ? format_time_value(description.calendar, value).copy(text, kMaxFieldBytes - 1)
              : format_number(value, coordinate.variable.type, text) - text;
    }
  }

  [[nodiscard]] std::size_t get_max_field_bytes() const { return max_field_bytes_; }

  /// Writes the field of the next row, and returns its end. May overwrite get_max_field_bytes().
  char* write_next_field(char* output) {
    const Field& field = fields_[field_index_];
    if (++row_index_ == rows_per_field_) {
      row_index_ = 0;
      field_index_ = field_index_ + 1 == fields_.size() ? 0 : field_index_ + 1;
    }
    std::memcpy(output, field.text.data(), kMaxFieldBytes);
    return std::ranges::copy(field.label, output + field.size).out;
  }

 private:
  struct Field {
    std::array<char, kMaxFieldBytes> text{};
    std::size_t size = 0;
    std::string_view label;
  };

  std::size_t max_field_bytes_ = kMaxFieldBytes;
  std::vector<Field> fields_;
  std::size_t field_index_ = 0;
  std::int64_t rows_per_field_ = 1;
  /// Counts the rows of the current field.
  std::int64_t row_index_ = 0;
};

bool has_column(const ResultDescription& description, const ResultCoordinate& coordinate) {
  return !coordinate.is_bounds && description.axes[coordinate.axis_index].is_dimension;
}

/// Returns the latitude and the longitude of a native grid, or nothing.
std::span<const ResultVariable> list_native_positions(const ResultDescription& description) {
  return std::span(description.native_coordinates)
      .first(std::min<std::size_t>(description.native_coordinates.size(), 2));
}

std::vector<long double> read_native_positions(const ResultVariable& coordinate,
                                               const ResultDescription& description,
                                               IndexRange cells) {
  const std::int64_t width = description.axes[kLonAxis].size();
  const std::int64_t map_size = description.axes[kLatAxis].size() * width;
  std::vector<long double> positions;
  while (std::ssize(positions) < cells.size()) {
    const std::int64_t first = (cells.begin + std::ssize(positions)) % map_size;
    const std::int64_t end = std::min(first + cells.size() - std::ssize(positions), map_size);
    const std::vector<double> values = read_native_coordinate(
        coordinate, description, {first / width, divide_rounding_up(end, width)}, {0, width});
    std::copy_n(&values[first % width], end - first, std::back_inserter(positions));
  }
  return positions;
}

/// Returns the fields of each coordinate that has labels, and none for the others.
std::vector<std::vector<std::string>> escape_labels(const ResultDescription& description) {
  std::vector<std::vector<std::string>> fields;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    std::vector<std::string>& labels =
        fields.emplace_back(find_labels(coordinate).value_or(LabelledCoordinate()).labels);
    std::ranges::transform(labels, labels.begin(), escape_text);
  }
  return fields;
}

bool holds_times(const ResultVariable& variable) {
  return is_time_units(get_attribute<std::string>(variable.attributes, "units")) &&
         variable.attributes.contains("calendar");
}

Result<Block> format_rows(const ResultSpool& spool,
                          std::span<const std::vector<std::string>> labels,
                          std::span<const std::string> point_rows, IndexRange cells) {
  const ResultDescription& description = spool.get_description();
  std::vector<CoordinateColumn> columns;
  std::size_t row_bytes = description.variables.size() * kMaxFieldBytes;
  for (std::size_t index = 0; index < labels.size(); ++index) {
    if (const ResultCoordinate& coordinate = description.coordinates[index];
        has_column(description, coordinate)) {
      row_bytes +=
          columns.emplace_back(coordinate, labels[index], description, cells).get_max_field_bytes();
    }
  }
  static_assert(std::numeric_limits<long double>::digits >= 64, "it must hold every int64");
  std::vector<std::vector<long double>> values;
  std::vector<DataType> types;
  std::vector<bool> are_times;
  for (const ResultVariable& coordinate : list_native_positions(description)) {
    values.push_back(read_native_positions(coordinate, description, cells));
    types.push_back(coordinate.type);
    are_times.push_back(false);
    row_bytes += kMaxFieldBytes;
  }
  for (std::size_t index = 0; index < description.variables.size(); ++index) {
    NEARCUT_ASSIGN_OR_RETURN(values.emplace_back(), spool.read_values<long double>(index, cells));
    types.push_back(description.variables[index].type);
    are_times.push_back(holds_times(description.variables[index]));
  }
  const auto get_point_row = [&](std::int64_t row) -> const std::string& {
    return point_rows[(cells.begin + row) % point_rows.size()];
  };
  std::size_t text_bytes = cells.size() * row_bytes;
  for (std::int64_t row = 0; row < cells.size() && !point_rows.empty(); ++row) {
    text_bytes += get_point_row(row).size() + 1;
  }
  Block text(text_bytes);
  char* const begin = reinterpret_cast<char*>(text.data());
  char* end = begin;
  for (std::int64_t row = 0; row < cells.size(); ++row) {
    const char* const row_begin = end;
    for (CoordinateColumn& column : columns) {
      end = column.write_next_field(end);
      *end++ = ',';
    }
    for (std::size_t index = 0; index < values.size(); ++index) {
      const long double value = values[index][row];
      end = are_times[index] && std::abs(value) < kMaxTimeSeconds
                ? end + format_time_value(description.calendar, static_cast<double>(value))
                            .copy(end, kMaxFieldBytes - 1)
                : format_number(value, types[index], end);
      *end++ = ',';
    }
    if (!point_rows.empty()) {
      end = std::ranges::copy(get_point_row(row), end).out;
      *end++ = ',';
    }
    // Readers skip blank lines.
    if (--end == row_begin) {
      end = std::fill_n(end, 2, '"');
    }
    *end++ = '\n';
  }
  text.truncate(end - begin);
  return text;
}

}  // namespace

std::string format_csv_fields(std::span<const std::string> fields) {
  std::string text;
  for (const std::string& field : fields) {
    text += &field == fields.data() ? "" : ",";
    std::string number = field;
    std::ranges::replace(number, ',', '.');
    if (!parse_number<double>(number)) {
      text += escape_text(field);
    } else {
      text += number == field ? field : '"' + field + '"';
    }
  }
  return text;
}

Status write_csv_file(const ResultSpool& spool, const File& file, std::int64_t max_thread_count,
                      const PointColumns* point_columns) {
  const ResultDescription& description = spool.get_description();
  std::vector<std::string> headings;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (has_column(description, coordinate)) {
      headings.push_back(escape_text(coordinate.variable.name));
    }
  }
  for (const ResultVariable& coordinate : list_native_positions(description)) {
    headings.push_back(coordinate.name);
  }
  for (const ResultVariable& variable : description.variables) {
    headings.push_back(escape_text(variable.name));
  }
  std::span<const std::string> point_rows;
  if (const ResultAxis& axis = description.axes[kLonAxis];
      point_columns != nullptr && axis.name == "point" &&
      axis.size() == std::ssize(point_columns->rows)) {
    point_rows = point_columns->rows;
    const std::set<std::string> own_headings(headings.begin(), headings.end());
    for (const std::string& heading : point_columns->headings) {
      headings.push_back(escape_text((own_headings.contains(heading) ? "track_" : "") + heading));
    }
  }
  const std::string header = fmt::format("{}\n", fmt::join(headings, ","));
  NEARCUT_RETURN_IF_ERROR(file.write_at(0, as_byte_span(header)));

  const std::int64_t thread_count = std::min(max_thread_count, kMaxFormattingThreadCount);
  const std::int64_t rows_per_batch =
      divide_rounding_up(kBatchFieldCountPerThread * thread_count, std::ssize(headings));
  const std::vector<std::vector<std::string>> labels = escape_labels(description);
  std::deque<std::future<Result<Block>>> batches;
  IndexRange remaining{0, description.get_cell_count()};
  for (std::uint64_t offset = header.size(); !remaining.empty() || !batches.empty();
       batches.pop_front()) {
    for (; !remaining.empty() && std::ssize(batches) < thread_count;
         remaining.begin += rows_per_batch) {
      batches.push_back(
          std::async(thread_count > 1 ? std::launch::async : std::launch::deferred, format_rows,
                     std::cref(spool), std::span(labels), point_rows,
                     intersect_ranges(remaining, {0, remaining.begin + rows_per_batch})));
    }
    NEARCUT_ASSIGN_OR_RETURN(const Block text, batches.front().get());
    NEARCUT_RETURN_IF_ERROR(file.write_at(offset, text.get_bytes()));
    // The disk writes while later batches are formatted.
    ::sync_file_range(file.get_descriptor(), static_cast<off_t>(offset),
                      static_cast<off_t>(text.size()), SYNC_FILE_RANGE_WRITE);
    offset += text.size();
  }
  return {};
}

}  // namespace nearcut
