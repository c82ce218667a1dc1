#include "catalog/replication/catalog_state.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <span>

#include "base/hash.h"
#include "catalog/records/membership.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

using Entry = CatalogState::Entry;
using SharedEntries = std::shared_ptr<const std::vector<Entry>>;

/// A lookup decodes one page. A larger entry has a page of its own, which is not compressed.
constexpr std::size_t kMaxPageBytes = 16 * kKibibyte;
constexpr std::size_t kMinCompressedCatalogBytes = 256 * kKibibyte;
constexpr int kCompressionLevel = 1;
/// The objects and allocations of a page.
constexpr std::size_t kOverheadBytes = 192;

std::size_t count_entry_bytes(const KeyValue& entry) {
  return entry.key.size() + entry.value.size();
}

std::uint64_t hash_entry(const KeyValue& entry) {
  const std::string text = fmt::format("{} {} {} {}{}", entry.mod_revision, entry.lease_id,
                                       entry.key.size(), entry.key, entry.value);
  return std::stoull(compute_sha256(as_byte_span(text)).substr(0, 16), nullptr, 16);
}

/// Is called with valid arguments only, so it fails only without memory.
std::size_t require_zstd_size(std::size_t result) {
  if (ZSTD_isError(result) != 0) {
    std::abort();
  }
  return result;
}

const std::string& get_key(const Entry& entry) { return entry->key; }

/// Keeps the entries of the pages that were compressed or decoded last, about 1 MiB in a process.
/// A change reads its few pages dozens of times.
class RecentPages {
 public:
  using Reference = std::weak_ptr<const std::vector<Entry>>;

  SharedEntries find_entries(const Reference& reference) {
    const std::lock_guard lock(mutex_);
    return reference.lock();
  }
  void add_entries(SharedEntries entries, Reference& reference) {
    const std::lock_guard lock(mutex_);
    reference = entries;
    pages_[added_count_++ % pages_.size()].swap(entries);
  }

 private:
  /// Also guards the references.
  std::mutex mutex_;
  std::array<SharedEntries, 24> pages_;
  std::size_t added_count_ = 0;
};

RecentPages& get_recent_pages() {
  static RecentPages& pages = *new RecentPages();
  return pages;
}

}  // namespace

struct CatalogState::Page {
  Page(std::span<const Entry> page_entries, bool should_compress)
      : first_key(page_entries.front()->key), memory_bytes(kOverheadBytes + first_key.size()) {
    std::size_t stored_bytes = 0;
    for (const Entry& entry : page_entries) {
      stored_bytes += count_entry_bytes(*entry);
      max_mod_revision = std::max(max_mod_revision, entry->mod_revision);
    }
    auto shared_entries =
        std::make_shared<const std::vector<Entry>>(page_entries.begin(), page_entries.end());
    if (!should_compress) {
      entries = std::move(shared_entries);
      memory_bytes +=
          entries->size() == 1 && stored_bytes >= kMaxPageBytes ? stored_bytes : stored_bytes / 2;
      return;
    }
    // Each change of a node's liveness reads all records of the members.
    if (first_key.starts_with(kMembershipPrefix)) {
      entries = std::move(shared_entries);
      memory_bytes += stored_bytes + entries->size() * kOverheadBytes;
      return;
    }
    get_recent_pages().add_entries(std::move(shared_entries), recent_entries);
    StoredSnapshot stored;
    for (const Entry& entry : page_entries) {
      store_entry(*entry, stored);
    }
    const std::string bytes = stored.SerializeAsString();
    std::string buffer(ZSTD_compressBound(bytes.size()), '\0');
    compressed_entries =
        buffer.substr(0, require_zstd_size(ZSTD_compress(buffer.data(), buffer.size(), bytes.data(),
                                                         bytes.size(), kCompressionLevel)));
    memory_bytes += std::max(compressed_entries.size(), stored_bytes / 2);
  }

  [[nodiscard]] SharedEntries load_entries() const {
    if (SharedEntries found = entries ? entries : get_recent_pages().find_entries(recent_entries)) {
      return found;
    }
    std::string bytes(
        ZSTD_getFrameContentSize(compressed_entries.data(), compressed_entries.size()), '\0');
    require_zstd_size(ZSTD_decompress(bytes.data(), bytes.size(), compressed_entries.data(),
                                      compressed_entries.size()));
    StoredSnapshot stored;
    stored.ParseFromString(bytes);
    const auto decoded_entries = std::make_shared<std::vector<Entry>>();
    for (KeyValue& entry : take_stored_entries(stored)) {
      decoded_entries->push_back(std::make_shared<KeyValue>(std::move(entry)));
    }
    get_recent_pages().add_entries(decoded_entries, recent_entries);
    return decoded_entries;
  }

  std::string first_key;
  std::size_t memory_bytes;
  std::int64_t max_mod_revision = 0;
  /// One of these two is empty.
  SharedEntries entries;
  std::string compressed_entries;
  mutable RecentPages::Reference recent_entries;
};

