#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  return nearcut::run_command_line(nearcut::make_root_command(), argument_count, arguments);
}
