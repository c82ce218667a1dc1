#pragma once

#include <vector>

#include "filters/select/axis_blocks.h"
#include "filters/select/stencil.h"

namespace nearcut {

/// The stencils of all positions of a filter, and the chunks of its input.
struct StencilSet {
  std::vector<Stencil> stencils;
  AxisBlocks time;
  AxisBlocks lat;
  AxisBlocks lon;
  /// The samples whose cells are held at once.
  std::int64_t max_pass_sample_count = 0;
};

/// The order in which the cells of a range of positions are read, so that each chunk is read about
/// once although stencils cross chunks.
struct StencilSchedule {
  /// The cells of one position in one of its time steps.
  struct Sample {
    std::int32_t point = 0;
    std::int32_t step = 0;
  };

  /// An IndexRange of half the size, since there can be several reads for each position.
  class NarrowRange {
   public:
    explicit NarrowRange(IndexRange range)
        : begin_(static_cast<std::int32_t>(range.begin)),
          end_(static_cast<std::int32_t>(range.end)) {}
    [[nodiscard]] IndexRange widen() const { return {begin_, end_}; }

   private:
    std::int32_t begin_;
    std::int32_t end_;
  };

  /// A region in one spatial chunk.
  struct Read {
    NarrowRange time;
    NarrowRange lat;
    NarrowRange lon;
    /// Its range of `read_samples`.
    NarrowRange entries;
    /// The range of `samples` that are complete after the last read with this range.
    NarrowRange pass;
    std::int32_t level_index = 0;
  };

  StencilSchedule(const StencilSet& set, IndexRange point_range);

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return std::span(samples).size_bytes() + std::span(reads).size_bytes() +
           std::span(read_samples).size_bytes();
  }

  IndexRange points;
  std::vector<Sample> samples;
  std::vector<Read> reads;
  /// For each read, the indices of the samples that have cells in it, in the order of their steps.
  std::vector<std::int32_t> read_samples;

 private:
  void add_pass(const StencilSet& set, IndexRange pass);
};

}  // namespace nearcut
