#include "filters/testing/test_chain.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "base/result_test_support.h"
#include "filters/common/columns.h"
#include "filters/registry.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

std::int64_t count_cells(const Grid& grid) {
  return grid.time->size() * grid.level->size() * grid.lat->size() * grid.lon->size();
}

std::int64_t get_cell_index(const Grid& grid, std::int64_t time, std::int64_t level,
                            std::int64_t lat, std::int64_t lon) {
  return ((time * grid.level->size() + level) * grid.lat->size() + lat) * grid.lon->size() +
         wrap_index(lon, grid.lon->size());
}

struct MemorySource final : BufferSource {
  MemorySource(const TestDataset& data, const Selection& selection, const Schema& schema,
               std::int64_t max_rows)
      : data(data), selection(selection), schema(schema), max_rows(max_rows) {}

  Status stream_region(const Region& region, BufferSink& sink) override {
    const IndexRange all_columns{0, selection.lon.size()};
    EXPECT_EQ(intersect_ranges(region.lat, {0, selection.lat.size()}), region.lat);
    EXPECT_TRUE(schema.grid.lon->is_periodic ||
                intersect_ranges(region.lon, all_columns) == region.lon);
    BufferStorage storage(schema, get_max_buffer_cells(region));
    const std::int64_t row_count = std::min(max_rows, get_max_buffer_rows(region));
    for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
      for (std::int64_t row = region.lat.begin; row < region.lat.end; row += row_count) {
        const Buffer buffer{time, intersect_ranges({row, row + row_count}, region.lat), region.lon,
                            storage.columns};
        for (std::size_t index = 0; index < storage.columns.size(); ++index) {
          storage.columns[index].validity = nullptr;
          fill_column(buffer, region.level_index, index, storage.values[index]);
        }
        NEARCUT_RETURN_IF_ERROR(sink.write_buffer(buffer));
      }
    }
    return {};
  }

  void fill_column(const Buffer& buffer, std::int64_t level, std::size_t index,
                   void* values) const {
    const std::vector<DatasetVariable>& stored = data.dataset.variables;
    const std::vector<double>& stored_values =
        data.values.at(std::ranges::find(stored, schema.variables[index].stored_variable->name,
                                         &DatasetVariable::name) -
                       stored.begin());
    visit_data_type(buffer.columns[index].type, [&]<typename T>(T) {
      // The padding holds NaN in floating-point columns.
      std::memset(values, 0xff, buffer.get_padded_cell_count() * sizeof(T));
      for (std::int64_t row = 0; row < buffer.lat.size(); ++row) {
        for (std::int64_t x = 0; x < buffer.lon.size(); ++x) {
          static_cast<T*>(values)[row * buffer.get_row_stride() + x] =
              static_cast<T>(stored_values.at(get_cell_index(
                  data.dataset.grid, selection.time.begin + buffer.time_index,
                  selection.level.begin + level, selection.lat.begin + buffer.lat.begin + row,
                  selection.lon.begin + buffer.lon.begin + x)));
        }
      }
    });
  }

  const TestDataset& data;
  const Selection& selection;
  const Schema& schema;
  std::int64_t max_rows;
};

struct CollectingSink final : BufferSink {
  CollectingSink(const Schema& schema, const Region& region, TestResult& result)
      : schema(schema), region(region), result(result) {}

  Status write_buffer(const Buffer& buffer) override {
    EXPECT_EQ(buffer.time_index, region.time.begin + row_count / region.lat.size());
    EXPECT_EQ(buffer.lat.begin, region.lat.begin + row_count % region.lat.size());
    EXPECT_EQ(buffer.lon, region.lon);
    EXPECT_TRUE(!buffer.lat.empty() && buffer.lat.size() <= get_max_buffer_rows(region));
    EXPECT_EQ(buffer.columns.size(), schema.variables.size());
    row_count += buffer.lat.size();
    for (std::size_t index = 0; index < buffer.columns.size(); ++index) {
      EXPECT_EQ(buffer.columns[index].type, schema.variables[index].column_type);
      collect_column(buffer, buffer.columns[index], result[schema.variables[index].name]);
    }
    return {};
  }

  void collect_column(const Buffer& buffer, const Column& column,
                      std::vector<double>& values) const {
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(column.values) % 64, 0U);
    values.resize(count_cells(schema.grid), kMissing);
    for (std::int64_t cell = 0; cell < buffer.get_padded_cell_count(); ++cell) {
      if (get_bit(column.validity, cell)) {
        const auto [row, x] = std::div(cell, buffer.get_row_stride());
        ASSERT_LT(x, buffer.lon.size()) << "a padding bit is set";
        const double stored = visit_data_type(column.type, [&]<typename T>(T) {
          return static_cast<double>(static_cast<const T*>(column.values)[cell]);
        });
        ASSERT_FALSE(std::isnan(stored)) << "a valid cell is NaN";
        values.at(get_cell_index(schema.grid, buffer.time_index, region.level_index,
                                 buffer.lat.begin + row, buffer.lon.begin + x)) =
            stored * column.scale + column.offset;
      }
    }
  }

  const Schema& schema;
  const Region& region;
  TestResult& result;
  std::int64_t row_count = 0;
};

