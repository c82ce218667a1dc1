#pragma once

#include <exception>
#include <vector>

#include "base/fiber.h"
#include "plan/executor.h"

// Runs the chain of an input with InputMode::in_tasks inside the work of another plan.

namespace nearcut {

/// Runs all stages of `plan`, which has no merge stage, for `region` of its last stream. Defined in
/// plan/executor.cc, like the next function.
[[nodiscard]] Status stream_plan_region(const QueryPlan& plan, const Region& region,
                                        BufferSink& sink, WorkEnvironment& environment);

/// Returns the memory that stream_plan_region() holds at most.
[[nodiscard]] std::size_t get_plan_region_memory_bytes(const QueryPlan& plan, const Region& region);

/// Calls stream_plan_region() for a list of regions on a stack of its own, so that the sink can
/// pause it. Its readers and the state of its filters then last from one time step to the next.
class InputStream {
 public:
  /// The touched part of the stack.
  static constexpr std::size_t kMemoryBytes = 64 * kKibibyte;

  /// The references must outlive the stream.
  InputStream(const QueryPlan& plan, std::vector<Region> regions, BufferSink& sink,
              WorkEnvironment& environment);
  ~InputStream();

  /// Returns when the sink has called pause_stream(), or the stream has ended.
  [[nodiscard]] Status resume_stream();
  /// Must be called by the sink, which returns its error.
  [[nodiscard]] Status pause_stream();

 private:
  Status status_;
  std::exception_ptr exception_;
  bool has_started_ = false;
  bool is_cancelled_ = false;
  Fiber fiber_;
};

}  // namespace nearcut
