#include "gateway/file_response.h"

#include <fcntl.h>

#include "base/file.h"
#include "base/text.h"
#include "disk/disk_usage.h"
#include "executor/capacity.h"
#include "gateway/routes.h"
#include "gateway/stored_body.h"
#include "net/spool.h"
#include "output/geotiff_file.h"
#include "output/plot/plot_file.h"
#include "output/result_writer.h"

namespace nearcut {
namespace {

struct FileFormat {
  std::string_view name;
  std::string_view extension;
  OutputFormat output_format;
  std::string_view content_type;
  std::uint64_t max_result_bytes;
  /// Bounds the size of all temporary files relative to that of the result.
  std::uint64_t disk_factor;
  std::size_t writer_memory_bytes;
};

constexpr auto kFileFormats = std::to_array<FileFormat>({
    {"netcdf", "nc", OutputFormat::netcdf, "application/x-netcdf", 64 * kMebibyte, 2,
     4 * kMebibyte},
    {"csv", "csv", OutputFormat::csv, "text/csv; charset=utf-8", 4 * kMebibyte, 64, 4 * kMebibyte},
    {"png", "png", OutputFormat::png, "image/png", 64 * kMebibyte, 2, 8 * kMebibyte},
    {"geotiff", "tif", OutputFormat::geotiff, "image/tiff", 64 * kMebibyte, 10, 8 * kMebibyte},
});

Result<FileFormat> find_file_format(std::string_view name) {
  const std::string lower_case_name = to_lower_case(name);
  std::vector<std::string> names;
  for (const FileFormat& format : kFileFormats) {
    if (lower_case_name == format.name || lower_case_name == format.extension) {
      return format;
    }
    names.emplace_back(format.name);
  }
  return make_error(ErrorCode::invalid_argument, "unknown format '{}'; valid formats: {}", name,
                    join_names(names));
}

/// While it waits, the query's text is spooled, and the query has no plan, slot or memory.
Result<DiskReservation> reserve_disk_space(ResponseFileBudget& budget, std::size_t byte_count,
                                           QueryRequest& request, HttpExchange& exchange) {
  if (auto reservation = budget.try_reserve_bytes(byte_count, exchange.get_user())) {
    return reservation;
  }
  NEARCUT_ASSIGN_OR_RETURN(const Spool text,
                           exchange.spool_bytes(as_byte_span(request.query_text)));
  std::string().swap(request.query_text);
  NEARCUT_ASSIGN_OR_RETURN(DiskReservation reservation,
                           budget.wait_for_bytes(byte_count, exchange));
  NEARCUT_RETURN_IF_ERROR(
      exchange.reserve_memory(text.size(), [&] { return check_client_connection(exchange); }));
  NEARCUT_ASSIGN_OR_RETURN(request.query_text, text.read_text());
  return reservation;
}

/// Appends frames to a spool file, so that a writer's memory is needed only after the query.
class FileSink final : public ResultSink {
 public:
  FileSink(FileFormat format, std::filesystem::path directory, DiskReservation disk_reservation,
           HttpExchange& exchange)
      : format_(format),
        directory_(std::move(directory)),
        output_path_(directory_ / fmt::format("result.{}", format.extension)),
        exchange_(exchange),
        disk_reservation_(std::move(disk_reservation)) {}

  ~FileSink() override {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory_, ignored_error);
  }

  Status accept_plan(const QueryPlan& plan,
                     std::function<Status()> /*check_interruption*/) override {
    if (plan.stream_bytes.back() > format_.max_result_bytes) {
      return make_error(ErrorCode::invalid_argument,
                        "the result has {}, above the limit of {} for format={}; use `nearcut "
                        "query` or the Python client",
                        format_byte_size(plan.stream_bytes.back()),
                        format_byte_size(format_.max_result_bytes), format_.name);
    }
    disk_reservation_.shrink_to(plan.stream_bytes.back() * format_.disk_factor);
    return {};
  }

  Status accept_description(ResultDescription description) override {
    if (format_.output_format == OutputFormat::png) {
      NEARCUT_RETURN_IF_ERROR(check_plot_shape(description));
    } else if (format_.output_format == OutputFormat::geotiff) {
      NEARCUT_RETURN_IF_ERROR(check_geotiff_shape(description));
    }
    exchange_.set_header("Nearcut-Job-Id", description.origin.job_id);
    std::error_code ignored_error;
    std::filesystem::create_directories(directory_, ignored_error);
    NEARCUT_ASSIGN_OR_RETURN(spool_, create_unlinked_file(directory_));
    return accept_frame(as_byte_span(serialize_description(description)));
  }

  Status accept_progress(const QueryProgress& /*progress*/) override {
    return check_client_connection(exchange_);
  }

