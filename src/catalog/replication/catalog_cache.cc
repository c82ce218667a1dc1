#include "catalog/replication/catalog_cache.h"

#include <algorithm>
#include <random>

#include "base/hash.h"
#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/membership.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/catalog_summary.h"
#include "catalog/replication/catalog_watch.h"
#include "catalog/replication/publication.h"
#include "catalog/replication/restore_writer.h"
#include "disk/disk_file.h"
#include "disk/disk_usage.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kQuickRefreshTimeout{1000};
constexpr milliseconds kRetryDelay{100};
/// All nodes lose their watches together, and each then loads all keys, two of them per node. The
/// loads are spread over a time that grows with the cluster, so that they do not overload etcd.
constexpr milliseconds kReloadSpreadPerKey{4};
constexpr milliseconds kMaxReloadSpread{8000};
constexpr milliseconds kMinSnapshotInterval{250};
constexpr milliseconds kMinLabelInterval{1000};
constexpr std::size_t kMaxRecentWriteCount = 64;
constexpr milliseconds kFileCheckInterval{5000};

tl::unexpected<Error> make_conflict_error(std::string_view cause) {
  return make_error(
      ErrorCode::failed_precondition,
      "etcd does not hold the catalog that this node knows: {}; check etcd_endpoints, "
      "or run `nearcut catalog restore` with the nodes' files {}",
      cause, kCatalogSnapshotFile);
}

using EntryMap = std::map<std::string, CatalogCache::Entry, std::less<>>;

bool covers_publications(const PublicationChain& offered, const EntryMap& entries) {
  const auto position = entries.find(kPublicationKey);
  return position == entries.end() ||
         offered.covers_publication(
             PublicationChain::parse_entry(position->second.get()).get_last());
}

/// Returns whether `offered` may replace `entries`, whose revision is `revision`. It must keep
/// their publications, and `entries` must have each of its records that is not newer.
bool continues_entries(const CatalogSnapshot& offered, const EntryMap& entries,
                       std::int64_t revision) {
  const auto is_outdated = [&](const KeyValue& entry) {
    const auto position = entries.find(entry.key);
    return entry.mod_revision <= revision &&
           (position == entries.end() || *position->second != entry);
  };
  return covers_publications(PublicationChain::find_in_entries(offered.entries), entries) &&
         std::ranges::none_of(offered.entries, is_outdated);
}

/// An exchanged disk counts as healthy until its next probe, and may belong to another cluster.
Status write_to_attached_disk(Disk& disk, std::function<Status()> write) {
  NEARCUT_RETURN_IF_ERROR(disk.confirm_identity());
  return disk.run_request(DiskAccess::sync, std::move(write));
}

tl::unexpected<Error> make_fork_error(const CatalogSnapshot& offered) {
  return make_error(ErrorCode::unavailable,
                    "the catalog at revision {} lacks writes that this node knows",
                    offered.revision);
}

}  // namespace

CatalogCache::CatalogCache(EtcdClient& etcd, CatalogCacheOptions options)
    : etcd_(etcd), options_(std::move(options)) {
  etcd_.set_write_fence(std::bind_front(&CatalogCache::fence_transaction, this));
}

CatalogCache::~CatalogCache() {
  stop();
  etcd_.set_write_fence({});
}

Status CatalogCache::start() {
  NEARCUT_RETURN_IF_ERROR(load_entries());
  is_started_ = true;
  watch_thread_ = std::jthread(std::bind_front(&CatalogCache::watch_changes, this));
  if (options_.disks != nullptr) {
    snapshot_thread_ = std::jthread(std::bind_front(&CatalogCache::save_snapshots, this));
    for (const auto& disk : options_.disks->get_disks()) {
      const auto add_label = std::bind_front(label_data_directory, disk->get_path(), get_label());
      disk->set_attach_hook(add_label);
      // A disk that fails here runs the hook when it is attached, or else save_labels() retries.
      std::ignore = disk->run_request(DiskAccess::sync, add_label);
      label_threads_.emplace_back(std::bind_front(&CatalogCache::save_labels, this),
                                  std::ref(*disk));
    }
  }
  return {};
}

