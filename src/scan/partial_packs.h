#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>

#include "disk/disk_file.h"
#include "memory/block_pool.h"
#include "scan/partial_eviction.h"
#include "scan/partial_pack_format.h"

namespace nearcut {

/// The entries of a PartialStore on one disk. They are appended to packs, each a data file and an
/// index file, and a pack is evicted whole. The methods up to get_statistics() are thread-safe, and
/// only read_entry() blocks. The others block, and belong to one thread.
class PartialPacks {
 public:
  struct Limits {
    /// The store also takes at most half of the space that shards could use.
    double capacity_fraction = 0;
    std::size_t index_memory_bytes = 0;
    std::chrono::seconds checkpoint_retention{};
  };

  struct Statistics {
    std::uint64_t entry_count = 0;
    std::uint64_t index_memory_bytes = 0;
    std::uint64_t used_bytes = 0;
    std::uint64_t checkpoint_bytes = 0;
    std::uint64_t limit_bytes = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t written_bytes = 0;
    std::uint64_t evicted_bytes = 0;
    std::uint64_t corrupt_entry_count = 0;
    /// False until the packs of earlier processes are in the index.
    bool is_loaded = false;
  };

  struct NewEntry {
    PartialKey key;
    double saved_bytes = 0;
    bool has_been_read = false;
  };
  /// Returns null if the entry is gone.
  using EntrySource = std::function<std::shared_ptr<const Block>(const PartialKey&)>;

  explicit PartialPacks(Disk& disk) : disk_(disk), directory_(disk.get_path() / "partials") {}

  void append_keys(const PartialGroup& group, std::vector<PartialKey>& keys) const;
  /// Returns the entry's size. With `is_read`, its pack gains the time that it saves.
  std::optional<std::size_t> find_entry(const PartialKey& key, bool is_read);
  /// Removes an entry that cannot be read or verified.
  [[nodiscard]] std::optional<Block> read_entry(const PartialKey& key);
  void remove_entry(const PartialKey& key);
  /// Restarts the retention of the checkpoints of `group`.
  void renew_checkpoints(const PartialGroup& group);
  [[nodiscard]] std::set<std::string> list_dataset_uuids() const;
  [[nodiscard]] Statistics get_statistics() const;

  [[nodiscard]] bool is_writable() const;
  /// Returns the saved bytes per byte that an unread entry needs, which is 0 while there is room.
  [[nodiscard]] double get_min_admitted_ratio() const { return min_admitted_ratio_; }
  /// Appends `entries` next to each other.
  [[nodiscard]] Status write_entries(const PackHeader& header, std::span<const NewEntry> entries,
                                     const EntrySource& find_bytes);
  /// Loads some earlier packs, evicts, and saves the changes of the index. With `should_sync`, it
  /// does not wait for the next eviction or sync to be due.
  [[nodiscard]] Status maintain_packs(const Limits& limits, bool should_sync);
  [[nodiscard]] Status remove_dataset(const std::string& dataset_uuid);

 private:
  using Clock = std::chrono::system_clock;
  struct Pack;
  struct Entry {
    Pack* pack = nullptr;
    EntryLocation location;
    /// Its index in Pack::entries.
    std::size_t pack_index = 0;
  };
  using Entries = std::map<PartialKey, Entry>;

  struct Pack {
    /// Without the suffix of either file.
    std::string path;
    PackHeader header;

    /// These require `mutex_`.
    std::vector<Entries::iterator> entries;
    std::uint64_t data_bytes = 0;
    std::uint64_t index_bytes = 0;
    double entry_saved_bytes = 0;
    double read_saved_bytes = 0;
    Clock::time_point use_time;
    std::vector<PartialKey> unsaved_removals;

    /// These belong to the maintaining thread. `data_file` is set while the pack grows.
    std::optional<DiskFile> data_file;
    Clock::time_point saved_use_time;
    bool has_saved_read = false;
    bool has_synced_names = false;
    std::optional<std::chrono::steady_clock::time_point> sync_time;

    [[nodiscard]] std::uint64_t get_file_bytes() const { return data_bytes + index_bytes; }
  };

  [[nodiscard]] Status load_packs();
  [[nodiscard]] Status load_pack(const std::string& path);
  [[nodiscard]] Result<Pack*> open_pack(const PackHeader& header);
  [[nodiscard]] Status append_to_index(Pack& pack, std::string bytes);
  [[nodiscard]] Status save_changes(Pack& pack, bool should_sync);
  [[nodiscard]] Status evict_packs(const Limits& limits);
  /// `is_selected` runs under `mutex_`.
  [[nodiscard]] Status delete_packs(const std::function<bool(const Pack&)>& is_selected);
  [[nodiscard]] Status delete_files(const std::string& path);

  /// These require `mutex_`.
  void insert_entry(Pack& pack, const PackRecord& record);
  void erase_entry(Entries::iterator entry);
  [[nodiscard]] EvictionPlan select_evicted_packs(
      const std::function<double(const Pack&)>& get_cost, double limit,
      std::set<const Pack*>& evicted_packs) const;

  Disk& disk_;
  const std::string directory_;

  mutable std::mutex mutex_;
  Entries entries_;
  /// Only the maintaining thread adds and removes packs, so it reads the list without the lock.
  std::list<Pack> packs_;
  Statistics statistics_;

  /// These belong to the maintaining thread.
  std::optional<std::uint64_t> listed_epoch_;
  /// The newest is last.
  std::vector<std::string> unloaded_paths_;
  /// The packs whose files could not be deleted yet.
  std::vector<std::string> undeleted_paths_;
  std::chrono::steady_clock::time_point next_eviction_time_;
  std::uint64_t limit_bytes_ = 0;
  std::size_t max_entry_count_ = 0;
  double min_admitted_ratio_ = 0;
};

}  // namespace nearcut
