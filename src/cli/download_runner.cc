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

/// A second signal ends the process at once. A hangup stays ignored under nohup.
void install_signal_handlers() {
  struct sigaction action = {};
  action.sa_handler = [](int /*signal_number*/) { is_signal_received = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    if (signal_number != SIGHUP || std::signal(SIGHUP, SIG_IGN) != SIG_IGN) {
      ::sigaction(signal_number, &action, nullptr);
    }
  }
}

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

/// `path` may be a pipe.
Status write_statistics(const std::string& path, const Json& statistics) {
  if (!(std::ofstream(path) << format_json(statistics, 2) << std::endl)) {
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
  install_signal_handlers();

  std::optional<ProgressLine> line(std::in_place);
  const DownloadOptions options{
      .output_path = output_path,
      .connection_count = connection_count.value_or(kAutomaticConnectionCount),
      .report_progress =
          [&](const DownloadProgress& progress) {
            show_progress(*line, progress, get_seconds_since(start_time));
          },
      .is_interrupted = [] { return is_signal_received.load(); }};
  NEARCUT_ASSIGN_OR_RETURN(Json statistics, download(connection, options));
  line.reset();
  statistics["elapsed_seconds"] = get_seconds_since(start_time);
  if (::isatty(STDERR_FILENO) != 0) {
    print_summary(output_path, statistics);
  }
  return statistics_path ? write_statistics(*statistics_path, statistics) : Status();
}

}  // namespace nearcut
