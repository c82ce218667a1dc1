#include "job/job_registry.h"

#include <algorithm>
#include <set>

namespace nearcut {
namespace {

constexpr std::chrono::minutes kCancellationLifetime{10};
constexpr std::size_t kMaxCancellationCount = 4096;
constexpr std::size_t kPartitionHistoryIndex = 2;
/// Bounds the size of a response to another gateway.
constexpr std::size_t kMaxListedPartitionCount = 512;

std::size_t get_memory_bytes(const JobReport& report) {
  return sizeof(report) + report.key.user_name.size() + report.key.job_id.size() +
         report.query_text.size() + report.dataset_name.size() +
         report.progress.statistics_text.size() + report.error_message.size();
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
    if (cancellation.key == report.key &&
        std::chrono::steady_clock::now() < cancellation.expiry_time) {
      channel->interrupt_job(make_cancellation_error(report.key.job_id));
    }
  }
  supersede_connections(report.key, report.partition_index);
  return active_jobs_.insert(active_jobs_.end(), {std::move(report), std::move(channel)});
}

void JobRegistry::update_job(Handle handle, JobReport report) {
  const std::scoped_lock lock(mutex_);
  if (report.is_active()) {
    handle->report = std::move(report);
    return;
  }
  active_jobs_.erase(handle);
  finished_counts_[report.state] += report.partition_index ? 0 : 1;
  History& history =
      histories_[report.partition_index ? kPartitionHistoryIndex : std::size_t{report.is_large}];
  history.memory_bytes += get_memory_bytes(report);
  history.reports.push_front(std::move(report));
  while (history.memory_bytes > history_bytes_) {
    history.memory_bytes -= get_memory_bytes(history.reports.back());
    history.reports.pop_back();
  }
}

bool JobRegistry::cancel_job(const JobKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  const Cancellation cancellation{key, now + kCancellationLifetime};
  std::erase_if(cancellations_, [&](const Cancellation& earlier) {
    return earlier.expiry_time <= now || earlier.key == key;
  });
  if (cancellations_.size() == kMaxCancellationCount) {
    std::map<std::string_view, std::size_t> counts;
    for (const Cancellation& earlier : cancellations_) {
      ++counts[earlier.key.user_name];
    }
    const auto largest =
        std::ranges::max_element(counts, {}, [](auto& entry) { return entry.second; });
    cancellations_.erase(std::ranges::find(
        cancellations_, largest->first,
        [](const Cancellation& entry) -> const std::string& { return entry.key.user_name; }));
  }
  cancellations_.push_back(cancellation);
  for (const ActiveJob& job : active_jobs_) {
    if (job.report.key == key) {
      job.channel->interrupt_job(make_cancellation_error(key.job_id));
    }
  }
  bool was_disconnected = false;
  for (History& history : histories_) {
    for (JobReport& report : history.reports) {
      if (report.state == JobState::disconnected && report.key == key) {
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
  std::set<JobKey> known_jobs;
  for (const Cancellation& known : cancellations_) {
    known_jobs.insert(known.key);
  }
  for (auto entry = cancellations.rbegin();
       entry != cancellations.rend() && cancellations_.size() < kMaxCancellationCount; ++entry) {
    if (!known_jobs.contains(entry->key)) {
      cancellations_.push_front(*entry);
    }
  }
}

void JobRegistry::supersede_job(const JobKey& key, std::optional<std::int64_t> partition_index) {
  const std::scoped_lock lock(mutex_);
  supersede_connections(key, partition_index);
}

void JobRegistry::complete_job(const JobKey& key) {
  const std::scoped_lock lock(mutex_);
  for (const ActiveJob& job : active_jobs_) {
    if (job.report.key == key && job.report.has_partitions) {
      job.channel->push_event(JobOutcome{});
    }
  }
  // A slow client can need longer for the frames in transit than the job keeps its slot.
  for (History& history : histories_) {
    const auto report = std::ranges::find(history.reports, key, &JobReport::key);
    if (report != history.reports.end() && report->has_partitions &&
        report->state == JobState::disconnected) {
      report->state = JobState::completed;
    }
  }
}

void JobRegistry::supersede_connections(const JobKey& key,
                                        std::optional<std::int64_t> partition_index) {
  for (const ActiveJob& job : active_jobs_) {
    if (job.report.key == key && job.report.partition_index == partition_index) {
      job.channel->interrupt_job(make_superseded_error(key.job_id));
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
    return (user_name.empty() || report.key.user_name == user_name) &&
           (job_id.empty() || report.key.job_id == job_id);
  };
  const std::scoped_lock lock(mutex_);
  std::vector<JobReport> reports;
  for (const ActiveJob& job : active_jobs_) {
    if (is_selected(job.report)) {
      reports.push_back(job.report);
    }
  }
  for (const History& history : histories_) {
    const std::size_t max_count =
        reports.size() + (&history == &histories_[kPartitionHistoryIndex] ? kMaxListedPartitionCount
                                                                          : max_finished_count);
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
