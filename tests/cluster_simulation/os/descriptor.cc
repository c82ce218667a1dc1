#include "cluster_simulation/os/descriptor.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <cstring>
#include <map>

#include "cluster_simulation/os/clock.h"

namespace nearcut::cluster_simulation {
namespace {

/// Above the real descriptors, so that a function without a replacement fails with EBADF.
constexpr int kFirstNumber = 1000;

struct TableEntry {
  std::shared_ptr<Descriptor> descriptor;
  const Process* process = nullptr;
};

constinit std::vector<TableEntry> descriptor_table;

class EventCounter final : public Descriptor {
 public:
  explicit EventCounter(std::uint64_t count) : count_(count) {}

  ssize_t read_bytes(std::span<char> destination) override {
    if (count_ == 0) {
      return fail_call(EAGAIN);
    }
    std::memcpy(destination.data(), &count_, sizeof(count_));
    count_ = 0;
    return sizeof(count_);
  }

  ssize_t write_bytes(std::string_view bytes) override {
    std::uint64_t increment = 0;
    std::memcpy(&increment, bytes.data(), sizeof(increment));
    add_count(increment);
    return sizeof(increment);
  }

  int get_events() const override { return count_ > 0 ? POLLIN : 0; }
  void handle_close() override { cancel_timer(timer_); }

  int add_count(std::uint64_t increment) {
    count_ += increment;
    notify_change();
    return 0;
  }

  /// Makes the counter a timerfd without an interval.
  int set_expiry_time(Time time) {
    count_ = 0;
    cancel_timer(timer_);
    if (time != kNoDeadline) {
      timer_ = start_timer(time, [this] { add_count(1); });
    }
    return 0;
  }

 private:
  std::uint64_t count_;
  TimerId timer_;
};

class Epoll final : public Descriptor {
 public:
  int change_registration(int operation, int number, const epoll_event* event) {
    std::erase_if(registrations_, [&](const Registration& item) { return item.number == number; });
    if (operation != EPOLL_CTL_DEL) {
      registrations_.push_back({number, find_descriptor(number), *event});
      registrations_.back().descriptor->epoll = this;
      wake_threads(this);
    }
    return 0;
  }

  int wait_for_events(std::span<epoll_event> events, Time deadline) {
    int count = 0;
    while ((count = collect_events(events)) == 0 && deadline > get_time() &&
           wait_for_key(this, deadline)) {
    }
    return count;
  }

 private:
  struct Registration {
    int number;
    std::shared_ptr<Descriptor> descriptor;
    epoll_event event;
    std::uint64_t reported_change_count = 0;
    bool is_disabled = false;
  };

  int collect_events(std::span<epoll_event> events) {
    int count = 0;
    for (auto& [number, descriptor, event, reported_change_count, is_disabled] : registrations_) {
      if (count == std::ssize(events) ||
          ((event.events & EPOLLET) != 0 && reported_change_count == descriptor->change_count)) {
        continue;
      }
      reported_change_count = descriptor->change_count;
      const std::uint32_t ready = descriptor->get_events() & (event.events | EPOLLERR | EPOLLHUP);
      if (ready != 0 && find_descriptor(number)) {
        events[count++] = {ready, event.data};
        is_disabled = (event.events & EPOLLONESHOT) != 0;
      }
    }
    std::erase_if(registrations_, [](const Registration& item) { return item.is_disabled; });
    return count;
  }

