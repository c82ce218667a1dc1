#include "memory/cache_pool.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace nearcut {
namespace {

/// An account below its share gains this fraction of the pool at a time.
constexpr std::size_t kRebalancingDivisor = 16;

}  // namespace

CachePool::Account::Account(CachePool& pool, Evictor evict_bytes)
    : pool_(pool), evict_bytes_(std::move(evict_bytes)) {
  const std::scoped_lock lock(pool_.mutex_);
  pool_.accounts_.push_back(this);
}

CachePool::Account::~Account() {
  const std::scoped_lock lock(pool_.mutex_);
  pool_.accounts_.remove(this);
  pool_.used_bytes_ -= used_bytes_;
}

bool CachePool::Account::try_reserve_bytes(std::size_t byte_count) {
  if ((pool_.used_bytes_ += byte_count) > pool_.limit_bytes_) {
    pool_.used_bytes_ -= byte_count;
    lacks_memory_ = true;
    return false;
  }
  used_bytes_ += byte_count;
  return true;
}

void CachePool::Account::release_bytes(std::size_t byte_count) {
  used_bytes_ -= byte_count;
  pool_.used_bytes_ -= byte_count;
}

void CachePool::set_limit_bytes(std::size_t limit_bytes) {
  const std::scoped_lock lock(mutex_);
  limit_bytes_ = limit_bytes;
  const std::size_t step_bytes = limit_bytes / kRebalancingDivisor;
  std::size_t target_bytes = limit_bytes;
  for (Account* account : accounts_) {
    if (account->lacks_memory_.exchange(false) &&
        account->used_bytes_ + step_bytes < limit_bytes / accounts_.size()) {
      target_bytes = limit_bytes - step_bytes;
    }
  }
  if (used_bytes_ <= target_bytes) {
    return;
  }
  std::vector<std::pair<std::size_t, Account*>> accounts_by_size;
  for (Account* account : accounts_) {
    accounts_by_size.emplace_back(account->used_bytes_, account);
  }
  std::ranges::sort(accounts_by_size, std::greater());
  for (const auto& [account_bytes, account] : accounts_by_size) {
    if (const std::size_t used_bytes = used_bytes_; used_bytes > target_bytes) {
      account->evict_bytes_(used_bytes - target_bytes);
    }
  }
}

}  // namespace nearcut
