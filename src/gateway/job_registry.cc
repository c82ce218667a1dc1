#include "gateway/job_registry.h"

#include <algorithm>
#include <set>

namespace nearcut {
namespace {

constexpr std::chrono::minutes kCancellationLifetime{10};
constexpr std::size_t kMaxCancellationCount = 4096;

std::size_t get_memory_bytes(const JobReport& report) {
  return sizeof(report) + report.user_name.size() + report.job_id.size() +
         report.query_text.size() + report.dataset_name.size() + report.statistics_text.size() +
         report.error_message.size();
}

bool is_same_job(const auto& left, const auto& right) {
  return left.job_id == right.job_id && left.user_name == right.user_name;
}

Error make_cancellation_error(const std::string& job_id) {
  return {ErrorCode::cancelled, fmt::format("job '{}' was cancelled", job_id)};
}

Error make_superseded_error(const std::string& job_id) {
  return {ErrorCode::unavailable, fmt::format("job '{}' continues on a newer connection", job_id)};
}

Error make_shutdown_error() { return {ErrorCode::unavailable, "the gateway is shutting down"}; }

}  // namespace

std::string_view get_job_state_name(JobState state) {
  constexpr std::array kNames = {"planning", "queued",  "running",   "completed",
                                 "failed",   "refused", "cancelled", "disconnected"};
  return kNames[static_cast<std::size_t>(state)];
}

JobRegistry::Handle JobRegistry::add_job(JobReport report, std::shared_ptr<JobChannel> channel) {
  const std::scoped_lock lock(mutex_);
  if (is_stopped_) {
    channel->interrupt_job(make_shutdown_error());
  }
  for (const Cancellation& cancellation : cancellations_) {
    if (is_same_job(cancellation, report) &&
        std::chrono::steady_clock::now() < cancellation.expiry_time) {
      channel->interrupt_job(make_cancellation_error(report.job_id));
    }
  }
  interrupt_connections(report.user_name, report.job_id, make_superseded_error(report.job_id));
  return active_jobs_.insert(active_jobs_.end(), {std::move(report), std::move(channel)});
}

void JobRegistry::update_job(Handle handle, JobReport report) {
  const std::scoped_lock lock(mutex_);
  if (report.is_active()) {
    handle->report = std::move(report);
    return;
  }
  active_jobs_.erase(handle);
  ++finished_counts_[report.state];
  History& history = histories_[report.is_large];
  history.memory_bytes += get_memory_bytes(report);
  history.reports.push_front(std::move(report));
  while (history.memory_bytes > history_bytes_ / histories_.size()) {
    history.memory_bytes -= get_memory_bytes(history.reports.back());
    history.reports.pop_back();
  }
}

bool JobRegistry::cancel_job(const std::string& user_name, const std::string& job_id) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  const Cancellation cancellation{user_name, job_id, now + kCancellationLifetime};
  std::erase_if(cancellations_, [&](const Cancellation& earlier) {
    return earlier.expiry_time <= now || is_same_job(earlier, cancellation);
  });
  if (cancellations_.size() == kMaxCancellationCount) {
    std::map<std::string_view, std::size_t> counts;
    for (const Cancellation& earlier : cancellations_) {
      ++counts[earlier.user_name];
    }
    const auto largest =
        std::ranges::max_element(counts, {}, [](auto& entry) { return entry.second; });
    cancellations_.erase(
        std::ranges::find(cancellations_, largest->first, &Cancellation::user_name));
  }
  cancellations_.push_back(cancellation);
  interrupt_connections(user_name, job_id, make_cancellation_error(job_id));
  bool was_disconnected = false;
  for (History& history : histories_) {
    for (JobReport& report : history.reports) {
      if (report.state == JobState::disconnected && is_same_job(report, cancellation)) {
        report.state = JobState::cancelled;
        was_disconnected = true;
      }
    }
  }
  return was_disconnected;
}

std::deque<JobRegistry::Cancellation> JobRegistry::list_cancellations() const {
  const std::scoped_lock lock(mutex_);
  return cancellations_;
}

void JobRegistry::adopt_cancellations(const std::deque<Cancellation>& cancellations) {
  const std::scoped_lock lock(mutex_);
  std::set<std::pair<std::string, std::string>> known_jobs;
  for (const Cancellation& known : cancellations_) {
    known_jobs.emplace(known.user_name, known.job_id);
  }
  for (auto entry = cancellations.rbegin();
       entry != cancellations.rend() && cancellations_.size() < kMaxCancellationCount; ++entry) {
    if (!known_jobs.contains({entry->user_name, entry->job_id})) {
      cancellations_.push_front(*entry);
    }
  }
}

void JobRegistry::supersede_job(const std::string& user_name, const std::string& job_id) {
  const std::scoped_lock lock(mutex_);
  interrupt_connections(user_name, job_id, make_superseded_error(job_id));
}

void JobRegistry::interrupt_connections(const std::string& user_name, const std::string& job_id,
                                        const Error& error) {
  for (const ActiveJob& job : active_jobs_) {
    if (job.report.job_id == job_id && job.report.user_name == user_name) {
      job.channel->interrupt_job(error);
    }
  }
}

void JobRegistry::stop_jobs() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  for (const ActiveJob& job : active_jobs_) {
    job.channel->interrupt_job(make_shutdown_error());
  }
}

std::vector<JobReport> JobRegistry::list_jobs(std::string_view user_name, std::string_view job_id,
                                              std::size_t max_finished_count) const {
  const auto is_selected = [&](const JobReport& report) {
    return (user_name.empty() || report.user_name == user_name) &&
           (job_id.empty() || report.job_id == job_id);
  };
  const std::scoped_lock lock(mutex_);
  std::vector<JobReport> reports;
  for (const ActiveJob& job : active_jobs_) {
    if (is_selected(job.report)) {
      reports.push_back(job.report);
    }
  }
  for (const History& history : histories_) {
    const std::size_t max_count = reports.size() + max_finished_count;
    for (const JobReport& report : history.reports) {
      if (reports.size() < max_count && is_selected(report)) {
        reports.push_back(report);
      }
    }
  }
  return reports;
}

std::uint64_t JobRegistry::get_finished_count(JobState state) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = finished_counts_.find(state);
  return entry == finished_counts_.end() ? 0 : entry->second;
}

}  // namespace nearcut
