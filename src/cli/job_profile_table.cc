#include "cli/job_profile_table.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "cli/output.h"

namespace nearcut {
namespace {

std::string format_seconds(const Json& object, const char* pointer) {
  const Json::json_pointer path(pointer);
  return object.contains(path) ? fmt::format("{:.2f} s", object.at(path).get<double>()) : "-";
}

std::string format_cores(const Json& value) { return fmt::format("{:.2f}", value.get<double>()); }

void print_finish_times(const Json& roles) {
  Table rows = {{"NODES", "WITH WORK", "HALF STARTED", "HALF FINISHED", "90% FINISHED", "LAST"}};
  for (const Json& role : roles) {
    rows.push_back({role.at("role"),
                    fmt::format("{} of {}", role.at("working_node_count").get<int>(),
                                role.at("node_count").get<int>()),
                    format_seconds(role, "/median_start_seconds"),
                    format_seconds(role, "/finish_seconds/p50"),
                    format_seconds(role, "/finish_seconds/p90"),
                    format_seconds(role, "/finish_seconds/last")});
  }
  print_table(rows);
}

void print_activity(const Json& roles) {
  Table rows = {{"UNTIL 90%", "COMPUTING", "DISK", "RECEIVING", "SENDING", "MEMORY", "IDLE",
                 "USER CORES", "KERNEL CORES", "BUSIEST SCHEDULER"}};
  for (const Json& role : roles) {
    const Json& activity = role.at("activity");
    rows.push_back({role.at("role")});
    for (const char* state : {"computing", "disk", "receiving", "sending", "memory", "idle"}) {
      rows.back().push_back(fmt::format("{:.0f}%", 100 * activity.at(state).get<double>()));
    }
    rows.back().insert(rows.back().end(), {format_cores(activity.at("user_cpu")),
                                           format_cores(activity.at("kernel_cpu")),
                                           format_cores(role.at("max_scheduler_cpu"))});
  }
  print_table(rows);
}

void print_last_nodes(const Json& roles) {
  Table rows = {{"LAST NODES", "FINISHED", "WORK UNITS", "READ", "CPU", "CAUSE"}};
  for (const Json& role : roles) {
    for (const Json& node : role.at("last_nodes")) {
      rows.push_back({node.at("node"), format_seconds(node, "/finish_seconds"),
                      format_json(node.at("work_count")), format_byte_size(node.at("read_bytes")),
                      format_seconds(node, "/cpu_seconds"), node.at("cause")});
    }
  }
  print_table(rows);
}

}  // namespace

void print_job_profile(const Json& profile) {
  fmt::print("Elapsed: {}\n", format_seconds(profile, "/elapsed_seconds"));
  for (const auto print_section : {print_finish_times, print_activity, print_last_nodes}) {
    fmt::print("\n");
    print_section(profile.at("roles"));
  }
  if (const Json& node_ids = profile.at("unreachable_nodes"); !node_ids.empty()) {
    log_warning("the profile lacks these unreachable nodes: {}", join_names(node_ids));
  }
}

}  // namespace nearcut
