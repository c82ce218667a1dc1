#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <cstdio>

#include "base/argument_text.h"
#include "base/text.h"

namespace nearcut {
namespace {

constexpr int kFailureExitStatus = 1;
constexpr int kUsageExitStatus = 2;

std::string get_last_name(const Parameter& parameter) {
  return parameter.name.substr(parameter.name.rfind(',') + 1);
}

std::string describe_type_error(ValueType type, const std::string& text) {
  if (type == ValueType::integer && !parse_number<std::int64_t>(text)) {
    return fmt::format("'{}' is not an integer", text);
  }
  if (type == ValueType::number && !parse_number<double>(text)) {
    return fmt::format("'{}' is not a number", text);
  }
  return {};
}

void add_parameter(CLI::App& app, const Parameter& parameter) {
  if (parameter.type == ValueType::flag) {
    app.add_flag(parameter.name, parameter.help)->disable_flag_override();
    return;
  }
  CLI::Option* option = app.add_option(parameter.name, parameter.help);
  option->required(parameter.is_required)->type_name(parameter.value_name);
  option->check(
      [&parameter](const std::string& text) { return describe_type_error(parameter.type, text); });
  option->default_str(parameter.default_value.value_or(""));
  if (parameter.is_repeated && parameter.name.starts_with('-')) {
    option->take_all();
  } else if (parameter.is_repeated) {
    option->expected(1, -1)->allow_extra_args();
  }
}

void define_command(CLI::App& app, const Command& command) {
  std::string footer = command.examples.empty() ? "" : "Examples:";
  for (const std::string& example : command.examples) {
    footer += "\n  " + example;
  }
  app.footer(footer);
  for (const Parameter& parameter : command.parameters) {
    add_parameter(app, parameter);
  }
  for (const Command& subcommand : command.subcommands) {
    define_command(*app.add_subcommand(subcommand.name, subcommand.summary), subcommand);
  }
  // run_selected_command() reports an unknown subcommand with the valid choices.
  app.allow_extras(!command.subcommands.empty());
  app.require_subcommand(0, 1);
}

Arguments collect_arguments(const CLI::App& app, const Command& command) {
  std::vector<Arguments::Value> values;
  std::map<const CLI::Option*, std::size_t> value_counts;
  for (const CLI::Option* option : app.parse_order()) {
    if (const std::size_t index = value_counts[option]++; index < option->results().size()) {
      values.push_back({option->get_name(), option->results()[index]});
    }
  }
  for (const Parameter& parameter : command.parameters) {
    if (parameter.default_value && app.count(get_last_name(parameter)) == 0) {
      values.push_back({get_last_name(parameter), *parameter.default_value});
    }
  }
  return Arguments(std::move(values));
}

int report_error(std::string_view message, int exit_status) {
  std::fputs(fmt::format("error: {}\n", message).c_str(), stderr);
  return exit_status;
}

int run_selected_command(const CLI::App& app, const Command& command) {
  if (command.run) {
    const Status status = command.run(collect_arguments(app, command));
    if (!status) {
      return report_error(escape_control_characters(status.error().message), kFailureExitStatus);
    }
    return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
               ? 0
               : report_error("cannot write to standard output", kFailureExitStatus);
  }
  std::vector<std::string> names;
  for (const Command& subcommand : command.subcommands) {
    if (app.got_subcommand(subcommand.name) && app.remaining().empty()) {
      return run_selected_command(*app.get_subcommand(subcommand.name), subcommand);
    }
    names.push_back(subcommand.name);
  }
  return report_error(app.remaining().empty()
                          ? "a subcommand is required\n\n" + app.help()
                          : fmt::format("unknown subcommand '{}'; valid choices: {}",
                                        app.remaining().front(), join_names(names)),
                      kUsageExitStatus);
}

}  // namespace

bool Arguments::has_value(std::string_view name) const { return find_text(name).has_value(); }

std::optional<std::string> Arguments::find_text(std::string_view name) const {
  const auto value = std::ranges::find(values_, name, &Value::name);
  return value == values_.end() ? std::nullopt : std::optional(value->text);
}

std::optional<std::int64_t> Arguments::find_integer(std::string_view name) const {
  return parse_number<std::int64_t>(get_text(name));
}

std::optional<double> Arguments::find_number(std::string_view name) const {
  return parse_number<double>(get_text(name));
}

std::string Arguments::get_text(std::string_view name) const {
  return find_text(name).value_or("");
}

std::vector<std::string> Arguments::get_texts(std::string_view name) const {
  std::vector<std::string> texts;
  for (const Value& value : values_) {
    if (value.name == name) {
      texts.push_back(value.text);
    }
  }
  return texts;
}

int run_command_line(const Command& root, int argument_count, const char* const* arguments) {
  CLI::App app(root.summary, root.name);
  try {
    app.set_version_flag("--version", root.name + " " NEARCUT_VERSION);
    define_command(app, root);
    app.parse(argument_count, arguments);
    return run_selected_command(app, root);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_error(fmt::format("{}; see --help", error.what()), kUsageExitStatus);
  } catch (const std::exception& exception) {
    return report_error(exception.what(), kFailureExitStatus);
  }
}

}  // namespace nearcut
