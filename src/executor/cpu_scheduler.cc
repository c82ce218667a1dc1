#include "executor/cpu_scheduler.h"

#include <algorithm>
#include <utility>

#include "schedule/fair_share.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;
using std::chrono::nanoseconds;

/// The most CPU time that an account saves up while it is blocked.
constexpr nanoseconds kMaxSavedTime = milliseconds(50);
/// The excess time, per permit, at which small queries lose their precedence.
constexpr milliseconds kMaxSmallQueryExcessTime{500};
/// A holder that ignores a request to yield for this many time slices is stuck in the kernel.
constexpr int kMaxIgnoredSliceCount = 40;

}  // namespace

CpuScheduler::Account& CpuScheduler::Account::attach_child(const std::string& name) {
  Account& child = children[name];
  if (child.reference_count++ == 0) {
    child_clock.limit_lag(child.flow, /*max_lag=*/0);
  }
  return child;
}

void CpuScheduler::Account::detach_child(const std::string& name) {
  if (--children[name].reference_count == 0) {
    children.erase(name);
  }
}

void CpuScheduler::end_time_slice() {
  const std::scoped_lock lock(mutex_);
  for (CpuPermit* holder : holders_) {
    charge_holder(*holder);
  }
  const auto is_stuck = [](CpuPermit* holder) {
    return holder->should_yield_ && ++holder->ignored_slice_count_ >= kMaxIgnoredSliceCount;
  };
  if (std::erase_if(holders_, is_stuck) > 0) {
    grant_free_permits();
  }
  if (const CpuPermit* waiter = find_first_waiter()) {
    for (CpuPermit* holder : holders_) {
      if (has_precedence(waiter, holder)) {
        holder->should_yield_ = true;
      }
    }
  }
}

double CpuScheduler::get_held_fraction() const {
  const std::scoped_lock lock(mutex_);
  return std::min(1.0, static_cast<double>(holders_.size()) / static_cast<double>(permit_count_));
}

CpuScheduler::Account& CpuScheduler::get_class_account(const CpuPermit& permit) {
  return permit.owner_.is_small ? small_queries_ : large_queries_;
}

bool CpuScheduler::has_precedence(const CpuPermit* left, const CpuPermit* right) const {
  const bool prefers_small = small_query_excess_time_ <
                             kMaxSmallQueryExcessTime * static_cast<std::int64_t>(permit_count_);
  const auto get_rank = [&](const CpuPermit* permit) {
    return FairRank<std::int64_t>{
        .has_low_priority = permit->owner_.is_small != prefers_small,
        .user_usage = permit->user_->flow.finish_tag,
        .job_usage = permit->query_->flow.finish_tag,
        .sequence_number = static_cast<std::int64_t>(permit->sequence_number_)};
  };
  return get_rank(left) < get_rank(right);
}

CpuPermit* CpuScheduler::find_first_waiter() const {
  const auto first =
      std::ranges::min_element(waiters_, std::bind_front(&CpuScheduler::has_precedence, this));
  return first == waiters_.end() ? nullptr : *first;
}

void CpuScheduler::charge_holder(CpuPermit& permit) {
  const auto now = clock_();
  const nanoseconds elapsed = now - permit.charged_until_;
  permit.charged_until_ = now;
  permit.user_->flow.finish_tag += elapsed.count();
  permit.query_->flow.finish_tag += elapsed.count();
  const auto is_large = [](const CpuPermit* other) { return !other->owner_.is_small; };
  if (is_large(&permit)) {
    small_query_excess_time_ = std::max(nanoseconds{}, small_query_excess_time_ - elapsed);
  } else if (std::ranges::any_of(waiters_, is_large)) {
    small_query_excess_time_ += elapsed;
  }
}

void CpuScheduler::add_waiter(CpuPermit& permit) {
  get_class_account(permit).child_clock.limit_lag(permit.user_->flow, kMaxSavedTime.count());
  permit.user_->child_clock.limit_lag(permit.query_->flow, kMaxSavedTime.count());
  waiters_.push_back(&permit);
  if (permit.is_interrupted_) {
    grant_permit(permit);
  }
  grant_free_permits();
}

