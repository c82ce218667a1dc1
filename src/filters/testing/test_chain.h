#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/simd_test_support.h"
#include "grid/box.h"
#include "grid/dataset.h"
#include "stream/pipeline.h"

// Runs chains of built-in filters on in-memory data. Part of the test executable only.

namespace nearcut {

inline constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();

/// Decoded values by variable name, in (time, level, lat, lon) order, with NaN in missing cells.
using TestResult = std::map<std::string, std::vector<double>>;

[[nodiscard]] std::vector<double> make_sequence(double first, double step, std::int64_t count);

struct TestDataset {
  /// Has daily time steps from 1970-01-01, and no level axis.
  TestDataset(std::int64_t step_count, std::vector<double> lat, std::vector<double> lon);

  /// An integer variable without scale and offset is a flag variable.
  TestDataset& add_variable(std::string name, DataType type, std::vector<double> stored_values,
                            const Packing& packing = {}, Attributes attributes = {});

  /// Adds packed values between 0 and 100, of which a fifth and some long runs are missing. Each
  /// time step has its own scale and offset.
  TestDataset& add_random_variable(std::string name, DataType type, std::uint64_t seed);

  Dataset dataset;
  std::vector<std::vector<double>> values;
};

/// How a run divides its work. The defaults divide nothing.
struct TestDivision {
  static constexpr std::int64_t kUnlimited = 1 << 30;

  /// The largest output region.
  BlockShape region_shape{kUnlimited, kUnlimited, kUnlimited};
  std::int64_t max_source_buffer_rows = kUnlimited;
  /// Shifts the regions along a periodic longitude axis, so that they extend past its ends.
  std::int64_t lon_shift = 0;
  /// If the last filter merges along time, each partial covers this many of its input steps.
  std::int64_t steps_per_partial = kUnlimited;
};

class TestChain {
 public:
  /// Plans `decode` followed by `filters`, a JSON object or array. Every dataset name resolves to
  /// `other`.
  [[nodiscard]] static Result<TestChain> create_chain(const TestDataset& data,
                                                      const std::string& filters,
                                                      const Box& box = {},
                                                      const TestDataset* other = nullptr);

  /// Takes planned `stages`, whose stream 0 is `box` of variables of `data`.
  [[nodiscard]] static TestChain adopt_stages(const TestDataset& data, std::vector<Stage> stages,
                                              const Box& box = {});

  [[nodiscard]] const FilterPlan& get_last_plan() const { return *stages_.back().plan; }
  [[nodiscard]] const Schema& get_schema() const { return get_last_plan().get_output_schema(); }
  [[nodiscard]] const StreamVariable& get_variable(const std::string& name) const;

  /// Fails the current test if an output buffer violates the contract of stream/buffer.h.
  [[nodiscard]] TestResult run(const TestDivision& division = {}) const;

 private:
  std::shared_ptr<const TestDataset> data_;
  Selection selection_;
  std::vector<Stage> stages_;
};

/// Throws, which fails the current test, if planning fails.
[[nodiscard]] TestChain plan_chain(const TestDataset& data, const std::string& filters,
                                   const Box& box = {}, const TestDataset* other = nullptr);

/// Returns the message with which planning fails, or an empty string.
[[nodiscard]] std::string get_plan_error(const TestDataset& data, const std::string& filters);

/// Expects the same missing cells, and values that differ by at most `tolerance`.
void expect_values_near(const std::vector<double>& actual, const std::vector<double>& expected,
                        double tolerance = 0);

void expect_same_bits(const TestResult& actual, const TestResult& expected);

}  // namespace nearcut
