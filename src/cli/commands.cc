#include "cli/commands.h"

namespace nearcut {

Command make_root_command() {
  Command root{.name = "nearcut",
               .summary = "Subset and reduce gridded archives next to the disks that hold them"};
  root.subcommands.push_back(make_query_command());
  root.subcommands.push_back(make_resume_command());
  root.subcommands.push_back(make_explain_command());
  root.subcommands.push_back(make_job_command());
  root.subcommands.push_back(make_dataset_command());
  root.subcommands.push_back(make_ingest_command());
  root.subcommands.push_back(make_generate_command());
  root.subcommands.push_back(make_filter_command());
  root.subcommands.push_back(make_cluster_command());
  root.subcommands.push_back(make_node_command());
  root.subcommands.push_back(make_user_command());
  root.subcommands.push_back(make_usage_command());
  root.subcommands.push_back(make_catalog_command());
  root.subcommands.push_back(make_completion_command());
  return root;
}

}  // namespace nearcut
