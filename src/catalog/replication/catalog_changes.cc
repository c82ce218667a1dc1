#include "catalog/replication/catalog_changes.h"

#include <zstd.h>

#include <algorithm>
#include <memory>

#include "catalog/records/data_catalog.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxDeletionCount = 4096;
constexpr std::size_t kMaxPlacementCount = 3;
/// Exceeds the limit of etcd.
constexpr std::size_t kMaxValueBytes = 2 * kMebibyte;
constexpr std::size_t kMaxResponseBytes = 128 * kKibibyte;
/// A transfer in several responses is repeated for the changes during it.
constexpr int kMaxPassCount = 8;
/// read_catalog_state() compares this many of the most recently changed pages with etcd.
constexpr std::size_t kComparedPageCount = 16;

using ChangeRequester = std::function<Result<CatalogChanges>(const CatalogChangesRequest&)>;

std::string get_history_id(const CatalogState& state) {
  const CatalogLabel label = state.get_label();
  return label.identity + label.epoch;
}

/// Returns nothing after an error.
std::optional<std::string> make_patch(const std::string& base, const std::string& value) {
  constexpr int kLevel = 5;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string patch(ZSTD_compressBound(value.size()), '\0');
  const std::size_t size =
      ZSTD_compress2(context.get(), patch.data(), patch.size(), value.data(), value.size());
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(patch.substr(0, size));
}

/// With another `base` than that of make_patch() the result is wrong, which the digest reveals.
std::string apply_patch(const std::string& base, const std::string& patch) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  std::string value(
      std::min<std::size_t>(ZSTD_getFrameContentSize(patch.data(), patch.size()), kMaxValueBytes),
      '\0');
  const std::size_t size =
      ZSTD_decompressDCtx(context.get(), value.data(), value.size(), patch.data(), patch.size());
  return ZSTD_isError(size) != 0 ? "" : value;
}

/// Applies `changes`, which answers `request`, and all further responses to `state`. Returns
/// whether the result is the sender's state.
Result<bool> complete_transfer(CatalogChangesRequest request, CatalogChanges changes,
                               const ChangeRequester& request_changes, CatalogState& state) {
  for (int pass_index = 0; pass_index < kMaxPassCount; ++pass_index) {
    const std::int64_t first_revision = changes.revision();
    NEARCUT_RETURN_IF_ERROR(apply_catalog_changes(changes, state));
    while (!changes.next_key().empty()) {
      request.set_begin_key(changes.next_key());
      NEARCUT_ASSIGN_OR_RETURN(changes, request_changes(request));
      NEARCUT_RETURN_IF_ERROR(apply_catalog_changes(changes, state));
    }
    if (state.get_digest() == changes.digest() || changes.revision() == first_revision) {
      return state.get_digest() == changes.digest();
    }
    request.Clear();
    request.set_known_revision(first_revision);
    NEARCUT_ASSIGN_OR_RETURN(changes, request_changes(request));
  }
  return make_error(ErrorCode::unavailable, "the catalog changed during each of {} transfers",
                    kMaxPassCount);
}

}  // namespace

void ChangeLog::record_changes(const CatalogState& earlier, const CatalogState& state) {
  const std::string placement_key = get_placement_key();
  state.visit_changes(earlier, "", [&](const KeyValue* before, const KeyValue* after) {
    if (after == nullptr) {
      add_deletion(state.get_revision(), before->key);
    } else if (before != nullptr && before->key == placement_key) {
      placements_.emplace_back(after->mod_revision, earlier.find_entry(placement_key));
    }
    return true;
  });
}

void ChangeLog::append_log(ChangeLog later) {
  for (auto& [revision, key] : later.deletions_) {
    add_deletion(revision, std::move(key));
  }
  for (auto& placement : later.placements_) {
    placements_.push_back(std::move(placement));
    if (placements_.size() > kMaxPlacementCount) {
      placements_.pop_front();
    }
  }
}

ChangeLog ChangeLog::select_changes(std::int64_t known_revision) const {
  ChangeLog log;
  log.deletions_.assign(
      std::ranges::partition_point(
          deletions_, [&](const auto& deletion) { return deletion.first <= known_revision; }),
      deletions_.end());
  log.placements_ = placements_;
  return log;
}

void ChangeLog::add_deleted_keys(std::int64_t known_revision, CatalogChanges& changes) const {
  for (auto& [revision, key] : select_changes(known_revision).deletions_) {
    changes.add_deleted_keys(std::move(key));
  }
}

CatalogState::Entry ChangeLog::find_replaced_placement(std::int64_t known_revision) const {
  for (const auto& [revision, entry] : placements_) {
    if (entry->mod_revision <= known_revision && known_revision < revision) {
      return entry;
    }
  }
  return nullptr;
}

void ChangeLog::add_deletion(std::int64_t revision, std::string key) {
  // The revisions of a restored catalog may be lower.
  if (!deletions_.empty() && deletions_.back().first > revision) {
    deletions_.clear();
  }
  deletions_.emplace_back(revision, std::move(key));
  if (deletions_.size() > kMaxDeletionCount) {
    deletions_.pop_front();
  }
}

Result<CatalogChanges> parse_catalog_changes(const IncomingMessage& message) {
  const ByteSpan bytes = message.payload.get_bytes();
  CatalogChanges changes;
  if (!changes.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::data_loss, "node '{}' sent malformed catalog changes",
                      message.sender);
  }
  return changes;
}

