#include <algorithm>

#include "base/text.h"
#include "cli/commands.h"

namespace nearcut {
namespace {

/// The placeholder receives one case branch per command.
constexpr std::string_view kScript = R"script(_nearcut_list_words() {{
  case "$1" in
{}    *) return 1 ;;
  esac
}}

_nearcut_complete() {{
  local selected=nearcut current="${{COMP_WORDS[COMP_CWORD]}}" index word
  for ((index = 1; index < COMP_CWORD; index++)); do
    _nearcut_list_words "$selected ${{COMP_WORDS[index]}}" >/dev/null || break
    selected="$selected ${{COMP_WORDS[index]}}"
  done
  COMPREPLY=()
  for word in $(_nearcut_list_words "$selected"); do
    # Options appear only after a dash, so that file names complete otherwise.
    if [[ "$word" == "$current"* && ("$word" != -* || "$current" == -*) ]]; then
      COMPREPLY+=("$word")
    fi
  done
}}

complete -o default -F _nearcut_complete nearcut
)script";

std::string format_branches(const Command& command, const std::string& command_path) {
  std::string words = "--help";
  std::string nested_branches;
  for (const Command& subcommand : command.subcommands) {
    words += " " + subcommand.name;
    nested_branches += format_branches(subcommand, command_path + " " + subcommand.name);
  }
  for (const Parameter& parameter : command.parameters) {
    words += parameter.name.starts_with('-') ? " " + parameter.name : "";
  }
  std::ranges::replace(words, ',', ' ');
  return fmt::format("    '{}') echo '{}' ;;\n{}", command_path, words, nested_branches);
}

Status print_script(const Arguments& arguments) {
  const std::string shell = to_lower_case(arguments.get_text("SHELL"));
  if (shell == "zsh") {
    fmt::print("autoload -U +X bashcompinit && bashcompinit\n");
  } else if (shell != "bash") {
    return make_error(ErrorCode::invalid_argument, "unknown shell '{}'; valid choices: bash, zsh",
                      shell);
  }
  const Command root = make_root_command();
  fmt::print(kScript, format_branches(root, root.name));
  return {};
}

}  // namespace

Command make_completion_command() {
  return {.name = "completion",
          .summary = "Print a script that completes nearcut commands in a shell",
          .examples = {"source <(nearcut completion bash)"},
          .parameters = {{.name = "SHELL", .help = "bash or zsh", .default_value = "bash"}},
          .run = print_script};
}

}  // namespace nearcut
