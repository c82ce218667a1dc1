#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "memory/block_pool.h"
#include "memory/cache_pool.h"
#include "scan/partial_entry.h"

namespace nearcut {

/// The entries of a PartialStore that are in memory: new ones on their way to a disk, and recently
/// read ones. New entries displace read ones from at most a quarter of the memory. Thread-safe.
class PartialMemory {
 public:
  using Clock = std::chrono::steady_clock;

  struct UnwrittenEntry {
    PartialKey key;
    EntryInfo info;
    std::size_t byte_count = 0;
    Clock::time_point insertion_time;
    bool has_been_read = false;
  };

  explicit PartialMemory(CachePool& pool);

  /// `info` is absent for a copy of an entry that a disk or another node holds. Returns false if
  /// there is no room.
  bool insert_entry(const PartialKey& key, std::shared_ptr<const Block> bytes,
                    std::optional<EntryInfo> info);
  /// Returns null for an unknown `key`. With `is_read`, the entry counts as recently read.
  [[nodiscard]] std::shared_ptr<const Block> find_entry(const PartialKey& key, bool is_read);
  void append_keys(const PartialGroup& group, std::vector<PartialKey>& keys) const;

  [[nodiscard]] std::vector<UnwrittenEntry> list_unwritten_entries() const;
  /// Frees the entry unless it has been read, since the page cache has it too.
  void mark_written(const PartialKey& key);
  /// Keeps the entry from list_unwritten_entries() until it is read.
  void defer_write(const PartialKey& key);

  void remove_entry(const PartialKey& key);
  /// Removes the entries that derive from the dataset, and all copies.
  void remove_dataset(const std::string& dataset_uuid);

  /// Counts the new entries that had no room, or were evicted before their write.
  [[nodiscard]] std::uint64_t get_dropped_bytes() const { return dropped_bytes_; }
  [[nodiscard]] std::size_t get_used_bytes() const { return account_.get_used_bytes(); }
  /// Returns the bytes of list_unwritten_entries().
  [[nodiscard]] std::size_t get_unwritten_bytes() const { return unwritten_bytes_; }

 private:
  struct Entry;
  using Entries = std::map<PartialKey, Entry>;
  using Order = std::list<const PartialKey*>;

  struct Entry {
    std::shared_ptr<const Block> bytes;
    /// Absent once a disk or another node holds the entry.
    std::optional<EntryInfo> info;
    Clock::time_point insertion_time;
    std::size_t memory_bytes = 0;
    bool has_been_read = false;
    /// Its position in `unread_order_` or `read_order_`.
    Order::iterator position;
  };

  /// These require `mutex_`.
  void erase_entry(Entries::iterator entry);
  [[nodiscard]] bool evict_entry();
  void set_unwritten(const Entries::value_type& entry, bool is_unwritten);

  mutable std::mutex mutex_;
  Entries entries_;
  /// The next entry to evict is first.
  Order unread_order_;
  Order read_order_;
  std::size_t unread_bytes_ = 0;
  std::map<PartialKey, const Entry*> unwritten_entries_;
  std::atomic<std::size_t> unwritten_bytes_ = 0;
  std::atomic<std::uint64_t> dropped_bytes_ = 0;
  const CachePool& pool_;
  CachePool::Account account_;
};

}  // namespace nearcut
