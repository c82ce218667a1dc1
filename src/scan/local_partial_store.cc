#include "scan/local_partial_store.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace nearcut {
namespace {

/// An entry must save this multiple of the time that reading it takes.
constexpr double kMinSavedRatio = 3;
constexpr std::size_t kMaxEntryBytes = 64 * kMebibyte;
/// The entries of a locality id are written once none has been added for this time, or once the
/// unwritten entries exceed a limit.
constexpr std::chrono::seconds kWriteDelay{2};
constexpr std::size_t kMaxUnwrittenBytes = 32 * kMebibyte;
constexpr std::size_t kUnwrittenShareDivisor = 8;

std::shared_ptr<const Block> attach_reservation(std::shared_ptr<const Block> bytes,
                                                Reservation reservation) {
  const auto owner = std::make_shared<std::pair<Reservation, std::shared_ptr<const Block>>>(
      std::move(reservation), std::move(bytes));
  return {owner, owner->second.get()};
}

struct StandaloneMemory {
  explicit StandaloneMemory(std::size_t limit_bytes) : pinned_memory("pinned", limit_bytes) {
    pool.set_limit_bytes(limit_bytes);
  }

  CachePool pool;
  MemoryBudget pinned_memory;
};

class StandaloneStore final : private StandaloneMemory, public LocalPartialStore {
 public:
  explicit StandaloneStore(std::size_t limit_bytes)
      : StandaloneMemory(limit_bytes), LocalPartialStore(pool, pinned_memory, {}) {}
};

}  // namespace

std::unique_ptr<PartialStore> create_memory_partial_store(std::size_t limit_bytes) {
  return std::make_unique<StandaloneStore>(limit_bytes);
}

LocalPartialStore::LocalPartialStore(CachePool& pool, MemoryBudget& pinned_memory,
                                     std::span<const std::unique_ptr<Disk>> disks)
    : pool_(pool), pinned_memory_(pinned_memory), memory_(pool) {
  for (const std::unique_ptr<Disk>& disk : disks) {
    disks_.emplace_back(*disk);
  }
}

