#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "etcd/catalog_label.h"
#include "etcd/snapshot.h"

namespace nearcut {

/// The catalog's keys at one etcd revision, in immutable pages that are compressed if the catalog
/// is large. Copies share their pages, so a copy takes constant time, and a change or a comparison
/// decodes only the pages that differ. Const methods are thread-safe.
class CatalogState {
 public:
  using Entry = std::shared_ptr<const KeyValue>;
  /// Returns false to end the visit.
  using EntryVisitor = std::function<bool(const Entry&)>;
  /// `before` is null for an added key, and `after` for a deleted one.
  using ChangeVisitor = std::function<bool(const KeyValue* before, const KeyValue* after)>;

  struct Selection {
    std::string_view prefix;
    /// Omits smaller keys.
    std::string_view begin_key;
    std::int64_t min_mod_revision = 0;
  };

  CatalogState();
  explicit CatalogState(CatalogSnapshot snapshot);

  [[nodiscard]] std::int64_t get_revision() const { return revision_; }
  [[nodiscard]] std::int64_t get_key_count() const { return key_count_; }
  /// Identifies the entries, whatever changes have led to them. Does not cover get_revision().
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  /// Returns the total size of the keys and values.
  [[nodiscard]] std::size_t get_stored_bytes() const { return stored_bytes_; }
  /// Returns at least the memory of the pages, apart from a constant for a small catalog. It is
  /// never below half of get_stored_bytes(), so that it hardly depends on the division into pages.
  [[nodiscard]] std::size_t estimate_memory_bytes() const;
  [[nodiscard]] CatalogLabel get_label() const;

  /// Returns a revision after which at most `page_count` pages have changed; 0 if there are no
  /// more.
  [[nodiscard]] std::int64_t find_recent_revision(std::size_t page_count) const;

  /// Returns null for an absent key.
  [[nodiscard]] Entry find_entry(std::string_view key) const;
  /// These return the entries in the order of their keys. The visits return false if the visitor
  /// has ended them.
  [[nodiscard]] std::vector<Entry> list_entries(std::string_view prefix) const;
  [[nodiscard]] CatalogSnapshot copy_snapshot() const;
  bool visit_entries(const Selection& selection, const EntryVisitor& visitor) const;
  bool visit_changes(const CatalogState& earlier, std::string_view prefix,
                     const ChangeVisitor& visitor) const;
  [[nodiscard]] bool has_changes(const CatalogState& earlier, std::string_view prefix) const;

  /// The last event of a key counts.
  void apply_events(std::vector<WatchEvent> events, std::int64_t revision);
  void put_entries(std::vector<KeyValue> entries, std::int64_t revision);
  /// Deletes the selected entries.
  void erase_entries(const Selection& selection);

 private:
  struct Page;
  using Pages = std::vector<std::shared_ptr<const Page>>;

  /// Returns the indices of the pages that may hold keys below `prefix` from `begin_key` on.
  [[nodiscard]] std::pair<std::size_t, std::size_t> find_pages(std::string_view prefix,
                                                               std::string_view begin_key) const;
  void count_entry(const KeyValue& entry, int sign);
  void append_pages(std::vector<Entry> entries, Pages& pages) const;

  std::shared_ptr<const Pages> pages_;
  std::int64_t revision_ = 0;
  std::int64_t key_count_ = 0;
  std::uint64_t digest_ = 0;
  std::size_t stored_bytes_ = 0;
};

}  // namespace nearcut
