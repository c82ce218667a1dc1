#include "catalog/records/detached_jobs.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/records/dataset_versions.h"

namespace nearcut {
namespace {

// These include the format version.
constexpr std::string_view kQueryPrefix = "jobs/v1/queries/";
constexpr std::string_view kDetailsPrefix = "jobs/v1/finished/";
constexpr std::string_view kHistoryPrefix = "jobs/v1/history/";

constexpr std::string_view kJobIdPrefix = "d-";
constexpr std::size_t kJobIdDigitCount = 20;
constexpr std::string_view kResultPrefix = "job.";
constexpr std::string_view kPinnedDatasetPrefix = "dataset/";
/// Below etcd's limit of 1.5 MiB per request.
constexpr std::size_t kQueryPartBytes = 512 * kKibibyte;

std::string get_query_prefix(std::string_view job_id) {
  return fmt::format("{}{}/", kQueryPrefix, job_id);
}

std::string get_query_key(std::string_view job_id, std::size_t offset) {
  return fmt::format("{}{:04}", get_query_prefix(job_id), offset / kQueryPartBytes);
}

std::string get_details_key(std::string_view job_id) {
  return fmt::format("{}{}", kDetailsPrefix, job_id);
}

std::string get_history_key(const ActiveJobRecord& job) {
  return fmt::format("{}{}/{}", kHistoryPrefix, job.user(), job.job_id());
}

/// Passes each record below `prefix` to `visitor`, page by page.
Status visit_history(EtcdClient& etcd, const std::string& prefix,
                     std::optional<std::chrono::milliseconds> timeout,
                     const std::function<void(FinishedJobRecord)>& visitor) {
  const auto visit_page = [&](const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) {
      if (FinishedJobRecord record; record.ParseFromString(entry.value)) {
        visitor(std::move(record));
      }
    }
  };
  NEARCUT_RETURN_IF_ERROR(etcd.get_prefix(prefix, {.timeout = timeout, .on_page = visit_page}));
  return {};
}

/// Has no writes while a version of the job's unnamed result exists.
Transaction build_pruning_transaction(const DataSnapshot& snapshot, const ActiveJobRecord& job) {
  Transaction transaction{.deleted_keys = {get_history_key(job), get_details_key(job.job_id())}};
  const std::string& name = job.output_name();
  if (!is_job_result_name(name)) {
    return transaction;
  }
  if (!DataSnapshot(snapshot.state, snapshot).list_versions(name).empty()) {
    return {};
  }
  // Other datasets keep these for good, but no user can write to this name.
  transaction.conditions.push_back(snapshot.require_unchanged(get_dataset_key(name)));
  transaction.deleted_keys.push_back(get_dataset_key(name));
  transaction.deleted_keys.push_back(get_write_log_key(ResourceKind::dataset, name));
  return transaction;
}

}  // namespace

std::string derive_detached_job_id(std::string_view user_name, std::string_view user_id,
                                   std::string_view request_id) {
  const std::string scope = fmt::format("{} {} {}", user_name, user_id, request_id);
  return std::string(kJobIdPrefix) +
         compute_sha256(as_byte_span(scope)).substr(0, kJobIdDigitCount);
}

bool is_detached_job_id(std::string_view job_id) {
  return job_id.starts_with(kJobIdPrefix) &&
         job_id.size() == kJobIdPrefix.size() + kJobIdDigitCount &&
         job_id.find_first_not_of("0123456789abcdef", kJobIdPrefix.size()) == std::string::npos;
}

std::string get_job_result_name(std::string_view job_id) {
  return fmt::format("{}{}", kResultPrefix, job_id);
}

bool is_job_result_name(std::string_view dataset_name) {
  return dataset_name.starts_with(kResultPrefix) &&
         is_detached_job_id(dataset_name.substr(kResultPrefix.size()));
}

std::int64_t get_job_time() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

