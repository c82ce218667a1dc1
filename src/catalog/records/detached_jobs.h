#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "catalog/records/detached_jobs.pb.h"

// An unfinished detached job has a small record among those that every node caches, so finding,
// owning and pinning need no request to etcd. Its query, and its record after its end, are outside
// the cached prefix.

namespace nearcut {

/// The time for which the record of a finished job, and a result without a name, are kept.
inline constexpr std::chrono::seconds kJobRetention = std::chrono::days(7);
inline constexpr std::size_t kMaxKeptQueryBytes = 4 * kKibibyte;

/// Returns the same id for each repetition of a user's request.
[[nodiscard]] std::string derive_detached_job_id(std::string_view user_name,
                                                 std::string_view user_id,
                                                 std::string_view request_id);
[[nodiscard]] bool is_detached_job_id(std::string_view job_id);

/// A job that saves no dataset writes its result to one that listings omit.
[[nodiscard]] std::string get_job_result_name(std::string_view job_id);
[[nodiscard]] bool is_job_result_name(std::string_view dataset_name);

/// Returns the current time in the unit of the records.
[[nodiscard]] std::int64_t get_job_time();

/// An empty `job_id` gives the prefix of all keys.
[[nodiscard]] std::string get_active_job_key(std::string_view job_id);
[[nodiscard]] std::optional<ActiveJobRecord> find_active_job(const DataSnapshot& snapshot,
                                                             std::string_view job_id);
/// The oldest is first.
[[nodiscard]] std::vector<ActiveJobRecord> list_active_jobs(const DataSnapshot& snapshot);

/// Returns the names and versions of the datasets that `job` reads.
[[nodiscard]] std::map<std::string, std::int64_t> list_job_inputs(const ActiveJobRecord& job);
/// Returns whether one of `jobs` may read `version` or a prefix of it.
[[nodiscard]] bool is_version_pinned(const std::vector<ActiveJobRecord>& jobs,
                                     const VersionRecord& version);

/// Stores the parts of `query_text` that do not fit in one transaction, and returns the transaction
/// that submits `job` unless its id exists.
[[nodiscard]] Result<Transaction> prepare_job_submission(EtcdClient& etcd,
                                                         const ActiveJobRecord& job,
                                                         std::string_view query_text);

/// Makes `transaction` end the job of `record`, and fail if that job is no longer active.
void add_job_ending(const DataSnapshot& snapshot, const FinishedJobRecord& record,
                    Transaction& transaction);

/// Ends `job` with `error`, unless it has ended already. Needs etcd.
[[nodiscard]] Status end_job(DataCatalog& catalog, FinishedJobRecord record, const Error& error);

/// These need etcd. The first returns ErrorCode::not_found once the job has ended.
[[nodiscard]] Result<std::string> read_job_query(EtcdClient& etcd, const ActiveJobRecord& job);
[[nodiscard]] Result<std::optional<FinishedJobRecord>> read_finished_job(EtcdClient& etcd,
                                                                         std::string_view job_id);
/// Returns the last `max_count` finished jobs of a user, or of all users if `user_name` is empty.
/// The one that ended last is first.
[[nodiscard]] Result<std::vector<FinishedJobRecord>> read_job_history(
    EtcdClient& etcd, std::string_view user_name, std::size_t max_count,
    std::optional<std::chrono::milliseconds> timeout = {});

/// Deletes the records of jobs that ended over `retention` ago and whose unnamed results are gone,
/// and the queries of submissions that failed before `max_query_revision`.
[[nodiscard]] Status prune_job_records(EtcdClient& etcd, DataCatalog& catalog,
                                       std::chrono::seconds retention,
                                       std::int64_t max_query_revision);

}  // namespace nearcut
