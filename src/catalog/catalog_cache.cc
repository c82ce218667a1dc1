#include "catalog/catalog_cache.h"

#include <algorithm>
#include <random>

#include "base/hash.h"
#include "base/log.h"
#include "base/thread.h"
#include "catalog/snapshot.h"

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

std::vector<WatchEvent> convert_to_events(std::vector<KeyValue> entries) {
  std::vector<WatchEvent> events;
  for (KeyValue& entry : entries) {
    events.push_back({std::move(entry)});
  }
  return events;
}

}  // namespace

CatalogCache::CatalogCache(EtcdClient& etcd, std::filesystem::path snapshot_path)
    : etcd_(etcd), snapshot_path_(std::move(snapshot_path)) {}

CatalogCache::~CatalogCache() { stop(); }

Status CatalogCache::start() {
  if (Result<CatalogSnapshot> snapshot = read_catalog_snapshot(snapshot_path_)) {
    {
      const std::lock_guard lock(update_mutex_);
      apply_events(convert_to_events(std::move(snapshot->entries)), snapshot->revision);
    }
    const Status status = reload_entries(kQuickRefreshTimeout);
    if (!status && status.error().code != ErrorCode::unavailable) {
      return status;
    }
  } else {
    if (snapshot.error().code != ErrorCode::not_found) {
      log_warning("{}", snapshot.error().message);
    }
    const std::string key(kCatalogIdentityKey);
    NEARCUT_RETURN_IF_ERROR(etcd_.commit_transaction(
        {.conditions = {{key, 0}}, .puts = {{key, generate_random_hex(16)}}}));
    NEARCUT_RETURN_IF_ERROR(reload_entries({}));
  }
  watch_thread_ = std::jthread(std::bind_front(&CatalogCache::watch_changes, this));
  if (!snapshot_path_.empty()) {
    snapshot_thread_ = std::jthread(std::bind_front(&CatalogCache::save_snapshots, this));
  }
  return {};
}

void CatalogCache::stop() {
  watch_thread_ = {};
  snapshot_thread_ = {};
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

Status CatalogCache::refresh(std::string_view prefix) { return refresh_within(prefix, {}); }

bool CatalogCache::try_refresh(std::string_view prefix) {
  return is_synchronized_ && refresh_within(prefix, kQuickRefreshTimeout);
}

void CatalogCache::subscribe(std::string prefix, std::function<void()> on_change) {
  const std::lock_guard lock(update_mutex_);
  subscriptions_.push_back({std::move(prefix), std::move(on_change)});
}

Status CatalogCache::refresh_within(std::string_view prefix, std::optional<milliseconds> timeout) {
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

Status CatalogCache::reload_entries(std::optional<milliseconds> timeout) {
  const std::int64_t known_revision = get_revision();
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range,
                           etcd_.get_prefix(kCatalogPrefix, {.timeout = timeout}));
  const auto identity = std::ranges::find(range.entries, kCatalogIdentityKey, &KeyValue::key);
  if (const Entry known_identity = find_entry(kCatalogIdentityKey);
      known_identity &&
      (identity == range.entries.end() || identity->value != known_identity->value)) {
    return make_error(ErrorCode::failed_precondition,
                      "etcd does not hold the catalog {} that '{}' belongs to; check "
                      "etcd_endpoints, or run `nearcut catalog restore`",
                      known_identity->value, snapshot_path_.string());
  }

  const std::lock_guard lock(update_mutex_);
  // The revisions of a restored catalog start again, so its range is not an outdated one.
  if (range.revision >= get_revision() || range.revision < known_revision) {
    std::vector<WatchEvent> events;
    for (const Entry& entry : list_entries(kCatalogPrefix)) {
      if (!std::ranges::binary_search(range.entries, entry->key, {}, &KeyValue::key)) {
        events.push_back({*entry, /*is_deleted=*/true});
      }
    }
    for (KeyValue& entry : range.entries) {
      if (const Entry known_entry = find_entry(entry.key); !known_entry || *known_entry != entry) {
        events.push_back({std::move(entry)});
      }
    }
    apply_events(std::move(events), range.revision);
  }
  is_synchronized_ = true;
  return {};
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
        Entry& stored_entry = entries_[entry.key];
        stored_entry = std::make_shared<KeyValue>(std::move(entry));
      }
    }
    revision_ = revision;
    has_unsaved_changes_ |= !events.empty();
  }
  for (const Subscription* subscription : affected_subscriptions) {
    subscription->on_change();
  }
  entries_changed_.notify_all();
}

void CatalogCache::watch_changes(const std::stop_token& stop_token) {
  set_thread_name("catalog-watch");
  const auto apply_new_events = [this](std::vector<WatchEvent> events) {
    const std::lock_guard lock(update_mutex_);
    const std::int64_t known_revision = get_revision();
    const std::int64_t last_revision = events.back().entry.mod_revision;
    std::erase_if(events, [&](const WatchEvent& event) {
      return event.entry.mod_revision <= known_revision;
    });
    apply_events(std::move(events), std::max(known_revision, last_revision));
  };
  const auto draw_reload_delay = [this] {
    const std::lock_guard lock(mutex_);
    const auto spread = std::min(kReloadSpreadPerKey * std::ssize(entries_), kMaxReloadSpread);
    return kRetryDelay + milliseconds(std::random_device()() % (spread.count() + 1));
  };
  do {
    // Loading all keys advances the revision, which etcd may have compacted meanwhile.
    if (record_contact(reload_entries({}))) {
      std::ignore = etcd_.watch_prefix(kCatalogPrefix, get_revision() + 1, apply_new_events, [&] {
        return stop_token.stop_requested() || !is_synchronized_;
      });
    }
  } while (sleep_unless_stopped(stop_token, draw_reload_delay()));
}

void CatalogCache::save_snapshots(const std::stop_token& stop_token) {
  set_thread_name("catalog-save");
  std::unique_lock lock(mutex_);
  while (entries_changed_.wait(lock, stop_token, [this] { return has_unsaved_changes_; })) {
    has_unsaved_changes_ = false;
    CatalogSnapshot snapshot{.revision = revision_};
    for (const auto& [key, entry] : entries_) {
      snapshot.entries.push_back(*entry);
    }
    lock.unlock();
    if (const Status status = write_catalog_snapshot(snapshot_path_, std::move(snapshot));
        !status) {
      log_warning("cannot save the cached catalog: {}", status.error().message);
    }
    sleep_unless_stopped(stop_token, kMinSnapshotInterval);
    lock.lock();
  }
}

}  // namespace nearcut
