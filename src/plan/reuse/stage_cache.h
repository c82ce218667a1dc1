#pragma once

#include <vector>

#include "plan/reuse/field_lookup.h"

namespace nearcut {

/// A plan that one unit of work runs in place of a stage or after it. It requests only the input
/// that the store cannot replace, and writes entries of what it computes. Its filters never block.
class StageCache : public FilterPlan {
 public:
  StageCache() : FilterPlan(Schema()) {}

  virtual void append_groups(std::vector<PartialGroup>& groups) const = 0;

  /// Precedes the methods of FilterPlan. With LookupMode::index_only, no filter may run.
  virtual void find_entries(PartialStore& store, LookupMode mode) = 0;
};

/// Stands in for the filter of a stage whose state an entry may restore.
class ForwardingFilter : public Filter {
 public:
  explicit ForwardingFilter(std::unique_ptr<Filter> filter) : filter_(std::move(filter)) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    filter_->allocate_scratch(output_region, arena);
  }
  Status init(const Region& output_region) override { return filter_->init(output_region); }
  bool begin_region(std::size_t input_region_index) override {
    return filter_->begin_region(input_region_index);
  }
  Status process(std::size_t input_region_index, const Buffer& input, BufferSink& output) override {
    return filter_->process(input_region_index, input, output);
  }
  Status end_input(BufferSink& output) override { return filter_->end_input(output); }
  Status finalize(BufferSink& output) override { return filter_->finalize(output); }
  MutableByteSpan get_partial() override { return filter_->get_partial(); }

 protected:
  [[nodiscard]] Filter& get_filter() const { return *filter_; }

 private:
  std::unique_ptr<Filter> filter_;
};

}  // namespace nearcut
