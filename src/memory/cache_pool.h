#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <list>
#include <mutex>

namespace nearcut {

/// The memory of a node's caches. It is borrowed from the unreserved part of the query pools, and
/// returned before a query uses it, so no query waits for a cache. Thread-safe.
class CachePool {
 public:
  /// One cache's part of the pool.
  class Account {
   public:
    /// Frees at least `byte_count` bytes, or all. It runs on the scheduler thread, and must not
    /// wait for I/O.
    using Evictor = std::function<void(std::size_t byte_count)>;

    Account(CachePool& pool, Evictor evict_bytes);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    /// Returns false if the pool is full. The caller may then evict its own entries and retry. If
    /// it holds less than an equal share, the next set_limit_bytes() makes room for it. Like
    /// release_bytes(), it takes no lock and calls no Evictor.
    [[nodiscard]] bool try_reserve_bytes(std::size_t byte_count);
    void release_bytes(std::size_t byte_count);
    [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

   private:
    friend class CachePool;
    CachePool& pool_;
    const Evictor evict_bytes_;
    std::atomic<std::size_t> used_bytes_ = 0;
    std::atomic<bool> lacks_memory_ = false;
  };

  /// Evicts from the largest accounts until the pool is within `limit_bytes`.
  void set_limit_bytes(std::size_t limit_bytes);
  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  std::atomic<std::size_t> limit_bytes_ = 0;
  std::atomic<std::size_t> used_bytes_ = 0;
  /// Guards `accounts_`, and is held during evictions.
  std::mutex mutex_;
  std::list<Account*> accounts_;
};

}  // namespace nearcut
