#include "catalog/records/ingest_parts.h"

#include <algorithm>
#include <sstream>

#include "catalog/records/data_transactions.h"

namespace nearcut {
namespace {

/// Includes the format version. Outside kCatalogPrefix, because queries do not need the records.
constexpr std::string_view kPartsPrefix = "parts/v1/";

/// Stored as "GENERATION STATES", and then " 1" if `has_lost_states` is true.
struct PartRecord {
  std::string generation;
  std::string states;
  /// True from a restore that has lost the states until the next part finishes.
  bool has_lost_states = false;
};

PartRecord parse_part_record(const KeyValue& entry) {
  PartRecord record;
  std::istringstream(entry.value) >> record.generation >> record.states >> record.has_lost_states;
  return record;
}

std::string get_part_key(const IngestRecord& ingest) {
  return fmt::format("{}{}", kPartsPrefix, ingest.version().name());
}

Result<KeyValue> read_part_entry(EtcdClient& etcd, const IngestRecord& ingest) {
  const std::string key = get_part_key(ingest);
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, etcd.get_key(key));
  return entry.value_or(KeyValue{.key = key});
}

}  // namespace

Result<std::string> record_part_state(EtcdClient& etcd, DataCatalog& catalog,
                                      const IngestRecord& ingest, const PartReport& report) {
  if (report.part_index < 0 || report.part_index >= report.part_count ||
      report.part_count > kMaxPartCount) {
    return make_error(ErrorCode::invalid_argument,
                      "expected 0 <= part_index={} < part_count={} <= {}", report.part_index,
                      report.part_count, kMaxPartCount);
  }
  const std::string& generation = ingest.extent().generation();
  std::string states;
  const auto build_update = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_RETURN_IF_ERROR(check_ingest_base(snapshot, ingest));
    NEARCUT_ASSIGN_OR_RETURN(const KeyValue entry, read_part_entry(etcd, ingest));
    const PartRecord record = parse_part_record(entry);
    states = record.states;
    if (std::ssize(states) != report.part_count) {
      states.assign(report.part_count, kPartUnfinished);
    } else if (record.generation != generation) {
      std::ranges::replace(states, kPartFinished, kPartOutdated);
    }
    states[report.part_index] = report.is_finished ? kPartFinished : kPartUnfinished;
    std::string value = fmt::format("{} {}", generation, states);
    if (record.has_lost_states && report.is_finished) {
      // This part may be the last one.
      std::ranges::replace(states, kPartUnfinished, kPartOutdated);
    } else if (record.has_lost_states) {
      value += " 1";
    }
    return Transaction{{{entry.key, entry.mod_revision},
                        snapshot.require_unchanged(get_dataset_key(ingest.version().name()))},
                       {{entry.key, std::move(value)}}};
  };
  NEARCUT_RETURN_IF_ERROR(catalog.update_records(build_update));
  return states;
}

Status add_part_record_deletion(EtcdClient& etcd, const IngestRecord& ingest, Transaction& commit) {
  NEARCUT_ASSIGN_OR_RETURN(const KeyValue entry, read_part_entry(etcd, ingest));
  if (const PartRecord record = parse_part_record(entry);
      record.generation == ingest.extent().generation() || record.has_lost_states) {
    commit.deleted_keys.push_back(entry.key);
  }
  return {};
}

KeyValue make_lost_parts_entry(const IngestRecord& ingest) {
  return {get_part_key(ingest), "- - 1"};
}

}  // namespace nearcut
