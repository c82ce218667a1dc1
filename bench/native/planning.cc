// Prints the CPU time that plan_query() takes for typical queries, in microseconds, as JSON. Every
// node of a job spends it. The only argument, if any, selects the scenario of that name.

#include <algorithm>
#include <ctime>
#include <string_view>

#include "plan/query_plan.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

struct Scenario {
  std::string_view name;
  double resolution = 0;
  std::string_view box;
  std::string_view filters;
};

constexpr std::int64_t kDayCount = 10290;
constexpr std::string_view kMainJob = R"({"name": "mask", "keep": "quality_level >= 4"},
    {"name": "regrid", "resolution": 0.25}, {"name": "reduce_time"})";
constexpr std::string_view kSmallBox = R"("time": "2030-03", "lat": [-5, 5], "lon": [10, 20])";

constexpr Scenario kScenarios[] = {
    {"small_map", 0.25, kSmallBox, kMainJob},
    {"small_map_of_fine_grid", 0.01, kSmallBox, kMainJob},
    {"point_series", 0.25, "", R"({"name": "point", "lat": 1, "lon": 2})"},
    {"point_series_of_fine_grid", 0.01, "", R"({"name": "point", "lat": 1, "lon": 2})"},
    {"brief", 0.01, "",
     R"({"name": "mask", "keep": "quality_level >= 4"}, {"name": "regrid", "resolution": 0.04},
        {"name": "reduce_time", "resample": "month"})"},
    {"main_job", 0.01, "", kMainJob}};

/// Returns the median of the runs of half a second.
double measure_microseconds(const Scenario& scenario) {
  Dataset description =
      describe_synthetic_dataset(kDayCount, scenario.resolution, /*seed=*/1, std::nullopt).value();
  description.name = "sst";
  const auto dataset = std::make_shared<const Dataset>(std::move(description));
  const PlanCatalog catalog{[&](const std::string&, auto) { return dataset; }};
  const std::string query =
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "box": {{{}}}, "filters": [{}]}})",
                  scenario.box, scenario.filters);
  std::vector<std::clock_t> durations;
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 2; std::clock() < end;) {
    const std::clock_t start = std::clock();
    std::ignore = plan_query(query, catalog).value();
    durations.push_back(std::clock() - start);
  }
  std::ranges::sort(durations);
  return 1e6 * static_cast<double>(durations[durations.size() / 2]) / CLOCKS_PER_SEC;
}

}  // namespace
}  // namespace nearcut

int main(int argc, char** argv) {
  std::string members;
  for (const nearcut::Scenario& scenario : nearcut::kScenarios) {
    if (argc < 2 || scenario.name == argv[1]) {
      members += fmt::format(R"({}"{}": {})", members.empty() ? "" : ", ", scenario.name,
                             nearcut::measure_microseconds(scenario));
    }
  }
  fmt::print("{{{}}}\n", members);
}
