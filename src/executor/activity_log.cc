#include "executor/activity_log.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace nearcut {

void ActivityLog::add_sample(Time time, const ActivitySeconds& totals) {
  if (samples_.size() == kMaxSampleCount) {
    // The loss of a sample matters less the more the node idled around it, and the older it is.
    const auto get_significance = [&](std::size_t index) {
      const auto get_busy_seconds = [](const Sample& sample) {
        return std::chrono::duration<double>(sample.time.time_since_epoch()).count() -
               sample.totals[Activity::idle];
      };
      const double gap_seconds =
          get_busy_seconds(samples_[index + 1]) - get_busy_seconds(samples_[index - 1]);
      const std::chrono::duration<double> span =
          samples_[index + 1].time - samples_[index - 1].time;
      return std::abs(gap_seconds) * span.count() /
             std::pow(std::chrono::duration<double>(time - samples_[index].time).count(), 2);
    };
    const auto indices = std::views::iota(std::size_t{1}, samples_.size() - 1);
    samples_.erase(samples_.begin() +
                   static_cast<std::ptrdiff_t>(std::ranges::min(indices, {}, get_significance)));
  }
  samples_.push_back({time, totals});
}

ActivitySeconds ActivityLog::interpolate_totals(Time time) const {
  const auto next = std::ranges::upper_bound(samples_, time, {}, &Sample::time);
  if (next == samples_.begin() || next == samples_.end()) {
    return next == samples_.begin() ? next->totals : samples_.back().totals;
  }
  const Sample& previous = *std::prev(next);
  const double fraction =
      std::chrono::duration<double>(time - previous.time) / (next->time - previous.time);
  ActivitySeconds totals;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    totals[index] = std::lerp(previous.totals[index], next->totals[index], fraction);
  }
  return totals;
}

ActivitySeconds ActivityLog::sum_activity(Time start_time, Time end_time) const {
  ActivitySeconds seconds{};
  if (!samples_.empty()) {
    std::ranges::transform(interpolate_totals(end_time), interpolate_totals(start_time),
                           seconds.begin(), std::minus());
  }
  return seconds;
}

void ActivityLog::add_work(const JobKey& key, bool is_small, const JobWork& work) {
  const auto [entry, is_new] = jobs_.try_emplace(key, work);
  if (!is_new) {
    JobWork& total = entry->second;
    total = {total.work_count + work.work_count, total.read_bytes + work.read_bytes,
             total.cpu_nanoseconds + work.cpu_nanoseconds,
             std::min(total.start_time, work.start_time), work.end_time};
    return;
  }
  auto& queue = job_queues_[is_small ? 1 : 0];
  queue.push_back(entry);
  if (queue.size() > kMaxJobCount) {
    // A long job outlives later short ones.
    const auto oldest =
        is_small ? queue.begin() : std::ranges::min_element(queue, {}, [](const auto& job) {
          return job->second.end_time;
        });
    jobs_.erase(*oldest);
    queue.erase(oldest);
  }
}

const ActivityLog::JobWork* ActivityLog::find_job(const JobKey& key) const {
  const auto entry = jobs_.find(key);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

}  // namespace nearcut
