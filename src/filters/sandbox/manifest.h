#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/json.h"

namespace nearcut {

inline constexpr std::size_t kMaxFilterCodeBytes = 4 * kMebibyte;

/// The filter whose code is part of the query. No registered filter may have this name.
inline constexpr std::string_view kAppliedFilterName = "apply";

/// The axis along which a filter receives all values of a cell at once.
enum class SeriesAxis : std::uint8_t { none, time, level };

/// The validated declarations of a nearcut_filter (nearcut/filter.h).
struct FilterManifest {
  struct Parameter {
    std::string name;
    std::optional<double> default_value;
  };
  struct Output {
    std::string suffix;
    std::string title;
    std::string units;
  };

  std::string name;
  std::int64_t input_count = 0;
  std::int64_t halo = 0;
  std::int64_t state_count = 0;
  std::size_t memory_bytes = 0;
  std::vector<Parameter> parameters;
  std::vector<Output> outputs;
  std::string code_sha256;
  std::size_t code_bytes = 0;
  SeriesAxis series_axis = SeriesAxis::none;
  bool keeps_axis = false;
  bool omits_input_prefix = false;
  /// The axes whose coordinates the filter reads.
  std::vector<std::string> used_coordinates;
  /// Empty, or has `input_count` elements.
  std::vector<std::string> input_names;

  [[nodiscard]] bool is_reducer() const { return state_count > 0; }
};

[[nodiscard]] Result<FilterManifest> parse_filter_manifest(const Json& document);

/// Returns the manifest of `code` without running it. `declaration` is what the library is said to
/// declare; only the library itself can fail if that is false.
[[nodiscard]] Result<FilterManifest> parse_filter_declaration(Json declaration,
                                                              std::string_view code);

/// Loads the shared library `code` in a confined process, and returns a document that
/// parse_filter_manifest() accepts. `label` names the filter in errors.
[[nodiscard]] Result<Json> inspect_filter_code(const std::string& label, std::string_view code);

/// Returns the memory of the process that inspect_filter_code() starts.
[[nodiscard]] std::size_t get_inspection_memory_bytes(std::size_t code_bytes);

}  // namespace nearcut
