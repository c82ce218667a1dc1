// The C++20 wrapper of filter.h. See docs/reference/writing-filters.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>

#include "nearcut/filter.h"

namespace nearcut::plugin {

/// Row access to a nearcut_block.
struct Block : nearcut_block {
  [[nodiscard]] const double* get_input_row(std::size_t plane_index, std::int64_t row) const {
    return inputs[plane_index] + row * input_stride;
  }
  [[nodiscard]] double* get_output_row(std::size_t plane_index, std::int64_t row) const {
    return outputs[plane_index] + row * output_stride;
  }
};

/// The base of a filter class, which hides the constants that it changes. The class also defines
/// kName, kOutputs, process() and optionally kParameters and kInputNames; a reducer adds merge() and finalize().
/// The functions are static, take a `const Block&`, and fail the query by throwing an exception.
struct FilterDefaults {
  static constexpr const char* kDescription = "";
  static constexpr std::uint32_t kInputCount = 1;
  static constexpr std::uint32_t kHalo = 0;
  static constexpr std::uint32_t kStateCount = 0;
  static constexpr std::uint64_t kMemoryBytes = 256 * 1024;
  static constexpr std::uint32_t kAlong = NEARCUT_ALONG_NONE;
  static constexpr bool kKeepsAxis = false;
  static constexpr bool kOmitsInputPrefix = false;
  static constexpr std::uint32_t kUsedCoordinates = 0;
};

template <void (*Function)(const Block&)>
const char* call_function(const nearcut_block* block) {
  Function(Block{*block});
  return nullptr;
}

template <typename Filter>
constexpr nearcut_filter describe_filter() {
  nearcut_filter filter{};
  filter.abi_version = NEARCUT_FILTER_ABI_VERSION;
  filter.name = Filter::kName;
  filter.description = Filter::kDescription;
  filter.input_count = Filter::kInputCount;
  filter.halo = Filter::kHalo;
  filter.memory_bytes = Filter::kMemoryBytes;
  filter.outputs = std::data(Filter::kOutputs);
  filter.output_count = std::size(Filter::kOutputs);
  filter.state_count = Filter::kStateCount;
  filter.along = Filter::kAlong;
  filter.keeps_axis = Filter::kKeepsAxis ? 1 : 0;
  filter.omits_input_prefix = Filter::kOmitsInputPrefix ? 1 : 0;
  filter.used_coordinates = Filter::kUsedCoordinates;
  filter.process = call_function<Filter::process>;
  if constexpr (requires { Filter::kInputNames; }) {
    static_assert(std::size(Filter::kInputNames) == Filter::kInputCount);
    filter.input_names = std::data(Filter::kInputNames);
  }
  if constexpr (requires { Filter::kParameters; }) {
    filter.parameters = std::data(Filter::kParameters);
    filter.parameter_count = std::size(Filter::kParameters);
  }
  if constexpr (Filter::kStateCount > 0) {
    filter.merge = call_function<Filter::merge>;
    filter.finalize = call_function<Filter::finalize>;
  }
  return filter;
}

}  // namespace nearcut::plugin

/// Compiles a function for several instruction sets, of which each node runs its best one.
#ifdef __x86_64__
#define NEARCUT_VECTORIZED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define NEARCUT_VECTORIZED
#endif

/// Defines the library's entry point.
#define NEARCUT_EXPORT_FILTER(Filter)                                                      \
  const nearcut_filter* nearcut_get_filter() {                                             \
    static constexpr nearcut_filter filter = ::nearcut::plugin::describe_filter<Filter>(); \
    return &filter;                                                                        \
  }
