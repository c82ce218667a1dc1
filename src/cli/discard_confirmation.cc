#include "cli/discard_confirmation.h"

#include <unistd.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/ingest/ingest_session.h"

namespace nearcut {
namespace {

std::string format_count(std::int64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_retention(std::chrono::seconds retention) {
  const auto days = std::chrono::floor<std::chrono::days>(retention);
  return days.count() > 0 ? format_count(days.count(), "day")
                          : format_count(retention.count(), "second");
}

std::uint64_t get_version_bytes(const Json& version) { return version.at("uncompressed_bytes"); }

bool is_retired(const Json& version) { return !version.at("is_latest").get<bool>(); }

std::string describe_restore(const std::string& name, std::int64_t version, const Json& listing) {
  const std::chrono::seconds retention(
      listing.at("discarded_retention_seconds").get<std::int64_t>());
  return fmt::format("`nearcut dataset restore {} --version {}` undoes that within {}", name,
                     version, format_retention(retention));
}

Status prompt_for_confirmation(const Arguments& arguments) {
  if (::isatty(STDIN_FILENO) == 0 || ::isatty(STDERR_FILENO) == 0 || arguments.has_value("--yes")) {
    return {};
  }
  fmt::print(stderr, "Continue? [y/N] ");
  std::string line;
  std::getline(std::cin, line);
  if (const std::string answer = to_lower_case(trim_whitespace(line));
      answer != "y" && answer != "yes") {
    return make_error(ErrorCode::cancelled, "not confirmed; the dataset is unchanged");
  }
  return {};
}

}  // namespace

Parameter make_yes_flag() {
  return {.name = "-y,--yes",
          .help = "On a terminal, do not ask before discarding data",
          .type = ValueType::flag};
}

Status confirm_discard(const Connection& connection, const Arguments& arguments, DiscardScope scope,
                       std::optional<std::int64_t> restored_version) {
  const std::string name = arguments.get_text("DATASET");
  NEARCUT_ASSIGN_OR_RETURN(const Json listing, fetch_version_listing(connection, name));
  auto versions = listing.at("versions").get<std::vector<Json>>();
  if (restored_version && std::ranges::none_of(versions, [&](const Json& version) {
        const std::int64_t number = version.at("version");
        return version.value("first_prefix_version", number) <= *restored_version &&
               *restored_version < number + (is_retired(version) ? 1 : 0);
      })) {
    return {};
  }
  for (const Json& version : versions) {
    const bool is_affected = scope != DiscardScope::latest_version || !is_retired(version) ||
                             version.at("version").get<std::int64_t>() == restored_version;
    if (is_affected && version.contains("denial_reason")) {
      return make_error(ErrorCode::permission_denied, "{}", version.value("denial_reason", ""));
    }
  }
  if (scope == DiscardScope::latest_version) {
    std::erase_if(versions, is_retired);
  }
  if (versions.empty()) {
    return {};
  }
  const Json& largest = *std::ranges::max_element(versions, {}, get_version_bytes);
  const std::int64_t number = largest.at("version");
  const std::string size =
      fmt::format("{}, {}", format_count(largest.at("shape").value("time", 1), "time step"),
                  format_byte_size(get_version_bytes(largest)));
  if (scope == DiscardScope::latest_version) {
    fmt::print(stderr, "this discards version {} of dataset '{}' ({}); {}\n", number, name, size,
               describe_restore(name, number, listing));
  } else {
    fmt::print(stderr,
               "this permanently discards {} of dataset '{}'; the largest is version {} ({})\n",
               format_count(std::ssize(versions), "version"), name, number, size);
    for (const Json& version : versions) {
      for (const std::string& tag : version.value("tags", std::vector<std::string>())) {
        fmt::print(stderr, "this includes the version with the tag '{}'\n", tag);
      }
    }
  }
  return prompt_for_confirmation(arguments);
}

Status confirm_step_discard(const Connection& connection, const Arguments& arguments,
                            std::string_view action, std::int64_t step_count,
                            std::string_view noun) {
  const std::string name = arguments.get_text("DATASET");
  NEARCUT_ASSIGN_OR_RETURN(const Json listing, fetch_version_listing(connection, name));
  const Json& versions = listing.at("versions");
  if (versions.empty()) {
    return {};
  }
  fmt::print(stderr, "this {} {} of dataset '{}'; {}\n", action, format_count(step_count, noun),
             name, describe_restore(name, versions.back().at("version"), listing));
  return prompt_for_confirmation(arguments);
}

}  // namespace nearcut