void CpuScheduler::remove_holder(CpuPermit& permit) {
  charge_holder(permit);
  permit.is_held_ = false;
  permit.should_yield_ = false;
  permit.ignored_slice_count_ = 0;
  std::erase(holders_, &permit);
}

void CpuScheduler::grant_permit(CpuPermit& permit) {
  std::erase(waiters_, &permit);
  holders_.push_back(&permit);
  permit.is_held_ = true;
  permit.charged_until_ = clock_();
  permit.granted_.notify_one();
}

void CpuScheduler::grant_free_permits() {
  // A small query does not wait for large holders that have been asked to yield.
  const auto is_yielding = [](const CpuPermit* holder) {
    return !holder->owner_.is_small && holder->should_yield_;
  };
  while (!waiters_.empty() &&
         holders_.size() - std::ranges::count_if(holders_, is_yielding) < permit_count_) {
    CpuPermit& permit = *find_first_waiter();
    if (!permit.owner_.is_small && holders_.size() >= permit_count_) {
      return;
    }
    get_class_account(permit).child_clock.advance_to(permit.user_->flow.finish_tag);
    permit.user_->child_clock.advance_to(permit.query_->flow.finish_tag);
    grant_permit(permit);
  }
}

void CpuScheduler::preempt_for(CpuPermit& permit) {
  CpuPermit* preempted = nullptr;
  for (CpuPermit* holder : holders_) {
    if (!holder->should_yield_ && (preempted == nullptr || has_precedence(preempted, holder))) {
      preempted = holder;
    }
  }
  if (preempted == nullptr || !has_precedence(&permit, preempted) ||
      (preempted->query_ == permit.query_ && permit.sequence_number_ != 0)) {
    return;
  }
  preempted->should_yield_ = true;
  // On a saturated host the preempted thread can take a scheduling period of the operating system
  // to reach its next yield, so a small query starts before that.
  if (permit.owner_.is_small && !preempted->owner_.is_small) {
    grant_permit(permit);
  }
}

CpuPermit::CpuPermit(CpuScheduler& scheduler, WorkOwner owner, bool is_urgent)
    : scheduler_(scheduler), owner_(std::move(owner)) {
  const std::scoped_lock lock(scheduler_.mutex_);
  user_ = &scheduler_.get_class_account(*this).attach_child(owner_.user_name);
  query_ = &user_->attach_child(owner_.job_id);
  sequence_number_ = is_urgent ? 0 : scheduler_.next_sequence_number_++;
}

CpuPermit::~CpuPermit() {
  end_wait();
  const std::scoped_lock lock(scheduler_.mutex_);
  user_->detach_child(owner_.job_id);
  scheduler_.get_class_account(*this).detach_child(owner_.user_name);
}

void CpuPermit::acquire() {
  std::unique_lock lock(scheduler_.mutex_);
  scheduler_.add_waiter(*this);
  if (!is_held_) {
    scheduler_.preempt_for(*this);
  }
  granted_.wait(lock, [this] { return is_held_; });
}

void CpuPermit::release() {
  const std::scoped_lock lock(scheduler_.mutex_);
  scheduler_.remove_holder(*this);
  scheduler_.grant_free_permits();
}

void CpuPermit::begin_blocking(WaitCause cause) {
  waiter_count_ = cause == WaitCause::local_disk ? &scheduler_.disk_waiter_count_
                                                 : &scheduler_.other_waiter_count_;
  ++*waiter_count_;
  release();
}

void CpuPermit::end_wait() {
  if (waiter_count_ != nullptr) {
    --*std::exchange(waiter_count_, nullptr);
  }
}

void CpuPermit::end_blocking() {
  end_wait();
  acquire();
}

bool CpuPermit::is_cancelled() const {
  const std::scoped_lock lock(scheduler_.mutex_);
  return is_interrupted_;
}

void CpuPermit::yield_permit() {
  std::unique_lock lock(scheduler_.mutex_);
  scheduler_.remove_holder(*this);
  scheduler_.add_waiter(*this);
  granted_.wait(lock, [this] { return is_held_; });
}

void CpuPermit::interrupt_waits() {
  const std::scoped_lock lock(scheduler_.mutex_);
  is_interrupted_ = true;
  if (std::ranges::count(scheduler_.waiters_, this) != 0) {
    scheduler_.grant_permit(*this);
  }
}

}  // namespace nearcut
