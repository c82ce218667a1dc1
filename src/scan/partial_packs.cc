#include "scan/partial_packs.h"

#include <fcntl.h>

#include <algorithm>

#include "base/hash.h"
#include "base/thread.h"
#include "disk/disk_usage.h"

namespace nearcut {
namespace {

constexpr std::string_view kDataSuffix = ".data";
constexpr std::string_view kIndexSuffix = ".index";

/// The memory of an entry in the index, and of a pack.
constexpr std::size_t kEntryMemoryBytes = 160;
constexpr std::size_t kPackMemoryBytes = 640;
/// A pack holds at most this fraction of either limit, which is the precision of eviction.
constexpr std::size_t kMinPackCount = 32;
constexpr std::uint64_t kMaxPackBytes = 64 * kMebibyte;
constexpr std::uint64_t kMaxIndexFileBytes = 2 * kMebibyte;
constexpr std::int64_t kMaxReadAheadBytes = 8 * kMebibyte;

constexpr std::chrono::milliseconds kMaxLoadTimePerRound{200};
/// Eviction examines every pack, and a large disk has tens of thousands.
constexpr int kEvictionSleepToWorkRatio = 200;
/// A power loss costs the entries of this time. Each sync costs a hard disk a few seeks.
constexpr std::chrono::seconds kSyncDelay{15};
constexpr std::chrono::seconds kCheckpointSyncDelay{5};
constexpr std::chrono::minutes kUsageSavingInterval{10};
constexpr std::chrono::minutes kMaxOpenIdleTime{5};

std::string get_data_path(const std::string& path) { return path + std::string(kDataSuffix); }
std::string get_index_path(const std::string& path) { return path + std::string(kIndexSuffix); }

}  // namespace

void PartialPacks::append_keys(const PartialGroup& group, std::vector<PartialKey>& keys) const {
  if (disk_.check_access(DiskAccess::read)) {
    const std::scoped_lock lock(mutex_);
    append_group_keys(entries_, group, keys);
  }
}

std::optional<std::size_t> PartialPacks::find_entry(const PartialKey& key, bool is_read) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) {
    return std::nullopt;
  }
  if (is_read) {
    entry->second.pack->read_saved_bytes += entry->second.location.saved_bytes;
    entry->second.pack->use_time = Clock::now();
  }
  return entry->second.location.byte_count;
}

std::optional<Block> PartialPacks::read_entry(const PartialKey& key) {
  if (disk_.has_stalled_reads()) {
    return std::nullopt;
  }
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) {
    return std::nullopt;
  }
  const EntryLocation location = entry->second.location;
  const std::string path = get_data_path(entry->second.pack->path);
  lock.unlock();

  Block bytes(location.byte_count);
  const IndexRange range{location.offset, std::int64_t{location.offset} + location.byte_count};
  const Status status = DiskFile::open(disk_, path).and_then([&](const DiskFile& file) -> Status {
    if (!file.is_cached(range)) {
      NEARCUT_RETURN_IF_ERROR(file.load_ranges(
          {intersect_ranges({location.locality_begin, location.locality_end},
                            {range.begin - kMaxReadAheadBytes, range.end + kMaxReadAheadBytes})}));
    }
    return file.read_at(location.offset, bytes.get_bytes());
  });
  if (!status && (status.error().code == ErrorCode::cancelled ||
                  status.error().code == ErrorCode::unavailable)) {
    return std::nullopt;
  }
  const bool is_valid =
      status && compute_entry_checksum(key, bytes.get_bytes()) == location.checksum;
  lock.lock();
  statistics_.read_bytes += location.byte_count;
  if (is_valid) {
    return bytes;
  }
  // An evicted entry is not corrupt.
  statistics_.corrupt_entry_count += entries_.count(key);
  lock.unlock();
  remove_entry(key);
  return std::nullopt;
}

void PartialPacks::remove_entry(const PartialKey& key) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(key); entry != entries_.end()) {
    entry->second.pack->unsaved_removals.push_back(key);
    erase_entry(entry);
  }
}

