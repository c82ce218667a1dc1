#pragma once

#include "cli/command.h"

namespace nearcut {

/// Returns `nearcut` with all its subcommands.
[[nodiscard]] Command make_root_command();

// Each subcommand is defined in <name>_command.cc and listed in commands.cc.
[[nodiscard]] Command make_catalog_command();
[[nodiscard]] Command make_cluster_command();
[[nodiscard]] Command make_completion_command();
[[nodiscard]] Command make_dataset_command();
[[nodiscard]] Command make_explain_command();
[[nodiscard]] Command make_filter_command();
[[nodiscard]] Command make_generate_command();
[[nodiscard]] Command make_job_command();
[[nodiscard]] Command make_ingest_command();
[[nodiscard]] Command make_node_command();
[[nodiscard]] Command make_usage_command();
[[nodiscard]] Command make_user_command();
[[nodiscard]] Command make_query_command();
[[nodiscard]] Command make_resume_command();

}  // namespace nearcut