CatalogState::CatalogState() : pages_(std::make_shared<Pages>()) {}

CatalogState::CatalogState(CatalogSnapshot snapshot) : CatalogState() {
  put_entries(std::move(snapshot.entries), snapshot.revision);
}

std::size_t CatalogState::estimate_memory_bytes() const {
  std::size_t bytes = 0;
  for (const auto& page : *pages_) {
    bytes += page->memory_bytes;
  }
  return bytes;
}

CatalogLabel CatalogState::get_label() const {
  std::vector<Entry> found_entries;
  return make_catalog_label(revision_, [&](std::string_view key) {
    return found_entries.emplace_back(find_entry(key)).get();
  });
}

std::int64_t CatalogState::find_recent_revision(std::size_t page_count) const {
  if (pages_->size() <= page_count) {
    return 0;
  }
  std::vector<std::int64_t> revisions;
  for (const auto& page : *pages_) {
    revisions.push_back(page->max_mod_revision);
  }
  const auto position = revisions.begin() + static_cast<std::ptrdiff_t>(page_count);
  std::ranges::nth_element(revisions, position, std::greater());
  return *position;
}

std::pair<std::size_t, std::size_t> CatalogState::find_pages(std::string_view prefix,
                                                             std::string_view begin_key) const {
  const std::string_view first_key = std::max(prefix, begin_key);
  const auto next = std::ranges::partition_point(
      *pages_, [&](const auto& page) { return page->first_key <= first_key; });
  const auto end = std::partition_point(
      next, pages_->end(), [&](const auto& page) { return page->first_key.starts_with(prefix); });
  return {std::max<std::ptrdiff_t>(next - pages_->begin() - 1, 0), end - pages_->begin()};
}

Entry CatalogState::find_entry(std::string_view key) const {
  if (pages_->empty()) {
    return nullptr;
  }
  const SharedEntries entries = (*pages_)[find_pages(key, {}).first]->load_entries();
  const auto position = std::ranges::lower_bound(*entries, key, {}, get_key);
  return position != entries->end() && (*position)->key == key ? *position : nullptr;
}

std::vector<Entry> CatalogState::list_entries(std::string_view prefix) const {
  std::vector<Entry> entries;
  visit_entries({prefix}, [&](const Entry& entry) {
    entries.push_back(entry);
    return true;
  });
  return entries;
}

CatalogSnapshot CatalogState::copy_snapshot() const {
  CatalogSnapshot snapshot{.revision = revision_};
  visit_entries({}, [&](const Entry& entry) {
    snapshot.entries.push_back(*entry);
    return true;
  });
  return snapshot;
}

bool CatalogState::visit_entries(const Selection& selection, const EntryVisitor& visitor) const {
  for (auto [index, end] = find_pages(selection.prefix, selection.begin_key); index < end;
       ++index) {
    const Page& page = *(*pages_)[index];
    if (page.max_mod_revision < selection.min_mod_revision) {
      continue;
    }
    for (const SharedEntries entries = page.load_entries(); const Entry& entry : *entries) {
      if (entry->key.starts_with(selection.prefix) && entry->key >= selection.begin_key &&
          entry->mod_revision >= selection.min_mod_revision && !visitor(entry)) {
        return false;
      }
    }
  }
  return true;
}

bool CatalogState::visit_changes(const CatalogState& earlier, std::string_view prefix,
                                 const ChangeVisitor& visitor) const {
  struct Cursor {
    /// Returns the next key, without decoding its page, or null at the end.
    [[nodiscard]] const std::string* find_key() const {
      if (!remaining_entries.empty()) {
        return &remaining_entries.front()->key;
      }
      return range.first < range.second ? &pages[range.first]->first_key : nullptr;
    }
    [[nodiscard]] const Page* find_undecoded_page() const {
      return remaining_entries.empty() && range.first < range.second ? pages[range.first].get()
                                                                     : nullptr;
    }
    /// The entry is valid until the next call.
    const KeyValue* take_entry() {
      if (remaining_entries.empty()) {
        entries = pages[range.first++]->load_entries();
        remaining_entries = *entries;
      }
      return std::exchange(remaining_entries, remaining_entries.subspan(1)).front().get();
    }

    const Pages& pages;
    std::pair<std::size_t, std::size_t> range;
    SharedEntries entries;
    std::span<const Entry> remaining_entries;
  };
  Cursor old_cursor{*earlier.pages_, earlier.find_pages(prefix, {})};
  Cursor new_cursor{*pages_, find_pages(prefix, {})};
  while (pages_ != earlier.pages_) {
    if (const Page* page = old_cursor.find_undecoded_page();
        page != nullptr && page == new_cursor.find_undecoded_page()) {
      ++old_cursor.range.first;
      ++new_cursor.range.first;
      continue;
    }
    const std::string* old_key = old_cursor.find_key();
    const std::string* new_key = new_cursor.find_key();
    const bool is_old = old_key != nullptr && (new_key == nullptr || *old_key <= *new_key);
    const bool is_new = new_key != nullptr && (old_key == nullptr || *new_key <= *old_key);
    if (!is_old && !is_new) {
      break;
    }
    const KeyValue* before = is_old ? old_cursor.take_entry() : nullptr;
    const KeyValue* after = is_new ? new_cursor.take_entry() : nullptr;
    const bool is_unchanged =
        before != nullptr && after != nullptr && (before == after || *before == *after);
    if (!is_unchanged && (is_old ? before : after)->key.starts_with(prefix) &&
        !visitor(before, after)) {
      return false;
    }
  }
  return true;
}