Status run_in_partials(Pipeline pipeline, std::int64_t steps_per_partial, BufferSource& source,
                       BufferSink& sink) {
  const FilterPlan& plan = *pipeline.stages.back().plan;
  const std::int64_t step_count = pipeline.stages.back().input_schema->grid.time->size();
  const IndexRange all_indices{-TestDivision::kUnlimited, TestDivision::kUnlimited};
  Block merged;
  for (std::int64_t step = 0; step < step_count; step += steps_per_partial) {
    pipeline.input_window = {{step, step + steps_per_partial}, 0, all_indices, all_indices};
    NEARCUT_ASSIGN_OR_RETURN(Block partial, pipeline.compute_partial(source));
    EXPECT_EQ(partial.size(), plan.get_partial_bytes(pipeline.output_region));
    if (step == 0) {
      merged = std::move(partial);
    } else {
      NEARCUT_RETURN_IF_ERROR(
          plan.merge_partials(pipeline.output_region, merged.get_bytes(), partial.get_bytes()));
    }
  }
  return pipeline.finalize_partial(std::make_shared<Block>(std::move(merged)), sink);
}

std::vector<IndexRange> divide_axis(const Axis& axis, std::int64_t max_size,
                                    std::int64_t shift = 0) {
  std::vector<IndexRange> ranges;
  for (std::int64_t begin = 0; begin < axis.size(); begin += max_size) {
    ranges.push_back({begin + shift, std::min(begin + max_size, axis.size()) + shift});
  }
  return ranges;
}

std::vector<Region> divide_grid(const Grid& grid, const TestDivision& division) {
  const std::int64_t lon_shift = grid.lon->is_periodic ? division.lon_shift : 0;
  std::vector<Region> regions;
  for (const IndexRange time : divide_axis(*grid.time, division.region_shape.time)) {
    for (const IndexRange level : divide_axis(*grid.level, 1)) {
      for (const IndexRange lat : divide_axis(*grid.lat, division.region_shape.lat)) {
        for (const IndexRange lon : divide_axis(*grid.lon, division.region_shape.lon, lon_shift)) {
          regions.push_back({time, level.begin, lat, lon});
        }
      }
    }
  }
  return regions;
}

Schema make_source_schema(const Dataset& dataset, const Selection& selection) {
  const auto make_boundaries = [](IndexRange range) {
    std::vector<Boundary> boundaries(range.size());
    boundaries[range.size() / 2] = Boundary::run;
    return boundaries;
  };
  Schema schema{selection.grid,
                {},
                make_boundaries(selection.time),
                make_boundaries(selection.lat),
                make_boundaries(selection.lon)};
  for (const DatasetVariable& stored : dataset.variables) {
    schema.variables.push_back(describe_stored_variable(stored));
    schema.variables.back().stored_time_offset = selection.time.begin;
    // The kernels' tests compare with exact arithmetic.
    schema.variables.back().packed_origins.clear();
  }
  return schema;
}

Result<Stage> create_stage(const Json& filter, const Schema& schema,
                           const DatasetResolver& resolver) {
  JsonObjectReader parameters(filter, "filter");
  Stage stage{.name = parameters.get_required<std::string>("name"),
              .input_schema = std::make_shared<Schema>(schema)};
  stage.input_columns.resize(schema.variables.size());
  std::iota(stage.input_columns.begin(), stage.input_columns.end(), 0);
  for (const FilterDefinition& definition : get_builtin_filters()) {
    if (definition.name == stage.name) {
      NEARCUT_ASSIGN_OR_RETURN(const LogicalFilter logical,
                               definition.parse_parameters(parameters));
      NEARCUT_RETURN_IF_ERROR(parameters.check_members());
      NormalForm form;
      NEARCUT_ASSIGN_OR_RETURN(stage.plan,
                               logical.create_plan({*stage.input_schema, resolver, form, form}));
      return stage;
    }
  }
  return make_error(ErrorCode::not_found, "unknown filter '{}'", stage.name);
}

}  // namespace

std::vector<double> make_sequence(double first, double step, std::int64_t count) {
  std::vector<double> values(count);
  for (std::int64_t index = 0; index < count; ++index) {
    values[index] = first + step * static_cast<double>(index);
  }
  return values;
}

TestDataset::TestDataset(std::int64_t step_count, std::vector<double> lat,
                         std::vector<double> lon) {
  dataset.grid = {.time = std::make_shared<Axis>(
                      Axis{.name = "time", .values = make_sequence(0, 86400, step_count)}),
                  .level = std::make_shared<Axis>(make_absent_axis("level")),
                  .lat = std::make_shared<Axis>(make_latitude_axis({.values = std::move(lat)})),
                  .lon = std::make_shared<Axis>(make_longitude_axis({.values = std::move(lon)}))};
}

