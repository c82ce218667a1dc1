#pragma once

#include <span>
#include <vector>

#include "stream/buffer_storage.h"
#include "stream/pipeline.h"

namespace nearcut {

/// Holds all cells of a region of a stream, and then serves any regions inside it.
class MaterializedRegion : public BufferSink, public BufferSource {
 public:
  /// Stores the columns `column_indices` of each buffer, which are the variables of `schema`.
  /// `buffer_cell_count` is the largest get_max_buffer_cells() of the regions to be served.
  MaterializedRegion(const Schema& schema, std::span<const std::size_t> column_indices,
                     const Region& region, std::int64_t buffer_cell_count);

  [[nodiscard]] static std::size_t get_memory_bytes(const Schema& schema, const Region& region,
                                                    std::int64_t buffer_cell_count);

  Status write_buffer(const Buffer& buffer) override;
  Status stream_region(const Region& region, BufferSink& sink) override;

 private:
  /// Dense, since row padding would multiply the size of a narrow region.
  struct StoredColumn {
    std::span<std::byte> values;
    std::span<bool> is_valid;
    /// One element per time step.
    std::span<double> scales;
    std::span<double> offsets;
  };

  static std::vector<StoredColumn> allocate_columns(const Schema& schema, const Region& region,
                                                    Arena& arena);
  static std::size_t get_stored_bytes(const Schema& schema, const Region& region);
  std::int64_t get_cell_index(std::int64_t time_index, std::int64_t lat_index,
                              std::int64_t lon_index) const;
  void load_column(std::size_t index, const Buffer& buffer);

  std::span<const std::size_t> column_indices_;
  Region region_;
  Block memory_;
  std::vector<StoredColumn> stored_columns_;
  BufferStorage output_;
};

}  // namespace nearcut