Status CatalogCache::load_entries() {
  NEARCUT_ASSIGN_OR_RETURN(CatalogFiles files, options_.disks != nullptr
                                                   ? read_catalog_files(*options_.disks)
                                                   : CatalogFiles{});
  {
    const std::lock_guard lock(mutex_);
    unverified_labels_ = files.labels;
    has_unlabeled_data_ = files.has_unlabeled_data;
  }
  if (!files.snapshot) {
    if (files.labels.empty() && !files.has_unlabeled_data) {
      const std::string key(kCatalogIdentityKey);
      // Reading first lets a node start while etcd refuses writes.
      NEARCUT_ASSIGN_OR_RETURN(const auto identity, etcd_.get_key(key));
      if (!identity) {
        NEARCUT_RETURN_IF_ERROR(
            etcd_.commit_transaction({.conditions = {{key, 0}, {kRestoreFenceKey, 0}},
                                      .puts = {{key, generate_random_hex(16)}}}));
      }
    }
    Status status = reload_entries({});
    if (!status && !check_conflict()) {
      status.error().code = ErrorCode::failed_precondition;
    }
    return status;
  }
  {
    const std::lock_guard lock(update_mutex_);
    replace_entries(*files.snapshot);
  }
  const std::string saved_epoch = get_label().epoch;
  std::ignore = reload_entries(kQuickRefreshTimeout);
  if (const std::string epoch = get_label().epoch; epoch != saved_epoch) {
    const std::string name = fmt::format("{}{}", kPreviousSnapshotPrefix, epoch);
    log_warning("adopting the restored catalog; '{}' in the data directory keeps the previous one",
                name);
    if (Status status = write_snapshot_file(name, *std::move(files.snapshot)); !status) {
      // That file may be the last copy of discarded writes.
      if (has_discarding_restore(summarize_catalog(copy_snapshot()), saved_epoch)) {
        return status;
      }
      log_warning("continuing without the previous catalog, all of whose writes were restored: {}",
                  status.error().message);
    }
  }
  return {};
}

Status CatalogCache::write_snapshot_file(std::string_view name, CatalogSnapshot snapshot) const {
  const auto contents =
      std::make_shared<const std::string>(serialize_catalog_snapshot(std::move(snapshot)));
  const auto write_with = [&](const auto& write_file) {
    return write_to_disk_with_space(*options_.disks, [&](Disk& disk) {
      return write_to_attached_disk(disk, [write_file, path = disk.get_path() / name, contents] {
        return write_file(path, *contents);
      });
    });
  };
  Status status = write_with([](const std::filesystem::path& path, std::string_view bytes) {
    return write_file_atomically(path, bytes, kOwnerOnlyMode);
  });
  // No file is collected before the catalog is saved, so that must not need free space. A crash
  // during this write leaves a file with a wrong checksum, which counts as absent.
  return !status && status.error().code == ErrorCode::resource_exhausted
             ? write_with(&overwrite_file)
             : status;
}

void CatalogCache::stop() {
  watch_thread_ = {};
  snapshot_thread_ = {};
  label_threads_.clear();
  const std::lock_guard lock(update_mutex_);
  subscriptions_.clear();
}

CatalogCache::Entry CatalogCache::find_entry(std::string_view key) const {
  const std::lock_guard lock(mutex_);
  const auto position = entries_.find(key);
  return position == entries_.end() ? nullptr : position->second;
}

std::vector<CatalogCache::Entry> CatalogCache::list_entries(std::string_view prefix) const {
  std::vector<Entry> entries;
  const std::lock_guard lock(mutex_);
  for (auto position = entries_.lower_bound(prefix);
       position != entries_.end() && position->first.starts_with(prefix); ++position) {
    entries.push_back(position->second);
  }
  return entries;
}

std::int64_t CatalogCache::get_revision() const {
  const std::lock_guard lock(mutex_);
  return revision_;
}

CatalogLabel CatalogCache::get_label() const {
  const std::lock_guard lock(mutex_);
  return make_label();
}

/// Requires `mutex_`.
CatalogLabel CatalogCache::make_label() const {
  return make_catalog_label(revision_, [this](std::string_view key) {
    const auto position = entries_.find(key);
    return position == entries_.end() ? nullptr : position->second.get();
  });
}

CatalogSnapshot CatalogCache::copy_snapshot() const {
  const std::lock_guard lock(mutex_);
  CatalogSnapshot snapshot{.revision = revision_};
  for (const auto& [key, entry] : entries_) {
    snapshot.entries.push_back(*entry);
  }
  return snapshot;
}