TestDataset& TestDataset::add_variable(std::string name, DataType type,
                                       std::vector<double> stored_values, const Packing& packing,
                                       Attributes attributes) {
  EXPECT_EQ(std::ssize(stored_values), count_cells(dataset.grid));
  const bool is_flag = !is_floating_point(type) && packing.scale == 1 && packing.offset == 0;
  dataset.variables.push_back({std::move(name), type, is_flag, std::move(attributes), {packing}});
  dataset.variables.back().scale = VariableScale::absolute;
  values.push_back(std::move(stored_values));
  return *this;
}

TestDataset& TestDataset::add_random_variable(std::string name, DataType type, std::uint64_t seed) {
  constexpr double kFillValue = 127;
  std::mt19937_64 generator(seed);
  std::vector<double> stored_values(count_cells(dataset.grid));
  for (std::size_t index = 0; index < stored_values.size(); ++index) {
    const bool is_missing = generator() % 5 == 0 || index % 1409 > 1200;
    stored_values[index] = !is_missing               ? static_cast<double>(generator() % 1000) / 10
                           : is_floating_point(type) ? kMissing
                                                     : kFillValue;
  }
  add_variable(std::move(name), type, std::move(stored_values), {0, 0.5, 0, {kFillValue}},
               {{"units", "K"}});
  for (std::int64_t step = 1; step < dataset.grid.time->size(); ++step) {
    dataset.variables.back().packings.push_back({step,
                                                 0.1 * static_cast<double>(1 + step % 7),
                                                 static_cast<double>(step % 5),
                                                 {kFillValue}});
  }
  return *this;
}

Result<TestChain> TestChain::create_chain(const TestDataset& data, const std::string& filters,
                                          const Box& box, const TestDataset* other) {
  TestChain chain;
  chain.data_ = std::make_shared<TestDataset>(data);
  NEARCUT_ASSIGN_OR_RETURN(chain.selection_, select_box(data.dataset.grid, box));
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_json(filters, "filters"));
  Json list = document.is_array() ? document : Json::array({document});
  list.insert(list.begin(), Json::object({{"name", "decode"}}));
  const DatasetResolver resolver = [&](const std::string&) {
    return std::make_shared<const Dataset>(other->dataset);
  };
  Schema schema = make_source_schema(chain.data_->dataset, chain.selection_);
  for (const Json& filter : list) {
    NEARCUT_ASSIGN_OR_RETURN(chain.stages_.emplace_back(), create_stage(filter, schema, resolver));
    schema = chain.get_schema();
    EXPECT_EQ(std::ssize(schema.time_boundaries), schema.grid.time->size());
    EXPECT_EQ(std::ssize(schema.lat_boundaries), schema.grid.lat->size());
    EXPECT_EQ(std::ssize(schema.lon_boundaries), schema.grid.lon->size());
  }
  return chain;
}

TestChain TestChain::adopt_stages(const TestDataset& data, std::vector<Stage> stages,
                                  const Box& box) {
  TestChain chain;
  chain.data_ = std::make_shared<TestDataset>(data);
  chain.selection_ = get_value(select_box(data.dataset.grid, box));
  chain.stages_ = std::move(stages);
  return chain;
}

const StreamVariable& TestChain::get_variable(const std::string& name) const {
  return get_schema().variables[get_value(find_variable(get_schema(), name))];
}

TestResult TestChain::run(const TestDivision& division) const {
  TestResult result;
  MemorySource source(*data_, selection_, *stages_.front().input_schema,
                      division.max_source_buffer_rows);
  for (const Region& region : divide_grid(get_schema().grid, division)) {
    const Pipeline pipeline{.stages = stages_, .output_region = region};
    CollectingSink sink(get_schema(), region, result);
    get_value(get_last_plan().get_merge_axes().time
                  ? run_in_partials(pipeline, division.steps_per_partial, source, sink)
                  : pipeline.run(source, sink));
    EXPECT_EQ(sink.row_count, region.time.size() * region.lat.size());
  }
  return result;
}

TestChain plan_chain(const TestDataset& data, const std::string& filters, const Box& box,
                     const TestDataset* other) {
  return get_value(TestChain::create_chain(data, filters, box, other));
}

std::string get_plan_error(const TestDataset& data, const std::string& filters) {
  const Result<TestChain> chain = TestChain::create_chain(data, filters, {}, &data);
  return chain ? std::string() : chain.error().message;
}

void expect_values_near(const std::vector<double>& actual, const std::vector<double>& expected,
                        double tolerance) {
  ASSERT_EQ(actual.size(), expected.size());
  for (std::size_t index = 0; index < actual.size(); ++index) {
    ASSERT_TRUE(std::isnan(expected[index])
                    ? std::isnan(actual[index])
                    : actual[index] == expected[index] ||
                          std::abs(actual[index] - expected[index]) <= tolerance)
        << fmt::format("cell {} is {}; expected {}", index, actual[index], expected[index]);
  }
}

void expect_same_bits(const TestResult& actual, const TestResult& expected) {
  for (const auto& [name, values] : expected) {
    SCOPED_TRACE(name);
    ASSERT_NO_FATAL_FAILURE(expect_values_near(actual.at(name), values));
    EXPECT_EQ(std::memcmp(actual.at(name).data(), values.data(), values.size() * sizeof(double)),
              0);
  }
}

}  // namespace nearcut
