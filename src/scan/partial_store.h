#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "memory/block_pool.h"
#include "memory/memory_budget.h"
#include "scan/partial_entry.h"

namespace nearcut {

struct Dataset;
struct SegmentPosition;

/// A node's bounded store of results that can be recomputed. Any entry may disappear at any time,
/// and no method fails. Callers check the access to datasets. Thread-safe.
class PartialStore {
 public:
  virtual ~PartialStore() = default;

  /// Asks the other replicas of `segment` for their entries in `groups`, which the other methods
  /// then find too. Unless it has asked recently, it blocks for one round trip, and at most for a
  /// short timeout. A member of a shared scan must not call it.
  virtual void locate_entries(std::span<const PartialGroup> /*groups*/, const Dataset& /*dataset*/,
                              const SegmentPosition& /*segment*/) {}

  /// Returns the keys of local entries, and then those of located ones. Never blocks.
  [[nodiscard]] virtual std::vector<PartialKey> list_keys(const PartialGroup& group) = 0;
  [[nodiscard]] virtual bool contains_entry(const PartialKey& key) = 0;

  /// Returns the verified bytes, which count as try_reserve_memory() while they are referenced.
  /// Returns null if the entry is absent or corrupt, or without memory. It blocks inside a
  /// BlockingScope for a disk or another replica, and keeps the entry in memory if there is room.
  [[nodiscard]] virtual std::shared_ptr<const Block> read_entry(const PartialKey& key) = 0;

  /// Reserves memory for an entry under construction, outside the query pools. Never blocks.
  [[nodiscard]] virtual std::optional<Reservation> try_reserve_memory(std::size_t byte_count) = 0;

  /// Returns false if an entry of `byte_count` bytes is too large, or saves too little time.
  [[nodiscard]] virtual bool would_admit_entry(const EntryInfo& info,
                                               std::size_t byte_count) const = 0;

  /// Takes over `bytes` and their memory, or drops them. Never blocks.
  virtual void write_entry(const PartialKey& key, Block bytes, EntryInfo info) = 0;
};

/// Returns a store without disks or peers, for tests.
[[nodiscard]] std::unique_ptr<PartialStore> create_memory_partial_store(std::size_t limit_bytes);

}  // namespace nearcut