  Status accept_frame(ByteSpan frame) override {
    NEARCUT_RETURN_IF_ERROR(spool_->write_at(frame_offsets_.back(), frame));
    frame_offsets_.push_back(frame_offsets_.back() + frame.size());
    return {};
  }

  /// A description exists three times while it is parsed, and twice beside the writer.
  [[nodiscard]] std::size_t get_writer_memory_bytes() const {
    const std::size_t description_bytes = frame_offsets_[1];
    return std::max(3 * description_bytes, format_.writer_memory_bytes + 2 * description_bytes);
  }

  Status write_output() const {
    NEARCUT_ASSIGN_OR_RETURN(const auto description, read_frame(0).and_then([](const Block& frame) {
      return parse_description(frame.get_bytes());
    }));
    NEARCUT_ASSIGN_OR_RETURN(
        const auto writer,
        open_result_writer(format_.output_format, description, output_path_, WriterMode::create));
    std::uint64_t value_bytes = 0;
    for (std::size_t index = 1; index + 1 < frame_offsets_.size(); ++index) {
      NEARCUT_ASSIGN_OR_RETURN(const Block frame, read_frame(index));
      NEARCUT_ASSIGN_OR_RETURN(const auto buffer, parse_result_buffer(frame.get_bytes()));
      NEARCUT_RETURN_IF_ERROR(check_result_buffer(buffer, description));
      NEARCUT_RETURN_IF_ERROR(writer->write_buffer(buffer));
      value_bytes += buffer.values.size();
    }
    if (value_bytes != description.get_result_bytes()) {
      return make_error(ErrorCode::internal, "the job delivered {} of {} result bytes", value_bytes,
                        description.get_result_bytes());
    }
    return writer->finish();
  }

  Status send_output(ClientLinkState link_state, ResponseFileBudget& disk_budget) {
    NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(output_path_, O_RDONLY));
    NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
    spool_.reset();
    disk_reservation_.shrink_to(size);
    exchange_.set_header("Content-Disposition",
                         "attachment; filename=" + output_path_.filename().string());
    const auto send_file = [&](const BodySink& sink) {
      return send_file_range(sink, file, 0, size);
    };
    return send_stored_body(exchange_, {format_.content_type, size, send_file}, link_state,
                            directory_, disk_budget);
  }

 private:
  Result<Block> read_frame(std::size_t index) const {
    Block frame(frame_offsets_[index + 1] - frame_offsets_[index]);
    NEARCUT_RETURN_IF_ERROR(spool_->read_at(frame_offsets_[index], frame.get_bytes()));
    return frame;
  }

  const FileFormat format_;
  const std::filesystem::path directory_;
  const std::filesystem::path output_path_;
  HttpExchange& exchange_;
  DiskReservation disk_reservation_;
  /// The description, then the result frames.
  std::optional<File> spool_;
  std::vector<std::uint64_t> frame_offsets_ = {0};
};

}  // namespace

Status check_client_connection(const HttpExchange& exchange) {
  if (!exchange.is_client_connected()) {
    return make_error(ErrorCode::cancelled, "lost the connection to the client");
  }
  return {};
}

FileResponder::FileResponder(Gateway& gateway)
    : gateway_(gateway), disk_budget_("download files") {}

Status FileResponder::serve_query(QueryRequest request, std::string_view format_name,
                                  HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const FileFormat format, find_file_format(format_name));
  if (request.cursor || request.connection_count) {
    return make_error(ErrorCode::invalid_argument,
                      "a request with format={} cannot have a cursor or 'connections'",
                      format.name);
  }
  const std::size_t limit_bytes = gateway_.context.memory.request.get_limit_bytes();
  NEARCUT_RETURN_IF_ERROR(check_memory_demand(
      {"request", format.writer_memory_bytes, limit_bytes, gateway_.context.self.id}));
  // Only the plan states the size of the result, so the reservation starts with the format's limit.
  NEARCUT_ASSIGN_OR_RETURN(
      DiskReservation disk_reservation,
      reserve_disk_space(disk_budget_, format.max_result_bytes * format.disk_factor, request,
                         exchange));
  NEARCUT_ASSIGN_OR_RETURN(const auto directory,
                           choose_temporary_directory(gateway_.context.disks));
  FileSink sink(format, generate_staging_path(directory), std::move(disk_reservation), exchange);
  if (const auto outcome = run_query(gateway_, exchange, std::move(request), sink); !outcome) {
    return send_failure(exchange, outcome.error());
  }
  NEARCUT_RETURN_IF_ERROR(
      exchange.reserve_memory(std::min(sink.get_writer_memory_bytes(), limit_bytes),
                              [&] { return check_client_connection(exchange); }));
  NEARCUT_RETURN_IF_ERROR(sink.write_output());
  NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
  return sink.send_output(gateway_.client_links.get_link_state(exchange.get_user().name),
                          disk_budget_);
}

}  // namespace nearcut
