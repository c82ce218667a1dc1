#include "catalog/replication/catalog_cache.h"

#include <algorithm>

#include "base/hash.h"
#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/membership.h"
#include "catalog/replication/catalog_changes.h"
#include "catalog/replication/catalog_files.h"
#include "catalog/replication/catalog_saver.h"
#include "catalog/replication/catalog_summary.h"
#include "catalog/replication/catalog_watch.h"
#include "catalog/replication/publication.h"
#include "catalog/replication/restore_writer.h"
#include "etcd/backoff.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kQuickRefreshTimeout{1000};
/// Outlasts an election. A node without a watch stays synchronized for at most this long.
constexpr milliseconds kContactTimeout{3000};
/// A refresh waits this long for the watch before it reads the changes itself.
constexpr milliseconds kDeliveryTimeout{250};
constexpr milliseconds kMaxWatchLag{5000};
constexpr int kWatchLagToReadTimeRatio = 4;
constexpr milliseconds kMinRetryDelay{100};
constexpr milliseconds kMaxRetryDelay{500};
/// Nodes lose their watches together, so their retries are spread by this much per node.
constexpr milliseconds kRetrySpreadPerNode{8};
constexpr std::size_t kMaxRecentWriteCount = 256;

tl::unexpected<Error> make_conflict_error(std::string_view cause) {
  return make_error(
      ErrorCode::failed_precondition,
      "etcd does not hold the catalog that this node knows: {}; check etcd_endpoints, "
      "or run `nearcut catalog restore` with the nodes' files {}",
      cause, kCatalogSnapshotFile);
}

/// Returns whether `offered` may replace `known`. It must keep its publications, and `known` must
/// have each of its records that is not newer.
bool continues_state(const CatalogState& offered, const CatalogState& known) {
  const auto parse_publications = [](const CatalogState& state) {
    return PublicationChain::parse_entry(state.find_entry(kPublicationKey).get());
  };
  return parse_publications(offered).covers_publication(parse_publications(known).get_last()) &&
         offered.visit_changes(known, "", [&](const KeyValue*, const KeyValue* after) {
           return after == nullptr || after->mod_revision > known.get_revision();
         });
}

tl::unexpected<Error> make_fork_error(const CatalogState& offered) {
  return make_error(ErrorCode::unavailable,
                    "the catalog at revision {} lacks writes that this node knows",
                    offered.get_revision());
}

}  // namespace

CatalogCache::CatalogCache(EtcdClient& etcd, CatalogCacheOptions options)
    : etcd_(etcd), options_(std::move(options)), change_log_(std::make_unique<ChangeLog>()) {
  etcd_.set_write_fence(std::bind_front(&CatalogCache::fence_transaction, this));
  if (options_.disks != nullptr) {
    saver_ = std::make_unique<CatalogSaver>(
        *options_.disks, std::bind_front(&CatalogCache::get_state, this),
        [this](const std::filesystem::path& directory) {
          const std::lock_guard lock(mutex_);
          // An unverified label may be newer than the snapshot that the copy comes from.
          return unverified_labels_.contains(directory) ? std::nullopt : std::optional(label_);
        });
  }
}

CatalogCache::~CatalogCache() {
  stop();
  etcd_.set_write_fence({});
}

Status CatalogCache::start() {
  NEARCUT_RETURN_IF_ERROR(load_entries());
  is_started_ = true;
  synchronization_thread_ = std::jthread(std::bind_front(&CatalogCache::synchronize_state, this));
  if (saver_) {
    saver_->start();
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
    Status status = reload_state({});
    if (!status && !check_conflict()) {
      status.error().code = ErrorCode::failed_precondition;
    }
    return status;
  }
  const CatalogState saved_state = *std::move(files.snapshot);
  {
    const std::lock_guard lock(update_mutex_);
    replace_state(saved_state);
  }
  const std::string saved_epoch = get_label().epoch;
  std::ignore = reload_state(kQuickRefreshTimeout);
  if (const std::string epoch = get_label().epoch; epoch != saved_epoch) {
    const std::string name = fmt::format("{}{}", kPreviousSnapshotPrefix, epoch);
    log_warning("adopting the restored catalog; '{}' in the data directory keeps the previous one",
                name);
    if (Status status = saver_->write_snapshot_file(name, saved_state); !status) {
      // That file may be the last copy of discarded writes.
      if (has_discarding_restore(summarize_catalog(get_state()), saved_epoch)) {
        return status;
      }
      log_warning("continuing without the previous catalog, all of whose writes were restored: {}",
                  status.error().message);
    }
  }
  return {};
}

