#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>

#include "cluster_simulation/report.h"
#include "cluster_simulation/scenario.h"
#include "cluster_simulation/wrappers.h"

namespace nearcut::cluster_simulation {
namespace {

/// Ends a seed in which a thread loops without blocking.
constexpr rlimit kCpuSecondsLimit{60, 61};

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  bool is_verbose = false;
  ScenarioKind kind = ScenarioKind::mixed;
  std::string_view mutation;
};

/// Does not allocate, so that each seed starts with the same heap whatever the arguments are.
std::optional<Options> parse_options(std::span<char*> arguments) {
  Options options;
  int number_count = 0;
  for (const std::string_view argument : arguments) {
    if (argument == "--verbose") {
      options.is_verbose = true;
    } else if (argument == "--fork-catalog") {
      options.kind = ScenarioKind::forked_catalog;
    } else if (argument == "--bursts") {
      options.kind = ScenarioKind::bursts;
    } else if (std::ranges::count(kMutationNames, argument) > 0) {
      options.mutation = argument;
    } else {
      std::uint64_t& number = ++number_count == 1 ? options.first_seed : options.seed_count;
      const auto [end, error] = std::from_chars(argument.begin(), argument.end(), number);
      if (error != std::errc() || end != argument.end()) {
        return std::nullopt;
      }
    }
  }
  return number_count == 1 || number_count == 2 ? std::optional(options) : std::nullopt;
}

/// Runs `seed` in a child process, and returns whether it had no violation.
bool check_seed(std::uint64_t seed, const Options& options) {
  const pid_t child = fork();
  if (child == 0) {
    setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);
    run_seed(seed, options.is_verbose, options.kind);
  }
  int status = -1;
  waitpid(child, &status, 0);
  if (status != 0 && !(WIFEXITED(status) && WEXITSTATUS(status) == kViolationExitStatus)) {
    fmt::print("{{\"violation\":\"crash\",\"message\":\"wait status {}\",\"seed\":{}}}\n", status,
               seed);
  }
  return status == 0;
}

int run_seeds(std::span<char*> arguments) {
  const std::optional<Options> options = parse_options(arguments);
  if (!options) {
    fmt::print(stderr,
               "usage: simulate_cluster FIRST_SEED [SEED_COUNT] [--verbose] "
               "[--fork-catalog|--bursts] [{}]\n",
               fmt::join(kMutationNames, "|"));
    return 2;
  }
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  wrapper_options.mutation = options->mutation;
  bool has_passed = true;
  for (std::uint64_t index = 0; index < options->seed_count; ++index) {
    has_passed &= check_seed(options->first_seed + index, *options);
  }
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace nearcut::cluster_simulation

int main(int argc, char** argv) {
  return nearcut::cluster_simulation::run_seeds({argv + 1, argv + argc});
}
