#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nearcut::cluster_simulation {

/// The exit status of a seed that has printed its violation.
inline constexpr int kViolationExitStatus = 3;

/// If `is_verbose`, the log lines of all processes go to standard error.
void begin_report(std::uint64_t seed, bool is_verbose);

/// Adds a log line of the calling process to the trace.
void record_log_line(std::string_view message);

/// Logs `name` with `details`, and counts it in the report.
void count_event(const std::string& name, std::string_view details = {});

/// Both print the report as one line of JSON and end the real process.
[[noreturn]] void report_success();
[[noreturn]] void report_violation(std::string_view kind, std::string_view message);

}  // namespace nearcut::cluster_simulation
