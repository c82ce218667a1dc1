#include "base/fatal_signals.h"
#include "base/log.h"
#include "cli/commands.h"
#include "node/node.h"
#include "service/memory.h"

namespace nearcut {

Command make_node_command() {
  return {.name = "node",
          .summary = "Run one storage or compute node in the foreground",
          .examples = {"nearcut node --config /etc/nearcut/storage-0/node.toml"},
          .parameters = {{.name = "--config",
                          .help = "The node's TOML configuration",
                          .value_name = "FILE",
                          .is_required = true}},
          .run = [](const Arguments& arguments) {
            install_fatal_signal_handler();
            return load_node_config(arguments.get_text("--config"))
                .and_then([](const NodeConfig& config) {
                  if (const Status status = lock_program_pages(config.memory_bytes); !status) {
                    log_warning("{}", status.error().message);
                  }
                  return run_node(config);
                });
          }};
}

}  // namespace nearcut
