#include "formats/output/csv_file.h"

#include <algorithm>
#include <cmath>
#include <iterator>

namespace nearcut {
namespace {

constexpr std::int64_t kRowsPerWrite = 4096;

/// Quotes `text` as RFC 4180 requires. A leading apostrophe stops spreadsheets from evaluating it.
std::string escape_text(std::string_view text) {
  std::string field = text.find_first_of("=+-@ \t\r\n") == 0 ? "'" : "";
  for (const char character : text) {
    field.append(character == '"' ? 2 : 1, character);
  }
  return field.find_first_of("\",;\t\r\n") == std::string::npos ? field : '"' + field + '"';
}

/// Appends the shortest text that reads back as `value`, or nothing for NaN.
void append_number(double value, DataType type, std::string& text) {
  if (std::isnan(value)) {
    return;
  }
  if (type == DataType::float32) {
    fmt::format_to(std::back_inserter(text), "{}", static_cast<float>(value));
  } else {
    fmt::format_to(std::back_inserter(text), "{}", value);
  }
}

/// Formats a coordinate, whose value usually repeats in consecutive rows.
class CoordinateColumn {
 public:
  CoordinateColumn(const ResultCoordinate& coordinate, const ResultDescription& description)
      : coordinate_(coordinate), calendar_(description.calendar) {
    for (std::size_t axis = coordinate.axis_index + 1; axis < kResultAxisCount; ++axis) {
      cell_stride_ *= description.axes[axis].size();
    }
  }

  const std::string& get_field(std::int64_t cell_index) {
    const std::int64_t index = cell_index / cell_stride_ % std::ssize(coordinate_.values);
    if (index != field_index_) {
      field_index_ = index;
      field_.clear();
      if (coordinate_.variable.name == "time") {
        field_ = format_time_value(calendar_, coordinate_.values[index]);
      } else {
        append_number(coordinate_.values[index], coordinate_.variable.type, field_);
      }
    }
    return field_;
  }

 private:
  const ResultCoordinate& coordinate_;
  Calendar calendar_;
  std::int64_t cell_stride_ = 1;
  std::int64_t field_index_ = -1;
  std::string field_;
};

Status append_rows(const ResultSpool& spool, std::span<CoordinateColumn> coordinate_columns,
                   IndexRange cells, std::string& text) {
  const std::vector<ResultVariable>& variables = spool.get_description().variables;
  std::vector<std::vector<double>> values(variables.size());
  for (std::size_t index = 0; index < variables.size(); ++index) {
    NEARCUT_ASSIGN_OR_RETURN(values[index], spool.read_values(index, cells));
  }
  for (std::int64_t cell_index = cells.begin; cell_index < cells.end; ++cell_index) {
    const std::size_t row_offset = text.size();
    for (CoordinateColumn& column : coordinate_columns) {
      text += column.get_field(cell_index);
      text += ',';
    }
    for (std::size_t index = 0; index < variables.size(); ++index) {
      append_number(values[index][cell_index - cells.begin], variables[index].type, text);
      text += ',';
    }
    text.pop_back();
    // Readers skip blank lines.
    text += text.size() == row_offset ? "\"\"\n" : "\n";
  }
  return {};
}

}  // namespace

Status write_csv_file(const ResultSpool& spool, const File& file) {
  const ResultDescription& description = spool.get_description();
  std::string text;
  std::vector<CoordinateColumn> coordinate_columns;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (!coordinate.is_bounds && description.axes[coordinate.axis_index].is_dimension) {
      coordinate_columns.emplace_back(coordinate, description);
      text += escape_text(coordinate.variable.name) + ',';
    }
  }
  for (const ResultVariable& variable : description.variables) {
    text += escape_text(variable.name) + ',';
  }
  text.back() = '\n';

  std::uint64_t offset = 0;
  const std::int64_t cell_count = description.get_cell_count();
  for (std::int64_t begin = 0; begin < cell_count; begin += kRowsPerWrite) {
    const IndexRange cells{begin, std::min(begin + kRowsPerWrite, cell_count)};
    NEARCUT_RETURN_IF_ERROR(append_rows(spool, coordinate_columns, cells, text));
    NEARCUT_RETURN_IF_ERROR(file.write_at(offset, as_byte_span(text)));
    offset += text.size();
    text.clear();
  }
  return {};
}

}  // namespace nearcut