void PartialPacks::renew_checkpoints(const PartialGroup& group) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (auto entry = entries_.lower_bound({group});
       entry != entries_.end() && entry->first.group == group; ++entry) {
    entry->second.pack->use_time = now;
  }
}

std::set<std::string> PartialPacks::list_dataset_uuids() const {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> uuids;
  for (const Pack& pack : packs_) {
    uuids.insert(pack.header.dataset_uuids.begin(), pack.header.dataset_uuids.end());
  }
  return uuids;
}

PartialPacks::Statistics PartialPacks::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  Statistics statistics = statistics_;
  statistics.entry_count = entries_.size();
  statistics.index_memory_bytes =
      entries_.size() * kEntryMemoryBytes + packs_.size() * kPackMemoryBytes;
  statistics.is_loaded |= !disk_.is_healthy();
  for (const Pack& pack : packs_) {
    statistics.used_bytes += pack.get_file_bytes();
    statistics.checkpoint_bytes += pack.header.has_checkpoints ? pack.get_file_bytes() : 0;
  }
  return statistics;
}

bool PartialPacks::is_writable() const {
  return disk_.is_healthy() && !disk_.has_stalled_reads() && listed_epoch_ == disk_.get_epoch() &&
         limit_bytes_ > 0 && max_entry_count_ > 0;
}

Status PartialPacks::write_entries(const PackHeader& header, std::span<const NewEntry> entries,
                                   const EntrySource& find_bytes) {
  while (!entries.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(Pack* const pack, open_pack(header));
    // A failed write may still take effect, so nothing is appended after it.
    const DiskFile file = *std::exchange(pack->data_file, std::nullopt);
    std::vector<PackRecord> records;
    double read_saved_bytes = 0;
    auto offset = static_cast<std::uint32_t>(pack->data_bytes);
    for (; !entries.empty() && offset < kMaxPackBytes; entries = entries.subspan(1)) {
      const NewEntry& entry = entries.front();
      if (const std::shared_ptr<const Block> bytes = find_bytes(entry.key)) {
        NEARCUT_RETURN_IF_ERROR(file.write_at(offset, bytes->get_bytes(), /*is_evictable=*/true));
        records.push_back(
            {.key = entry.key,
             .location = {.offset = offset,
                          .byte_count = static_cast<std::uint32_t>(bytes->size()),
                          .checksum = compute_entry_checksum(entry.key, bytes->get_bytes()),
                          .saved_bytes = static_cast<float>(entry.saved_bytes)}});
        offset += bytes->size();
        read_saved_bytes += entry.has_been_read ? entry.saved_bytes : 0;
      }
    }
    std::string encoded_records;
    for (PackRecord& record : records) {
      record.location.locality_begin = pack->data_bytes;
      record.location.locality_end = offset;
      encoded_records += encode_pack_record(record);
    }
    NEARCUT_RETURN_IF_ERROR(append_to_index(*pack, std::move(encoded_records)));

    disk_.set_evictable_bytes(disk_.get_evictable_bytes() + offset - pack->data_bytes);
    const std::scoped_lock lock(mutex_);
    statistics_.written_bytes += offset - pack->data_bytes;
    pack->data_bytes = offset;
    pack->read_saved_bytes += read_saved_bytes;
    pack->use_time = pack->saved_use_time = Clock::now();
    for (const PackRecord& record : records) {
      insert_entry(*pack, record);
    }
    if (pack->data_bytes < std::min(kMaxPackBytes, limit_bytes_ / kMinPackCount) &&
        pack->entries.size() < max_entry_count_ / kMinPackCount &&
        pack->index_bytes < kMaxIndexFileBytes / 4) {
      pack->data_file = file;
    }
  }
  return {};
}

