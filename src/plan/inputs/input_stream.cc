#include "plan/inputs/input_stream.h"

namespace nearcut {

InputStream::InputStream(const QueryPlan& plan, std::vector<Region> regions, BufferSink& sink,
                         WorkEnvironment& environment)
    : fiber_([this, &plan, regions = std::move(regions), &sink, &environment] {
        try {
          for (std::size_t index = 0; index < regions.size() && status_; ++index) {
            status_ = stream_plan_region(plan, regions[index], sink, environment);
          }
        } catch (...) {
          exception_ = std::current_exception();
        }
      }) {}

InputStream::~InputStream() {
  // The error of pause_stream() unwinds the fiber's stack.
  is_cancelled_ = true;
  while (has_started_ && !fiber_.is_finished()) {
    fiber_.resume();
  }
}

Status InputStream::resume_stream() {
  if (!fiber_.is_finished()) {
    has_started_ = true;
    fiber_.resume();
  }
  if (exception_) {
    std::rethrow_exception(exception_);
  }
  return status_;
}

Status InputStream::pause_stream() {
  fiber_.suspend();
  if (is_cancelled_) {
    return make_error(ErrorCode::cancelled, "the work that reads this input has ended");
  }
  return {};
}

}  // namespace nearcut
