#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// The parser refuses a value of another type.
enum class ValueType : std::uint8_t { text, integer, number, flag };

struct Parameter {
  /// "--dir" or "-o,--output" for an option, "DATASET" for a positional argument.
  std::string name;
  std::string help;
  ValueType type = ValueType::text;
  /// The placeholder of an option's value in the help, such as "DIR".
  std::string value_name;
  std::optional<std::string> default_value;
  bool is_required = false;
  /// An option may be given many times; a positional argument takes all remaining values.
  bool is_repeated = false;
};

/// The parsed command line. A parameter is identified by its last name: "--output" or "DATASET".
class Arguments {
 public:
  struct Value {
    std::string name;
    std::string text;
  };

  explicit Arguments(std::vector<Value> values) : values_(std::move(values)) {}

  /// Returns whether the parameter was given or has a default.
  [[nodiscard]] bool has_value(std::string_view name) const;

  [[nodiscard]] std::optional<std::string> find_text(std::string_view name) const;
  [[nodiscard]] std::optional<std::int64_t> find_integer(std::string_view name) const;
  [[nodiscard]] std::optional<double> find_number(std::string_view name) const;
  /// Returns "" for an absent parameter.
  [[nodiscard]] std::string get_text(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> get_texts(std::string_view name) const;

  /// Returns all values in command-line order, followed by the defaults.
  [[nodiscard]] const std::vector<Value>& get_values() const { return values_; }

 private:
  std::vector<Value> values_;
};

/// Has either `run` or `subcommands`.
struct Command {
  std::string name;
  std::string summary;
  /// Command lines for the end of the help.
  std::vector<std::string> examples;
  std::vector<Parameter> parameters;
  /// An error is printed to standard error and gives exit status 1.
  std::function<Status(const Arguments&)> run;
  std::vector<Command> subcommands;
};

/// Parses the command line, runs the selected command below `root`, and returns the exit status.
[[nodiscard]] int run_command_line(const Command& root, int argument_count,
                                   const char* const* arguments);

}  // namespace nearcut
