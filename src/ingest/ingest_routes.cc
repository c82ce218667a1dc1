#include "ingest/ingest_routes.h"

#include <algorithm>

#include "catalog/records/dataset_validation.h"
#include "catalog/records/ingest_parts.h"
#include "catalog/records/placement_transactions.h"
#include "catalog/records/upload_format.h"
#include "ingest/ingest_attempt.h"
#include "replica/data_messages.h"
#include "service/path_parameters.h"
#include "service/write_requests.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBeginRequestBytes = 64 * kMebibyte;

Status begin_ingest(const IngestRoutes& routes, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string body, exchange.read_text(kMaxBeginRequestBytes));
  BeginIngestRequest request;
  if (!request.ParseFromString(body)) {
    return make_error(ErrorCode::invalid_argument, "the body is not a BeginIngestRequest");
  }
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken token,
                           read_optional_write_token(exchange, routes.etcd, body));
  const Result<IngestState> state =
      routes.opener.open_attempt(std::move(request), exchange.get_user(), token);
  // The root token is accepted without a confirmed catalog, and etcd may have been rolled back.
  if (!state && state.error().code != ErrorCode::unavailable) {
    NEARCUT_RETURN_IF_ERROR(routes.lease.confirm_catalog());
  }
  NEARCUT_RETURN_IF_ERROR(state);
  return exchange.send_response(kBinaryContentType, state->SerializeAsString());
}

Status renew_ingest(const IngestRoutes& routes, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(
      const IngestState state,
      routes.opener.renew_attempt(exchange.get_path_parameter("generation"), exchange.get_user()));
  return exchange.send_response(kBinaryContentType, state.SerializeAsString());
}

/// One complete replica is enough, because the commit copies it to the other.
Status list_durable_segments(const IngestRoutes& routes, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, routes.catalog.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(
      const IngestRecord ingest,
      find_permitted_ingest(*snapshot, exchange.get_path_parameter("generation"),
                            exchange.get_user()));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t time_index, get_path_index(exchange, "time_index"));
  ListSegmentsRequest request;
  request.set_generation(ingest.extent().generation());
  request.set_time_index(std::min(time_index, ingest.extent().time_end()));
  // The client returns the nodes that did not answer, so that they delay only its first request.
  std::string skipped_ids = exchange.find_header(kSkippedNodesHeader).value_or(",");
  std::vector<NodeId> nodes;
  std::ranges::copy_if(list_replica_nodes(*snapshot->placement), std::back_inserter(nodes),
                       [&](const NodeId& id) {
                         return skipped_ids.find(fmt::format(",{},", id)) == std::string::npos;
                       });
  const auto responses = routes.rpc.call_all_and_wait(
      nodes, kListSegments, request.SerializeAsString(), kWriteRequestTimeout);
  // The concatenation of protobuf messages is a message with the elements of all.
  std::string segment_list;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (responses[index]) {
      segment_list += responses[index]->header;
    } else {
      skipped_ids += nodes[index] + ",";
    }
  }
  exchange.set_header(kSkippedNodesHeader, skipped_ids);
  return exchange.send_response(kBinaryContentType, segment_list);
}

Status report_part(const IngestRoutes& routes, HttpExchange& exchange) {
  PartReport report;
  NEARCUT_ASSIGN_OR_RETURN(report.part_index, get_path_index(exchange, "part_index"));
  NEARCUT_ASSIGN_OR_RETURN(report.part_count, get_path_index(exchange, "part_count"));
  NEARCUT_ASSIGN_OR_RETURN(report.is_finished, read_flag_parameter(exchange, "finished"));
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, routes.catalog.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(
      const IngestRecord ingest,
      find_permitted_ingest(*snapshot, exchange.get_path_parameter("generation"),
                            exchange.get_user()));
  NEARCUT_ASSIGN_OR_RETURN(const std::string states,
                           record_part_state(routes.etcd, routes.catalog, ingest, report));
  return exchange.send_response("text/plain", states);
}

Status commit_empty_ingest(const IngestRoutes& routes, HttpExchange& exchange) {
  const std::string& name = exchange.get_path_parameter("dataset");
  NEARCUT_RETURN_IF_ERROR(validate_dataset_name(name));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, get_path_index(exchange, "version"));
  return routes.committer.commit_empty_change(name, version, exchange.get_user());
}

/// A commit without a token is only known to follow the opening of its attempt, so it is applied
/// only while that is the dataset's last write.
Result<WriteToken> read_commit_token(EtcdClient& etcd, DataCatalog& catalog,
                                     const HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(WriteToken token, read_write_token(exchange, etcd, "commit"));
  if (token.revision != 0) {
    return token;
  }
  const std::string& generation = exchange.get_path_parameter("generation");
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, catalog.read_snapshot());
  if (const auto entry = snapshot->find_ingest(generation)) {
    const std::string& name = entry->second.version().name();
    NEARCUT_ASSIGN_OR_RETURN(const KeyValue log,
                             read_write_log(etcd, get_write_log_key(ResourceKind::dataset, name)));
    if (WriteLogRecord record; record.ParseFromString(log.value) && !record.receipts().empty() &&
                               record.receipts().rbegin()->response() == generation) {
      token.revision = log.mod_revision;
    }
  }
  return token;
}

Status commit_ingest(const IngestRoutes& routes, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const WriteToken token,
                           read_commit_token(routes.etcd, routes.catalog, exchange));
  const CommitRequest request{
      exchange.get_path_parameter("generation"), exchange.get_path_parameter("commit_id"),
      exchange.find_query_parameter("dataset").value_or(""), exchange.get_user(), token};
  Result<CommitProgress> progress = routes.committer.advance_commit(request);
  if (!progress && progress.error().code == ErrorCode::failed_precondition && token.revision != 0) {
    NEARCUT_ASSIGN_OR_RETURN(const std::int64_t revision,
                             routes.committer.find_newer_write_revision(request));
    if (revision > 0) {
      // The attempt is still open, so a client that is still waiting continues with a new token.
      progress = CommitProgress();
      progress->set_is_running(true);
    }
  }
  NEARCUT_RETURN_IF_ERROR(progress);
  return exchange.send_response(kBinaryContentType, progress->SerializeAsString());
}

}  // namespace

void IngestRoutes::add_routes(HttpServer& server) const {
  server.add_route("POST", "/v1/ingests", Role::ingest, std::bind_front(begin_ingest, *this));
  server.add_route("POST", "/v1/ingests/{generation}/renewal", Role::ingest,
                   std::bind_front(renew_ingest, *this));
  server.add_route("GET", "/v1/ingests/{generation}/segments/{time_index}", Role::ingest,
                   std::bind_front(list_durable_segments, *this));
  server.add_route("PUT", "/v1/ingests/{generation}/commits/{commit_id}", Role::ingest,
                   std::bind_front(commit_ingest, *this));
  server.add_route("PUT", "/v1/ingests/{generation}/parts/{part_index}/{part_count}", Role::ingest,
                   std::bind_front(report_part, *this));
  server.add_route("POST", "/v1/empty-ingests/{dataset}/{version}", Role::ingest,
                   std::bind_front(commit_empty_ingest, *this));
}

}  // namespace nearcut