// An entry enters a disk's index before it leaves the memory, so lookups take that order too.
std::vector<PartialKey> LocalPartialStore::list_keys(const PartialGroup& group) {
  std::vector<PartialKey> keys;
  memory_.append_keys(group, keys);
  for (const PartialPacks& disk : disks_) {
    disk.append_keys(group, keys);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

bool LocalPartialStore::contains_entry(const PartialKey& key) {
  return find_entry_bytes(key).has_value();
}

std::optional<std::size_t> LocalPartialStore::find_entry_bytes(const PartialKey& key) {
  if (const auto bytes = memory_.find_entry(key, /*is_read=*/false)) {
    return bytes->size();
  }
  for (PartialPacks& disk : disks_) {
    if (const auto byte_count = disk.find_entry(key, /*is_read=*/false)) {
      return byte_count;
    }
  }
  return std::nullopt;
}

std::shared_ptr<const Block> LocalPartialStore::read_entry(const PartialKey& key) {
  std::shared_ptr<const Block> bytes = pin_entry(memory_.find_entry(key, /*is_read=*/true));
  for (PartialPacks& disk : disks_) {
    const std::optional<std::size_t> byte_count = disk.find_entry(key, /*is_read=*/true);
    if (!byte_count || bytes) {
      continue;
    }
    std::optional<Reservation> reservation = try_reserve_memory(get_block_capacity(*byte_count));
    if (std::optional<Block> block = reservation ? disk.read_entry(key) : std::nullopt) {
      bytes = keep_copy(key, *std::move(block), *std::move(reservation));
    }
  }
  hit_count_ += bytes ? 1 : 0;
  return bytes;
}

std::optional<Block> LocalPartialStore::copy_entry(const PartialKey& key) {
  if (const auto bytes = memory_.find_entry(key, /*is_read=*/false)) {
    return copy_to_block(bytes->get_bytes());
  }
  for (PartialPacks& disk : disks_) {
    if (std::optional<Block> bytes = disk.read_entry(key)) {
      return bytes;
    }
  }
  return std::nullopt;
}

std::optional<Reservation> LocalPartialStore::try_reserve_memory(std::size_t byte_count) {
  Result<Reservation> reservation = pinned_memory_.reserve_bytes(byte_count);
  refusal_count_ += reservation ? 0 : 1;
  return reservation ? std::optional(*std::move(reservation)) : std::nullopt;
}

bool LocalPartialStore::would_admit_entry(const EntryInfo& info, std::size_t byte_count) const {
  return byte_count <= kMaxEntryBytes &&
         get_block_capacity(byte_count) <= pinned_memory_.get_limit_bytes() &&
         (info.is_checkpoint ||
          info.get_saved_bytes() >= kMinSavedRatio * static_cast<double>(byte_count));
}

void LocalPartialStore::write_entry(const PartialKey& key, Block bytes, EntryInfo info) {
  // A truncated block keeps its capacity, so the store keeps a copy.
  if (would_admit_entry(info, bytes.size()) && !find_entry_bytes(key)) {
    write_shared_entry(key, std::make_shared<Block>(copy_to_block(bytes.get_bytes())),
                       std::move(info));
  }
}

void LocalPartialStore::write_shared_entry(const PartialKey& key,
                                           std::shared_ptr<const Block> bytes, EntryInfo info) {
  if (!would_admit_entry(info, bytes->size()) || find_entry_bytes(key)) {
    return;
  }
  std::ranges::sort(info.dataset_uuids);
  const std::scoped_lock lock(mutex_);
  dataset_uuids_.insert(info.dataset_uuids.begin(), info.dataset_uuids.end());
  memory_.insert_entry(key, std::move(bytes), std::move(info));
}

std::shared_ptr<const Block> LocalPartialStore::keep_copy(const PartialKey& key, Block bytes,
                                                          Reservation reservation) {
  const auto shared_bytes = std::make_shared<const Block>(std::move(bytes));
  memory_.insert_entry(key, shared_bytes, std::nullopt);
  return attach_reservation(shared_bytes, std::move(reservation));
}

void LocalPartialStore::remove_entry(const PartialKey& key) {
  memory_.remove_entry(key);
  for (PartialPacks& disk : disks_) {
    disk.remove_entry(key);
  }
}

void LocalPartialStore::renew_checkpoints(const PartialGroup& group) {
  for (PartialPacks& disk : disks_) {
    disk.renew_checkpoints(group);
  }
}

void LocalPartialStore::add_dataset_uuid(const std::string& dataset_uuid) {
  const std::scoped_lock lock(mutex_);
  dataset_uuids_.insert(dataset_uuid);
}

std::set<std::string> LocalPartialStore::list_dataset_uuids() const {
  std::unique_lock lock(mutex_);
  std::set<std::string> uuids = dataset_uuids_;
  lock.unlock();
  for (const PartialPacks& disk : disks_) {
    uuids.merge(disk.list_dataset_uuids());
  }
  return uuids;
}

LocalPartialStore::Statistics LocalPartialStore::get_statistics() const {
  using Counters = PartialPacks::Statistics;
  Statistics total{.disks = {.is_loaded = true},
                   .memory_bytes = memory_.get_used_bytes(),
                   .unwritten_bytes = memory_.get_unwritten_bytes(),
                   .dropped_bytes = memory_.get_dropped_bytes(),
                   .hit_count = hit_count_,
                   .refusal_count = refusal_count_};
  for (const PartialPacks& disk : disks_) {
    const Counters counters = disk.get_statistics();
    for (const auto counter :
         {&Counters::entry_count, &Counters::index_memory_bytes, &Counters::used_bytes,
          &Counters::checkpoint_bytes, &Counters::limit_bytes, &Counters::read_bytes,
          &Counters::written_bytes, &Counters::evicted_bytes, &Counters::corrupt_entry_count}) {
      total.disks.*counter += counters.*counter;
    }
    total.disks.is_loaded &= counters.is_loaded;
  }
  return total;
}

Status LocalPartialStore::maintain_entries(PartialPacks::Limits limits, bool should_flush) {
  limits.index_memory_bytes /= std::max<std::size_t>(disks_.size(), 1);
  Status status;
  const auto maintain_disks = [&](bool should_sync) {
    for (PartialPacks& disk : disks_) {
      const Status disk_status = disk.maintain_packs(limits, should_sync);
      status = status ? disk_status : status;
    }
  };
  maintain_disks(/*should_sync=*/false);
  const Status write_status = write_due_entries(should_flush);
  if (should_flush) {
    maintain_disks(/*should_sync=*/true);
  }
  return status ? write_status : status;
}

Status LocalPartialStore::remove_dataset(const std::string& dataset_uuid) {
  {
    const std::scoped_lock lock(mutex_);
    dataset_uuids_.erase(dataset_uuid);
    memory_.remove_dataset(dataset_uuid);
  }
  Status status;
  for (PartialPacks& disk : disks_) {
    const Status disk_status = disk.remove_dataset(dataset_uuid);
    status = status ? disk_status : status;
  }
  return status;
}

std::shared_ptr<const Block> LocalPartialStore::pin_entry(std::shared_ptr<const Block> bytes) {
  std::optional<Reservation> reservation =
      bytes ? try_reserve_memory(get_block_capacity(bytes->size())) : std::nullopt;
  return reservation ? attach_reservation(std::move(bytes), *std::move(reservation)) : nullptr;
}

Status LocalPartialStore::write_due_entries(bool should_flush) {
  const bool is_full =
      memory_.get_unwritten_bytes() >
      std::min(kMaxUnwrittenBytes, pool_.get_limit_bytes() / kUnwrittenShareDivisor);
  const auto now = PartialMemory::Clock::now();
  std::map<std::pair<PackHeader, std::uint64_t>, std::vector<UnwrittenEntry>> batches;
  for (UnwrittenEntry& entry : memory_.list_unwritten_entries()) {
    const PackHeader header{entry.info.dataset_uuids, entry.info.is_checkpoint};
    batches[{header, entry.info.locality_id}].push_back(std::move(entry));
  }
  Status status;
  for (auto& [batch_key, entries] : batches) {
    std::ranges::sort(entries, {}, &UnwrittenEntry::insertion_time);
    if (should_flush || is_full || batch_key.first.has_checkpoints ||
        now - entries.back().insertion_time > kWriteDelay) {
      const Status batch_status = write_adjacent_entries(batch_key.first, std::move(entries));
      status = status ? batch_status : status;
    }
  }
  return status;
}

Status LocalPartialStore::write_adjacent_entries(const PackHeader& header,
                                                 std::vector<UnwrittenEntry> entries) {
  std::vector<PartialPacks*> writable_disks;
  for (PartialPacks& disk : disks_) {
    if (disk.is_writable()) {
      writable_disks.push_back(&disk);
    }
  }
  PartialPacks* const disk =
      writable_disks.empty()
          ? nullptr
          : writable_disks[mix_bits(entries.front().info.locality_id, 0) % writable_disks.size()];
  std::vector<PartialPacks::NewEntry> admitted_entries;
  for (const UnwrittenEntry& entry : entries) {
    const double saved_bytes = entry.info.get_saved_bytes();
    if (disk != nullptr &&
        (entry.has_been_read || entry.info.is_checkpoint ||
         saved_bytes >= disk->get_min_admitted_ratio() * static_cast<double>(entry.byte_count))) {
      admitted_entries.push_back({entry.key, saved_bytes, entry.has_been_read});
    } else {
      memory_.defer_write(entry.key);
    }
  }
  if (admitted_entries.empty()) {
    return {};
  }
  const Status status = disk->write_entries(header, admitted_entries, [&](const PartialKey& key) {
    return pin_entry(memory_.find_entry(key, /*is_read=*/false));
  });
  for (const PartialPacks::NewEntry& entry : admitted_entries) {
    if (!disk->find_entry(entry.key, /*is_read=*/false)) {
      // An entry that lacked only memory for its write is tried again.
      if (!status) {
        memory_.defer_write(entry.key);
      }
    } else if (header.has_checkpoints && !memory_.find_entry(entry.key, /*is_read=*/false)) {
      disk->remove_entry(entry.key);  // Its job has discarded it during the write.
    } else {
      memory_.mark_written(entry.key);
    }
  }
  return status;
}

}  // namespace nearcut