std::string get_active_job_key(std::string_view job_id) {
  return fmt::format("{}jobs/{}", kDataPrefix, job_id);
}

std::optional<ActiveJobRecord> find_active_job(const DataSnapshot& snapshot,
                                               std::string_view job_id) {
  const CatalogState::Entry entry = snapshot.state.find_entry(get_active_job_key(job_id));
  ActiveJobRecord job;
  return entry && job.ParseFromString(entry->value) ? std::optional(std::move(job)) : std::nullopt;
}

std::vector<ActiveJobRecord> list_active_jobs(const DataSnapshot& snapshot) {
  std::vector<ActiveJobRecord> jobs;
  for (const CatalogState::Entry& entry : snapshot.state.list_entries(get_active_job_key(""))) {
    if (ActiveJobRecord job; job.ParseFromString(entry->value)) {
      jobs.push_back(std::move(job));
    }
  }
  std::ranges::stable_sort(jobs, {}, &ActiveJobRecord::submit_time);
  return jobs;
}

std::map<std::string, std::int64_t> list_job_inputs(const ActiveJobRecord& job) {
  std::map<std::string, std::int64_t> inputs;
  for (const auto& [key, version] : job.pinned_versions()) {
    if (key.starts_with(kPinnedDatasetPrefix)) {
      inputs[key.substr(kPinnedDatasetPrefix.size())] = version;
    }
  }
  return inputs;
}

bool is_version_pinned(const std::vector<ActiveJobRecord>& jobs, const VersionRecord& version) {
  const std::string key = std::string(kPinnedDatasetPrefix) + version.name();
  return std::ranges::any_of(jobs, [&](const ActiveJobRecord& job) {
    const auto entry = job.pinned_versions().find(key);
    return entry != job.pinned_versions().end() &&
           get_first_prefix_version(version) <= entry->second && entry->second <= version.version();
  });
}

Result<Transaction> prepare_job_submission(EtcdClient& etcd, const ActiveJobRecord& job,
                                           std::string_view query_text) {
  const std::string key = get_active_job_key(job.job_id());
  const auto put_part = [&](std::size_t offset) {
    return Transaction{.conditions = {{key}, {get_details_key(job.job_id())}},
                       .puts = {{get_query_key(job.job_id(), offset),
                                 std::string(query_text.substr(offset, kQueryPartBytes))}}};
  };
  for (std::size_t offset = kQueryPartBytes; offset < query_text.size();
       offset += kQueryPartBytes) {
    NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction(put_part(offset)));
  }
  Transaction transaction = put_part(0);
  transaction.puts.push_back({key, job.SerializeAsString()});
  return transaction;
}

void add_job_ending(const DataSnapshot& snapshot, const FinishedJobRecord& record,
                    Transaction& transaction) {
  const std::string& job_id = record.job().job_id();
  FinishedJobRecord summary = record;
  summary.clear_error_message();
  summary.clear_query_text();
  summary.clear_statistics_text();
  Transaction::Condition condition = snapshot.require_unchanged(get_active_job_key(job_id));
  // No key has revision 1, so the condition fails for a job that `snapshot` lacks.
  condition.mod_revision = std::max<std::int64_t>(condition.mod_revision, 1);
  transaction.deleted_keys.push_back(condition.key);
  transaction.conditions.push_back(std::move(condition));
  transaction.deleted_prefixes.push_back(get_query_prefix(job_id));
  transaction.puts.push_back({get_details_key(job_id), record.SerializeAsString()});
  transaction.puts.push_back({get_history_key(record.job()), summary.SerializeAsString()});
}

Status end_job(DataCatalog& catalog, FinishedJobRecord record, const Error& error) {
  record.set_end_time(get_job_time());
  record.set_error_code(std::string(get_error_code_name(error.code)));
  record.set_error_message(error.message.substr(0, kMaxKeptQueryBytes));
  NEARCUT_RETURN_IF_ERROR(catalog.update_records([&](const DataSnapshot& snapshot) {
    Transaction transaction;
    if (find_active_job(snapshot, record.job().job_id())) {
      add_job_ending(snapshot, record, transaction);
    }
    return transaction;
  }));
  return {};
}