Status PartialPacks::maintain_packs(const Limits& limits, bool should_sync) {
  if (!disk_.is_healthy()) {
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(load_packs());
  if (should_sync || std::chrono::steady_clock::now() >= next_eviction_time_) {
    NEARCUT_RETURN_IF_ERROR(evict_packs(limits));
  }
  for (Pack& pack : packs_) {
    NEARCUT_RETURN_IF_ERROR(save_changes(pack, should_sync));
  }
  return {};
}

Status PartialPacks::remove_dataset(const std::string& dataset_uuid) {
  return delete_packs([&](const Pack& pack) {
    return std::ranges::count(pack.header.dataset_uuids, dataset_uuid) > 0;
  });
}

Status PartialPacks::load_packs() {
  if (const std::uint64_t epoch = disk_.get_epoch(); listed_epoch_ != epoch) {
    std::set<std::string> paths;
    NEARCUT_RETURN_IF_ERROR(visit_directory(disk_, directory_, [&](const std::string& name) {
      if (name.ends_with(kDataSuffix) || name.ends_with(kIndexSuffix)) {
        paths.insert(directory_ + "/" + name.substr(0, name.rfind('.')));
      }
      return Status{};
    }));
    // The disk may have been emptied or exchanged.
    NEARCUT_RETURN_IF_ERROR(
        delete_packs([&](const Pack& pack) { return !paths.contains(pack.path); }));
    for (Pack& pack : packs_) {
      pack.data_file.reset();
      paths.erase(pack.path);
    }
    unloaded_paths_.assign(paths.begin(), paths.end());
    listed_epoch_ = epoch;
  }
  const auto deadline = std::chrono::steady_clock::now() + kMaxLoadTimePerRound;
  while (!unloaded_paths_.empty() && std::chrono::steady_clock::now() < deadline) {
    NEARCUT_RETURN_IF_ERROR(load_pack(unloaded_paths_.back()));
    unloaded_paths_.pop_back();
  }
  const std::scoped_lock lock(mutex_);
  statistics_.is_loaded = unloaded_paths_.empty();
  return {};
}

Status PartialPacks::load_pack(const std::string& path) {
  const Result<FileVersion> data_version = find_file_version(disk_, get_data_path(path));
  const Result<FileVersion> index_version = find_file_version(disk_, get_index_path(path));
  std::optional<PackIndex> index;
  if (data_version && index_version && index_version->size <= kMaxIndexFileBytes) {
    index = decode_pack_index(as_byte_span(read_file(disk_, get_index_path(path)).value_or("")));
  }
  if (!index) {
    NEARCUT_RETURN_IF_ERROR(disk_.check_access(DiskAccess::read));
    return delete_files(path);
  }
  const Clock::time_point use_time(std::chrono::nanoseconds(index_version->change_nanoseconds));
  const std::scoped_lock lock(mutex_);
  Pack& pack = packs_.emplace_back(Pack{.path = path,
                                        .header = std::move(index->header),
                                        .data_bytes = data_version->size,
                                        .index_bytes = index->byte_count,
                                        .use_time = use_time,
                                        .saved_use_time = use_time});
  for (const PackRecord& record : index->records) {
    const EntryLocation& location = record.location;
    if (record.type == PackRecord::Type::usage) {
      pack.read_saved_bytes = location.saved_bytes;
      pack.has_saved_read = location.saved_bytes > 0;
    } else if (record.type == PackRecord::Type::removal) {
      if (const auto entry = entries_.find(record.key);
          entry != entries_.end() && entry->second.pack == &pack) {
        erase_entry(entry);
      }
    } else if (std::uint64_t{location.offset} + location.byte_count <= pack.data_bytes) {
      insert_entry(pack, record);
    }
  }
  return {};
}

Result<PartialPacks::Pack*> PartialPacks::open_pack(const PackHeader& header) {
  const auto growing_pack = std::find_if(packs_.rbegin(), packs_.rend(), [&](const Pack& pack) {
    return pack.data_file && pack.header == header;
  });
  if (growing_pack != packs_.rend()) {
    return &*growing_pack;
  }
  const Clock::time_point now = Clock::now();
  std::unique_lock lock(mutex_);
  // Until it has an entry and a `data_file`, the next round deletes it.
  Pack& pack = packs_.emplace_back(
      Pack{.path = fmt::format("{}/{:016x}-{}", directory_, now.time_since_epoch().count(),
                               generate_random_hex(4)),
           .header = header,
           .use_time = now,
           .saved_use_time = now});
  lock.unlock();
  NEARCUT_ASSIGN_OR_RETURN(DiskFile file, DiskFile::create(disk_, get_data_path(pack.path)));
  NEARCUT_RETURN_IF_ERROR(append_to_index(pack, encode_pack_header(header)));
  pack.data_file = std::move(file);
  return &pack;
}

Status PartialPacks::append_to_index(Pack& pack, std::string bytes) {
  const std::size_t byte_count = bytes.size();
  const auto write_bytes = [path = get_index_path(pack.path), offset = pack.index_bytes,
                            bytes = std::move(bytes)] {
    return File::open(path, O_WRONLY | (offset == 0 ? O_CREAT : 0)).and_then([&](const File& file) {
      return file.write_at(offset, as_byte_span(bytes));
    });
  };
  NEARCUT_RETURN_IF_ERROR(disk_.run_request(DiskAccess::write, write_bytes));
  pack.sync_time =
      pack.sync_time.value_or(std::chrono::steady_clock::now() +
                              (pack.header.has_checkpoints ? kCheckpointSyncDelay : kSyncDelay));
  const std::scoped_lock lock(mutex_);
  pack.index_bytes += byte_count;
  return {};
}

Status PartialPacks::save_changes(Pack& pack, bool should_sync) {
  std::string records;
  {
    const std::scoped_lock lock(mutex_);
    for (const PartialKey& key : std::exchange(pack.unsaved_removals, {})) {
      records += encode_pack_record({PackRecord::Type::removal, key});
    }
    if ((pack.read_saved_bytes > 0 && !pack.has_saved_read) ||
        pack.use_time - pack.saved_use_time > kUsageSavingInterval) {
      records += encode_pack_record(
          {.type = PackRecord::Type::usage,
           .location = {.saved_bytes = static_cast<float>(pack.read_saved_bytes)}});
      pack.has_saved_read = pack.read_saved_bytes > 0;
      pack.saved_use_time = pack.use_time;
    }
  }
  if (!records.empty() && pack.index_bytes + records.size() <= kMaxIndexFileBytes) {
    // These records are not worth a sync.
    const auto sync_time = pack.sync_time;
    NEARCUT_RETURN_IF_ERROR(append_to_index(pack, std::move(records)));
    pack.sync_time = sync_time;
  }
  if (pack.data_file && Clock::now() - pack.saved_use_time > kMaxOpenIdleTime) {
    pack.data_file.reset();
  }
  if (!pack.sync_time || (!should_sync && std::chrono::steady_clock::now() < *pack.sync_time)) {
    return {};
  }
  pack.sync_time.reset();
  std::vector<std::string> paths = {get_data_path(pack.path), get_index_path(pack.path)};
  if (!std::exchange(pack.has_synced_names, true)) {
    paths.insert(paths.end(), {directory_, disk_.get_path()});
  }
  return disk_.run_request(DiskAccess::sync, [paths = std::move(paths)]() -> Status {
    for (const std::string& path : paths) {
      NEARCUT_RETURN_IF_ERROR(File::open(path, O_RDONLY).and_then(&File::sync));
    }
    return {};
  });
}

Status PartialPacks::evict_packs(const Limits& limits) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::chrono::nanoseconds start_cpu_time = get_thread_cpu_time();
  const DiskUsage usage = disk_.get_directory().get_usage();
  const std::uint64_t used_bytes = get_statistics().used_bytes;
  // Shards never find the space of the store taken: as they halve the free space, it is halved too.
  const std::uint64_t usable_bytes = used_bytes + usage.available_bytes;
  limit_bytes_ =
      std::min(static_cast<std::uint64_t>(limits.capacity_fraction *
                                          static_cast<double>(usage.capacity_bytes)),
               (usable_bytes - std::min(usable_bytes, 2 * get_reserved_bytes(usage))) / 2);
  max_entry_count_ = limits.index_memory_bytes / kEntryMemoryBytes;

  std::set<const Pack*> evicted_packs;
  {
    const std::scoped_lock lock(mutex_);
    const Clock::time_point expiry_time = Clock::now() - limits.checkpoint_retention;
    for (const Pack& pack : packs_) {
      if (pack.entries.empty() || (pack.header.has_checkpoints && pack.use_time < expiry_time)) {
        evicted_packs.insert(&pack);
      }
    }
    std::ignore = select_evicted_packs(
        [](const Pack& pack) { return kPackMemoryBytes + pack.entries.size() * kEntryMemoryBytes; },
        static_cast<double>(limits.index_memory_bytes), evicted_packs);
    min_admitted_ratio_ = select_evicted_packs(&Pack::get_file_bytes,
                                               static_cast<double>(limit_bytes_), evicted_packs)
                              .min_admitted_ratio;
    statistics_.limit_bytes = limit_bytes_;
    for (const Pack* pack : evicted_packs) {
      statistics_.evicted_bytes += pack->entries.empty() ? 0 : pack->data_bytes;
    }
  }
  next_eviction_time_ =
      start_time + kEvictionSleepToWorkRatio * (get_thread_cpu_time() - start_cpu_time);
  const Status status =
      delete_packs([&](const Pack& pack) { return evicted_packs.contains(&pack); });
  disk_.set_evictable_bytes(get_statistics().used_bytes);
  return status;
}

