#include "client/ingest/fingerprint.h"

#include <fmt/ranges.h>

namespace nearcut {
namespace {

/// The remaining options take effect only through the variables and packings of the dataset, which
/// is a part of the request too.
std::string format_read_options(const CfOptions& options) {
  std::string text = fmt::format("{} {:?}", options.new_names, options.time_pattern);
  for (const auto& [name, overrides] : options.overrides) {
    text += fmt::format(" {:?} {}", name, overrides.attributes);
    if (overrides.decoding.fill_values) {
      text += fmt::format(" {}", *overrides.decoding.fill_values);
    }
  }
  return text;
}

}  // namespace

std::string compute_fingerprint(const SourceSeries& series) {
  std::string fingerprint = format_read_options(series.options);
  std::vector<bool> is_included(series.files.size());
  for (const std::vector<std::int32_t>& file_indices : series.file_indices) {
    for (const std::int32_t index : file_indices) {
      if (index != kNoSourceFile && !is_included[index]) {
        is_included[index] = true;
        fingerprint.append("/").append(series.files[index].stamp.signature);
      }
    }
  }
  return fingerprint;
}

}  // namespace nearcut