Status CatalogCache::save_snapshot() {
  const std::lock_guard save_lock(save_mutex_);
  std::unique_lock lock(mutex_);
  const std::uint64_t change_count = change_count_;
  lock.unlock();
  if (change_count != saved_change_count_ && options_.disks != nullptr) {
    NEARCUT_RETURN_IF_ERROR(write_snapshot_file(kCatalogSnapshotFile, copy_snapshot()));
    saved_change_count_ = change_count;
  }
  return {};
}

Status CatalogCache::adopt_snapshot(CatalogSnapshot snapshot) {
  const std::lock_guard lock(update_mutex_);
  const CatalogLabel known = get_label();
  const CatalogLabel offered = make_catalog_label(snapshot);
  if (offered.identity == known.identity && offered.epoch == known.epoch &&
      snapshot.revision > get_revision()) {
    NEARCUT_RETURN_IF_ERROR(check_conflict());
    if (const std::lock_guard entries_lock(mutex_);
        !continues_entries(snapshot, entries_, revision_)) {
      return make_fork_error(snapshot);
    }
    replace_entries(std::move(snapshot));
  }
  return {};
}

Status CatalogCache::check_conflict() const {
  const std::lock_guard lock(mutex_);
  return conflict_status_;
}

Result<bool> CatalogCache::shares_history(const std::string& write_id) {
  if (const std::lock_guard lock(mutex_); recent_write_ids_.contains(write_id)) {
    return true;
  }
  NEARCUT_RETURN_IF_ERROR(refresh_quickly(kCatalogHeadKey));
  // A partition can hide the end of the watch, and with it a rollback, from the refresh.
  const std::string head_write_id = get_label().write_id;
  NEARCUT_ASSIGN_OR_RETURN(const bool has_head, has_write({}, head_write_id, kQuickRefreshTimeout));
  if (!has_head) {
    return make_error(ErrorCode::unavailable, "etcd lacks the catalog write '{}'", head_write_id);
  }
  return has_write(head_write_id, write_id, kQuickRefreshTimeout);
}

Status CatalogCache::fence_transaction(Transaction& transaction) const {
  if (is_started_) {
    NEARCUT_RETURN_IF_ERROR(check_conflict());
    const std::lock_guard lock(mutex_);
    if (!unverified_labels_.empty()) {
      return make_error(ErrorCode::unavailable,
                        "the catalog (etcd) has been unavailable since this node started");
    }
    fence_catalog_transaction(make_label(), transaction);
  }
  return {};
}

Status CatalogCache::refresh_quickly(std::string_view prefix) {
  return is_synchronized_ ? refresh(prefix, kQuickRefreshTimeout)
                          : make_error(ErrorCode::unavailable, "the catalog (etcd) is unavailable");
}

void CatalogCache::subscribe(std::string prefix, std::function<void()> on_change) {
  const std::lock_guard lock(update_mutex_);
  subscriptions_.push_back({std::move(prefix), std::move(on_change)});
}

Status CatalogCache::refresh(std::string_view prefix, std::optional<milliseconds> timeout) {
  return record_contact(is_synchronized_ ? await_changes(prefix, timeout)
                                         : reload_entries(timeout));
}

Status CatalogCache::record_contact(Status status) {
  if (!status && is_synchronized_.exchange(false)) {
    log_warning("serving from the cached catalog: {}", status.error().message);
  }
  return status;
}

/// Asks etcd what has changed below `prefix`. The watch has usually delivered that, or does so at
/// once; otherwise all keys are loaded.
Status CatalogCache::await_changes(std::string_view prefix, std::optional<milliseconds> timeout) {
  // A rollback restarts etcd, which ends the watch.
  if (!is_watching_) {
    NEARCUT_ASSIGN_OR_RETURN(const bool is_included, has_write({}, get_label().write_id, timeout));
    if (!is_included) {
      return reload_entries(timeout);
    }
  }
  const std::int64_t known_revision = get_revision();
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult changes,
                           etcd_.get_prefix(prefix, {.is_keys_only = true,
                                                     .min_mod_revision = known_revision + 1,
                                                     .timeout = timeout}));
  std::int64_t last_put_revision = 0;
  for (const KeyValue& entry : changes.entries) {
    last_put_revision = std::max(last_put_revision, entry.mod_revision);
  }
  // A copy that has every put has every deletion too if it has no extra keys.
  const auto is_current = [&] {
    return revision_ >= changes.revision ||
           (revision_ >= last_put_revision && count_entries(prefix) == changes.key_count);
  };
  std::unique_lock lock(mutex_);
  const bool is_delivered = entries_changed_.wait_for(lock, kRetryDelay, is_current);
  lock.unlock();
  if (!is_delivered || changes.revision < known_revision) {
    return reload_entries(timeout);
  }
  // Waits until the subscribers have seen the changes too.
  const std::lock_guard update_lock(update_mutex_);
  return {};
}

