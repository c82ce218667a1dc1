#include "cli/download_runner.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "cli/progress_line.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

std::atomic<bool> is_signal_received = false;

double get_seconds_since(Clock::time_point start_time) {
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

void show_progress(ProgressLine& line, const DownloadProgress& progress, double elapsed_seconds) {
  if (progress.queue_position > 0) {
    line.show_text(
        fmt::format("queued at position {}, {:.0f} s", progress.queue_position, elapsed_seconds));
  } else if (progress.result_bytes > 0) {
    line.show_fraction(
        progress.completed_fraction,
        fmt::format("received {} of {}, {:.0f} s", format_byte_size(progress.received_bytes),
                    format_byte_size(progress.result_bytes), elapsed_seconds));
  }
}

Status check_writable(const std::filesystem::path& path) {
  if (::access(path.c_str(), W_OK) != 0 &&
      (errno != ENOENT || ::access((path.parent_path() / ".").c_str(), W_OK) != 0)) {
    return make_errno_error("write", path);
  }
  return {};
}

void print_summary(const std::filesystem::path& output_path, const Json& statistics) {
  const auto format_size = [&](const char* key) {
    return format_byte_size(statistics.value(key, std::uint64_t{0}));
  };
  const std::string summary = fmt::format(
      "wrote {} in {:.2f} s: selected {}, read {}, moved {} between nodes, returned {}\n",
      output_path.string(), statistics.value("elapsed_seconds", 0.0), format_size("selected_bytes"),
      format_size("read_bytes"), format_size("network_bytes"), format_size("result_bytes"));
  std::fputs(summary.c_str(), stderr);
}

}  // namespace

std::function<bool()> catch_signals(std::initializer_list<int> signal_numbers) {
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) { is_signal_received = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : signal_numbers) {
    if (signal_number != SIGHUP || std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
      ::sigaction(signal_number, &action, nullptr);
    }
  }
  return [] { return is_signal_received.load(); };
}

Status write_statistics(const std::string& path, const Json& statistics) {
  if (!(std::ofstream(path) << format_json(statistics, 2) << std::endl)) {
    return make_errno_error("write", path);
  }
  return {};
}

std::vector<Parameter> make_output_parameters(bool is_output_required) {
  return {
      {.name = "-o,--output",
       .help = "A path that ends in .nc, .zarr, .csv, .png or .tif",
       .value_name = "OUTPUT",
       .is_required = is_output_required},
      {.name = "--compress",
       .help = "Compress a NetCDF or Zarr output without loss",
       .type = ValueType::flag},
      {.name = "--missing-value",
       .help = "The _FillValue of floating-point variables instead of NaN, which NCO does not skip",
       .type = ValueType::integer,
       .value_name = "INTEGER"}};
}

Status download_to_output(const Arguments& arguments, const std::string& query_text,
                          PointColumns point_columns) {
  // float32 holds these integers exactly.
  constexpr std::int64_t kMaxMissingValue = 1 << 24;
  const std::optional<std::int64_t> missing_value = arguments.find_integer("--missing-value");
  if (missing_value && (*missing_value < -kMaxMissingValue || *missing_value > kMaxMissingValue)) {
    return make_error(ErrorCode::invalid_argument, "--missing-value is {0}, expected -{1} to {1}",
                      *missing_value, kMaxMissingValue);
  }
  return run_download(arguments, arguments.get_text("--output"),
                      [&](const Connection& connection, DownloadOptions options) {
                        options.is_output_compressed = arguments.has_value("--compress");
                        options.missing_value = missing_value;
                        if (!point_columns.rows.empty()) {
                          options.point_columns =
                              std::make_shared<PointColumns>(std::move(point_columns));
                        }
                        return download_query(connection, query_text, options);
                      });
}

std::vector<Parameter> make_download_parameters() {
  return {
      {.name = "--connections",
       .help = "Receive the result over N connections; by default, as many as raise the rate",
       .type = ValueType::integer,
       .value_name = "N"},
      {.name = "--stats", .help = "Write the query's statistics as JSON", .value_name = "FILE"}};
}

Status run_download(const Arguments& arguments, const std::filesystem::path& output_path,
                    const DownloadFunction& download) {
  const Clock::time_point start_time = Clock::now();
  const std::optional<std::string> statistics_path = arguments.find_text("--stats");
  if (statistics_path) {
    NEARCUT_RETURN_IF_ERROR(check_writable(*statistics_path));
  }
  const std::optional<std::int64_t> connection_count = arguments.find_integer("--connections");
  if (connection_count && (*connection_count < 1 || *connection_count > kMaxConnectionCount)) {
    return make_error(ErrorCode::invalid_argument, "--connections is {}; expected 1 to {}",
                      *connection_count, kMaxConnectionCount);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());

  std::optional<ProgressLine> line(std::in_place);
  const DownloadOptions options{
      .output_path = output_path,
      .connection_count = connection_count.value_or(kAutomaticConnectionCount),
      .report_progress =
          [&](const DownloadProgress& progress) {
            show_progress(*line, progress, get_seconds_since(start_time));
          },
      .is_interrupted = catch_signals({SIGINT, SIGTERM, SIGHUP})};
  NEARCUT_ASSIGN_OR_RETURN(Json statistics, download(connection, options));
  line.reset();
  statistics["elapsed_seconds"] = get_seconds_since(start_time);
  if (::isatty(STDERR_FILENO) != 0) {
    print_summary(output_path, statistics);
  }
  return statistics_path ? write_statistics(*statistics_path, statistics) : Status();
}

}  // namespace nearcut