void CatalogCache::stop() {
  synchronization_thread_ = {};
  if (saver_) {
    saver_->stop();
  }
  const std::lock_guard lock(update_mutex_);
  subscriptions_.clear();
}

CatalogCache::Entry CatalogCache::find_entry(std::string_view key) const {
  return get_state().find_entry(key);
}

std::vector<CatalogCache::Entry> CatalogCache::list_entries(std::string_view prefix) const {
  return get_state().list_entries(prefix);
}

std::int64_t CatalogCache::get_revision() const {
  const std::lock_guard lock(mutex_);
  return state_.get_revision();
}

CatalogLabel CatalogCache::get_label() const {
  const std::lock_guard lock(mutex_);
  return label_;
}

CatalogState CatalogCache::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

CatalogChanges CatalogCache::list_changes(const CatalogChangesRequest& request) const {
  std::unique_lock lock(mutex_);
  const CatalogState state = state_;
  const ChangeLog log = change_log_->select_changes(request.known_revision());
  lock.unlock();
  return list_catalog_changes(state, log, request);
}

Status CatalogCache::save_snapshot() { return saver_ ? saver_->save_snapshot() : Status{}; }

Status CatalogCache::adopt_state(CatalogState state) {
  const std::lock_guard lock(update_mutex_);
  const CatalogLabel known = get_label();
  const CatalogLabel offered = state.get_label();
  if (offered.identity == known.identity && offered.epoch == known.epoch &&
      state.get_revision() > get_revision()) {
    NEARCUT_RETURN_IF_ERROR(check_conflict());
    if (!continues_state(state, get_state())) {
      return make_fork_error(state);
    }
    replace_state(std::move(state));
  }
  return {};
}

Status CatalogCache::check_conflict() const {
  const std::lock_guard lock(mutex_);
  return conflict_status_;
}

Result<bool> CatalogCache::shares_history(const std::string& write_id) {
  if (const std::lock_guard lock(mutex_); recent_writes_.contains(write_id)) {
    return true;
  }
  NEARCUT_RETURN_IF_ERROR(refresh_quickly());
  if (const std::lock_guard lock(mutex_); recent_writes_.contains(write_id)) {
    return true;
  }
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
    fence_catalog_transaction(label_, transaction);
  }
  return {};
}

Status CatalogCache::refresh_quickly() {
  return is_synchronized_ ? refresh(kQuickRefreshTimeout)
                          : make_error(ErrorCode::unavailable, "the catalog (etcd) is unavailable");
}

void CatalogCache::subscribe(std::string prefix, std::function<void()> on_change) {
  const std::lock_guard lock(update_mutex_);
  subscriptions_.push_back({std::move(prefix), std::move(on_change)});
}

Status CatalogCache::refresh(Timeout timeout) {
  return record_contact(
      needs_comparison() ? reload_state(timeout).and_then([&] { return await_last_write(timeout); })
                         : await_last_write(timeout));
}

bool CatalogCache::is_following() const {
  return options_.upstream != nullptr && options_.upstream->is_following();
}

/// Returns whether only compare_catalog() can make the cache synchronized.
bool CatalogCache::needs_comparison() const {
  const std::lock_guard lock(mutex_);
  return !conflict_status_ || !unverified_labels_.empty() || has_unlabeled_data_;
}

Status CatalogCache::record_contact(Status status) {
  if (status) {
    is_synchronized_ = !needs_comparison();
  } else if (is_synchronized_.exchange(false)) {
    log_warning("serving from the cached catalog: {}", status.error().message);
  }
  return status;
}

