#include "storage/shared_scan.h"

#include <algorithm>

#include "base/thread.h"

namespace nearcut {
namespace {

/// A shorter elapsed time counts as CPU time, which takes a system call to read.
constexpr std::chrono::microseconds kMaxUninterruptedTime{200};

}  // namespace

void SharedScan::add_member(ScanWork work) {
  members_.push_back(std::make_shared<ScanMember>(*this, std::move(work)));
}

void SharedScan::run_members() {
  observer_.end_blocking();
  std::chrono::nanoseconds thread_cpu_time = get_thread_cpu_time();
  while (!members_.empty()) {
    // Ties go to the first member, so the same memory receives the chunks of each position.
    const auto next = std::ranges::min_element(members_, {}, [](const auto& member) {
      return std::pair(!member->work_.is_cancelled->load(std::memory_order_relaxed),
                       member->position_);
    });
    ScanMember& member = **next;
    thread_cpu_time = member.resume_work(thread_cpu_time);
    if (member.has_left()) {
      options_.start_thread([leaving = *next] { leaving->finish_work_alone(); });
      members_.erase(next);
    } else if (member.fiber_.is_finished()) {
      member.work_.report_completion();
      members_.erase(next);
    }
  }
  observer_.begin_blocking(WaitCause::other);
}

ScanMember::ScanMember(SharedScan& scan, ScanWork work)
    : scan_(&scan), work_(std::move(work)), fiber_([this] {
        exchange_thread_observer(this);
        work_.function(*this);
        exchange_thread_observer(nullptr);
      }) {}

std::chrono::nanoseconds ScanMember::get_cpu_time() const {
  return cpu_time_ + std::max(get_thread_cpu_time(), resume_cpu_time_) - resume_cpu_time_;
}

void ScanMember::advance_position(ScanPosition position, std::uint64_t chunk_bytes) {
  if (has_left() || position == position_ || scan_->members_.size() == 1) {
    return;
  }
  position_ = position;
  chunk_bytes_ += chunk_bytes;
  const SharedScan::Options& options = scan_->options_;
  if (static_cast<double>((cpu_time_ - options.initial_cpu_time).count()) >
      options.max_nanoseconds_per_byte * static_cast<double>(chunk_bytes_)) {
    const BlockingScope leaving;
  } else {
    suspend_work();
  }
}

const ChunkValues* ScanMember::borrow_chunk(const Dataset& dataset, std::size_t variable_index,
                                            const Region& cells) const {
  if (has_left()) {
    return nullptr;
  }
  for (const auto& member : scan_->members_) {
    // This member's own readers may overwrite their chunks before it is suspended.
    if (member.get() == this) {
      continue;
    }
    for (const ChunkHolder* holder : member->holders_) {
      if (const ChunkValues* values = holder->find_chunk(dataset, variable_index, cells)) {
        return values;
      }
    }
  }
  return nullptr;
}

void ScanMember::begin_blocking(WaitCause cause) {
  if (has_left()) {
    work_.observer->begin_blocking(cause);
  } else if (cause == WaitCause::local_disk) {
    scan_->observer_.begin_blocking(cause);
  } else {
    scan_ = nullptr;
    suspend_work();
  }
}

void ScanMember::end_blocking() {
  (has_left() ? *work_.observer : scan_->observer_).end_blocking();
}

std::chrono::nanoseconds ScanMember::resume_work(std::chrono::nanoseconds thread_cpu_time) {
  resume_cpu_time_ = thread_cpu_time;
  const auto start_time = std::chrono::steady_clock::now();
  fiber_.resume();
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
  thread_cpu_time = elapsed_time < kMaxUninterruptedTime
                        ? thread_cpu_time + elapsed_time
                        : std::max(thread_cpu_time, get_thread_cpu_time());
  cpu_time_ += thread_cpu_time - resume_cpu_time_;
  return thread_cpu_time;
}

void ScanMember::suspend_work() {
  for (ChunkHolder* holder : holders_) {
    holder->discard_borrowed_chunks();
  }
  BlockingObserver* observer = exchange_thread_observer(nullptr);
  fiber_.suspend();
  exchange_thread_observer(observer);
}

void ScanMember::finish_work_alone() {
  resume_work(get_thread_cpu_time());
  work_.observer->begin_blocking(WaitCause::other);
  work_.report_completion();
}

}  // namespace nearcut
