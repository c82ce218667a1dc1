#include "catalog/ingest_parts.h"

#include <algorithm>
#include <sstream>

#include "catalog/data_transactions.h"

namespace nearcut {
namespace {

/// Includes the format version. Outside kCatalogPrefix, because queries do not need the records.
constexpr std::string_view kPartsPrefix = "parts/v1/";

/// Stored as "GENERATION STATES".
struct PartRecord {
  std::string generation;
  std::string states;
};

PartRecord parse_part_record(const KeyValue& entry) {
  PartRecord record;
  std::istringstream(entry.value) >> record.generation >> record.states;
  return record;
}

Result<KeyValue> read_part_entry(EtcdClient& etcd, const IngestRecord& ingest) {
  const std::string key = fmt::format("{}{}", kPartsPrefix, ingest.version().name());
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
    return Transaction{{{entry.key, entry.mod_revision},
                        snapshot.require_unchanged(get_dataset_key(ingest.version().name()))},
                       {{entry.key, fmt::format("{} {}", generation, states)}}};
  };
  NEARCUT_RETURN_IF_ERROR(catalog.update_records(build_update));
  return states;
}

Status add_part_record_deletion(EtcdClient& etcd, const IngestRecord& ingest, Transaction& commit) {
  NEARCUT_ASSIGN_OR_RETURN(const KeyValue entry, read_part_entry(etcd, ingest));
  if (parse_part_record(entry).generation == ingest.extent().generation()) {
    commit.deleted_keys.push_back(entry.key);
  }
  return {};
}

}  // namespace nearcut
