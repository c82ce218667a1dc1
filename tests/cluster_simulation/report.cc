#include "cluster_simulation/report.h"

#include <unistd.h>

#include <cstdio>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/json.h"
#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {
namespace {

struct Report {
  std::uint64_t seed = 0;
  bool is_verbose = false;
  std::map<std::string, std::int64_t> event_counts;
};

Report report;

[[noreturn]] void print_report(Json document, int exit_status) {
  document["seed"] = report.seed;
  document["simulated_seconds"] = get_time() / 1s;
  document["trace_hash"] = fmt::format("{:016x}", get_trace_hash());
  document["event_counts"] = report.event_counts;
  fmt::print("{}\n", format_json(document));
  std::fflush(stdout);
  _exit(exit_status);
}

}  // namespace

void begin_report(std::uint64_t seed, bool is_verbose) { report = {seed, is_verbose}; }

void record_log_line(std::string_view message) {
  add_to_trace_hash(compute_crc32c(as_byte_span(message)));
  // Printing must not allocate, or addresses and with them the schedule could depend on it.
  if (report.is_verbose) {
    std::fprintf(stderr, "%10.6f %-10s %.*s\n", std::chrono::duration<double>(get_time()).count(),
                 get_current_process()->name.c_str(), static_cast<int>(message.size()),
                 message.data());
  }
}

void count_event(const std::string& name, std::string_view details) {
  ++report.event_counts[name];
  record_log_line(fmt::format("[{}] {}", name, details));
}

void report_success() { print_report({}, EXIT_SUCCESS); }

void report_violation(std::string_view kind, std::string_view message) {
  if (report.is_verbose) {
    print_thread_stacks();
  }
  print_report({{"violation", kind}, {"message", message}}, kViolationExitStatus);
}

}  // namespace nearcut::cluster_simulation