bool CatalogState::has_changes(const CatalogState& earlier, std::string_view prefix) const {
  return !visit_changes(earlier, prefix, [](const KeyValue*, const KeyValue*) { return false; });
}

void CatalogState::apply_events(std::vector<WatchEvent> events, std::int64_t revision) {
  revision_ = revision;
  if (events.empty()) {
    return;
  }
  std::ranges::stable_sort(
      events, {}, [](const WatchEvent& event) -> const std::string& { return event.entry.key; });
  const Pages& old_pages = *pages_;
  auto pages = std::make_shared<Pages>();
  auto event = events.begin();
  for (std::size_t index = 0; index < std::max<std::size_t>(old_pages.size(), 1); ++index) {
    const auto has_event = [&] {
      return event != events.end() &&
             (index + 1 >= old_pages.size() || event->entry.key < old_pages[index + 1]->first_key);
    };
    if (!has_event()) {
      pages->push_back(old_pages[index]);
      continue;
    }
    const SharedEntries loaded_entries = old_pages.empty()
                                             ? std::make_shared<const std::vector<Entry>>()
                                             : old_pages[index]->load_entries();
    const std::vector<Entry>& old_entries = *loaded_entries;
    auto old_entry = old_entries.begin();
    std::vector<Entry> entries;
    bool has_changed = false;
    for (; has_event(); ++event) {
      const std::string& key = event->entry.key;
      if (event + 1 != events.end() && event[1].entry.key == key) {
        continue;
      }
      while (old_entry != old_entries.end() && (*old_entry)->key < key) {
        entries.push_back(*old_entry++);
      }
      if (old_entry != old_entries.end() && (*old_entry)->key == key) {
        if (!event->is_deleted && **old_entry == event->entry) {
          continue;
        }
        count_entry(**old_entry++, -1);
        has_changed = true;
      }
      if (!event->is_deleted) {
        count_entry(event->entry, 1);
        entries.push_back(std::make_shared<KeyValue>(std::move(event->entry)));
        has_changed = true;
      }
    }
    if (has_changed) {
      entries.insert(entries.end(), old_entry, old_entries.end());
      append_pages(std::move(entries), *pages);
    } else if (!old_pages.empty()) {
      pages->push_back(old_pages[index]);
    }
  }
  pages_ = std::move(pages);
}

void CatalogState::put_entries(std::vector<KeyValue> entries, std::int64_t revision) {
  std::vector<WatchEvent> events;
  events.reserve(entries.size());
  for (KeyValue& entry : entries) {
    events.push_back({std::move(entry)});
  }
  apply_events(std::move(events), revision);
}

void CatalogState::erase_entries(const Selection& selection) {
  std::vector<WatchEvent> events;
  visit_entries(selection, [&](const Entry& entry) {
    events.push_back({{entry->key}, /*is_deleted=*/true});
    return true;
  });
  apply_events(std::move(events), revision_);
}

/// `sign` is 1 for an added entry and -1 for a removed one. The unsigned sums wrap around.
void CatalogState::count_entry(const KeyValue& entry, int sign) {
  key_count_ += sign;
  digest_ += static_cast<std::uint64_t>(sign) * hash_entry(entry);
  stored_bytes_ += static_cast<std::size_t>(sign) * count_entry_bytes(entry);
}

/// Divides `entries` into pages of about equal size.
void CatalogState::append_pages(std::vector<Entry> entries, Pages& pages) const {
  const auto is_large = [](const Entry& entry) {
    return count_entry_bytes(*entry) >= kMaxPageBytes;
  };
  for (auto begin = entries.begin(); begin != entries.end();) {
    const auto run_end =
        is_large(*begin) ? begin + 1 : std::find_if(begin, entries.end(), is_large);
    std::size_t run_bytes = 0;
    std::for_each(begin, run_end,
                  [&](const Entry& entry) { run_bytes += count_entry_bytes(*entry); });
    const std::size_t page_bytes = run_bytes / (run_bytes / kMaxPageBytes + 1) + 1;
    while (begin != run_end) {
      auto end = begin;
      for (std::size_t bytes = 0; end != run_end && bytes < page_bytes; ++end) {
        bytes += count_entry_bytes(**end);
      }
      pages.push_back(std::make_shared<Page>(
          std::span(begin, end), !is_large(*begin) && stored_bytes_ >= kMinCompressedCatalogBytes));
      begin = end;
    }
  }
}

}  // namespace nearcut