/// Requires `mutex_`.
std::int64_t CatalogCache::count_entries(std::string_view prefix) const {
  const auto begin = entries_.lower_bound(prefix);
  return std::distance(begin, std::find_if_not(begin, entries_.end(), [&](const auto& item) {
                         return item.first.starts_with(prefix);
                       }));
}

Result<bool> CatalogCache::has_write(std::string_view head_write_id, std::string_view write_id,
                                     std::optional<milliseconds> timeout) {
  if (write_id.empty() || write_id == head_write_id) {
    return true;
  }
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult history,
                           etcd_.get_prefix(get_history_prefix(write_id), {.timeout = timeout}));
  return includes_catalog_write(head_write_id, history.entries, write_id);
}

/// Returns ErrorCode::failed_precondition unless etcd's catalog `offered` may replace `known`.
Status CatalogCache::compare_label(const CatalogLabel& known, const CatalogLabel& offered,
                                   std::optional<milliseconds> timeout) {
  if (offered.identity != known.identity) {
    return make_conflict_error(
        fmt::format("its identity is '{}', not '{}'", offered.identity, known.identity));
  }
  if (is_later_epoch(offered.epoch, known.epoch)) {
    return {};
  }
  if (offered.epoch != known.epoch) {
    return make_conflict_error("it is from before the last restore");
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool is_included,
                           has_write(offered.write_id, known.write_id, timeout));
  bool is_repeated = false;
  if (is_included && !known.write_id.empty() && !check_conflict()) {
    // A late copy of the last transaction stores its id again, without the writes before it.
    NEARCUT_ASSIGN_OR_RETURN(const RangeResult history,
                             etcd_.get_prefix(std::string(kCatalogHistoryPrefix) + known.write_id,
                                              {.timeout = timeout}));
    is_repeated =
        !history.entries.empty() && history.entries.front().mod_revision != known.revision;
  }
  if (!is_included || is_repeated || offered.revision < known.revision) {
    return make_conflict_error(
        fmt::format("it was rolled back, and lacks the write at revision {}", known.revision));
  }
  return {};
}

