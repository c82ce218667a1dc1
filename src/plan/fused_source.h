#pragma once

#include <memory>
#include <vector>

#include "plan/executor.h"
#include "scan/compressed_band.h"

namespace nearcut {

class SharedPrefix;

/// Produces the input of QueryPlan::fused_stages: one compressed buffer per row of chunks.
class FusedSource : public BufferSource {
 public:
  /// `max_width` is that of the widest region. `local_region` is passed to
  /// RegionReader::set_local_region().
  FusedSource(const QueryPlan& plan, const Region& local_region, std::int64_t max_width,
              WorkEnvironment& environment);

  /// Omits the rows that `prefix` receives from other members of a shared scan.
  void set_shared_prefix(const SharedPrefix& prefix) { shared_prefix_ = &prefix; }

  Status stream_region(const Region& region, BufferSink& sink) override;

 private:
  [[nodiscard]] Status open_reader(const Region& region);
  [[nodiscard]] Status write_band(std::int64_t time_index, IndexRange lat, IndexRange lon,
                                  BufferSink& sink);

  const Region local_region_;
  const Source& source_;
  const std::span<const std::size_t> scan_indices_;
  WorkEnvironment& environment_;
  CompressedBand band_;
  std::unique_ptr<RegionReader> reader_;
  const SharedPrefix* shared_prefix_ = nullptr;
  std::vector<Column> columns_;
};

}  // namespace nearcut
