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
/// missing cells. Concurrent jobs of one plan write the same bytes to it, and thus need the memory
/// only once. Thread-safe.
class InputTable {
 public:
  explicit InputTable(const Schema& schema);

  /// Returns what get_byte_count() would, without overflow.
  [[nodiscard]] static double estimate_byte_count(const Schema& schema);

  [[nodiscard]] std::size_t get_byte_count() const { return variable_offsets_.back(); }
  /// Returns the offset of the first cell of `region`.
  [[nodiscard]] std::size_t get_offset(std::size_t variable_index, const Region& region) const;

  /// Copies `bytes` to `offset`. Once the table is complete, it returns ErrorCode::filter_failed if
  /// they differ from its own.
  [[nodiscard]] Status write_bytes(std::size_t offset, ByteSpan bytes);
  /// Like write_bytes(), for the cells of a result frame (stream/result_buffer.h).
  [[nodiscard]] Status write_frame(ByteSpan frame);
  /// States that the caller has written all cells.
  void mark_complete();

  /// Returns null until the table is complete.
  [[nodiscard]] std::shared_ptr<const Block> find_values() const;

 private:
  Grid grid_;
  std::vector<std::size_t> element_bytes_;
  /// Ends with the size of the table.
  std::vector<std::size_t> variable_offsets_ = {0};
  mutable std::mutex mutex_;
  /// Null until the first write.
  std::shared_ptr<Block> values_;
  bool is_complete_ = false;
};

}  // namespace nearcut