/// Like compare_label(), for all that this node knew before it requested `offered`.
Status CatalogCache::compare_catalog(const CatalogLabel& known, std::int64_t known_revision,
                                     const CatalogSnapshot& offered,
                                     std::optional<milliseconds> timeout) {
  const CatalogLabel offered_label = make_catalog_label(offered);
  std::unique_lock lock(mutex_);
  const auto disk_labels = unverified_labels_;
  const bool has_unlabeled_data = has_unlabeled_data_;
  lock.unlock();
  for (const auto& [directory, label] : disk_labels) {
    if (label != known) {
      NEARCUT_RETURN_IF_ERROR(compare_label(label, offered_label, timeout));
    }
  }
  if (has_unlabeled_data &&
      std::ranges::count(offered.entries, get_node_record_key(options_.node_id), &KeyValue::key) ==
          0) {
    return make_conflict_error(
        "the data directories are in use, but it has no record of this node");
  }
  if (known.identity.empty()) {
    if (offered_label.identity.empty()) {
      return make_error(
          ErrorCode::unavailable,
          "a `nearcut catalog restore` has not finished; repeat it if it was interrupted");
    }
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(compare_label(known, offered_label, timeout));
  if (offered_label.epoch != known.epoch) {
    if (lacks_client_writes(summarize_catalog(offered), summarize_catalog(copy_snapshot()))) {
      return make_conflict_error("it was restored from a file that lacks writes of this node");
    }
    if (!is_started_) {
      return {};
    }
    if (options_.on_restore) {
      options_.on_restore();
    }
    return make_error(ErrorCode::failed_precondition,
                      "the catalog was restored; this node adopts it when it restarts");
  }
  // Covers the changes without a write id.
  lock.lock();
  if (offered.revision < known_revision ||
      (offered.revision >= revision_ && !continues_entries(offered, entries_, revision_))) {
    return make_conflict_error(
        fmt::format("it was rolled back to before revision {}", known_revision));
  }
  return {};
}

Status CatalogCache::reload_entries(std::optional<milliseconds> timeout) {
  const CatalogLabel known_label = get_label();
  const std::int64_t known_revision = get_revision();
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range,
                           etcd_.get_prefix(kCatalogPrefix, {.timeout = timeout}));
  CatalogSnapshot offered{range.revision, std::move(range.entries)};
  Status status = compare_catalog(known_label, known_revision, offered, timeout);
  if (!status && status.error().code == ErrorCode::failed_precondition) {
    status.error().code = ErrorCode::unavailable;
    const std::lock_guard lock(mutex_);
    if (conflict_status_ || conflict_status_.error().message != status.error().message) {
      log_error("{}", status.error().message);
    }
    conflict_status_ = status;
  }
  NEARCUT_RETURN_IF_ERROR(status);

  const std::lock_guard update_lock(update_mutex_);
  // The revisions of a restored catalog may be lower.
  if (offered.revision >= get_revision() || !is_started_) {
    // The copy may have changed since it was compared.
    if (const std::lock_guard lock(mutex_);
        is_started_ && !continues_entries(offered, entries_, revision_)) {
      return make_fork_error(offered);
    }
    replace_entries(std::move(offered));
  }
  const std::lock_guard lock(mutex_);
  conflict_status_ = {};
  unverified_labels_.clear();
  has_unlabeled_data_ = false;
  is_synchronized_ = true;
  entries_changed_.notify_all();
  return {};
}

/// Requires `update_mutex_`. The entries of `snapshot` are sorted by key.
void CatalogCache::replace_entries(CatalogSnapshot snapshot) {
  std::vector<WatchEvent> events;
  for (const Entry& entry : list_entries(kCatalogPrefix)) {
    if (!std::ranges::binary_search(snapshot.entries, entry->key, {}, &KeyValue::key)) {
      events.push_back({*entry, /*is_deleted=*/true});
    }
  }
  for (KeyValue& entry : snapshot.entries) {
    if (const Entry known_entry = find_entry(entry.key); !known_entry || *known_entry != entry) {
      events.push_back({std::move(entry)});
    }
  }
  was_replaced_ = true;
  apply_events(std::move(events), snapshot.revision);
}

/// Requires `update_mutex_`.
void CatalogCache::apply_events(std::vector<WatchEvent> events, std::int64_t revision) {
  std::vector<const Subscription*> affected_subscriptions;
  for (const Subscription& subscription : subscriptions_) {
    if (std::ranges::any_of(events, [&](const WatchEvent& event) {
          return event.entry.key.starts_with(subscription.prefix);
        })) {
      affected_subscriptions.push_back(&subscription);
    }
  }
  {
    const std::lock_guard lock(mutex_);
    for (auto& [entry, is_deleted] : events) {
      if (is_deleted) {
        entries_.erase(entry.key);
      } else {
        if (entry.key == kCatalogHeadKey && recent_write_ids_.insert(entry.value).second &&
            recent_write_ids_.size() > kMaxRecentWriteCount) {
          recent_write_ids_.erase(recent_write_ids_.begin());
        }
        Entry& stored_entry = entries_[entry.key];
        stored_entry = std::make_shared<KeyValue>(std::move(entry));
      }
    }
    revision_ = revision;
    change_count_ += events.empty() ? 0 : 1;
  }
  for (const Subscription* subscription : affected_subscriptions) {
    subscription->on_change();
  }
  entries_changed_.notify_all();
}

bool CatalogCache::apply_watched_state(const CatalogSnapshot& state,
                                       std::vector<WatchEvent> events) {
  const std::lock_guard update_lock(update_mutex_);
  std::unique_lock lock(mutex_);
  if (state.revision <= revision_) {
    return true;
  }
  // Keys from another source may belong to another branch, so only a whole state replaces them.
  const bool has_previous_state = !was_replaced_;
  const bool is_restore = std::ranges::any_of(
      events, [](const WatchEvent& event) { return event.entry.key == kCatalogIdentityKey; });
  if (is_restore ||
      !(has_previous_state
            ? covers_publications(PublicationChain::find_in_entries(state.entries), entries_)
            : continues_entries(state, entries_, revision_))) {
    is_synchronized_ = false;
    return false;
  }
  lock.unlock();
  if (has_previous_state) {
    apply_events(std::move(events), state.revision);
  } else {
    replace_entries(state);
    was_replaced_ = false;
  }
  return true;
}

