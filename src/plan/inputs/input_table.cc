#include "plan/inputs/input_table.h"

#include <algorithm>
#include <cstring>

#include "grid/axis_kind.h"
#include "stream/result_buffer.h"

namespace nearcut {

InputTable::InputTable(const Schema& schema) : grid_(schema.grid) {
  const std::size_t cell_count =
      grid_.time->size() * grid_.level->size() * grid_.lat->size() * grid_.lon->size();
  for (const StreamVariable& variable : schema.variables) {
    element_bytes_.push_back(get_element_bytes(variable.output_type));
    variable_offsets_.push_back(variable_offsets_.back() +
                                round_up(cell_count * element_bytes_.back(), sizeof(double)));
  }
}

double InputTable::estimate_byte_count(const Schema& schema) {
  double byte_count = 0;
  for (const StreamVariable& variable : schema.variables) {
    byte_count += static_cast<double>(get_element_bytes(variable.output_type));
  }
  for (const Axis* axis : list_axes(schema.grid)) {
    byte_count *= static_cast<double>(axis->size());
  }
  return byte_count;
}

std::size_t InputTable::get_offset(std::size_t variable_index, const Region& region) const {
  const std::int64_t plane_index = region.time.begin * grid_.level->size() + region.level_index;
  const std::int64_t row_index = plane_index * grid_.lat->size() + region.lat.begin;
  return variable_offsets_[variable_index] +
         (row_index * grid_.lon->size() + region.lon.begin) * element_bytes_[variable_index];
}

Status InputTable::write_bytes(std::size_t offset, ByteSpan bytes) {
  if (offset > get_byte_count() || bytes.size() > get_byte_count() - offset) {
    return make_error(ErrorCode::internal, "{} bytes at offset={} exceed the table of {} bytes",
                      bytes.size(), offset, get_byte_count());
  }
  const std::scoped_lock lock(mutex_);
  if (!values_) {
    values_ = std::make_shared<Block>(get_byte_count());
    std::ranges::fill(values_->get_bytes(), std::byte{0});
  }
  if (!is_complete_) {
    std::ranges::copy(bytes, values_->data() + offset);
  } else if (std::memcmp(bytes.data(), values_->data() + offset, bytes.size()) != 0) {
    return make_error(ErrorCode::filter_failed,
                      "two runs gave different values, so one of its filters is not deterministic");
  }
  return {};
}

Status InputTable::write_frame(ByteSpan frame) {
  ResultBufferHeader header;
  std::memcpy(&header, frame.data(), std::min(frame.size(), sizeof(header)));
  const Region& region = header.region;
  const Region whole{
      {0, grid_.time->size()}, region.level_index, {0, grid_.lat->size()}, {0, grid_.lon->size()}};
  if (!IndexRange{0, std::ssize(element_bytes_)}.contains(header.variable_index) ||
      !IndexRange{0, grid_.level->size()}.contains(region.level_index) ||
      intersect_regions(region, whole) != region ||
      frame.size() !=
          sizeof(header) + region.get_cell_count() * element_bytes_[header.variable_index]) {
    return make_error(ErrorCode::internal,
                      "frame {} of segment_id={} does not lie in the table of its input",
                      header.sequence_number, header.segment_id);
  }
  const std::size_t row_bytes = region.lon.size() * element_bytes_[header.variable_index];
  const std::byte* source = frame.data() + sizeof(header);
  for (Region rest = region; !rest.time.empty(); ++rest.time.begin) {
    for (rest.lat = region.lat; !rest.lat.empty(); ++rest.lat.begin, source += row_bytes) {
      NEARCUT_RETURN_IF_ERROR(
          write_bytes(get_offset(header.variable_index, rest), {source, row_bytes}));
    }
  }
  return {};
}

void InputTable::mark_complete() {
  const std::scoped_lock lock(mutex_);
  is_complete_ = true;
}

std::shared_ptr<const Block> InputTable::find_values() const {
  const std::scoped_lock lock(mutex_);
  return is_complete_ ? values_ : nullptr;
}

}  // namespace nearcut