Result<std::string> read_job_query(EtcdClient& etcd, const ActiveJobRecord& job) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range,
                           etcd.get_prefix(get_query_prefix(job.job_id())));
  std::string text;
  for (const KeyValue& entry : range.entries) {
    text += entry.value;
  }
  if (text.size() < job.query_bytes()) {
    return make_error(ErrorCode::not_found,
                      "the catalog lacks the query of job '{}'; it was restored from a node's "
                      "snapshot, which has no queries; submit the job again",
                      job.job_id());
  }
  // A failed submission of a longer query under the same id may have left further parts.
  text.resize(job.query_bytes());
  return text;
}

Result<std::optional<FinishedJobRecord>> read_finished_job(EtcdClient& etcd,
                                                           std::string_view job_id) {
  NEARCUT_ASSIGN_OR_RETURN(const auto entry, etcd.get_key(get_details_key(job_id)));
  if (!entry) {
    return std::nullopt;
  }
  FinishedJobRecord record;
  if (!record.ParseFromString(entry->value)) {
    return make_error(ErrorCode::data_loss, "catalog record '{}' is malformed", entry->key);
  }
  return record;
}

Result<std::vector<FinishedJobRecord>> read_job_history(
    EtcdClient& etcd, std::string_view user_name, std::size_t max_count,
    std::optional<std::chrono::milliseconds> timeout) {
  std::multimap<std::int64_t, FinishedJobRecord, std::greater<>> records_by_time;
  const auto add_record = [&](FinishedJobRecord record) {
    const std::int64_t end_time = record.end_time();
    records_by_time.emplace(end_time, std::move(record));
    if (records_by_time.size() > max_count) {
      records_by_time.erase(std::prev(records_by_time.end()));
    }
  };
  NEARCUT_RETURN_IF_ERROR(visit_history(
      etcd, fmt::format("{}{}{}", kHistoryPrefix, user_name, user_name.empty() ? "" : "/"), timeout,
      add_record));
  std::vector<FinishedJobRecord> records;
  for (auto& [end_time, record] : records_by_time) {
    records.push_back(std::move(record));
  }
  return records;
}

Status prune_job_records(EtcdClient& etcd, DataCatalog& catalog, std::chrono::seconds retention,
                         std::int64_t max_query_revision) {
  std::vector<ActiveJobRecord> expired_jobs;
  const std::int64_t max_end_time = get_job_time() - std::chrono::microseconds(retention).count();
  NEARCUT_RETURN_IF_ERROR(
      visit_history(etcd, std::string(kHistoryPrefix), {}, [&](const FinishedJobRecord& record) {
        if (record.end_time() < max_end_time) {
          expired_jobs.push_back(record.job());
        }
      }));
  for (const ActiveJobRecord& job : expired_jobs) {
    if (Transaction transaction = build_pruning_transaction(*catalog.get_snapshot(), job);
        !transaction.deleted_keys.empty()) {
      NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction(std::move(transaction)));
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult parts,
                           etcd.get_prefix(kQueryPrefix, {.is_keys_only = true}));
  for (const KeyValue& part : parts.entries) {
    const std::string job_id =
        part.key.substr(kQueryPrefix.size(), kJobIdPrefix.size() + kJobIdDigitCount);
    if (part.mod_revision < max_query_revision &&
        !find_active_job(*catalog.get_snapshot(), job_id)) {
      NEARCUT_RETURN_IF_ERROR(etcd.commit_transaction(
          {.conditions = {{get_active_job_key(job_id)}, {part.key, part.mod_revision}},
           .deleted_keys = {part.key}}));
    }
  }
  return {};
}

}  // namespace nearcut