  std::vector<Registration> registrations_;
};

Time convert_timeout(int timeout_ms) {
  return timeout_ms < 0 ? kNoDeadline : get_time() + std::chrono::milliseconds(timeout_ms);
}

}  // namespace

void Descriptor::notify_change() {
  ++change_count;
  wake_threads(this);
  if (epoll != nullptr) {
    wake_threads(epoll);
  }
}

int add_descriptor(std::shared_ptr<Descriptor> descriptor) {
  descriptor_table.push_back({std::move(descriptor), get_current_process()});
  return kFirstNumber + static_cast<int>(descriptor_table.size()) - 1;
}

std::shared_ptr<Descriptor> find_descriptor(int number) {
  const auto index = static_cast<std::size_t>(number - kFirstNumber);
  return index < descriptor_table.size() ? descriptor_table[index].descriptor : nullptr;
}

int close_descriptor(int number) {
  return call_with_descriptor<Descriptor>(number, [&](Descriptor& descriptor) {
    descriptor_table[number - kFirstNumber] = {};
    descriptor.handle_close();
    return 0;
  });
}

void kill_process(Process& process) {
  process.is_alive = false;
  for (int index = 0; index < std::ssize(descriptor_table); ++index) {
    if (descriptor_table[index].process == &process) {
      close_descriptor(kFirstNumber + index);
    }
  }
  wake_threads(&process);
}

REPLACE_FUNCTION(int, close, int number) { return close_descriptor(number); }

REPLACE_FUNCTION(ssize_t, read, int number, char* data, std::size_t size) {
  return call_with_descriptor<Descriptor>(
      number, [&](Descriptor& descriptor) { return descriptor.read_bytes({data, size}); });
}

REPLACE_FUNCTION(ssize_t, write, int number, const char* data, std::size_t size) {
  return call_with_descriptor<Descriptor>(
      number, [&](Descriptor& descriptor) { return descriptor.write_bytes({data, size}); });
}

// The callers only set flags such as O_NONBLOCK.
REPLACE_FUNCTION(int, fcntl, int, int) { return 0; }
REPLACE_FUNCTION(int, ioctl, int, unsigned long) { return 0; }

REPLACE_FUNCTION(int, poll, pollfd* requests, nfds_t request_count, int timeout_ms) {
  const Time deadline = convert_timeout(timeout_ms);
  while (true) {
    std::vector<const void*> keys;
    int ready_count = 0;
    for (pollfd& request : std::span(requests, request_count)) {
      request.revents = request.fd < 0 ? 0 : POLLNVAL;
      if (const auto descriptor = find_descriptor(request.fd)) {
        request.revents =
            static_cast<short>(descriptor->get_events() & (request.events | POLLERR | POLLHUP));
        keys.push_back(descriptor.get());
      }
      ready_count += request.revents != 0 ? 1 : 0;
    }
    if (ready_count > 0 || timeout_ms == 0 || !wait_for_keys(keys, deadline)) {
      return ready_count;
    }
  }
}

REPLACE_FUNCTION(int, epoll_create1, int) { return add_descriptor(std::make_shared<Epoll>()); }

REPLACE_FUNCTION(int, epoll_ctl, int epoll_number, int operation, int number, epoll_event* event) {
  return call_with_descriptor<Epoll>(epoll_number, [&](Epoll& epoll) {
    return epoll.change_registration(operation, number, event);
  });
}

REPLACE_FUNCTION(int, epoll_wait, int number, epoll_event* events, int max_count, int timeout_ms) {
  return call_with_descriptor<Epoll>(number, [&](Epoll& epoll) {
    return epoll.wait_for_events({events, events + max_count}, convert_timeout(timeout_ms));
  });
}

REPLACE_FUNCTION(int, eventfd, unsigned count, int) {
  return add_descriptor(std::make_shared<EventCounter>(count));
}

REPLACE_FUNCTION(int, eventfd_write, int number, std::uint64_t increment) {
  return call_with_descriptor<EventCounter>(
      number, [&](EventCounter& counter) { return counter.add_count(increment); });
}

REPLACE_FUNCTION(int, timerfd_create, clockid_t, int) { return replace_eventfd(0, 0); }

REPLACE_FUNCTION(int, timerfd_settime, int number, int flags, const itimerspec* setting,
                 itimerspec*) {
  const Duration value = convert_to_duration(setting->it_value);
  const Time time = (flags & TFD_TIMER_ABSTIME) != 0
                        ? convert_deadline(CLOCK_MONOTONIC, &setting->it_value)
                        : get_time() + value;
  return call_with_descriptor<EventCounter>(number, [&](EventCounter& counter) {
    return counter.set_expiry_time(value == 0s ? kNoDeadline : time);
  });
}

}  // namespace nearcut::cluster_simulation