Status PartialPacks::delete_packs(const std::function<bool(const Pack&)>& is_selected) {
  std::list<Pack> deleted_packs;
  {
    const std::scoped_lock lock(mutex_);
    for (auto next = packs_.begin(); next != packs_.end();) {
      if (const auto pack = next++; is_selected(*pack)) {
        while (!pack->entries.empty()) {
          erase_entry(pack->entries.back());
        }
        undeleted_paths_.push_back(pack->path);
        deleted_packs.splice(deleted_packs.end(), packs_, pack);
      }
    }
  }
  deleted_packs.clear();
  while (!undeleted_paths_.empty()) {
    NEARCUT_RETURN_IF_ERROR(delete_files(undeleted_paths_.back()));
    undeleted_paths_.pop_back();
  }
  return {};
}

Status PartialPacks::delete_files(const std::string& path) {
  NEARCUT_RETURN_IF_ERROR(delete_entry(disk_, get_data_path(path)));
  NEARCUT_RETURN_IF_ERROR(delete_entry(disk_, get_index_path(path)));
  return {};
}

void PartialPacks::insert_entry(Pack& pack, const PackRecord& record) {
  const auto [entry, is_new] =
      entries_.try_emplace(record.key, Entry{&pack, record.location, pack.entries.size()});
  if (is_new) {
    pack.entries.push_back(entry);
    pack.entry_saved_bytes += record.location.saved_bytes;
  }
}

