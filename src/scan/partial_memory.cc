#include "scan/partial_memory.h"

#include <algorithm>

namespace nearcut {
namespace {

/// The nodes of an entry in the maps and lists, and its EntryInfo.
constexpr std::size_t kBookkeepingBytes = 640;
constexpr std::size_t kUnreadShareDivisor = 4;

}  // namespace

PartialMemory::PartialMemory(CachePool& pool)
    : pool_(pool), account_(pool, [this](std::size_t byte_count) {
        const std::scoped_lock lock(mutex_);
        const std::size_t target_bytes = get_used_bytes() - std::min(get_used_bytes(), byte_count);
        while (get_used_bytes() > target_bytes && evict_entry()) {
        }
      }) {}

bool PartialMemory::insert_entry(const PartialKey& key, std::shared_ptr<const Block> bytes,
                                 std::optional<EntryInfo> info) {
  const std::size_t memory_bytes = get_block_capacity(bytes->size()) + kBookkeepingBytes;
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(key)) {
    return false;
  }
  while (!account_.try_reserve_bytes(memory_bytes)) {
    if (memory_bytes > pool_.get_limit_bytes() || !evict_entry()) {
      dropped_bytes_ += info ? bytes->size() : 0;
      return false;
    }
  }
  const bool is_copy = !info;
  auto& entry = *entries_
                     .emplace(key, Entry{std::move(bytes), std::move(info), Clock::now(),
                                         memory_bytes, is_copy})
                     .first;
  Order& order = is_copy ? read_order_ : unread_order_;
  entry.second.position = order.insert(order.end(), &entry.first);
  unread_bytes_ += is_copy ? 0 : memory_bytes;
  set_unwritten(entry, !is_copy);
  return true;
}

std::shared_ptr<const Block> PartialMemory::find_entry(const PartialKey& key, bool is_read) {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.find(key);
  if (position == entries_.end()) {
    return nullptr;
  }
  Entry& entry = position->second;
  if (is_read) {
    const bool is_first_read = !std::exchange(entry.has_been_read, true);
    read_order_.splice(read_order_.end(), is_first_read ? unread_order_ : read_order_,
                       entry.position);
    if (is_first_read) {
      unread_bytes_ -= entry.memory_bytes;
      set_unwritten(*position, true);
    }
  }
  return entry.bytes;
}

void PartialMemory::append_keys(const PartialGroup& group, std::vector<PartialKey>& keys) const {
  const std::scoped_lock lock(mutex_);
  append_group_keys(entries_, group, keys);
}

std::vector<PartialMemory::UnwrittenEntry> PartialMemory::list_unwritten_entries() const {
  const std::scoped_lock lock(mutex_);
  std::vector<UnwrittenEntry> unwritten_entries;
  unwritten_entries.reserve(unwritten_entries_.size());
  for (const auto& [key, entry] : unwritten_entries_) {
    unwritten_entries.push_back({key, entry->info.value_or(EntryInfo()), entry->bytes->size(),
                                 entry->insertion_time, entry->has_been_read});
  }
  return unwritten_entries;
}

void PartialMemory::mark_written(const PartialKey& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    set_unwritten(*entry, false);
    entry->second.info.reset();
    if (!entry->second.has_been_read) {
      erase_entry(entry);
    }
  }
}

void PartialMemory::defer_write(const PartialKey& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    set_unwritten(*entry, false);
  }
}

void PartialMemory::remove_entry(const PartialKey& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    erase_entry(entry);
  }
}

void PartialMemory::remove_dataset(const std::string& dataset_uuid) {
  const std::scoped_lock lock(mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const std::optional<EntryInfo>& info = entry->second.info;
    if (!info || std::ranges::count(info->dataset_uuids, dataset_uuid) > 0) {
      erase_entry(entry);
    }
  }
}

void PartialMemory::erase_entry(Entries::iterator entry) {
  const Entry& value = entry->second;
  set_unwritten(*entry, false);
  (value.has_been_read ? read_order_ : unread_order_).erase(value.position);
  unread_bytes_ -= value.has_been_read ? 0 : value.memory_bytes;
  const std::size_t memory_bytes = value.memory_bytes;
  entries_.erase(entry);
  account_.release_bytes(memory_bytes);
}

bool PartialMemory::evict_entry() {
  const bool evicts_unread =
      read_order_.empty() || unread_bytes_ > get_used_bytes() / kUnreadShareDivisor;
  const Order& order = evicts_unread ? unread_order_ : read_order_;
  if (order.empty()) {
    return false;
  }
  const auto entry = entries_.find(*order.front());
  dropped_bytes_ += entry->second.info ? entry->second.bytes->size() : 0;
  erase_entry(entry);
  return true;
}

void PartialMemory::set_unwritten(const Entries::value_type& entry, bool is_unwritten) {
  const std::size_t byte_count = entry.second.bytes->size();
  if (is_unwritten && unwritten_entries_.emplace(entry.first, &entry.second).second) {
    unwritten_bytes_ += byte_count;
  } else if (!is_unwritten && unwritten_entries_.erase(entry.first) > 0) {
    unwritten_bytes_ -= byte_count;
  }
}

}  // namespace nearcut