Status apply_catalog_changes(const CatalogChanges& changes, CatalogState& state) {
  StoredSnapshot stored;
  if (!stored.ParseFromString(changes.entries())) {
    return make_error(ErrorCode::data_loss, "the entries of catalog changes are malformed");
  }
  std::vector<WatchEvent> events;
  for (const std::string& key : changes.deleted_keys()) {
    events.push_back({{key}, /*is_deleted=*/true});
  }
  for (KeyValue& entry : take_stored_entries(stored)) {
    if (changes.has_placement_patch() && entry.key == get_placement_key()) {
      const CatalogState::Entry base = state.find_entry(entry.key);
      entry.value = apply_patch(base ? base->value : "", entry.value);
    }
    events.push_back({std::move(entry)});
  }
  state.apply_events(std::move(events), changes.revision());
  return {};
}

CatalogChanges list_catalog_changes(const CatalogState& state, const ChangeLog& log,
                                    const CatalogChangesRequest& request) {
  CatalogChanges changes;
  changes.set_revision(state.get_revision());
  changes.set_digest(state.get_digest());
  changes.set_history_id(get_history_id(state));
  StoredSnapshot stored;
  std::size_t byte_count = 0;
  // A request for the liveness keys follows a transfer that has failed, perhaps by its patch.
  const CatalogState::Entry known_placement =
      request.needs_liveness() ? nullptr : log.find_replaced_placement(request.known_revision());
  state.visit_entries(
      {.begin_key = request.begin_key(), .min_mod_revision = request.known_revision() + 1},
      [&](const CatalogState::Entry& entry) {
        if (byte_count >= kMaxResponseBytes) {
          changes.set_next_key(entry->key);
          return false;
        }
        KeyValue sent_entry = *entry;
        if (known_placement && entry->key == known_placement->key) {
          if (auto patch = make_patch(known_placement->value, entry->value)) {
            sent_entry.value = *std::move(patch);
            changes.set_has_placement_patch(true);
          }
        }
        byte_count += sent_entry.key.size() + sent_entry.value.size();
        store_entry(std::move(sent_entry), stored);
        return true;
      });
  if (request.begin_key().empty() && request.known_revision() > 0) {
    log.add_deleted_keys(request.known_revision(), changes);
  }
  if (request.begin_key().empty() && request.needs_liveness()) {
    for (const CatalogState::Entry& entry : state.list_entries(kLivenessPrefix)) {
      store_entry(*entry, stored);
    }
  }
  changes.set_entries(stored.SerializeAsString());
  return changes;
}

Result<std::optional<CatalogState>> fetch_catalog_state(const CatalogState& base,
                                                        const ChangeRequester& request_changes) {
  enum class Transfer : std::uint8_t { changes, changes_and_liveness, all_keys };
  for (const Transfer transfer :
       {Transfer::changes, Transfer::changes_and_liveness, Transfer::all_keys}) {
    CatalogState state = transfer == Transfer::all_keys ? CatalogState() : base;
    CatalogChangesRequest request;
    request.set_known_revision(state.get_revision());
    if (transfer == Transfer::changes_and_liveness) {
      request.set_needs_liveness(true);
      state.erase_entries({kLivenessPrefix});
    }
    NEARCUT_ASSIGN_OR_RETURN(CatalogChanges changes, request_changes(request));
    if (changes.revision() < base.get_revision() && changes.history_id() == get_history_id(base)) {
      return std::nullopt;
    }
    NEARCUT_ASSIGN_OR_RETURN(const bool is_exact, complete_transfer(request, std::move(changes),
                                                                    request_changes, state));
    if (is_exact) {
      return state;
    }
  }
  return make_error(ErrorCode::unavailable, "a copy of the catalog differs from its source");
}

Result<CatalogState> read_catalog_state(EtcdClient& etcd, const CatalogState& base,
                                        std::int64_t revision,
                                        std::optional<std::chrono::milliseconds> timeout) {
  CatalogState state;
  RangeOptions options{
      .revision = revision, .timeout = timeout, .on_page = [&](std::vector<KeyValue> entries) {
        state.put_entries(std::move(entries), /*revision=*/0);
      }};
  if (const std::int64_t anchor_revision = base.find_recent_revision(kComparedPageCount);
      anchor_revision > 0) {
    state = base;
    state.erase_entries({.min_mod_revision = anchor_revision});
    state.erase_entries({kLivenessPrefix});
    options.min_mod_revision = anchor_revision;
    NEARCUT_ASSIGN_OR_RETURN(const RangeResult changes, etcd.get_prefix(kCatalogPrefix, options));
    options.min_mod_revision = 0;
    options.revision = changes.revision;
    NEARCUT_RETURN_IF_ERROR(etcd.get_prefix(kLivenessPrefix, options));
    state.apply_events({}, changes.revision);
    // The entries before the anchor are assumed. A common later entry shows that the two histories
    // had not forked by then, and an equal count that none of those entries has been deleted.
    const bool has_common_entry = !base.visit_entries(
        {.min_mod_revision = anchor_revision}, [&](const CatalogState::Entry& entry) {
          const CatalogState::Entry read_entry = state.find_entry(entry->key);
          return !read_entry || *read_entry != *entry;
        });
    const bool has_older_contradiction =
        !state.visit_changes(base, "", [&](const KeyValue*, const KeyValue* after) {
          return after == nullptr || after->mod_revision > base.get_revision();
        });
    if (has_common_entry && !has_older_contradiction &&
        state.get_key_count() == changes.key_count && changes.revision >= base.get_revision() &&
        get_history_id(state) == get_history_id(base)) {
      return state;
    }
    state = {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kCatalogPrefix, options));
  state.apply_events({}, range.revision);
  return state;
}

}  // namespace nearcut
