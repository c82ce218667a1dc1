#include "catalog/replication/catalog_summary.h"

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "catalog/records/data_catalog.h"
#include "catalog/replication/publication.h"

namespace nearcut {
namespace {

/// Is followed by an epoch. The keys sort in the order of the restores.
constexpr std::string_view kOriginPrefix = "catalog/origins/v1/";
/// These three keys exist only in summaries.
constexpr std::string_view kDigestKey = "summary/digest";
constexpr std::string_view kPlacementDigestKey = "summary/placement-digest";
constexpr std::string_view kDiscardKey = "summary/discards-newer-writes";

constexpr std::array kSummaryKeys{kCatalogIdentityKey, kCatalogEpochKey, kCatalogHeadKey,
                                  kPublicationKey};

std::string get_value(const CatalogSnapshot& summary, std::string_view key) {
  const auto entry = std::ranges::find(summary.entries, key, &KeyValue::key);
  return entry == summary.entries.end() ? "" : entry->value;
}

/// Returns the part of the value that only a client's write changes.
std::string extract_client_record(const KeyValue& entry) {
  if (entry.key.starts_with(get_dataset_key("")) || entry.key.starts_with("catalog/users/") ||
      entry.key.starts_with("catalog/filters/")) {
    return entry.value;
  }
  std::string tags;
  if (VersionRecord version; entry.key.starts_with(kDataPrefix) &&
                             version.ParseFromString(entry.value) &&
                             entry.key == get_retired_version_key(version)) {
    for (const std::string& tag : version.tags()) {
      tags += tag.starts_with(kRestoreTagPrefix) ? "" : tag + " ";
    }
  }
  return tags;
}

/// Returns the sources of the restores after `epoch` in the history of `summary`, the oldest first.
std::vector<CatalogSnapshot> list_origins(const CatalogSnapshot& summary, std::string_view epoch) {
  std::vector<CatalogSnapshot> origins;
  for (const KeyValue& entry : summary.entries) {
    if (entry.key.starts_with(kOriginPrefix) &&
        is_later_epoch(entry.key.substr(kOriginPrefix.size()), epoch)) {
      if (Result<CatalogSnapshot> origin = parse_catalog_snapshot(entry.value)) {
        origins.push_back(*std::move(origin));
      }
    }
  }
  return origins;
}

bool has_discard_flag(const CatalogSnapshot& origin) {
  return !get_value(origin, kDiscardKey).empty();
}

}  // namespace

CatalogSnapshot summarize_catalog(const CatalogSnapshot& snapshot) {
  return summarize_catalog(CatalogState(snapshot));
}

CatalogSnapshot summarize_catalog(const CatalogState& state) {
  CatalogSnapshot summary{.revision = state.get_revision()};
  std::string digest;
  state.visit_entries({}, [&](const CatalogState::Entry& shared_entry) {
    const KeyValue& entry = *shared_entry;
    if (std::ranges::count(kSummaryKeys, entry.key) > 0 || entry.key.starts_with(kOriginPrefix)) {
      summary.entries.push_back(entry);
    } else if (entry.key == get_placement_key()) {
      summary.entries.push_back(
          {std::string(kPlacementDigestKey), compute_sha256(as_byte_span(entry.value))});
    } else if (const std::string record = extract_client_record(entry); !record.empty()) {
      const std::string text = fmt::format("{} {} {}", digest, entry.key, record);
      digest = compute_sha256(as_byte_span(text));
    }
    return true;
  });
  summary.entries.push_back({std::string(kDigestKey), digest});
  return summary;
}

KeyValue make_origin_entry(std::string_view epoch, CatalogSnapshot source,
                           bool discards_newer_writes) {
  std::erase_if(source.entries,
                [](const KeyValue& entry) { return entry.key.starts_with(kOriginPrefix); });
  if (discards_newer_writes) {
    source.entries.push_back({std::string(kDiscardKey), "true"});
  }
  return {fmt::format("{}{}", kOriginPrefix, epoch), serialize_catalog_snapshot(std::move(source))};
}

bool has_discarding_restore(const CatalogSnapshot& summary, std::string_view epoch) {
  return std::ranges::any_of(list_origins(summary, epoch), has_discard_flag);
}

bool has_same_client_records(const CatalogSnapshot& summary, const CatalogSnapshot& other) {
  return get_value(summary, kDigestKey) == get_value(other, kDigestKey);
}

bool has_same_placement(const CatalogSnapshot& summary, const CatalogSnapshot& other) {
  return get_value(summary, kPlacementDigestKey) == get_value(other, kPlacementDigestKey);
}

bool lacks_client_writes(const CatalogSnapshot& summary, const CatalogSnapshot& other) {
  const CatalogLabel label = make_catalog_label(summary);
  const CatalogLabel other_label = make_catalog_label(other);
  if (label.identity != other_label.identity ||
      (has_same_client_records(summary, other) && has_same_placement(summary, other))) {
    return false;
  }
  if (is_later_epoch(label.epoch, other_label.epoch)) {
    const auto origins = list_origins(summary, other_label.epoch);
    return !origins.empty() && !has_discarding_restore(summary, other_label.epoch) &&
           lacks_client_writes(origins.front(), other);
  }
  if (label.epoch != other_label.epoch) {
    const auto origins = list_origins(other, label.epoch);
    if (origins.empty()) {
      return true;
    }
    const CatalogSnapshot& origin = origins.front();
    // Moves that follow a restore must not prevent its repetition with a more complete file.
    return !has_same_client_records(origin, other) || lacks_client_writes(summary, origin) ||
           (!has_same_placement(origin, other) && !lacks_client_writes(origin, summary));
  }
  const Publication last = PublicationChain::find_in_entries(summary.entries).get_last();
  const PublicationChain other_chain = PublicationChain::find_in_entries(other.entries);
  // Release 0.1.0 acknowledged writes without a publication.
  if (last.index == 0 && other_chain.get_last().index == 0) {
    return other.revision > summary.revision;
  }
  return other_chain.get_last().index > last.index && other_chain.covers_publication(last);
}

bool continues_catalog(const CatalogSnapshot& summary, const CatalogSnapshot& earlier) {
  const CatalogLabel label = make_catalog_label(summary);
  const CatalogLabel earlier_label = make_catalog_label(earlier);
  if (label.identity != earlier_label.identity) {
    return false;
  }
  if (label.epoch != earlier_label.epoch) {
    return is_later_epoch(label.epoch, earlier_label.epoch) &&
           !lacks_client_writes(summary, earlier);
  }
  return summary.revision >= earlier.revision &&
         PublicationChain::find_in_entries(summary.entries)
             .covers_publication(PublicationChain::find_in_entries(earlier.entries).get_last());
}

bool follows_restored_state(const CatalogSnapshot& summary, const CatalogSnapshot& restored) {
  const auto restored_origins = list_origins(restored, "");
  if (restored_origins.empty()) {
    return false;
  }
  const std::string epoch = make_catalog_label(restored_origins.back()).epoch;
  const auto origins = list_origins(summary, epoch);
  const CatalogSnapshot& ancestor = origins.empty() ? summary : origins.front();
  return make_catalog_label(ancestor).epoch == epoch &&
         continues_catalog(ancestor, restored_origins.back());
}

}  // namespace nearcut
