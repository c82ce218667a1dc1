#include <algorithm>

#include "catalog/placement_transactions.h"
#include "ingest/ingest_commit.h"
#include "ingest/ingest_opening.h"
#include "ingest/ingest_routes.h"
#include "replica/data_messages.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxBeginRequestBytes = 64 * kMebibyte;

Status begin_ingest(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string body, exchange.read_text(kMaxBeginRequestBytes));
  BeginIngestRequest request;
  if (!request.ParseFromString(body)) {
    return make_error(ErrorCode::invalid_argument, "the body is not a BeginIngestRequest");
  }
  NEARCUT_ASSIGN_OR_RETURN(const IngestState state,
                           open_attempt(data, std::move(request), exchange.get_user()));
  return exchange.send_response(kBinaryContentType, state.SerializeAsString());
}

/// Returns the open attempt that the request's path names, if its user may change the dataset.
Result<IngestRecord> find_requested_ingest(DataContext& data, const HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const auto snapshot, data.catalog.read_snapshot());
  NEARCUT_ASSIGN_OR_RETURN(const auto entry,
                           snapshot->find_ingest(exchange.get_path_parameter("generation")));
  NEARCUT_RETURN_IF_ERROR(
      check_dataset_access(*snapshot, entry.second.version().name(), exchange.get_user()));
  return entry.second;
}

Status renew_ingest(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest, find_requested_ingest(data, exchange));
  const IngestState state = describe_ingest(data, ingest);
  const auto renew_if_due = [&](const DataSnapshot& snapshot) -> Result<Transaction> {
    NEARCUT_ASSIGN_OR_RETURN(auto entry, snapshot.find_ingest(ingest.extent().generation()));
    auto& [key, record] = entry;
    if (get_record_time() - record.renewal_time() < state.renewal_interval_seconds()) {
      return Transaction{};
    }
    record.set_renewal_time(get_record_time());
    return Transaction{{snapshot.require_unchanged(key)}, {{key, record.SerializeAsString()}}};
  };
  NEARCUT_RETURN_IF_ERROR(data.catalog.update_records(renew_if_due));
  return exchange.send_response(kBinaryContentType, state.SerializeAsString());
}

/// One complete replica is enough, because the commit copies it to the other.
Status list_durable_segments(DataContext& data, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const IngestRecord ingest, find_requested_ingest(data, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t time_index, get_path_index(exchange, "time_index"));
  ListSegmentsRequest request;
  request.set_generation(ingest.extent().generation());
  request.set_time_index(std::min(time_index, ingest.extent().time_end()));
  const std::set<NodeId> nodes = list_replica_nodes(*data.catalog.get_snapshot()->placement);
  // The concatenation of protobuf messages is a message with the elements of all.
  std::string segment_list;
  for (const auto& response :
       data.node.rpc.call_all_and_wait({nodes.begin(), nodes.end()}, kListSegments,
                                       request.SerializeAsString(), kWriteRequestTimeout)) {
    segment_list += response ? response->header : "";
  }
  return exchange.send_response(kBinaryContentType, segment_list);
}

Status commit_ingest(DataContext& data, HttpExchange& exchange) {
  // advance_commit() tells a committed attempt from one that is closed for another reason.
  if (const auto ingest = find_requested_ingest(data, exchange);
      !ingest && ingest.error().code != ErrorCode::failed_precondition) {
    return tl::make_unexpected(ingest.error());
  }
  NEARCUT_ASSIGN_OR_RETURN(const CommitProgress progress,
                           advance_commit(data, exchange.get_path_parameter("generation"),
                                          exchange.get_path_parameter("commit_id")));
  return exchange.send_response(kBinaryContentType, progress.SerializeAsString());
}

}  // namespace

void add_ingest_routes(DataContext& data) {
  data.add_route("POST", "/v1/ingests", Role::ingest, begin_ingest);
  data.add_route("POST", "/v1/ingests/{generation}/renewal", Role::ingest, renew_ingest);
  data.add_route("GET", "/v1/ingests/{generation}/segments/{time_index}", Role::ingest,
                 list_durable_segments);
  data.add_route("PUT", "/v1/ingests/{generation}/commits/{commit_id}", Role::ingest,
                 commit_ingest);
}

}  // namespace nearcut
