#include "executor/job_channel.h"

namespace nearcut {

void JobChannel::push_event(JobEvent event) {
  {
    const std::scoped_lock lock(mutex_);
    events_.push_back(std::move(event));
  }
  changed_.notify_one();
}

void JobChannel::interrupt_job(Error error) {
  const std::scoped_lock lock(mutex_);
  if (interruption_) {
    interruption_ = tl::make_unexpected(std::move(error));
  }
  changed_.notify_one();
}

Status JobChannel::check_interruption() const {
  const std::scoped_lock lock(mutex_);
  return interruption_;
}

Result<std::optional<JobEvent>> JobChannel::wait_for_event(
    std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock(mutex_);
  if (!changed_.wait_until(lock, deadline, [this] { return !interruption_ || !events_.empty(); })) {
    return std::nullopt;
  }
  NEARCUT_RETURN_IF_ERROR(interruption_);
  JobEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

void JobChannel::discard_events() {
  const std::scoped_lock lock(mutex_);
  events_.clear();
}

}  // namespace nearcut