void PartialPacks::erase_entry(Entries::iterator entry) {
  Pack& pack = *entry->second.pack;
  pack.entry_saved_bytes -= entry->second.location.saved_bytes;
  pack.entries.back()->second.pack_index = entry->second.pack_index;
  pack.entries[entry->second.pack_index] = pack.entries.back();
  pack.entries.pop_back();
  entries_.erase(entry);
}

EvictionPlan PartialPacks::select_evicted_packs(const std::function<double(const Pack&)>& get_cost,
                                                double limit,
                                                std::set<const Pack*>& evicted_packs) const {
  const Clock::time_point now = Clock::now();
  std::vector<const Pack*> packs;
  std::vector<EvictionCandidate> candidates;
  for (const Pack& pack : packs_) {
    if (!evicted_packs.contains(&pack)) {
      packs.push_back(&pack);
      candidates.push_back({get_cost(pack), pack.entry_saved_bytes, pack.read_saved_bytes,
                            std::max(now - pack.use_time, Clock::duration()),
                            pack.header.has_checkpoints});
    }
  }
  EvictionPlan plan = plan_eviction(candidates, limit);
  for (const std::size_t index : plan.evicted_indices) {
    evicted_packs.insert(packs[index]);
  }
  return plan;
}

}  // namespace nearcut
