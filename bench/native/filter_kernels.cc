// Times filter chains on one core, on synthetic buffers that are in cache when `decode` receives
// them. Arguments select scenarios by name. The last line is a JSON object of GB/s of stored input.

#include <algorithm>
#include <cstring>

#include "base/simd_target.h"
#include "base/text.h"
#include "memory/mapping_pool.h"
#include "plan/query_plan.h"
#include "plan/work_regions.h"
#include "storage/synthetic_dataset.h"
#include "stream/buffer_storage.h"

namespace nearcut {
namespace {

constexpr std::int64_t kDayCount = 32;
constexpr SyntheticField kField{.seed = 1, .lat_count = 1800};
constexpr Region kGeneratedRegion{{0, 2}, 0, {0, kField.lat_count}, {0, 2 * kField.lat_count}};
constexpr int kRepeatCount = 31;

struct SyntheticCells {
  std::vector<std::int16_t> sst = std::vector<std::int16_t>(kGeneratedRegion.get_cell_count());
  std::vector<std::int8_t> quality_level = std::vector<std::int8_t>(sst.size());
};

struct Scenario {
  std::string name;
  std::vector<std::string> filters;
  DataType sst_type = DataType::int16;
};

std::vector<Scenario> list_scenarios() {
  const auto format_mask = [](const char* keep) {
    return fmt::format(R"({{"name": "mask", "keep": "{}"}})", keep);
  };
  const auto format_regrid = [](double resolution, const char* method = "conservative") {
    return fmt::format(R"({{"name": "regrid", "resolution": {}, "method": "{}"}})", resolution,
                       method);
  };
  const std::string mask = format_mask("quality_level >= 4");
  const std::string mean = R"({"name": "reduce_time", "statistics": ["mean", "count"]})";
  return {
      {"main_job", {mask, format_regrid(0.5), mean}},
      {"main_job_float32", {mask, format_regrid(0.5), mean}, DataType::float32},
      {"regrid_quarter_degree", {mask, format_regrid(0.25), mean}},
      {"regrid_two_degrees", {mask, format_regrid(2), mean}},
      {"regrid_fine", {mask, format_regrid(0.125), mean}},
      {"regrid_fine_std",
       {mask, format_regrid(0.125), R"({"name": "reduce_time", "statistics": ["mean", "std"]})"}},
      {"upsample", {mask, format_regrid(0.06), mean}},
      {"derive",
       {mask, R"({"name": "derive", "variable": "sst", "expression": "sst - quality_level"})",
        format_regrid(0.5), mean}},
      {"bilinear", {format_regrid(0.25, "bilinear"), mean}},
      {"nearest", {format_regrid(0.25, "nearest"), mean}},
      {"time_mean", {mask, mean}},
      {"time_spread", {mask, R"({"name": "reduce_time", "statistics": ["std", "min", "max"]})"}},
      {"arithmetic_mask",
       {format_mask("abs(sst - quality_level - 285) < 12"), format_regrid(0.5), mean}},
      {"logarithm", {format_mask("log(sst) > 5.65"), format_regrid(0.5), mean}},
      {"gradient", {R"({"name": "gradient"})", format_regrid(0.5), mean}}};
}

/// Holds the padded rows of one region, and copies each buffer into place, as a reader does.
/// Each time step comes from another part of the globe, so one task samples all of it.
class PreparedSource final : public BufferSource {
 public:
  PreparedSource(const SyntheticCells& cells, const Schema& schema, const Region& region)
      : storage_(schema, get_max_buffer_cells(region)) {
    for (Column& column : storage_.columns) {
      column.validity = nullptr;
    }
    append_column(cells.sst, schema.variables[0].column_type, region);
    append_column(cells.quality_level, DataType::int8, region);
  }

  Status stream_region(const Region& region, BufferSink& sink) override {
    std::int64_t first_cell = 0;
    return for_each_buffer(region, [&](std::int64_t time_index, IndexRange lat) {
      const Buffer buffer{time_index, lat, region.lon, storage_.columns};
      for (std::size_t index = 0; index < buffer.columns.size(); ++index) {
        const std::size_t element_bytes = get_element_bytes(buffer.columns[index].type);
        std::memcpy(storage_.values[index], &columns_[index][first_cell * element_bytes],
                    buffer.get_padded_cell_count() * element_bytes);
      }
      first_cell += buffer.get_padded_cell_count();
      return sink.write_buffer(buffer);
    });
  }

