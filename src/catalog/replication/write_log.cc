#include "catalog/replication/write_log.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/records/data_records.pb.h"
#include "catalog/replication/backup.h"

namespace nearcut {
namespace {

/// Includes the format version. Outside kCatalogPrefix, because only writers read the logs.
constexpr std::string_view kWriteLogPrefix = "writes/v1/";
constexpr std::array kResourceKindNames{"dataset", "access-list", "user", "filter", "node"};
constexpr int kMaxReceiptCount = 32;
constexpr int kMaxWriteTryCount = 32;
constexpr std::size_t kWriteIdBytes = 12;

Result<WriteLogRecord> parse_write_log(const KeyValue& log) {
  WriteLogRecord record;
  if (!record.ParseFromString(log.value) || record.receipts().empty() != (log.mod_revision == 0)) {
    return make_error(ErrorCode::data_loss, "catalog record '{}' is malformed", log.key);
  }
  return record;
}

tl::unexpected<Error> make_outdated_write_error(std::string_view log_key, bool is_outcome_known) {
  const std::string_view resource = log_key.substr(kWriteLogPrefix.size());
  const std::size_t separator_index = resource.find('/');
  return make_error(ErrorCode::failed_precondition,
                    "{} '{}' was changed by another request after this one began, {}; check its "
                    "state before repeating the command",
                    resource.substr(0, separator_index), resource.substr(separator_index + 1),
                    is_outcome_known ? "so this one was not applied"
                                     : "and it is no longer known whether this one was applied");
}

Result<PlannedWrite> make_missing_token_error() {
  return make_error(ErrorCode::failed_precondition,
                    "this request was not applied, because it has no {} header and could undo a "
                    "later one; send the result of GET {}ROLE in that header",
                    kWriteTokenHeader, kWriteTokenPath);
}

}  // namespace

std::string get_write_log_key(ResourceKind kind, std::string_view name) {
  return fmt::format("{}{}/{}", kWriteLogPrefix, kResourceKindNames[static_cast<std::size_t>(kind)],
                     name);
}

Result<WriteToken> issue_write_token(EtcdClient& etcd) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kCatalogEpochKey));
  const auto epoch = std::ranges::find(range.entries, kCatalogEpochKey, &KeyValue::key);
  return WriteToken{generate_random_hex(kWriteIdBytes), range.revision,
                    epoch == range.entries.end() ? "" : epoch->value};
}

std::string format_write_token(const WriteToken& token) {
  return fmt::format("{}.{}.{}", token.revision.value_or(0), token.catalog_epoch, token.write_id);
}

Result<WriteToken> parse_write_token(std::string_view text) {
  const std::size_t first_index = text.find('.');
  const std::size_t last_index = text.rfind('.');
  std::int64_t revision = -1;
  if (first_index == last_index ||
      std::from_chars(text.data(), &text[first_index], revision).ptr != &text[first_index] ||
      revision < 0) {
    return make_error(ErrorCode::invalid_argument,
                      "write token '{}' is malformed; GET /v1/write-tokens/ROLE returns one",
                      escape_control_characters(text));
  }
  return WriteToken{std::string(text.substr(last_index + 1)), revision,
                    std::string(text.substr(first_index + 1, last_index - first_index - 1))};
}

Result<std::optional<std::string>> find_write_response(const KeyValue& log,
                                                       std::string_view write_id) {
  NEARCUT_ASSIGN_OR_RETURN(const WriteLogRecord record, parse_write_log(log));
  const auto receipt =
      std::ranges::find(record.receipts(), write_id, &WriteLogRecord::Receipt::write_id);
  return receipt == record.receipts().end() ? std::nullopt : std::optional(receipt->response());
}

Result<PlannedWrite> guard_write(const KeyValue& log, const WriteToken& token,
                                 Result<PlannedWrite> planned) {
  NEARCUT_ASSIGN_OR_RETURN(auto response, find_write_response(log, token.write_id));
  if (response) {
    return PlannedWrite{.response = *std::move(response)};
  }
  NEARCUT_ASSIGN_OR_RETURN(WriteLogRecord record, parse_write_log(log));
  const std::int64_t seen_revision = token.revision.value_or(log.mod_revision);
  if (log.mod_revision > seen_revision && !(planned && planned->has_own_precondition)) {
    if (seen_revision == 0) {
      return planned ? make_missing_token_error() : std::move(planned);
    }
    return make_outdated_write_error(log.key,
                                     record.receipts(0).preceding_revision() <= seen_revision);
  }
  if (!planned) {
    return planned;
  }
  if (record.receipts_size() >= kMaxReceiptCount) {
    record.mutable_receipts()->DeleteSubrange(0, 1);
  }
  WriteLogRecord::Receipt& receipt = *record.add_receipts();
  receipt.set_write_id(token.write_id);
  receipt.set_response(planned->response);
  receipt.set_preceding_revision(log.mod_revision);
  planned->transaction.conditions.push_back({log.key, log.mod_revision});
  planned->transaction.puts.push_back({log.key, record.SerializeAsString()});
  return planned;
}

Result<KeyValue> read_write_log(EtcdClient& etcd, const std::string& log_key) {
  NEARCUT_ASSIGN_OR_RETURN(const auto log, etcd.get_key(log_key));
  return log.value_or(KeyValue{.key = log_key});
}

Result<std::string> commit_write(EtcdClient& etcd, CatalogCache& cache, const std::string& log_key,
                                 const WriteToken& token,
                                 const std::function<Result<PlannedWrite>()>& plan_write) {
  NEARCUT_RETURN_IF_ERROR(cache.refresh());
  for (int try_index = 0; try_index < kMaxWriteTryCount; ++try_index) {
    if (const auto epoch = cache.find_entry(kCatalogEpochKey);
        token.revision && (epoch ? epoch->value : "") != token.catalog_epoch) {
      return make_error(ErrorCode::failed_precondition,
                        "the catalog was restored after this request began; check its state before "
                        "repeating the command");
    }
    Result<PlannedWrite> planned = plan_write();
    NEARCUT_ASSIGN_OR_RETURN(const KeyValue log, read_write_log(etcd, log_key));
    if (try_index == 0 && log.mod_revision > token.revision.value_or(log.mod_revision)) {
      // The plan may lack the logged write, such as an attempt that this request could join.
      NEARCUT_RETURN_IF_ERROR(cache.refresh());
      continue;
    }
    NEARCUT_ASSIGN_OR_RETURN(PlannedWrite write, guard_write(log, token, std::move(planned)));
    TransactionResult result{.is_committed = true};
    if (!write.transaction.puts.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(result, etcd.commit_transaction(write.transaction));
    }
    NEARCUT_RETURN_IF_ERROR(cache.refresh());
    if (result.is_committed) {
      // A rollback of etcd before the refresh removes the write without the cache noticing it.
      NEARCUT_ASSIGN_OR_RETURN(const KeyValue new_log, read_write_log(etcd, log_key));
      NEARCUT_ASSIGN_OR_RETURN(auto response, find_write_response(new_log, token.write_id));
      if (!response) {
        return make_error(ErrorCode::unavailable, "'{}' no longer has write_id={}", log_key,
                          token.write_id);
      }
      return *std::move(response);
    }
  }
  return make_error(ErrorCode::unavailable, "'{}' changed during each of {} transactions", log_key,
                    kMaxWriteTryCount);
}

}  // namespace nearcut
