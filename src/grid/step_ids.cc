#include "grid/step_ids.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"

namespace nearcut {

std::uint64_t compute_step_id(std::string_view text) {
  const std::string digest = compute_sha256(as_byte_span(text));
  std::uint64_t step_id = 0;
  std::from_chars(digest.data(), digest.data() + 2 * sizeof(step_id), step_id, /*base=*/16);
  return std::max<std::uint64_t>(step_id, 1);
}

std::uint64_t get_stored_step_id(const Dataset& dataset, std::int64_t time_index) {
  const std::int64_t index = time_index - dataset.omitted_step_count;
  return index < std::ssize(dataset.step_ids) ? dataset.step_ids[index] : 0;
}

void set_stored_step_id(std::int64_t time_index, std::uint64_t step_id, Dataset& dataset) {
  if (step_id != get_stored_step_id(dataset, time_index)) {
    const std::size_t index = time_index - dataset.omitted_step_count;
    dataset.step_ids.resize(std::max(dataset.step_ids.size(), index + 1));
    dataset.step_ids[index] = step_id;
  }
}

std::uint64_t get_step_id(const Dataset& dataset, std::int64_t time_index) {
  if (const std::uint64_t step_id = get_stored_step_id(dataset, time_index); step_id != 0) {
    return step_id;
  }
  const auto extent = std::ranges::partition_point(
      dataset.extents, [&](const TimeExtent& element) { return element.time.end <= time_index; });
  return compute_step_id(extent->generation);
}

}  // namespace nearcut