 private:
  template <typename Value>
  void append_column(const std::vector<Value>& values, DataType type, const Region& region) {
    const std::int64_t width = region.lon.size();
    const std::int64_t row_count = region.time.size() * region.lat.size();
    const std::int64_t global_width = kGeneratedRegion.lon.size();
    visit_data_type(type, [&]<typename T>(T) {
      auto& bytes = columns_.emplace_back(row_count * get_row_stride(width) * sizeof(T));
      for (std::int64_t row = 0; row < row_count; ++row) {
        const auto [strip, global_row] = std::div(row, std::ssize(values) / global_width);
        const std::int64_t x = strip % (global_width / width) * width;
        std::copy_n(&values[global_row * global_width + x], width,
                    reinterpret_cast<T*>(bytes.data()) + row * get_row_stride(width));
      }
    });
  }

  BufferStorage storage_;
  std::vector<std::vector<std::byte>> columns_;
};

/// Returns the statistics of the median repetition of each stage.
std::vector<StageStatistics> measure_stages(Pipeline pipeline, BufferSource& source) {
  std::vector<StageStatistics> medians(pipeline.stages.size());
  std::vector repetitions(kRepeatCount, medians);
  for (std::vector<StageStatistics>& statistics : repetitions) {
    pipeline.statistics = statistics;
    pipeline.compute_partial(source).value();
  }
  for (std::size_t stage = 0; stage < medians.size(); ++stage) {
    std::ranges::sort(repetitions, {},
                      [&](const auto& statistics) { return statistics[stage].busy_nanoseconds; });
    medians[stage] = repetitions[kRepeatCount / 2][stage];
  }
  return medians;
}

/// Returns JSON members with the rate of the chain and of each stage.
std::string run_scenario(const SyntheticCells& cells, const Scenario& scenario) {
  Dataset dataset =
      describe_synthetic_dataset(kDayCount, 180.0 / kField.lat_count, kField.seed).value();
  dataset.variables[0].stored_type = scenario.sst_type;
  const PlanCatalog catalog{[&](const std::string&, std::optional<std::int64_t>) {
    return std::make_shared<const Dataset>(dataset);
  }};
  const std::string query =
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "filters": [{}]}})",
                  join_names(scenario.filters));
  const auto plan = plan_query(query, catalog).value();
  const Pipeline pipeline = get_task_pipeline(*plan, {plan->result_tiling.get_tile_count() / 2, 0});
  Region region;
  pipeline.visit_source_regions([&](const Region& source_region) { region = source_region; });
  PreparedSource source(cells, *pipeline.stages[0].input_schema, region);
  const std::vector<StageStatistics> statistics = measure_stages(pipeline, source);

  std::string details;
  std::string members;
  double total_nanoseconds = 0;
  for (std::size_t stage = 0; stage < statistics.size(); ++stage) {
    const auto nanoseconds = static_cast<double>(statistics[stage].busy_nanoseconds);
    total_nanoseconds += nanoseconds;
    members += fmt::format(R"("{}.{}": {:.2f}, )", scenario.name, pipeline.stages[stage].name,
                           static_cast<double>(statistics[0].input_bytes) / nanoseconds);
    details += fmt::format(" {} {:.0f}", pipeline.stages[stage].name,
                           1000 * nanoseconds / static_cast<double>(region.get_cell_count()));
  }
  const double rate = static_cast<double>(statistics[0].input_bytes) / total_nanoseconds;
  fmt::print("{:22} {} {:5.1f} GB/s; ps per input cell:{}\n", scenario.name,
             get_simd_target_name(get_simd_target()), rate, details);
  return members + fmt::format(R"("{}": {:.2f})", scenario.name, rate);
}

}  // namespace
}  // namespace nearcut

int main(int argument_count, char** arguments) {
  nearcut::get_mapping_pool().set_cache_limit(64 * nearcut::kMebibyte);
  nearcut::SyntheticCells cells;
  generate_synthetic_cells(nearcut::kField, nearcut::kGeneratedRegion, cells.sst.data(),
                           cells.quality_level.data());
  std::vector<std::string> members;
  for (const nearcut::Scenario& scenario : nearcut::list_scenarios()) {
    if (argument_count == 1 ||
        std::count(arguments + 1, arguments + argument_count, scenario.name) != 0) {
      members.push_back(nearcut::run_scenario(cells, scenario));
    }
  }
  fmt::print("{{{}}}\n", nearcut::join_names(members));
}
