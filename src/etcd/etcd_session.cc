#include "etcd/etcd_session.h"

#include "base/hash.h"
#include "base/thread.h"
#include "etcd/backoff.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kDeliveryTimeout{1000};
constexpr std::chrono::milliseconds kMinRetryDelay{1000};
constexpr std::chrono::milliseconds kMaxRetryDelay{16'000};

}  // namespace

void EtcdSession::start(std::function<bool()> is_etcd_reachable) {
  thread_ =
      std::jthread(std::bind_front(&EtcdSession::watch_key, this), std::move(is_etcd_reachable));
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

void EtcdSession::watch_key(const std::stop_token& stop_token,
                            const std::function<bool()>& is_etcd_reachable) {
  set_thread_name("etcd-session");
  std::uint64_t watch_count = 0;
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  const auto record_events = [&](const std::vector<WatchEvent>& events) {
    const std::lock_guard lock(mutex_);
    id_ = watch_count;
    backoff.reset_delay();
    if (!events.empty()) {
      delivered_value_ = events.back().entry.value;
      value_delivered_.notify_all();
    }
  };
  do {
    if (!is_etcd_reachable()) {
      continue;
    }
    ++watch_count;
    std::ignore = etcd_.watch_prefix(key_, /*start_revision=*/0, record_events,
                                     [&] { return stop_token.stop_requested(); });
    const std::lock_guard lock(mutex_);
    if (std::exchange(id_, 0) == 0) {
      backoff.increase_delay();
    }
  } while (sleep_unless_stopped(stop_token, backoff.draw_delay()));
}

}  // namespace nearcut
