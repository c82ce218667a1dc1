#include "cli/commands.h"

namespace nearcut {

Command make_root_command() {
  Command root{.name = "nearcut",
               .summary = "Subset and reduce gridded archives next to the disks that hold them"};
  root.subcommands = {
      make_cluster_command(),
      make_node_command(),
  };
  return root;
}

}  // namespace nearcut