void CatalogCache::watch_changes(const std::stop_token& stop_token) {
  set_thread_name("catalog-watch");
  const CatalogWatchHandlers handlers{
      .on_verified = [this] { is_watching_ = true; },
      .on_change = std::bind_front(&CatalogCache::apply_watched_state, this),
      .is_cancelled = [&] { return stop_token.stop_requested() || !is_synchronized_; }};
  const auto try_watch = [&] {
    const bool was_verified = is_synchronized_ && watch_catalog(etcd_, copy_snapshot(), handlers);
    is_watching_ = false;
    return was_verified;
  };
  const auto draw_reload_delay = [this] {
    const std::lock_guard lock(mutex_);
    const auto spread = std::min(kReloadSpreadPerKey * std::ssize(entries_), kMaxReloadSpread);
    return kRetryDelay + milliseconds(std::random_device()() % (spread.count() + 1));
  };
  do {
    // Loading all keys advances the revision, which etcd may have compacted meanwhile.
    if (!try_watch() && record_contact(reload_entries({}))) {
      try_watch();
    }
  } while (sleep_unless_stopped(stop_token, draw_reload_delay()));
}

void CatalogCache::save_snapshots(const std::stop_token& stop_token) {
  set_thread_name("catalog-save");
  std::unique_lock lock(mutex_);
  std::uint64_t change_count = 0;
  std::uint64_t saved_disk_epoch = 0;
  Status status;
  for (bool is_stopping = false; !is_stopping;) {
    entries_changed_.wait_for(lock, stop_token, kFileCheckInterval,
                              [&] { return change_count_ != change_count; });
    is_stopping = stop_token.stop_requested();
    change_count = change_count_;
    lock.unlock();
    const std::uint64_t disk_epoch = options_.disks->get_epoch();
    const auto has_snapshot = [](Disk* disk) {
      return find_file_version(*disk, disk->get_path() / kCatalogSnapshotFile).has_value();
    };
    if (std::exchange(saved_disk_epoch, disk_epoch) != disk_epoch ||
        std::ranges::none_of(options_.disks->list_healthy_disks(), has_snapshot)) {
      const std::lock_guard save_lock(save_mutex_);
      saved_change_count_ = 0;
    }
    if (std::exchange(status, save_snapshot()) && !status) {
      log_warning("cannot save the cached catalog: {}", status.error().message);
    }
    sleep_unless_stopped(stop_token, kMinSnapshotInterval);
    lock.lock();
  }
}

void CatalogCache::save_labels(const std::stop_token& stop_token, Disk& disk) {
  set_thread_name("catalog-label");
  std::unique_lock lock(mutex_);
  CatalogLabel label;
  const std::filesystem::path path = disk.get_path() / kCatalogLabelFile;
  // An unverified label may be newer than the snapshot that the copy comes from.
  const auto is_verified = [&] { return !unverified_labels_.contains(disk.get_path()); };
  Status status;
  for (bool is_stopping = false; !is_stopping;) {
    const bool is_outdated = entries_changed_.wait_for(lock, stop_token, kFileCheckInterval, [&] {
      return is_verified() && make_label() != label;
    });
    is_stopping = stop_token.stop_requested();
    if (!is_verified()) {
      continue;
    }
    label = make_label();
    lock.unlock();
    disk.set_attach_hook(std::bind_front(label_data_directory, disk.get_path(), label));
    // The disk may have been emptied, or have recovered from a failure.
    if (is_outdated || !status || !find_file_version(disk, path)) {
      const auto write_label = std::bind_front(write_catalog_label, path, label);
      if (std::exchange(status, write_to_attached_disk(disk, write_label)) && !status) {
        log_warning("cannot save the catalog's label: {}", status.error().message);
      }
    }
    sleep_unless_stopped(stop_token, kMinLabelInterval);
    lock.lock();
  }
}

}  // namespace nearcut
