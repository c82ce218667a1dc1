#include "gateway/opendap/data_response.h"

#include "gateway/file_response.h"
#include "gateway/opendap/client_session.h"
#include "gateway/opendap/documents.h"
#include "gateway/opendap/xdr.h"
#include "gateway/stored_body.h"
#include "result/native_coordinates.h"

namespace nearcut {
namespace {

constexpr std::uint64_t kMaxResponseBytes = kGibibyte;
/// An array starts with two copies of its element count.
constexpr std::size_t kArrayPrefixBytes = 2 * sizeof(std::int32_t);

/// libnetcdf first searches the whole response, values included, for a marker that ends in CRLF.
/// That takes a third of its time and can match the values. Other clients accept only LF.
std::string_view get_data_marker(const HttpExchange& exchange) {
  return is_libnetcdf_request(exchange) ? "Data:\r\n" : "Data:\n";
}

std::string format_data_header(const Dataset& dataset, const std::vector<DapArray>& arrays,
                               const HttpExchange& exchange) {
  return format_dds(arrays, dataset.name).append(get_data_marker(exchange));
}

/// A coordinate has an optional axis dimension and an optional bounds dimension.
Status write_coordinate(const File& file, std::uint64_t offset, const DapArray& array) {
  const bool is_bounds = array.coordinate->is_bounds;
  const IndexSlice rows =
      array.slices.size() > (is_bounds ? 1 : 0) ? array.slices[0] : IndexSlice{};
  const IndexSlice columns = is_bounds ? array.slices.back() : IndexSlice{};
  return visit_data_type(array.variable->type, [&]<typename T>(T) {
    std::vector<XdrWord<T>> words;
    for (std::int64_t row = 0; row < rows.count; ++row) {
      for (std::int64_t column = 0; column < columns.count; ++column) {
        const auto index = rows.get_index(row) * (is_bounds ? 2 : 1) + columns.get_index(column);
        words.push_back(encode_xdr(static_cast<T>(array.coordinate->values[index])));
      }
    }
    return file.write_at(offset, std::as_bytes(std::span(words)));
  });
}

/// Decodes a few rows at a time, since no reservation covers them.
Status write_native_coordinate(const File& file, std::uint64_t offset, const DapArray& array) {
  constexpr std::int64_t kMaxBandCellCount = 32768;
  const IndexSlice rows = array.slices[0];
  const IndexSlice columns = array.slices[1];
  const IndexSlice corners = array.slices.size() > 2 ? array.slices[2] : IndexSlice{};
  const IndexRange width{columns.first, columns.get_index(columns.count - 1) + 1};
  const std::int64_t band_size =
      std::max<std::int64_t>(kMaxBandCellCount / (width.size() * rows.stride), 1);
  return visit_data_type(array.variable->type, [&]<typename T>(T) -> Status {
    for (std::int64_t first = 0; first < rows.count; first += band_size) {
      const std::int64_t end = std::min(first + band_size, rows.count);
      const IndexRange band{rows.get_index(first), rows.get_index(end - 1) + 1};
      const std::vector<double> values =
          read_native_coordinate(*array.variable, *array.native_description, band, width);
      const std::int64_t depth = std::ssize(values) / (band.size() * width.size());
      std::vector<XdrWord<T>> words;
      for (std::int64_t cell = 0; cell < (end - first) * columns.count; ++cell) {
        const std::int64_t index = cell / columns.count * rows.stride * width.size() +
                                   cell % columns.count * columns.stride;
        for (std::int64_t corner = 0; corner < corners.count; ++corner) {
          words.push_back(
              encode_xdr(static_cast<T>(values[index * depth + corners.get_index(corner)])));
        }
      }
      NEARCUT_RETURN_IF_ERROR(file.write_at(offset, std::as_bytes(std::span(words))));
      offset += words.size() * sizeof(XdrWord<T>);
    }
    return {};
  });
}

std::uint64_t get_array_bytes(const DapArray& array) {
  return (array.slices.empty() ? 0 : kArrayPrefixBytes) +
         array.get_element_count() * get_xdr_bytes(array.variable->type);
}

Status add_array(const Dataset& dataset, const DapArray& array, std::uint64_t offset,
                 DapResponse& response) {
  const std::uint64_t end_offset = offset + get_array_bytes(array);
  if (!array.slices.empty()) {
    const auto count = encode_xdr(static_cast<std::int32_t>(array.get_element_count()));
    const std::array prefix{count, count};
    NEARCUT_RETURN_IF_ERROR(response.file.write_at(offset, std::as_bytes(std::span(prefix))));
    offset += kArrayPrefixBytes;
  }
  if (array.coordinate != nullptr) {
    return write_coordinate(response.file, offset, array);
  }
  if (array.native_description != nullptr) {
    return write_native_coordinate(response.file, offset, array);
  }
  response.reads.push_back({format_hyperslab_query(dataset, array.variable->name, array.slices),
                            dataset.uuid, array.get_element_count(), offset, end_offset});
  return {};
}

/// Writes the result of a read to its spool.
class ArraySink final : public ResultSink {
 public:
  ArraySink(const File& file, DapRead& read, const HttpExchange& exchange)
      : file_(file), read_(read), exchange_(exchange) {}

