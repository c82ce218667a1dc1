#include "client/query/download.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/processors.h"
#include "client/query/background_writer.h"
#include "client/query/destination.h"
#include "client/query/position_batches.h"
#include "client/query/query_stream.h"
#include "output/file_conventions.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

class Download final : private ResultConsumer {
 public:
  /// `is_request_stored` states that `request` was read from the destination.
  Download(const Destination& destination, const DownloadOptions& options, OutputRequest request,
           bool is_request_stored)
      : destination_(destination),
        options_(options),
        request_(std::move(request)),
        mode_(request_.cursor && request_.cursor->result_bytes > 0 ? WriterMode::resume
                                                                   : WriterMode::create),
        is_resumption_(is_request_stored),
        is_request_stored_(is_request_stored) {
    request_.connection_count = options.connection_count;
  }

  Result<Json> run_query(const Connection& connection) {
    Result<Json> statistics = write_output(connection);
    if (!statistics) {
      handle_error(statistics.error());
    }
    writer_.reset();
    return statistics;
  }

  [[nodiscard]] bool was_accepted() const { return progress_.result_bytes > 0; }
  /// A crash between the output's renaming and the request's removal leaves this state.
  [[nodiscard]] bool is_staged_output_missing() const { return is_staged_output_missing_; }

 private:
  Result<Json> write_output(const Connection& connection) {
    // The partial output of an earlier query is kept until this one has been accepted.
    if (!destination_.partial_output.has_request()) {
      NEARCUT_RETURN_IF_ERROR(begin_request());
    }
    const auto batches = PositionBatches::divide_query(request_.query_text);
    NEARCUT_ASSIGN_OR_RETURN(
        Json statistics,
        batches
            ? batches->stream_result(connection, request_, *this, options_.is_interrupted)
            : stream_query(connection, request_, *this, options_.is_interrupted, is_resumption_));
    if (request_.cursor &&
        (request_.is_output_compressed || (destination_.format != OutputFormat::netcdf &&
                                           destination_.format != OutputFormat::zarr))) {
      // The conversion of the spool may fail or be killed.
      start_checkpoint();
    }
    NEARCUT_RETURN_IF_ERROR(writer_->finish_output());
    NEARCUT_RETURN_IF_ERROR(check_replaceable(destination_.path, destination_.format));
    NEARCUT_RETURN_IF_ERROR(destination_.partial_output.commit_output());
    statistics["job_id"] = request_.job_id;
    return statistics;
  }

  Status begin_request() {
    NEARCUT_RETURN_IF_ERROR(destination_.partial_output.begin_request(request_));
    return std::exchange(is_request_stored_, true) ? Status()
                                                   : remove_outdated_marker(destination_.path);
  }

  Status accept_description(const ResultDescription& description) override {
    progress_.result_bytes = description.get_result_bytes();
    if (writer_) {
      return {};
    }
    if (mode_ == WriterMode::create) {
      // The request now has a cursor, which pins the versions that the gateway has accepted.
      NEARCUT_RETURN_IF_ERROR(begin_request());
    }
    const auto open_writer = [&](const ResultDescription& written) {
      const fs::path path = destination_.partial_output.get_staged_path();
      const std::int64_t thread_count = count_usable_processors();
      return request_.is_output_compressed
                 ? open_compressing_writer(destination_.format, written, path, mode_, thread_count)
                 : open_result_writer(destination_.format, written, path, mode_, thread_count,
                                      request_.point_columns.get());
    };
    auto writer = request_.missing_value
                      ? open_filling_writer(description, *request_.missing_value, open_writer)
                      : open_writer(description);
    if (!writer) {
      is_staged_output_missing_ = writer.error().code == ErrorCode::not_found;
      return tl::unexpected<Error>(writer.error());
    }
    writer_.emplace(*std::move(writer));
    return {};
  }

  Status accept_progress(const QueryProgress& progress) override {
    progress_.queue_position = progress.queue_position;
    progress_.completed_fraction = progress.completed_fraction;
    finish_frame();
    return {};
  }

  [[nodiscard]] std::uint64_t get_file_offset(const ResultBufferView& buffer) const override {
    return writer_->get_file_offset(buffer);
  }

  Status accept_buffer(const ResultBufferView& buffer, Block frame) override {
    NEARCUT_RETURN_IF_ERROR(writer_->write_buffer(buffer, std::move(frame)));
    finish_frame();
    return {};
  }

  Status accept_compressed_buffer(const CompressedBufferView& buffer, Block frame) override {
    NEARCUT_RETURN_IF_ERROR(writer_->write_compressed_buffer(buffer, std::move(frame)));
    finish_frame();
    return {};
  }

