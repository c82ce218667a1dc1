#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "simulation/fault_scenario.h"
#include "simulation/performance_scenarios.h"

namespace nearcut::simulation {
namespace {

/// Prints each violation, and then the totals.
int run_seeds(std::uint64_t first_seed, std::uint64_t seed_count) {
  std::map<std::string, std::int64_t> totals = {{"violation_count", 0}};
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const SeedResult result = run_fault_seed(seed);
    if (result.violation) {
      fmt::print(stderr, "seed {}: {}\n", seed, *result.violation);
      ++totals["violation_count"];
    }
    ++totals["seed_count"];
    totals["hedged_task_count"] += result.totals.hedged_task_count;
    totals["retried_task_count"] += result.totals.retried_task_count;
    totals["checkpoint_count"] += result.totals.checkpoint_count;
    totals["restored_partial_count"] += result.totals.restored_partial_count;
  }
  fmt::print("{}\n", nlohmann::json(totals).dump());
  return totals["violation_count"] == 0 ? 0 : 1;
}

int run_scenario(const std::string& name, const ScenarioSize& size) {
  const Result<Figures> figures = get_performance_scenarios().at(name)(size);
  if (!figures) {
    fmt::print(stderr, "{}\n", figures.error().message);
    return 1;
  }
  fmt::print("{}\n", nlohmann::json(*figures).dump());
  return 0;
}

}  // namespace
}  // namespace nearcut::simulation

int main(int argument_count, char** arguments) {
  using namespace nearcut::simulation;
  CLI::App app("Runs nearcut's schedulers on a simulated cluster.");
  app.require_subcommand(1);

  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  CLI::App* seeds = app.add_subcommand("seeds", "Check random jobs under random faults");
  seeds->add_option("first_seed", first_seed)->required();
  seeds->add_option("seed_count", seed_count);

  std::string name;
  ScenarioSize size;
  CLI::App* scenario = app.add_subcommand("scenario", "Print the figures of a scenario as JSON");
  scenario->add_option("name", name)->required()->check(CLI::IsMember(get_performance_scenarios()));
  scenario->add_option("--nodes", size.node_count)->check(CLI::Range(4, 9999));
  scenario->add_option("--work-fraction", size.work_fraction)->check(CLI::Range(0.01, 100.0));
  scenario->add_option("--timer-factor", size.timer_factor)->check(CLI::Range(1, 1000));

  scenario->add_option("--seed", size.seed);
  CLI11_PARSE(app, argument_count, arguments);
  return seeds->parsed() ? run_seeds(first_seed, seed_count) : run_scenario(name, size);
}