  Status accept_plan(const QueryPlan& plan,
                     std::function<Status()> /*check_interruption*/) override {
    return check_planned_dataset(plan, read_.dataset_uuid);
  }

  Status accept_description(ResultDescription description) override {
    NEARCUT_RETURN_IF_ERROR(check_element_count(description.get_cell_count()));
    read_.spool = std::make_unique<ArraySpool>(file_, read_.begin_offset, std::move(description));
    return {};
  }

  Status accept_progress(const QueryProgress& /*progress*/) override {
    return check_client_connection(exchange_);
  }

  Status accept_frame(ByteSpan frame) override { return read_.spool->write_frame(frame); }

  Status check_completeness() const {
    return check_element_count(read_.spool->get_written_cell_count());
  }

 private:
  Status check_element_count(std::uint64_t count) const {
    if (count != read_.element_count) {
      return make_error(ErrorCode::internal, "the query {} gave {} values; expected {}",
                        read_.query_text, count, read_.element_count);
    }
    return {};
  }

  const File& file_;
  DapRead& read_;
  const HttpExchange& exchange_;
};

}  // namespace

Result<std::uint64_t> compute_dap_body_bytes(const Dataset& dataset,
                                             const std::vector<DapArray>& arrays,
                                             const HttpExchange& exchange) {
  std::uint64_t body_bytes = format_data_header(dataset, arrays, exchange).size();
  for (const DapArray& array : arrays) {
    body_bytes += get_array_bytes(array);
    if (body_bytes > kMaxResponseBytes) {
      return make_error(ErrorCode::invalid_argument,
                        "with '{}', the response has {}, above the limit of {}; request smaller "
                        "hyperslabs, or use `nearcut query` or the Python client",
                        array.variable->name, format_byte_size(body_bytes),
                        format_byte_size(kMaxResponseBytes));
    }
  }
  return body_bytes;
}

Result<DapResponse> prepare_dap_response(const Dataset& dataset,
                                         const std::vector<DapArray>& arrays,
                                         const std::filesystem::path& directory,
                                         const HttpExchange& exchange) {
  const std::string header = format_data_header(dataset, arrays, exchange);
  NEARCUT_ASSIGN_OR_RETURN(File file, create_unlinked_file(directory));
  DapResponse response{std::move(file), header.size()};
  NEARCUT_RETURN_IF_ERROR(response.file.write_at(0, as_byte_span(header)));
  for (const DapArray& array : arrays) {
    NEARCUT_RETURN_IF_ERROR(add_array(dataset, array, response.body_bytes, response));
    response.body_bytes += get_array_bytes(array);
  }
  return response;
}

tl::expected<void, QueryFailure> run_dap_reads(Gateway& gateway, DapResponse& response,
                                               HttpExchange& exchange) {
  for (DapRead& read : response.reads) {
    ArraySink sink(response.file, read, exchange);
    NEARCUT_RETURN_IF_ERROR(run_query(gateway, exchange, {read.query_text}, sink));
    if (const Status status = sink.check_completeness(); !status) {
      return tl::make_unexpected(QueryFailure{status.error()});
    }
  }
  return {};
}

Status send_dap_body(const DapResponse& response, const BodySink& sink) {
  std::uint64_t offset = 0;
  for (const DapRead& read : response.reads) {
    NEARCUT_RETURN_IF_ERROR(send_file_range(sink, response.file, offset, read.begin_offset));
    NEARCUT_RETURN_IF_ERROR(read.spool->send_values(sink));
    offset = read.end_offset;
  }
  return send_file_range(sink, response.file, offset, response.body_bytes);
}

}  // namespace nearcut