  void finish_frame() {
    progress_.received_bytes = request_.cursor ? request_.cursor->result_bytes : 0;
    options_.report_progress(progress_);
    if (writer_ && request_.cursor && progress_.received_bytes < progress_.result_bytes &&
        writer_->is_checkpoint_due()) {
      start_checkpoint();
    }
  }

  void start_checkpoint() {
    writer_->start_checkpoint([&output = destination_.partial_output, request = request_] {
      return output.write_checkpoint(request);
    });
  }

  [[nodiscard]] bool is_resumable(ErrorCode code) const {
    if (is_resumption_ || options_.is_interrupted()) {
      return true;
    }
    return writer_ && request_.cursor && code != ErrorCode::invalid_argument &&
           code != ErrorCode::filter_failed &&
           (request_.cursor->result_bytes > 0 || code == ErrorCode::unavailable ||
            code == ErrorCode::unreadable_segments);
  }

  /// Saves or discards the partial output. A failure to do so leaves the last checkpoint valid.
  void handle_error(Error& error) {
    if (error.code == ErrorCode::cancelled && options_.is_interrupted()) {
      error.message = "the query was interrupted";
    }
    if (!is_request_stored_) {
      return;
    }
    if (!is_resumable(error.code)) {
      // Without a request or a marker, an earlier output would pass for this query's result.
      if (std::error_code status_error;
          !fs::exists(destination_.path, status_error) || mark_output_outdated(destination_.path)) {
        std::ignore = destination_.partial_output.discard_request();
      }
      return;
    }
    if (writer_) {
      start_checkpoint();
      std::ignore = writer_->wait_until_idle();
    }
    if (error.code != ErrorCode::failed_precondition && error.code != ErrorCode::not_found) {
      error.message +=
          fmt::format("; to continue, run: nearcut resume {}", destination_.path.string());
    }
  }

  const Destination& destination_;
  const DownloadOptions& options_;
  OutputRequest request_;
  const WriterMode mode_;
  const bool is_resumption_;
  bool is_request_stored_;
  bool is_staged_output_missing_ = false;
  DownloadProgress progress_;
  std::optional<BackgroundWriter> writer_;
};

}  // namespace

Result<Json> download_query(const Connection& connection, std::string query_text,
                            const DownloadOptions& options) {
  OutputRequest request{{std::move(query_text), generate_job_id()},
                        options.is_output_compressed,
                        options.missing_value,
                        options.point_columns};
  // The work of an equal query is not outdated, even if its process keeps this one from starting.
  if (const fs::path path = resolve_output_path(options.output_path);
      has_stored_query(path, request)) {
    NEARCUT_RETURN_IF_ERROR(remove_outdated_marker(path));
  }
  NEARCUT_ASSIGN_OR_RETURN(const Destination destination, open_destination(options.output_path));
  if ((options.is_output_compressed || options.missing_value) &&
      destination.format != OutputFormat::netcdf && destination.format != OutputFormat::zarr) {
    return make_error(ErrorCode::invalid_argument,
                      "cannot {} the output '{}': it must end in .nc or .zarr",
                      options.is_output_compressed ? "compress" : "set the missing value of",
                      destination.path.string());
  }
  return Download(destination, options, std::move(request),
                  /*is_request_stored=*/false)
      .run_query(connection);
}

Result<Json> resume_download(const Connection& connection, const DownloadOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(const Destination destination, open_destination(options.output_path));
  NEARCUT_RETURN_IF_ERROR(check_output_current(destination));
  if (!destination.partial_output.has_request()) {
    if (std::error_code error; fs::exists(destination.path, error)) {
      return make_error(ErrorCode::already_exists, "nothing to resume: '{}' is complete",
                        destination.path.string());
    }
    return make_error(ErrorCode::not_found, "nothing to resume: no query was writing '{}'",
                      destination.path.string());
  }
  NEARCUT_ASSIGN_OR_RETURN(OutputRequest request, destination.partial_output.read_request());
  Download download(destination, options, request, /*is_request_stored=*/true);
  Result<Json> statistics = download.run_query(connection);
  if (statistics || options.is_interrupted()) {
    return statistics;
  }
  const ErrorCode code = statistics.error().code;
  const bool was_job_cancelled_earlier = code == ErrorCode::cancelled && !download.was_accepted();
  if (download.is_staged_output_missing() && request.cursor) {
    request.cursor = Cursor{.computation_id = request.cursor->computation_id,
                            .pinned_versions = request.cursor->pinned_versions};
  } else if (!was_job_cancelled_earlier) {
    return statistics;
  }
  request.job_id = generate_job_id();
  return Download(destination, options, std::move(request), /*is_request_stored=*/true)
      .run_query(connection);
}

}  // namespace nearcut
