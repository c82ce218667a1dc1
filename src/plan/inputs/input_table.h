#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "memory/block_pool.h"
#include "stream/schema.h"

namespace nearcut {

/// All values of a small input, which every node of a job holds with the plan. Each variable is
/// dense, in the order of the grid's axes, and of its output type, with NaN or the fill value in
/// missing cells. The values are set once. Thread-safe.
class InputTable {
 public:
  explicit InputTable(const Schema& schema);

  /// Returns what get_byte_count() would, without overflow.
  [[nodiscard]] static double estimate_byte_count(const Schema& schema);

  [[nodiscard]] std::size_t get_byte_count() const { return variable_offsets_.back(); }
  /// Returns the offset of the first cell of `region`.
  [[nodiscard]] std::size_t get_offset(std::size_t variable_index, const Region& region) const;

  /// Copies the cells of a result frame (stream/result_buffer.h) into `values`, which has
  /// get_byte_count() bytes.
  [[nodiscard]] Status copy_frame(ByteSpan frame, MutableByteSpan values) const;

  /// Has no effect if the values are set: those of one plan have the same bits in every run.
  [[nodiscard]] Status set_values(Block values);
  /// Returns null until the values are set.
  [[nodiscard]] std::shared_ptr<const Block> find_values() const;

 private:
  Grid grid_;
  std::vector<std::size_t> element_bytes_;
  /// Ends with the size of the table.
  std::vector<std::size_t> variable_offsets_ = {0};
  mutable std::mutex mutex_;
  std::shared_ptr<const Block> values_;
};

}  // namespace nearcut
