#include "replica/expiry_timers.h"

#include <algorithm>
#include <sstream>

namespace nearcut {
namespace {

/// Has a line "ID SECONDS" per timer. Outside kCatalogPrefix, because only the controller reads it.
constexpr const char* kAgesKey = "ages/v1";
/// A restart of the controller extends a retention by at most this, plus its downtime.
constexpr std::chrono::minutes kSynchronizationInterval{10};

}  // namespace

void ExpiryTimers::set_timers(const std::map<std::string, Timer>& timers) {
  std::erase_if(timers_, [&](const auto& entry) { return !timers.contains(entry.first); });
  const Clock::time_point now = Clock::now();
  for (const auto& [id, timer] : timers) {
    timers_.try_emplace(id, RunningTimer{now - timer.initial_age, timer.timeout});
  }
}

bool ExpiryTimers::is_expired(const std::string& id) const {
  const auto entry = timers_.find(id);
  return entry != timers_.end() && Clock::now() - entry->second.start_time > entry->second.timeout;
}

Status ExpiryTimers::synchronize_ages() {
  if (timers_.empty() ||
      (synchronization_time_ && Clock::now() - *synchronization_time_ < kSynchronizationInterval)) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto saved, etcd_.get_key(kAgesKey));
  const Clock::time_point now = Clock::now();
  synchronization_time_ = now;
  std::istringstream saved_lines(saved ? saved->value : "");
  std::string saved_id;
  for (std::int64_t age_seconds = 0; saved_lines >> saved_id >> age_seconds;) {
    if (const auto entry = timers_.find(saved_id); entry != timers_.end()) {
      Clock::time_point& start_time = entry->second.start_time;
      start_time = std::min(start_time, now - std::chrono::seconds(age_seconds));
    }
  }
  std::string lines;
  for (const auto& [id, timer] : timers_) {
    const auto age = std::chrono::floor<std::chrono::seconds>(now - timer.start_time);
    lines += fmt::format("{} {}\n", id, std::min(age, timer.timeout).count());
  }
  if (lines != saved_lines.str()) {
    NEARCUT_RETURN_IF_ERROR(etcd_.commit_transaction({.puts = {{kAgesKey, lines}}}));
  }
  return {};
}

}  // namespace nearcut