/// Reads the id of etcd's last write. The watch has usually delivered that write, or does so at
/// once.
Status CatalogCache::await_last_write(Timeout timeout) {
  const Clock::time_point deadline = Clock::now() + timeout.value_or(EtcdOptions().timeout);
  const CatalogLabel known = get_label();
  NEARCUT_ASSIGN_OR_RETURN(const auto head, etcd_.get_key(kCatalogHeadKey, timeout));
  if (!head || (!known.write_id.empty() && head->mod_revision < known.revision)) {
    return reload_from_etcd(timeout);
  }
  const auto wait_for_head = [&](Clock::time_point time) {
    std::unique_lock lock(mutex_);
    return state_changed_.wait_until(lock, time,
                                     [&] { return state_.get_revision() >= head->mod_revision; });
  };
  const auto get_wait_time = [&] { return std::min(Clock::now() + kDeliveryTimeout, deadline); };
  for (Clock::time_point time = is_watching_ ? get_wait_time() : Clock::now(); !wait_for_head(time);
       time = get_wait_time()) {
    // Loads from etcd by all followers of a slow relay would make etcd slow too.
    if (!is_following() && !is_reloading_.exchange(true)) {
      // Each delivery of the watch clears the deadline.
      Clock::time_point pending_deadline = Clock::now() + kMaxWatchLag;
      watch_deadline_ = pending_deadline = std::min(watch_deadline_.load(), pending_deadline);
      const Clock::time_point start_time = Clock::now();
      Status status = reload_from_etcd(timeout);
      // A watch that is much slower than reads is that of a failed member.
      const Clock::time_point end_time = Clock::now();
      watch_deadline_.compare_exchange_strong(
          pending_deadline, std::min(pending_deadline, end_time + kWatchLagToReadTimeRatio *
                                                                      (end_time - start_time)));
      is_reloading_ = false;
      return status;
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable,
                        "the catalog (etcd) is at revision {}, which has not reached this node",
                        head->mod_revision);
    }
  }
  // Waits until the subscribers have seen the changes too.
  std::unique_lock update_lock(update_mutex_);
  std::unique_lock lock(mutex_);
  const auto write = recent_writes_.find(head->value);
  if (write != recent_writes_.end() && write->second == head->mod_revision) {
    return {};
  }
  // The copy has skipped that write, unless it is on another branch.
  const CatalogLabel current = label_;
  lock.unlock();
  update_lock.unlock();
  if (!current.write_id.empty() && current.revision > head->mod_revision) {
    NEARCUT_ASSIGN_OR_RETURN(
        const auto entry,
        etcd_.get_key(std::string(kCatalogHistoryPrefix) + current.write_id, timeout));
    if (entry && entry->mod_revision == current.revision) {
      return {};
    }
  }
  return reload_from_etcd(timeout);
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
Status CatalogCache::compare_catalog(const CatalogState& known, const CatalogState& offered,
                                     Timeout timeout) {
  const CatalogLabel known_label = known.get_label();
  const CatalogLabel offered_label = offered.get_label();
  std::unique_lock lock(mutex_);
  const auto disk_labels = unverified_labels_;
  const bool has_unlabeled_data = has_unlabeled_data_;
  lock.unlock();
  for (const auto& [directory, label] : disk_labels) {
    if (label != known_label) {
      NEARCUT_RETURN_IF_ERROR(compare_label(label, offered_label, timeout));
    }
  }
  if (has_unlabeled_data && !offered.find_entry(get_node_record_key(options_.node_id))) {
    return make_conflict_error(
        "the data directories are in use, but it has no record of this node");
  }
  if (known_label.identity.empty()) {
    if (offered_label.identity.empty()) {
      return make_error(
          ErrorCode::unavailable,
          "a `nearcut catalog restore` has not finished; repeat it if it was interrupted");
    }
    return {};
  }
  NEARCUT_RETURN_IF_ERROR(compare_label(known_label, offered_label, timeout));
  const CatalogState current = get_state();
  if (offered_label.epoch != known_label.epoch) {
    if (lacks_client_writes(summarize_catalog(offered), summarize_catalog(current))) {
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
  if (offered.get_revision() < known.get_revision() ||
      (offered.get_revision() >= current.get_revision() && !continues_state(offered, current))) {
    return make_conflict_error(
        fmt::format("it was rolled back to before revision {}", known.get_revision()));
  }
  return {};
}

Status CatalogCache::reload_state(Timeout timeout) {
  std::string session_id;
  return is_following() ? load_from_upstream(session_id, timeout, [] { return false; })
                        : reload_from_etcd(timeout);
}

Status CatalogCache::reload_from_etcd(Timeout timeout) {
  const CatalogState known = get_state();
  NEARCUT_ASSIGN_OR_RETURN(CatalogState offered,
                           read_catalog_state(etcd_, known, /*revision=*/0, timeout));
  Status status = compare_catalog(known, offered, timeout);
  if (!status && status.error().code == ErrorCode::failed_precondition) {
    status.error().code = ErrorCode::unavailable;
    const std::lock_guard lock(mutex_);
    if (conflict_status_ || conflict_status_.error().message != status.error().message) {
      log_error("{}", status.error().message);
    }
    conflict_status_ = status;
  }
  NEARCUT_RETURN_IF_ERROR(status);
  NEARCUT_RETURN_IF_ERROR(accept_compared_state(std::move(offered)));
  const std::lock_guard lock(mutex_);
  conflict_status_ = {};
  is_synchronized_ = true;
  return {};
}

/// `session_id` is that of the upstream session with which the copy has been compared, or empty.
/// Only etcd's own state decides that there is a conflict.
Status CatalogCache::load_from_upstream(std::string& session_id, Timeout timeout,
                                        const std::function<bool()>& is_cancelled) {
  const CatalogState known = get_state();
  NEARCUT_ASSIGN_OR_RETURN(
      UpstreamState upstream,
      options_.upstream->fetch_state(known, is_synchronized_ ? session_id : "",
                                     timeout.value_or(kContactTimeout), is_cancelled));
  if (upstream.session_id == session_id) {
    return !upstream.state || apply_later_state(*upstream.state) ? Status{}
                                                                 : make_fork_error(*upstream.state);
  }
  Status status;
  if (!upstream.state) {
    status = needs_comparison() ? reload_from_etcd(timeout) : await_last_write(timeout);
  } else if (status = compare_catalog(known, *upstream.state, timeout); status) {
    status = accept_compared_state(*std::move(upstream.state));
  } else if (status.error().code == ErrorCode::failed_precondition) {
    status = reload_from_etcd(timeout);
  }
  NEARCUT_RETURN_IF_ERROR(status);
  session_id = upstream.session_id;
  ++watch_count_;
  return record_contact({});
}

Status CatalogCache::accept_compared_state(CatalogState offered) {
  const std::lock_guard update_lock(update_mutex_);
  // The revisions of a restored catalog may be lower.
  if (offered.get_revision() >= get_revision() || !is_started_) {
    // The copy may have changed since it was compared.
    if (is_started_ && !continues_state(offered, get_state())) {
      return make_fork_error(offered);
    }
    replace_state(std::move(offered));
  }
  const std::lock_guard lock(mutex_);
  has_unlabeled_data_ = false;
  if (!std::exchange(unverified_labels_, {}).empty()) {
    saver_->request_save();
  }
  return {};
}

/// Applies a state from a source that was compared with the copy. Returns false if it must be
/// compared again.
bool CatalogCache::apply_later_state(const CatalogState& state) {
  const std::lock_guard update_lock(update_mutex_);
  const CatalogState known = get_state();
  if (state.get_revision() <= known.get_revision()) {
    return true;
  }
  // Keys from another node may belong to another branch.
  if (state.has_changes(known, kCatalogIdentityKey) || !continues_state(state, known)) {
    is_synchronized_ = false;
    return false;
  }
  replace_state(state);
  return true;
}

/// Requires `update_mutex_`.
void CatalogCache::replace_state(CatalogState state) {
  const CatalogState earlier = get_state();
  const CatalogLabel label = state.get_label();
  ChangeLog log;
  if (earlier.get_key_count() > 0) {
    log.record_changes(earlier, state);
  }
  {
    const std::lock_guard lock(mutex_);
    state_ = state;
    label_ = label;
    change_log_->append_log(std::move(log));
    if (!label.write_id.empty()) {
      recent_writes_[label.write_id] = label.revision;
    }
    if (recent_writes_.size() > kMaxRecentWriteCount) {
      recent_writes_.erase(recent_writes_.begin());
    }
  }
  for (const Subscription& subscription : subscriptions_) {
    if (state.has_changes(earlier, subscription.prefix)) {
      subscription.on_change();
    }
  }
  state_changed_.notify_all();
  if (saver_) {
    saver_->request_save();
  }
}

void CatalogCache::synchronize_state(const std::stop_token& stop_token) {
  set_thread_name("catalog-watch");
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  milliseconds spread{};
  do {
    if (is_following() ? follow_upstream(stop_token) : watch_etcd(stop_token)) {
      backoff.reset_delay();
    } else {
      backoff.increase_delay();
    }
    spread = is_following() || !options_.count_etcd_clients
                 ? milliseconds(0)
                 : kRetrySpreadPerNode * options_.count_etcd_clients();
  } while (sleep_unless_stopped(stop_token, backoff.draw_delay() + draw_jitter(spread)));
}

/// Returns, at the first failure, whether the upstream node has answered before.
bool CatalogCache::follow_upstream(const std::stop_token& stop_token) {
  std::string session_id;
  bool has_succeeded = false;
  while (!stop_token.stop_requested() && is_following()) {
    const bool was_synchronized = is_synchronized_;
    const Status status = load_from_upstream(session_id, {}, [&] {
      return stop_token.stop_requested() || is_synchronized_ != was_synchronized;
    });
    if (!status && status.error().code == ErrorCode::cancelled) {
      continue;
    }
    // The first failure may be that of one relay, whose successor answers at once.
    if (!status && has_succeeded) {
      break;
    }
    if (!record_contact(status)) {
      break;
    }
    has_succeeded = true;
  }
  return has_succeeded;
}

/// Continues from the copy's revision if etcd still has it. Returns whether a watch was verified.
bool CatalogCache::watch_etcd(const std::stop_token& stop_token) {
  if (!needs_comparison()) {
    // The read also selects a member that answers.
    const auto head =
        etcd_.get_key(kCatalogHeadKey, is_synchronized_ ? kContactTimeout : Timeout());
    if (!head) {
      std::ignore = record_contact(tl::make_unexpected(head.error()));
      return false;
    }
    if (try_watch(stop_token)) {
      return true;
    }
  }
  // This load advances the revision, which etcd may have compacted meanwhile.
  return record_contact(reload_from_etcd({})) && try_watch(stop_token);
}

bool CatalogCache::try_watch(const std::stop_token& stop_token) {
  bool has_continued = true;
  watch_deadline_ = Clock::time_point::max();
  const auto is_cancelled = [&] {
    // A failed refresh ends no watch, whose replacement would cost etcd more.
    if (is_watching_ && !is_synchronized_ && check_conflict()) {
      std::ignore = record_contact(etcd_.get_key(kCatalogHeadKey).map([](const auto&) {}));
    }
    return stop_token.stop_requested() || is_following() || !check_conflict() ||
           Clock::now() > watch_deadline_.load();
  };
  const auto record_verification = [this] {
    ++watch_count_;
    is_watching_ = true;
    std::ignore = record_contact({});
  };
  const auto apply_state = [&](const CatalogState& state) {
    watch_deadline_ = Clock::time_point::max();
    return has_continued = apply_later_state(state);
  };
  const bool was_verified =
      watch_catalog(etcd_, get_state(), {record_verification, apply_state, is_cancelled});
  is_watching_ = false;
  return was_verified && has_continued;
}

}  // namespace nearcut
