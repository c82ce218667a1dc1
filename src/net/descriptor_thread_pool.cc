#include "net/descriptor_thread_pool.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "base/thread.h"

namespace nearcut {
namespace {

/// The kernel wakes the thread that has waited the least, so surplus threads reach this timeout.
constexpr int kIdleTimeoutMilliseconds = 2000;
/// With one, each call would start a thread.
constexpr std::size_t kMinIdleThreadCount = 2;

static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);

tl::unexpected<Error> make_epoll_error() {
  return make_error(ErrorCode::unavailable, "cannot wait for a descriptor: {}",
                    std::generic_category().message(errno));
}

}  // namespace

Result<std::unique_ptr<DescriptorThreadPool>> DescriptorThreadPool::create(
    std::string thread_name, std::function<void(void*)> on_ready) {
  std::unique_ptr<DescriptorThreadPool> pool(
      new DescriptorThreadPool(std::move(thread_name), std::move(on_ready)));
  epoll_event stop_event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(pool->epoll_descriptor_, EPOLL_CTL_ADD, pool->stop_descriptor_, &stop_event) != 0) {
    return make_epoll_error();
  }
  if (const std::scoped_lock lock(pool->mutex_); !pool->try_add_thread()) {
    return make_error(ErrorCode::unavailable, "the kernel refused a thread '{}'",
                      pool->thread_name_);
  }
  return pool;
}

DescriptorThreadPool::DescriptorThreadPool(std::string thread_name,
                                           std::function<void(void*)> on_ready)
    : thread_name_(std::move(thread_name)),
      on_ready_(std::move(on_ready)),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      stop_descriptor_(eventfd(0, EFD_CLOEXEC)) {}

DescriptorThreadPool::~DescriptorThreadPool() {
  eventfd_write(stop_descriptor_, 1);
  std::unique_lock lock(mutex_);
  thread_finished_.wait(lock, [this] { return threads_.empty(); });
  lock.unlock();
  finished_thread_ = {};
  close(epoll_descriptor_);
  close(stop_descriptor_);
}

Status DescriptorThreadPool::watch_descriptor(int descriptor, int poll_events, void* context,
                                              bool is_new) {
  epoll_event event{.events = static_cast<unsigned>(poll_events) | EPOLLONESHOT,
                    .data = {.ptr = context}};
  // run_calls() locks the mutex before the call, which orders this thread's accesses to `context`
  // before those of the call. Neither C++ nor ThreadSanitizer knows that EPOLL_CTL_MOD does so.
  const std::scoped_lock lock(mutex_);
  if (epoll_ctl(epoll_descriptor_, is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, &event) !=
      0) {
    return make_epoll_error();
  }
  return {};
}

bool DescriptorThreadPool::try_add_thread() {
  const auto position = threads_.emplace(threads_.end());
  std::optional<std::jthread> thread = try_start_thread([this, position] { run_calls(position); });
  if (!thread) {
    threads_.erase(position);
    return false;
  }
  *position = *std::move(thread);
  ++idle_thread_count_;
  return true;
}

void DescriptorThreadPool::run_calls(ThreadIterator thread) {
  set_thread_name(thread_name_);
  std::jthread previous_thread;
  std::unique_lock lock(mutex_, std::defer_lock);
  while (true) {
    epoll_event event{};
    const bool has_event = epoll_wait(epoll_descriptor_, &event, 1, kIdleTimeoutMilliseconds) == 1;
    lock.lock();
    if (has_event ? event.data.ptr == nullptr : idle_thread_count_ > kMinIdleThreadCount) {
      break;
    }
    if (has_event) {
      if (--idle_thread_count_ == 0) {
        // Without a thread, ready descriptors wait for the end of a call.
        std::ignore = try_add_thread();
      }
      lock.unlock();
      on_ready_(event.data.ptr);
      lock.lock();
      ++idle_thread_count_;
    }
    lock.unlock();
  }
  --idle_thread_count_;
  previous_thread = std::exchange(finished_thread_, std::move(*thread));
  threads_.erase(thread);
  thread_finished_.notify_all();
}

}  // namespace nearcut
