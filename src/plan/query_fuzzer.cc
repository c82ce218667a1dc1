// A libFuzzer entry point for queries and expressions. The input is tried as a whole query, as a
// list of filters, as a box and as a mask expression; the first task of each valid plan is run.

#include <cstdlib>
#include <cstring>
#include <nlohmann/json.hpp>

#include "plan/executor.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

class ConstantReader : public RegionReader {
 public:
  explicit ConstantReader(const ScanRequest& scan) : scan_(scan) {}

  Status open_region(const Region& region) override {
    const Grid& grid = scan_.dataset->grid;
    if (intersect_regions(region, {{0, grid.time->size()}, 0, {0, grid.lat->size()}, region.lon}) !=
        region) {
      std::abort();
    }
    row_stride_ = get_row_stride(region.lon.size());
    return {};
  }

  Status read_rows(std::int64_t /*time_index*/, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    for (std::size_t index = 0; index < destinations.size(); ++index) {
      const DataType type = scan_.dataset->variables[scan_.variable_indices[index]].stored_type;
      std::memset(destinations[index], 4, lat.size() * row_stride_ * get_element_bytes(type));
    }
    return {};
  }

 private:
  const ScanRequest& scan_;
  std::int64_t row_stride_ = 0;
};

/// Cancels the work after a fixed number of buffers and frames.
class BoundedEnvironment : public WorkEnvironment {
 public:
  Result<std::unique_ptr<RegionReader>> create_reader(const ScanRequest& scan) override {
    return std::make_unique<ConstantReader>(scan);
  }
  Result<Block> read_frame() override { std::abort(); }
  Status write_frame(Block /*frame*/) override { return yield_cpu(); }
  Status yield_cpu() override {
    return --remaining_call_count_ > 0 ? Status()
                                       : make_error(ErrorCode::cancelled, "call limit reached");
  }

 private:
  int remaining_call_count_ = 100;
};

void fuzz_query(std::string_view text) {
  static const auto dataset = std::make_shared<const Dataset>(
      describe_synthetic_dataset(40, 10, 1, BlockShape{16, 7, 13}).value());
  const auto plan = plan_query(text, {[](const std::string&, auto) { return dataset; }});
  if (!plan) {
    return;
  }
  const Work work{.output =
                      (*plan)->get_task_count(0) > 1 ? WorkOutput::partial : WorkOutput::result};
  if (get_work_memory_bytes(**plan, work) <= 64 * kMebibyte) {
    BoundedEnvironment environment;
    const auto statistics = run_work(**plan, work, environment);
    if (!statistics && statistics.error().code == ErrorCode::internal) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace nearcut

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace nearcut;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  fuzz_query(text);
  fuzz_query(fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "filters": [{}]}})", text));
  fuzz_query(fmt::format(R"({{"dataset": "sst", "box": {}}})", text));
  fuzz_query(fmt::format(R"({{"dataset": "sst", "filters": [{{"name": "mask", "keep": {}}}]}})",
                         format_json(text)));
  return 0;
}
