#pragma once

#include <deque>
#include <set>

#include "disk/disk_set.h"
#include "scan/partial_memory.h"
#include "scan/partial_packs.h"
#include "scan/partial_store.h"

namespace nearcut {

/// The entries in one node's memory and on its disks. The methods up to get_statistics() are
/// thread-safe. The others block, and belong to one thread.
class LocalPartialStore : public PartialStore {
 public:
  struct Statistics {
    /// The sum over the disks.
    PartialPacks::Statistics disks;
    std::uint64_t memory_bytes = 0;
    std::uint64_t unwritten_bytes = 0;
    std::uint64_t dropped_bytes = 0;
    std::uint64_t hit_count = 0;
    /// Calls of try_reserve_memory() that failed.
    std::uint64_t refusal_count = 0;
  };

  /// `pinned_memory` bounds the entries that callers read or build. All arguments must outlive the
  /// store.
  LocalPartialStore(CachePool& pool, MemoryBudget& pinned_memory,
                    std::span<const std::unique_ptr<Disk>> disks);

  [[nodiscard]] std::vector<PartialKey> list_keys(const PartialGroup& group) override;
  [[nodiscard]] bool contains_entry(const PartialKey& key) override;
  [[nodiscard]] std::shared_ptr<const Block> read_entry(const PartialKey& key) override;
  [[nodiscard]] std::optional<Reservation> try_reserve_memory(std::size_t byte_count) override;
  [[nodiscard]] bool would_admit_entry(const EntryInfo& info,
                                       std::size_t byte_count) const override;
  void write_entry(const PartialKey& key, Block bytes, EntryInfo info) override;

  [[nodiscard]] std::optional<std::size_t> find_entry_bytes(const PartialKey& key);
  /// Like read_entry(), but in memory that the caller has reserved.
  [[nodiscard]] std::optional<Block> copy_entry(const PartialKey& key);
  /// Like write_entry(), for bytes that the caller keeps too.
  void write_shared_entry(const PartialKey& key, std::shared_ptr<const Block> bytes,
                          EntryInfo info);
  /// Keeps `bytes`, which a disk or another node holds, in memory if there is room. The result
  /// owns `reservation`.
  [[nodiscard]] std::shared_ptr<const Block> keep_copy(const PartialKey& key, Block bytes,
                                                       Reservation reservation);
  void remove_entry(const PartialKey& key);
  void renew_checkpoints(const PartialGroup& group);
  /// Makes list_dataset_uuids() include a dataset of which keep_copy() may get entries.
  void add_dataset_uuid(const std::string& dataset_uuid);
  [[nodiscard]] std::set<std::string> list_dataset_uuids() const;
  [[nodiscard]] Statistics get_statistics() const;

  /// Writes the entries that are due, and evicts. With `should_flush`, it writes and syncs all.
  /// `limits.index_memory_bytes` is divided between the disks.
  [[nodiscard]] Status maintain_entries(PartialPacks::Limits limits, bool should_flush);
  [[nodiscard]] Status remove_dataset(const std::string& dataset_uuid);

 private:
  using UnwrittenEntry = PartialMemory::UnwrittenEntry;

  /// Returns null if `bytes` are null, or without memory.
  [[nodiscard]] std::shared_ptr<const Block> pin_entry(std::shared_ptr<const Block> bytes);
  [[nodiscard]] Status write_due_entries(bool should_flush);
  /// `entries` have one locality id and one PackHeader.
  [[nodiscard]] Status write_adjacent_entries(const PackHeader& header,
                                              std::vector<UnwrittenEntry> entries);

  const CachePool& pool_;
  MemoryBudget& pinned_memory_;
  PartialMemory memory_;
  std::deque<PartialPacks> disks_;
  std::atomic<std::uint64_t> hit_count_ = 0;
  std::atomic<std::uint64_t> refusal_count_ = 0;
  mutable std::mutex mutex_;
  /// The datasets of which the memory may hold entries.
  std::set<std::string> dataset_uuids_;
};

}  // namespace nearcut
