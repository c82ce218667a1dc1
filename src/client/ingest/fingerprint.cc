#include "client/ingest/fingerprint.h"

namespace nearcut {

std::string compute_fingerprint(const SourceSeries& series) {
  // The source profile is a part of the dataset, and so of the request.
  std::string fingerprint;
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
