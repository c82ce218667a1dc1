#include "etcd/etcd_session.h"

#include "base/hash.h"
#include "base/thread.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kDeliveryTimeout{1000};
constexpr std::chrono::milliseconds kRetryDelay{1000};

}  // namespace

void EtcdSession::start() {
  thread_ = std::jthread(std::bind_front(&EtcdSession::watch_key, this));
}

std::uint64_t EtcdSession::get_id() {
  const std::lock_guard lock(mutex_);
  return id_;
}

bool EtcdSession::is_alive(std::uint64_t id) {
  const std::string value = generate_random_hex(8);
  if (id == 0 || id != get_id() || !etcd_.commit_transaction({.puts = {{key_, value}}})) {
    return false;
  }
  std::unique_lock lock(mutex_);
  return value_delivered_.wait_for(lock, kDeliveryTimeout, [&] {
    return delivered_value_ == value;
  }) && id_ == id;
}

void EtcdSession::watch_key(const std::stop_token& stop_token) {
  set_thread_name("etcd-session");
  std::uint64_t watch_count = 0;
  const auto record_events = [&](const std::vector<WatchEvent>& events) {
    const std::lock_guard lock(mutex_);
    id_ = watch_count;
    if (!events.empty()) {
      delivered_value_ = events.back().entry.value;
      value_delivered_.notify_all();
    }
  };
  do {
    ++watch_count;
    std::ignore = etcd_.watch_prefix(key_, /*start_revision=*/0, record_events,
                                     [&] { return stop_token.stop_requested(); });
    const std::lock_guard lock(mutex_);
    id_ = 0;
  } while (sleep_unless_stopped(stop_token, kRetryDelay));
}

}  // namespace nearcut
