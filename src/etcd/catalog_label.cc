#include "etcd/catalog_label.h"

#include <algorithm>
#include <charconv>
#include <chrono>

#include "base/file.h"
#include "base/hash.h"
#include "etcd/checked_file.h"
#include "etcd/snapshot.pb.h"

namespace nearcut {
namespace {

constexpr FileFormat kLabelFormat{"nearcut catalog label", 1};
/// The history takes about 100 bytes per write.
constexpr std::int64_t kHistoryLength = 100'000;

/// Write ids and epochs have the form "NUMBER-RANDOM". Returns 0 for any other text.
std::int64_t parse_sequence_number(std::string_view id) {
  std::int64_t number = 0;
  if (id.find('-') != std::string_view::npos) {
    std::from_chars(id.data(), id.data() + id.size(), number);
  }
  return number;
}

std::string make_unique_id(std::int64_t sequence_number) {
  return fmt::format("{:016}-{}", sequence_number, generate_random_hex(8));
}

std::string get_history_key(std::string_view write_id) {
  return fmt::format("{}{}", kCatalogHistoryPrefix, write_id);
}

std::string format_history_prefix(std::int64_t sequence_number) {
  return get_history_key(fmt::format("{:016}-", sequence_number));
}

bool changes_catalog(const Transaction& transaction) {
  const auto is_catalog_key = [](std::string_view key) { return key.starts_with(kCatalogPrefix); };
  return std::ranges::any_of(transaction.puts, is_catalog_key, &Transaction::Put::key) ||
         std::ranges::any_of(transaction.deleted_keys, is_catalog_key) ||
         std::ranges::any_of(transaction.deleted_prefixes, is_catalog_key);
}

}  // namespace

CatalogLabel make_catalog_label(
    std::int64_t revision, const std::function<const KeyValue*(std::string_view)>& find_entry) {
  const auto get_value = [&](std::string_view key) {
    const KeyValue* entry = find_entry(key);
    return entry != nullptr ? entry->value : "";
  };
  const KeyValue* head = find_entry(kCatalogHeadKey);
  return {get_value(kCatalogIdentityKey), get_value(kCatalogEpochKey), get_value(kCatalogHeadKey),
          head != nullptr ? head->mod_revision : revision};
}

CatalogLabel make_catalog_label(const CatalogSnapshot& snapshot) {
  return make_catalog_label(snapshot.revision, [&](std::string_view key) {
    const auto entry = std::ranges::find(snapshot.entries, key, &KeyValue::key);
    return entry == snapshot.entries.end() ? nullptr : &*entry;
  });
}

Status write_catalog_label(const std::filesystem::path& path, const CatalogLabel& label) {
  StoredLabel stored;
  stored.set_identity(label.identity);
  stored.set_epoch(label.epoch);
  stored.set_write_id(label.write_id);
  stored.set_revision(label.revision);
  return write_file_atomically(path, add_file_header(kLabelFormat, stored.SerializeAsString()),
                               kOwnerOnlyMode);
}

Result<CatalogLabel> read_catalog_label(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  StoredLabel stored;
  NEARCUT_RETURN_IF_ERROR(parse_checked_file(kLabelFormat, contents, path.string(), stored));
  return CatalogLabel{stored.identity(), stored.epoch(), stored.write_id(), stored.revision()};
}

std::string make_catalog_epoch(std::string_view previous_epoch) {
  const std::int64_t milliseconds =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  return make_unique_id(std::max(milliseconds, parse_sequence_number(previous_epoch) + 1));
}

bool is_later_epoch(std::string_view epoch, std::string_view other_epoch) {
  return parse_sequence_number(epoch) > parse_sequence_number(other_epoch) ||
         (other_epoch.empty() && !epoch.empty());
}

void fence_catalog_transaction(const CatalogLabel& label, Transaction& transaction) {
  transaction.required_key =
      label.write_id.empty() ? std::string(kCatalogIdentityKey) : get_history_key(label.write_id);
  if (!changes_catalog(transaction)) {
    return;
  }
  // Concurrent writers may draw the same number, but none is skipped.
  const std::int64_t sequence_number = parse_sequence_number(label.write_id) + 1;
  const std::string write_id = make_unique_id(sequence_number);
  transaction.puts.push_back({std::string(kCatalogHeadKey), write_id});
  transaction.puts.push_back({get_history_key(write_id), ""});
  if (sequence_number > kHistoryLength) {
    transaction.deleted_prefixes.push_back(format_history_prefix(sequence_number - kHistoryLength));
  }
}

std::string get_history_prefix(std::string_view write_id) {
  return format_history_prefix(parse_sequence_number(write_id));
}

bool includes_catalog_write(std::string_view head_write_id, const std::vector<KeyValue>& history,
                            std::string_view write_id) {
  return history.empty()
             ? parse_sequence_number(head_write_id) > parse_sequence_number(write_id)
             : std::ranges::count(history, get_history_key(write_id), &KeyValue::key) > 0;
}

}  // namespace nearcut
