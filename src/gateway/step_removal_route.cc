#include "gateway/step_removal_route.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_validation.h"
#include "executor/capacity.h"
#include "filters/time/time_axis.h"
#include "gateway/reserved_version.h"
#include "grid/box.h"
#include "ingest/ingest_attempt.h"
#include "service/path_parameters.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBodyBytes = 4 * kKibibyte;
/// The changed dataset and its blobs. The request has only the last steps.
constexpr std::size_t kMetadataCopyCount = 2;
constexpr int kAcceptedStatus = 202;

Result<DateBounds> read_time_bounds(HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json(kMaxBodyBytes));
  JsonObjectReader reader(body, "the removal request");
  const std::optional<DateBounds> bounds = read_date_bounds(reader, "time");
  if (!bounds) {
    reader.record_error("'time' is missing; expected a date or a pair of dates");
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return *bounds;
}

struct OpenedRemoval {
  std::int64_t base_version = 0;
  /// That of the attempt. Absent if there is no step to remove.
  std::optional<std::string> generation;
};

/// Opens or joins the attempt that removes the steps within `bounds` from the latest version.
Result<OpenedRemoval> open_removal(const StepRemovalRoute& route, HttpExchange& exchange,
                                   const DateBounds& bounds, const WriteToken& token) {
  const std::string& name = exchange.get_path_parameter("dataset");
  const User& user = exchange.get_user();
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, route.ingest.catalog.read_snapshot());
  const DatasetRecord& record = snapshot->get_dataset(name);
  NEARCUT_RETURN_IF_ERROR(check_ingest_permission(*snapshot, name, /*discards_data=*/true, user));
  if (!record.has_latest()) {
    return make_unknown_dataset_error(*snapshot, name);
  }
  const auto estimate_bytes = [](const Dataset& dataset) {
    return kMetadataCopyCount * estimate_metadata_memory_bytes(dataset);
  };
  NEARCUT_ASSIGN_OR_RETURN(
      const auto dataset,
      load_reserved_version(route.resolver, record.latest(), exchange, estimate_bytes));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange steps, select_time_steps(dataset->grid, bounds));
  if (steps.empty()) {
    return OpenedRemoval{dataset->version};
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto suffix, route.resolver.load_suffix(record.latest()));
  BeginIngestRequest request;
  request.set_dataset(serialize_dataset(*suffix));
  request.set_is_change(true);
  request.set_may_discard_data(true);
  request.set_removed_time_begin(steps.begin);
  request.set_removed_time_end(steps.end);
  NEARCUT_ASSIGN_OR_RETURN(const IngestState state,
                           route.ingest.opener.open_attempt(std::move(request), user, token));
  return OpenedRemoval{dataset->version, state.generation()};
}

/// Returns a token that is outdated by the same writes as `token`, except for its own, which has
/// opened the attempt.
Result<WriteToken> derive_commit_token(EtcdClient& etcd, const std::string& name,
                                       WriteToken token) {
  NEARCUT_ASSIGN_OR_RETURN(const KeyValue log,
                           read_write_log(etcd, get_write_log_key(ResourceKind::dataset, name)));
  if (WriteLogRecord record; record.ParseFromString(log.value) && !record.receipts().empty()) {
    const WriteLogRecord::Receipt& last = *record.receipts().rbegin();
    if (last.write_id() == token.write_id && last.preceding_revision() <= token.revision) {
      token.revision = log.mod_revision;
    }
  }
  return token;
}

/// Returns the client's token with a newer revision, if the client has asked for that and the
/// attempt is open but `request.token` is outdated. No client receives the response to a late
/// request, so that one stays without effect.
Result<std::optional<std::string>> renew_write_token(const StepRemovalRoute& route,
                                                     const HttpExchange& exchange,
                                                     const CommitRequest& request) {
  NEARCUT_ASSIGN_OR_RETURN(const bool should_renew, read_flag_parameter(exchange, "renew_token"));
  const auto header = exchange.find_header(kWriteTokenHeader);
  if (!should_renew || !header) {
    return std::nullopt;
  }
  NEARCUT_ASSIGN_OR_RETURN(WriteToken token, parse_write_token(trim_whitespace(*header)));
  NEARCUT_ASSIGN_OR_RETURN(token.revision,
                           route.ingest.committer.find_newer_write_revision(request));
  return token.revision > 0 ? std::optional(format_write_token(token)) : std::nullopt;
}

Status commit_removal(const StepRemovalRoute& route, HttpExchange& exchange,
                      const std::string& generation, const WriteToken& token) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken commit_token,
                           derive_commit_token(route.ingest.etcd, name, token));
  const CommitRequest request{generation, /*commit_id=*/generation, name, exchange.get_user(),
                              commit_token};
  const Result<CommitProgress> result = route.ingest.committer.advance_commit(request);
  if (!result && result.error().code == ErrorCode::failed_precondition) {
    NEARCUT_ASSIGN_OR_RETURN(const auto new_token, renew_write_token(route, exchange, request));
    if (new_token) {
      return exchange.send_json({{"name", name}, {"is_running", true}, {"write_token", *new_token}},
                                kAcceptedStatus);
    }
  }
  NEARCUT_RETURN_IF_ERROR(result);
  const CommitProgress& progress = *result;
  if (progress.is_running()) {
    // If the attempt expires, the next request fails.
    std::ignore = route.ingest.opener.renew_attempt(generation, request.user);
    return exchange.send_json({{"name", name}, {"is_running", true}}, kAcceptedStatus);
  }
  if (progress.committed_version() == 0) {
    return make_error(
        ErrorCode::data_loss,
        "no step of dataset '{}' was removed, because the commit has missing_replica_count={}",
        name, progress.missing_replica_count());
  }
  return exchange.send_json(
      {{"name", name}, {"version", progress.committed_version()}, {"is_changed", true}});
}

Status remove_steps(const StepRemovalRoute& route, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_ASSIGN_OR_RETURN(const DateBounds bounds, read_time_bounds(exchange));
  NEARCUT_ASSIGN_OR_RETURN(
      const WriteToken token,
      read_write_token(exchange, route.ingest.etcd, "remove steps " + format_json(bounds)));
  const Result<OpenedRemoval> removal = open_removal(route, exchange, bounds, token);
  if (removal && removal->generation) {
    return commit_removal(route, exchange, *removal->generation, token);
  }
  if (!removal && removal.error().code == ErrorCode::permission_denied) {
    return tl::make_unexpected(removal.error());
  }
  // An earlier request with this token may have committed the removal.
  NEARCUT_ASSIGN_OR_RETURN(const std::optional<std::string> generation,
                           route.ingest.catalog.read_write_response(
                               get_write_log_key(ResourceKind::dataset, name), token.write_id));
  if (generation) {
    return commit_removal(route, exchange, *generation, token);
  }
  NEARCUT_RETURN_IF_ERROR(removal);
  NEARCUT_RETURN_IF_ERROR(
      route.ingest.committer.commit_empty_change(name, removal->base_version, exchange.get_user()));
  return exchange.send_json(
      {{"name", name}, {"version", removal->base_version}, {"is_changed", false}});
}

}  // namespace

void StepRemovalRoute::add_route(HttpServer& server) const {
  server.add_route("POST", "/v1/datasets/{dataset}/remove-steps", Role::ingest,
                   std::bind_front(remove_steps, *this));
}

}  // namespace nearcut
